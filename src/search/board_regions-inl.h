// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_REGIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_REGIONS_INL_H
#undef NEROLI_SEARCH_BOARD_REGIONS_INL_H
#else
#define NEROLI_SEARCH_BOARD_REGIONS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <span>

#include "search/board_layout.h"
#include "search/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Omits commuting moves in the `slide` and `piece` metrics. A move of a rectangle enters only one
// connected region of empty cells. Once such a move leads back to the previous depth, the
// rectangles of the earlier classes may enter only its region (docs/keys.md).
template <std::size_t kWordCount>
class BackRegions {
 public:
  BackRegions(const BoardLayout& layout, ColumnView empty_cells, std::size_t max_key_count)
      : row_stride_(layout.row_stride),
        empty_cells_(empty_cells),
        open_cells_(empty_cells),
        boards_(2 * kWordCount, max_key_count + kRowMultiple) {
    const ColumnView moves = get_moves();
    std::fill(moves.words, moves.get_column(kWordCount), 0);
  }

  void clear_moves() { open_cells_ = empty_cells_; }

  // Returns the empty cells that the pieces of `board_class` may enter in each position.
  [[nodiscard]] ColumnView get_open_cells(const BoardClass& board_class) const {
    return board_class.is_rectangle ? open_cells_ : empty_cells_;
  }

  // The first board of `rows` has moves of `board_class`. `back_rows` are those that lead to the
  // previous depth.
  void record_moves(const BoardClass& board_class, ColumnView rows, const KeyWord* position_indices,
                    std::span<const KeyWord> back_rows, std::size_t key_count) {
    if (back_rows.empty() || !board_class.is_rectangle) return;
    const ColumnView moves = get_moves();
    HWY_UNROLL(4)
    for (const std::size_t row : back_rows) {
      for (std::size_t word = 0; word < kWordCount; ++word) {
        moves.get_column(word)[position_indices[row]] = rows.get_column(word)[row];
      }
    }
    dispatch_offsets<kWordCount, kMaxFixedShapeSize>(
        board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
          close_other_regions(shape, hwy::RoundUpTo(key_count, kRowMultiple));
        });
    open_cells_ = boards_.get_view();
  }

 private:
  using Board = BoardVector<kWordCount>;

  static constexpr std::size_t kRowMultiple = 32;
  // A region that reaches further from the move's cells has most of the empty cells anyway.
  static constexpr int kMaxRegionRadius = 2;

  // One back move per position, or an empty board. All are empty between calls.
  [[nodiscard]] ColumnView get_moves() const { return boards_.get_view().skip_columns(kWordCount); }

  template <typename Shape>
  HWY_NOINLINE void close_other_regions(const Shape shape, std::size_t row_count) const {
    const ColumnView input = open_cells_;
    const ColumnView output = boards_.get_view();
    const ColumnView moves = get_moves();
    const int row_stride = row_stride_;
    visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board open_cells = Board::load_rows(input, row);
      // Joins the ends of adjacent rows too, which only omits fewer moves.
      const auto find_neighbors = [&](const Board& cells) NEROLI_INLINE_LAMBDA {
        return (cells << 1) | (cells >> 1) | (cells << row_stride) | (cells >> row_stride);
      };
      Board region = shape.find_changed_cells(Board::load_rows(moves, row)) & open_cells;
      Board::create_empty().store_rows(moves, row);
      HWY_UNROLL(2)
      for (int radius = 0; radius < kMaxRegionRadius; ++radius) {
        region = region | (find_neighbors(region) & open_cells);
      }
      const Board others = open_cells ^ region;
      const WordVector zero = hn::Zero(kWordTag);
      const RowMask is_whole =
          hn::AndNot(hn::Eq(merge_words(region.words), zero),
                     hn::Eq(merge_words((find_neighbors(region) & others).words), zero));
      (open_cells ^ others.keep_rows(is_whole)).store_rows(output, row);
    });
  }

  int row_stride_;
  ColumnView empty_cells_;
  ColumnView open_cells_;
  ColumnArray boards_;  // The open cells after a back move, then get_moves().
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
