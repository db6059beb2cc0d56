#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/memory_accountant.h"
#include "search/matrices/band_builder.h"
#include "search/matrices/table_file.h"
#include "search/runs/record_run.h"

namespace neroli {

// Keeps the tables of the bands that a node has visited, for as long as nothing else needs their
// memory, and then in a TableFile. Thread-safe. Its methods throw CorruptDataError for a band that
// does not exist.
class TableCache {
 public:
  // `plan` and `file_system` must outlive the cache. Without the latter, no tables are spilled.
  TableCache(const MatrixPlan& plan, MemoryAccountant accountant,
             FileSystem* file_system = nullptr);

  // Reads or builds the tables unless they are cached. Throws RepresentationError.
  std::shared_ptr<const BandTables> get_tables(std::uint64_t band, std::uint64_t depth,
                                               BandBuilder& builder);
  // Starts to read the spilled tables of the bands that have `records`.
  void prefetch_tables(std::span<const RecordView> records);
  // Returns nullptr unless the tables are cached.
  std::shared_ptr<const BandTables> find_tables(std::uint64_t band, std::uint64_t depth);
  // The same, without counting as a visit.
  std::shared_ptr<const BandTables> peek_tables(std::uint64_t band);
  // Builds the tables of a band that has never been visited, if memory is ample. They do not count
  // as idle before their first visit. Throws RepresentationError.
  void prepare_tables(std::uint64_t band, BandBuilder& builder);

  // The pool for the builders.
  WordPool& get_pool() { return pool_; }

 private:
  static constexpr std::uint64_t kUnvisited = ~std::uint64_t{0} - 1;

  struct Entry {
    std::shared_ptr<const BandTables> tables;
    MemoryReservation memory;
    std::uint64_t depth = kUnvisited;  // Of the last visit.
    TableFile::Location location;
  };

  // The entries of consecutive bands. A node visits few of the pages of a large plan.
  static constexpr std::size_t kPageSize = 16;
  using Page = std::array<Entry, kPageSize>;

  // An entry, and the lock of its page.
  struct LockedEntry {
    std::unique_lock<std::mutex> lock;
    Entry& entry;
  };

  std::mutex& get_mutex(std::size_t page) { return mutexes_[page % mutexes_.size()].mutex; }
  LockedEntry lock_entry(std::uint64_t band);
  std::shared_ptr<const BandTables> add_tables(std::uint64_t band, BandBuilder& builder);
  void spill_tables(std::uint64_t band, const BandTables& tables);
  // Drops the tables of the earliest visits before `end_depth`, until `byte_count` bytes are free.
  // Those of an unlimited `end_depth` are still in use, and are spilled.
  void evict_tables(std::uint64_t byte_count, std::uint64_t end_depth);

  struct alignas(64) AlignedMutex {
    std::mutex mutex;
  };
  std::array<AlignedMutex, 256> mutexes_;
  WordPool pool_;
  TableFile file_;
  const MatrixPlan& plan_;
  MemoryAccountant accountant_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::atomic<std::uint64_t> swept_depth_ = 0;
  std::atomic<std::uint64_t> added_bytes_ = 0;  // Since that depth.
  MemoryAccountant::EvictorHandle evictor_;
};

}  // namespace neroli
