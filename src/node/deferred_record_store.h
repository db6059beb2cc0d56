#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "jobs/record_store.h"

namespace neroli {

// Forwards to a store that the record executor opens as its first task. Only that executor calls
// these methods. They throw StorageError until set_store has run.
class DeferredRecordStore final : public RecordStore {
 public:
  // `on_first_record` runs once, before the first record is written or scanned. It may be null.
  void set_store(std::unique_ptr<RecordStore> store, std::function<void()> on_first_record) {
    store_ = std::move(store);
    on_first_record_ = std::move(on_first_record);
  }

  void set_known_to_have_jobs() { is_known_to_have_jobs_ = true; }
  // These two are thread-safe.
  [[nodiscard]] bool is_known_to_have_jobs() const override { return is_known_to_have_jobs_; }
  // Returns the count of records that the first scan has read.
  [[nodiscard]] std::uint64_t get_loaded_count() const { return loaded_count_; }

  void write_records(const std::vector<StoredRecord>& records) override {
    report_record();
    get_store().write_records(records);
  }
  std::optional<StoredRecord> read_record(const JobId& id) override {
    return get_store().read_record(id);
  }
  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    return get_store().find_complete_record(puzzle_hash);
  }
  void scan_records(const std::function<void(StoredRecord)>& on_record) override {
    get_store().scan_records([&, is_first_scan = loaded_count_ == 0](StoredRecord record) {
      if (is_first_scan) ++loaded_count_;
      report_record();
      on_record(std::move(record));
    });
  }
  void erase_record(const JobId& id) override { get_store().erase_record(id); }
  void erase_free_space() override { get_store().erase_free_space(); }
  std::optional<std::string> read_replica_state() override {
    return get_store().read_replica_state();
  }
  void write_replica_state(const std::string& bytes) override {
    get_store().write_replica_state(bytes);
  }
  std::string read_note() override { return get_store().read_note(); }
  void write_note(const std::string& bytes) override { get_store().write_note(bytes); }
  StoreProvenance take_provenance() override { return get_store().take_provenance(); }
  void verify_files() override { get_store().verify_files(); }
  void scrub_files() override { get_store().scrub_files(); }
  void reopen_files() override { get_store().reopen_files(); }
  void salvage_files() override { get_store().salvage_files(); }
  bool has_corrupt_files() override { return get_store().has_corrupt_files(); }

 private:
  RecordStore& get_store() {
    if (!store_) throw StorageError("the job store is not open");
    return *store_;
  }

  void report_record() {
    if (on_first_record_) std::exchange(on_first_record_, nullptr)();
  }

  std::unique_ptr<RecordStore> store_;
  std::function<void()> on_first_record_;
  std::atomic<bool> is_known_to_have_jobs_ = false;
  std::atomic<std::uint64_t> loaded_count_ = 0;
};

}  // namespace neroli
