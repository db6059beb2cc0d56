#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace neroli {

using JobId = std::array<std::uint8_t, 32>;

// Within one claim_version, a record only moves up in this order. The values are part of the store
// format.
enum class RecordState : std::uint8_t {
  kAbsent = 0,  // Also the state of a claim record.
  kSubmitted = 1,
  kFailed = 2,
  kCancelled = 3,
  kComplete = 4,
  kQuarantined = 5,  // Two searches returned different results.
  kDeleted = 6,      // A tombstone.
};
inline constexpr RecordState kHighestRecordState = RecordState::kDeleted;

// No driver searches a job in such a state.
constexpr bool is_ended_state(RecordState state) { return state > RecordState::kSubmitted; }
// A late search changes nothing that clients see of such a job, and its solution record is ignored.
constexpr bool is_final_state(RecordState state) { return state >= RecordState::kComplete; }
// A record in such a state holds an outcome.
constexpr bool is_result_state(RecordState state) {
  return state == RecordState::kComplete || state == RecordState::kQuarantined;
}

// The records of a job that this release has created or deleted have this claim_version. They all
// descend from one first record. Those of release 0.5.0 and earlier, and claim records, have 0, so
// a record that only a minority has stored before an upgrade replaces no later job.
inline constexpr std::uint8_t kClaimVersion = 1;

// Totally orders the records of one job; merging takes the maximum.
struct RecordVersion {
  std::uint8_t claim_version = 0;
  RecordState state = RecordState::kAbsent;
  std::uint32_t generation = 0;  // How often the job was assigned to another driver.
  std::uint64_t digest = 0;      // Of the record's bytes. Also serves as their checksum.
  auto operator<=>(const RecordVersion&) const = default;
};

// The fields of a record by which a list selects and sorts.
struct JobSummary {
  std::string name;  // With ASCII letters in lowercase, and at most kMaxNameBytes.
  std::string tag;
  std::int64_t optimal_moves = -1;  // Both are -1 if the job has none.
  std::int64_t reachable_positions = -1;
  bool is_solution_record = false;
  std::size_t puzzle_size = 0;           // Of the canonical puzzle, in bytes.
  std::size_t omitted_bytes = 0;         // Of the labels that compact_record has removed.
  std::size_t omitted_puzzle_bytes = 0;  // Estimated, if the puzzle has the compact form.
  std::string owner{};
  std::size_t companion_count = 0;  // Of the labels in `with`, over all moves of the solution.
};

// An immutable encoded record. Every other field is derived from `bytes`.
struct StoredRecord {
  JobId id{};
  RecordVersion version;
  std::int64_t submitted_at_us = 0;
  std::uint64_t puzzle_hash = 0;
  std::string bytes;
  JobSummary summary{};  // A store need not keep it, so equality ignores it.

  bool operator==(const StoredRecord& other) const {
    return id == other.id && version == other.version && submitted_at_us == other.submitted_at_us &&
           puzzle_hash == other.puzzle_hash && bytes == other.bytes;
  }
};

// What a process has found at its start that casts doubt on a store which is valid by itself.
struct StoreProvenance {
  bool has_lost_log = false;  // The database was separated from its log, and may lack its records.
  std::string other_note{};   // The node's note, if it was written for another data directory.
  bool has_other_store = false;  // That directory still has a store.
};

// One node's durable table of job records, keyed by ID. Blocking and not thread-safe: it is called
// only on Environment::record_executor. Every method can throw StorageError or CorruptDataError.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Inserts or replaces `records`, whose IDs are distinct. They are synced when the call returns.
  virtual void write_records(const std::vector<StoredRecord>& records) = 0;
  virtual std::optional<StoredRecord> read_record(const JobId& id) = 0;
  // Returns any record with that hash whose state is kComplete.
  virtual std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) = 0;
  // Passes every record to `on_record`, in any order.
  virtual void scan_records(const std::function<void(StoredRecord)>& on_record) = 0;
  // Deletes the record, if there is one, and syncs the deletion.
  virtual void erase_record(const JobId& id) = 0;
  // When the call returns, the store's files have no byte of a record that was replaced or erased.
  virtual void erase_free_space() = 0;

  // The replica state is one opaque value beside the records. Returns std::nullopt if none was ever
  // written, as in a store of release 0.3.0, and no bytes after a salvage.
  virtual std::optional<std::string> read_replica_state() = 0;
  // Replaces the replica state. `bytes` are synced when the call returns.
  virtual void write_replica_state(const std::string& bytes) = 0;

  // The note is one opaque value outside the store's volume, so no rollback, copy or restore
  // changes it. It survives a restart of the process, but not a reboot. No bytes mean no note.
  virtual std::string read_note() = 0;
  // When the call returns, read_note of any later process returns `bytes` or no bytes.
  virtual void write_note(const std::string& bytes) = 0;
  // Only the first call reports anything.
  virtual StoreProvenance take_provenance() { return {}; }

  // Returns true if the store is known to hold jobs before they are loaded. Unlike the other
  // methods, it is called on the event thread, and neither blocks nor throws.
  [[nodiscard]] virtual bool is_known_to_have_jobs() const { return false; }

  // Throws CorruptDataError if another program has modified, replaced or deleted the store's files
  // since they were opened. Reads no data.
  virtual void verify_files() = 0;
  // Reads a bounded part of the files, and all of them in the course of many calls. Throws
  // CorruptDataError if it differs from what was written.
  virtual void scrub_files() = 0;
  // Discards all cached data and opens the files again.
  virtual void reopen_files() = 0;
  // Sets the files aside, and replaces the store by one with their intact records.
  virtual void salvage_files() = 0;
  // Returns true while files that were set aside exist, also those of an earlier process.
  virtual bool has_corrupt_files() = 0;
};

}  // namespace neroli
