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

#include "search/moves/bitboard/board_back_moves-inl.h"
#include "search/moves/bitboard/board_decoder-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Which results of a StepFinder are valid. With both, the edges have all single steps, and the
// sources are the pieces that can slide further.
struct FoundMoves {
  bool has_edges = false;
  bool has_sources = false;
};

// Finds the legal moves of one class in each position of a decoded batch, in two forms. The edges
// are two boards: the horizontal and the vertical edges along which a piece can step. The sources
// are one: the anchors of the pieces whose moves need a flood fill.
template <typename Board>
class StepFinder {
 public:
  StepFinder(const BoardLayout& layout, const BoardDecoder<Board>& decoder,
             const BackMoves<Board>& back_moves, std::size_t max_key_count)
      : layout_(layout),
        decoder_(decoder),
        back_moves_(back_moves),
        boards_(3 * Board::kWordCount, max_key_count) {}

  [[nodiscard]] ColumnView get_edges() const { return boards_.get_view(); }
  [[nodiscard]] ColumnView get_sources() const { return Board::skip_boards(get_edges(), 2); }

  // Has neither result if it is certain that no piece of the class can move.
  FoundMoves find_steps(const KeyBatch& batch, std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    const std::size_t row_count = batch.get_key_count();
    if (class_index < decoder_.get_constant_class_count()) {
      return find_constant_steps(board_class, batch);
    }
    const FoundMoves found{.has_edges = layout_.has_step_edges(board_class),
                           .has_sources = layout_.metric != Metric::kStep};
    dispatch_axis(board_class.horizontal, [&](auto horizontal) NEROLI_INLINE_LAMBDA {
      dispatch_axis(board_class.vertical, [&](auto vertical) NEROLI_INLINE_LAMBDA {
        shift_steps(horizontal, vertical, class_index, found, row_count);
      });
    });
    if (found.has_edges && back_moves_.has_moves()) {
      back_moves_.remove_commuting_edges(board_class, get_edges(), row_count);
    }
    return found;
  }

 private:
  static constexpr std::size_t kMaxFixedEnteredCount = 3;

  // The edges of one axis whose step, to the higher or to the lower anchor, enters only empty
  // cells.
  struct OpenEdges {
    Board forward;
    Board backward;
    int distance;

    // Returns the edges along which a piece at one of `anchors` can step.
    [[nodiscard]] HWY_INLINE Board find_edges(const Board& anchors) const {
      return (forward & anchors) | (backward & (anchors >> distance));
    }
    // Returns a set that contains a piece's anchor if and only if that piece can step.
    [[nodiscard]] HWY_INLINE Board find_sources() const { return forward | (backward << distance); }
    // The same for two steps in one direction. Precondition: the shape has no gaps.
    [[nodiscard]] HWY_INLINE Board find_slide_sources() const {
      return (forward & (forward >> distance)) | ((backward & (backward << distance)) << distance);
    }
  };

  template <typename Offsets>
  struct AxisShifts {
    Board edges;
    int distance;
    Offsets forward_cells;
    Offsets backward_cells;

    [[nodiscard]] HWY_INLINE OpenEdges find_open_edges(const Board& empty_cells) const {
      return {forward_cells.fit_anchors(edges, empty_cells),
              backward_cells.fit_anchors(edges, empty_cells), distance};
    }
  };

  using Cells = BasicBitboard<Board::kWordCount>;

  // A straight move of a constant piece. It is legal if all of `entered_cells` are empty.
  struct ConstantStep {
    Cells entered_cells;
    // The move is omitted if there is a back move that changes none of these.
    Cells conflict_cells;
    Cells result_bit;
  };

  template <typename Function>
  static HWY_INLINE void dispatch_axis(const StepAxis& axis, const Function& function) {
    dispatch_offsets<kMaxFixedEnteredCount>(
        axis.forward_cells, [&]<typename Offsets>(Offsets forward_cells) NEROLI_INLINE_LAMBDA {
          function(AxisShifts<Offsets>{Board::broadcast_board(axis.edges), axis.distance,
                                       forward_cells, Offsets(axis.backward_cells)});
        });
  }

  template <typename Horizontal, typename Vertical>
  HWY_NOINLINE void shift_steps(const Horizontal horizontal, const Vertical vertical,
                                std::size_t class_index, FoundMoves found,
                                std::size_t row_count) const {
    const ColumnView anchor_columns = decoder_.get_anchors(class_index);
    const ColumnView empty_columns = decoder_.get_empty_cells();
    const ColumnView edges = get_edges();
    const ColumnView sources = get_sources();
    const auto visit_rows = [&](auto has_edges, auto has_sources) NEROLI_INLINE_LAMBDA {
      visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        const Board anchors = Board::load_rows(anchor_columns, row);
        const Board empty_cells = Board::load_rows(empty_columns, row);
        const OpenEdges in_rows = horizontal.find_open_edges(empty_cells);
        const OpenEdges in_columns = vertical.find_open_edges(empty_cells);
        if constexpr (has_edges) {
          in_rows.find_edges(anchors).store_rows(edges, row);
          in_columns.find_edges(anchors).store_rows(Board::skip_boards(edges, 1), row);
        }
        if constexpr (has_sources) {
          const Board movable = has_edges
                                    ? in_rows.find_slide_sources() | in_columns.find_slide_sources()
                                    : in_rows.find_sources() | in_columns.find_sources();
          (anchors & movable).store_rows(sources, row);
        }
      });
    };
    if (!found.has_sources) {
      visit_rows(std::true_type{}, std::false_type{});
    } else if (!found.has_edges) {
      visit_rows(std::false_type{}, std::true_type{});
    } else {
      visit_rows(std::true_type{}, std::true_type{});
    }
  }

  // Appends the steps from `anchor` along `axis` that no constant piece blocks. If
  // `lists_slides`, also appends the moves of two steps.
  void list_constant_steps(const StepAxis& axis, int anchor, bool lists_slides,
                           std::vector<ConstantStep>& steps) const {
    for (const bool is_forward : {true, false}) {
      int edge = is_forward ? anchor : anchor - axis.distance;
      if (edge < 0) continue;
      ConstantStep step;
      const std::size_t bit = layout_.metric == Metric::kStep ? edge : anchor;
      step.result_bit.set_bit(bit);
      const auto extend_step = [&] {
        if (edge < 0 || !axis.edges.has_bit(edge)) return false;
        for (const int offset : (is_forward ? axis.forward_cells : axis.backward_cells).offsets) {
          const std::size_t cell = edge + offset;
          if (!decoder_.get_variable_cells().has_bit(cell)) return false;
          step.entered_cells.set_bit(cell);
        }
        edge += is_forward ? axis.distance : -axis.distance;
        return true;
      };
      if (!extend_step()) continue;
      step.conflict_cells = step.entered_cells;
      steps.push_back(step);
      step.conflict_cells.words.fill(~KeyWord{0});
      if (lists_slides && extend_step()) steps.push_back(step);
    }
  }

  // Under `slide`, these pieces move too rarely for two passes. The result is then only sources:
  // the pieces that have a step which is not omitted, or a longer move.
  FoundMoves find_constant_steps(const BoardClass& board_class, const KeyBatch& batch) {
    const bool is_step = layout_.metric == Metric::kStep;
    const bool can_omit = back_moves_.has_moves() && layout_.has_step_edges(board_class);
    constant_steps_[0].clear();
    constant_steps_[1].clear();
    for (const KeyField& field : board_class.rank_fields) {
      const int anchor = board_class.decode_anchor(batch.read_first_value(field));
      const bool lists_slides = can_omit && !is_step;
      list_constant_steps(board_class.horizontal, anchor, lists_slides, constant_steps_[0]);
      list_constant_steps(board_class.vertical, anchor, lists_slides,
                          constant_steps_[is_step ? 1 : 0]);
    }
    if (constant_steps_[0].empty() && constant_steps_[1].empty()) return {};
    for (std::size_t index = 0; index < (is_step ? 2 : 1); ++index) {
      const ColumnView result = is_step ? Board::skip_boards(get_edges(), index) : get_sources();
      if (can_omit) {
        test_constant_steps<true>(constant_steps_[index], result, batch.get_key_count());
      } else {
        test_constant_steps<false>(constant_steps_[index], result, batch.get_key_count());
      }
    }
    return {.has_edges = is_step, .has_sources = !is_step};
  }

  template <bool kHasBackMoves>
  HWY_NOINLINE void test_constant_steps(const std::span<const ConstantStep> steps,
                                        const ColumnView result, std::size_t row_count) const {
    constexpr std::size_t kVectorCount = 4;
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
        const Board entered_cells = Board::broadcast_board(step.entered_cells);
        const Board conflict_cells = Board::broadcast_board(step.conflict_cells);
        const Board result_bit = Board::broadcast_board(step.result_bit);
        HWY_UNROLL(4)
        for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
          RowMask is_legal = entered_cells.remove_cells(empty_cells[vector]).is_empty();
          if constexpr (kHasBackMoves) {
            const Board unchanged_cells =
                Board::load_rows(unchanged_columns, row + (vector * kWordLaneCount));
            is_legal =
                hn::AndNot(conflict_cells.remove_cells(unchanged_cells).is_empty(), is_legal);
          }
          HWY_UNROLL(2)
          for (std::size_t word = 0; word < Board::kWordCount; ++word) {
            found[vector].words[word] |= hn::IfThenElseZero(is_legal, result_bit.words[word]);
          }
        }
      }
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        found[vector].store_rows(result, row + (vector * kWordLaneCount));
      }
    }
  }

  const BoardLayout& layout_;
  const BoardDecoder<Board>& decoder_;
  const BackMoves<Board>& back_moves_;
  ColumnArray boards_;
  std::array<std::vector<ConstantStep>, 2> constant_steps_;  // By board of the result.
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
