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

#include "search/moves/bitboard/board_decoder-inl.h"
#include "search/moves/bitboard/board_planes-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Converts the moves of one class to keys. A move changes the class's own fields, the bitmap
// fields of all later classes and the empty-cell list.
//
// It works on rows with the two boards of board_moves-inl.h, followed by copies of
// get_carried_columns().
template <typename Board>
class MoveEncoder {
 public:
  // If `is_for_steps`, the rows come from a StepIterator, and otherwise from a FloodIterator.
  MoveEncoder(const BoardLayout& layout, std::size_t class_index, bool is_for_steps,
              const KeyBatch& batch, const BoardDecoder<Board>& decoder)
      : board_class_(layout.classes[class_index]), key_word_count_(layout.key_word_count) {
    if (key_word_count_ <= KeyBatch::kMaxJoinedWordCount) {
      for (std::size_t word = 0; word < key_word_count_; ++word)
        add_key_column({.word_index = word}, batch);
    }
    for (const KeyField& field : board_class_.rank_fields) {
      rank_fields_.push_back(add_key_column(field, batch));
    }
    for (const BoardClass& board_class : std::span(layout.classes).subspan(class_index)) {
      for (const BitmapField& bitmap : board_class.bitmap_fields) {
        add_key_column(bitmap.field, batch);
      }
    }
    for (const KeyField& field : layout.get_empty_cell_fields()) {
      empty_cell_fields_.push_back(add_key_column(field, batch));
    }
    if (key_word_count_ > KeyBatch::kMaxJoinedWordCount ||
        (is_for_steps && layout.can_omit_successors() && class_index > 0)) {
      carried_columns_.push_back(batch.get_index_column());
    }
    if (is_for_steps && rank_fields_.size() > 1) {
      source_column_ = add_board(decoder.get_anchors(class_index));
    }
    if (!empty_cell_fields_.empty()) {
      ranked_cells_ = &layout.classes.back().anchors;
      empty_column_ = add_board(decoder.get_empty_cells());
    }
    for (std::size_t index = class_index; index < layout.classes.size(); ++index) {
      if (layout.classes[index].bitmap_fields.empty()) continue;
      const bool is_own = index == class_index;
      const std::size_t bit_column = is_own ? kMoveColumn : add_board(decoder.get_anchors(index));
      ColumnView masks = decoder.get_bitmap_masks(index);
      for (BitmapField bitmap : layout.classes[index].bitmap_fields) {
        bitmap.field = add_key_column(bitmap.field, batch);
        (is_own ? own_bitmaps_ : later_bitmaps_).push_back({bitmap, bit_column, add_board(masks)});
        masks = Board::skip_boards(masks, 1);
      }
    }
  }

  [[nodiscard]] std::span<const KeyWord* const> get_carried_columns() const {
    return carried_columns_;
  }
  [[nodiscard]] std::size_t get_column_count() const {
    return kKeyColumn + carried_columns_.size();
  }

  // Returns the index of each row's position. Precondition: the key has over
  // KeyBatch::kMaxJoinedWordCount words, or the rows are steps, the layout can omit successors and
  // the class is not the first.
  [[nodiscard]] const KeyWord* get_position_indices(ColumnView rows) const {
    return rows.get_column(kKeyColumn + changed_word_indices_.size());
  }

  // Overwrites the carried columns, except for the indices.
  void append_successors(ColumnView rows, std::size_t row_count, KeyBatch& batch) const {
    for (const CarriedBitmap& bitmap : later_bitmaps_) {
      dispatch_offsets<kMaxFixedShapeSize>(
          board_class_.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
            update_masks(shape, bitmap.bitmap, rows, bitmap.mask_column, row_count);
          });
      const KeyField& field = bitmap.bitmap.field;
      merge_values(extract_values(bitmap, rows, row_count), field.shift, field.get_word_mask(),
                   rows.get_column(field.word_index), rows.get_column(field.word_index), row_count);
    }
    // The last pass over a one-word key writes it to the output.
    const KeyField& last_field = !empty_cell_fields_.empty() ? empty_cell_fields_.back()
                                 : rank_fields_.empty()      ? own_bitmaps_.back().bitmap.field
                                                             : rank_fields_.back();
    KeyWord* output = key_word_count_ > 1 ? rows.get_column(last_field.word_index)
                                          : batch.append_narrow_successors(row_count);
    const auto get_output = [&](const KeyField& field) {
      return empty_cell_fields_.empty() ? output : rows.get_column(field.word_index);
    };
    if (!rank_fields_.empty()) {
      update_ranks(rows, row_count, get_output(rank_fields_.back()));
    } else if (!own_bitmaps_.empty()) {
      update_own_bitmaps(rows, row_count, get_output(own_bitmaps_.back().bitmap.field));
    }
    if (!empty_cell_fields_.empty()) update_empty_cells(rows, row_count, output);
    if (key_word_count_ == 1) return;
    if (key_word_count_ <= KeyBatch::kMaxJoinedWordCount) {
      batch.append_joined_successors(rows.skip_columns(kKeyColumn), row_count);
    } else {
      batch.append_wide_successors({get_position_indices(rows), row_count}, changed_word_indices_,
                                   rows.skip_columns(kKeyColumn));
    }
  }

 private:
  static constexpr std::size_t kMoveColumn = 0;
  static constexpr std::size_t kKeyColumn = 2 * Board::kWordCount;

  // In the fields of this class, word_index is the index of a column of the rows.
  struct CarriedBitmap {
    BitmapField bitmap;
    std::size_t bit_column;  // A board: the move for an own field, or the anchors of a later class.
    std::size_t mask_column;  // A board: the cells that have a bit.
  };

  // Carries the key word of `field` in the rows. Returns the field with that column's index.
  KeyField add_key_column(KeyField field, const KeyBatch& batch) {
    const KeyField column_field = assign_column(field, kKeyColumn, changed_word_indices_);
    if (carried_columns_.size() < changed_word_indices_.size()) {
      carried_columns_.push_back(batch.get_key_column(field.word_index));
    }
    return column_field;
  }

  // Carries the first board of `columns` in the rows, and returns its first column there.
  std::size_t add_board(ColumnView columns) {
    for (std::size_t word = 0; word < Board::kWordCount; ++word) {
      carried_columns_.push_back(columns.get_column(word));
    }
    return get_column_count() - Board::kWordCount;
  }

  template <typename Shape>
  HWY_NOINLINE static void update_masks(const Shape shape, const BitmapField& bitmap,
                                        const ColumnView rows, std::size_t mask_column,
                                        std::size_t row_count) {
    const Board cells = Board::broadcast_board(bitmap.cells);
    const ColumnView moves = rows.skip_columns(kMoveColumn);
    const ColumnView masks = rows.skip_columns(mask_column);
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board changed = shape.find_changed_cells(Board::load_rows(moves, row)) & cells;
      (Board::load_rows(masks, row) ^ changed).store_rows(masks, row);
    });
  }

  // Packs the bits at the cells of the masks, with scalar instructions. Returns the column of the
  // results, which replace the masks.
  HWY_NOINLINE static const KeyWord* extract_values(const CarriedBitmap& carried, ColumnView rows,
                                                    std::size_t row_count) {
    const ColumnView bits = rows.skip_columns(carried.bit_column);
    const ColumnView masks = rows.skip_columns(carried.mask_column);
    visit_scalar_rows(row_count, [=](std::size_t row) NEROLI_INLINE_LAMBDA {
      KeyWord value = 0;
      for (std::size_t word = Board::kWordCount; word-- > 0;) {
        const KeyWord mask = masks.get_column(word)[row];
        value =
            (value << (hwy::PopCount(mask) % 64)) | extract_bits(bits.get_column(word)[row], mask);
      }
      masks.words[row] = value;
    });
    return masks.words;
  }

  // Clears `cleared_bits` in each key, and toggles the bits of its shifted value.
  HWY_NOINLINE static void merge_values(const KeyWord* values, int shift, KeyWord cleared_bits,
                                        const KeyWord* keys, KeyWord* output,
                                        std::size_t row_count) {
    visit_vectors<4>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      store_words(hn::AndNot(broadcast_word(cleared_bits), load_words(keys + row)) ^
                      shift_left(load_words(values + row), shift),
                  output + row);
    });
  }

  // Writes the key word of the last field to `output`, as update_ranks does.
  void update_own_bitmaps(ColumnView rows, std::size_t row_count, KeyWord* output) const {
    if (kHasVectorPopcount && own_bitmaps_.size() == 1) {
      toggle_bitmap_bits(own_bitmaps_.front(), rows, row_count, output);
      return;
    }
    for (const CarriedBitmap& bitmap : own_bitmaps_) {
      KeyWord* keys = rows.get_column(bitmap.bitmap.field.word_index);
      merge_values(extract_values(bitmap, rows, row_count), bitmap.bitmap.field.shift, 0, keys,
                   &bitmap == &own_bitmaps_.back() ? output : keys, row_count);
    }
  }

  // Precondition: the field has a bit for both anchors of each move.
  HWY_NOINLINE static void toggle_bitmap_bits(const CarriedBitmap& carried, const ColumnView rows,
                                              std::size_t row_count, KeyWord* output) {
    const KeyWord* keys = rows.get_column(carried.bitmap.field.word_index);
    const WordVector first_bit = broadcast_word(KeyWord{1} << carried.bitmap.field.shift);
    const ColumnView mask_columns = rows.skip_columns(carried.mask_column);
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board masks = Board::load_rows(mask_columns, row);
      Board higher = Board::load_rows(rows.skip_columns(kMoveColumn), row);
      const Board lower = higher.remove_lowest_cell();
      store_words(load_words(keys + row) ^ hn::Shl(first_bit, lower.count_lower_cells(masks)) ^
                      hn::Shl(first_bit, higher.count_lower_cells(masks)),
                  output + row);
    });
  }

  // Writes the ranks of the cells that are empty after the move, in one pass per field.
  void update_empty_cells(const ColumnView rows, std::size_t row_count, KeyWord* output) const {
    const ColumnView empty_columns = rows.skip_columns(empty_column_);
    dispatch_offsets<kMaxFixedShapeSize>(board_class_.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
      toggle_changed_cells(shape, rows.skip_columns(kMoveColumn), empty_columns, row_count);
    });
    const Board anchors = Board::broadcast_board(*ranked_cells_);
    for (std::size_t index = 0; index < empty_cell_fields_.size(); ++index) {
      const KeyField field = empty_cell_fields_[index];
      KeyWord* keys = rows.get_column(field.word_index);
      KeyWord* new_keys = index + 1 == empty_cell_fields_.size() ? output : keys;
      visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        Board empty_cells = Board::load_rows(empty_columns, row);
        const WordVector rank = empty_cells.remove_lowest_cell().count_lower_cells(anchors);
        empty_cells.store_rows(empty_columns, row);
        store_words(hn::AndNot(broadcast_word(field.get_word_mask()), load_words(keys + row)) |
                        shift_left(rank, field.shift),
                    new_keys + row);
      });
    }
  }

  template <typename Shape>
  HWY_NOINLINE static void toggle_changed_cells(const Shape shape, const ColumnView moves,
                                                const ColumnView cells, std::size_t row_count) {
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      (Board::load_rows(cells, row) ^ shape.find_changed_cells(Board::load_rows(moves, row)))
          .store_rows(cells, row);
    });
  }

  void update_ranks(ColumnView rows, std::size_t row_count, KeyWord* output) const {
    if (rank_fields_.size() == 1) {
      replace_rank(rows, row_count, output);
    } else if (board_class_.bit_planes) {
      move_in_planes(*board_class_.bit_planes, rows.get_column(kMoveColumn),
                     rows.get_column(source_column_),
                     rows.get_column(rank_fields_.front().word_index), output, row_count);
    } else if (board_class_.are_pieces_distinct) {
      replace_matching_rank(rows, row_count, output);
    } else if (rank_fields_.front().word_index != rank_fields_.back().word_index) {
      replace_sorted_rank(rank_fields_.size(), rows, row_count, output);
    } else {
      dispatch_count<2, 4>(rank_fields_.size(), [&](auto count) NEROLI_INLINE_LAMBDA {
        replace_sorted_rank(count, rows, row_count, output);
      });
    }
  }

  // Calls visit_ranks(row, source_rank, destination_rank) for each vector of rows.
  template <typename Visitor>
  HWY_INLINE void visit_move_ranks(const ColumnView rows, std::size_t row_count,
                                   Visitor visit_ranks) const {
    const Board anchors = Board::broadcast_board(board_class_.anchors);
    const ColumnView moves = rows.skip_columns(kMoveColumn);
    const ColumnView sources = rows.skip_columns(source_column_);
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const Board move = Board::load_rows(moves, row);
      const Board source = move & Board::load_rows(sources, row);
      visit_ranks(row, source.count_lower_cells(anchors),
                  (move ^ source).count_lower_cells(anchors));
    });
  }

  // For a single piece, it does not matter which anchor is the source.
  HWY_NOINLINE void replace_rank(const ColumnView rows, std::size_t row_count,
                                 KeyWord* output) const {
    const Board anchors = Board::broadcast_board(board_class_.anchors);
    const int shift = rank_fields_.front().shift;
    const KeyWord* keys = rows.get_column(rank_fields_.front().word_index);
    visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      Board higher = Board::load_rows(rows.skip_columns(kMoveColumn), row);
      const Board lower = higher.remove_lowest_cell();
      const WordVector change =
          lower.count_lower_cells(anchors) ^ higher.count_lower_cells(anchors);
      store_words(load_words(keys + row) ^ shift_left(change, shift), output + row);
    });
  }

  // Removes the source's rank from the list and inserts the destination's, in one pass of insertion
  // sort. Precondition: if `field_count` is a Constant, the fields are in one key word.
  template <typename Count>
  HWY_NOINLINE void replace_sorted_rank(Count field_count, const ColumnView rows,
                                        std::size_t row_count, KeyWord* output) const {
    const auto fields = copy_if_constant(rank_fields_.data(), field_count);
    visit_move_ranks(
        rows, row_count,
        [&](std::size_t row, WordVector source, WordVector destination) NEROLI_INLINE_LAMBDA {
          const RankTag tag;
          RankVector pending = hn::BitCast(tag, destination);
          WordVector key = load_words(rows.get_column(fields[0].word_index) + row);
          WordVector rank = read_field(key, fields[0]);
          for (std::size_t index = 1; index < field_count; ++index) {
            const KeyField& field = fields[index - 1];
            const bool ends_word =
                std::is_integral_v<Count> && fields[index].word_index != field.word_index;
            const WordVector next_key =
                ends_word ? load_words(rows.get_column(fields[index].word_index) + row) : key;
            const WordVector next = read_field(next_key, fields[index]);
            const RankVector kept =
                hn::IfThenElse(hn::Lt(hn::BitCast(tag, rank), hn::BitCast(tag, source)),
                               hn::BitCast(tag, rank), hn::BitCast(tag, next));
            key ^= shift_left(rank ^ hn::BitCast(kWordTag, hn::Min(kept, pending)), field.shift);
            pending = hn::Max(kept, pending);
            rank = next;
            if (ends_word) {
              store_words(key, rows.get_column(field.word_index) + row);
              key = next_key;
            }
          }
          store_words(key ^ shift_left(rank ^ hn::BitCast(kWordTag, pending), fields.back().shift),
                      output + row);
        });
  }

  // For distinct pieces: replaces the field that has the source's rank.
  HWY_NOINLINE void replace_matching_rank(const ColumnView rows, std::size_t row_count,
                                          KeyWord* output) const {
    KeyWord unit_bits = 0;
    for (const KeyField& field : rank_fields_) unit_bits |= KeyWord{1} << field.shift;
    const int top_bit = std::popcount(rank_fields_.front().value_mask) - 1;
    const WordVector all_units = broadcast_word(unit_bits);
    const KeyWord* keys = rows.get_column(rank_fields_.front().word_index);
    visit_move_ranks(
        rows, row_count,
        [&](std::size_t row, WordVector source, WordVector destination) NEROLI_INLINE_LAMBDA {
          const WordVector key = load_words(keys + row);
          const WordVector difference = key ^ (source * all_units);
          // The lowest field whose top bit the subtraction sets is the one that is 0.
          const WordVector borrows =
              shift_right(hn::AndNot(difference, difference - all_units), top_bit) & all_units;
          const WordVector unit = hn::AndNot(borrows - broadcast_word(1), borrows);
          store_words(key ^ ((source ^ destination) * unit), output + row);
        });
  }

  const BoardClass& board_class_;
  std::size_t key_word_count_;
  std::vector<std::size_t> changed_word_indices_;  // The key words in the first carried columns.
  std::vector<const KeyWord*> carried_columns_;
  // A board that contains the source of each move, but not its destination.
  std::size_t source_column_ = Board::kWordCount;
  std::vector<KeyField> rank_fields_;
  std::vector<KeyField> empty_cell_fields_;
  const Bitboard* ranked_cells_ = nullptr;  // The cells that have a rank in empty_cell_fields_.
  std::size_t empty_column_ = 0;  // A board: the empty cells, if there is an empty-cell list.
  std::vector<CarriedBitmap> own_bitmaps_;
  std::vector<CarriedBitmap> later_bitmaps_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
