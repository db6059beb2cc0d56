#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/memory_accountant.h"
#include "search/bounds/construction_log.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Identifies the tables of one bound of a puzzle.
struct BoundChoice {
  // Level 0 has the goal pieces' distances, and always exists. The others are those of the
  // puzzle's BoundFamily.
  std::uint32_t level = 0;
  std::optional<std::uint32_t> move_limit = std::nullopt;  // Only if the tables depend on it.
  auto operator<=>(const BoundChoice&) const = default;
};

// Builds the bounds of one puzzle, and charges their memory. The last one, even an unfinished one,
// is kept until the accountant evicts it. Thread-safe.
class BoundCatalog {
 public:
  // `puzzle` and `space` must outlive the catalog and its bounds.
  BoundCatalog(const Puzzle& puzzle, const PositionSpace& space, MemoryAccountant accountant);

  [[nodiscard]] std::uint32_t get_level_count();
  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level);
  // Returns the tables that a search with `move_limit` has at `level`.
  [[nodiscard]] BoundChoice choose_tables(std::uint32_t level, std::uint32_t move_limit);

  // Returns null if the level is too small for the puzzle. Can take long. Throws TaskStoppedError,
  // or RepresentationError if the tables need over half of the accountant's capacity.
  std::shared_ptr<const LowerBound> get_bound(BoundChoice choice, const ParallelContext& context);

 private:
  struct Entry {
    std::shared_ptr<BoundFamily> family;
    MemoryReservation memory;
    std::shared_ptr<const LowerBound> bound;
    BoundChoice choice;
    std::unique_ptr<ConstructionLog> log;  // Null once the construction has ended.
  };

  std::shared_ptr<BoundFamily> get_family(std::uint32_t level);
  // Replaces last_entry_, and returns the old one.
  std::shared_ptr<Entry> exchange_entry(std::shared_ptr<Entry> entry);
  std::shared_ptr<Entry> begin_entry(BoundChoice choice);
  std::shared_ptr<Entry> build_entry(BoundChoice choice, const ParallelContext& context);

  const Puzzle& puzzle_;
  const PositionSpace& space_;
  MemoryAccountant accountant_;
  std::mutex mutex_;  // Guards the next two.
  std::shared_ptr<BoundFamily> family_;
  std::shared_ptr<Entry> last_entry_;
  std::timed_mutex build_mutex_;  // Guards the rest. The evictor never takes it.
  std::map<BoundChoice, std::weak_ptr<Entry>> entries_;
  MemoryAccountant::EvictorHandle evictor_;
};

}  // namespace neroli
