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
template <typename Board>
using BoardPair = std::array<WordVector, 2 * Board::kWordCount>;

template <typename Board>
HWY_INLINE Board get_board(const BoardPair<Board>& boards, std::size_t index) {
  return Board::generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
    return boards[(index * Board::kWordCount) + word];
  });
}

// Single steps. The state is the horizontal and the vertical edges along which a piece can move.
template <typename Board>
struct StepIterator {
  static constexpr std::size_t kStateColumnCount = 2 * Board::kWordCount;

  int vertical_distance;

  HWY_INLINE WordVector advance_state(BoardPair<Board>& state, ColumnView rows,
                                      std::size_t row) const {
    const auto edge = remove_lowest_bit(state);
    const Board horizontal = get_board<Board>(edge, 0);
    const Board vertical = get_board<Board>(edge, 1);
    (horizontal | vertical | (horizontal << 1) | (vertical << vertical_distance))
        .store_rows(rows, row);
    return merge_words(state);
  }
};

// Moves of any length: a flood fill from one piece that advances by one anchor per row. The state
// is the anchors that are reached but not yet returned, and those that fit but are not yet reached.
// The source is the only anchor that is in both boards.
template <typename Board>
class FloodIterator {
 public:
  static constexpr std::size_t kStateColumnCount = 2 * Board::kWordCount;

  HWY_INLINE explicit FloodIterator(const BoardClass& board_class)
      : horizontal_edges_(Board::broadcast_board(board_class.horizontal.edges)),
        vertical_edges_(Board::broadcast_board(board_class.vertical.edges)),
        vertical_distance_(board_class.vertical.distance) {}

  // Returns those `targets` that are one step from `anchor`. They must be anchors of the class.
  [[nodiscard]] HWY_INLINE Board find_neighbors(const Board& anchor, const Board& targets) const {
    return targets & (((anchor & horizontal_edges_) << 1) | ((anchor >> 1) & horizontal_edges_) |
                      ((anchor & vertical_edges_) << vertical_distance_) |
                      ((anchor >> vertical_distance_) & vertical_edges_));
  }

  HWY_INLINE WordVector advance_state(BoardPair<Board>& state, ColumnView rows,
                                      std::size_t row) const {
    const Board first = get_board<Board>(state, 0);
    const Board second = get_board<Board>(state, 1);
    Board pending = first.remove_cells(second);
    const Board destination = pending.remove_lowest_cell();
    ((first & second) | destination).store_rows(rows, row);
    const Board reached = find_neighbors(destination, second.remove_cells(first));
    HWY_UNROLL(2)
    for (std::size_t word = 0; word < Board::kWordCount; ++word) {
      state[word] ^= destination.words[word] ^ reached.words[word];
      state[Board::kWordCount + word] ^= reached.words[word];
    }
    return merge_words((pending | reached).words);
  }

 private:
  Board horizontal_edges_;
  Board vertical_edges_;
  int vertical_distance_;
};

// Removes the rows whose move ends on a non-stop anchor, and returns the number of the others.
template <typename Board>
HWY_NOINLINE std::size_t remove_non_stop_moves(const BoardClass& board_class, const ColumnView rows,
                                               std::size_t column_count, std::size_t row_count) {
  const Board non_stop_anchors = Board::broadcast_board(board_class.non_stop_anchors);
  std::size_t kept_count = 0;
  for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
    const LaneSelection selection(
        hn::And((Board::load_rows(rows, row) & non_stop_anchors).is_empty(),
                hn::FirstN(kWordTag, row_count - row)));
    for (std::size_t index = 0; index < column_count; ++index) {
      KeyWord* const column = rows.get_column(index);
      selection.store_lanes(load_words(column + row), column + kept_count);
    }
    kept_count += selection.get_count();
  }
  return kept_count;
}

// Returns the row and the column of the only cell of each board.
template <typename Board>
HWY_INLINE Board find_cross(const Board& cell, const Board& first_column, const Board& last_column,
                            int row_stride) {
  const Board lower_cells = cell.find_lower_cells();
  const Board row_end = last_column.remove_cells(lower_cells).remove_lowest_cell();
  const Board earlier_rows = (row_end >> (row_stride - 1)).find_lower_cells();
  // The cells of one row have distinct bits modulo 64. The mask keeps the shift defined in padding
  // rows.
  const WordVector column_index =
      count_bits(merge_words((lower_cells ^ earlier_rows).words)) & broadcast_word(63);
  return (first_column << column_index) | row_end | (row_end.find_lower_cells() ^ earlier_rows);
}

// Sets the first state of a FloodIterator in each row. Before, the lowest anchor of the first board
// is the row's piece, and the second board is the empty cells. Precondition: if
// `skips_single_steps`, each piece has a longer move.
template <typename Board, typename Shape>
HWY_NOINLINE void start_floods(const BoardLayout& layout, const BoardClass& board_class,
                               const Shape shape, bool skips_single_steps, const ColumnView rows,
                               std::size_t row_count) {
  const FloodIterator<Board> iterator(board_class);
  const Board anchors = Board::broadcast_board(board_class.reachable_anchors);
  const ColumnView second_boards = Board::skip_boards(rows, 1);
  const auto start_rows = [&](auto find_targets) NEROLI_INLINE_LAMBDA {
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board source = Board::load_rows(rows, row).remove_lowest_cell();
      const Board free_cells = Board::load_rows(second_boards, row) | shape.cover_cells(source);
      Board unreached = shape.fit_anchors(find_targets(source), free_cells).remove_cells(source);
      Board reached = iterator.find_neighbors(source, unreached);
      if (skips_single_steps) {
        unreached = unreached ^ reached;
        reached = iterator.find_neighbors(reached, unreached);
      }
      (source | reached).store_rows(rows, row);
      (source | (unreached ^ reached)).store_rows(second_boards, row);
    });
  };
  if (layout.metric == Metric::kPiece) {
    start_rows([&](const Board&) NEROLI_INLINE_LAMBDA { return anchors; });
    return;
  }
  // No step joins the row and the column except at the source, so a flood fill within them slides.
  const Board last_column = Board::broadcast_board(layout.last_column);
  const int row_stride = layout.row_stride;
  const Board first_column = last_column >> (row_stride - 1);
  start_rows([&](const Board& source) NEROLI_INLINE_LAMBDA {
    return anchors & find_cross(source, first_column, last_column, row_stride);
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
