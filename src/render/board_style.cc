#include "render/board_style.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "puzzle/position.h"

namespace neroli {
namespace {

constexpr Color kTargetColor = 0xf0705a;
constexpr std::array<Color, 8> kShapeColors = {0xd4bea2, 0x9cc3e4, 0xf0cd78, 0xa8d3a1,
                                               0x90d2cc, 0xcfd787, 0xc7b4e3, 0xb9c0cd};
// No piece in a carrier's pocket may look like a part of it.
constexpr std::array<Color, 4> kCarrierColors = {0xe9a9cf, 0x7fa3b8, 0xb3a55c, 0x9a8fe0};

}  // namespace

std::set<std::size_t> collect_named_classes(const Puzzle& puzzle) {
  std::set<std::size_t> named_classes;
  for (const Goal& goal : puzzle.goals) {
    for (const GoalPlacement& placement : goal.placements) {
      named_classes.insert(placement.class_index);
    }
  }
  return named_classes;
}

ShapeExtent measure_shape_extent(const std::vector<CellOffset>& shape) {
  const auto [left, right] = std::ranges::minmax(shape, {}, &CellOffset::column);
  const int row_count = shape.back().row + 1;
  const int column_count = right.column - left.column + 1;
  return {row_count, column_count, row_count * column_count - static_cast<int>(shape.size())};
}

std::optional<std::size_t> find_target_class(const Puzzle& puzzle) {
  const std::set<std::size_t> named_classes = collect_named_classes(puzzle);
  return named_classes.size() == 1 ? std::optional(*named_classes.begin()) : std::nullopt;
}

std::vector<std::size_t> list_masked_classes(const Puzzle& puzzle) {
  const std::set<std::size_t> named_classes = collect_named_classes(puzzle);
  std::vector<std::size_t> class_indices;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    const auto is_default = [&](Terrain terrain, bool is_allowed) {
      return is_allowed || terrain == Terrain::kWall ||
             (terrain == Terrain::kGate && !named_classes.contains(index));
    };
    const std::vector<bool>& mask = puzzle.classes[index].is_cell_allowed;
    if (!std::equal(puzzle.terrain.begin(), puzzle.terrain.end(), mask.begin(), is_default))
      class_indices.push_back(index);
  }
  return class_indices;
}

std::vector<std::size_t> list_classes_with_stops(const Puzzle& puzzle) {
  std::vector<std::size_t> class_indices;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    if (!puzzle.classes[index].is_stop.empty()) class_indices.push_back(index);
  }
  return class_indices;
}

std::vector<Color> choose_class_colors(const Puzzle& puzzle) {
  const std::optional<std::size_t> target_index = find_target_class(puzzle);
  std::vector<Color> colors;
  std::map<std::vector<CellOffset>, int> class_counts;  // Classes of one shape differ in color.
  std::size_t carrier_count = 0;
  for (const PieceClass& piece_class : puzzle.classes) {
    if (target_index == colors.size()) {
      colors.push_back(kTargetColor);
      continue;
    }
    const ShapeExtent extent = measure_shape_extent(piece_class.shape);
    if (puzzle.can_carry && extent.uncovered_cell_count > 0) {
      colors.push_back(kCarrierColors.at(carrier_count++ % kCarrierColors.size()));
      continue;
    }
    const int color_index = 3 * (extent.row_count - 1) + (extent.column_count - 1) +
                            extent.uncovered_cell_count + class_counts[piece_class.shape]++;
    colors.push_back(kShapeColors.at(color_index % kShapeColors.size()));
  }
  return colors;
}

bool has_single_placement_goal(const Puzzle& puzzle) {
  return puzzle.goals.size() == 1 && puzzle.goals[0].placements.size() == 1 &&
         puzzle.goals[0].empty_cells.empty();
}

std::vector<BoardExit> find_board_exits(const Puzzle& puzzle) {
  if (puzzle.kind != PuzzleKind::kParking || !has_single_placement_goal(puzzle)) return {};
  const GoalPlacement& placement = puzzle.goals[0].placements[0];
  const PieceClass& target = puzzle.classes[placement.class_index];
  const bool is_horizontal = target.moves_horizontally;
  const int lane_length = is_horizontal ? puzzle.column_count : puzzle.row_count;
  const auto get_lane_offset = [&](CellIndex cell) {
    return is_horizontal ? cell % puzzle.column_count : cell / puzzle.column_count;
  };
  std::vector<BoardExit> exits;
  for (const CellIndex anchor : placement.anchors) {
    const CellIndex last_cell = get_covered_cells(puzzle, target, anchor).back();
    const bool touches_start = get_lane_offset(anchor) == 0;
    const bool touches_end = get_lane_offset(last_cell) == lane_length - 1;
    if (touches_end && !touches_start) {
      exits.push_back({last_cell, is_horizontal ? Edge::kRight : Edge::kBottom});
    } else if (touches_start && !touches_end) {
      exits.push_back({anchor, is_horizontal ? Edge::kLeft : Edge::kTop});
    }
  }
  return exits;
}

}  // namespace neroli
