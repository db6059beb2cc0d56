#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/file_system.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run.h"
#include "search/runs/run_role.h"

namespace neroli {

class RunStore;

// A run whose payload, and at need also its index, is in memory or in a spill file. Thread-safe.
class StoredRun {
 public:
  // A slice, with the buffers that it points into.
  struct LoadedSlice {
    RunSlice slice;
    std::shared_ptr<const Run> run;
    std::shared_ptr<const std::string> payload;  // If the run is spilled.
  };

  StoredRun(Run run, std::shared_ptr<std::atomic<std::uint64_t>> used_bytes);
  StoredRun(const StoredRun&) = delete;
  StoredRun& operator=(const StoredRun&) = delete;
  ~StoredRun();

  [[nodiscard]] const KeyDigest& get_digest() const { return digest_; }
  [[nodiscard]] const PrefixInterval& get_bounds() const { return bounds_; }
  // The returned run can lack its payload, and each of its chunks can then stand for several.
  [[nodiscard]] std::shared_ptr<const Run> get_index() const;
  [[nodiscard]] bool is_index_spilled() const;

  // Both can block, and throw CorruptDataError or StorageError.
  [[nodiscard]] std::shared_ptr<const Run> load_run() const;
  // Returns the chunks that overlap `interval`, which can be none.
  [[nodiscard]] LoadedSlice load_slice(const PrefixInterval& interval) const;

 private:
  friend class RunStore;
  struct SpillLocation;

  KeyDigest digest_;
  PrefixInterval bounds_;
  std::shared_ptr<std::atomic<std::uint64_t>> used_bytes_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Run> run_;
  std::shared_ptr<const SpillLocation> spill_;
};

using RunList = std::vector<std::shared_ptr<StoredRun>>;
using RunTable = RoleArray<RunList>;

// Accounts for the memory of a node's runs, and spills the excess. Thread-safe.
class RunStore {
 public:
  // A spilled run keeps an index in memory, so the use can grow past `byte_limit`, up to
  // `hard_byte_limit`. A quarter above `byte_limit`, that index is only a sparse one.
  RunStore(FileSystem& file_system, std::uint64_t byte_limit,
           std::uint64_t hard_byte_limit = ~std::uint64_t{0});

  std::shared_ptr<StoredRun> add_run(Run run);
  [[nodiscard]] bool is_over_limit() const { return *used_bytes_ > byte_limit_; }
  // Returns true if no run is spilled, and the runs take less than half of the limit.
  [[nodiscard]] bool is_mostly_free();

  // Moves the payload of `run` to disk if the store is over its limit. Returns the bytes written.
  // Blocks, and throws StorageError, also past the hard limit. Only one thread may call it for a
  // run.
  std::uint64_t spill_if_over_limit(StoredRun& run);

 private:
  std::shared_ptr<File> get_spill_file();

  FileSystem& file_system_;
  std::uint64_t byte_limit_;
  std::uint64_t hard_byte_limit_;
  std::shared_ptr<std::atomic<std::uint64_t>> used_bytes_;
  std::mutex mutex_;
  std::weak_ptr<File> spill_file_;
};

}  // namespace neroli
