#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "base/errors.h"
#include "jobs/job_record.h"
#include "jobs/record_store.h"

namespace neroli {

// A job store in memory. It outlives the processes of its node, and a copy of it is an old disk.
// Assigning such a copy replaces the disk, and leaves the note of the host.
class MemoryRecordStore final : public RecordStore {
 public:
  // Every write to a faulty store throws StorageError.
  void set_faulty(bool is_faulty) { is_faulty_ = is_faulty; }
  // Every access by a node throws StorageError. The data stays intact.
  void set_unreadable(bool is_unreadable) { is_unreadable_ = is_unreadable; }
  // Every access by a node throws CorruptDataError until salvage_files, which saves no record.
  void corrupt_store() { is_corrupt_ = true; }
  // Deletes the files that salvage_files has set aside.
  void remove_corrupt_files() { has_corrupt_files_ = false; }
  // Loses the note, as a reboot of the host does.
  void erase_note() { note_.bytes.clear(); }
  // Leaves the store as release 0.3.0 would have written it.
  void erase_replica_state() { replica_state_.reset(); }
  // Ignores claim records, as RecordIndex::get_record_count does.
  [[nodiscard]] bool has_job_records() const {
    return std::ranges::any_of(records_,
                               [](const auto& entry) { return !is_claim_record(entry.second); });
  }
  // Returns true if a tombstone was written since the last erase_free_space.
  [[nodiscard]] bool has_residue() const { return has_residue_; }
  [[nodiscard]] std::size_t get_read_count() const { return read_count_; }
  // Returns the most records that one call has written.
  [[nodiscard]] std::size_t get_max_write_count() const { return max_write_count_; }
  // Restores `copy` as another program would. verify_files throws until reopen_files.
  void overwrite_files(const MemoryRecordStore& copy) {
    *this = copy;
    is_overwritten_ = true;
  }

  // scrub_files throws until reopen_files.
  void fail_scrubs() { has_latent_damage_ = true; }

  // Flips one bit, which `selector` chooses, of the bytes of one record, if there is any.
  void corrupt_record(std::uint64_t selector) {
    if (records_.empty()) return;
    std::string& bytes =
        std::next(records_.begin(), static_cast<std::ptrdiff_t>(selector % records_.size()))
            ->second.bytes;
    bytes[selector / records_.size() % bytes.size()] ^= 1;
  }

  void write_records(const std::vector<StoredRecord>& records) override {
    require_writable();
    max_write_count_ = std::max(max_write_count_, records.size());
    for (const StoredRecord& record : records) {
      has_residue_ |= record.version.state == RecordState::kDeleted;
      records_[record.id] = record;
      if (record.version.state == RecordState::kComplete)
        solved_ids_[record.puzzle_hash] = record.id;
    }
  }

  std::optional<StoredRecord> read_record(const JobId& id) override {
    ++read_count_;
    const auto found = records_.find(id);
    return found == records_.end() ? std::nullopt : std::optional(found->second);
  }

  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    const auto found = solved_ids_.find(puzzle_hash);
    if (found == solved_ids_.end()) return std::nullopt;
    const std::optional<StoredRecord> record = read_record(found->second);
    return record && record->version.state == RecordState::kComplete ? record : std::nullopt;
  }

  void scan_records(const std::function<void(StoredRecord)>& on_record) override {
    verify_files();
    for (const auto& [id, record] : records_) on_record(record);
  }

  void erase_record(const JobId& id) override {
    require_writable();
    records_.erase(id);
  }

  void erase_free_space() override {
    if (has_residue_) require_writable();
    has_residue_ = false;
  }

  std::optional<std::string> read_replica_state() override { return replica_state_; }

  void write_replica_state(const std::string& bytes) override {
    require_writable();
    replica_state_ = bytes;
  }

  std::string read_note() override { return note_.bytes; }

  void write_note(const std::string& bytes) override {
    if (before_note_write) before_note_write();
    note_.bytes = bytes;
  }

  [[nodiscard]] bool is_known_to_have_jobs() const override { return has_job_records(); }

  void verify_files() override {
    if (is_unreadable_) throw StorageError("the simulated job store is unreadable");
    if (is_corrupt_) throw CorruptDataError("the simulated job store is corrupt");
    if (is_overwritten_) throw CorruptDataError("the simulated job store is overwritten");
  }

  void scrub_files() override {
    if (has_latent_damage_) throw CorruptDataError("the simulated job store fails a checksum");
  }

  void reopen_files() override { is_overwritten_ = has_latent_damage_ = false; }
  bool has_corrupt_files() override {
    if (is_unreadable_) throw StorageError("the simulated data directory cannot be listed");
    return has_corrupt_files_;
  }

  void salvage_files() override {
    has_corrupt_files_ = true;
    records_.clear();
    solved_ids_.clear();
    replica_state_ = "";
    is_corrupt_ = false;
  }

  std::function<void()> before_note_write;

 private:
  struct Note {
    Note() = default;
    Note(const Note&) = default;
    // NOLINTNEXTLINE(cert-oop54-cpp): it changes nothing.
    Note& operator=(const Note& /*other*/) { return *this; }

    std::string bytes;
  };

  void require_writable() const {
    if (is_faulty_) throw StorageError("the simulated job store is faulty");
  }

  Note note_;
  std::optional<std::string> replica_state_;
  std::map<JobId, StoredRecord> records_;
  std::map<std::uint64_t, JobId> solved_ids_;
  std::size_t read_count_ = 0;
  std::size_t max_write_count_ = 0;
  bool has_residue_ = false;
  bool is_faulty_ = false;
  bool is_unreadable_ = false;
  bool is_corrupt_ = false;
  bool is_overwritten_ = false;
  bool has_latent_damage_ = false;
  bool has_corrupt_files_ = false;
};

}  // namespace neroli
