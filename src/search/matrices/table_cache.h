#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/memory_accountant.h"
#include "search/matrices/block_builder.h"

namespace neroli {

// Keeps the tables of the blocks that a node has visited, for as long as nothing else needs their
// memory. Thread-safe.
class TableCache {
 public:
  // `plan` must outlive the cache.
  TableCache(const MatrixPlan& plan, MemoryAccountant accountant);

  // Builds the tables unless they are cached. Throws RepresentationError.
  std::shared_ptr<const BlockTables> get_tables(std::uint32_t block, std::uint64_t depth,
                                                BlockBuilder& builder);
  // Returns nullptr unless the tables are cached.
  std::shared_ptr<const BlockTables> find_tables(std::uint32_t block, std::uint64_t depth);
  // Builds the tables of a block that has never been visited, if memory is ample. They do not count
  // as idle before their first visit. Throws RepresentationError.
  void prepare_tables(std::uint32_t block, BlockBuilder& builder);

 private:
  static constexpr std::uint64_t kUnvisited = ~std::uint64_t{0} - 1;

  struct Entry {
    std::shared_ptr<const BlockTables> tables;
    MemoryReservation memory;
    std::uint64_t depth = kUnvisited;  // Of the last visit.
  };

  std::mutex& get_mutex(std::uint32_t block) {
    return mutexes_[block / 16 % mutexes_.size()].mutex;
  }
  std::shared_ptr<const BlockTables> add_tables(std::uint32_t block, BlockBuilder& builder);
  // Drops the tables of the earliest visits before `end_depth`, until `byte_count` bytes are free.
  void evict_tables(std::uint64_t byte_count, std::uint64_t end_depth);

  struct alignas(64) AlignedMutex {
    std::mutex mutex;
  };
  std::array<AlignedMutex, 256> mutexes_;
  const MatrixPlan& plan_;
  MemoryAccountant accountant_;
  std::vector<Entry> entries_;  // By block.
  std::atomic<std::uint64_t> swept_depth_ = 0;
  MemoryAccountant::EvictorHandle evictor_;
};

}  // namespace neroli
