#include "storage/sqlite_record_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sqlite3.h>

#include <cstdlib>
#include <fstream>
#include <limits>

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "jobs/job_record.h"
#include "puzzle/canonical_form.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::vector<StoredRecord> list_rows(RecordStore& store) {
  std::vector<StoredRecord> rows;
  store.scan_records([&](StoredRecord row) { rows.push_back(std::move(row)); });
  return rows;
}

StoredRecord create_row(std::uint8_t id, RecordState state, std::int64_t submitted_at_us = 0) {
  return {{id}, {state, 7, ~std::uint64_t{id}}, submitted_at_us, ~std::uint64_t{0}, {"a\0b", 3}};
}

class SqliteRecordStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "neroli-store-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    path_ = std::filesystem::path(pattern) / "jobs.sqlite";
  }
  void TearDown() override { std::filesystem::remove_all(path_.parent_path()); }

  void execute_sql(const char* sql) {
    sqlite3* database = nullptr;
    sqlite3_open(path_.c_str(), &database);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(database);
  }

  std::filesystem::path path_;
};

TEST_F(SqliteRecordStoreTest, KeepsTheLastWriteOfEachJobAcrossAReopen) {
  const StoredRecord complete = create_row(1, RecordState::kComplete);
  {
    const auto store = open_sqlite_record_store(path_);
    store->write_records({create_row(1, RecordState::kSubmitted)});
    store->write_records({complete});
  }
  const auto store = open_sqlite_record_store(path_);
  EXPECT_EQ(store->read_record({1}), complete);
  EXPECT_EQ(store->read_record({2}), std::nullopt);
  EXPECT_THAT(list_rows(*store), ElementsAre(complete));
}

TEST_F(SqliteRecordStoreTest, RecoversWritesFromTheLogAfterACrash) {
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_row(1, RecordState::kSubmitted)});
  const std::string copy_path = path_.string() + ".copy";
  std::filesystem::copy_file(path_, copy_path);
  std::filesystem::copy_file(path_.string() + "-wal", copy_path + "-wal");
  EXPECT_EQ(open_sqlite_record_store(copy_path)->read_record({1}), store->read_record({1}));
}

TEST_F(SqliteRecordStoreTest, KeepsTheReplicaStateAndErasuresUntilItIsDiscarded) {
  const auto store = open_sqlite_record_store(path_);
  EXPECT_EQ(store->read_replica_state(), std::nullopt);
  store->write_replica_state("first");
  store->write_replica_state("second");
  store->write_records({create_row(1, RecordState::kFailed), create_row(2, RecordState::kFailed)});
  store->erase_record({1});
  store->reopen_files();
  EXPECT_EQ(store->read_replica_state(), "second");
  EXPECT_EQ(store->read_record({1}), std::nullopt);
  EXPECT_NE(store->read_record({2}), std::nullopt);

  store->discard_files();
  EXPECT_EQ(store->read_replica_state(), std::nullopt);
  EXPECT_EQ(store->read_record({2}), std::nullopt);
  EXPECT_TRUE(std::filesystem::exists(path_.string() + ".corrupt"));
}

TEST_F(SqliteRecordStoreTest, DetectsFilesThatAreRolledBackOrDeletedWhileOpen) {
  const auto store = open_sqlite_record_store(path_);
  const std::string log_path = path_.string() + "-wal";
  store->write_records({create_row(1, RecordState::kFailed)});
  std::filesystem::copy_file(log_path, log_path + ".old");
  store->write_records({create_row(2, RecordState::kFailed)});
  EXPECT_NO_THROW(store->verify_files());

  std::filesystem::copy_file(log_path + ".old", log_path,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_THROW(store->verify_files(), CorruptDataError);
  store->reopen_files();
  EXPECT_NO_THROW(store->verify_files());
  EXPECT_NE(store->read_record({1}), std::nullopt);
  EXPECT_EQ(store->read_record({2}), std::nullopt);

  std::filesystem::remove(path_);
  EXPECT_THROW(store->verify_files(), CorruptDataError);
}

TEST_F(SqliteRecordStoreTest, FindsOnlyCompleteRecordsByPuzzle) {
  const auto store = open_sqlite_record_store(path_);
  const StoredRecord complete = create_row(3, RecordState::kComplete);
  store->write_records(
      {create_row(1, RecordState::kSubmitted), create_row(2, RecordState::kQuarantined)});
  EXPECT_EQ(store->find_complete_record(complete.puzzle_hash), std::nullopt);
  store->write_records({complete});
  EXPECT_EQ(store->find_complete_record(complete.puzzle_hash), complete);
  EXPECT_EQ(store->find_complete_record(5), std::nullopt);
}

TEST_F(SqliteRecordStoreTest, RefusesAStoreThatIsInUse) {
  open_sqlite_record_store(path_).reset();
  const auto store = open_sqlite_record_store(path_);
  EXPECT_THAT([&] { open_sqlite_record_store(path_); },
              ThrowsMessage<StorageError>(HasSubstr("locked")));
}

TEST_F(SqliteRecordStoreTest, RefusesALaterFormatVersion) {
  open_sqlite_record_store(path_).reset();
  execute_sql("ALTER TABLE jobs ADD COLUMN later ANY; PRAGMA user_version = 99");
  EXPECT_THAT([&] { open_sqlite_record_store(path_); },
              ThrowsMessage<StorageError>(HasSubstr("format version 99")));
}

TEST_F(SqliteRecordStoreTest, RefusesAnotherProgramsDatabase) {
  execute_sql("CREATE TABLE notes (text)");
  EXPECT_THAT([&] { open_sqlite_record_store(path_); },
              ThrowsMessage<StorageError>(HasSubstr("application_id")));
}

TEST_F(SqliteRecordStoreTest, ReplacesACorruptDatabaseAndKeepsIt) {
  for (const std::streamoff offset : {0, 4096}) {
    open_sqlite_record_store(path_)->write_records({create_row(1, RecordState::kComplete)});
    std::fstream(path_).seekp(offset) << std::string(64, 'x');
    EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), IsEmpty()) << "offset=" << offset;
    EXPECT_TRUE(std::filesystem::remove(path_.string() + ".corrupt"));
  }
}

TEST_F(SqliteRecordStoreTest, IsWholeOrSetAsideAfterDamageToAnyByteOfTheHeaderOrSchema) {
  const StoredRecord row = create_row(1, RecordState::kComplete);
  open_sqlite_record_store(path_)->write_records({row});
  const std::string intact_bytes = read_small_file(path_, 1 << 20);
  constexpr std::size_t kHeaderSize = 120;  // Of the file and of its first page.
  constexpr std::size_t kPageSize = 4096;
  spdlog::set_level(spdlog::level::off);
  for (std::size_t offset = 0; offset < kPageSize; offset += offset < kHeaderSize ? 1 : 5) {
    if (offset >= kHeaderSize && intact_bytes[offset] == 0) continue;
    SCOPED_TRACE(testing::Message() << "offset=" << offset);
    std::string bytes = intact_bytes;
    bytes[offset] ^= 0x14;
    std::ofstream(path_, std::ios::binary) << bytes;
    const auto store = open_sqlite_record_store(path_);
    const bool is_set_aside = std::filesystem::remove(path_.string() + ".corrupt");
    EXPECT_EQ(store->read_record(row.id), is_set_aside ? std::nullopt : std::optional(row));
    EXPECT_NO_THROW(store->write_records({create_row(2, RecordState::kSubmitted)}));
  }
}

TEST_F(SqliteRecordStoreTest, IsSetAsideIfAnIndexDisagreesWithItsTable) {
  StoredRecord row = create_row(1, RecordState::kComplete);
  row.id.fill('i');
  row.puzzle_hash = 0x6868686868686868;
  for (const std::string& value : {std::string(32, 'i'), std::string(8, 'h')}) {
    for (const bool is_in_index : {false, true}) {
      open_sqlite_record_store(path_)->write_records({row});
      const std::string bytes = read_small_file(path_, 1 << 20);
      const std::size_t offset = is_in_index ? bytes.rfind(value) : bytes.find(value);
      std::fstream(path_).seekp(static_cast<std::streamoff>(offset)) << 'x';
      EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), IsEmpty()) << "offset=" << offset;
    }
  }
}

// Never regenerate the fixture: every later version must open it.
TEST_F(SqliteRecordStoreTest, OpensTheFixtureOfFormatVersion1) {
  std::filesystem::copy_file(NEROLI_SOURCE_DIRECTORY "/tests/fixtures/job-store-v1.sqlite", path_);
  const auto store = open_sqlite_record_store(path_);
  std::map<std::string, Job> jobs;
  for (const StoredRecord& row : list_rows(*store)) {
    EXPECT_EQ(*decode_record(row.bytes), row);
    const Job job = convert_to_job(row);
    EXPECT_NO_THROW(deserialize_puzzle(job.canonical_puzzle));
    jobs[job.name] = job;
  }
  ASSERT_EQ(jobs.size(), 4);
  EXPECT_EQ(jobs["queued"].state, JobState::kQueued);
  EXPECT_EQ(jobs["cancelled"].state, JobState::kCancelled);
  EXPECT_EQ(jobs["failed"].state, JobState::kFailed);
  EXPECT_THAT(jobs["failed"].error, HasSubstr("max_positions"));
  const PuzzleResult result = jobs["complete"].outcome.value().result;
  EXPECT_EQ(result.reachable_positions, 25955);
  EXPECT_EQ(result.optimal_moves, 81);
  EXPECT_EQ(result.solution.value().size(), 81);
}

}  // namespace
}  // namespace neroli
