// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_DECODER_INL_H
#undef NEROLI_SEARCH_BOARD_DECODER_INL_H
#else
#define NEROLI_SEARCH_BOARD_DECODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "search/board_layout.h"
#include "search/key_batch.h"
#include "search/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Converts a batch of keys to columns of bitboards, and finds the goal positions among them.
template <std::size_t kWordCount>
class BoardDecoder {
 public:
  BoardDecoder(const BoardLayout& layout, std::size_t max_key_count)
      : layout_(layout),
        free_board_indices_(assign_free_boards(layout)),
        boards_((free_board_indices_.back() + 1) * kWordCount, max_key_count) {}

  // Afterwards, the padding rows of the last block have no empty cells, and so no moves.
  void decode_keys(KeyBatch& batch) {
    const std::size_t key_count = batch.get_key_count();
    row_count_ = hwy::RoundUpTo(key_count, Block::kRowCount);
    for (std::size_t word = 0; word < kWordCount; ++word) {
      KeyWord* column = get_free_cells(0).get_column(word);
      for (std::size_t row = 0; row < row_count_; row += kWordLaneCount) {
        store_words(broadcast_word(layout_.floor.words[word]), column + row);
      }
    }
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      if (layout_.classes[index].bitmap_fields.empty()) {
        decode_rank_fields(batch, index);
      } else {
        decode_bitmap_fields(batch, index);
      }
      remove_covered_cells(index);
    }
    if (!layout_.goals.empty()) find_goals(batch);
    for (std::size_t word = 0; word < kWordCount; ++word) {
      KeyWord* column = get_empty_cells().get_column(word);
      std::fill(column + key_count, column + row_count_, 0);
    }
  }

  [[nodiscard]] ColumnView get_anchors(std::size_t class_index) const {
    return boards_.get_view().skip_columns(class_index * kWordCount);
  }
  // For a class with bitmap fields: the cells that no earlier class covers.
  [[nodiscard]] ColumnView get_free_cells(std::size_t class_index) const {
    return boards_.get_view().skip_columns(free_board_indices_[class_index] * kWordCount);
  }
  [[nodiscard]] ColumnView get_empty_cells() const {
    return get_free_cells(layout_.classes.size());
  }

 private:
  using Block = BoardBlock<kWordCount>;

  // The free cells are updated in place, except after a class that needs them again for encoding.
  static std::vector<std::size_t> assign_free_boards(const BoardLayout& layout) {
    std::vector<std::size_t> indices{layout.classes.size()};
    for (const BoardClass& board_class : layout.classes) {
      indices.push_back(indices.back() + (board_class.bitmap_fields.empty() ? 0 : 1));
    }
    return indices;
  }

  void decode_rank_fields(const KeyBatch& batch, std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    const ColumnView anchors = get_anchors(class_index);
    const std::size_t row_count = row_count_;
    // With consecutive anchors, a rank plus the bias is the anchor's bit. Otherwise it is the rank
    // within one board word, which deposit_bits converts.
    const bool is_consecutive = board_class.has_consecutive_anchors();
    std::array<KeyWord, kWordCount> biases{};
    KeyWord bias = is_consecutive ? board_class.anchor_bits.front() : 0;
    for (std::size_t word = 0; word < kWordCount; ++word) {
      biases[word] = bias;
      bias -= is_consecutive ? 64 : std::popcount(board_class.anchors.words[word]);
    }
    const std::span<const KeyField> fields = board_class.rank_fields;
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      Block block = Block::create_empty();
      for (const KeyField& field : fields) {
        const KeyWord* keys = batch.get_key_column(field.word_index) + row;
        block = block | Block::generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
                  const WordVector key = load_words(keys + (vector * kWordLaneCount));
                  const WordVector bit =
                      (shift_right(key, field.shift) & broadcast_word(field.value_mask)) +
                      broadcast_word(biases[word]);
                  if constexpr (kWordCount == 1) return hn::Shl(broadcast_word(1), bit);
                  return hn::IfThenZeroElse(is_nonzero(bit & broadcast_word(~KeyWord{63})),
                                            hn::Shl(broadcast_word(1), bit & broadcast_word(63)));
                });
      }
      block.store_rows(anchors, row);
    }
    if (is_consecutive) return;
    for (std::size_t word = 0; word < kWordCount; ++word) {
      KeyWord* column = anchors.get_column(word);
      const KeyWord mask = board_class.anchors.words[word];
      HWY_UNROLL(4)
      for (std::size_t row = 0; row < row_count; ++row) {
        column[row] = deposit_bits(column[row], mask);
      }
    }
  }

  void decode_bitmap_fields(const KeyBatch& batch, std::size_t class_index) {
    const ColumnView anchors = get_anchors(class_index);
    const ColumnView free_cells = get_free_cells(class_index);
    const std::size_t row_count = row_count_;
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      Block::create_empty().store_rows(anchors, row);
    }
    for (const BitmapField& bitmap : layout_.classes[class_index].bitmap_fields) {
      const KeyField field = bitmap.field;
      const KeyWord* keys = batch.get_key_column(field.word_index);
      const std::size_t first_word = kWordCount == 1 ? 0 : bitmap.first_board_word;
      const std::size_t last_word = kWordCount == 1 ? 0 : bitmap.last_board_word;
      const Bitboard cells = bitmap.cells;
      HWY_UNROLL(4)
      for (std::size_t row = 0; row < row_count; ++row) {
        KeyWord value = (keys[row] >> field.shift) & field.value_mask;
        for (std::size_t word = first_word; word <= last_word; ++word) {
          const KeyWord mask = free_cells.get_column(word)[row] & cells.words[word];
          anchors.get_column(word)[row] |= deposit_bits(value, mask);
          value >>= hwy::PopCount(mask);
        }
      }
    }
  }

  void remove_covered_cells(std::size_t class_index) {
    const OffsetSet& shape = layout_.classes[class_index].shape;
    const ColumnView anchors = get_anchors(class_index);
    const ColumnView input = get_free_cells(class_index);
    const ColumnView output = get_free_cells(class_index + 1);
    const std::size_t row_count = row_count_;
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      const Block covered_cells = Block::load_rows(anchors, row).cover_shape(shape);
      Block::load_rows(input, row).remove_cells(covered_cells).store_rows(output, row);
    }
  }

  // Concatenates the masks that test_vector returns for the vectors of one block.
  template <typename Function>
  static HWY_INLINE std::uint64_t collect_row_bits(Function test_vector) {
    std::uint64_t rows = 0;
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
      std::array<std::uint8_t, 8> bits{};
      hn::StoreMaskBits(kWordTag, test_vector(vector), bits.data());
      rows |= std::uint64_t{bits[0]} << (vector * kWordLaneCount);
    }
    return rows;
  }

  // Returns one bit per row of the block that starts at `row`: 1 if it satisfies `goal`.
  [[nodiscard]] HWY_INLINE std::uint64_t test_goal(const BoardGoal& goal, const KeyBatch& batch,
                                                   std::size_t row) const {
    const Block covered_cells = Block::broadcast_board(goal.empty_cells)
                                    .remove_cells(Block::load_rows(get_empty_cells(), row));
    std::uint64_t rows = collect_row_bits([&](std::size_t vector) HWY_ATTR {
      return hn::Not(is_nonzero(covered_cells.merge_words(vector)));
    });
    for (const BoardGoal::FieldPlacement& placement : goal.field_placements) {
      const KeyWord* keys = batch.get_key_column(placement.field.word_index) + row;
      std::uint64_t placed_rows = 0;
      for (const KeyWord rank : placement.ranks) {
        placed_rows |= collect_row_bits([&](std::size_t vector) HWY_ATTR {
          return hn::Eq(load_words(keys + (vector * kWordLaneCount)) &
                            broadcast_word(placement.field.get_word_mask()),
                        broadcast_word(rank << placement.field.shift));
        });
      }
      rows &= placed_rows;
      if (rows == 0) return 0;
    }
    for (const BoardGoal::Placement& placement : goal.placements) {
      const Block anchors = Block::load_rows(get_anchors(placement.class_index), row) &
                            Block::broadcast_board(placement.anchors);
      rows &= collect_row_bits([&](std::size_t vector)
                                   HWY_ATTR { return is_nonzero(anchors.merge_words(vector)); });
    }
    return rows;
  }

  void find_goals(KeyBatch& batch) const {
    for (std::size_t row = 0; row < row_count_; row += Block::kRowCount) {
      std::uint64_t rows = 0;
      for (const BoardGoal& goal : layout_.goals) rows |= test_goal(goal, batch, row);
      for (; rows != 0; rows &= rows - 1) batch.add_goal(row + std::countr_zero(rows));
    }
  }

  const BoardLayout& layout_;
  std::vector<std::size_t> free_board_indices_;  // By class, then one for the empty cells.
  ColumnArray boards_;                           // The anchors of each class, then free cells.
  std::size_t row_count_ = 0;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
