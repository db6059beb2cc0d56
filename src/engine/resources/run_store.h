#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/memory_accountant.h"
#include "engine/resources/spill_files.h"
#include "runtime/file_system.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run.h"
#include "search/runs/run_role.h"

namespace neroli {

class PayloadPool;
class RunStore;
struct RunLedger;

// The size of the existing runs of one attempt on one node, spilled or not.
using AttemptByteCounter = std::atomic<std::uint64_t>;

// How the next rounds read a run.
enum class RunKind : std::uint8_t {
  kDepth,      // In consecutive tasks, of up to three rounds.
  kCompacted,  // In consecutive tasks of one round.
  kScattered,  // Candidates, in small slices by any tasks of one round. They spill last.
};

// A run whose payload, and at need also its index, is in memory or in a spill file. Thread-safe.
class StoredRun : public std::enable_shared_from_this<StoredRun> {
 public:
  // A slice, with the buffers that it points into.
  struct LoadedSlice {
    RunSlice slice;
    std::shared_ptr<const Run> run;
    std::shared_ptr<std::string> payload;  // If the run is spilled.
  };

  StoredRun(Run run, RunKind kind, std::shared_ptr<RunLedger> ledger,
            std::shared_ptr<AttemptByteCounter> attempt_bytes);
  StoredRun(const StoredRun&) = delete;
  StoredRun& operator=(const StoredRun&) = delete;
  ~StoredRun();

  [[nodiscard]] const KeyDigest& get_digest() const { return digest_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const PrefixInterval& get_bounds() const { return bounds_; }
  [[nodiscard]] RunKind get_kind() const { return kind_; }
  // The returned run can lack its payload, and each of its chunks can then stand for several.
  [[nodiscard]] std::shared_ptr<const Run> get_index() const;
  [[nodiscard]] bool is_spilled() const;
  [[nodiscard]] bool is_index_spilled() const;

  // Starts to read a spilled run into the system's cache, unless an earlier call has.
  void prefetch_run() const;
  // Both can block, and throw CorruptDataError or StorageError.
  [[nodiscard]] std::shared_ptr<const Run> load_run() const;
  // Returns the chunks that overlap `interval`, which can be none.
  [[nodiscard]] LoadedSlice load_slice(const PrefixInterval& interval) const;

 private:
  friend class RunStore;
  struct SpillLocation;

  KeyDigest digest_;
  std::size_t byte_count_;
  PrefixInterval bounds_;
  RunKind kind_;
  mutable std::atomic<bool> is_prefetched_ = false;
  std::shared_ptr<RunLedger> ledger_;
  std::shared_ptr<AttemptByteCounter> attempt_bytes_;  // Can be null.
  // Set while no thread spills or has spilled the run. The ledger's mutex guards it.
  std::optional<std::list<std::weak_ptr<StoredRun>>::iterator> resident_entry_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Run> run_;
  std::shared_ptr<const SpillLocation> spill_;
};

using RunList = std::vector<std::shared_ptr<StoredRun>>;
using RunTable = RoleArray<RunList>;

// Reserves the memory of a node's runs. It spills the new runs that the accountant has no memory
// for, and older ones when the accountant evicts. Thread-safe.
class RunStore {
 public:
  struct Limits {
    std::uint64_t spill_bytes = ~std::uint64_t{0};  // Beyond this, runs spill in any case.
    std::uint64_t max_bytes = ~std::uint64_t{0};    // Beyond this, add_run refuses.
  };

  RunStore(FileSystem& file_system, MemoryAccountant accountant, Limits limits);

  // The run counts in `attempt_bytes` until its destruction. Throws StorageError.
  std::shared_ptr<StoredRun> add_run(Run run,
                                     std::shared_ptr<AttemptByteCounter> attempt_bytes = nullptr,
                                     RunKind kind = RunKind::kDepth);
  // Returns the pool that receives the payloads of the released runs.
  [[nodiscard]] PayloadPool& get_payload_pool() const;
  // Returns the most memory that the runs can have.
  [[nodiscard]] std::uint64_t get_capacity_bytes() const;
  // Returns the memory that further runs can take without a spill.
  [[nodiscard]] std::uint64_t get_free_bytes() const;
  // Returns the size of all runs, spilled or not.
  [[nodiscard]] std::uint64_t get_total_bytes() const;
  [[nodiscard]] bool is_over_limit() const;
  [[nodiscard]] bool has_spilled_runs() const;
  // Returns true if an attempt with `byte_count` bytes of runs does not spill them itself.
  [[nodiscard]] bool is_small_attempt(std::uint64_t byte_count) const;
  // Returns true if no run is spilled, and the runs could grow to twice their size.
  [[nodiscard]] bool is_mostly_free() const;
  // Returns true if the output of the running tasks could make runs spill.
  [[nodiscard]] bool is_nearly_full() const;
  // Returns true if `runs` are mostly in memory, and take a large part of the memory for runs.
  [[nodiscard]] bool is_worth_freeing(const RunTable& runs) const;
  // Counts the slices that were read from spill files with correct checksums.
  [[nodiscard]] std::uint64_t get_verified_read_count() const;

  // If the store is over its limit, moves a batch of payloads to disk. That includes `run`,
  // unless it is kScattered and other runs can go. Returns the bytes written, with those of any
  // eviction since. The run of a small attempt stays in memory while the accountant has headroom.
  // Blocks, and throws StorageError, also if the indices of the spilled runs fill the memory.
  // A full disk only defers the spill while a quarter of the headroom remains.
  std::uint64_t spill_if_over_limit(StoredRun& run);
  // While it returns true, large attempts must add no further work; see SpaceReclaimer.
  [[nodiscard]] bool has_deferred_spills() const { return has_deferred_spills_; }
  // Spills until the store is within its limit. Blocks, and throws StorageError.
  void retry_deferred_spills();

 private:
  [[nodiscard]] bool is_exempt_from_spill(const StoredRun& run) const;
  [[nodiscard]] std::uint64_t get_batch_bytes() const;
  // Removes `run` from its list of resident runs, unless another thread spills or has spilled it.
  // Precondition: the ledger's mutex is held.
  bool claim_run(StoredRun& run);
  // Claims resident runs until they have `byte_count` bytes. Only an eviction takes those that are
  // scattered or exempt, and takes them last.
  RunList claim_newest_runs(std::uint64_t byte_count, bool is_eviction);
  // Spills the claimed `runs`, and returns the bytes written.
  std::uint64_t spill_runs(RunList runs);
  std::uint64_t write_runs(std::span<const std::shared_ptr<StoredRun>> runs, SpillFiles& files);
  // Spills a batch of any runs, and returns the bytes written.
  std::uint64_t evict_batch();
  void evict_runs(std::uint64_t byte_count);

  MemoryAccountant accountant_;
  Limits limits_;
  std::shared_ptr<RunLedger> ledger_;
  SpillFiles depth_files_;
  SpillFiles candidate_files_;
  std::atomic<std::uint64_t> unreported_bytes_ = 0;  // That spill_if_over_limit has not returned.
  std::atomic<bool> has_deferred_spills_ = false;
  MemoryAccountant::EvictorHandle evictor_;
};

}  // namespace neroli
