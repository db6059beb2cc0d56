// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SLICED_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SLICED_ENCODER_INL_H
#undef NEROLI_SEARCH_SLICED_ENCODER_INL_H
#else
#define NEROLI_SEARCH_SLICED_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "search/moves/board/board_layout.h"
#include "search/moves/board/simd_boards-inl.h"
#include "search/moves/key_batch.h"
#include "search/moves/sliced/sliced_moves-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// The piece that a list of moves belongs to.
struct MovingPiece {
  std::size_t class_index = 0;
  std::size_t field_index = 0;  // For a class with rank fields.
  // Only one for a bitmap class, and in the `piece` metric if the layout has an empty-cell list.
  std::span<const Placement> sources;
};

// Converts the moves of one piece to keys. A row is one move in one key.
class SlicedEncoder {
 public:
  explicit SlicedEncoder(const BoardLayout& layout) : layout_(layout), rows_(0, 0) {
    std::size_t max_word_count = 0;
    for (const BoardClass& board_class : layout.classes) {
      tables_.push_back(create_tables(board_class));
      max_word_count = std::max(max_word_count, tables_.back().word_indices.size());
    }
    rows_ = ColumnArray(kKeyColumn + max_word_count, kMaskKeyCount);
  }

  // Appends one successor per required key of each move, and returns their count.
  std::size_t append_successors(const MovingPiece& piece, std::span<const SlicedMove> moves,
                                KeyBatch& batch) {
    const ClassTables& tables = tables_[piece.class_index];
    list_rows(tables, moves);
    if (row_count_ == 0) return 0;
    copy_parents(tables, batch);
    if (!tables.rank_fields.empty()) {
      write_rank(tables.rank_fields[piece.field_index]);
      restore_order(tables.rank_fields, piece.field_index);
    } else if (!tables.bitmap_bits.empty()) {
      toggle_bitmap_bits(tables, piece.sources.front().anchor);
    }
    if (!tables.empty_cell_fields.empty()) update_empty_cells(piece, moves);
    write_successors(tables, batch);
    return row_count_;
  }

  // Adds the key of each of `rows` of the last call to keys[d], where d is its move's direction.
  void collect_keys(std::span<const KeyWord> rows,
                    std::array<StoredMask, kDirectionCount>& keys) const {
    const KeyWord* tags = rows_.get_view().get_column(kTagColumn);
    const KeyWord* key_indices = rows_.get_view().get_column(kIndexColumn);
    for (const std::size_t row : rows) keys[get_direction(tags[row])].add_key(key_indices[row]);
  }

 private:
  // The lowest bit of kBitColumn is the row's key within a word of a mask. From the least
  // significant bits, kTagColumn has the index of that word, the direction, the index of the move
  // and the rank of its destination.
  static constexpr std::size_t kBitColumn = 0;
  static constexpr std::size_t kTagColumn = 1;
  static constexpr std::size_t kIndexColumn = 2;  // The index of the key in the batch.
  static constexpr std::size_t kKeyColumn = 3;
  static constexpr int kDirectionShift = 8;
  static constexpr int kMoveShift = 16;
  static constexpr int kRankShift = 48;

  // In these fields, word_index is the index of a column of the rows.
  struct ClassTables {
    std::vector<std::size_t> word_indices;  // The key words in the columns from kKeyColumn on.
    std::vector<KeyField> rank_fields;
    std::vector<KeyField> bitmap_bits;  // By rank.
    std::vector<KeyField> empty_cell_fields;
    std::vector<std::uint16_t> ranks;  // By anchor.
    Bitboard shape;
  };

  static std::size_t get_direction(KeyWord tag) {
    return (tag >> kDirectionShift) % kDirectionCount;
  }
  static std::uint32_t get_move_index(KeyWord tag) { return tag >> kMoveShift; }

  [[nodiscard]] ClassTables create_tables(const BoardClass& board_class) const {
    ClassTables tables;
    const auto add_column = [&](const KeyField& field) {
      return assign_column(field, kKeyColumn, tables.word_indices);
    };
    if (layout_.key_word_count <= KeyBatch::kMaxJoinedWordCount) {
      for (std::size_t word = 0; word < layout_.key_word_count; ++word)
        add_column({.word_index = word});
    }
    for (const KeyField& field : board_class.rank_fields)
      tables.rank_fields.push_back(add_column(field));
    for (const KeyField& field : layout_.get_empty_cell_fields())
      tables.empty_cell_fields.push_back(add_column(field));
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      const KeyField field = add_column(bitmap.field);
      for (int bit = 0; bit < std::countr_one(field.value_mask); ++bit) {
        tables.bitmap_bits.push_back({field.word_index, field.shift + bit, 1});
      }
    }
    tables.ranks.resize(board_class.anchor_bits.back() + 1);
    for (std::size_t rank = 0; rank < board_class.anchor_bits.size(); ++rank) {
      tables.ranks[board_class.anchor_bits[rank]] = rank;
    }
    for (const int offset : board_class.shape.offsets) tables.shape.set_bit(offset);
    return tables;
  }

  void list_rows(const ClassTables& tables, std::span<const SlicedMove> moves) {
    rows_.reserve_rows(moves.size() * kMaskWordCount);
    const ColumnView rows = rows_.get_view();
    std::size_t row_count = 0;
    for (std::size_t index = 0; index < moves.size(); ++index) {
      const SlicedMove& move = moves[index];
      WordVector tags = hn::Iota(kWordTag, 0) |
                        broadcast_word((KeyWord{tables.ranks[move.destination]} << kRankShift) |
                                       (index << kMoveShift) | (move.direction << kDirectionShift));
      for (const WordVector bits : load_mask(move.required_keys).vectors) {
        const LaneSelection selection(is_nonzero(bits));
        selection.store_lanes(bits, rows.get_column(kBitColumn) + row_count);
        selection.store_lanes(tags, rows.get_column(kTagColumn) + row_count);
        row_count += selection.get_count();
        tags += broadcast_word(kWordLaneCount);
      }
    }
    row_count_ = expand_rows(BitIterator<1>{}, rows_, Constant<2>{}, row_count);
  }

  void copy_parents(const ClassTables& tables, const KeyBatch& batch) const {
    const ColumnView rows = rows_.get_view();
    const KeyWord* bits = rows.get_column(kBitColumn);
    const KeyWord* tags = rows.get_column(kTagColumn);
    KeyWord* key_indices = rows.get_column(kIndexColumn);
    const auto copy_words = [&](std::size_t index, auto get_key_index) NEROLI_INLINE_LAMBDA {
      const KeyWord* parents = batch.get_key_column(tables.word_indices[index]);
      KeyWord* words = rows.get_column(kKeyColumn + index);
      HWY_UNROLL(4)
      for (std::size_t row = 0, row_count = row_count_; row < row_count; ++row) {
        words[row] = parents[get_key_index(row)];
      }
    };
    copy_words(0, [=](std::size_t row) NEROLI_INLINE_LAMBDA {
      return key_indices[row] = (hwy::Num0BitsBelowLS1Bit_Nonzero64(bits[row]) * kMaskWordCount) +
                                (tags[row] % kMaskWordCount);
    });
    for (std::size_t index = 1; index < tables.word_indices.size(); ++index) {
      copy_words(index, [=](std::size_t row) NEROLI_INLINE_LAMBDA { return key_indices[row]; });
    }
  }

  void write_successors(const ClassTables& tables, KeyBatch& batch) const {
    const ColumnView keys = rows_.get_view().skip_columns(kKeyColumn);
    if (layout_.key_word_count == 1) {
      std::copy_n(keys.words, row_count_, batch.append_narrow_successors(row_count_));
    } else if (layout_.key_word_count <= KeyBatch::kMaxJoinedWordCount) {
      batch.append_joined_successors(keys, row_count_);
    } else {
      batch.append_wide_successors({rows_.get_view().get_column(kIndexColumn), row_count_},
                                   tables.word_indices, keys);
    }
  }

  // Toggles `bits` in the field's value, in the vector of rows at `row`.
  static HWY_INLINE void toggle_field(const ColumnView rows, std::size_t row, const KeyField& field,
                                      WordVector bits) {
    KeyWord* words = rows.get_column(field.word_index) + row;
    store_words(load_words(words) ^ shift_left(bits, field.shift), words);
  }
  static HWY_INLINE WordVector load_field(const ColumnView rows, std::size_t row,
                                          const KeyField& field) {
    return read_field(load_words(rows.get_column(field.word_index) + row), field);
  }

  void write_rank(const KeyField field) const {
    const ColumnView rows = rows_.get_view();
    visit_vectors<1>(row_count_, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const WordVector rank =
          hn::ShiftRight<kRankShift>(load_words(rows.get_column(kTagColumn) + row));
      toggle_field(rows, row, field, load_field(rows, row, field) ^ rank);
    });
  }

  // Puts the lesser of two ranks into the first field. Returns whether that changed any row.
  [[nodiscard]] HWY_NOINLINE bool order_ranks(const KeyField first, const KeyField second) const {
    const ColumnView rows = rows_.get_view();
    // Padding rows that are 0 never change.
    store_words(hn::Zero(kWordTag), rows.get_column(first.word_index) + row_count_);
    WordVector any_change = hn::Zero(kWordTag);
    visit_vectors<1>(row_count_, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const WordVector first_rank = load_field(rows, row, first);
      const RankVector least = hn::Min(hn::BitCast(RankTag(), first_rank),
                                       hn::BitCast(RankTag(), load_field(rows, row, second)));
      const WordVector change = first_rank ^ hn::BitCast(kWordTag, least);
      toggle_field(rows, row, first, change);
      toggle_field(rows, row, second, change);
      any_change |= change;
    });
    return !hn::AllFalse(kWordTag, is_nonzero(any_change));
  }

  // Sorts a rank list in which only fields[index] may be out of order.
  void restore_order(std::span<const KeyField> fields, std::size_t index) const {
    for (std::size_t end = index; end > 0 && order_ranks(fields[end - 1], fields[end]);) --end;
    while (index + 1 < fields.size() && order_ranks(fields[index], fields[index + 1])) ++index;
  }

  void toggle_bitmap_bits(const ClassTables& tables, int source) const {
    const ColumnView rows = rows_.get_view();
    const KeyField source_bit = tables.bitmap_bits[tables.ranks[source]];
    const KeyField* bitmap_bits = tables.bitmap_bits.data();
    for (std::size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      for (const KeyField& bit :
           {source_bit, bitmap_bits[rows.get_column(kTagColumn)[row] >> kRankShift]}) {
        rows.get_column(bit.word_index)[row] ^= KeyWord{1} << bit.shift;
      }
    }
  }

  // Replaces the cells that each move enters by those that it vacates, and sorts the list.
  void update_empty_cells(const MovingPiece& piece, std::span<const SlicedMove> moves) {
    const std::span<const KeyField> fields = tables_[piece.class_index].empty_cell_fields;
    const ColumnView rows = rows_.get_view();
    KeyWord* changes = rows.get_column(kBitColumn);
    const std::size_t change_count = list_cell_changes(piece, moves);
    for (std::size_t index = 0; index < change_count; ++index) {
      const KeyWord* move_changes = &cell_changes_[index * moves.size()];
      for (std::size_t row = 0, row_count = row_count_; row < row_count; ++row) {
        changes[row] = move_changes[get_move_index(rows.get_column(kTagColumn)[row])];
      }
      for (const KeyField field : fields) {
        visit_vectors<1>(row_count_, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
          const WordVector change = load_words(changes + row);
          const RowMask is_entered =
              hn::Eq(load_field(rows, row, field), hn::ShiftRight<32>(change));
          toggle_field(rows, row, field,
                       hn::IfThenElseZero(is_entered, change & broadcast_word(field.value_mask)));
        });
      }
    }
    for (std::size_t index = 1; index < fields.size(); ++index)
      restore_order(fields.first(index + 1), index);
  }

  // Sets cell_changes_, and returns the greatest number of cells that a move enters.
  std::size_t list_cell_changes(const MovingPiece& piece, std::span<const SlicedMove> moves) {
    const std::vector<int>& offsets = layout_.classes[piece.class_index].shape.offsets;
    const Bitboard& shape = tables_[piece.class_index].shape;
    const auto is_covered = [&](int anchor, int cell) {
      return cell >= anchor && shape.has_bit(cell - anchor);
    };
    const std::vector<std::uint16_t>& ranks = tables_.back().ranks;
    cell_changes_.assign(
        moves.size() * std::min(offsets.size(), layout_.get_empty_cell_fields().size()), 0);
    std::size_t max_count = 0;
    for (std::size_t index = 0; index < moves.size(); ++index) {
      const int source = moves[index].source;
      const int destination = moves[index].destination;
      auto vacated_offset = offsets.begin();
      std::size_t count = 0;
      for (const int offset : offsets) {
        if (is_covered(source, destination + offset)) continue;
        while (is_covered(destination, source + *vacated_offset)) ++vacated_offset;
        const KeyWord entered_rank = ranks[destination + offset];
        cell_changes_[(count++ * moves.size()) + index] =
            (entered_rank << 32) | (entered_rank ^ ranks[source + *vacated_offset++]);
      }
      max_count = std::max(max_count, count);
    }
    return max_count;
  }

  const BoardLayout& layout_;
  std::vector<ClassTables> tables_;
  ColumnArray rows_;
  std::size_t row_count_ = 0;
  // By entered cell of a move, then by move: its rank in the high half, and the XOR of that and a
  // vacated cell's rank in the low half. 0 if the move enters fewer cells.
  std::vector<KeyWord> cell_changes_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
