#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/replication/store_operations.h"
#include "cluster/replication/store_queue.h"
#include "jobs/job_service.h"
#include "runtime/environment.h"

namespace neroli {

// Receives one record per requested ID, or std::nullopt if the operation failed.
using RecordsCallback = std::function<void(std::optional<std::vector<Record>>)>;
// Receives true if a change is synced.
using SyncCallback = std::function<void(bool)>;

// Returns Replica::get_boot_id() of the replica that sent `reply`.
inline BootId get_replica_boot_id(BootId process_boot_id, const wire::RecordReply& reply) {
  return process_boot_id + reply.reset_count();
}

// This node's copy of the job records and boot records: the store, and an index in memory of what
// the store has synced. Concurrent merges share one transaction.
//
// A replica is reset when its store is damaged or its process is superseded: it gets a new boot ID,
// which voids its earlier replies, and must catch up again. A damaged store is also reloaded.
class Replica {
 public:
  struct Listener {
    // A record that is higher than the stored one has arrived; it is not synced yet. After a load,
    // this runs for every claim record and every stored record of an unfinished job, after a
    // catch-up for those whose end was dropped, and after a write for those that replace an end.
    std::function<void(const Record&)> on_record_received;
    std::function<void(const JobId&)> on_job_ended;
    std::function<void()> on_readiness_changed;
  };

  // Starts loading the index.
  Replica(Environment& environment, RecordStore& store, JobMetrics& metrics, Listener listener);

  // Runs `action` once the first load has ended or timed out; at once if it has.
  void run_after_first_load(std::function<void()> action);
  // False until the first load has succeeded, and while the store is damaged.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // True once the first load has succeeded.
  [[nodiscard]] bool has_index() const { return has_index_; }
  [[nodiscard]] bool has_unloaded_jobs() const {
    return !has_index_ && store_.is_known_to_have_jobs();
  }
  [[nodiscard]] bool is_readable() const { return is_loaded_ && !is_hung_; }
  // True if the store is readable and its last write has succeeded.
  [[nodiscard]] bool is_writable() const { return is_readable() && !has_failed_write_; }
  // False after every start and reset, and when a store becomes writable again.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  void mark_caught_up();
  [[nodiscard]] bool is_ready() const { return is_caught_up_ && is_writable(); }

  [[nodiscard]] BootId get_boot_id() const { return environment_.boot_id + reset_count_; }
  [[nodiscard]] std::uint32_t get_reset_count() const { return reset_count_; }
  [[nodiscard]] bool has_complete_history() const {
    return state_.has_complete_history && synced_state_.has_complete_history;
  }
  // See ReplicaState::is_established.
  [[nodiscard]] bool is_established() const { return synced_state_.is_established; }
  // True if the replica has neither job records nor boot records.
  [[nodiscard]] bool is_empty() const;
  // True if the last load has found a damaged store that this node has set aside.
  [[nodiscard]] bool has_corrupt_store() const { return has_corrupt_store_; }
  // Passes true unless such a store is known to be removed. The callback may run inside the call.
  void find_corrupt_files(const std::function<void(bool)>& callback);
  // True if a boot record was synced under the current boot ID.
  [[nodiscard]] bool has_boot_record() const { return recorded_boot_id_ == get_boot_id(); }
  // True if another process has outranked the last boot record of this one.
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  // Returns the synced boot records.
  [[nodiscard]] const BootTable& get_boot_table() const { return synced_state_.boot_table; }
  [[nodiscard]] std::uint64_t get_boot_digest() const { return boot_digest_; }

  [[nodiscard]] const std::vector<std::uint64_t>& get_capacities() const {
    return state_.capacities;
  }
  // Does nothing unless the replica is ready.
  void write_capacities(const std::vector<std::uint64_t>& capacities);

  // The callbacks of these three methods can run inside the call.
  void write_mark(SyncCallback callback);
  // Raises this node's boot record. With `is_bootstrap`, the same write marks the store.
  void write_boot_record(bool is_bootstrap, SyncCallback callback);
  // Unmarks and resets the replica if `table` outranks this node's boot record.
  void merge_boot_table(const BootTable& table, SyncCallback callback);

  [[nodiscard]] const RecordIndex& get_index() const { return index_; }
  [[nodiscard]] RecordVersion get_stored_version(const JobId& id) const {
    return index_.get_version(id);
  }
  // Also true for a record that has arrived but is not synced, because the disk may be full of
  // that job's files. If the record is dropped, that holds until the next catch-up.
  [[nodiscard]] bool is_job_ended(const JobId& id) const;
  [[nodiscard]] bool has_store_loss() const {
    return get_stored_version(kStoreLossRecordId) != RecordVersion{};
  }
  // True if an ended record above the stored one has arrived, with the same lifetime.
  [[nodiscard]] bool has_unsynced_end(const JobId& id) const {
    return unsynced_ends_.contains(id) || dropped_ends_.contains(id);
  }
  [[nodiscard]] bool is_job_deleted(const JobId& id) const {
    return get_stored_version(id).state == RecordState::kDeleted;
  }
  void mark_committed(const JobId& id, const RecordVersion& version) {
    index_.mark_committed(id, version);
  }

  // Passes true once every record, or a higher one, is synced. A failed write is retried, but only
  // with 1 MiB of the records of ended jobs: the next catch-up fetches the others.
  // A tombstone is written together with its paired one, and erases what they replace.
  // Precondition: has_index().
  void merge_records(std::vector<Record> records, SyncCallback callback);
  // True if the records that wait for the current write take their share of the memory.
  [[nodiscard]] bool is_write_queue_full() const;
  void read_records(const std::vector<JobId>& ids, RecordsCallback callback);
  // Passes one complete record, or null, per list: that of its first hash that has one. Stops after
  // the list at which the records exceed `max_bytes` in total.
  void find_complete_records(std::vector<std::vector<std::uint64_t>> puzzle_hashes,
                             std::size_t max_bytes,
                             std::function<void(std::vector<Record>)> callback);

 private:
  void start_load(bool is_reload);
  void finish_load(StoreContents contents);
  void run_deferred_actions();
  void handle_damage();
  void handle_hang();
  void reset_boot_id();

  void sync_state(SyncCallback callback);
  void set_synced_state(ReplicaState state);
  void start_write();
  void index_update(const StoreUpdate& update, const std::vector<StoredRecord>& rows);
  void finish_write(const StoreUpdate& update, const std::vector<StoredRecord>& rows);
  void index_written_row(const StoredRecord& row);
  void handle_failed_write(const std::vector<Record>& records);
  void resume_dropped_jobs();
  void schedule_write_retry();
  void update_metrics();

  Environment& environment_;
  const RecordStore& store_;  // Only store_queue_ accesses its data.
  JobMetrics& metrics_;
  Listener listener_;
  StoreQueue store_queue_;

  bool is_loaded_ = false;
  bool has_index_ = false;
  bool is_hung_ = false;
  bool has_failed_write_ = false;
  bool is_caught_up_ = false;
  bool was_ever_caught_up_ = false;
  bool is_superseded_ = false;
  std::uint32_t reset_count_ = 0;
  std::optional<BootId> recorded_boot_id_;  // Under which the last boot record was written.
  std::vector<std::function<void()>> deferred_actions_;
  std::unique_ptr<Timer> reload_timer_;

  ReplicaState state_;  // With the changes that are not synced yet.
  ReplicaState synced_state_;
  bool has_corrupt_store_ = false;
  std::uint64_t boot_digest_ = 0;
  RecordIndex index_;
  // The highest ended record of each job that has arrived, until the store has it or a higher one.
  std::map<JobId, RecordVersion> unsynced_ends_;  // It is being written.
  std::map<JobId, RecordVersion> dropped_ends_;   // It is not retried.

  bool is_writing_ = false;
  std::vector<JobId> corrupt_ids_;  // The next write erases their rows.
  std::map<JobId, Record> unwritten_records_;
  std::size_t unwritten_ended_bytes_ = 0;  // Since the last retry, with the dropped ones.
  std::vector<Record> queued_records_;
  std::size_t queued_bytes_ = 0;
  std::vector<SyncCallback> queued_callbacks_;
  std::unique_ptr<Timer> write_retry_timer_;
};

}  // namespace neroli
