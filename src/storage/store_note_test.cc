#include "storage/store_note.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <latch>
#include <thread>
#include <vector>

namespace neroli {
namespace {

// Returns the result of `check` in another process, whose session keyring is empty, as systemd's
// is.
bool run_in_service(uid_t user_id, const std::function<bool()>& check) {
  const pid_t process_id = fork();
  if (process_id == 0) {
    const bool has_started =
        setuid(user_id) == 0 && syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, nullptr) >= 0;
    _exit(has_started && check() ? 0 : 1);
  }
  int wait_status = -1;
  waitpid(process_id, &wait_status, 0);
  return wait_status == 0;
}

std::string create_note_name(int number = 0) { return fmt::format("test-{}-{}", getpid(), number); }

TEST(StoreNoteTest, OutlivesItsProcessAndSession) {
  const std::string name = create_note_name();
  ASSERT_TRUE(run_in_service(getuid(), [&] {
    StoreNote note(name, "/data");
    note.write_bytes("first");
    note.write_bytes("second");
    return true;
  }));
  EXPECT_TRUE(
      run_in_service(getuid(), [&] { return StoreNote(name, "/data").read_bytes() == "second"; }));
}

TEST(StoreNoteTest, IsAbsentForAnotherNameOrDirectoryAndAfterAnEmptyWrite) {
  StoreNote note(create_note_name(1), "/data");
  note.write_bytes("content");
  EXPECT_EQ(StoreNote(create_note_name(2), "/data").read_bytes(), "");
  EXPECT_EQ(StoreNote(create_note_name(1), "/copy").read_bytes(), "");
  EXPECT_EQ(StoreNote(create_note_name(1), "/data/../data").read_bytes(), "content");
  const StoreNote::Content other_note =
      StoreNote(create_note_name(1), "/copy").read_other_note().value_or(StoreNote::Content{});
  EXPECT_EQ(other_note.bytes, "content");
  EXPECT_EQ(other_note.directory, "/data");
  EXPECT_FALSE(note.read_other_note());
  const StoreNote other_cluster(create_note_name(1), "/copy",
                                {.secret_digest = 1, .address_digest = 1});
  EXPECT_EQ(other_cluster.read_other_note().value_or(other_note).directory, "");
  note.write_bytes("");
  EXPECT_EQ(note.read_bytes(), "");
}

TEST(StoreNoteTest, AnotherUserHasItsOwnNotesAndEvictsTheOldest) {
  if (getuid() != 0) GTEST_SKIP() << "only root can change its user ID";
  const std::string name = create_note_name(3);
  StoreNote note(name, "/data");
  note.write_bytes("root");
  constexpr uid_t kUnusedUserId = 61'234;
  EXPECT_TRUE(run_in_service(kUnusedUserId, [&] {
    StoreNote stopped_note(name, "/data");
    StoreNote running_note(name + "-running", "/data");
    if (!stopped_note.read_bytes().empty()) return false;
    stopped_note.write_bytes("stopped");
    for (int number = 0; number < 80; ++number) {
      running_note.write_bytes("running");
      StoreNote(fmt::format("{}-{}", name, number), "/data").write_bytes("deleted");
    }
    return stopped_note.read_bytes().empty() && running_note.read_bytes() == "running";
  }));
  EXPECT_EQ(note.read_bytes(), "root");
}

TEST(StoreNoteTest, LaterThreadsTakeNothingOfTheQuota) {
  if (getuid() != 0) GTEST_SKIP() << "only root can change its user ID";
  constexpr uid_t kUnusedUserId = 61'235;
  constexpr int kThreadCount = 250;  // The default quota is 200 keys.
  EXPECT_TRUE(run_in_service(kUnusedUserId, [name = create_note_name(4)] {
    StoreNote note(name, "/data");
    if (!note.read_bytes().empty()) return false;
    std::latch write_end(1);
    std::vector<std::jthread> threads(kThreadCount);
    for (std::jthread& thread : threads) thread = std::jthread([&] { write_end.wait(); });
    note.write_bytes("content");
    write_end.count_down();
    return note.read_bytes() == "content";
  }));
}

}  // namespace
}  // namespace neroli
