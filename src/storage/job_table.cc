#include "storage/job_table.h"

#include "jobs/job_record.h"

namespace neroli {
namespace {

using sqlite::Row;
using sqlite::Statement;

// The column `generation` has the claim_version above these bits.
constexpr int kGenerationBitCount = 32;

StoredRecord read_row(const Row& row) {
  return {.id = decode_job_id(row.get_bytes(0)),
          .version = {static_cast<std::uint8_t>(row.get_integer(2) >> kGenerationBitCount),
                      static_cast<RecordState>(row.get_integer(1)),
                      static_cast<std::uint32_t>(row.get_integer(2)),
                      static_cast<std::uint64_t>(row.get_integer(3))},
          .submitted_at_us = row.get_integer(4),
          .puzzle_hash = static_cast<std::uint64_t>(row.get_integer(5)),
          .bytes = std::string(row.get_bytes(6))};
}

template <typename Parameter>
std::optional<StoredRecord> query_record(Statement& statement, const Parameter& parameter) {
  std::optional<StoredRecord> record;
  statement.run_query([&](const Row& row) { record = read_row(row); }, parameter);
  return record;
}

}  // namespace

JobTable::JobTable(sqlite3* database)
    : database_(database),
      // An update keeps the rowid, and so leaves the pages of the ID index unchanged.
      write_(database,
             "INSERT INTO jobs VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT (id) DO UPDATE SET "
             "state = ?2, generation = ?3, digest = ?4, submitted_at_us = ?5, puzzle_hash = ?6, "
             "record = ?7"),
      read_(database, "SELECT * FROM jobs WHERE id = ?"),
      find_(database, "SELECT * FROM jobs WHERE puzzle_hash = ? AND state = 4 LIMIT 1") {}

void JobTable::write_record(const StoredRecord& record) {
  const RecordVersion& version = record.version;
  write_.run_query([](const Row&) {}, record.id, version.state,
                   std::int64_t{version.claim_version} << kGenerationBitCount | version.generation,
                   version.digest, record.submitted_at_us, record.puzzle_hash, record.bytes);
}

std::optional<StoredRecord> JobTable::read_record(const JobId& id) {
  return query_record(read_, id);
}

std::optional<StoredRecord> JobTable::find_complete_record(std::uint64_t puzzle_hash) {
  return query_record(find_, puzzle_hash);
}

void JobTable::scan_records(const std::function<void(StoredRecord)>& on_record) {
  Statement(database_, "SELECT * FROM jobs").run_query([&](const Row& row) {
    on_record(read_row(row));
  });
}

void JobTable::erase_record(const JobId& id) {
  Statement(database_, "DELETE FROM jobs WHERE id = ?").run_query([](const Row&) {}, id);
}

RecordVersion JobTable::read_version(const JobId& id) {
  const std::optional<StoredRecord> record = read_record(id);
  return record ? record->version : RecordVersion{};
}

std::optional<std::string> JobTable::read_replica_state() {
  std::optional<std::string> bytes;
  Statement(database_, "SELECT state FROM replica_state").run_query([&](const Row& row) {
    bytes = row.get_bytes(0);
  });
  return bytes;
}

void JobTable::write_replica_state(const std::string& bytes) {
  Statement(database_, "REPLACE INTO replica_state VALUES (1, ?)")
      .run_query([](const Row&) {}, bytes);
}

}  // namespace neroli
