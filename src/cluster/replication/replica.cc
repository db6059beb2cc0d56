#include "cluster/replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kStoreRetryDelay = std::chrono::seconds(1);

std::size_t get_bucket(const JobId& id) {
  static_assert(Replica::kBucketCount == 1 << 10);
  return std::size_t{id[0]} << 2 | id[1] >> 6;
}

// Returns null unless the row is exactly what its bytes encode.
Record verify_row(const std::optional<StoredRecord>& row) {
  if (!row || compute_record_digest(row->bytes) != row->version.digest) return nullptr;
  Record record = decode_record(row->bytes);
  return *record == *row ? record : nullptr;
}

// The candidates for one job in a transaction.
struct Merge {
  Record record;
  RecordVersion stored_version;
};

std::vector<StoredRecord> write_merges(RecordStore& store, const std::map<JobId, Merge>& merges) {
  std::vector<StoredRecord> rows;
  for (const auto& [id, merge] : merges) {
    Record record = merge.record;
    if (merge.stored_version.state == RecordState::kComplete) {
      record = merge_record_pair(record, verify_row(store.read_record(id)));
    }
    if (record->version > merge.stored_version) rows.push_back(*record);
  }
  // Jobs end in about the order of their submission, so their later writes then share pages.
  std::ranges::sort(rows, {}, &StoredRecord::submitted_at_us);
  if (!rows.empty()) store.write_records(rows);
  return rows;
}

}  // namespace

Replica::Replica(Environment& environment, RecordStore& store, JobMetrics& metrics,
                 Listener listener)
    : environment_(environment), store_(store), metrics_(metrics), listener_(std::move(listener)) {
  load_index();
}

template <typename Work, typename Completion>
void Replica::access_store(Work work, Completion completion) {
  const auto result = std::make_shared<std::optional<decltype(work(store_))>>();
  environment_.record_executor->submit_work(
      [&store = store_, work = std::move(work), result] {
        try {
          *result = work(store);
        } catch (const StorageError& error) {
          spdlog::error("job store failed: {}", error.what());
        } catch (const CorruptDataError& error) {
          spdlog::error("job store is corrupt; restart the node to rebuild it: {}", error.what());
        }
      },
      [this, completion = std::move(completion), result] {
        if (!*result) ++metrics_.store_errors;
        completion(std::move(*result));
      });
}

void Replica::load_index() {
  struct Contents {
    std::vector<std::pair<JobId, RecordVersion>> versions;
    std::vector<std::size_t> record_sizes;  // Parallel to `versions`.
    std::vector<Record> unfinished_records;
  };
  const auto read_contents = [](RecordStore& store) {
    Contents contents{store.list_versions(), {}, {}};
    std::ranges::sort(contents.versions);
    for (auto& [id, version] : contents.versions) {
      // The index must not vouch for a record that the store cannot supply.
      Record record = verify_row(store.read_record(id));
      contents.record_sizes.push_back(record ? record->bytes.size() : 0);
      if (get_version(record) != version) {
        record_probe("records_corrupt_row");
        spdlog::error("the stored record of job {} is corrupt and is ignored", format_job_id(id));
        version = {};
      } else if (version.state == RecordState::kSubmitted) {
        contents.unfinished_records.push_back(std::move(record));
      }
    }
    return contents;
  };
  access_store(read_contents, [this](const std::optional<Contents>& contents) {
    is_faulty_ = !contents;
    const auto actions = std::exchange(actions_after_load_, {});
    if (!contents) {
      retry_timer_ = environment_.clock->start_timer(kStoreRetryDelay, [this] { load_index(); });
      return;
    }
    for (std::size_t index = 0; index < contents->versions.size(); ++index) {
      const auto& [id, version] = contents->versions[index];
      set_stored_version(id, version, contents->record_sizes[index]);
    }
    is_loaded_ = true;
    for (const Record& record : contents->unfinished_records) listener_.on_record_received(record);
    for (const auto& action : actions) action();
    listener_.on_readiness_changed();
  });
}

void Replica::run_when_loaded(std::function<void()> action) {
  if (is_loaded_) {
    action();
  } else if (!is_faulty_) {
    actions_after_load_.push_back(std::move(action));
  }
}

void Replica::mark_caught_up() {
  is_caught_up_ = true;
  listener_.on_readiness_changed();
}

RecordVersion Replica::get_stored_version(const JobId& id) const {
  const auto found = index_.find(id);
  return found == index_.end() ? RecordVersion{} : found->second.version;
}

std::size_t Replica::get_stored_size(const JobId& id) const {
  const auto found = index_.find(id);
  return found == index_.end() ? 0 : found->second.record_size;
}

bool Replica::is_job_ended(const JobId& id) const {
  return get_stored_version(id).state > RecordState::kSubmitted || unsynced_ended_ids_.contains(id);
}

void Replica::mark_committed(const JobId& id, const RecordVersion& version) {
  const auto found = index_.find(id);
  if (found != index_.end() && found->second.version == version) found->second.is_committed = true;
}

bool Replica::is_committed(const JobId& id, const RecordVersion& version) const {
  const auto found = index_.find(id);
  return found != index_.end() && found->second.version == version && found->second.is_committed;
}

std::vector<VersionedId> Replica::list_bucket(std::size_t bucket) const {
  const JobId first_id{static_cast<std::uint8_t>(bucket >> 2),
                       static_cast<std::uint8_t>(bucket << 6)};
  std::vector<VersionedId> entries;
  for (auto entry = index_.lower_bound(first_id);
       entry != index_.end() && get_bucket(entry->first) == bucket; ++entry) {
    entries.push_back({entry->first, entry->second.version});
  }
  return entries;
}

std::vector<ListKey> Replica::list_ids_before(const ListKey& bound, std::size_t max_count) const {
  std::vector<ListKey> keys;
  if (bound.submitted_at_us < 0) return keys;
  auto entry = bound.submitted_at_us > 0 ? index_.end() : index_.lower_bound(bound.id);
  while (entry != index_.begin() && keys.size() < max_count) keys.push_back({0, (--entry)->first});
  return keys;
}

void Replica::set_stored_version(const JobId& id, const RecordVersion& version,
                                 std::size_t record_size) {
  RecordVersion previous;
  if (version.state == RecordState::kAbsent) {
    previous = get_stored_version(id);
    index_.erase(id);
  } else {
    previous =
        std::exchange(index_[id], {version, static_cast<std::uint32_t>(record_size)}).version;
  }
  bucket_digests_[get_bucket(id)] ^= previous.digest ^ version.digest;
  root_digest_ ^= previous.digest ^ version.digest;
  metrics_.record_count = index_.size();
  if (previous.state == RecordState::kQuarantined) --metrics_.quarantined_job_count;
  if (version.state == RecordState::kQuarantined) {
    ++metrics_.quarantined_job_count;
    spdlog::critical("job {} is quarantined: two searches returned different results",
                     format_job_id(id));
  }
}

void Replica::merge_records(std::vector<Record> records, std::function<void(bool)> callback) {
  for (Record& record : records) {
    if (record->version > get_stored_version(record->id)) {
      if (record->version.state > RecordState::kSubmitted) unsynced_ended_ids_.insert(record->id);
      listener_.on_record_received(record);
    }
    queued_records_.push_back(std::move(record));
  }
  queued_callbacks_.push_back(std::move(callback));
  start_write();
}

void Replica::start_write() {
  if (is_writing_ || queued_callbacks_.empty()) return;
  is_writing_ = true;
  std::map<JobId, Merge> merges;
  std::vector<Record> received;
  for (Record& record : std::exchange(queued_records_, {})) {
    const RecordVersion stored = get_stored_version(record->id);
    // A lower complete record changes nothing unless its result differs.
    const bool may_conflict =
        stored.state == RecordState::kComplete && record->version.state == RecordState::kComplete;
    if (record->version == stored || (record->version < stored && !may_conflict)) continue;
    Merge& merge = merges[record->id];
    merge = {merge_record_pair(merge.record, record), stored};
    received.push_back(std::move(record));
  }
  access_store(
      [merges = std::move(merges)](RecordStore& store) { return write_merges(store, merges); },
      [this, received = std::move(received), callbacks = std::exchange(queued_callbacks_, {})](
          const std::optional<std::vector<StoredRecord>>& written) {
        finish_write(received, written);
        is_writing_ = false;
        start_write();
        for (const auto& callback : callbacks) callback(written.has_value());
      });
}

void Replica::finish_write(const std::vector<Record>& received,
                           const std::optional<std::vector<StoredRecord>>& written) {
  const bool was_faulty = is_faulty_;
  if (written) {
    for (const StoredRecord& row : *written) {
      set_stored_version(row.id, row.version, row.bytes.size());
      if (row.version.state > RecordState::kSubmitted) unsynced_ended_ids_.erase(row.id);
    }
    if (!received.empty()) is_faulty_ = false;
  } else {
    record_probe("records_write_failed");
    is_faulty_ = true;
    // No record may be dropped: unsynced_ended_ids_ would name its job for good.
    for (const Record& record : received) {
      unwritten_records_[record->id] = merge_record_pair(unwritten_records_[record->id], record);
    }
    retry_timer_ =
        environment_.clock->start_timer(kStoreRetryDelay, [this] { retry_failed_writes(); });
  }
  for (const Record& record : received) {
    if (record->version.state > RecordState::kSubmitted) listener_.on_job_ended(record->id);
  }
  if (is_faulty_ != was_faulty) listener_.on_readiness_changed();
}

void Replica::retry_failed_writes() {
  std::vector<Record> records;
  for (const auto& [id, record] : std::exchange(unwritten_records_, {})) records.push_back(record);
  merge_records(std::move(records), [](bool /*is_synced*/) {});
}

void Replica::read_records(const std::vector<JobId>& ids, RecordsCallback callback) {
  std::vector<VersionedId> entries;
  entries.reserve(ids.size());
  for (const JobId& id : ids) entries.push_back({id, get_stored_version(id)});
  const auto read_rows = [entries](RecordStore& store) {
    std::vector<Record> records;
    records.reserve(entries.size());
    for (const auto& [id, version] : entries) {
      const bool is_stored = version.state != RecordState::kAbsent;
      records.push_back(is_stored ? verify_row(store.read_record(id)) : nullptr);
    }
    return records;
  };
  access_store(read_rows, [this, entries, callback = std::move(callback)](
                              std::optional<std::vector<Record>> records) {
    bool is_intact = records.has_value();
    for (std::size_t index = 0; records && index < entries.size(); ++index) {
      if (get_version((*records)[index]) >= entries[index].version) continue;
      forget_corrupt_record(entries[index].id);
      is_intact = false;
    }
    callback(is_intact ? std::move(records) : std::nullopt);
  });
}

// The node may have acknowledged the record, so it is in the same position as one with an old disk.
void Replica::forget_corrupt_record(const JobId& id) {
  record_probe("records_corrupt_row");
  spdlog::error("the stored record of job {} is corrupt; catching up again", format_job_id(id));
  ++metrics_.store_errors;
  set_stored_version(id, {}, 0);
  is_caught_up_ = false;
  listener_.on_readiness_changed();
}

void Replica::find_complete_records(std::vector<std::uint64_t> puzzle_hashes, std::size_t max_bytes,
                                    std::function<void(std::vector<Record>)> callback) {
  const std::size_t count = puzzle_hashes.size();
  access_store(
      [hashes = std::move(puzzle_hashes), max_bytes](RecordStore& store) {
        std::vector<Record> records;
        records.reserve(hashes.size());
        std::size_t byte_count = 0;
        for (const auto hash : hashes) {
          records.push_back(verify_row(store.find_complete_record(hash)));
          if (records.back()) byte_count += records.back()->bytes.size();
          if (byte_count > max_bytes) break;
        }
        return records;
      },
      [count, callback = std::move(callback)](std::optional<std::vector<Record>> records) {
        callback(std::move(records).value_or(std::vector<Record>(count)));
      });
}

void Replica::list_keys_before(const ListKey& bound, std::size_t max_count,
                               std::function<void(std::optional<std::vector<ListKey>>)> callback) {
  access_store(
      [bound, max_count](RecordStore& store) { return store.list_keys_before(bound, max_count); },
      std::move(callback));
}

}  // namespace neroli
