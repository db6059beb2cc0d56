#include "api/reply_budget.h"

#include <gmock/gmock.h>

#include <deque>

#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

class ReplyBudgetTest : public ::testing::Test {
 protected:
  void reserve_bytes(std::size_t byte_count, bool is_divisible = false) {
    budget_.reserve_bytes(
        {byte_count,
         [this](Responder respond, std::size_t granted_bytes) {
           admitted_responders_.push_back(std::move(respond));
           last_granted_bytes_ = granted_bytes;
         },
         [this](HttpResponse response) { responses_.push_back(std::move(response)); },
         [this](const ApiError& error) { responses_.push_back(error.create_response()); },
         is_divisible});
  }

  simulation::Simulator simulator_{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment_ = simulator_.get_environment(0);
  MemoryAccountant accountant_{64 * kMebibyte, /*headroom_bytes=*/8 * kMebibyte};
  std::deque<HttpResponse> responses_;
  std::deque<Responder> admitted_responders_;
  std::size_t last_granted_bytes_ = 0;
  std::optional<ApiError> outage_;
  ReplyBudget budget_{accountant_, *environment_.clock, *environment_.file_executor,
                      [this] { return outage_; }};
};

TEST_F(ReplyBudgetTest, CountsABodyUntilItsResponseIsDestroyed) {
  reserve_bytes(30 * kMebibyte);
  reserve_bytes(20 * kMebibyte);
  ASSERT_EQ(admitted_responders_.size(), 1);
  EXPECT_EQ(accountant_.get_reserved_bytes(), 30 * kMebibyte);
  admitted_responders_[0]({.body = std::string(kMebibyte, 'a')});
  EXPECT_EQ(accountant_.get_reserved_bytes(), kMebibyte);
  responses_.clear();
  EXPECT_EQ(accountant_.get_reserved_bytes(), 20 * kMebibyte);
}

TEST_F(ReplyBudgetTest, TellsAResponseWhetherRequestsWaitForItsMemory) {
  reserve_bytes(30 * kMebibyte);
  admitted_responders_[0]({.body = std::string(kMebibyte, 'a')});
  reserve_bytes(1);
  EXPECT_FALSE(responses_[0].has_waiters());
  reserve_bytes(20 * kMebibyte);
  EXPECT_TRUE(responses_[0].has_waiters());
}

TEST_F(ReplyBudgetTest, LargeResponsesDoNotDelayPagesOrSmallResponses) {
  for (const std::size_t byte_count :
       {30 * kMebibyte, 30 * kMebibyte, budget_.get_max_part_bytes(), std::size_t{1}}) {
    reserve_bytes(byte_count);
  }
  EXPECT_EQ(admitted_responders_.size(), 3);
}

TEST_F(ReplyBudgetTest, UnreadMediumResponsesDoNotDelayPages) {
  for (std::size_t index = 0; index < 3; ++index) {
    reserve_bytes(kMebibyte);
    admitted_responders_.at(index)({.body = std::string(kMebibyte, 'a')});
  }
  reserve_bytes(budget_.get_max_part_bytes());
  EXPECT_EQ(admitted_responders_.size(), 4);
}

TEST_F(ReplyBudgetTest, UnreadPagesShortenFurtherPagesAndDelayNoSubmission) {
  const std::size_t part_bytes = budget_.get_max_part_bytes();
  for (std::size_t index = 0; index < 12; ++index) {
    reserve_bytes(part_bytes, /*is_divisible=*/true);
    ASSERT_EQ(admitted_responders_.size(), index + 1);
    EXPECT_EQ(last_granted_bytes_ == part_bytes, index < 5) << "index=" << index;
    admitted_responders_[index]({.body = std::string(last_granted_bytes_ / 4, 'a')});
  }
  reserve_bytes(part_bytes);
  EXPECT_EQ(admitted_responders_.size(), 13);
  responses_.clear();
  reserve_bytes(part_bytes, /*is_divisible=*/true);
  EXPECT_EQ(last_granted_bytes_, part_bytes);
}

TEST_F(ReplyBudgetTest, AdmitsNoMoreShortPagesThanWholeOnes) {
  const MemoryReservation other_memory = accountant_.charge_bytes(63 * kMebibyte);
  for (int index = 0; index < 10; ++index)
    reserve_bytes(budget_.get_max_part_bytes(), /*is_divisible=*/true);
  simulator_.run_for(std::chrono::seconds(1));
  EXPECT_LT(last_granted_bytes_, budget_.get_max_part_bytes());
  EXPECT_EQ(admitted_responders_.size(), 2);
}

TEST_F(ReplyBudgetTest, RefusesThePagesThatHaveWaitedThroughAnOutage) {
  for (int index = 0; index < 10; ++index) reserve_bytes(budget_.get_max_part_bytes());
  simulator_.run_for(std::chrono::seconds(4));
  admitted_responders_.at(0)({});
  EXPECT_EQ(admitted_responders_.size(), 3) << "a node that is only busy refuses none";
  outage_.emplace(ErrorCode::kUnavailable, "no majority");
  admitted_responders_.at(1)({});
  EXPECT_EQ(std::ranges::count(responses_, 503, &HttpResponse::status), 7);
  reserve_bytes(budget_.get_max_part_bytes());
  EXPECT_EQ(admitted_responders_.size(), 4) << "a new request makes its own attempt";
}

TEST_F(ReplyBudgetTest, AdmitsSmallResponsesOnAFullNode) {
  const MemoryReservation other_memory =
      accountant_.charge_bytes(2 * accountant_.get_capacity_bytes());
  reserve_bytes(0);
  reserve_bytes(10'000);
  simulator_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(admitted_responders_.size(), 2);
}

TEST_F(ReplyBudgetTest, EvictsOrElseRefuses) {
  MemoryReservation other_memory = accountant_.charge_bytes(60 * kMebibyte);
  reserve_bytes(10 * kMebibyte);
  simulator_.run_for(std::chrono::seconds(10));
  ASSERT_EQ(responses_.size(), 1);
  EXPECT_EQ(responses_[0].status, 503);

  const auto evictor =
      accountant_.add_evictor([&](std::uint64_t /*byte_count*/) { other_memory = {}; });
  reserve_bytes(10 * kMebibyte);
  simulator_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(admitted_responders_.size(), 1);
}

}  // namespace
}  // namespace neroli
