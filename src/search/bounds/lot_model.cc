#include "search/bounds/lot_model.h"

#include "search/moves/lane/confined_piece.h"

namespace neroli {
namespace {

// Every abstract goal position is tested against all of them.
constexpr std::size_t kMaxGoalConditionCount = 4096;

// Returns the offset of `cell` in the lane of `car`, or nullopt if it is in another lane.
std::optional<int> find_lane_offset(const LotCar& car, int cell, int column_count) {
  const int row = cell / column_count;
  const int column = cell % column_count;
  if ((car.is_horizontal ? row : column) != car.lane) return std::nullopt;
  return car.is_horizontal ? column : row;
}

LotGoal convert_lot_goal(const Goal& goal, const std::vector<LotCar>& cars, int column_count) {
  LotGoal clauses(goal.placements.size());
  for (std::size_t car_index = 0; car_index < cars.size(); ++car_index) {
    const LotCar& car = cars[car_index];
    for (std::size_t index = 0; index < goal.placements.size(); ++index) {
      if (goal.placements[index].class_index != car.class_index) continue;
      OffsetSet offsets = 0;
      for (const CellIndex anchor : goal.placements[index].anchors) {
        if (const auto offset = find_lane_offset(car, anchor, column_count))
          offsets |= OffsetSet{1} << *offset;
      }
      if ((offsets & car.range.get_offsets()) != 0) clauses[index].push_back({car_index, offsets});
    }
    OffsetSet covering_offsets = 0;
    for (const CellIndex cell : goal.empty_cells) {
      if (const auto offset = find_lane_offset(car, cell, column_count))
        covering_offsets |= get_offset_range(std::max(*offset - car.length + 1, 0), *offset);
    }
    if (covering_offsets != 0) clauses.push_back({{car_index, ~covering_offsets}});
  }
  return clauses;
}

}  // namespace

OffsetSet LotModel::get_blocked_cells(std::size_t mover_index, std::size_t blocker_index,
                                      OffsetInterval interval) const {
  const LotCar& mover = cars[mover_index];
  const LotCar& blocker = cars[blocker_index];
  // The blocker covers the cells from interval.last to this one at each of its offsets.
  const int last_cell = interval.first + blocker.length - 1;
  if (mover.is_horizontal != blocker.is_horizontal)
    return interval.last <= mover.lane && mover.lane <= last_cell ? OffsetSet{1} << blocker.lane
                                                                  : 0;
  if (mover.lane != blocker.lane) return 0;
  return mover_index < blocker_index ? get_offset_range(interval.last, kMaxLaneLength - 1)
                                     : get_offset_range(0, last_cell);
}

std::optional<LotModel> create_lot_model(const Puzzle& puzzle, const RuleTable& rules) {
  if (!rules.is_supported_by(kLotModelRules) || puzzle.goals.empty() ||
      std::max(puzzle.row_count, puzzle.column_count) > kMaxLaneLength)
    return std::nullopt;
  LotModel model;
  model.column_count = puzzle.column_count;
  model.has_single_steps = rules.get_metric() == Metric::kStep;
  for (const ConfinedPiece& confined : list_confined_pieces(puzzle, rules)) {
    const LanePiece& piece = confined.piece;
    const auto get_offset = [&](int anchor) {
      return (anchor - confined.first_lane_cell) / piece.cell_stride;
    };
    const bool is_horizontal = piece.lane < puzzle.row_count;
    model.cars.push_back(
        {.class_index = piece.class_index,
         .is_horizontal = is_horizontal,
         .lane = is_horizontal ? piece.lane : piece.lane - puzzle.row_count,
         .length = piece.length,
         .start_offset = get_offset(confined.start_anchor),
         .range = {get_offset(confined.first_anchor), get_offset(confined.last_anchor)}});
  }
  if (model.cars.empty()) return std::nullopt;
  for (const Goal& goal : puzzle.goals) {
    model.goals.push_back(convert_lot_goal(goal, model.cars, puzzle.column_count));
    for (const auto& clause : model.goals.back())
      model.goal_condition_count += std::max<std::size_t>(clause.size(), 1);
    if (model.goal_condition_count > kMaxGoalConditionCount) return std::nullopt;
  }
  return model;
}

}  // namespace neroli
