#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "cluster/replication/boot_table.h"
#include "cluster/replication/record_index.h"
#include "jobs/job_record.h"
#include "jobs/record_store.h"

namespace neroli {

// The blocking operations of a replica on its store. They throw what the store throws.

// What a store holds beside the job records.
struct ReplicaState {
  // The store has caught up or bootstrapped the cluster, and is not known to have lost data since.
  bool has_complete_history = false;
  BootTable boot_table;
  bool operator==(const ReplicaState&) const = default;
};

struct StoreContents {
  ReplicaState state;
  bool is_state_stored = false;
  bool has_corrupt_store = false;
  RecordIndex index = RecordIndex();  // Omits the corrupt records.
  std::vector<Record> unfinished_records{};
  std::vector<JobId> corrupt_ids{};
};

// Reads and verifies the whole store, and salvages it if its structure is corrupt.
// A store with records but no replica state was written by release 0.3.0, and is marked.
// `max_name_suffix_bytes` is passed to the index.
StoreContents load_store(RecordStore& store, std::size_t node_count,
                         std::size_t max_name_suffix_bytes = 0);

// Returns null unless `row` is exactly what its bytes encode.
Record verify_row(std::optional<StoredRecord> row);

// Returns one record per entry, or null for an absent version. Throws CorruptDataError if a stored
// record is corrupt or lower than its entry.
std::vector<Record> read_indexed_records(RecordStore& store,
                                         const std::vector<VersionedId>& entries);

struct StoreUpdate {
  struct Merge {
    Record record;
    RecordVersion stored_version;
  };

  std::optional<ReplicaState> state;
  std::vector<JobId> erased_ids;
  std::map<JobId, Merge> merges;
};

// Syncs the state first, so that a store is unmarked before it drops a record. Returns the rows
// that it has written.
std::vector<StoredRecord> apply_update(RecordStore& store, const StoreUpdate& update);

}  // namespace neroli
