#include "engine/exchange/received_frames.h"

#include <gmock/gmock.h>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Runs work only on request, in any order.
class ManualDecodingExecutor final : public Executor {
 public:
  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    items_.emplace_back(std::move(work), std::move(completion));
  }
  [[nodiscard]] std::size_t get_thread_count() const override { return 2; }
  [[nodiscard]] std::uint64_t get_completed_count() const override { return 0; }

  [[nodiscard]] std::size_t get_submitted_count() const { return items_.size(); }
  void run_work(std::size_t index) {
    const auto [work, completion] = std::exchange(items_.at(index), {});
    work();
    completion();
  }

 private:
  std::vector<std::pair<std::function<void()>, std::function<void()>>> items_;
};

class ReceivedFramesTest : public ::testing::Test {
 protected:
  static constexpr Slot kSlot = 1;
  static constexpr std::size_t kSmallKeyCount = 3;
  static constexpr std::size_t kLargeKeyCount = 2000;

  ReceivedFramesTest() {
    node.memory.thread_count = 2;
    node.tuning.min_background_frame_size = 500;
    set_run_limits({});
  }

  void set_run_limits(RunStore::Limits limits) {
    node.run_store = std::make_shared<RunStore>(*file_system, MemoryAccountant(), limits);
  }

  // The frame has a compressed run for kSlot, and a plain one for another slot.
  static Frame create_frame(std::uint64_t round, std::size_t key_count) {
    Frame frame{.trailer = {.round = round, .kind = FrameKind::kRoutedRuns}, .payload = {}};
    const neroli::Run run = encode_run(create_keys(1, key_count, 1000), 1);
    append_routed_run(run, kCandidateRole, kSlot, kNextRoundTag, frame.payload);
    compress_routed_runs(kSlot, frame.payload);
    append_routed_run(run, kCandidateRole, kSlot + 1, kNextRoundTag, frame.payload);
    return frame;
  }

  std::vector<ReceivedFrame> take_frames(std::uint64_t round) {
    return frames->take_frames(round, kSlot, run_bytes);
  }

  std::vector<NodeId> take_senders(std::uint64_t round) {
    std::vector<NodeId> senders;
    for (const ReceivedFrame& received : take_frames(round)) senders.push_back(received.sender);
    return senders;
  }

  simulation::Disk disk;
  std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
  NodeResources node;
  ManualDecodingExecutor executor;
  std::shared_ptr<AttemptByteCounter> run_bytes = std::make_shared<AttemptByteCounter>(0);
  int progress_count = 0;
  std::unique_ptr<ReceivedFrames> frames =
      std::make_unique<ReceivedFrames>(executor, node, [this] { ++progress_count; });
};

TEST_F(ReceivedFramesTest, FramesOfARoundLeaveInTheOrderOfTheirArrival) {
  frames->add_frame(10, create_frame(7, kSmallKeyCount));
  frames->add_frame(11, create_frame(7, kLargeKeyCount));
  frames->add_frame(12, create_frame(7, kLargeKeyCount));
  frames->add_frame(13, create_frame(7, kSmallKeyCount));
  EXPECT_THAT(take_senders(7), ElementsAre(10));
  executor.run_work(1);
  EXPECT_THAT(take_senders(7), IsEmpty());
  EXPECT_TRUE(frames->is_decoding());
  executor.run_work(0);
  EXPECT_FALSE(frames->is_decoding());
  EXPECT_THAT(take_senders(7), ElementsAre(11, 12, 13));
  EXPECT_EQ(executor.get_submitted_count(), 2);
  EXPECT_EQ(progress_count, 2);
}

TEST_F(ReceivedFramesTest, FrameOfALaterRoundStaysUndecodedAndDelaysNoOther) {
  frames->add_frame(10, create_frame(8, kLargeKeyCount));
  frames->add_frame(11, create_frame(7, kSmallKeyCount));
  EXPECT_THAT(take_senders(7), ElementsAre(11));
  EXPECT_FALSE(frames->is_decoding());
  EXPECT_THAT(take_senders(8), IsEmpty());
  executor.run_work(0);
  const std::vector<ReceivedFrame> received = take_frames(8);
  ASSERT_EQ(received.size(), 1);
  ASSERT_EQ(received[0].runs.size(), 1);
  EXPECT_EQ(decode_keys(received[0].runs[0].run->load_slice({}).slice),
            create_keys(1, kLargeKeyCount, 1000));
}

TEST_F(ReceivedFramesTest, CorruptFrameAndFullRunStoreAreFailuresThatKeepNoRun) {
  set_run_limits({.max_bytes = 1000});
  Frame corrupt_frame = create_frame(7, kLargeKeyCount);
  corrupt_frame.payload[0] ^= 1;
  frames->add_frame(10, std::move(corrupt_frame));
  frames->add_frame(11, create_frame(7, kLargeKeyCount));
  EXPECT_THAT(take_senders(7), IsEmpty());
  executor.run_work(0);
  executor.run_work(1);
  const std::vector<ReceivedFrame> received = take_frames(7);
  ASSERT_EQ(received.size(), 2);
  EXPECT_TRUE(received[0].failure && is_corruption(*received[0].failure));
  EXPECT_TRUE(received[1].failure && is_storage_failure(*received[1].failure));
  EXPECT_EQ(*run_bytes, 0);
}

TEST_F(ReceivedFramesTest, DecodingAfterAClearOrTheDestructionReportsAndKeepsNothing) {
  frames->add_frame(10, create_frame(7, kLargeKeyCount));
  EXPECT_THAT(take_senders(7), IsEmpty());
  frames->clear();
  executor.run_work(0);
  frames->add_frame(11, create_frame(7, kLargeKeyCount));
  EXPECT_THAT(take_senders(7), IsEmpty());
  frames = nullptr;
  executor.run_work(1);
  EXPECT_EQ(progress_count, 0);
  EXPECT_EQ(*run_bytes, 0);
}

}  // namespace
}  // namespace neroli
