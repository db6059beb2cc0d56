#include "search/moves/lane/confined_piece.h"

#include <algorithm>
#include <utility>

#include "puzzle/cell_grid.h"

namespace neroli {
namespace {

bool is_confined_to_lane(const PieceClass& piece_class) {
  if (piece_class.moves_horizontally == piece_class.moves_vertically) return false;
  return piece_class.moves_horizontally ? is_horizontal_line(piece_class.shape)
                                        : is_vertical_line(piece_class.shape);
}

// Returns the piece with its start as its only anchor.
ConfinedPiece place_piece(const Puzzle& puzzle, std::size_t class_index, int start_anchor) {
  const PieceClass& piece_class = puzzle.classes[class_index];
  const bool is_horizontal = piece_class.moves_horizontally;
  const int row = start_anchor / puzzle.column_count;
  const int column = start_anchor % puzzle.column_count;
  const int stride = is_horizontal ? 1 : puzzle.column_count;
  const int first_cell = is_horizontal ? start_anchor - column : column;
  return {.piece = {.class_index = class_index,
                    .lane = is_horizontal ? row : puzzle.row_count + column,
                    .length = static_cast<int>(piece_class.shape.size()),
                    .cell_stride = stride},
          .first_lane_cell = first_cell,
          .start_anchor = start_anchor,
          .first_anchor = start_anchor,
          .last_anchor = start_anchor};
}

// Widens the intervals until they contain every reachable anchor. A step out of an interval is
// ruled out only if some piece blocks it from all anchors of its own, so gridlocked pieces get no
// key bits. Precondition: `pieces` is sorted by lane and anchor.
void widen_intervals(const Puzzle& puzzle, const RuleTable& rules,
                     std::vector<ConfinedPiece>& pieces) {
  for (bool is_changed = true; is_changed;) {
    is_changed = false;
    std::vector<bool> is_always_covered(puzzle.terrain.size());
    for (const ConfinedPiece& confined : pieces) {
      for (int cell = confined.last_anchor; cell < confined.first_anchor + confined.get_extent();
           cell += confined.piece.cell_stride) {
        is_always_covered[cell] = true;
      }
    }
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      ConfinedPiece& confined = pieces[index];
      const bool is_horizontal = confined.piece.lane < puzzle.row_count;
      const auto can_enter = [&](int cell, int anchor, Direction direction) {
        return rules.take_step(confined.piece.class_index, anchor, direction) &&
               !is_always_covered[cell];
      };
      const auto is_in_lane = [&](std::size_t other_index) {
        return other_index < pieces.size() && pieces[other_index].piece.lane == confined.piece.lane;
      };
      const int stride = confined.piece.cell_stride;
      const int lower_cell = confined.first_anchor - stride;
      if (can_enter(lower_cell, confined.first_anchor, is_horizontal ? kLeft : kUp) &&
          (!is_in_lane(index - 1) ||
           pieces[index - 1].first_anchor + pieces[index - 1].get_extent() <= lower_cell)) {
        confined.first_anchor -= stride;
        is_changed = true;
      }
      const int upper_cell = confined.last_anchor + confined.get_extent();
      if (can_enter(upper_cell, confined.last_anchor, is_horizontal ? kRight : kDown) &&
          (!is_in_lane(index + 1) || upper_cell < pieces[index + 1].last_anchor)) {
        confined.last_anchor += stride;
        is_changed = true;
      }
    }
  }
}

}  // namespace

std::vector<ConfinedPiece> list_confined_pieces(const Puzzle& puzzle, const RuleTable& rules) {
  if (!std::ranges::all_of(puzzle.classes, is_confined_to_lane)) return {};
  std::vector<ConfinedPiece> pieces;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    for (const Piece& piece : puzzle.classes[index].pieces) {
      pieces.push_back(place_piece(puzzle, index, piece.start_anchor));
    }
  }
  std::ranges::sort(pieces, {}, [](const ConfinedPiece& confined) {
    return std::pair(confined.piece.lane, confined.first_anchor);
  });
  widen_intervals(puzzle, rules, pieces);
  return pieces;
}

}  // namespace neroli
