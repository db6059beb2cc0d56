// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_STEPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_STEPS_INL_H
#undef NEROLI_SEARCH_BOARD_STEPS_INL_H
#else
#define NEROLI_SEARCH_BOARD_STEPS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <vector>

#include "search/board_back_moves-inl.h"
#include "search/board_decoder-inl.h"
#include "search/board_layout.h"
#include "search/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Finds the legal steps of one class in each position of a decoded batch. For the step metric, the
// result is two boards: the horizontal and the vertical edges along which a piece can move. For the
// other metrics it is one: the anchors of the pieces that can move.
template <std::size_t kWordCount>
class StepFinder {
 public:
  StepFinder(const BoardLayout& layout, const BoardDecoder<kWordCount>& decoder,
             const BackMoves<kWordCount>& back_moves, std::size_t max_key_count)
      : layout_(layout),
        decoder_(decoder),
        back_moves_(back_moves),
        boards_(2 * kWordCount, max_key_count) {}

  [[nodiscard]] ColumnView get_result() const { return boards_.get_view(); }

  // Returns false, without a result, if it is certain that no piece of the class can move.
  bool find_steps(const KeyBatch& batch, std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    const std::size_t row_count = batch.get_key_count();
    if (class_index < decoder_.get_constant_class_count()) {
      return find_constant_steps(board_class, batch);
    }
    dispatch_axis(board_class.horizontal, [&](auto horizontal) NEROLI_INLINE_LAMBDA {
      dispatch_axis(board_class.vertical, [&](auto vertical) NEROLI_INLINE_LAMBDA {
        shift_steps(horizontal, vertical, class_index, row_count);
      });
    });
    if (back_moves_.has_moves())
      back_moves_.remove_commuting_edges(board_class, get_result(), row_count);
    return true;
  }

 private:
  using Board = BoardVector<kWordCount>;

  static constexpr std::size_t kMaxFixedEnteredCount = 3;

  template <typename Offsets>
  struct AxisShifts {
    Board edges;
    int distance;
    Offsets forward_cells;
    Offsets backward_cells;

    [[nodiscard]] HWY_INLINE Board find_edges(const Board& anchors,
                                              const Board& empty_cells) const {
      return edges & (forward_cells.fit_anchors(anchors, empty_cells) |
                      backward_cells.fit_anchors(anchors >> distance, empty_cells));
    }
    // Returns a set that contains a piece's anchor if and only if that piece can move.
    [[nodiscard]] HWY_INLINE Board find_sources(const Board& empty_cells) const {
      return forward_cells.fit_anchors(edges, empty_cells) |
             (backward_cells.fit_anchors(edges, empty_cells) << distance);
    }
  };

  // A step of a constant piece. It is legal if all of `entered_cells` are empty.
  struct ConstantStep {
    std::array<KeyWord, kWordCount> entered_cells{};
    std::array<KeyWord, kWordCount> result_bit{};
  };

  template <typename Function>
  static HWY_INLINE void dispatch_axis(const StepAxis& axis, const Function& function) {
    dispatch_offsets<kWordCount, kMaxFixedEnteredCount>(
        axis.forward_cells, [&]<typename Offsets>(Offsets forward_cells) NEROLI_INLINE_LAMBDA {
          function(AxisShifts<Offsets>{Board::broadcast_board(axis.edges), axis.distance,
                                       forward_cells, Offsets(axis.backward_cells)});
        });
  }

  template <typename Horizontal, typename Vertical>
  HWY_NOINLINE void shift_steps(const Horizontal horizontal, const Vertical vertical,
                                std::size_t class_index, std::size_t row_count) const {
    const ColumnView anchor_columns = decoder_.get_anchors(class_index);
    const ColumnView empty_columns = decoder_.get_empty_cells();
    const ColumnView result = get_result();
    if (layout_.metric == Metric::kStep) {
      visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        const Board anchors = Board::load_rows(anchor_columns, row);
        const Board empty_cells = Board::load_rows(empty_columns, row);
        horizontal.find_edges(anchors, empty_cells).store_rows(result, row);
        vertical.find_edges(anchors, empty_cells).store_rows(result.skip_columns(kWordCount), row);
      });
      return;
    }
    visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board empty_cells = Board::load_rows(empty_columns, row);
      const Board sources =
          horizontal.find_sources(empty_cells) | vertical.find_sources(empty_cells);
      (Board::load_rows(anchor_columns, row) & sources).store_rows(result, row);
    });
  }

  // Appends the steps from `anchor` along `axis` that no constant piece blocks.
  void list_constant_steps(const StepAxis& axis, int anchor,
                           std::vector<ConstantStep>& steps) const {
    for (const bool is_forward : {true, false}) {
      const int edge = is_forward ? anchor : anchor - axis.distance;
      if (edge < 0 || !axis.edges.has_bit(edge)) continue;
      ConstantStep step;
      bool is_possible = true;
      for (const int offset : (is_forward ? axis.forward_cells : axis.backward_cells).offsets) {
        const std::size_t cell = edge + offset;
        is_possible &= decoder_.get_variable_cells().has_bit(cell);
        step.entered_cells[cell / 64] |= KeyWord{1} << (cell % 64);
      }
      const std::size_t bit = layout_.metric == Metric::kStep ? edge : anchor;
      step.result_bit[bit / 64] = KeyWord{1} << (bit % 64);
      if (is_possible) steps.push_back(step);
    }
  }

  bool find_constant_steps(const BoardClass& board_class, const KeyBatch& batch) {
    const bool has_two_results = layout_.metric == Metric::kStep;
    constant_steps_[0].clear();
    constant_steps_[1].clear();
    for (const KeyField& field : board_class.rank_fields) {
      const int anchor = board_class.decode_anchor(batch.read_first_value(field));
      list_constant_steps(board_class.horizontal, anchor, constant_steps_[0]);
      list_constant_steps(board_class.vertical, anchor, constant_steps_[has_two_results ? 1 : 0]);
    }
    if (constant_steps_[0].empty() && constant_steps_[1].empty()) return false;
    for (std::size_t index = 0; index < (has_two_results ? 2 : 1); ++index) {
      const ColumnView result = get_result().skip_columns(index * kWordCount);
      if (back_moves_.has_moves()) {
        test_constant_steps<true>(constant_steps_[index], result, batch.get_key_count());
      } else {
        test_constant_steps<false>(constant_steps_[index], result, batch.get_key_count());
      }
    }
    return true;
  }

  template <bool kHasBackMoves>
  HWY_NOINLINE void test_constant_steps(const std::span<const ConstantStep> steps,
                                        const ColumnView result, std::size_t row_count) const {
    constexpr std::size_t kVectorCount = 4 / kWordCount;
    const ColumnView empty_columns = decoder_.get_empty_cells();
    const ColumnView unchanged_columns = back_moves_.get_unchanged_cells();
    for (std::size_t row = 0; row < row_count; row += kVectorCount * kWordLaneCount) {
      std::array<Board, kVectorCount> empty_cells;
      std::array<Board, kVectorCount> found;
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        empty_cells[vector] = Board::load_rows(empty_columns, row + (vector * kWordLaneCount));
        found[vector] = Board::create_empty();
      }
      for (const ConstantStep& step : steps) {
        const Board entered_cells = Board::broadcast_words(step.entered_cells);
        const Board result_bit = Board::broadcast_words(step.result_bit);
        HWY_UNROLL(4)
        for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
          RowMask is_legal =
              hn::Eq(merge_words(entered_cells.remove_cells(empty_cells[vector]).words),
                     hn::Zero(kWordTag));
          if constexpr (kHasBackMoves) {
            const Board unchanged_cells =
                Board::load_rows(unchanged_columns, row + (vector * kWordLaneCount));
            is_legal =
                hn::And(is_legal,
                        is_nonzero(merge_words(entered_cells.remove_cells(unchanged_cells).words)));
          }
          found[vector] = found[vector] | result_bit.keep_rows(is_legal);
        }
      }
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        found[vector].store_rows(result, row + (vector * kWordLaneCount));
      }
    }
  }

  const BoardLayout& layout_;
  const BoardDecoder<kWordCount>& decoder_;
  const BackMoves<kWordCount>& back_moves_;
  ColumnArray boards_;
  std::array<std::vector<ConstantStep>, 2> constant_steps_;  // By board of the result.
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
