#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "jobs/job_record.h"
#include "jobs/job_service.h"
#include "jobs/record_store.h"
#include "runtime/environment.h"

namespace neroli {

// Receives one record per requested ID, or std::nullopt if the operation failed.
using RecordsCallback = std::function<void(std::optional<std::vector<Record>>)>;

// This node's copy of the job records: the store, and an index in memory of what the store has
// synced. Concurrent merges share one transaction.
class Replica {
 public:
  // Records are grouped by the leading bits of their ID, with one digest per bucket.
  static constexpr std::size_t kBucketCount = 1024;

  struct Listener {
    // A record that is higher than the stored one has arrived; it is not synced yet. At the start,
    // this runs for every stored record of an unfinished job.
    std::function<void(const Record&)> on_record_received;
    std::function<void(const JobId&)> on_job_ended;
    std::function<void()> on_readiness_changed;
  };

  // Starts loading the index.
  Replica(Environment& environment, RecordStore& store, JobMetrics& metrics, Listener listener);

  // Runs `action` at once if the index is loaded, and never if the store cannot be read.
  void run_when_loaded(std::function<void()> action);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // False after every start, and after a stored record has turned out to be corrupt.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  void mark_caught_up();
  // True if this node is caught up and its last write has succeeded.
  [[nodiscard]] bool is_ready() const { return is_caught_up_ && !is_faulty_; }

  [[nodiscard]] RecordVersion get_stored_version(const JobId& id) const;
  // Returns the size of the stored record in bytes, or 0.
  [[nodiscard]] std::size_t get_stored_size(const JobId& id) const;
  // Also true for a record that has arrived but is not synced, because the disk may be full of
  // that job's files.
  [[nodiscard]] bool is_job_ended(const JobId& id) const;
  // Remembers, until the next start or merge, that a majority holds the stored `version`.
  void mark_committed(const JobId& id, const RecordVersion& version);
  [[nodiscard]] bool is_committed(const JobId& id, const RecordVersion& version) const;

  [[nodiscard]] std::uint64_t get_root_digest() const { return root_digest_; }
  [[nodiscard]] const std::array<std::uint64_t, kBucketCount>& get_bucket_digests() const {
    return bucket_digests_;
  }
  [[nodiscard]] std::vector<VersionedId> list_bucket(std::size_t bucket) const;
  // Returns the `max_count` greatest keys {0, id} that are less than `bound`, in descending order.
  [[nodiscard]] std::vector<ListKey> list_ids_before(const ListKey& bound,
                                                     std::size_t max_count) const;

  // Passes true once every record, or a higher one, is synced. Precondition: is_loaded().
  void merge_records(std::vector<Record> records, std::function<void(bool)> callback);
  void read_records(const std::vector<JobId>& ids, RecordsCallback callback);
  // Passes one complete record, or null, per hash. Stops after the hash at which the records
  // exceed `max_bytes` in total.
  void find_complete_records(std::vector<std::uint64_t> puzzle_hashes, std::size_t max_bytes,
                             std::function<void(std::vector<Record>)> callback);
  void list_keys_before(const ListKey& bound, std::size_t max_count,
                        std::function<void(std::optional<std::vector<ListKey>>)> callback);

 private:
  struct IndexEntry {
    RecordVersion version;
    std::uint32_t record_size = 0;
    bool is_committed = false;
  };

  // Runs `work` on the record executor. Passes std::nullopt if it throws a storage error.
  template <typename Work, typename Completion>
  void access_store(Work work, Completion completion);
  void load_index();
  void start_write();
  void finish_write(const std::vector<Record>& received,
                    const std::optional<std::vector<StoredRecord>>& written);
  void retry_failed_writes();
  void set_stored_version(const JobId& id, const RecordVersion& version, std::size_t record_size);
  void forget_corrupt_record(const JobId& id);

  Environment& environment_;
  RecordStore& store_;
  JobMetrics& metrics_;
  Listener listener_;

  bool is_loaded_ = false;
  bool is_caught_up_ = false;
  bool is_faulty_ = false;
  std::vector<std::function<void()>> actions_after_load_;
  std::unique_ptr<Timer> retry_timer_;

  std::map<JobId, IndexEntry> index_;
  std::set<JobId> unsynced_ended_ids_;
  std::array<std::uint64_t, kBucketCount> bucket_digests_{};  // XOR of the records' digests.
  std::uint64_t root_digest_ = 0;

  bool is_writing_ = false;
  std::map<JobId, Record> unwritten_records_;
  std::vector<Record> queued_records_;
  std::vector<std::function<void(bool)>> queued_callbacks_;
};

}  // namespace neroli
