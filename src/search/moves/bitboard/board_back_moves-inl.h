// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_BACK_MOVES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_BACK_MOVES_INL_H
#undef NEROLI_SEARCH_BOARD_BACK_MOVES_INL_H
#else
#define NEROLI_SEARCH_BOARD_BACK_MOVES_INL_H
#endif

#include <hwy/highway.h>

#include <span>

#include "search/moves/board/board_layout.h"
#include "search/moves/board/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Records, for each position of a batch, the first known step back to the previous depth. A step of
// an earlier class that enters none of the cells which that step changes is omitted (docs/keys.md).
template <typename Board>
class BackMoves {
 public:
  explicit BackMoves(std::size_t max_key_count)
      : unchanged_cells_(Board::kWordCount, max_key_count) {}

  void clear_moves() { has_moves_ = false; }
  [[nodiscard]] bool has_moves() const { return has_moves_; }

  // Returns the cells that each position's back move does not change, or an empty board if it has
  // none. Precondition: has_moves().
  [[nodiscard]] ColumnView get_unchanged_cells() const { return unchanged_cells_.get_view(); }

  // The first board of `rows` has `row_count` moves of `board_class`, and is overwritten.
  // `back_rows` are those that lead to the previous depth.
  void record_moves(const BoardClass& board_class, ColumnView rows, std::size_t row_count,
                    const KeyWord* position_indices, std::span<const KeyWord> back_rows,
                    std::size_t key_count) {
    if (back_rows.empty()) return;
    if (board_class.shape.offsets.size() > 1) {
      dispatch_offsets<kMaxFixedShapeSize>(board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
        find_changed_cells(shape, rows, row_count);
      });
    }
    const ColumnView output = unchanged_cells_.get_view();
    if (!has_moves_) {
      has_moves_ = true;
      visit_vectors<4>(key_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        Board::create_empty().store_rows(output, row);
      });
      HWY_UNROLL(4)
      for (const std::size_t row : back_rows) {
        for (std::size_t word = 0, index = position_indices[row]; word < Board::kWordCount;
             ++word) {
          output.get_column(word)[index] = ~rows.get_column(word)[row];
        }
      }
      return;
    }
    HWY_UNROLL(2)
    for (const std::size_t row : back_rows) {
      const std::size_t index = position_indices[row];
      const KeyWord cells = output.words[index] | output.get_column(Board::kWordCount - 1)[index];
      const KeyWord is_first = KeyWord{0} - static_cast<KeyWord>(cells == 0);
      for (std::size_t word = 0; word < Board::kWordCount; ++word) {
        output.get_column(word)[index] |= ~rows.get_column(word)[row] & is_first;
      }
    }
  }

  // Removes, from the horizontal and the vertical edges of each position, the steps that commute
  // with its back move. Precondition: has_moves().
  void remove_commuting_edges(const BoardClass& board_class, ColumnView edges,
                              std::size_t key_count) const {
    dispatch_offsets<kMaxFixedShapeSize>(board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
      remove_unchanged_edges(shape, board_class.vertical.distance, edges, key_count);
    });
  }

 private:
  // Removes the edges at both ends of which `shape` covers only unchanged cells.
  template <typename Shape>
  HWY_NOINLINE void remove_unchanged_edges(const Shape shape, int vertical_distance,
                                           const ColumnView horizontal,
                                           std::size_t key_count) const {
    const ColumnView vertical = Board::skip_boards(horizontal, 1);
    const ColumnView unchanged_cells = get_unchanged_cells();
    visit_vectors(key_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board cells = Board::load_rows(unchanged_cells, row);
      const Board anchors = shape.fit_anchors(cells, cells);
      Board::load_rows(horizontal, row)
          .remove_cells(anchors & (anchors >> 1))
          .store_rows(horizontal, row);
      Board::load_rows(vertical, row)
          .remove_cells(anchors & (anchors >> vertical_distance))
          .store_rows(vertical, row);
    });
  }

  template <typename Shape>
  HWY_NOINLINE static void find_changed_cells(const Shape shape, const ColumnView rows,
                                              std::size_t row_count) {
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      shape.find_changed_cells(Board::load_rows(rows, row)).store_rows(rows, row);
    });
  }

  ColumnArray unchanged_cells_;
  bool has_moves_ = false;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
