#include "search/moves/group/group_tables.h"

#include <algorithm>

#include "puzzle/position.h"

namespace neroli {
namespace {

void assign_key_bits(const BoardClass& board_class, GroupTables::Class& table) {
  const auto assign_value = [&](std::size_t rank, const KeyField& field, KeyWord value) {
    GroupTables::Anchor& anchor = table.anchors[table.cell_by_rank[rank]];
    anchor.key_bits = value << field.shift;
    anchor.word_index = static_cast<std::uint16_t>(field.word_index);
  };
  std::size_t rank = 0;
  for (const BitmapField& bitmap : board_class.bitmap_fields) {
    for (std::size_t bit = 0, count = bitmap.cells.count_bits(); bit < count; ++bit)
      assign_value(rank++, bitmap.field, KeyWord{1} << bit);
  }
  if (board_class.rank_fields.size() != 1) return;
  for (; rank < table.cell_by_rank.size(); ++rank)
    assign_value(rank, board_class.rank_fields.front(), rank);
}

void assign_anchors(const RuleTable& rules, const BoardLayout& layout,
                    const BoardClass& board_class, GroupTables::Class& table) {
  const std::size_t class_index = get_puzzle_class(rules, board_class);
  table.anchors.resize(rules.get_cell_count());
  for (const CellIndex cell : list_reachable_anchors(layout, board_class)) {
    GroupTables::Anchor& anchor = table.anchors[cell];
    anchor.rank = static_cast<std::uint16_t>(table.cell_by_rank.size());
    anchor.is_stop = rules.is_stop(class_index, cell);
    for (const Direction direction : kStepDirections) {
      if (rules.take_step(class_index, cell, direction)) anchor.steps |= 1U << direction;
    }
    if (anchor.is_stop) table.cell_by_rank.push_back(cell);
  }
}

GroupTables::GoalTest create_goal_test(const RuleTable& rules, const BoardLayout& layout,
                                       const GroupTables& tables, const Goal& goal) {
  GroupTables::GoalTest test;
  test.empty_zones.resize(tables.zones.get_word_count());
  for (const CellIndex cell : goal.empty_cells) tables.zones.add_cell(cell, test.empty_zones);
  for (const GoalPlacement& placement : goal.placements) {
    auto& [pieces, anchors, field, class_index] = test.placements.emplace_back();
    for (const CellIndex anchor : placement.anchors) anchors.set(anchor);
    for (std::size_t index = 0; index < layout.classes.size(); ++index) {
      if (get_puzzle_class(rules, layout.classes[index]) != placement.class_index) continue;
      const auto [first_index, count] = tables.classes[index].pieces;
      for (std::size_t offset = 0; offset < count; ++offset) pieces.push_back(first_index + offset);
      class_index = index;
    }
    if (pieces.size() != 1) continue;
    const KeyField& rank_field = layout.classes[class_index].rank_fields.front();
    if (layout.key_word_count == 1 || rank_field.word_index + 1 < layout.key_word_count)
      field = rank_field;
  }
  return test;
}

}  // namespace

GroupTables::GroupTables(const Puzzle& puzzle, const RuleTable& rules, const BoardLayout& layout)
    : zones(rules, layout),
      entering_zones(zones.map_entering_zones(rules)),
      is_push(rules.uses_rule(kPushRule)) {
  // A group has at most one destination per empty cell.
  const Metric metric = layout.count_empty_cells() == 1 ? Metric::kStep : rules.get_metric();
  for (const Direction direction : kStepDirections) {
    step_distances[direction] = rules.get_step_distance(direction);
    next_directions[direction] = get_next_directions(metric, direction);
  }
  std::size_t piece_count = 0;
  for (const BoardClass& board_class : layout.classes) {
    const std::size_t class_index = get_puzzle_class(rules, board_class);
    Class& table = classes.emplace_back();
    table.pieces = {piece_count, board_class.piece_indices.size()};
    piece_count += table.pieces.count;
    table.has_sorted_list = board_class.rank_fields.size() > 1;
    assign_anchors(rules, layout, board_class, table);
    assign_key_bits(board_class, table);
    const auto first_alike = std::ranges::find_if(layout.classes, [&](const BoardClass& other) {
      return other.shape.offsets == board_class.shape.offsets &&
             other.reachable_anchors == board_class.reachable_anchors;
    });
    table.covered_zones = classes[first_alike - layout.classes.begin()].covered_zones;
    if (table.covered_zones == nullptr) {
      table.covered_zones = std::make_shared<const std::vector<std::uint64_t>>(
          zones.map_offsets(layout, board_class, rules.get_cell_offsets(class_index)));
    }
    if (const std::vector<int>& pocket = rules.get_pocket_offsets(class_index); !pocket.empty())
      table.pocket_zones = zones.map_offsets(layout, board_class, pocket);
  }
  for (const Goal& goal : puzzle.goals)
    goals.push_back(create_goal_test(rules, layout, *this, goal));
}

}  // namespace neroli
