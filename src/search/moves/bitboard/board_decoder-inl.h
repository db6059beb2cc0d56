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

#include "search/moves/bitboard/board_planes-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/board/simd_boards-inl.h"
#include "search/moves/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Converts a batch of keys to columns of bitboards.
//
// The keys of a batch are neighbors in key order, so its first classes are usually constant: their
// pieces have the same anchors in every key. Those are decoded once.
template <typename Board>
class BoardDecoder {
 public:
  BoardDecoder(const BoardLayout& layout, std::size_t max_key_count)
      : layout_(layout),
        first_mask_boards_(assign_mask_boards(layout)),
        boards_((first_mask_boards_.back() * Board::kWordCount) + 1, max_key_count) {}

  // Afterwards, the padding rows have no empty cells, and so no moves.
  void decode_keys(const KeyBatch& batch) {
    const std::size_t key_count = batch.get_key_count();
    const std::size_t row_count = hwy::RoundUpTo(key_count, kRowMultiple);
    const ColumnView free_cells = get_empty_cells();
    Bitboard floor = layout_.floor;
    constant_class_count_ = 0;
    for (; constant_class_count_ < layout_.classes.size(); ++constant_class_count_) {
      if (!decode_constant_class(batch, row_count, floor)) break;
    }
    variable_cells_ = floor;
    fill_rows(free_cells, floor, row_count);
    for (std::size_t index = constant_class_count_; index < layout_.classes.size(); ++index) {
      const BoardClass& board_class = layout_.classes[index];
      if (const auto& planes = board_class.bit_planes) {
        decode_planes(*planes, batch.get_key_column(planes->lowest_plane.word_index),
                      get_anchors(index).words, row_count);
      } else if (!board_class.rank_fields.empty()) {
        decode_rank_fields(batch, index, board_class.rank_fields, row_count);
      } else if (!board_class.bitmap_fields.empty()) {
        decode_bitmap_fields(batch, index, row_count);
      } else {
        decode_empty_cell_fields(batch, index, row_count);
      }
      dispatch_offsets<kMaxFixedShapeSize>(board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
        remove_covered_cells(shape, get_anchors(index), free_cells, row_count);
      });
    }
    for (std::size_t word = 0; word < Board::kWordCount; ++word) {
      std::fill_n(free_cells.get_column(word) + key_count, row_count - key_count, 0);
    }
  }

  // The boards have a multiple of this many rows.
  static constexpr std::size_t kRowMultiple = 32;

  [[nodiscard]] std::size_t get_constant_class_count() const { return constant_class_count_; }
  // Returns the cells of the floor that no constant class covers.
  [[nodiscard]] const Bitboard& get_variable_cells() const { return variable_cells_; }

  // Precondition: the class is not constant, or is not one piece that is identical to no other.
  [[nodiscard]] ColumnView get_anchors(std::size_t class_index) const {
    return Board::skip_boards(boards_.get_view(), class_index);
  }
  [[nodiscard]] ColumnView get_empty_cells() const { return get_anchors(layout_.classes.size()); }

  // For a bitmap class: one board per field, with the cells that have a bit.
  [[nodiscard]] ColumnView get_bitmap_masks(std::size_t class_index) const {
    return Board::skip_boards(boards_.get_view(), first_mask_boards_[class_index]);
  }

 private:
  // With more pieces, testing each step by itself is slower than testing all with shifts.
  static constexpr std::size_t kMaxConstantPieceCount = 3;

  static std::vector<std::size_t> assign_mask_boards(const BoardLayout& layout) {
    std::vector<std::size_t> indices{layout.classes.size() + 1};
    for (const BoardClass& board_class : layout.classes) {
      indices.push_back(indices.back() + board_class.bitmap_fields.size());
    }
    return indices;
  }

  static void fill_rows(const ColumnView columns, const Bitboard& cells, std::size_t row_count) {
    const Board board = Board::broadcast_board(cells);
    visit_vectors<4>(row_count,
                     [&](std::size_t row) NEROLI_INLINE_LAMBDA { board.store_rows(columns, row); });
  }

  // If the next class is constant, removes its pieces from `free_cells` and returns true.
  bool decode_constant_class(const KeyBatch& batch, std::size_t row_count,
                             Bitboard& free_cells) const {
    const BoardClass& board_class = layout_.classes[constant_class_count_];
    const std::span<const KeyField> fields = board_class.rank_fields;
    if (fields.empty() || fields.size() > kMaxConstantPieceCount ||
        !std::ranges::all_of(fields,
                             [&](const KeyField& field) { return batch.is_constant(field); })) {
      return false;
    }
    Bitboard anchors;
    for (const KeyField& field : fields) {
      const int anchor = board_class.decode_anchor(batch.read_first_value(field));
      for (const int offset : board_class.shape.offsets) free_cells.clear_bit(anchor + offset);
      anchors.set_bit(anchor);
    }
    if (fields.size() > 1 || board_class.identical_pieces.count > 1)
      fill_rows(get_anchors(constant_class_count_), anchors, row_count);
    return true;
  }

  // Sets bit (rank + bias) for each field, if the word has that bit.
  template <typename Count>
  HWY_NOINLINE static void set_rank_bits(const KeyField* rank_fields, Count field_count, int bias,
                                         const ColumnView keys, KeyWord* anchors,
                                         std::size_t row_count) {
    const auto fields = copy_if_constant(rank_fields, field_count);
    const WordVector biases = broadcast_word(static_cast<KeyWord>(bias));
    const WordVector first_anchor = create_bit(biases);
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      WordVector bits = hn::Zero(kWordTag);
      for (const KeyField& field : fields) {
        const WordVector rank =
            read_field(load_words(keys.get_column(field.word_index) + row), field);
        bits |= Board::kWordCount == 1 ? hn::Shl(first_anchor, rank) : create_bit(rank + biases);
      }
      store_words(bits, anchors + row);
    });
  }

  void decode_rank_fields(const KeyBatch& batch, std::size_t class_index,
                          std::span<const KeyField> fields, std::size_t row_count) {
    const BoardClass& board_class = layout_.classes[class_index];
    // With consecutive anchors, a rank plus the bias is the anchor's bit. Otherwise deposit_bits
    // converts it.
    const bool is_consecutive = board_class.has_consecutive_anchors();
    int bias = is_consecutive ? board_class.anchor_bits.front() : 0;
    for (std::size_t word = 0; word < Board::kWordCount; ++word) {
      KeyWord* anchors = get_anchors(class_index).get_column(word);
      dispatch_count<1, 4>(fields.size(), [&](auto count) NEROLI_INLINE_LAMBDA {
        set_rank_bits(fields.data(), count, bias, batch.get_key_columns(), anchors, row_count);
      });
      const KeyWord mask = board_class.anchors.words[word];
      bias -= is_consecutive ? 64 : std::popcount(mask);
      if (is_consecutive) continue;
      visit_scalar_rows(row_count, [=](std::size_t row) NEROLI_INLINE_LAMBDA {
        anchors[row] = deposit_bits(anchors[row], mask);
      });
    }
  }

  // The class covers each cell that is still empty and is not in the list.
  void decode_empty_cell_fields(const KeyBatch& batch, std::size_t class_index,
                                std::size_t row_count) {
    decode_rank_fields(batch, class_index, layout_.classes[class_index].empty_cell_fields,
                       row_count);
    const ColumnView anchors = get_anchors(class_index);
    const ColumnView free_cells = get_empty_cells();
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      (Board::load_rows(free_cells, row) ^ Board::load_rows(anchors, row)).store_rows(anchors, row);
    });
  }

  HWY_NOINLINE void decode_bitmap_fields(const KeyBatch& batch, std::size_t class_index,
                                         std::size_t row_count) {
    KeyWord* values = get_bitmap_masks(layout_.classes.size()).words;
    const ColumnView anchors = get_anchors(class_index);
    const ColumnView free_cells = get_empty_cells();
    const std::span<const BitmapField> bitmaps = layout_.classes[class_index].bitmap_fields;
    for (std::size_t index = 0; index < bitmaps.size(); ++index) {
      const KeyField field = bitmaps[index].field;
      const KeyWord* keys = batch.get_key_column(field.word_index);
      const Board cells = Board::broadcast_board(bitmaps[index].cells);
      const ColumnView masks = Board::skip_boards(get_bitmap_masks(class_index), index);
      visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        store_words(read_field(load_words(keys + row), field), values + row);
        (Board::load_rows(free_cells, row) & cells).store_rows(masks, row);
      });
      if (index == 0) {
        deposit_values<false>(values, masks, anchors, row_count);
      } else {
        deposit_values<true>(values, masks, anchors, row_count);
      }
    }
  }

  // Spreads the bits of each value over the cells of its mask.
  template <bool kKeepsAnchors>
  HWY_NOINLINE static void deposit_values(const KeyWord* values, const ColumnView masks,
                                          const ColumnView anchors, std::size_t row_count) {
    visit_scalar_rows(row_count, [=](std::size_t row) NEROLI_INLINE_LAMBDA {
      KeyWord value = values[row];
      for (std::size_t word = 0; word < Board::kWordCount; ++word) {
        const KeyWord mask = masks.get_column(word)[row];
        KeyWord& bits = anchors.get_column(word)[row];
        bits = deposit_bits(value, mask) | (kKeepsAnchors ? bits : 0);
        value >>= hwy::PopCount(mask) % 64;
      }
    });
  }

  template <typename Shape>
  HWY_NOINLINE static void remove_covered_cells(const Shape shape, const ColumnView anchors,
                                                const ColumnView free_cells,
                                                std::size_t row_count) {
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      (Board::load_rows(free_cells, row) ^ shape.cover_cells(Board::load_rows(anchors, row)))
          .store_rows(free_cells, row);
    });
  }

  const BoardLayout& layout_;
  std::vector<std::size_t> first_mask_boards_;  // By class, then the scratch column.
  ColumnArray boards_;  // The anchors of each class, the empty cells, the masks, a scratch column.
  std::size_t constant_class_count_ = 0;
  Bitboard variable_cells_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
