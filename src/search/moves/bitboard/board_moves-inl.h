// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_MOVES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_MOVES_INL_H
#undef NEROLI_SEARCH_BOARD_MOVES_INL_H
#else
#define NEROLI_SEARCH_BOARD_MOVES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <vector>

#include "search/moves/board/board_layout.h"
#include "search/moves/board/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// This file has the iterators for expand_rows that enumerate the moves of one class. Their state is
// the first two boards of a row. They replace the first by the row's move: a set of two anchors,
// the source and the destination.
using BoardPair = std::array<WordVector, 2>;

// Single steps. The state is the horizontal and the vertical edges along which a piece can move.
struct StepIterator {
  static constexpr std::size_t kStateColumnCount = 2;

  int vertical_distance;

  HWY_INLINE WordVector advance_state(BoardPair& state, ColumnView rows, std::size_t row) const {
    const auto edge = remove_lowest_bit(state);
    const BoardVector horizontal{edge[0]};
    const BoardVector vertical{edge[1]};
    (horizontal | vertical | (horizontal << 1) | (vertical << vertical_distance))
        .store_rows(rows, row);
    return merge_words(state);
  }
};

// Moves of any length: a flood fill from one piece that advances by one anchor per row. The state
// is the anchors that are reached but not yet returned, and those that fit but are not yet reached.
// The source is the only anchor that is in both boards.
class FloodIterator {
 public:
  static constexpr std::size_t kStateColumnCount = 2;

  HWY_INLINE explicit FloodIterator(const BoardClass& board_class)
      : horizontal_edges_(BoardVector::broadcast_board(board_class.horizontal.edges)),
        vertical_distance_(board_class.vertical.distance) {}

  // Returns those `targets` that are one step from `anchor`. They must be anchors of the class.
  [[nodiscard]] HWY_INLINE BoardVector find_neighbors(const BoardVector& anchor,
                                                      const BoardVector& targets) const {
    return targets & (((anchor & horizontal_edges_) << 1) | ((anchor >> 1) & horizontal_edges_) |
                      (anchor << vertical_distance_) | (anchor >> vertical_distance_));
  }

  HWY_INLINE WordVector advance_state(BoardPair& state, ColumnView rows, std::size_t row) const {
    const BoardVector first{state[0]};
    const BoardVector second{state[1]};
    BoardVector pending = first.remove_cells(second);
    const BoardVector destination = pending.remove_lowest_cell();
    ((first & second) | destination).store_rows(rows, row);
    const BoardVector reached = find_neighbors(destination, second.remove_cells(first));
    state[0] ^= destination.bits ^ reached.bits;
    state[1] ^= reached.bits;
    return (pending | reached).bits;
  }

 private:
  BoardVector horizontal_edges_;
  int vertical_distance_;
};

// Returns the row and the column of the only cell of each board.
HWY_INLINE BoardVector find_cross(const BoardVector& cell, const BoardVector& first_column,
                                  const BoardVector& last_column, int row_stride) {
  const BoardVector lower_cells = cell.find_lower_cells();
  const BoardVector row_end = last_column.remove_cells(lower_cells).remove_lowest_cell();
  const BoardVector earlier_rows = (row_end >> (row_stride - 1)).find_lower_cells();
  // The mask keeps the shift defined in padding rows.
  const WordVector column_index =
      count_bits((lower_cells ^ earlier_rows).bits) & broadcast_word(63);
  return (first_column << column_index) | row_end | (row_end.find_lower_cells() ^ earlier_rows);
}

// Sets the first state of a FloodIterator in each row. Before, the lowest anchor of the first board
// is the row's piece, and the second board is the empty cells. Precondition: if
// `skips_single_steps`, each piece has a longer move.
template <typename Shape>
HWY_NOINLINE void start_floods(const BoardLayout& layout, const BoardClass& board_class,
                               const Shape shape, bool skips_single_steps, const ColumnView rows,
                               std::size_t row_count) {
  const FloodIterator iterator(board_class);
  const BoardVector anchors = BoardVector::broadcast_board(board_class.reachable_anchors);
  const ColumnView second_boards = rows.skip_columns(1);
  const auto start_rows = [&](auto find_targets) NEROLI_INLINE_LAMBDA {
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const BoardVector source = BoardVector::load_rows(rows, row).remove_lowest_cell();
      const BoardVector free_cells =
          BoardVector::load_rows(second_boards, row) | shape.cover_cells(source);
      BoardVector unreached =
          shape.fit_anchors(find_targets(source), free_cells).remove_cells(source);
      BoardVector reached = iterator.find_neighbors(source, unreached);
      if (skips_single_steps) {
        unreached = unreached ^ reached;
        reached = iterator.find_neighbors(reached, unreached);
      }
      (source | reached).store_rows(rows, row);
      (source | (unreached ^ reached)).store_rows(second_boards, row);
    });
  };
  if (layout.metric == Metric::kPiece) {
    start_rows([&](const BoardVector&) NEROLI_INLINE_LAMBDA { return anchors; });
    return;
  }
  // No step joins the row and the column except at the source, so a flood fill within them slides.
  const BoardVector last_column = BoardVector::broadcast_board(layout.last_column);
  const int row_stride = layout.row_stride;
  const BoardVector first_column = last_column >> (row_stride - 1);
  start_rows([&](const BoardVector& source) NEROLI_INLINE_LAMBDA {
    return anchors & find_cross(source, first_column, last_column, row_stride);
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
