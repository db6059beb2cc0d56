#include "engine/exchange/attempt_links.h"

#include <gmock/gmock.h>

#include <bit>
#include <string>

#include "engine/protocol/routed_run.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

// Node 0 has 4 GiB, and sends a task's output of 40 runs to node 1.
class FrameBoundTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kLargeMemoryBytes = std::uint64_t{4} << 30;
  static constexpr std::uint32_t kContentSize = 100'000;
  static constexpr std::uint64_t kRunBytes = kContentSize + sizeof(RoutedRunTrailer);
  static constexpr std::uint64_t kOutputBytes = 40 * kRunBytes;

  FrameBoundTest() {
    node_.memory = plan_memory(kLargeMemoryBytes, 1, 2, node_.tuning);
    wire::MemberId peer;
    peer.set_node_id(1);
    peer.set_boot_id(1);
    links_.add_peer(peer);
    while (output_.size() < kOutputBytes) {
      output_.append(kContentSize, 'a');
      append_trailer(output_, RoutedRunTrailer{.size = kContentSize, .destination = 1});
    }
  }

  void receive_credit(std::uint64_t peer_memory_bytes, std::uint64_t credit_limit) {
    const std::uint64_t task_bytes = plan_memory(peer_memory_bytes, 1, 2, {}).task_bytes;
    const FrameTrailer trailer{
        .sender_boot_id = 1,
        .credit_limit = credit_limit,
        .kind = FrameKind::kAcknowledgement,
        .task_size_class = static_cast<std::uint8_t>(std::bit_width(task_bytes))};
    ASSERT_FALSE(links_.receive_frame(1, {trailer, {}}).failure);
  }
  void send_output() {
    links_.send_frame(
        1, {{.routed_run_bytes = output_.size(), .kind = FrameKind::kRoutedRuns}, output_});
  }

  simulation::Simulator simulator_{{.node_count = 2}, [](Environment&) { return nullptr; }};
  NodeResources node_;
  AttemptLinks links_{simulator_.get_environment(0), node_, 1, std::make_shared<JobCounters>(),
                      [](const wire::Failure&) {}};
  std::string output_;
};

TEST_F(FrameBoundTest, SmallerPeerGetsOnlyTheRunsThatFitItsCredit) {
  receive_credit(kMinMemoryLimitBytes, 5 * kRunBytes);
  send_output();
  EXPECT_EQ(links_.get_queued_bytes(), kOutputBytes - (5 * kRunBytes));
  receive_credit(kMinMemoryLimitBytes, kOutputBytes);
  EXPECT_FALSE(links_.has_queued_frames());
  EXPECT_EQ(links_.get_queued_bytes(), 0);
}

TEST_F(FrameBoundTest, EqualPeerGetsOneFrame) {
  receive_credit(kLargeMemoryBytes, 5 * kRunBytes);
  send_output();
  EXPECT_FALSE(links_.has_queued_frames());
}

TEST_F(FrameBoundTest, UnknownPeerGetsOneRun) {
  send_output();
  EXPECT_EQ(links_.get_queued_bytes(), kOutputBytes - kRunBytes);
}

TEST_F(FrameBoundTest, CompressedRunsUseCreditForTheirUnpackedSize) {
  compress_routed_runs(1, output_);
  ASSERT_LT(output_.size(), 20 * kRunBytes);
  receive_credit(kMinMemoryLimitBytes, 20 * kRunBytes);
  send_output();
  EXPECT_TRUE(links_.has_queued_frames());
}

TEST_F(FrameBoundTest, DeferredAcknowledgementNeedsNoTicksUntilItIsDue) {
  using namespace std::chrono_literals;
  const FrameTrailer trailer{.sender_boot_id = 1,
                             .acknowledgement_mode = AcknowledgementMode::kDeferred};
  simulator_.run_for(1s);
  const std::uint64_t event_count = simulator_.get_event_count();
  ASSERT_TRUE(links_.receive_frame(1, {trailer, {}}).is_new);
  simulator_.run_for(node_.tuning.max_acknowledgement_delay / 2);
  EXPECT_TRUE(links_.owes_acknowledgement());
  EXPECT_LT(simulator_.get_event_count() - event_count, 5);
  simulator_.run_for(node_.tuning.max_acknowledgement_delay);
  EXPECT_FALSE(links_.owes_acknowledgement());
}

TEST_F(FrameBoundTest, OnlyAnOpenLinkDefersAnAcknowledgement) {
  const Frame frame{{.acknowledgement_mode = AcknowledgementMode::kDeferred}, {}};
  links_.send_frame(1, frame);
  EXPECT_TRUE(links_.is_awaited(1));
  const FrameTrailer acknowledgement{.sender_boot_id = 1,
                                     .acknowledged_count = 1,
                                     .delivered_count = 1,
                                     .kind = FrameKind::kAcknowledgement};
  ASSERT_FALSE(links_.receive_frame(1, {acknowledgement, {}}).failure);
  links_.send_frame(1, frame);
  EXPECT_FALSE(links_.is_awaited(1));
}

TEST_F(FrameBoundTest, RefusedLinkRequestStillAcknowledges) {
  links_.send_frame(1, {});
  node_.memory.link_count = 0;
  const FrameTrailer request{.sender_boot_id = 1,
                             .acknowledged_count = 1,
                             .delivered_count = 1,
                             .kind = FrameKind::kLinkRequest};
  ASSERT_FALSE(links_.receive_frame(1, {request, {}}).failure);
  EXPECT_FALSE(links_.has_undelivered_frames());
}

TEST_F(FrameBoundTest, ProbeMakesADeferredAcknowledgementAwaited) {
  receive_credit(kLargeMemoryBytes, kOutputBytes);
  links_.probe_busy_link(1);
  links_.send_frame(1, {{.acknowledgement_mode = AcknowledgementMode::kDeferred}, {}});
  ASSERT_FALSE(links_.is_awaited(1));
  links_.probe_busy_link(1);
  EXPECT_TRUE(links_.is_awaited(1));
}

TEST_F(FrameBoundTest, EndMarkerKeepsItsSummaryAndFollowsItsParts) {
  Frame marker{{.routed_run_bytes = kOutputBytes, .kind = FrameKind::kEndMarker, .summary_size = 3},
               output_ + "end"};
  const Frame part = split_frame(marker, 3 * kRunBytes).value();
  EXPECT_EQ(part.trailer.kind, FrameKind::kRoutedRuns);
  EXPECT_EQ(part.payload.size(), 3 * kRunBytes);
  EXPECT_TRUE(marker.payload.ends_with("end"));
  std::uint64_t byte_count = 0;
  count_routed_run_bytes(0, part, byte_count);
  count_routed_run_bytes(0, marker, byte_count);
  EXPECT_EQ(byte_count, kOutputBytes);
  EXPECT_FALSE(split_frame(marker, kOutputBytes));
}

}  // namespace
}  // namespace neroli
