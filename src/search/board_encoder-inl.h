// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_ENCODER_INL_H
#undef NEROLI_SEARCH_BOARD_ENCODER_INL_H
#else
#define NEROLI_SEARCH_BOARD_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <span>
#include <type_traits>
#include <vector>

#include "search/board_decoder-inl.h"
#include "search/board_layout.h"
#include "search/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Edits keys for the moves of one class: first it removes a piece, then it inserts the piece at a
// destination. That changes the class's own fields and the bitmap fields of all later classes.
//
// It works on rows whose first columns are a set of anchors, of which the lowest is the piece's.
// The columns after the set are copies of get_source_columns(), and end with the empty cells.
template <std::size_t kWordCount>
class MoveEncoder {
 public:
  using Block = BoardBlock<kWordCount>;

  MoveEncoder(const BoardLayout& layout, std::size_t class_index, const KeyBatch& batch,
              const BoardDecoder<kWordCount>& decoder)
      : board_class_(layout.classes[class_index]), is_key_wide_(layout.key_word_count > 1) {
    for (const KeyField& field : board_class_.rank_fields) {
      rank_fields_.push_back(add_key_column(field, batch));
    }
    for (const BoardClass& board_class : std::span(layout.classes).subspan(class_index)) {
      for (const BitmapField& bitmap : board_class.bitmap_fields) {
        add_key_column(bitmap.field, batch);
      }
    }
    if (is_key_wide_) source_columns_.push_back(batch.get_index_column());
    if (board_class_.are_pieces_distinct) {
      field_unit_column_ = get_column_count();
      source_columns_.push_back(batch.get_index_column());  // Any column: it is overwritten.
    }
    for (std::size_t index = class_index; index < layout.classes.size(); ++index) {
      if (layout.classes[index].bitmap_fields.empty()) continue;
      const std::size_t free_column = add_board_columns(decoder.get_free_cells(index));
      if (index > class_index) {
        add_board_columns(decoder.get_anchors(index));
        later_free_columns_.push_back(free_column);
      }
      for (BitmapField bitmap : layout.classes[index].bitmap_fields) {
        bitmap.field = add_key_column(bitmap.field, batch);
        (index == class_index ? own_bitmaps_ : later_bitmaps_).push_back({bitmap, free_column});
      }
    }
    add_board_columns(decoder.get_empty_cells());
  }

  [[nodiscard]] std::span<const KeyWord* const> get_source_columns() const {
    return source_columns_;
  }
  [[nodiscard]] std::size_t get_column_count() const { return kWordCount + source_columns_.size(); }

  // The first columns of the boards to which the caller adds the cells of a removed piece.
  [[nodiscard]] std::span<const std::size_t> get_later_free_columns() const {
    return later_free_columns_;
  }

  void remove_pieces(ColumnView rows, std::size_t row_count) const {
    for (const CarriedBitmap& bitmap : own_bitmaps_) {
      toggle_anchor_bits(bitmap, rows, row_count, rows.get_column(bitmap.bitmap.field.word_index));
    }
    if (board_class_.are_pieces_distinct) {
      clear_matching_field(rows, row_count);
    } else if (rank_fields_.size() > 1) {  // A single rank is overwritten by the insertion.
      remove_ranks(rows, row_count);
    }
  }

  // Overwrites the columns of the empty cells.
  void append_successors(ColumnView rows, std::size_t row_count, KeyBatch& batch) const {
    for (const CarriedBitmap& bitmap : later_bitmaps_) encode_bitmap(bitmap, rows, row_count);
    // The last pass over a one-word key writes it to the output.
    KeyWord* output = is_key_wide_ ? nullptr : batch.append_narrow_successors(row_count);
    for (const CarriedBitmap& bitmap : own_bitmaps_) {
      const bool is_last = output != nullptr && &bitmap == &own_bitmaps_.back();
      toggle_anchor_bits(bitmap, rows, row_count,
                         is_last ? output : rows.get_column(bitmap.bitmap.field.word_index));
    }
    if (!rank_fields_.empty()) {
      if (is_key_wide_) output = rows.get_column(rank_fields_.back().word_index);
      if (board_class_.are_pieces_distinct) {
        fill_cleared_field(rows, row_count, output);
      } else {
        insert_ranks(rows, row_count, output);
      }
    }
    if (is_key_wide_) {
      const KeyWord* parent_indices = rows.get_column(kWordCount + changed_word_indices_.size());
      batch.append_wide_successors({parent_indices, row_count}, changed_word_indices_,
                                   rows.skip_columns(kWordCount));
    }
  }

 private:
  // In the fields of this class, word_index is the index of a column of the rows.
  struct CarriedBitmap {
    BitmapField bitmap;
    std::size_t free_column;  // For a later class, the columns of its anchors follow.
  };

  // Ranks are small, so they are compared as signed 32-bit lanes, which every target supports.
  using RankTag = std::conditional_t<kWordLaneCount == 1, hn::RebindToSigned<WordTag>,
                                     hn::Repartition<std::int32_t, WordTag>>;
  using RankVector = hn::Vec<RankTag>;

  // Carries the key word of `field` in the rows. Returns the field with that column's index.
  KeyField add_key_column(KeyField field, const KeyBatch& batch) {
    const std::size_t index =
        std::ranges::find(changed_word_indices_, field.word_index) - changed_word_indices_.begin();
    if (index == changed_word_indices_.size()) {
      changed_word_indices_.push_back(field.word_index);
      source_columns_.push_back(batch.get_key_column(field.word_index));
    }
    field.word_index = kWordCount + index;
    return field;
  }

  // Returns the index of the first added column.
  std::size_t add_board_columns(ColumnView board) {
    for (std::size_t word = 0; word < kWordCount; ++word) {
      source_columns_.push_back(board.get_column(word));
    }
    return get_column_count() - kWordCount;
  }

  HWY_NOINLINE static void toggle_anchor_bits(const CarriedBitmap& carried, ColumnView rows,
                                              std::size_t row_count, KeyWord* output) {
    const KeyWord* keys = rows.get_column(carried.bitmap.field.word_index);
    const WordVector first_bit = broadcast_word(KeyWord{1} << carried.bitmap.field.shift);
    const Block cells = Block::broadcast_board(carried.bitmap.cells);
    const ColumnView free_cells = rows.skip_columns(carried.free_column);
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      const Block set = Block::load_rows(rows, row);
      const Block lower = set.find_lower_cells() & Block::load_rows(free_cells, row) & cells;
      const Block anchor = set.keep_lowest_cells() & cells;
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
        const std::size_t offset = row + (vector * kWordLaneCount);
        const WordVector bit = hn::IfThenElseZero(is_nonzero(anchor.merge_words(vector)),
                                                  hn::Shl(first_bit, lower.count_cells(vector)));
        store_words(load_words(keys + offset) ^ bit, output + offset);
      }
    }
  }

  // Three passes, because the middle one has no vector instruction.
  HWY_NOINLINE void encode_bitmap(const CarriedBitmap& carried, ColumnView rows,
                                  std::size_t row_count) const {
    const OffsetSet& shape = board_class_.shape;
    const Block cells = Block::broadcast_board(carried.bitmap.cells);
    const ColumnView free_cells = rows.skip_columns(carried.free_column);
    const ColumnView masks = rows.skip_columns(get_column_count() - kWordCount);
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      const Block covered = Block::load_rows(rows, row).keep_lowest_cells().cover_shape(shape);
      (Block::load_rows(free_cells, row).remove_cells(covered) & cells).store_rows(masks, row);
    }
    const ColumnView anchors = free_cells.skip_columns(kWordCount);
    const std::size_t first_word = kWordCount == 1 ? 0 : carried.bitmap.first_board_word;
    const std::size_t last_word = kWordCount == 1 ? 0 : carried.bitmap.last_board_word;
    KeyWord* values = masks.get_column(last_word);
    extract_column_bits(anchors.get_column(last_word), values, row_count);
    for (std::size_t word = last_word; word-- > first_word;) {
      const KeyWord* word_masks = masks.get_column(word);
      const KeyWord* word_anchors = anchors.get_column(word);
      for (std::size_t row = 0; row < row_count; ++row) {
        values[row] = (values[row] << hwy::PopCount(word_masks[row])) |
                      extract_bits(word_anchors[row], word_masks[row]);
      }
    }
    const KeyField field = carried.bitmap.field;
    KeyWord* keys = rows.get_column(field.word_index);
    for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
      const WordVector key =
          hn::AndNot(broadcast_word(field.get_word_mask()), load_words(keys + row));
      store_words(key | shift_left(load_words(values + row), field.shift), keys + row);
    }
  }

  // Sets masks[i] to extract_bits(words[i], masks[i]), for whole vectors of rows.
  static HWY_INLINE void extract_column_bits(const KeyWord* words, KeyWord* masks,
                                             std::size_t row_count) {
    for (const KeyWord* end = words + row_count; words < end;
         words += kWordLaneCount, masks += kWordLaneCount) {
      HWY_UNROLL(8)
      for (std::size_t lane = 0; lane < kWordLaneCount; ++lane) {
        masks[lane] = extract_bits(words[lane], masks[lane]);
      }
    }
  }

  [[nodiscard]] HWY_INLINE std::array<RankVector, Block::kVectorCount> rank_anchors(
      ColumnView rows, std::size_t row) const {
    const Block lower = Block::load_rows(rows, row).find_lower_cells() &
                        Block::broadcast_board(board_class_.anchors);
    std::array<RankVector, Block::kVectorCount> ranks;
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
      ranks[vector] = hn::BitCast(RankTag{}, lower.count_cells(vector));
    }
    return ranks;
  }

  static HWY_INLINE RankVector read_rank(WordVector key, const KeyField& field) {
    return hn::BitCast(RankTag{}, shift_right(key, field.shift) & broadcast_word(field.value_mask));
  }
  static HWY_INLINE WordVector write_rank(WordVector key, const KeyField& field, RankVector rank) {
    return hn::AndNot(broadcast_word(field.get_word_mask()), key) |
           shift_left(hn::BitCast(kWordTag, rank), field.shift);
  }

  // Moves the ranks above the piece's one field towards the front. The last field is then unused.
  HWY_NOINLINE void remove_ranks(ColumnView rows, std::size_t row_count) const {
    const std::span<const KeyField> fields = rank_fields_;
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      const auto removed = rank_anchors(rows, row);
      for (std::size_t index = 1; index < fields.size(); ++index) {
        const KeyField field = fields[index - 1];
        const KeyField next_field = fields[index];
        KeyWord* keys = rows.get_column(field.word_index) + row;
        const KeyWord* next_keys = rows.get_column(next_field.word_index) + row;
        HWY_UNROLL(4)
        for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
          const std::size_t offset = vector * kWordLaneCount;
          const WordVector key = load_words(keys + offset);
          const RankVector rank = read_rank(key, field);
          const RankVector next = read_rank(load_words(next_keys + offset), next_field);
          const RankVector kept = hn::IfThenElse(hn::Lt(rank, removed[vector]), rank, next);
          store_words(write_rank(key, field, kept), keys + offset);
        }
      }
    }
  }

  // One pass of insertion sort. Writes the key word of the last field to `output`.
  HWY_NOINLINE void insert_ranks(ColumnView rows, std::size_t row_count, KeyWord* output) const {
    const auto fields = std::span(rank_fields_).first(rank_fields_.size() - 1);
    const KeyField last_field = rank_fields_.back();
    const KeyWord* last_keys = rows.get_column(last_field.word_index);
    for (std::size_t row = 0; row < row_count; row += Block::kRowCount) {
      auto pending = rank_anchors(rows, row);
      for (const KeyField field : fields) {
        KeyWord* keys = rows.get_column(field.word_index) + row;
        HWY_UNROLL(4)
        for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
          const std::size_t offset = vector * kWordLaneCount;
          const WordVector key = load_words(keys + offset);
          const RankVector rank = read_rank(key, field);
          store_words(write_rank(key, field, hn::Min(rank, pending[vector])), keys + offset);
          pending[vector] = hn::Max(rank, pending[vector]);
        }
      }
      HWY_UNROLL(4)
      for (std::size_t vector = 0; vector < Block::kVectorCount; ++vector) {
        const std::size_t offset = row + (vector * kWordLaneCount);
        store_words(write_rank(load_words(last_keys + offset), last_field, pending[vector]),
                    output + offset);
      }
    }
  }

  // Clears the field that has the rank of the piece's anchor, and records the field's lowest bit.
  HWY_NOINLINE void clear_matching_field(ColumnView rows, std::size_t row_count) const {
    KeyWord unit_bits = 0;
    for (const KeyField& field : rank_fields_) unit_bits |= KeyWord{1} << field.shift;
    const int top_bit = std::popcount(rank_fields_.front().value_mask) - 1;
    const WordVector all_units = broadcast_word(unit_bits);
    KeyWord* keys = rows.get_column(rank_fields_.front().word_index);
    KeyWord* units = rows.get_column(field_unit_column_);
    for (std::size_t row = 0; row < row_count;) {
      for (const RankVector& ranks : rank_anchors(rows, row)) {
        const WordVector key = load_words(keys + row);
        const WordVector repeated_rank = hn::BitCast(kWordTag, ranks) * all_units;
        const WordVector difference = key ^ repeated_rank;
        // The lowest field whose top bit the subtraction sets is the one that is 0.
        const WordVector borrows =
            shift_right(hn::AndNot(difference, difference - all_units), top_bit) & all_units;
        const WordVector unit = hn::AndNot(borrows - broadcast_word(1), borrows);
        store_words(hn::AndNot(shift_left(unit, top_bit + 1) - unit, key), keys + row);
        store_words(unit, units + row);
        row += kWordLaneCount;
      }
    }
  }

  HWY_NOINLINE void fill_cleared_field(ColumnView rows, std::size_t row_count,
                                       KeyWord* output) const {
    const KeyWord* keys = rows.get_column(rank_fields_.front().word_index);
    const KeyWord* units = rows.get_column(field_unit_column_);
    for (std::size_t row = 0; row < row_count;) {
      for (const RankVector& ranks : rank_anchors(rows, row)) {
        store_words(
            load_words(keys + row) | (hn::BitCast(kWordTag, ranks) * load_words(units + row)),
            output + row);
        row += kWordLaneCount;
      }
    }
  }

  const BoardClass& board_class_;
  bool is_key_wide_;
  std::vector<std::size_t> changed_word_indices_;  // The key words in the first source columns.
  std::vector<const KeyWord*> source_columns_;
  std::vector<KeyField> rank_fields_;
  std::size_t field_unit_column_ = 0;  // For distinct pieces: the lowest bit of the cleared field.
  std::vector<CarriedBitmap> own_bitmaps_;
  std::vector<CarriedBitmap> later_bitmaps_;
  std::vector<std::size_t> later_free_columns_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
