#include "search/labels/label_layout.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "base/stop_scope.h"

namespace neroli::labels {
namespace {

// Returns goals with the same union as the puzzle's, whose placements each have one anchor.
std::vector<Goal> list_goal_terms(const Puzzle& puzzle) {
  std::vector<Goal> terms;
  for (const Goal& goal : puzzle.goals) {
    std::uint64_t term_count = 1;
    for (const GoalPlacement& placement : goal.placements) {
      term_count = std::min<std::uint64_t>(term_count * placement.anchors.size(), 1U << 31);
    }
    enforce_limit("alternative goals", terms.size() + term_count,
                  std::numeric_limits<GoalMask>::digits);
    for (std::size_t index = 0; index < term_count; ++index) {
      std::size_t digits = index;
      for (GoalPlacement& placement : terms.emplace_back(goal).placements) {
        const CellIndex anchor = placement.anchors[digits % placement.anchors.size()];
        digits /= placement.anchors.size();
        placement.anchors = {anchor};
      }
    }
  }
  return terms;
}

void require_car(KeyedLane& lane, int class_index, int offset, GoalMask term) {
  for (std::size_t placement = 0; placement < lane.get_placement_count(); ++placement) {
    bool has_car = false;
    for (std::size_t car_index = 0; car_index < lane.get_cars().size(); ++car_index) {
      has_car |= lane.get_cars()[car_index].class_index == class_index &&
                 lane.get_offset(placement, car_index) == offset;
    }
    if (!has_car) lane.goal_masks[placement] &= ~term;
  }
}

void require_empty_cell(KeyedLane& lane, int cell, GoalMask term) {
  for (std::size_t placement = 0; placement < lane.get_placement_count(); ++placement) {
    if ((lane.get_occupancies()[placement] >> cell & 1) != 0) lane.goal_masks[placement] &= ~term;
  }
}

std::vector<std::size_t> list_constrained_lanes(std::span<const KeyedLane> lanes, GoalMask goals) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    const auto excludes_term = [&](GoalMask mask) { return mask != goals; };
    if (std::ranges::any_of(lanes[index].goal_masks, excludes_term)) indices.push_back(index);
  }
  return indices;
}

}  // namespace

LabelLayout::LabelLayout(const Puzzle& puzzle, LabelParameters parameters)
    : is_transposed_(parameters.is_transposed), board_column_count_(puzzle.column_count) {
  if (!RuleTable(puzzle).is_supported_by(kLabelRules))
    throw RepresentationError("representation=labels does not support carry or metric=push");
  const std::optional<Lot> lot = describe_lot(puzzle);
  if (!lot) {
    throw RepresentationError(
        "representation=labels requires that every piece is a car that stays in one row or column");
  }
  is_slide = lot->is_slide;
  // A move of an enumerated car is a sequence of steps, also over offsets that are not stops.
  for (const LaneCars& cars : lot->rows)
    rows.emplace_back(cars, is_slide, is_transposed_ ? OffsetFilter::kStops : OffsetFilter::kAll);
  for (const LaneCars& cars : lot->columns)
    columns.emplace_back(cars, is_slide,
                         is_transposed_ ? OffsetFilter::kAll : OffsetFilter::kStops);
  assign_goal_masks(puzzle);
  if (is_transposed_) std::swap(rows, columns);
  goal_rows = list_constrained_lanes(rows, all_goals);
  goal_columns = list_constrained_lanes(columns, all_goals);
  for (GoalMask later_goals = 0; KeyedLane & column : columns | std::views::reverse) {
    column.later_goals = later_goals;
    for (const GoalMask mask : column.goal_masks) later_goals |= all_goals & ~mask;
  }
  assign_key_fields(parameters.prefix_bit_count);
  for (const Lane& column : columns) diameter += column.compute_diameter();
  for (const PieceClass& piece_class : puzzle.classes) {
    piece_shapes_.insert(
        piece_shapes_.end(), piece_class.pieces.size(),
        {piece_class.moves_horizontally, static_cast<int>(piece_class.shape.size())});
  }
}

// Precondition: the lanes are not transposed yet.
void LabelLayout::assign_goal_masks(const Puzzle& puzzle) {
  const std::vector<Goal> terms = list_goal_terms(puzzle);
  for (std::size_t index = 0; index < terms.size(); ++index) all_goals |= GoalMask{1} << index;
  for (auto* lanes : {&rows, &columns}) {
    for (KeyedLane& lane : *lanes) lane.goal_masks.assign(lane.get_placement_count(), all_goals);
  }
  for (std::size_t index = 0; index < terms.size(); ++index) {
    StopScope::check_stop();
    const GoalMask term = GoalMask{1} << index;
    for (const auto& [class_index, anchors] : terms[index].placements) {
      const int row = anchors[0] / board_column_count_;
      const int column = anchors[0] % board_column_count_;
      const bool is_horizontal = puzzle.classes[class_index].moves_horizontally;
      require_car(is_horizontal ? rows[row] : columns[column], static_cast<int>(class_index),
                  is_horizontal ? column : row, term);
    }
    for (const CellIndex cell : terms[index].empty_cells) {
      require_empty_cell(rows[cell / board_column_count_], cell % board_column_count_, term);
      require_empty_cell(columns[cell % board_column_count_], cell / board_column_count_, term);
    }
  }
}

void LabelLayout::assign_key_fields(int prefix_bit_count) {
  const auto add_field = [&](KeyedLane& lane, std::size_t value_count) {
    const int bit_count = static_cast<int>(std::bit_width(value_count - 1));
    lane.key_shift = bit_count == 0 ? 0 : key_bit_count;
    lane.key_mask = make_cell_mask(0, bit_count);
    key_bit_count += bit_count;
  };
  for (std::size_t column = 0; column < columns.size(); ++column) {
    CellMask blockable_cells = 0;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      blockable_cells |= (rows[row].get_coverable_cells() >> column & 1) << row;
    }
    add_field(columns[column], columns[column].bound_component_count(blockable_cells));
  }
  const int column_bit_count = key_bit_count;
  for (std::size_t row = rows.size(); row-- > 0;) {
    add_field(rows[row], rows[row].get_placement_count());
  }
  // A prefix has at least one bit, and no bit of a column's field.
  key_bit_count = std::max(key_bit_count, column_bit_count + 1);
  enforce_limit("key bits", key_bit_count, 8 * sizeof(RecordKey));
  bucket_shift = std::max(column_bit_count, key_bit_count - std::max(1, prefix_bit_count));
}

LaneArray<CellMask> LabelLayout::list_blocked_cells(RecordKey key) const {
  LaneArray<CellMask> blocked_cells{};
  for (std::size_t row = 0; row < rows.size(); ++row) {
    for (CellMask cells = rows[row].get_occupancies()[rows[row].get_key_field(key)]; cells != 0;
         cells &= cells - 1) {
      blocked_cells[std::countr_zero(cells)] |= CellMask{1} << row;
    }
  }
  return blocked_cells;
}

PartialPosition LabelLayout::decode_rows(RecordKey key) const {
  PartialPosition position;
  position.reserve(piece_shapes_.size());
  for (const KeyedLane& row : rows) row.insert_cars(row.get_key_field(key), position);
  return position;
}

LanePlacements LabelLayout::split_position(const Position& position) const {
  LaneArray<CellMask> row_cells{};
  LaneArray<CellMask> column_cells{};
  for (std::size_t index = 0; index < position.size(); ++index) {
    const int row = position[index] / board_column_count_;
    const int column = position[index] % board_column_count_;
    if (piece_shapes_[index].is_horizontal) {
      row_cells[row] |= make_cell_mask(column, piece_shapes_[index].length);
    } else {
      column_cells[column] |= make_cell_mask(row, piece_shapes_[index].length);
    }
  }
  if (is_transposed_) std::swap(row_cells, column_cells);
  LanePlacements placements;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    placements.row_key |= RecordKey{rows[row].find_placement(row_cells[row])}
                          << rows[row].key_shift;
  }
  for (std::size_t column = 0; column < columns.size(); ++column) {
    placements.columns[column] = columns[column].find_placement(column_cells[column]);
  }
  return placements;
}

}  // namespace neroli::labels
