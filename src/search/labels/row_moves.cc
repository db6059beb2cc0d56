#include "search/labels/row_moves.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <limits>

namespace neroli::labels {
namespace {

RowMove describe_move(int length, int origin, int destination, bool is_slide) {
  const CellMask covered = make_cell_mask(destination, length);
  const CellMask swept =
      make_cell_mask(std::min(origin, destination), std::abs(destination - origin) + length);
  RowMove move{.freed_columns = swept & ~covered,
               .vacated_columns = make_cell_mask(origin, length) & ~covered,
               .next_column = is_slide ? 0 : ((covered << 1) | (covered >> 1)) & ~swept};
  for (int shift = 0; shift < length; ++shift) {
    move.return_columns |=
        destination > origin ? move.vacated_columns >> shift : move.vacated_columns << shift;
  }
  return move;
}

void append_car_moves(const Car& car, std::size_t row, bool is_slide, std::vector<RowMove>& moves) {
  if (car.min_offset == car.max_offset) return;
  const int car_rank = moves.back().car_rank + 1;
  for (int origin = car.min_offset; origin <= car.max_offset; ++origin) {
    for (int destination = car.min_offset; destination <= car.max_offset; ++destination) {
      RowMove& move = moves.emplace_back(describe_move(car.length, origin, destination, is_slide));
      move.car_rank = car_rank;
      move.row = row;
    }
  }
}

struct StepOrigin {
  std::size_t row = 0;
  std::size_t placement = 0;
  std::size_t car_index = 0;
  std::size_t first_move = 0;  // Of the car.
};

void append_step(const LabelLayout& layout, const StepOrigin& origin, bool is_ascending,
                 RowMoves& tables) {
  const KeyedLane& lane = layout.rows[origin.row];
  const auto step_index = std::ssize(tables.steps);
  RowStep& step = tables.steps.emplace_back();
  const PlacementIndex target = lane.get_neighbor(origin.placement, origin.car_index, is_ascending);
  if (target == kNoPlacement) return;
  const Car& car = lane.get_cars()[origin.car_index];
  const int offset = lane.get_offset(origin.placement, origin.car_index);
  step.placement_delta = static_cast<std::int16_t>(target - origin.placement);
  step.next_step = step_index + (2 * std::ssize(lane.get_cars()) * step.placement_delta);
  if (is_ascending) {
    step.direction = 1;
    step.entered_column = offset + car.length;
    step.vacated_column = offset;
    step.further_columns = ~make_cell_mask(0, step.entered_column + 1);
    step.covering_columns = make_cell_mask(step.entered_column, car.length);
  } else {
    step.direction = -1;
    step.entered_column = offset - 1;
    step.vacated_column = offset + car.length - 1;
    step.further_columns = make_cell_mask(0, step.entered_column);
    step.covering_columns = make_cell_mask(step.entered_column, car.length) >> (car.length - 1);
  }
  const int offset_count = car.max_offset - car.min_offset + 1;
  step.null_move = origin.first_move + ((offset - car.min_offset) * (offset_count + 1));
  step.sleep_bits = 3 * get_sleep_bit(tables.moves[origin.first_move].car_rank, false);
  step.row = origin.row;
  step.row_shift = lane.key_shift;
  step.entered_shift = layout.columns[step.entered_column].key_shift;
  step.vacated_shift = layout.columns[step.vacated_column].key_shift;
}

}  // namespace

RowMoves build_row_moves(const LabelLayout& layout) {
  RowMoves tables;
  for (std::size_t row = 0; row < layout.rows.size(); ++row) {
    const Lane& lane = layout.rows[row];
    std::vector<std::size_t> first_moves;
    for (const Car& car : lane.get_cars()) {
      first_moves.push_back(tables.moves.size());
      append_car_moves(car, row, layout.is_slide, tables.moves);
    }
    tables.first_steps.push_back(tables.steps.size());
    for (std::size_t placement = 0; placement < lane.get_placement_count(); ++placement) {
      for (std::size_t car_index = 0; car_index < first_moves.size(); ++car_index) {
        const StepOrigin origin{row, placement, car_index, first_moves[car_index]};
        append_step(layout, origin, false, tables);
        append_step(layout, origin, true, tables);
      }
    }
  }
  for (const RowMove& move : tables.moves) {
    int diameter = 0;
    for (CellMask columns = move.freed_columns; columns != 0; columns &= columns - 1) {
      diameter += layout.columns[std::countr_zero(columns)].compute_diameter();
    }
    if (layout.is_slide || std::has_single_bit(move.freed_columns)) {
      tables.max_freed_diameter = std::max(tables.max_freed_diameter, diameter);
    }
  }
  enforce_limit("distinct moves", tables.moves.size(), std::numeric_limits<std::uint16_t>::max());
  return tables;
}

}  // namespace neroli::labels
