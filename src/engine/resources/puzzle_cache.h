#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include "puzzle/component_hash.h"
#include "search/bounds/bound_catalog.h"
#include "search/representation_catalog.h"

namespace neroli {

// What a node derives from one puzzle. Thread-safe.
struct PreparedPuzzle {
  // Throws InputError if `canonical_puzzle` is invalid.
  PreparedPuzzle(const std::string& canonical_puzzle, const MemoryAccountant& accountant,
                 const MemoryAccountant& table_budget, FileSystem* file_system = nullptr);

  // Can take long. Throws RepresentationError. Precondition: the caller holds a pin of `catalog`.
  const Representation& get_representation(std::uint64_t representation_id,
                                           const std::stop_token& stop_token = {}) {
    return catalog.get_representation(RepresentationChoice::decode_id(representation_id),
                                      stop_token);
  }

  const ComponentHashFunction& get_hash_function();

  const Puzzle puzzle;
  const std::shared_ptr<const PositionSpace> space;
  RepresentationCatalog catalog;
  BoundCatalog bounds;

  // Returns 0 unless a PuzzleCache has created it.
  [[nodiscard]] std::uint64_t get_byte_count() const { return memory_[0].get_byte_count(); }
  // Returns the memory of all prepared puzzles of its PuzzleCache.
  [[nodiscard]] std::uint64_t get_cached_bytes() const {
    return cache_ledger_.get_reserved_bytes();
  }

 private:
  friend class PuzzleCache;

  MemoryAccountant cache_ledger_;
  std::array<MemoryReservation, 2> memory_;  // In the node's accountant, and in cache_ledger_.
  std::once_flag hash_function_flag_;
  std::optional<ComponentHashFunction> hash_function_;
};

// Lets one owner's searches of one puzzle on a node share its representations' tables. The time
// that this saves would tell another owner that the puzzle is being searched. Thread-safe.
class PuzzleCache {
 public:
  // Tables spill to any `file_system`, which must outlive the puzzles.
  explicit PuzzleCache(FileSystem* file_system = nullptr) : file_system_(file_system) {}

  [[nodiscard]] std::uint64_t get_byte_count() const { return ledger_.get_reserved_bytes(); }

  // Charges the measured memory of a new puzzle to `accountant`. Throws InputError if
  // `canonical_puzzle` is invalid.
  std::shared_ptr<PreparedPuzzle> prepare_puzzle(const std::string& canonical_puzzle,
                                                 const std::string& owner,
                                                 const MemoryAccountant& accountant);

 private:
  FileSystem* file_system_;
  std::mutex mutex_;
  MemoryAccountant ledger_;
  std::optional<MemoryAccountant> table_budget_;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<PreparedPuzzle>> puzzles_;
};

}  // namespace neroli
