#include "engine/balance/unit_moves.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace neroli {
namespace {

using ::testing::ElementsAre;
using Shares = std::vector<std::uint32_t>;

// Each slot has one interval of 32 units with equal, constant work.
class UnitMovesTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kUnitsPerSlot = 32;

  UnitMovesTest() {
    for (std::uint32_t index = 0; index < 4 * kUnitsPerSlot; ++index) {
      units.push_back({.neighbors = {index, 4 * kUnitsPerSlot},
                       .owner = static_cast<Slot>(index / kUnitsPerSlot),
                       .table_cost = 1000});
      units.back().work.fill(1000);
    }
  }

  void run_epochs(const Shares& shares, int epoch_count = 20) {
    for (int epoch = 0; epoch < epoch_count; ++epoch) {
      for (Unit& unit : units) unit.is_frozen = false;
      move_units(units, shares, 1);
    }
  }
  [[nodiscard]] std::ptrdiff_t count_units(Slot slot) const {
    return std::ranges::count(units, slot, &Unit::owner);
  }
  [[nodiscard]] std::vector<Slot> list_range_owners() const {
    std::vector<Slot> owners;
    for (const Unit& unit : units) {
      if (owners.empty() || owners.back() != unit.owner) owners.push_back(unit.owner);
    }
    return owners;
  }

  std::vector<Unit> units;
};

TEST_F(UnitMovesTest, SmallImbalanceDoesNotRepayAMove) {
  run_epochs({100, 97, 103, 100});
  for (Slot slot = 0; slot < 4; ++slot) EXPECT_EQ(count_units(slot), kUnitsPerSlot);
}

TEST_F(UnitMovesTest, SlowMemberLosesTheEndsOfItsRange) {
  run_epochs({100, 50, 100, 100});
  EXPECT_LE(count_units(1), 21) << "its share is 18.3 units";
  EXPECT_LE(list_range_owners().size(), 6);
}

TEST_F(UnitMovesTest, DrainingMemberLosesAPartInEachRound) {
  for (const std::uint32_t round_count : {4, 3, 2, 1}) {
    move_units(units, Shares{100, 0, 100, 100}, 2, round_count);
    EXPECT_EQ(count_units(1), kUnitsPerSlot / 4 * (round_count - 1));
  }
}

TEST_F(UnitMovesTest, UnitsJoinTheOwnersOfTheirNeighbors) {
  for (std::uint32_t sample = 0; sample < 24; ++sample) {
    units[10].neighbors.add_sample(80 + (sample % 3));
    units[70].neighbors.add_sample(20 + (sample % 3));
  }
  run_epochs({1, 1, 1, 1});
  EXPECT_THAT(list_range_owners(), ElementsAre(0, 2, 0, 1, 2, 0, 2, 3));
}

TEST_F(UnitMovesTest, MemberWithMoreTrafficLosesUnits) {
  for (std::uint32_t index = 0; index < units.size(); ++index) {
    // Only slot 0 has traffic with other members.
    for (std::uint32_t sample = 0; sample < 24; ++sample)
      units[index].neighbors.add_sample(index < kUnitsPerSlot ? 32 + (4 * sample) : index);
  }
  run_epochs({1, 1, 1, 1});
  EXPECT_LE(count_units(0), 24);
}

TEST_F(UnitMovesTest, ExpensiveTablesKeepTheirOwners) {
  for (Unit& unit : units) unit.table_cost = 1e7;
  run_epochs({100, 50, 100, 100});
  EXPECT_EQ(count_units(1), kUnitsPerSlot);
}

TEST_F(UnitMovesTest, MovesAheadOfAGrowingLoad) {
  for (Unit& unit : std::span(units).first(kUnitsPerSlot))
    std::ranges::fill(std::span(unit.work).subspan(1), 3000);
  run_epochs({1, 1, 1, 1}, 1);
  EXPECT_LT(count_units(0), kUnitsPerSlot);
}

TEST_F(UnitMovesTest, OneEpochMovesOnlyAPartOfAnExcess) {
  run_epochs({100, 50, 100, 100}, 1);
  EXPECT_THAT(count_units(1), ::testing::AllOf(::testing::Ge(22), ::testing::Lt(32)))
      << "its share is 18.3 units";
}

TEST_F(UnitMovesTest, VerySlowMemberLosesMostOfItsExcessInTwoEpochs) {
  run_epochs({100, 25, 100, 100}, 2);
  EXPECT_LE(count_units(1), 16) << "its share is 9.8 units";
}

TEST_F(UnitMovesTest, SlotsWithoutAShareLoseEvenFrozenUnits) {
  for (Unit& unit : units) unit.is_frozen = true;
  move_units(units, Shares{0, 1, 1}, 1);
  EXPECT_NEAR(count_units(1), 64, 4);
  EXPECT_EQ(count_units(1) + count_units(2), units.size());
}

TEST_F(UnitMovesTest, PartitionGivesEachSlotTwoIntervalsOfItsShare) {
  partition_units(units, Shares{1, 0, 2, 1});
  EXPECT_THAT(list_range_owners(), ElementsAre(0, 2, 3, 0, 2, 3));
  EXPECT_EQ(count_units(2), 64);
}

TEST_F(UnitMovesTest, PartitionGivesManySlotsMoreIntervals) {
  units.resize(16'384, units.back());
  partition_units(units, Shares(600, 1));
  EXPECT_EQ(list_range_owners().size(), 6 * 600);
  partition_units(units, Shares(600, 1), /*has_complementary_halves=*/true);
  EXPECT_EQ(list_range_owners().size(), 2 * 600);
}

}  // namespace
}  // namespace neroli
