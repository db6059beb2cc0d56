#include "search/bounds/abstract_board.h"

#include <utility>

#include "puzzle/position.h"

namespace neroli {
namespace {

// Returns, ascending, the anchors that the pieces of a class can pass on an empty board.
std::vector<CellIndex> list_passable_anchors(const AbstractBoard& board, std::size_t class_index) {
  std::vector<bool> is_visited(board.rules.get_cell_count());
  std::vector<CellIndex> anchors;
  const auto visit_anchor = [&](CellIndex anchor) {
    if (!is_visited[anchor]) anchors.push_back(anchor);
    is_visited[anchor] = true;
  };
  for (const Piece& piece : board.puzzle.classes[class_index].pieces)
    visit_anchor(piece.start_anchor);
  for (std::size_t index = 0; index < anchors.size(); ++index) {  // NOLINT(modernize-loop-convert)
    for (const Direction direction : kStepDirections) {
      if (const auto next = board.rules.take_step(class_index, anchors[index], direction))
        visit_anchor(*next);
    }
  }
  std::ranges::sort(anchors);
  return anchors;
}

bool are_moves_equal(const RuleTable& rules, std::size_t left_class, std::size_t right_class,
                     std::span<const CellIndex> anchors) {
  const auto is_anchor_equal = [&](CellIndex anchor) {
    return rules.is_stop(left_class, anchor) == rules.is_stop(right_class, anchor) &&
           std::ranges::all_of(kStepDirections, [&](Direction direction) {
             return rules.take_step(left_class, anchor, direction) ==
                    rules.take_step(right_class, anchor, direction);
           });
  };
  return rules.get_cell_offsets(left_class) == rules.get_cell_offsets(right_class) &&
         std::ranges::all_of(anchors, is_anchor_equal);
}

// Returns the index of the class's kind, which it adds if necessary.
std::size_t assign_kind(AbstractBoard& board, std::size_t class_index) {
  const std::vector<CellIndex> anchors = list_passable_anchors(board, class_index);
  PieceKind kind{class_index, {}, std::vector<Slot>(board.rules.get_cell_count(), kNoSlot)};
  for (const CellIndex anchor : anchors) {
    if (!board.rules.is_stop(class_index, anchor)) continue;
    kind.slot_by_anchor[anchor] = static_cast<Slot>(kind.anchors.size());
    kind.anchors.push_back(anchor);
  }
  for (std::size_t index = 0; index < board.kinds.size(); ++index) {
    const PieceKind& other = board.kinds[index];
    if (other.anchors == kind.anchors &&
        are_moves_equal(board.rules, other.class_index, class_index, anchors))
      return index;
  }
  board.kinds.push_back(std::move(kind));
  return board.kinds.size() - 1;
}

}  // namespace

bool can_build_tables(const Puzzle& puzzle, const RuleTable& rules) {
  constexpr std::size_t kMaxGoalCount = 256;
  return rules.is_supported_by(kAbstractBoardRules) && !puzzle.goals.empty() &&
         puzzle.goals.size() <= kMaxGoalCount && !puzzle.classes.empty();
}

AbstractBoard::AbstractBoard(const Puzzle& source_puzzle, RuleTable source_rules)
    : puzzle(source_puzzle),
      rules(std::move(source_rules)),
      empty_cell_count(count_empty_cells(puzzle)),
      neighbors(puzzle.terrain.size()),
      is_class_named(puzzle.classes.size()) {
  const auto join_cells = [&](CellIndex cell, int earlier_cell) {
    if (puzzle.terrain[earlier_cell] == Terrain::kWall) return;
    neighbors[cell].push_back(static_cast<CellIndex>(earlier_cell));
    neighbors[earlier_cell].push_back(cell);
  };
  for (std::size_t index = 0; index < puzzle.terrain.size(); ++index) {
    if (puzzle.terrain[index] == Terrain::kWall) continue;
    const CellIndex cell = floor_cells.emplace_back(index);
    if (cell % puzzle.column_count > 0) join_cells(cell, cell - 1);
    if (cell >= puzzle.column_count) join_cells(cell, cell - puzzle.column_count);
  }
  std::size_t piece_index = 0;
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    kind_indices.push_back(assign_kind(*this, class_index));
    first_piece_indices.push_back(piece_index);
    piece_index += count_pieces(class_index);
  }
  for (const Goal& goal : puzzle.goals) {
    for (const GoalPlacement& placement : goal.placements)
      is_class_named[placement.class_index] = true;
  }
}

std::span<const Slot> DestinationFinder::find_destinations(
    std::size_t kind_index, CellIndex origin, std::span<const std::uint8_t> is_blocked) {
  const RuleTable& rules = board_.rules;
  const PieceKind& kind = board_.kinds[kind_index];
  const std::vector<int>& offsets = rules.get_cell_offsets(kind.class_index);
  // On n anchors, a shape of k cells covers at least n + k - 1 cells, so a shortest path has at
  // most one step per empty cell.
  const std::size_t max_step_count =
      std::min(board_.empty_cell_count, rules.get_metric() == Metric::kStep ? 1 : SIZE_MAX);
  destinations_.clear();
  queue_.assign(1, {.anchor = origin});
  is_visited_[origin] = 1;
  for (std::size_t index = 0; index < queue_.size(); ++index) {
    const PathEnd end = queue_[index];
    if (end.step_count >= max_step_count) break;
    for (const Direction direction : kStepDirections) {
      if (((end.next_directions >> direction) & 1) == 0) continue;
      const auto anchor = rules.take_step(kind.class_index, end.anchor, direction);
      if (!anchor || is_visited_[*anchor] != 0 ||
          std::ranges::any_of(offsets, [&](int offset) { return is_blocked[*anchor + offset]; }))
        continue;
      is_visited_[*anchor] = 1;
      queue_.push_back({*anchor, static_cast<std::uint16_t>(end.step_count + 1),
                        get_next_directions(rules.get_metric(), direction)});
      const Slot slot = kind.slot_by_anchor[*anchor];
      if (slot != kNoSlot) destinations_.push_back(slot);
    }
  }
  for (const PathEnd& end : queue_) is_visited_[end.anchor] = 0;
  return destinations_;
}

}  // namespace neroli
