#include "search/moves/reachable_anchors.h"

#include <utility>

#include "puzzle/position.h"

namespace neroli {
namespace {

struct PieceRange {
  std::size_t class_index = 0;
  BoardMask shape;
  BoardMask fixed_cells;  // Those that it covers from all of `anchors`.
  BoardMask anchors;
  std::vector<CellIndex> frontier;  // Anchors that are one step away, and were blocked or untested.
};

// Returns true if the range has grown.
bool extend_range(const RuleTable& rules, const BoardMask& blocked_cells, PieceRange& range) {
  bool has_grown = false;
  for (std::vector<CellIndex> stack = std::exchange(range.frontier, {}); !stack.empty();) {
    const CellIndex anchor = stack.back();
    stack.pop_back();
    if (range.anchors[anchor]) continue;
    const BoardMask cells = range.shape << anchor;
    if ((cells & blocked_cells).any()) {
      range.frontier.push_back(anchor);
      continue;
    }
    has_grown = true;
    range.anchors.set(anchor);
    range.fixed_cells &= cells;
    for (const Direction direction : kStepDirections) {
      if (const auto next = rules.take_step(range.class_index, anchor, direction))
        stack.push_back(*next);
    }
  }
  return has_grown;
}

}  // namespace

BoardMask create_shape_mask(const Puzzle& puzzle, const PieceClass& piece_class) {
  BoardMask shape;
  for (const CellOffset offset : piece_class.shape) {
    shape.set((offset.row * puzzle.column_count) + offset.column);
  }
  return shape;
}

std::vector<BoardMask> find_reachable_anchors(const Puzzle& puzzle, const RuleTable& rules) {
  std::vector<PieceRange> ranges;
  BoardMask fixed_cells;
  for (const PieceView& view : list_pieces(puzzle)) {
    const BoardMask shape = create_shape_mask(puzzle, *view.piece_class);
    const CellIndex anchor = view.piece->start_anchor;
    ranges.push_back({view.class_index, shape, shape << anchor, {}, {anchor}});
    fixed_cells |= ranges.back().fixed_cells;
  }
  // Two pieces that block each other can move as a group.
  const bool can_block = !rules.uses_rule(kGroupRules);
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (PieceRange& range : ranges) {
      fixed_cells ^= range.fixed_cells;
      has_grown |= extend_range(rules, can_block ? fixed_cells : BoardMask(), range);
      fixed_cells ^= range.fixed_cells;
    }
  }
  std::vector<BoardMask> anchors;
  anchors.reserve(ranges.size());
  for (const PieceRange& range : ranges) anchors.push_back(range.anchors);
  return anchors;
}

}  // namespace neroli
