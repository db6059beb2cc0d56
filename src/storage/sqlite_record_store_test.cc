#include "storage/sqlite_record_store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <limits>
#include <set>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "jobs/tombstone.h"
#include "puzzle/canonical_form.h"
#include "storage/file_descriptor.h"
#include "storage/job_store_file.h"
#include "storage/store_metadata.h"

namespace neroli {

// The linker's --wrap redirects the calls of this module.
int call_real_fsync(int descriptor) asm("__real_fsync");
int call_recorded_fsync(int descriptor) asm("__wrap_fsync");
ssize_t call_real_pread(int descriptor, void* buffer, size_t size,
                        off_t offset) asm("__real_pread");
ssize_t call_hooked_pread(int descriptor, void* buffer, size_t size,
                          off_t offset) asm("__wrap_pread");
int call_real_fstat(int descriptor, struct stat* status) asm("__real_fstat");
int call_hooked_fstat(int descriptor, struct stat* status) asm("__wrap_fstat");

namespace {

thread_local ino_t last_synced_inode = 0;

constexpr off_t kFstatOffset = -1;
// Runs before each pread, and with kFstatOffset before each fstat. Returns true to fail it with
// EIO.
thread_local std::function<bool(const struct stat& status, off_t offset)> before_file_read;

bool inject_read_error(int descriptor, off_t offset) {
  struct stat status{};
  if (!before_file_read || call_real_fstat(descriptor, &status) != 0) return false;
  if (!before_file_read(status, offset)) return false;
  errno = EIO;
  return true;
}

}  // namespace

ssize_t call_hooked_pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (inject_read_error(descriptor, offset)) return -1;
  return call_real_pread(descriptor, buffer, size, offset);
}

int call_hooked_fstat(int descriptor, struct stat* status) {
  return inject_read_error(descriptor, kFstatOffset) ? -1 : call_real_fstat(descriptor, status);
}

int call_recorded_fsync(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) == 0) last_synced_inode = status.st_ino;
  return call_real_fsync(descriptor);
}

namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

std::vector<StoredRecord> list_rows(RecordStore& store) {
  std::vector<StoredRecord> rows;
  store.scan_records([&](StoredRecord row) { rows.push_back(std::move(row)); });
  return rows;
}

StoredRecord create_row(std::uint8_t id, RecordState state, std::int64_t submitted_at_us = 0) {
  return {{id},
          {static_cast<std::uint8_t>(id % 2), state, 7, ~std::uint64_t{id}},
          submitted_at_us,
          ~std::uint64_t{0},
          {"a\0b", 3}};
}

// Returns a record that matches its digest, so that it can be salvaged.
StoredRecord create_record(int number, std::size_t puzzle_size = 300,
                           RecordState state = RecordState::kFailed) {
  stored::JobRecord fields;
  fields.set_id(fmt::format("{:032}", number));
  fields.set_canonical_puzzle(fmt::format("puzzle-{}-{}", number, std::string(puzzle_size, 'p')));
  return *encode_record(std::move(fields), state);
}

// Every tenth record has overflow pages.
std::vector<StoredRecord> create_records(int first_number, int record_count) {
  std::vector<StoredRecord> records;
  records.reserve(record_count);
  for (int number = first_number; number < first_number + record_count; ++number) {
    records.push_back(create_record(number, number % 10 == 0 ? 4000 + (number % 100 * 130) : 300));
  }
  return records;
}

std::string read_file(const std::filesystem::path& path) { return read_small_file(path, 1 << 26); }

// Keeps the modification time, as a fault of the disk does.
void flip_bit(const std::filesystem::path& path, std::size_t offset) {
  const auto time = std::filesystem::last_write_time(path);
  const FileDescriptor file(path, O_RDWR);
  file.write_bytes(offset, std::string(1, static_cast<char>(file.read_bytes(offset, 1)[0] ^ 0x10)));
  std::filesystem::last_write_time(path, time);
}

// File times have the resolution of the kernel's tick.
void wait_for_new_file_time() { std::this_thread::sleep_for(std::chrono::milliseconds(20)); }

// Returns a function that restores the contents and modification time in place, as `cp -a` does.
std::function<void()> back_up_file(const std::filesystem::path& path) {
  wait_for_new_file_time();
  return [path, bytes = read_file(path), time = std::filesystem::last_write_time(path)] {
    std::ofstream(path, std::ios::binary) << bytes;
    std::filesystem::last_write_time(path, time);
  };
}

// Covers a store of up to 16 MiB.
void run_scrub_pass(RecordStore& store) {
  for (int step = 0; step < 8; ++step) store.scrub_files();
}

// Intercepts SQLite's calls of pread64 and pwrite64 while it exists.
class SqliteCallHook {
 public:
  // Returns an errno value that fails the call, or 0.
  static inline std::function<int()> on_read;
  static inline std::function<int(off64_t offset)> before_write;  // Likewise.
  static inline std::function<void()> on_write;

  SqliteCallHook() {
    set_call(
        "pread64", +[](int descriptor, void* buffer, size_t size, off64_t offset) -> ssize_t {
          errno = on_read ? on_read() : 0;
          return errno != 0 ? -1 : pread64(descriptor, buffer, size, offset);
        });
    set_call(
        "pwrite64",
        +[](int descriptor, const void* buffer, size_t size, off64_t offset) -> ssize_t {
          errno = before_write ? before_write(offset) : 0;
          if (errno != 0) return -1;
          const ssize_t written_size = pwrite64(descriptor, buffer, size, offset);
          if (on_write) on_write();
          return written_size;
        });
  }
  SqliteCallHook(const SqliteCallHook&) = delete;
  SqliteCallHook& operator=(const SqliteCallHook&) = delete;
  ~SqliteCallHook() {
    vfs_->xSetSystemCall(vfs_, nullptr, nullptr);
    on_read = nullptr;
    before_write = nullptr;
    on_write = nullptr;
  }

 private:
  template <typename Function>
  void set_call(const char* name, Function function) {
    EXPECT_EQ(vfs_->xSetSystemCall(vfs_, name, reinterpret_cast<sqlite3_syscall_ptr>(function)),
              SQLITE_OK);
  }

  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
};

class SqliteRecordStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "neroli-store-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    path_ = std::filesystem::path(pattern) / "jobs.sqlite";
  }
  void TearDown() override {
    before_file_read = nullptr;
    std::filesystem::remove_all(path_.parent_path());
  }

  void execute_sql(const char* sql) {
    sqlite3* database = nullptr;
    sqlite3_open(path_.c_str(), &database);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(database);
  }

  [[nodiscard]] std::string get_path(const char* suffix) const { return path_.string() + suffix; }

  // Closes `store` and leaves its files as a crash would.
  void crash_store(std::unique_ptr<RecordStore> store) const {
    const std::string database = read_file(path_);
    const std::string log_path = std::filesystem::canonical(path_).string() + "-wal";
    const std::string log = read_file(log_path);
    store.reset();
    std::ofstream(path_, std::ios::binary) << database;
    std::ofstream(log_path, std::ios::binary) << log;
  }

  // Moves a marked database with 1 record behind a symbolic link, and crashes it after 50 further
  // records. Returns the target's path.
  [[nodiscard]] std::filesystem::path crash_linked_store() const {
    open_sqlite_record_store(path_)->write_records({create_record(50)});
    const std::filesystem::path target_path = path_.parent_path() / "volume/target.db";
    std::filesystem::create_directory(target_path.parent_path());
    std::filesystem::rename(path_, target_path);
    std::filesystem::create_symlink("volume/target.db", path_);
    open_sqlite_record_store(path_)->write_replica_state("marked");
    auto store = open_sqlite_record_store(path_);
    store->write_records(create_records(0, 50));
    crash_store(std::move(store));
    return target_path;
  }

  // The same as release 0.4.1 did: the 50 records are only in the log, and `-location` names the
  // target.
  [[nodiscard]] std::filesystem::path crash_linked_store_of_version_3() const {
    const std::filesystem::path target_path = path_.parent_path() / "volume/target.db";
    open_sqlite_record_store(path_)->write_records({create_record(50)});
    auto store = open_sqlite_record_store(path_);
    store->write_records(create_records(0, 50));
    crash_store(std::move(store));
    std::filesystem::create_directory(target_path.parent_path());
    for (const char* suffix : {"", "-wal"})
      std::filesystem::rename(get_path(suffix), target_path.string() + suffix);
    std::filesystem::remove(get_path("-meta"));
    std::filesystem::create_symlink("volume/target.db", path_);
    struct statx status{};
    EXPECT_EQ(statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_BTIME, &status), 0);
    std::ofstream(get_path("-location"))
        << status.stx_ino << ' '
        << (status.stx_btime.tv_sec * 1'000'000'000) + status.stx_btime.tv_nsec
        << " \"volume/target.db\"\n";
    return target_path;
  }

  void restrict_permissions() const {
    wait_for_new_file_time();
    for (const auto& entry : std::filesystem::directory_iterator(path_.parent_path())) {
      std::filesystem::permissions(entry.path(), std::filesystem::perms::owner_all);
    }
  }

  void remove_all_files() const {
    std::filesystem::remove_all(path_.parent_path());
    std::filesystem::create_directory(path_.parent_path());
  }

  std::filesystem::path path_;
};

// Rows that grow make SQLite rebalance their pages, which leaves copies that secure_delete misses.
TEST_F(SqliteRecordStoreTest, ErasesEveryCopyOfAReplacedRecord) {
  constexpr int kRecordCount = 3000;
  for (const bool crashes : {false, true}) {
    remove_all_files();
    auto store = open_sqlite_record_store(path_);
    std::vector<StoredRecord> records(kRecordCount);
    for (const std::size_t max_size : {100, 700, 5000, 300}) {
      for (int index = 0; index < kRecordCount; ++index) {
        const int number = index * 7 % kRecordCount;
        records[index] = create_record(number, index * std::size_t{2654435761} % max_size);
      }
      store->write_records(records);
    }
    for (StoredRecord& record : records) {
      if (record.id.back() != '7') record = *create_tombstone(record);
    }
    store->write_records(records);
    if (crashes) {
      crash_store(std::move(store));
      store = open_sqlite_record_store(path_);
    }
    store->erase_free_space();
    store->write_records({*create_tombstone(create_record(kRecordCount))});
    run_scrub_pass(*store);
    store->verify_files();
    EXPECT_EQ(list_rows(*store).size(), kRecordCount + 1);
    crash_store(std::move(store));

    std::set<std::string> numbers;
    const std::string bytes = read_file(path_) + read_file(get_path("-wal"));
    for (std::size_t offset = 0; (offset = bytes.find("puzzle-", offset)) != std::string::npos;) {
      offset += std::string_view("puzzle-").size();
      numbers.insert(bytes.substr(offset, bytes.find('-', offset) - offset));
    }
    EXPECT_EQ(numbers.size(), kRecordCount / 10) << "crashes=" << crashes;
    EXPECT_FALSE(open_sqlite_record_store(path_)->has_corrupt_files());
  }
}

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

TEST_F(SqliteRecordStoreTest, KeepsTheReplicaStateAndErasuresUntilItIsSalvaged) {
  const auto store = open_sqlite_record_store(path_);
  EXPECT_EQ(store->read_replica_state(), std::nullopt);
  store->write_replica_state("first");
  store->write_replica_state("second");
  store->write_records({create_row(2, RecordState::kFailed), create_row(1, RecordState::kFailed)});
  store->erase_record({1});
  store->reopen_files();
  EXPECT_EQ(store->read_replica_state(), "second");
  EXPECT_EQ(store->read_record({1}), std::nullopt);
  EXPECT_NE(store->read_record({2}), std::nullopt);

  EXPECT_FALSE(store->has_corrupt_files());
  store->salvage_files();
  EXPECT_TRUE(store->has_corrupt_files());
  EXPECT_EQ(store->read_replica_state(), "");
  EXPECT_EQ(store->read_record({2}), std::nullopt);
  EXPECT_TRUE(std::filesystem::exists(path_.string() + ".corrupt"));
}

TEST_F(SqliteRecordStoreTest, DetectsFilesThatAreRolledBackOrDeletedWhileOpen) {
  const auto store = open_sqlite_record_store(path_);
  const std::string log_path = path_.string() + "-wal";
  store->write_records({create_record(1)});
  std::filesystem::copy_file(log_path, log_path + ".old");
  store->write_records({create_record(2)});
  EXPECT_NO_THROW(store->verify_files());

  std::filesystem::copy_file(log_path + ".old", log_path,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_THROW(store->verify_files(), CorruptDataError);
  store->reopen_files();
  EXPECT_NO_THROW(store->verify_files());
  EXPECT_THAT(list_rows(*store), ElementsAre(create_record(1)));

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

TEST_F(SqliteRecordStoreTest, RefusesTheNextFormatVersionWithTheSameSchema) {
  open_sqlite_record_store(path_)->write_records({create_record(1)});
  const int next_version = read_file(path_)[63] + 1;
  execute_sql(fmt::format("PRAGMA user_version = {}", next_version).c_str());
  const std::string bytes = read_file(path_);
  EXPECT_THAT(
      [&] { open_sqlite_record_store(path_); },
      ThrowsMessage<StorageError>(HasSubstr(fmt::format("format version {}", next_version))));
  EXPECT_EQ(read_file(path_), bytes);
}

TEST_F(SqliteRecordStoreTest, SalvagesAStoreWhoseFormatVersionChangesWhileItIsOpen) {
  open_sqlite_record_store(path_)->write_records({create_record(1)});
  const auto store = open_sqlite_record_store(path_);
  const char next_version = static_cast<char>(read_file(path_)[63] + 1);
  FileDescriptor(path_, O_WRONLY).write_bytes(63, {&next_version, 1});
  store->reopen_files();
  EXPECT_THAT(list_rows(*store), ElementsAre(create_record(1)));
}

TEST_F(SqliteRecordStoreTest, SalvagesAStoreWithAFlippedBitInItsFormatVersion) {
  open_sqlite_record_store(path_)->write_records({create_record(1)});
  for (std::size_t offset = 60; offset < 64; ++offset) {
    flip_bit(path_, offset);
    EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), ElementsAre(create_record(1)));
  }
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

TEST_F(SqliteRecordStoreTest, KeepsItsRecordsAfterDamageToAnyByteOfTheHeaderOrSchema) {
  const StoredRecord row = create_record(1);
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
    remove_all_files();
    std::ofstream(path_, std::ios::binary) << bytes;
    const auto store = open_sqlite_record_store(path_);
    EXPECT_EQ(store->read_record(row.id), row);
    EXPECT_NO_THROW(store->write_records({create_row(2, RecordState::kSubmitted)}));
  }
}

TEST_F(SqliteRecordStoreTest, IsRenamedIfAnIndexDisagreesWithItsTable) {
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

TEST_F(SqliteRecordStoreTest, FailsATransactionDuringWhichAFileIsDeletedReplacedOrTruncated) {
  const std::vector<std::function<void(const std::string&)>> faults = {
      [](const std::string& path) { std::filesystem::remove(path); },
      [](const std::string& path) {
        std::filesystem::copy_file(path, path + ".copy");
        std::filesystem::resize_file(path + ".copy", 1 << 20);
        std::filesystem::rename(path + ".copy", path);
      },
      [](const std::string& path) { std::filesystem::resize_file(path, 0); }};
  for (const char* suffix : {"", "-wal"}) {
    for (const auto& inject_fault : faults) {
      SCOPED_TRACE(testing::Message() << suffix << " fault=" << &inject_fault - faults.data());
      remove_all_files();
      const auto store = open_sqlite_record_store(path_);
      store->write_records({create_record(1)});
      const SqliteCallHook hook;
      SqliteCallHook::on_write = [&] { inject_fault(get_path(suffix)); };
      if (&inject_fault != &faults.back()) {
        SqliteCallHook::on_write = [&, is_injected = false]() mutable {
          if (!std::exchange(is_injected, true)) inject_fault(get_path(suffix));
        };
      }
      EXPECT_THROW(store->write_records({create_record(2)}), CorruptDataError);
    }
  }
}

TEST_F(SqliteRecordStoreTest, ScrubFindsAnOverwriteDuringAnyWriteAlsoOfACheckpoint) {
  for (const char* suffix : {"", "-wal"}) {
    remove_all_files();
    open_sqlite_record_store(path_)->write_records(create_records(0, 100));
    const auto store = open_sqlite_record_store(path_);
    store->write_records({create_record(100, 5'000'000)});  // The next write runs a checkpoint.
    const SqliteCallHook hook;
    // The last 40 bytes of the third page of the database, or of the first frame of the log.
    const std::size_t offset = *suffix == 0 ? (3 * 4096) - 40 : 32 + 24 + 4096 - 40;
    SqliteCallHook::on_write = [&,
                                file = std::make_shared<FileDescriptor>(get_path(suffix), O_RDWR)] {
      file->write_bytes(offset, std::string(40, 'x'));
    };
    EXPECT_THROW((store->write_records({create_record(101)}), run_scrub_pass(*store)),
                 CorruptDataError)
        << "suffix=" << suffix;
  }
}

TEST_F(SqliteRecordStoreTest, ScrubAcceptsAnIntactStoreAcrossCheckpoints) {
  const auto store = open_sqlite_record_store(path_);
  for (int round = 0; round < 24; ++round) {
    // Records shrink and grow, so that pages are freed and used again.
    std::vector<StoredRecord> records = create_records(1000 + (round * 50), 50);
    records.push_back(create_record(round % 3, round % 2 == 0 ? 900'000 : 10));
    store->write_records(records);
    store->verify_files();
    run_scrub_pass(*store);
  }
  EXPECT_LT(std::filesystem::file_size(get_path("-wal")), 6 << 20);
  EXPECT_GT(std::filesystem::file_size(path_), 1 << 20);
}

TEST_F(SqliteRecordStoreTest, ScrubFindsAFlippedBitInEveryPageAndFrame) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 60));
  const auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(60, 20));
  for (const std::string& path : {get_path(""), get_path("-wal")}) {
    for (std::size_t offset = 3; offset < std::filesystem::file_size(path); offset += 4001) {
      flip_bit(path, offset);
      store->verify_files();
      EXPECT_THROW(run_scrub_pass(*store), CorruptDataError) << path << " offset=" << offset;
      flip_bit(path, offset);
      run_scrub_pass(*store);
    }
  }
}

TEST_F(SqliteRecordStoreTest, SalvagesEveryRecordAfterDamageToTheTypeOfAnyTreePage) {
  const std::vector<StoredRecord> records = create_records(0, 100);
  open_sqlite_record_store(path_)->write_records(records);
  const std::string bytes = read_file(path_);
  std::size_t damaged_page_count = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += 4096) {
    if (bytes[offset] == 0) continue;  // An overflow page.
    remove_all_files();
    std::ofstream(path_, std::ios::binary) << bytes;
    flip_bit(path_, offset);
    const auto store = open_sqlite_record_store(path_);
    EXPECT_TRUE(store->has_corrupt_files()) << "offset=" << offset;
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(records)) << "offset=" << offset;
    EXPECT_EQ(store->read_replica_state(), "");
    ++damaged_page_count;
  }
  EXPECT_GT(damaged_page_count, 10);
}

TEST_F(SqliteRecordStoreTest, SalvagesNoDamagedRecordAndTheHighestVersionOfTheOthers) {
  open_sqlite_record_store(path_)->write_records(
      {create_record(1, 9000), create_record(2, 300, RecordState::kSubmitted)});
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_record(2, 9000, RecordState::kFailed)});
  store->write_records({create_record(2, 9000, RecordState::kCancelled), create_record(3)});
  flip_bit(path_, read_file(path_).rfind("pppppppp"));
  store->salvage_files();
  EXPECT_THAT(
      list_rows(*store),
      UnorderedElementsAre(create_record(2, 9000, RecordState::kCancelled), create_record(3)));
}

TEST_F(SqliteRecordStoreTest, SalvagesTheTransactionsAfterDamageToTheLog) {
  const std::vector<StoredRecord> records = create_records(0, 12);
  // The log's header, and the header of its first frame.
  for (const std::size_t offset : {17, 32 + 9}) {
    remove_all_files();
    auto store = open_sqlite_record_store(path_);
    store->write_replica_state("marked");
    store->reopen_files();
    for (const StoredRecord& record : records) store->write_records({record});
    crash_store(std::move(store));
    flip_bit(get_path("-wal"), offset);
    store = open_sqlite_record_store(path_);
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(records)) << "offset=" << offset;
    EXPECT_EQ(store->read_replica_state(), "");
  }
}

TEST_F(SqliteRecordStoreTest, DetectsAtItsStartThatEitherFileIsDeletedOrEmpty) {
  for (const char* suffix : {"", "-wal"}) {
    for (const bool is_deleted : {false, true}) {
      SCOPED_TRACE(testing::Message() << "suffix=" << suffix << " is_deleted=" << is_deleted);
      remove_all_files();
      auto store = open_sqlite_record_store(path_);
      store->write_replica_state("marked");
      store->reopen_files();
      store->write_records({create_record(1)});
      crash_store(std::move(store));
      std::filesystem::resize_file(get_path(suffix), 0);
      if (is_deleted) std::filesystem::remove(get_path(suffix));
      store = open_sqlite_record_store(path_);
      EXPECT_TRUE(store->has_corrupt_files());
      EXPECT_EQ(store->read_replica_state(), "");
      EXPECT_EQ(list_rows(*store).size(), *suffix == 0 ? 1 : 0);
    }
  }
}

TEST_F(SqliteRecordStoreTest, SalvagesFilesThatAreDeletedWhileOpen) {
  for (const std::string& deleted_path : {get_path(""), get_path("-wal"), std::string()}) {
    remove_all_files();
    open_sqlite_record_store(path_)->write_records(create_records(0, 20));
    const auto store = open_sqlite_record_store(path_);
    store->write_records(create_records(20, 20));
    if (deleted_path.empty()) remove_all_files();
    std::filesystem::remove(deleted_path);
    store->reopen_files();
    EXPECT_TRUE(store->has_corrupt_files());
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(create_records(0, 40)))
        << deleted_path;
  }
}

TEST_F(SqliteRecordStoreTest, WritesDeletedFilesBackIfTheirSalvageFillsTheDisk) {
  for (const std::string& deleted_path : {get_path(""), get_path("-wal"), std::string()}) {
    SCOPED_TRACE(testing::Message() << "deleted_path=" << deleted_path);
    remove_all_files();
    open_sqlite_record_store(path_)->write_records(create_records(0, 200));
    const auto store = open_sqlite_record_store(path_);
    store->write_records(create_records(200, 200));
    if (deleted_path.empty()) remove_all_files();
    std::filesystem::remove(deleted_path);
    const SqliteCallHook hook;
    SqliteCallHook::before_write = [&](off64_t /*offset*/) {
      return has_file(get_path(".salvaging")) ? ENOSPC : 0;
    };
    store->reopen_files();
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(create_records(0, 400)));
  }
}

TEST_F(SqliteRecordStoreTest, ReleasesAReplacedDatabaseIfItsSalvageFillsTheDisk) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 200));
  const auto store = open_sqlite_record_store(path_);
  store->write_replica_state("marked");
  remove_all_files();
  std::ofstream(path_) << "replacement";
  const SqliteCallHook hook;
  SqliteCallHook::before_write = [](off64_t offset) { return offset > 100'000 ? ENOSPC : 0; };
  store->reopen_files();
  EXPECT_TRUE(store->has_corrupt_files());
  EXPECT_EQ(store->read_replica_state(), "");
  EXPECT_THAT(list_rows(*store), IsEmpty());
}

TEST_F(SqliteRecordStoreTest, KeepsDeletedFilesOpenIfReleasingThemCannotHelpTheSalvage) {
  for (const auto& [suffix, error_number] : {std::pair("", EIO), std::pair("-wal", ENOSPC)}) {
    SCOPED_TRACE(testing::Message() << "suffix=" << suffix);
    remove_all_files();
    open_sqlite_record_store(path_)->write_records(create_records(0, 200));
    const auto store = open_sqlite_record_store(path_);
    store->write_records({create_record(200)});
    std::filesystem::remove(get_path(suffix));
    {
      const SqliteCallHook hook;
      SqliteCallHook::before_write = [code = error_number](off64_t offset) {
        return offset > 100'000 ? code : 0;
      };
      EXPECT_THROW(store->reopen_files(), StorageError);
    }
    store->reopen_files();
    EXPECT_EQ(list_rows(*store).size(), 201);
  }
}

TEST_F(SqliteRecordStoreTest, SalvageRetriesAndThenSkipsUnreadablePartsOfDeletedFiles) {
  // The size of both files, their headers, and the first frame of the log.
  for (const off_t failed_offset : {kFstatOffset, off_t{0}, off_t{32}}) {
    SCOPED_TRACE(testing::Message() << "failed_offset=" << failed_offset);
    remove_all_files();
    open_sqlite_record_store(path_)->write_records(create_records(0, 20));
    const auto store = open_sqlite_record_store(path_);
    store->write_replica_state("marked");
    store->write_records(create_records(20, 20));
    remove_all_files();
    before_file_read = [failed_offset](const struct stat& status, off_t offset) {
      return status.st_nlink == 0 && offset == failed_offset;
    };
    for (int attempt = 0; attempt < 3; ++attempt) EXPECT_THROW(store->reopen_files(), StorageError);
    store->reopen_files();
    EXPECT_TRUE(store->has_corrupt_files());
    EXPECT_EQ(store->read_replica_state(), "");
    const int expected_count = failed_offset == kFstatOffset ? 0 : 40;
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(create_records(0, expected_count)));
  }
}

TEST_F(SqliteRecordStoreTest, KeepsTheRecordsOfDeletedFilesAfterEachTransientReadError) {
  const auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(0, 20));
  for (int round = 0; round < 4; ++round) {
    remove_all_files();
    before_file_read = [](const struct stat& status, off_t) { return status.st_nlink == 0; };
    EXPECT_THROW(store->reopen_files(), StorageError);
    before_file_read = nullptr;
    store->reopen_files();
    EXPECT_EQ(list_rows(*store).size(), 20) << "round=" << round;
  }
}

TEST_F(SqliteRecordStoreTest, NeverOverwritesAStoreThatItHasRenamed) {
  std::vector<std::string> damaged_files;
  for (int number = 0; number < 3; ++number) {
    open_sqlite_record_store(path_)->write_records({create_record(number)});
    flip_bit(path_, 0);
    damaged_files.push_back(read_file(path_));
  }
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 3);
  EXPECT_TRUE(damaged_files ==
              std::vector({read_file(get_path(".corrupt")), read_file(get_path(".2.corrupt")),
                           read_file(get_path(".3.corrupt"))}));
}

TEST_F(SqliteRecordStoreTest, CompletesASalvageThatACrashHasInterrupted) {
  open_sqlite_record_store(path_)->write_records({create_record(1)});
  std::filesystem::rename(path_, get_path(".salvaged"));
  std::ofstream(path_) << "damaged";
  EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), ElementsAre(create_record(1)));
  EXPECT_EQ(read_file(get_path(".corrupt")), "damaged");
}

TEST_F(SqliteRecordStoreTest, RemovesThePartialCopyOfASalvageThatIsNotRepeated) {
  open_sqlite_record_store(path_)->write_records({create_record(1)});
  std::filesystem::copy_file(path_, get_path(".salvaging"));
  std::ofstream(get_path(".salvaging-wal")) << "log";
  EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), ElementsAre(create_record(1)));
  EXPECT_FALSE(has_file(get_path(".salvaging")));
  EXPECT_FALSE(has_file(get_path(".salvaging-wal")));
}

TEST_F(SqliteRecordStoreTest, StaysWholeIfAnyOneReadFailsAtItsStart) {
  const std::vector<StoredRecord> records = create_records(1, 29);
  for (const int error_number : {EIO, ETIMEDOUT}) {
    int failure_count = 0;
    for (int failed_index = 0; failed_index == failure_count; ++failed_index) {
      SCOPED_TRACE(testing::Message() << "errno=" << error_number << " index=" << failed_index);
      remove_all_files();
      open_sqlite_record_store(path_)->write_records({records.begin(), records.end() - 1});
      auto store = open_sqlite_record_store(path_);
      store->write_replica_state("marked");
      store->write_records({records.back()});
      crash_store(std::move(store));
      {
        const SqliteCallHook hook;
        SqliteCallHook::on_read = [&, index = 0]() mutable {
          return index++ == failed_index ? error_number : 0;
        };
        try {
          store = open_sqlite_record_store(path_);
          list_rows(*store);
        } catch (const StorageError&) {
          ++failure_count;
        }
      }
      store.reset();
      store = open_sqlite_record_store(path_);
      ASSERT_FALSE(store->has_corrupt_files());
      EXPECT_EQ(store->read_replica_state(), "marked");
      EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(records));
    }
    EXPECT_GT(failure_count, 15);
  }
}

TEST_F(SqliteRecordStoreTest, OpensAStoreOfFormatVersion2Whole) {
  open_sqlite_record_store(path_)->write_replica_state("boot records");
  open_sqlite_record_store(path_)->write_records(create_records(0, 50));
  execute_sql(
      "DROP TABLE format_version_6; DROP TABLE format_version_5; DROP TABLE format_version_4; "
      "DROP TABLE format_version_3; PRAGMA user_version = 2");
  std::filesystem::remove(get_path("-meta"));
  const auto store = open_sqlite_record_store(path_);
  EXPECT_EQ(store->read_replica_state(), "boot records");
  EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(create_records(0, 50)));
}

TEST_F(SqliteRecordStoreTest, MigratesStoresOfFormatVersions3To5InTheDatabaseFile) {
  open_sqlite_record_store(path_)->write_replica_state("boot records");
  open_sqlite_record_store(path_)->write_records(create_records(0, 50));
  for (const char* sql :
       {"DROP TABLE format_version_5; DROP TABLE format_version_4; PRAGMA user_version = 3",
        "DROP TABLE format_version_5; PRAGMA user_version = 4", "PRAGMA user_version = 5"}) {
    SCOPED_TRACE(sql);
    execute_sql("DROP TABLE format_version_6");
    execute_sql(sql);
    const auto store = open_sqlite_record_store(path_);
    EXPECT_EQ(read_file(path_)[63], 6);  // The low byte of user_version.
    EXPECT_EQ(store->read_replica_state(), "boot records");
    EXPECT_THAT(list_rows(*store), UnorderedElementsAreArray(create_records(0, 50)));
    EXPECT_FALSE(store->has_corrupt_files());
  }
}

TEST_F(SqliteRecordStoreTest, KeepsItsReplicaStateIfPermissionsChangeWhileItIsOpen) {
  auto store = open_sqlite_record_store(path_);
  store->write_replica_state("marked");
  restrict_permissions();
  store->scrub_files();
  store->reopen_files();
  EXPECT_EQ(store->read_replica_state(), "marked");

  restrict_permissions();
  store.reset();
  EXPECT_EQ(open_sqlite_record_store(path_)->read_replica_state(), "marked");
}

TEST_F(SqliteRecordStoreTest, WaitsUntilAnotherProgramHasRestoredAFile) {
  for (const char* suffix : {"", "-wal"}) {
    for (const std::string_view method : {"replace", "overwrite", "before_start"}) {
      SCOPED_TRACE(testing::Message() << "suffix=" << suffix << " method=" << method);
      remove_all_files();
      open_sqlite_record_store(path_)->write_records(create_records(0, 50));
      auto store = open_sqlite_record_store(path_);
      store->write_records(create_records(50, 50));
      const std::string database = read_file(path_);
      const std::string bytes = read_file(get_path(suffix));
      store.reset();
      remove_all_files();
      if (*suffix != 0) std::ofstream(path_, std::ios::binary) << database;
      if (method != "before_start") store = open_sqlite_record_store(path_);
      const auto load_files = [&] {
        if (store) return store->reopen_files();
        store = open_sqlite_record_store(path_);
      };

      if (method == "replace") std::filesystem::remove(get_path(suffix));
      {
        const FileDescriptor file(get_path(suffix), O_WRONLY | O_CREAT | O_TRUNC);
        file.write_bytes(0, bytes.substr(0, bytes.size() / 2));
        EXPECT_THROW(load_files(), StorageError);
        file.write_bytes(bytes.size() / 2, bytes.substr(bytes.size() / 2));
      }
      load_files();
      EXPECT_EQ(list_rows(*store).size(), *suffix == 0 ? 50 : 100);
    }
  }
}

TEST_F(SqliteRecordStoreTest, OpensBesideAWriterUntilThatChangesTheDatabase) {
  auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(0, 50));
  const FileDescriptor idle_file(path_, O_RDWR);
  store->reopen_files();
  store->write_records(create_records(50, 50));
  store.reset();
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 100);

  // This is the start of a restore in place, whose first page is equal.
  const ChangeStamp stamp = read_change_stamp(path_);
  while (read_change_stamp(path_) == stamp) idle_file.write_bytes(0, idle_file.read_bytes(0, 4096));
  EXPECT_THAT([&] { open_sqlite_record_store(path_); },
              ThrowsMessage<StorageError>(HasSubstr("is writing")));
}

TEST_F(SqliteRecordStoreTest, AbortsASalvageDuringWhichTheDatabaseIsRestored) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 50));
  std::filesystem::rename(path_, get_path(".backup"));
  const auto store = open_sqlite_record_store(path_);
  std::filesystem::remove(path_);
  before_file_read = [&](const struct stat& status, off_t /*offset*/) {
    if (status.st_nlink == 0 && !has_file(path_)) std::filesystem::copy(get_path(".backup"), path_);
    return false;
  };
  EXPECT_THROW(store->reopen_files(), StorageError);
  store->reopen_files();
  EXPECT_EQ(list_rows(*store).size(), 50);
}

// Without leases, a restore that stalls looks like one that has ended.
TEST_F(SqliteRecordStoreTest, SalvagesTheRestOfARestoreThatContinuesInASetAsideFile) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 500));
  const std::string database = read_file(path_);
  std::filesystem::resize_file(path_, database.size() / 2);
  const auto store = open_sqlite_record_store(path_);
  ASSERT_LT(list_rows(*store).size(), 500);
  store->scrub_files();
  std::ofstream(get_path(".corrupt"), std::ios::binary | std::ios::app)
      << database.substr(database.size() / 2);
  EXPECT_THROW(store->scrub_files(), CorruptDataError);
  store->reopen_files();
  EXPECT_EQ(list_rows(*store).size(), 500);
  store->scrub_files();
}

TEST_F(SqliteRecordStoreTest, ReportsADatabaseThatWasSeparatedFromItsLog) {
  for (const bool crashes : {false, true}) {
    for (const bool keeps_metadata : {false, true}) {
      remove_all_files();
      auto store = open_sqlite_record_store(path_);
      EXPECT_FALSE(store->take_provenance().has_lost_log);
      store->write_records(create_records(0, 5));
      crashes ? crash_store(std::move(store)) : store.reset();
      std::filesystem::remove(get_path("-wal"));
      if (!keeps_metadata) std::filesystem::remove(get_path("-meta"));
      EXPECT_EQ(open_sqlite_record_store(path_)->take_provenance().has_lost_log,
                crashes || !keeps_metadata)
          << "crashes=" << crashes << " keeps_metadata=" << keeps_metadata;
    }
  }
}

TEST_F(SqliteRecordStoreTest, SalvagesADatabaseThatIsRestoredBesideTheLogOfASmallerOne) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 50));
  const std::string database = read_file(path_);
  remove_all_files();
  auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(50, 1));
  crash_store(std::move(store));
  std::ofstream(path_, std::ios::binary) << database;
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 51);
}

TEST_F(SqliteRecordStoreTest, SalvagesADatabaseThatIsRestoredBesideTheLogOfALargerOne) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 20));
  const auto restore_database = back_up_file(path_);
  remove_all_files();
  auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(20, 50));
  crash_store(std::move(store));
  restore_database();
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 70);
}

TEST_F(SqliteRecordStoreTest, ScrubRecreatesDeletedMetadata) {
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_record(1)});
  std::filesystem::remove(get_path("-meta"));
  store->verify_files();
  store->scrub_files();
  EXPECT_EQ(read_store_metadata(path_).value().last_written_id, create_record(1).id);
}

TEST_F(SqliteRecordStoreTest, ScrubRewritesDamagedMetadata) {
  for (const bool is_truncated : {false, true}) {
    SCOPED_TRACE(is_truncated);
    auto store = open_sqlite_record_store(path_);
    store->write_replica_state("marked");
    store->write_records({create_record(1)});
    std::ofstream(get_path("-meta"), is_truncated ? std::ios::trunc : std::ios::in) << "damaged!";
    store->scrub_files();
    EXPECT_EQ(read_store_metadata(path_).value().last_written_id, create_record(1).id);
    crash_store(std::move(store));
    EXPECT_EQ(open_sqlite_record_store(path_)->read_replica_state(), "marked");
  }
}

TEST_F(SqliteRecordStoreTest, WriteSyncsTheIdOfItsLastRecord) {
  const auto store = open_sqlite_record_store(path_);
  last_synced_inode = 0;
  store->write_records({create_record(1)});
  struct stat status{};
  ASSERT_EQ(stat(get_path("-meta").c_str(), &status), 0);
  EXPECT_EQ(last_synced_inode, status.st_ino);
}

TEST_F(SqliteRecordStoreTest, WriteOfOnlyClaimsLeavesTheMetadataUnchanged) {
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_record(1)});
  store->write_records({*create_claim_record({2}, 1)});
  store->scrub_files();
  EXPECT_EQ(read_store_metadata(path_).value().last_written_id, create_record(1).id);
  store->write_records({create_record(3), *create_claim_record({4}, 1)});
  EXPECT_EQ(read_store_metadata(path_).value().last_written_id, JobId{4});
}

TEST_F(SqliteRecordStoreTest, SyncsUnlessTheProcessHasDisabledDurability) {
  const auto read_synchronous_level = [this] {
    return sqlite::query_text(open_job_store_file(path_).get(), "PRAGMA synchronous");
  };
  const auto write_without_durability = [&] {
    disable_durability();
    last_synced_inode = 0;
    open_sqlite_record_store(path_)->write_records({create_record(1)});
    fmt::print(stderr, "inode={} level={}", last_synced_inode, read_synchronous_level());
    _exit(EXIT_SUCCESS);
  };
  EXPECT_EXIT(write_without_durability(), testing::ExitedWithCode(EXIT_SUCCESS), "inode=0 level=0");
  EXPECT_EQ(read_synchronous_level(), "2");
}

// The write that syncs the directory replaces the file, so a hard link to the previous one stays
// empty.
TEST_F(SqliteRecordStoreTest, WriteReplacesTruncatedMetadataDurably) {
  const auto store = open_sqlite_record_store(path_);
  std::filesystem::resize_file(get_path("-meta"), 0);
  std::filesystem::create_hard_link(get_path("-meta"), get_path("-link"));
  store->write_records({create_record(1)});
  EXPECT_EQ(read_store_metadata(path_).value().last_written_id, create_record(1).id);
  EXPECT_EQ(std::filesystem::file_size(get_path("-link")), 0);
}

TEST_F(SqliteRecordStoreTest, ScrubKeepsDamagedMetadataOfAModifiedStore) {
  for (const char* suffix : {"", "-wal"}) {
    SCOPED_TRACE(suffix);
    const auto store = open_sqlite_record_store(path_);
    store->write_replica_state("marked");
    std::filesystem::resize_file(get_path("-meta"), 0);
    std::filesystem::last_write_time(
        get_path(suffix), std::filesystem::last_write_time(path_) - std::chrono::hours(1));
    EXPECT_THROW(store->scrub_files(), CorruptDataError);
    EXPECT_EQ(read_store_metadata(path_), std::nullopt);
  }
}

TEST_F(SqliteRecordStoreTest, MigratesAndSalvagesTheTargetOfASymbolicLink) {
  const std::filesystem::path target_path = path_.parent_path() / "target.db";
  std::filesystem::copy(NEROLI_SOURCE_DIRECTORY "/tests/fixtures/job-store-v1.sqlite", target_path);
  std::filesystem::create_symlink("target.db", get_path(".link"));
  std::filesystem::create_symlink(get_path(".link"), path_);
  open_sqlite_record_store(path_)->write_replica_state("marked");
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_record(1)});
  store->verify_files();
  run_scrub_pass(*store);
  EXPECT_EQ(store->read_replica_state(), "marked");

  store->salvage_files();
  EXPECT_TRUE(store->has_corrupt_files());
  EXPECT_TRUE(std::filesystem::equivalent(path_, target_path));
  EXPECT_EQ(list_rows(*store).size(), 5);
}

TEST_F(SqliteRecordStoreTest, KeepsItsRecordsIfASymbolicLinkIsCreatedOrDeletedWhileOpen) {
  const auto store = open_sqlite_record_store(path_);
  store->write_records({create_record(1)});
  std::filesystem::rename(path_, path_.parent_path() / "target.db");
  std::filesystem::create_symlink("target.db", path_);
  EXPECT_THROW(store->verify_files(), CorruptDataError);
  store->reopen_files();
  store->write_records({create_record(2)});

  std::filesystem::remove(path_);
  EXPECT_THROW(store->verify_files(), CorruptDataError);
  EXPECT_THROW(store->write_replica_state("marked"), CorruptDataError);
  store->reopen_files();
  EXPECT_TRUE(std::filesystem::is_regular_file(path_));
  EXPECT_THAT(list_rows(*store), UnorderedElementsAre(create_record(1), create_record(2)));
}

TEST_F(SqliteRecordStoreTest, SalvagesTheLogBesideASymbolicLinkOnce) {
  open_sqlite_record_store(path_)->write_records(create_records(0, 50));
  int record_count = 50;
  // The second move leaves the log beside the second link of a chain.
  for (const char* target_name : {"first.db", "second.db"}) {
    auto store = open_sqlite_record_store(path_);
    store->write_records(create_records(record_count, 50));
    record_count += 50;
    const std::filesystem::path source_path = std::filesystem::canonical(path_);
    const auto restore_database = back_up_file(source_path);
    const auto restore_log = back_up_file(source_path.string() + "-wal");
    store.reset();
    restore_database();
    restore_log();
    std::filesystem::rename(source_path, get_path(".unmounted"));
    std::filesystem::create_symlink(target_name, source_path);
    EXPECT_THAT([&] { open_sqlite_record_store(path_); },
                ThrowsMessage<StorageError>(HasSubstr(source_path.filename().string() + "-wal")));
    std::filesystem::rename(get_path(".unmounted"), path_.parent_path() / target_name);

    open_sqlite_record_store(path_)->write_replica_state("marked");
    store = open_sqlite_record_store(path_);
    EXPECT_EQ(list_rows(*store).size(), record_count);
    EXPECT_EQ(store->read_replica_state(), "marked");
  }
}

TEST_F(SqliteRecordStoreTest, SalvagesNothingIfTheLogIsLinkedWithItsDatabase) {
  auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(0, 50));
  crash_store(std::move(store));
  for (const std::string suffix : {"", "-wal"}) {
    std::filesystem::rename(path_.string() + suffix, path_.parent_path() / ("target.db" + suffix));
    std::filesystem::create_symlink("target.db" + suffix, path_.string() + suffix);
  }
  store = open_sqlite_record_store(path_);
  EXPECT_EQ(list_rows(*store).size(), 50);
  EXPECT_FALSE(store->has_corrupt_files());
}

TEST_F(SqliteRecordStoreTest, TargetOfASymbolicLinkIsWholeWithoutItsLogAfterACrash) {
  const std::filesystem::path target_path = crash_linked_store();
  std::filesystem::rename(target_path, path_);
  std::filesystem::remove_all(target_path.parent_path());
  const auto store = open_sqlite_record_store(path_);
  EXPECT_EQ(list_rows(*store).size(), 51);
  EXPECT_FALSE(store->has_corrupt_files());
}

TEST_F(SqliteRecordStoreTest, SalvagesThePreviousTargetThatRelease041HasRecorded) {
  for (const std::string_view method : {"keep", "move", "copy", "relink", "unlink"}) {
    SCOPED_TRACE(testing::Message() << "method=" << method);
    remove_all_files();
    const std::filesystem::path target_path = crash_linked_store_of_version_3();
    if (method != "keep") std::filesystem::remove(path_);
    if (method == "copy") std::filesystem::copy_file(target_path, path_);
    if (method == "move") std::filesystem::rename(target_path, path_);
    if (method == "relink") {
      std::filesystem::rename(target_path, get_path(".moved"));
      std::filesystem::create_symlink(get_path(".moved"), path_);
    }
    const auto store = open_sqlite_record_store(path_);
    EXPECT_EQ(list_rows(*store).size(), 51);
    EXPECT_EQ(store->has_corrupt_files(), method != "keep");
    EXPECT_FALSE(std::filesystem::exists(get_path("-location")));
  }
}

TEST_F(SqliteRecordStoreTest, IgnoresAnotherStoreAtThePreviousTarget) {
  const std::filesystem::path target_path = crash_linked_store_of_version_3();
  for (const char* suffix : {"", "-wal"})
    std::filesystem::rename(target_path.string() + suffix, get_path(suffix));
  open_sqlite_record_store(target_path)->write_records({create_record(99)});
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 51);
}

TEST_F(SqliteRecordStoreTest, IgnoresAPreviousTargetThatIsInUse) {
  const std::filesystem::path target_path = crash_linked_store_of_version_3();
  std::filesystem::remove(path_);
  const auto other_store = open_sqlite_record_store(target_path);
  EXPECT_THAT(list_rows(*open_sqlite_record_store(path_)), IsEmpty());
  other_store->verify_files();
}

TEST_F(SqliteRecordStoreTest, RecordsALostStoreUntilThePreviousTargetIsReadable) {
  struct stat target_status{};
  ASSERT_EQ(stat(crash_linked_store_of_version_3().c_str(), &target_status), 0);
  std::filesystem::remove(path_);
  before_file_read = [&](const struct stat& status, off_t /*offset*/) {
    return status.st_ino == target_status.st_ino;
  };
  EXPECT_TRUE(open_sqlite_record_store(path_)->has_corrupt_files());
  before_file_read = nullptr;
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 51);
}

TEST_F(SqliteRecordStoreTest, LinkedStoreKeepsItsReplicaStateIfItsDirectoryIsRenamed) {
  std::ignore = crash_linked_store();
  const std::filesystem::path directory = path_.parent_path().string() + "-renamed";
  std::filesystem::rename(path_.parent_path(), directory);
  path_ = directory / path_.filename();
  EXPECT_EQ(open_sqlite_record_store(path_)->read_replica_state(), "marked");
}

TEST_F(SqliteRecordStoreTest, SalvagesNothingForAnObsoleteLogBesideASymbolicLink) {
  auto store = open_sqlite_record_store(path_);
  store->write_records(create_records(0, 50));
  const auto restore_log = back_up_file(get_path("-wal"));
  store.reset();
  restore_log();
  std::filesystem::rename(path_, get_path(".moved"));
  std::filesystem::create_symlink(get_path(".moved"), path_);
  open_sqlite_record_store(path_)->write_replica_state("marked");
  store = open_sqlite_record_store(path_);
  EXPECT_FALSE(has_file(get_path(".moved.corrupt")));
  EXPECT_TRUE(store->has_corrupt_files()) << "the log that was set aside can hold deleted jobs";
  EXPECT_EQ(list_rows(*store).size(), 50);
  EXPECT_EQ(store->read_replica_state(), "marked");
}

TEST_F(SqliteRecordStoreTest, RecreatesTheDeletedDirectoryOfALinkedStore) {
  const std::filesystem::path directory = crash_linked_store().parent_path();
  const auto store = open_sqlite_record_store(path_);
  std::filesystem::remove_all(directory);
  store->reopen_files();
  EXPECT_EQ(list_rows(*store).size(), 51);
  EXPECT_TRUE(std::filesystem::exists(path_));
}

TEST_F(SqliteRecordStoreTest, DoesNotRecreateTheDirectoryOfALinkedStore) {
  const std::filesystem::path directory = crash_linked_store().parent_path();
  auto store = open_sqlite_record_store(path_);
  std::filesystem::rename(directory, get_path(".unmounted"));
  EXPECT_THROW(store->reopen_files(), StorageError);
  store.reset();
  ASSERT_FALSE(std::filesystem::exists(directory));

  EXPECT_THAT([&] { open_sqlite_record_store(path_); },
              ThrowsMessage<StorageError>(HasSubstr("mount its volume")));
  std::filesystem::rename(get_path(".unmounted"), directory);
  EXPECT_EQ(list_rows(*open_sqlite_record_store(path_)).size(), 51);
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
