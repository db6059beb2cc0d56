#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "puzzle/rule_table.h"

namespace neroli {

// An offset is the index of a cell in its lane. A car's offset is that of its first cell.
inline constexpr int kMaxLaneLength = 32;
// Bit i stands for offset i.
using OffsetSet = std::uint32_t;

// Includes both `first` and `last`.
constexpr OffsetSet get_offset_range(int first, int last) {
  return (OffsetSet{2} << last) - (OffsetSet{1} << first);
}

struct OffsetInterval {
  int first = 0;
  int last = 0;

  [[nodiscard]] OffsetSet get_offsets() const { return get_offset_range(first, last); }
  [[nodiscard]] bool contains(int offset) const { return first <= offset && offset <= last; }
  // Returns the cuts that would divide it.
  [[nodiscard]] OffsetSet get_inner_cuts() const { return get_offsets() & (get_offsets() << 1); }
};

struct LotCar {
  std::size_t class_index = 0;
  bool is_horizontal = true;
  int lane = 0;  // Its row or its column.
  int length = 0;
  int start_offset = 0;
  OffsetInterval range;  // Contains every reachable offset.

  // A cut at offset i separates i from i - 1. Returns the interval that contains `offset`.
  [[nodiscard]] OffsetInterval find_interval(OffsetSet cuts, int offset) const {
    const OffsetSet lower_cuts = cuts & get_offset_range(0, offset);
    const OffsetSet upper_cuts = cuts ^ lower_cuts;
    return {lower_cuts == 0 ? range.first : static_cast<int>(std::bit_width(lower_cuts)) - 1,
            upper_cuts == 0 ? range.last : std::countr_zero(upper_cuts) - 1};
  }
};

// Holds if the car has one of `offsets`.
struct OffsetCondition {
  std::size_t car_index = 0;
  OffsetSet offsets = 0;
};

// Holds if each clause has a condition that holds.
using LotGoal = std::vector<std::vector<OffsetCondition>>;

// A puzzle whose pieces keep their lanes and their order in them.
struct LotModel {
  std::vector<LotCar> cars;    // By lane, then by offset.
  std::vector<LotGoal> goals;  // Any one suffices.
  std::size_t goal_condition_count = 0;
  int column_count = 0;
  bool has_single_steps = false;  // Otherwise one move is any number of steps.

  // Returns the cells of the mover's lane that it cannot cover while the blocker is anywhere in
  // `interval`. Precondition: the cars differ.
  [[nodiscard]] OffsetSet get_blocked_cells(std::size_t mover_index, std::size_t blocker_index,
                                            OffsetInterval interval) const;

  // Returns the first goal that can hold if each car can have any of get_offsets(car_index), or
  // null if there is none.
  template <typename OffsetGetter>
  [[nodiscard]] const LotGoal* find_possible_goal(const OffsetGetter& get_offsets) const {
    const auto is_possible = [&](const OffsetCondition& condition) {
      return (condition.offsets & get_offsets(condition.car_index)) != 0;
    };
    for (const LotGoal& goal : goals) {
      if (std::ranges::all_of(
              goal, [&](const auto& clause) { return std::ranges::any_of(clause, is_possible); }))
        return &goal;
    }
    return nullptr;
  }
};

// A blocked step ends a car's range.
inline constexpr RuleSet kLotModelRules = kBlockedStepsRule;

// Returns nullopt if `rules` exceed kLotModelRules, if some piece is not confined to a lane, or if
// the puzzle has no goal or thousands of goal conditions.
std::optional<LotModel> create_lot_model(const Puzzle& puzzle, const RuleTable& rules);

}  // namespace neroli
