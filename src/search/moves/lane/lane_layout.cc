#include "search/moves/lane/lane_layout.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <map>
#include <tuple>

#include "search/moves/lane/confined_piece.h"

namespace neroli {
namespace {

// The anchors of a group's pieces.
using State = std::vector<int>;

// Returns each of `states` with each stop of `next` that is `min_distance` or more past its end.
std::vector<State> extend_states(const RuleTable& rules, const std::vector<State>& states,
                                 const ConfinedPiece& next, int min_distance) {
  std::vector<State> extended_states;
  for (const State& state : states) {
    const int first = std::max(next.first_anchor, state.empty() ? 0 : state.back() + min_distance);
    for (int anchor = first; anchor <= next.last_anchor; anchor += next.piece.cell_stride) {
      if (rules.is_stop(next.piece.class_index, anchor))
        extended_states.emplace_back(state).push_back(anchor);
    }
  }
  return extended_states;
}

// Removes as many pieces from the front of `pieces` as fit in one group: none if the first does
// not.
LaneGroup take_group(const RuleTable& rules, std::span<const ConfinedPiece>& pieces) {
  std::vector<State> states{{}};
  std::size_t count = 0;
  for (; count < pieces.size() && pieces[count].piece.lane == pieces[0].piece.lane; ++count) {
    std::vector<State> extended_states = extend_states(
        rules, states, pieces[count], count == 0 ? 0 : pieces[count - 1].get_extent());
    if (extended_states.size() > kMaxStateCount) break;
    states = std::move(extended_states);
  }
  LaneGroup group;
  group.state_count = states.size();
  for (std::size_t index = 0; index < count; ++index) {
    LanePiece& piece = group.pieces.emplace_back(pieces[index].piece);
    for (std::size_t state = 0; state < states.size(); ++state) {
      piece.anchors[state] = static_cast<CellIndex>(states[state][index]);
    }
  }
  pieces = pieces.subspan(count);
  return group;
}

void add_state(StateSetTable& table, std::size_t state, std::size_t added_state) {
  table[added_state / 8].bytes[state] |= 1U << (added_state % 8);
}

// Returns the piece whose move leads from one state to the other, if there is such a move.
const LanePiece* find_moved_piece(const LaneGroup& group, std::size_t source,
                                  std::size_t destination, Metric metric) {
  const auto is_moved = [&](const LanePiece& piece) {
    return piece.anchors[source] != piece.anchors[destination];
  };
  if (std::ranges::count_if(group.pieces, is_moved) != 1) return nullptr;
  const LanePiece& piece = *std::ranges::find_if(group.pieces, is_moved);
  const int distance = std::abs(piece.anchors[source] - piece.anchors[destination]);
  return metric == Metric::kStep && distance != piece.cell_stride ? nullptr : &piece;
}

// Fills `moves`, and lists every cell that the group can cover or pass, with its CellIndex as the
// index.
void build_tables(LaneGroup& group, Metric metric) {
  std::map<int, SharedCell> cells;
  for (std::size_t source = 0; source < group.state_count; ++source) {
    for (const LanePiece& piece : group.pieces) {
      for (int offset = 0; offset < piece.length; ++offset) {
        cells[piece.anchors[source] + (offset * piece.cell_stride)].is_covered.bytes[source] = 0xFF;
      }
    }
    for (std::size_t destination = 0; destination < group.state_count; ++destination) {
      const LanePiece* piece = find_moved_piece(group, source, destination, metric);
      if (piece == nullptr) continue;
      add_state(group.moves, source, destination);
      const auto [low, high] = std::minmax(piece->anchors[source], piece->anchors[destination]);
      const int lead = low == piece->anchors[source] ? piece->length * piece->cell_stride : 0;
      for (int cell = low + lead; cell < high + lead; cell += piece->cell_stride) {
        add_state(cells[cell].entering_moves, source, destination);
      }
    }
  }
  for (const auto& [cell, shared_cell] : cells) {
    group.shared_cells.emplace_back(shared_cell).index = cell;
  }
}

// Precondition: the groups' cells are as build_tables left them.
LaneGoal convert_goal(const Goal& goal, const std::vector<LaneGroup>& groups) {
  LaneGoal clauses(goal.placements.size());
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const LaneGroup& group = groups[group_index];
    for (std::size_t index = 0; index < goal.placements.size(); ++index) {
      const GoalPlacement& placement = goal.placements[index];
      for (const LanePiece& piece : group.pieces) {
        if (piece.class_index != placement.class_index) continue;
        StateTable& table = clauses[index].emplace_back(group_index).table;
        for (std::size_t state = 0; state < group.state_count; ++state) {
          if (std::ranges::count(placement.anchors, piece.anchors[state]) > 0) {
            table.bytes[state] = 0xFF;
          }
        }
      }
    }
    for (const SharedCell& cell : group.shared_cells) {
      if (std::ranges::count(goal.empty_cells, cell.index) == 0) continue;
      StateTable is_empty = cell.is_covered;
      for (std::uint8_t& byte : is_empty.bytes) byte = ~byte;
      clauses.push_back({{group_index, is_empty}});
    }
  }
  return clauses;
}

// Drops the cells that only one group can cover, and numbers the others consecutively.
void number_shared_cells(LaneLayout& layout, std::size_t cell_count) {
  std::vector<int> group_counts(cell_count);
  for (LaneGroup& group : layout.groups) {
    for (SharedCell& cell : group.shared_cells)
      cell.is_in_earlier_group = group_counts[cell.index]++ > 0;
  }
  std::vector<std::size_t> indices(cell_count);
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    if (group_counts[cell] > 1) indices[cell] = layout.shared_cell_count++;
  }
  for (LaneGroup& group : layout.groups) {
    std::erase_if(group.shared_cells,
                  [&](const SharedCell& cell) { return group_counts[cell.index] == 1; });
    for (SharedCell& cell : group.shared_cells) cell.index = indices[cell.index];
  }
}

void index_pieces(LaneLayout& layout) {
  for (std::size_t group = 0; group < layout.groups.size(); ++group) {
    for (std::size_t piece = 0; piece < layout.groups[group].pieces.size(); ++piece) {
      layout.pieces_by_lane.emplace_back(group, piece);
    }
  }
  // The groups, and the pieces of each, are in lane order.
  std::ranges::sort(layout.pieces_by_lane, {}, [&](const auto& indices) {
    const LanePiece& piece = layout.groups[indices.first].pieces[indices.second];
    return std::tuple(piece.class_index, piece.lane, indices);
  });
}

void assign_fields(LaneLayout& layout, int word_bit_limit) {
  std::vector<int> widths;
  widths.reserve(layout.groups.size());
  for (const LaneGroup& group : layout.groups) {
    widths.push_back(static_cast<int>(std::bit_width(group.state_count - 1)));
  }
  const KeyPacking packing = pack_fields(widths, word_bit_limit);
  layout.key_word_count = packing.word_count;
  layout.prefix_hash = packing.prefix_hash;
  for (std::size_t index = 0; index < widths.size(); ++index) {
    layout.groups[index].field = packing.fields[index];
  }
}

}  // namespace

std::optional<LaneLayout> plan_lane_layout(const Puzzle& puzzle, const RuleTable& rules,
                                           int word_bit_limit) {
  if (!rules.is_supported_by(kLaneGeneratorRules)) return std::nullopt;
  const std::vector<ConfinedPiece> pieces = list_confined_pieces(puzzle, rules);
  if (pieces.empty()) return std::nullopt;
  LaneLayout layout;
  layout.column_count = puzzle.column_count;
  for (const PieceClass& piece_class : puzzle.classes) {
    layout.class_piece_counts.push_back(piece_class.pieces.size());
  }
  for (std::span<const ConfinedPiece> remaining_pieces = pieces; !remaining_pieces.empty();) {
    LaneGroup& group = layout.groups.emplace_back(take_group(rules, remaining_pieces));
    if (group.pieces.empty()) return std::nullopt;
    build_tables(group, puzzle.metric);
  }
  layout.goal_tree = create_goal_tree(puzzle.goals);
  for (const Goal& goal : layout.goal_tree.conditions) {
    layout.goal_conditions.push_back(convert_goal(goal, layout.groups));
  }
  number_shared_cells(layout, puzzle.row_count * puzzle.column_count);
  index_pieces(layout);
  assign_fields(layout, word_bit_limit);
  return layout;
}

}  // namespace neroli
