#include "cluster/replication/store_operations.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

std::uint64_t compute_state_checksum(wire::ReplicaState message) {
  message.clear_checksum();
  return compute_record_digest(message.SerializeAsString());
}

std::string encode_replica_state(const ReplicaState& state) {
  wire::ReplicaState message;
  message.set_has_complete_history(state.has_complete_history);
  *message.mutable_boot_records() = state.boot_table.encode_records();
  message.set_checksum(compute_state_checksum(message));
  return message.SerializeAsString();
}

// Returns an unmarked state without boot records if `bytes` are empty or corrupt.
ReplicaState decode_replica_state(const std::string& bytes, std::size_t node_count) {
  auto message = parse_message<wire::ReplicaState>(bytes);
  if (!bytes.empty() && message.checksum() != compute_state_checksum(message)) {
    spdlog::error("the stored replica state is corrupt and is ignored");
    message.Clear();
  }
  return {message.has_complete_history(),
          BootTable(node_count).overlay_records(message.boot_records())};
}

StoreContents read_contents(RecordStore& store, std::size_t node_count,
                            std::size_t max_name_suffix_bytes, bool is_salvaged) {
  // GCC 12 destroys the members of a nested aggregate twice if a later initializer throws.
  const ReplicaState unmarked_state{false, BootTable(node_count)};
  StoreContents contents{.state = unmarked_state,
                         .has_corrupt_store = store.has_corrupt_files(),
                         .index = RecordIndex(max_name_suffix_bytes)};
  store.scan_records([&](StoredRecord row) {
    contents.state.has_complete_history = true;
    const JobId id = row.id;
    const Record record = extract_verified_record(row);
    if (!record) {
      if (!is_salvaged && compute_record_digest(row.bytes) == row.version.digest) {
        throw CorruptDataError("a row does not match its intact record");
      }
      record_probe("records_corrupt_row");
      spdlog::error("the stored record of job {} is corrupt and is dropped", format_job_id(id));
      contents.corrupt_ids.push_back(id);
      return;
    }
    contents.index.insert_record(*record);
    if (record->version.state == RecordState::kSubmitted)
      contents.unfinished_records.push_back(record);
  });
  if (const std::optional<std::string> bytes = store.read_replica_state()) {
    contents.state = decode_replica_state(*bytes, node_count);
    contents.is_state_stored = true;
  }
  return contents;
}

}  // namespace

StoreContents load_store(RecordStore& store, std::size_t node_count,
                         std::size_t max_name_suffix_bytes) {
  try {
    return read_contents(store, node_count, max_name_suffix_bytes, /*is_salvaged=*/false);
  } catch (const CorruptDataError& error) {
    spdlog::error("job store is corrupt: {}", error.what());
    store.salvage_files();
    return read_contents(store, node_count, max_name_suffix_bytes, /*is_salvaged=*/true);
  }
}

Record verify_row(std::optional<StoredRecord> row) {
  return row ? extract_verified_record(*row) : nullptr;
}

std::vector<Record> read_indexed_records(RecordStore& store,
                                         const std::vector<VersionedId>& entries) {
  std::vector<Record> records;
  records.reserve(entries.size());
  for (const auto& [id, version] : entries) {
    const bool is_stored = version != RecordVersion{};
    records.push_back(is_stored ? verify_row(store.read_record(id)) : nullptr);
    if (get_version(records.back()) < version) {
      throw CorruptDataError(
          fmt::format("the record of job {} is corrupt, outdated or missing", format_job_id(id)));
    }
  }
  return records;
}

std::vector<StoredRecord> apply_update(RecordStore& store, const StoreUpdate& update) {
  if (update.state) store.write_replica_state(encode_replica_state(*update.state));
  for (const JobId& id : update.erased_ids) store.erase_record(id);
  std::vector<StoredRecord> rows;
  for (const auto& [id, merge] : update.merges) {
    Record record = merge.record;
    if (merge.stored_version.state == RecordState::kComplete) {
      record = merge_record_pair(record,
                                 read_indexed_records(store, {{id, merge.stored_version}}).front());
    }
    if (record->version > merge.stored_version) rows.push_back(*record);
  }
  // Jobs end in about the order of their submission, so their later writes then share pages.
  std::ranges::sort(rows, {}, &StoredRecord::submitted_at_us);
  if (!rows.empty()) store.write_records(rows);
  return rows;
}

}  // namespace neroli
