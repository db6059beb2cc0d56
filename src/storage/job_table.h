#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "jobs/record_store.h"
#include "storage/sqlite_database.h"

namespace neroli {

// The statements on a job store's database, with the meanings of RecordStore's methods. The caller
// provides the transaction of a write.
class JobTable {
 public:
  explicit JobTable(sqlite3* database);

  void write_record(const StoredRecord& record);
  std::optional<StoredRecord> read_record(const JobId& id);
  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash);
  void scan_records(const std::function<void(StoredRecord)>& on_record);
  void erase_record(const JobId& id);
  // Returns the version of an absent record if there is none.
  RecordVersion read_version(const JobId& id);

  std::optional<std::string> read_replica_state();
  void write_replica_state(const std::string& bytes);

 private:
  sqlite3* database_;
  sqlite::Statement write_;
  sqlite::Statement read_;
  sqlite::Statement find_;
};

}  // namespace neroli
