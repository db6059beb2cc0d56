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

// What a replica keeps beside the job records.
struct ReplicaState {
  // The mark: the store has caught up or bootstrapped the cluster, and has lost nothing since. A
  // store cannot show that it is current, so the mark is persisted only as the store's note.
  bool has_complete_history = false;
  BootTable boot_table;
  std::vector<std::uint64_t> capacities =
      {};  // See Membership::get_capacities. Only speed depends on them.
  // The store has been marked since it was created, restored under its process, or found to be
  // incomplete. Until then, it may lack any record that this node has acknowledged, even if it has
  // merged some.
  bool is_established = false;
  bool operator==(const ReplicaState&) const = default;
};

struct StoreContents {
  ReplicaState state;
  bool has_corrupt_store = false;
  RecordIndex index = RecordIndex();         // Omits the corrupt records.
  std::vector<Record> unfinished_records{};  // And those of state 0.
  std::vector<JobId> corrupt_ids{};
};

// Reads and verifies the whole store, and salvages it if its structure is corrupt.
// The state is marked if the store's note matches its records and its boot records.
// `max_name_suffix_bytes` is passed to the index.
StoreContents load_store(RecordStore& store, std::size_t max_name_suffix_bytes = 0);

// Returns null unless `row` is exactly what its bytes encode.
Record verify_row(std::optional<StoredRecord> row);

// Returns one record per entry, or null for an absent version. Throws CorruptDataError if a stored
// record is corrupt or lower than its entry.
std::vector<Record> read_indexed_records(RecordStore& store,
                                         const std::vector<VersionedId>& entries);

// Identifies the content of a store.
struct StoreDigests {
  std::uint64_t root_digest = 0;
  std::uint64_t boot_digest = 0;
};

struct StoreUpdate {
  struct Merge {
    Record record;
    RecordVersion stored_version;
  };

  std::optional<ReplicaState> state;
  std::vector<JobId> erased_ids;
  std::map<JobId, Merge> merges;
  std::optional<StoreDigests> marked_digests{};  // Before the update, if the replica is marked.
};

// Returns the rows that it has written. The note of a marked replica matches the store at every
// instant, and no earlier content once the call returns. An unmarked replica has no note.
std::vector<StoredRecord> apply_update(RecordStore& store, const StoreUpdate& update);

}  // namespace neroli
