#include "engine/balance/offer_assignment.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(OfferAssignmentTest, MeshFillsGreatestDeficitFirst) {
  const ExchangeGrid mesh({3}, 3);
  OfferAssignment assignment({0, 100, 130}, mesh);
  EXPECT_EQ(assignment.assign_offer(0, 50), 2);
  EXPECT_EQ(assignment.assign_offer(0, 50), 1);
  EXPECT_EQ(assignment.assign_offer(0, 50), 2);
}

TEST(OfferAssignmentTest, PrefersNeighborThatFitsMostOfTheOffer) {
  const ExchangeGrid grid({2, 2}, 4);
  EXPECT_EQ(OfferAssignment({0, 0, 80, 500}, grid).assign_offer(0, 100), 2);
  EXPECT_EQ(OfferAssignment({0, 0, 70, 500}, grid).assign_offer(0, 100), 3);
}

TEST(OfferAssignmentTest, PrefersTwoHopsToThree) {
  const ExchangeGrid grid({2, 2, 2}, 8);
  EXPECT_EQ(OfferAssignment({0, 50, 0, 80, 0, 0, 0, 500}, grid).assign_offer(0, 100), 1);
  EXPECT_EQ(OfferAssignment({0, 40, 0, 80, 0, 0, 0, 500}, grid).assign_offer(0, 100), 3);
  EXPECT_EQ(OfferAssignment({0, 40, 0, 70, 0, 0, 0, 500}, grid).assign_offer(0, 100), 7);
}

TEST(OfferAssignmentTest, SlotThatLeavesReceivesNothing) {
  const ExchangeGrid grid({2, 2}, 4);
  EXPECT_EQ(OfferAssignment({-1000}, grid).assign_offer(3, 100), 0);
}

}  // namespace
}  // namespace neroli
