#include "api/reply_budget.h"

#include <gmock/gmock.h>

#include <deque>
#include <optional>

namespace neroli {
namespace {

class ReplyBudgetTest : public ::testing::Test {
 protected:
  void reserve_bytes(std::size_t byte_count) {
    budget_->reserve_bytes(
        byte_count, [this](HttpResponse response) { responses_.push_back(std::move(response)); },
        [this](Responder respond) { admitted_responders_.push_back(std::move(respond)); });
  }

  std::deque<HttpResponse> responses_;
  std::deque<Responder> admitted_responders_;
  std::optional<ReplyBudget> budget_{1000};  // Destroyed before the responses.
};

TEST_F(ReplyBudgetTest, CountsABodyUntilItsResponseIsDestroyed) {
  reserve_bytes(900);
  reserve_bytes(600);
  reserve_bytes(10);
  ASSERT_EQ(admitted_responders_.size(), 1) << "byte_count=10 must not overtake byte_count=600";
  admitted_responders_[0]({.body = std::string(500, 'a')});
  EXPECT_EQ(admitted_responders_.size(), 1);
  responses_.clear();
  EXPECT_EQ(admitted_responders_.size(), 3);
}

TEST_F(ReplyBudgetTest, AdmitsMoreThanTheCapacityOnlyAlone) {
  reserve_bytes(5000);
  reserve_bytes(1);
  ASSERT_EQ(admitted_responders_.size(), 1);
  admitted_responders_[0]({.body = std::string(100, 'a')});
  EXPECT_EQ(admitted_responders_.size(), 2);
}

}  // namespace
}  // namespace neroli
