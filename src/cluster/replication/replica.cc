#include "cluster/replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

constexpr Duration kStoreRetryDelay = std::chrono::seconds(1);
constexpr std::size_t kMaxUnwrittenEndedBytes = std::size_t{1} << 20;

}  // namespace

Replica::Replica(Environment& environment, RecordStore& store, JobMetrics& metrics,
                 Listener listener)
    : environment_(environment),
      store_(store),
      metrics_(metrics),
      listener_(std::move(listener)),
      store_queue_(environment, store, metrics,
                   {[this] { handle_damage(); }, [this] { handle_hang(); }}),
      state_{false, BootTable()},
      synced_state_(state_) {
  start_load(/*is_reload=*/false);
}

void Replica::start_load(bool is_reload) {
  store_queue_.submit_work(
      StoreAccess::kLoad,
      [is_reload,
       max_name_suffix_bytes = environment_.memory_limit_bytes / 16](RecordStore& store) {
        if (is_reload) store.reopen_files();
        return load_store(store, max_name_suffix_bytes);
      },
      [this](std::optional<StoreContents> contents) {
        if (contents) finish_load(std::move(*contents));
      });
}

void Replica::finish_load(StoreContents contents) {
  BootTable expected_table = synced_state_.boot_table;
  expected_table.merge_table(contents.state.boot_table);
  const bool has_lost_data = !contents.corrupt_ids.empty() ||
                             !contents.index.contains_versions(index_) ||
                             contents.state.boot_table != expected_table;
  // A start repairs damage without a failed operation.
  if (!has_index_ && (has_lost_data || contents.has_corrupt_store)) ++metrics_.store_errors;
  if (has_lost_data) {
    record_probe("records_store_lost_data");
    spdlog::error("job store has lost records; fetching them from the other nodes");
  }
  // After the first load, the process itself knows what the store must hold.
  if (!has_index_) state_.has_complete_history = contents.state.has_complete_history;
  if (has_lost_data) state_.has_complete_history = false;
  // Files that appear under a running process can be the first part of a restore.
  state_.is_established = state_.has_complete_history ||
                          (contents.state.is_established && (!has_index_ || state_.is_established));
  state_.boot_table.merge_table(expected_table);
  state_.capacities = contents.state.capacities;
  set_synced_state(std::move(contents.state));
  has_corrupt_store_ = contents.has_corrupt_store;
  index_ = std::move(contents.index);
  corrupt_ids_ = std::move(contents.corrupt_ids);
  update_metrics();
  is_loaded_ = true;
  has_index_ = true;
  is_hung_ = false;
  sync_state([](bool /*is_synced*/) {});
  for (const Record& record : contents.unfinished_records) listener_.on_record_received(record);
  run_deferred_actions();
  listener_.on_readiness_changed();
}

void Replica::run_after_first_load(std::function<void()> action) {
  if (is_loaded_ || is_hung_ || reset_count_ > 0) return action();
  deferred_actions_.push_back(std::move(action));
}

void Replica::run_deferred_actions() {
  for (const auto& action : std::exchange(deferred_actions_, {})) action();
}

void Replica::handle_damage() {
  record_probe("records_store_damaged");
  is_loaded_ = false;
  reload_timer_ =
      environment_.clock->start_timer(kStoreRetryDelay, [this] { start_load(/*is_reload=*/true); });
  reset_boot_id();
  run_deferred_actions();
}

void Replica::handle_hang() {
  is_hung_ = true;
  // The hang ends with the next successful write or load.
  if (is_loaded_) schedule_write_retry();
  run_deferred_actions();
  listener_.on_readiness_changed();
}

void Replica::reset_boot_id() {
  ++reset_count_;
  is_caught_up_ = false;
  listener_.on_readiness_changed();
}

void Replica::mark_caught_up() {
  is_caught_up_ = true;
  was_ever_caught_up_ = true;
  resume_dropped_jobs();
  listener_.on_readiness_changed();
}

// A dropped record that the catch-up has not fetched may exist nowhere, so its job has not ended.
void Replica::resume_dropped_jobs() {
  if (dropped_ends_.empty()) return;
  std::vector<JobId> ids;
  for (const auto& [id, version] : dropped_ends_) ids.push_back(id);
  const auto report_records = [this, ends = std::exchange(dropped_ends_, {})](
                                  const std::optional<std::vector<Record>>& records) {
    if (!records) return dropped_ends_.insert(ends.begin(), ends.end());
    for (const Record& record : *records) {
      if (record) listener_.on_record_received(record);
    }
  };
  // The listener has also ignored the submitted records that are being written.
  merge_records({}, [this, ids, report_records](bool is_synced) {
    is_synced ? read_records(ids, report_records) : report_records(std::nullopt);
  });
}

bool Replica::is_empty() const {
  return index_.get_record_count() == 0 && state_.boot_table.is_empty();
}

void Replica::write_capacities(const std::vector<std::uint64_t>& capacities) {
  if (!is_ready() || capacities == state_.capacities) return;
  state_.capacities = capacities;
  sync_state([](bool /*is_synced*/) {});
}

void Replica::write_mark(SyncCallback callback) {
  state_.has_complete_history = state_.is_established = true;
  sync_state(std::move(callback));
}

void Replica::write_boot_record(bool is_bootstrap, SyncCallback callback) {
  if (is_bootstrap) state_.has_complete_history = state_.is_established = true;
  const NodeId self = environment_.node_id;
  state_.boot_table.set_record(
      self,
      create_boot_record(state_.boot_table.get_record(self), state_.has_complete_history,
                         environment_.clock->get_wall_time(), environment_.generate_random()));
  is_superseded_ = false;
  sync_state([this, boot_id = get_boot_id(), callback = std::move(callback)](bool is_synced) {
    if (is_synced) recorded_boot_id_ = boot_id;
    callback(is_synced);
  });
}

void Replica::merge_boot_table(const BootTable& table, SyncCallback callback) {
  if (!is_loaded_) return callback(false);
  const NodeId self = environment_.node_id;
  const bool is_outranked = table.get_record(self) > state_.boot_table.get_record(self);
  state_.boot_table.merge_table(table);
  if (is_outranked) {
    // Without a record of its own, the process has only found that of its predecessor. So has one
    // that started with a stale note, whose records cannot outrank those of a newer store.
    is_superseded_ = recorded_boot_id_ && (was_ever_caught_up_ || !state_.has_complete_history);
    if (is_superseded_) {
      record_probe("records_process_superseded");
      spdlog::error("another process has used node ID {}; this one is fenced", self);
    }
    state_.has_complete_history = false;
    reset_boot_id();
  }
  sync_state(std::move(callback));
}

void Replica::sync_state(SyncCallback callback) {
  if (state_ == synced_state_) return callback(true);
  merge_records({}, std::move(callback));
}

void Replica::set_synced_state(ReplicaState state) {
  synced_state_ = std::move(state);
  boot_digest_ = synced_state_.boot_table.compute_digest();
}

bool Replica::is_job_ended(const JobId& id) const {
  return is_ended_state(get_stored_version(id).state) || has_unsynced_end(id);
}

void Replica::merge_records(std::vector<Record> records, SyncCallback callback) {
  for (std::size_t index = records.size(); index-- > 0;) {
    if (is_tombstone(records[index])) records.push_back(create_paired_tombstone(*records[index]));
  }
  for (const Record& record : records) {
    queued_bytes_ += record->bytes.size() + sizeof(StoredRecord);
    if (record->version > get_stored_version(record->id)) {
      if (is_ended_state(record->version.state)) {
        RecordVersion& end = unsynced_ends_[record->id];
        end = std::max(end, record->version);
      }
      listener_.on_record_received(record);
    }
  }
  std::ranges::move(records, std::back_inserter(queued_records_));
  queued_callbacks_.push_back(std::move(callback));
  start_write();
}

bool Replica::is_write_queue_full() const {
  return queued_bytes_ > environment_.memory_limit_bytes / 16;
}

void Replica::start_write() {
  if (is_writing_ || queued_callbacks_.empty()) return;
  is_writing_ = true;
  queued_bytes_ = 0;
  const auto update = std::make_shared<StoreUpdate>();
  // The flag must precede the first records, which would otherwise imply an established store.
  if (state_ != synced_state_ || !is_writable() ||
      (!state_.is_established && !queued_records_.empty()))
    update->state = state_;
  if (state_.has_complete_history)
    update->marked_digests = {index_.get_root_digest(), boot_digest_};
  update->erased_ids = corrupt_ids_;
  std::vector<Record> received;
  for (Record& record : std::exchange(queued_records_, {})) {
    const RecordVersion stored = get_stored_version(record->id);
    // A lower complete record changes nothing unless its result differs.
    const bool may_conflict =
        stored.state == RecordState::kComplete && record->version.state == RecordState::kComplete;
    if (record->version == stored || (record->version < stored && !may_conflict)) continue;
    StoreUpdate::Merge& merge = update->merges[record->id];
    merge = {merge_record_pair(merge.record, record), stored};
    received.push_back(std::move(record));
  }
  store_queue_.submit_work(
      StoreAccess::kWrite, [update](RecordStore& store) { return apply_update(store, *update); },
      [this, update, received = std::move(received),
       callbacks = std::exchange(queued_callbacks_, {})](
          const std::optional<std::vector<StoredRecord>>& rows) {
        const bool was_writable = is_writable();
        rows ? finish_write(*update, *rows) : handle_failed_write(received);
        for (const Record& record : received) {
          if (is_ended_state(record->version.state)) listener_.on_job_ended(record->id);
        }
        if (is_writable() != was_writable) listener_.on_readiness_changed();
        is_writing_ = false;
        start_write();
        for (const auto& callback : callbacks) callback(rows.has_value());
      },
      // The note of the next write is computed from the index, which must match the store.
      [this, update](const std::vector<StoredRecord>& rows) { index_update(*update, rows); });
}

void Replica::index_update(const StoreUpdate& update, const std::vector<StoredRecord>& rows) {
  if (update.state) set_synced_state(*update.state);
  corrupt_ids_.clear();
  for (const StoredRecord& row : rows) index_written_row(row);
  update_metrics();
}

void Replica::finish_write(const StoreUpdate& update, const std::vector<StoredRecord>& rows) {
  index_update(update, rows);
  // The store keeps its data and its mark, but has missed writes.
  if (!is_writable()) is_caught_up_ = false;
  has_failed_write_ = false;
  is_hung_ = false;
}

void Replica::index_written_row(const StoredRecord& row) {
  const bool was_ended = is_job_ended(row.id);
  index_.insert_record(row);
  for (auto* ends : {&unsynced_ends_, &dropped_ends_}) {
    const auto end = ends->find(row.id);
    if (end != ends->end() && end->second <= row.version) ends->erase(end);
  }
  // The row has replaced the end of an earlier claim_version, for which the listener has ignored
  // it.
  if (was_ended && !is_job_ended(row.id))
    listener_.on_record_received(std::make_shared<const StoredRecord>(row));
}

void Replica::handle_failed_write(const std::vector<Record>& records) {
  for (const Record& record : records) {
    // The listener holds the record of an unfinished job anyway, and acts on the driver it names.
    if (is_ended_state(record->version.state)) {
      unwritten_ended_bytes_ += record->bytes.size() + sizeof(StoredRecord);
      if (unwritten_ended_bytes_ > kMaxUnwrittenEndedBytes) {
        dropped_ends_.insert(unsynced_ends_.extract(record->id));
        unwritten_records_.erase(record->id);
        continue;
      }
    } else if (is_job_ended(record->id)) {
      continue;
    }
    unwritten_records_[record->id] = merge_record_pair(unwritten_records_[record->id], record);
  }
  schedule_write_retry();
}

void Replica::schedule_write_retry() {
  record_probe("records_write_failed");
  has_failed_write_ = true;
  if (write_retry_timer_) return;
  write_retry_timer_ = environment_.clock->start_timer(kStoreRetryDelay, [this] {
    unwritten_ended_bytes_ = 0;
    std::vector<Record> retried_records;
    for (const auto& [id, record] : std::exchange(unwritten_records_, {})) {
      retried_records.push_back(record);
    }
    merge_records(std::move(retried_records), [](bool /*is_synced*/) {});
    write_retry_timer_.reset();
  });
}

void Replica::update_metrics() {
  metrics_.record_count = index_.get_record_count();
  metrics_.quarantined_job_count = index_.get_quarantined_count();
}

void Replica::find_corrupt_files(const std::function<void(bool)>& callback) {
  if (!has_corrupt_store_) return callback(false);
  store_queue_.submit_work(
      StoreAccess::kRead, [](RecordStore& store) { return store.has_corrupt_files(); },
      [callback](std::optional<bool> has_files) { callback(has_files.value_or(true)); });
}

void Replica::read_records(const std::vector<JobId>& ids, RecordsCallback callback) {
  std::vector<VersionedId> entries;
  entries.reserve(ids.size());
  for (const JobId& id : ids) entries.push_back({id, get_stored_version(id)});
  store_queue_.submit_work(
      StoreAccess::kRead,
      [entries = std::move(entries)](RecordStore& store) {
        return read_indexed_records(store, entries);
      },
      std::move(callback));
}

void Replica::find_complete_records(std::vector<std::vector<std::uint64_t>> puzzle_hashes,
                                    std::size_t max_bytes,
                                    std::function<void(std::vector<Record>)> callback) {
  const std::size_t count = puzzle_hashes.size();
  store_queue_.submit_work(
      StoreAccess::kRead,
      [hashes = std::move(puzzle_hashes), max_bytes](RecordStore& store) {
        std::vector<Record> records;
        records.reserve(hashes.size());
        std::size_t byte_count = 0;
        for (const std::vector<std::uint64_t>& alternatives : hashes) {
          Record& record = records.emplace_back();
          for (const std::uint64_t hash : alternatives) {
            if (!record) record = verify_row(store.find_complete_record(hash));
          }
          if (record) byte_count += record->bytes.size();
          if (byte_count > max_bytes) break;
        }
        return records;
      },
      [count, callback = std::move(callback)](std::optional<std::vector<Record>> records) {
        callback(std::move(records).value_or(std::vector<Record>(count)));
      });
}

}  // namespace neroli
