#include "cluster/replication/store_operations.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

std::uint64_t compute_state_checksum(wire::ReplicaState message) {
  message.clear_checksum();
  return compute_record_digest(message.SerializeAsString());
}

std::string encode_replica_state(const ReplicaState& state) {
  wire::ReplicaState message;
  *message.mutable_boot_records() = state.boot_table.encode_records();
  message.mutable_capacities()->Assign(state.capacities.begin(), state.capacities.end());
  message.set_is_established(state.is_established);
  message.set_checksum(compute_state_checksum(message));
  return message.SerializeAsString();
}

// Returns no boot records if `bytes` are empty or corrupt. Without the flag `is_established`, a
// store is established if it has job records, or if it has boot records and was never salvaged.
ReplicaState decode_replica_state(const std::string& bytes, const StoreContents& contents) {
  auto message = parse_message<wire::ReplicaState>(bytes);
  if (!bytes.empty() && message.checksum() != compute_state_checksum(message)) {
    spdlog::error("the stored replica state is corrupt and is ignored");
    message.Clear();
  }
  ReplicaState state{.boot_table = BootTable().overlay_records(message.boot_records()),
                     .capacities = {message.capacities().begin(), message.capacities().end()},
                     .is_established = message.is_established()};
  if (!message.has_is_established()) {
    state.is_established = contents.index.get_record_count() > 0 || !contents.corrupt_ids.empty() ||
                           (!state.boot_table.is_empty() && !contents.has_corrupt_store);
  }
  return state;
}

// A store matches its note if each of its digests is that of either element.
using NotedDigests = std::array<StoreDigests, 2>;
using NoteBytes = std::array<char, sizeof(NotedDigests)>;

std::string encode_note(const NotedDigests& digests) {
  const auto bytes = std::bit_cast<NoteBytes>(digests);
  return {bytes.begin(), bytes.end()};
}

bool matches_note(const StoreDigests& digests, const std::string& note) {
  NoteBytes bytes{};
  if (note.size() != bytes.size()) return false;
  std::ranges::copy(note, bytes.begin());
  const auto noted = std::bit_cast<NotedDigests>(bytes);
  return std::ranges::count(noted, digests.root_digest, &StoreDigests::root_digest) > 0 &&
         std::ranges::count(noted, digests.boot_digest, &StoreDigests::boot_digest) > 0;
}

// A store that matches the note of another directory was moved or copied whole. Logs the cause.
bool is_incomplete_store(const StoreProvenance& provenance, const StoreDigests& digests) {
  if (matches_note(digests, provenance.other_note)) return false;
  if (provenance.has_lost_log) {
    spdlog::error("jobs.db was separated from its jobs.db-wal, so it counts as an empty store");
    return true;
  }
  if (provenance.other_note.empty() || !provenance.has_other_store) return false;
  spdlog::error("this store differs from the node's last one, so it counts as an empty store");
  return true;
}

StoreContents read_contents(RecordStore& store, std::size_t max_name_suffix_bytes,
                            bool is_salvaged) {
  // GCC 12 destroys the members of a nested aggregate twice if a later initializer throws.
  const ReplicaState unmarked_state{false, BootTable()};
  StoreContents contents{.state = unmarked_state,
                         .has_corrupt_store = store.has_corrupt_files(),
                         .index = RecordIndex(max_name_suffix_bytes)};
  store.scan_records([&](StoredRecord row) {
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
    if (!is_ended_state(record->version.state)) contents.unfinished_records.push_back(record);
  });
  contents.state = decode_replica_state(store.read_replica_state().value_or(""), contents);
  const StoreDigests digests{contents.index.get_root_digest(),
                             contents.state.boot_table.compute_digest()};
  contents.state.has_complete_history = matches_note(digests, store.read_note());
  const StoreProvenance provenance = store.take_provenance();
  if (contents.state.is_established && !contents.state.has_complete_history &&
      is_incomplete_store(provenance, digests)) {
    // The next process would find no evidence of that.
    contents.state.is_established = false;
    store.write_replica_state(encode_replica_state(contents.state));
  }
  // The last process can have stopped between a tombstone and this call.
  store.erase_free_space();
  return contents;
}

}  // namespace

StoreContents load_store(RecordStore& store, std::size_t max_name_suffix_bytes) {
  try {
    return read_contents(store, max_name_suffix_bytes, /*is_salvaged=*/false);
  } catch (const CorruptDataError& error) {
    spdlog::error("job store is corrupt: {}", error.what());
    store.salvage_files();
    return read_contents(store, max_name_suffix_bytes, /*is_salvaged=*/true);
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
  const std::optional<StoreDigests>& old_digests = update.marked_digests;
  StoreDigests new_digests = old_digests.value_or(StoreDigests{});
  if (update.state) new_digests.boot_digest = update.state->boot_table.compute_digest();
  std::vector<StoredRecord> rows;
  bool has_tombstone = false;
  for (const auto& [id, merge] : update.merges) {
    Record record = merge.record;
    if (is_result_state(merge.stored_version.state) ||
        can_raise_claim_version(merge.stored_version, record->version)) {
      record = merge_record_pair(record,
                                 read_indexed_records(store, {{id, merge.stored_version}}).front());
    }
    if (record->version <= merge.stored_version) continue;
    rows.push_back(*record);
    has_tombstone |= is_tombstone(record);
    new_digests.root_digest ^= merge.stored_version.digest ^ record->version.digest;
  }
  // Jobs end in about the order of their submission, so their later writes then share pages.
  std::ranges::sort(rows, {}, &StoredRecord::submitted_at_us);
  store.write_note(old_digests ? encode_note({*old_digests, new_digests}) : "");
  if (update.state) store.write_replica_state(encode_replica_state(*update.state));
  for (const JobId& id : update.erased_ids) store.erase_record(id);
  if (!rows.empty()) store.write_records(rows);
  if (has_tombstone) store.erase_free_space();
  if (old_digests) store.write_note(encode_note({new_digests, new_digests}));
  return rows;
}

}  // namespace neroli
