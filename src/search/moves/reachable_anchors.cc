#include "search/moves/reachable_anchors.h"

#include <utility>

#include "puzzle/position.h"

namespace neroli {
namespace {

struct PieceRange {
  const PieceClass* piece_class = nullptr;
  BoardMask shape;
  BoardMask fixed_cells;  // Those that it covers from all of `anchors`.
  BoardMask anchors;
  std::vector<CellIndex> frontier;  // Anchors that are one step away, and were blocked or untested.
};

// Returns true if the range has grown.
bool extend_range(const Puzzle& puzzle, const BoardMask& blocked_cells, PieceRange& range) {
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
    for (const CellOffset step : kStepOffsets) {
      if (const auto next = step_anchor(puzzle, *range.piece_class, anchor, step))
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

std::vector<BoardMask> find_reachable_anchors(const Puzzle& puzzle) {
  std::vector<PieceRange> ranges;
  BoardMask fixed_cells;
  for (const PieceView& view : list_pieces(puzzle)) {
    const BoardMask shape = create_shape_mask(puzzle, *view.piece_class);
    const CellIndex anchor = view.piece->start_anchor;
    ranges.push_back({view.piece_class, shape, shape << anchor, {}, {anchor}});
    fixed_cells |= ranges.back().fixed_cells;
  }
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (PieceRange& range : ranges) {
      fixed_cells ^= range.fixed_cells;
      has_grown |= extend_range(puzzle, fixed_cells, range);
      fixed_cells ^= range.fixed_cells;
    }
  }
  std::vector<BoardMask> anchors;
  anchors.reserve(ranges.size());
  for (const PieceRange& range : ranges) anchors.push_back(range.anchors);
  return anchors;
}

}  // namespace neroli
