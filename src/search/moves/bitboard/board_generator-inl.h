// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_GENERATOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_GENERATOR_INL_H
#undef NEROLI_SEARCH_BOARD_GENERATOR_INL_H
#else
#define NEROLI_SEARCH_BOARD_GENERATOR_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>
#include <vector>

#include "search/moves/bitboard/board_back_moves-inl.h"
#include "search/moves/bitboard/board_decoder-inl.h"
#include "search/moves/bitboard/board_encoder-inl.h"
#include "search/moves/bitboard/board_goals-inl.h"
#include "search/moves/bitboard/board_moves-inl.h"
#include "search/moves/bitboard/board_steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// The move generator for a BoardLayout whose cells fit in `Board`, a BoardVector. It works on one
// class at a time, in passes over the whole batch, and compacts the rows between passes so that
// every vector lane does useful work: positions -> (position, movable piece) -> (position, piece,
// destination) -> keys.
template <typename Board>
class BoardGenerator final : public MoveGenerator {
 public:
  explicit BoardGenerator(const BoardLayout& layout)
      : layout_(layout),
        batch_(layout.key_word_count, layout.prefix_hash, kMaxBatchSize),
        decoder_(layout, kMaxBatchSize),
        goal_finder_(layout, decoder_),
        back_moves_(kMaxBatchSize),
        step_finder_(layout, decoder_, back_moves_, kMaxBatchSize),
        step_passes_(create_passes(true)),
        flood_passes_(create_passes(false)),
        // A step pass has at least the columns of its class's flood pass.
        rows_(std::ranges::max(step_passes_ | std::views::transform(&Pass::get_column_count)),
              2 * kMaxBatchSize) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  [[nodiscard]] bool can_omit_successors() const override { return layout_.can_omit_successors(); }
  void set_previous_depth(const DuplicateFilter* filter) override {
    if (can_omit_successors()) previous_depth_ = filter;
  }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    decoder_.decode_keys(batch_);
    goal_finder_.find_goals(batch_);
    return batch_.get_expansion().goal_keys;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    find_goal_keys(keys);
    back_moves_.clear_moves();
    for (std::size_t index = layout_.classes.size(); index-- > 0;) {
      const FoundMoves found = step_finder_.find_steps(batch_, index);
      if (found.has_edges) expand_edges(index);
      if (found.has_sources) expand_sources(index, found.has_edges);
    }
    return batch_.get_expansion();
  }

 private:
  static constexpr std::size_t kMaxBatchSize = kMaskKeyCount;

  // The state for one kind of moves of one class.
  struct Pass {
    MoveEncoder<Board> encoder;
    bool was_sparse = false;  // Whether few positions of the last batch had such a move.

    [[nodiscard]] std::size_t get_column_count() const { return encoder.get_column_count(); }
  };

  [[nodiscard]] std::vector<Pass> create_passes(bool is_for_steps) const {
    std::vector<Pass> passes;
    passes.reserve(layout_.classes.size());
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      passes.push_back({MoveEncoder<Board>(layout_, index, is_for_steps, batch_, decoder_)});
    }
    return passes;
  }

  // Calls `function` with the number of columns of a class's rows. The common numbers have their
  // own loops.
  template <typename Function>
  static HWY_INLINE std::size_t dispatch_columns(const Pass& pass, const Function& function) {
    return dispatch_count<4 * Board::kWordCount, 4 + (5 * Board::kWordCount)>(
        pass.get_column_count(), function);
  }

  // Writes one row per position in which the first kSetCount of the two `boards` are not all empty,
  // and returns the row count. A row starts with both boards.
  template <std::size_t kSetCount>
  std::size_t collect_positions(Pass& pass, const std::array<ColumnView, 2>& boards) {
    source_columns_.clear();
    for (const ColumnView board : boards) {
      for (std::size_t word = 0; word < Board::kWordCount; ++word) {
        source_columns_.push_back(board.get_column(word));
      }
    }
    std::ranges::copy(pass.encoder.get_carried_columns(), std::back_inserter(source_columns_));
    const std::size_t key_count = batch_.get_key_count();
    const std::size_t row_count = dispatch_columns(pass, [&](auto count) NEROLI_INLINE_LAMBDA {
      return compact_rows<kSetCount * Board::kWordCount, kMaxBatchSize>(
          source_columns_.data(), count, key_count, pass.was_sparse, rows_.get_view());
    });
    pass.was_sparse = 3 * row_count < key_count;
    return row_count;
  }

  template <typename Iterator>
  std::size_t expand_sets(const Iterator& iterator, const Pass& pass, std::size_t row_count) {
    return dispatch_columns(pass, [&](auto count) NEROLI_INLINE_LAMBDA {
      return expand_rows(iterator, rows_, count, row_count);
    });
  }

  // Replaces each of `row_count` rows by its moves that end on stops, and returns their number.
  template <typename Iterator>
  std::size_t expand_moves(const Iterator& iterator, const BoardClass& board_class,
                           const Pass& pass, std::size_t row_count) {
    row_count = expand_sets(iterator, pass, row_count);
    if (!board_class.has_non_stop_anchors) return row_count;
    return remove_non_stop_moves<Board>(board_class, rows_.get_view(), pass.get_column_count(),
                                        row_count);
  }

  // The moves of a constant class lead far from the batch, and so from the filter's keys.
  [[nodiscard]] bool can_find_back_moves(std::size_t class_index) const {
    return previous_depth_ != nullptr &&
           class_index >= std::max<std::size_t>(1, decoder_.get_constant_class_count());
  }

  // Appends the single steps along the edges that step_finder_ has found.
  void expand_edges(std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    Pass& pass = step_passes_[class_index];
    const ColumnView edges = step_finder_.get_edges();
    std::size_t row_count = collect_positions<2>(pass, {edges, Board::skip_boards(edges, 1)});
    if (row_count == 0) return;
    row_count = expand_moves(StepIterator<Board>{board_class.vertical.distance}, board_class, pass,
                             row_count);
    if (row_count == 0) return;
    const ColumnView rows = rows_.get_view();
    pass.encoder.append_successors(rows, row_count, batch_);
    if (!can_find_back_moves(class_index)) return;
    back_moves_.record_moves(board_class, rows, row_count, pass.encoder.get_position_indices(rows),
                             batch_.remove_known_successors(row_count, *previous_depth_),
                             batch_.get_key_count());
  }

  // Appends the moves of the pieces at the sources that step_finder_ has found.
  void expand_sources(std::size_t class_index, bool skips_single_steps) {
    const BoardClass& board_class = layout_.classes[class_index];
    Pass& pass = flood_passes_[class_index];
    std::size_t row_count =
        collect_positions<1>(pass, {step_finder_.get_sources(), decoder_.get_empty_cells()});
    if (row_count == 0) return;
    if (board_class.piece_indices.size() > 1) {
      row_count = expand_sets(BitIterator<Board::kWordCount>{}, pass, row_count);
    }
    dispatch_offsets<kMaxFixedShapeSize>(board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
      start_floods<Board>(layout_, board_class, shape, skips_single_steps, rows_.get_view(),
                          row_count);
    });
    row_count = expand_moves(FloodIterator<Board>(board_class), board_class, pass, row_count);
    if (row_count == 0) return;
    pass.encoder.append_successors(rows_.get_view(), row_count, batch_);
    if (can_find_back_moves(class_index)) {
      batch_.remove_known_successors(row_count, *previous_depth_);
    }
  }

  const BoardLayout& layout_;
  KeyBatch batch_;
  BoardDecoder<Board> decoder_;
  GoalFinder<Board> goal_finder_;
  const DuplicateFilter* previous_depth_ = nullptr;
  BackMoves<Board> back_moves_;
  StepFinder<Board> step_finder_;
  std::vector<Pass> step_passes_;   // By class.
  std::vector<Pass> flood_passes_;  // By class.
  std::vector<const KeyWord*> source_columns_;
  ColumnArray rows_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
