// The move generator for a BoardLayout of at most 64 cells. It works on one class at a time, in
// passes over the whole batch, and compacts the rows between passes so that every vector lane does
// useful work: positions -> (position, movable piece) -> (position, piece, destination) -> keys.

#define HWY_WANT_AVX3_DL

#include <algorithm>
#include <iterator>
#include <memory>
#include <ranges>
#include <vector>

#include "search/board_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/board_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/board_back_moves-inl.h"
#include "search/board_decoder-inl.h"
#include "search/board_encoder-inl.h"
#include "search/board_goals-inl.h"
#include "search/board_moves-inl.h"
#include "search/board_steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

template <std::size_t kWordCount>
class BoardGenerator final : public MoveGenerator {
 public:
  explicit BoardGenerator(const BoardLayout& layout)
      : layout_(layout),
        batch_(layout.key_word_count, kMaxBatchSize),
        decoder_(layout, kMaxBatchSize),
        goal_finder_(layout, decoder_),
        back_moves_(kMaxBatchSize),
        step_finder_(layout, decoder_, back_moves_, kMaxBatchSize),
        encoders_(create_encoders()),
        was_sparse_(layout.classes.size()),
        rows_(std::ranges::max(encoders_ | std::views::transform(&Encoder::get_column_count)),
              2 * kMaxBatchSize) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  [[nodiscard]] bool can_omit_successors() const override { return layout_.can_omit_successors(); }
  void set_previous_depth(const DuplicateFilter* filter) override {
    if (can_omit_successors()) previous_depth_ = filter;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    decoder_.decode_keys(batch_);
    goal_finder_.find_goals(batch_);
    back_moves_.clear_moves();
    for (std::size_t index = layout_.classes.size(); index-- > 0;) {
      if (!step_finder_.find_steps(batch_, index)) continue;
      const std::size_t position_count = collect_positions(encoders_[index], was_sparse_[index]);
      was_sparse_[index] = 3 * position_count < batch_.get_key_count();
      if (position_count == 0) continue;
      const std::size_t move_count = list_moves(index, position_count);
      encoders_[index].append_successors(rows_.get_view(), move_count, batch_);
      // The moves of a constant class lead far from the batch, and so from the filter's keys.
      if (previous_depth_ != nullptr &&
          index >= std::max<std::size_t>(1, decoder_.get_constant_class_count())) {
        const ColumnView rows = rows_.get_view();
        back_moves_.record_moves(
            layout_.classes[index], rows, move_count, encoders_[index].get_position_indices(rows),
            batch_.remove_known_successors(move_count, *previous_depth_), batch_.get_key_count());
      }
    }
    return batch_.get_expansion();
  }

 private:
  using Encoder = MoveEncoder<kWordCount>;

  static constexpr std::size_t kMaxBatchSize = 1024 / kWordCount;

  [[nodiscard]] std::vector<Encoder> create_encoders() const {
    std::vector<Encoder> encoders;
    encoders.reserve(layout_.classes.size());
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      encoders.emplace_back(layout_, index, batch_, decoder_);
    }
    return encoders;
  }

  // Calls `function` with the number of columns of a class's rows. One-word boards have their own
  // loops for the common numbers.
  template <typename Function>
  static HWY_INLINE std::size_t dispatch_columns(const Encoder& encoder, const Function& function) {
    return dispatch_count < 4, kWordCount == 1 ? 9 : 0 > (encoder.get_column_count(), function);
  }

  // Writes one row per position in which the class can move, and returns the row count. A row
  // starts with the result of step_finder_, and the empty cells if that is one board.
  std::size_t collect_positions(const Encoder& encoder, bool is_sparse) {
    const bool is_step = layout_.metric == Metric::kStep;
    const ColumnView result = step_finder_.get_result();
    source_columns_.clear();
    for (const ColumnView board :
         {result, is_step ? result.skip_columns(kWordCount) : decoder_.get_empty_cells()}) {
      for (std::size_t word = 0; word < kWordCount; ++word) {
        source_columns_.push_back(board.get_column(word));
      }
    }
    std::ranges::copy(encoder.get_carried_columns(), std::back_inserter(source_columns_));
    const ColumnView output = rows_.get_view();
    return dispatch_columns(encoder, [&](auto count) NEROLI_INLINE_LAMBDA {
      const KeyWord* const* sources = source_columns_.data();
      return is_step ? compact_rows<2 * kWordCount, kMaxBatchSize>(
                           sources, count, batch_.get_key_count(), is_sparse, output)
                     : compact_rows<kWordCount, kMaxBatchSize>(
                           sources, count, batch_.get_key_count(), is_sparse, output);
    });
  }

  // Replaces the rows of collect_positions by one row per move, and returns the row count.
  std::size_t list_moves(std::size_t class_index, std::size_t row_count) {
    const BoardClass& board_class = layout_.classes[class_index];
    const auto expand_sets = [&](const auto& iterator) HWY_ATTR {
      return dispatch_columns(encoders_[class_index], [&](auto count) NEROLI_INLINE_LAMBDA {
        return expand_rows(iterator, rows_, count, row_count);
      });
    };
    if (layout_.metric == Metric::kStep) {
      return expand_sets(StepIterator<kWordCount>{board_class.vertical.distance});
    }
    if (board_class.piece_indices.size() > 1) row_count = expand_sets(BitIterator<kWordCount>{});
    dispatch_offsets<kWordCount, kMaxFixedShapeSize>(
        board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
          start_floods<kWordCount>(layout_, board_class, shape, rows_.get_view(), row_count);
        });
    return expand_sets(FloodIterator<kWordCount>(board_class));
  }

  const BoardLayout& layout_;
  KeyBatch batch_;
  BoardDecoder<kWordCount> decoder_;
  GoalFinder<kWordCount> goal_finder_;
  const DuplicateFilter* previous_depth_ = nullptr;
  BackMoves<kWordCount> back_moves_;
  StepFinder<kWordCount> step_finder_;
  std::vector<Encoder> encoders_;
  std::vector<bool> was_sparse_;  // By class: whether it rarely moved in the last batch.
  std::vector<const KeyWord*> source_columns_;
  ColumnArray rows_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_board_generator(const BoardLayout& layout) {
  return std::make_unique<BoardGenerator<1>>(layout);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_board_generator);

std::unique_ptr<MoveGenerator> create_generator(const BoardLayout& layout) {
  if (layout.is_bit_sliced) return create_sliced_generator(layout);
  return HWY_DYNAMIC_DISPATCH(create_board_generator)(layout);
}

}  // namespace neroli
#endif
