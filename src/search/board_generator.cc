// The move generator for a BoardLayout of at most 256 cells. It works on one class at a time, in
// passes over the whole batch, and compacts the rows between passes so that every vector lane does
// useful work: positions -> (position, movable piece) -> (position, piece, destination) -> keys.

#define HWY_WANT_AVX3_DL

#include <algorithm>
#include <memory>
#include <ranges>
#include <vector>

#include "search/board_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/board_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/board_decoder-inl.h"
#include "search/board_encoder-inl.h"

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
        encoders_(create_encoders()),
        rows_(std::ranges::max(encoders_ | std::views::transform(&Encoder::get_column_count)),
              2 * kMaxBatchSize) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    decoder_.decode_keys(batch_);
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      std::size_t row_count = find_movable_pieces(index);
      if (row_count == 0) continue;
      const Encoder& encoder = encoders_[index];
      const std::size_t column_count = encoder.get_column_count();
      if (layout_.classes[index].piece_indices.size() > 1) {
        row_count = expand_set_rows<kWordCount>(rows_, column_count, row_count);
      }
      encoder.remove_pieces(rows_.get_view(), row_count);
      find_destinations(index, row_count);
      row_count = expand_set_rows<kWordCount>(rows_, column_count - kWordCount, row_count);
      encoder.append_successors(rows_.get_view(), row_count, batch_);
    }
    return batch_.get_expansion();
  }

 private:
  using Block = BoardBlock<kWordCount>;
  using Encoder = MoveEncoder<kWordCount>;
  using DirectionBlocks = std::array<Block, kDirectionCount>;

  static constexpr std::size_t kMaxBatchSize = 512 / kWordCount;

  [[nodiscard]] std::vector<Encoder> create_encoders() const {
    std::vector<Encoder> encoders;
    encoders.reserve(layout_.classes.size());
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      encoders.emplace_back(layout_, index, batch_, decoder_);
    }
    return encoders;
  }

  // Writes one row per position in which the class can move, with the anchors of the movable
  // pieces as its set. Returns the row count.
  HWY_NOINLINE std::size_t find_movable_pieces(std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    const ColumnView anchors = decoder_.get_anchors(class_index);
    const ColumnView empty_cells = decoder_.get_empty_cells();
    const ColumnView output = rows_.get_view();
    const int stride = layout_.row_stride;
    const std::size_t key_count = batch_.get_key_count();
    const std::span<const KeyWord* const> sources = encoders_[class_index].get_source_columns();
    std::size_t row_count = 0;
    for (std::size_t row = 0; row < key_count; row += Block::kRowCount) {
      const Block empty = Block::load_rows(empty_cells, row);
      const auto find_steps = [&](DirectionIndex direction) HWY_ATTR
          __attribute__((always_inline)) {
            return empty.fit_offsets(
                board_class.leading_edges[direction],
                Block::broadcast_board(board_class.step_destinations[direction]));
          };
      const Block movable = Block::load_rows(anchors, row) &
                            ((find_steps(kRight) >> 1) | (find_steps(kLeft) << 1) |
                             (find_steps(kDown) >> stride) | (find_steps(kUp) << stride));
      std::array<RowMask, Block::kVectorCount> can_move;
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
        can_move[vector] = is_nonzero(movable.merge_words(vector));
      }
      const RowSelection<Block::kVectorCount> selection(can_move, row_count);
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
        for (std::size_t word = 0; word < kWordCount; ++word) {
          selection.store_vector(vector, movable.words[vector][word], output.get_column(word));
        }
      }
      for (std::size_t index = 0; index < sources.size(); ++index) {
        selection.copy_column(sources[index] + row, output.get_column(kWordCount + index));
      }
    }
    return row_count;
  }

  // Returns the anchors that are one move from `source`. steps[d] has the anchors at which a step
  // in direction d can end.
  static HWY_INLINE Block follow_steps(const Block& source, const DirectionBlocks& steps,
                                       int stride, Metric metric) {
    DirectionBlocks ends{source, source, source, source};
    const auto advance_ends = [&]() HWY_ATTR __attribute__((always_inline)) {
      ends[kRight] = (ends[kRight] << 1) & steps[kRight];
      ends[kLeft] = (ends[kLeft] >> 1) & steps[kLeft];
      ends[kDown] = (ends[kDown] << stride) & steps[kDown];
      ends[kUp] = (ends[kUp] >> stride) & steps[kUp];
      return ends[kRight] | ends[kLeft] | ends[kDown] | ends[kUp];
    };
    Block frontier = advance_ends();
    if (metric == Metric::kStep) return frontier;
    Block reached = source;
    do {
      reached = reached | frontier;
      if (metric == Metric::kPiece) ends = {frontier, frontier, frontier, frontier};
      frontier = advance_ends().remove_cells(reached);
    } while (frontier.has_any_cell());
    return reached.remove_cells(source);
  }

  // Replaces the set of each row by the destinations of the piece at the set's lowest anchor.
  HWY_NOINLINE void find_destinations(std::size_t class_index, std::size_t row_count) {
    const BoardClass& board_class = layout_.classes[class_index];
    const Encoder& encoder = encoders_[class_index];
    const ColumnView rows = rows_.get_view();
    const ColumnView empty_cells = rows.skip_columns(encoder.get_column_count() - kWordCount);
    const std::span<const std::size_t> free_columns = encoder.get_later_free_columns();
    const int stride = layout_.row_stride;
    const Metric metric = layout_.metric;
    Block::create_empty().store_rows(rows, row_count);
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      const Block source = Block::load_rows(rows, row).keep_lowest_cells();
      const Block vacated_cells = source.cover_shape(board_class.shape);
      for (const std::size_t column : free_columns) {
        const ColumnView board = rows.skip_columns(column);
        (Block::load_rows(board, row) | vacated_cells).store_rows(board, row);
      }
      const Block free_cells = Block::load_rows(empty_cells, row) | vacated_cells;
      const Block fitting = free_cells.fit_offsets(board_class.shape, free_cells);
      const auto& destinations = board_class.step_destinations;
      const DirectionBlocks steps{fitting & Block::broadcast_board(destinations[kRight]),
                                  fitting & Block::broadcast_board(destinations[kLeft]),
                                  fitting & Block::broadcast_board(destinations[kDown]),
                                  fitting & Block::broadcast_board(destinations[kUp])};
      follow_steps(source, steps, stride, metric).store_rows(rows, row);
    }
  }

  const BoardLayout& layout_;
  KeyBatch batch_;
  BoardDecoder<kWordCount> decoder_;
  std::vector<Encoder> encoders_;
  ColumnArray rows_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_board_generator(const BoardLayout& layout) {
  switch (layout.board_word_count) {
    case 1:
      return std::make_unique<BoardGenerator<1>>(layout);
    case 2:
      return std::make_unique<BoardGenerator<2>>(layout);
    default:
      return std::make_unique<BoardGenerator<4>>(layout);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_board_generator);

std::unique_ptr<MoveGenerator> create_generator(const BoardLayout& layout) {
  if (layout.is_board_large()) return create_piece_generator(layout);
  return HWY_DYNAMIC_DISPATCH(create_board_generator)(layout);
}

}  // namespace neroli
#endif
