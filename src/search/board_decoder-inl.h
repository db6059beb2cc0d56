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
#include "search/board_planes-inl.h"
#include "search/key_batch.h"
#include "search/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Converts a batch of keys to columns of bitboards.
//
// The keys of a batch are neighbors in key order, so its first classes are usually constant: their
// pieces have the same anchors in every key. Those are decoded once.
template <std::size_t kWordCount>
class BoardDecoder {
 public:
  BoardDecoder(const BoardLayout& layout, std::size_t max_key_count)
      : layout_(layout),
        first_mask_columns_(assign_mask_columns(layout)),
        boards_(first_mask_columns_.back() + kScratchColumnCount, max_key_count) {
    // A bitmap class never writes the board words in which it has no anchors.
    const ColumnView view = boards_.get_view();
    std::fill(view.words, view.get_column(layout.classes.size() * kWordCount), 0);
  }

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
        decode_gap_fields(batch, index, row_count);
      }
      dispatch_offsets<kWordCount, kMaxFixedShapeSize>(
          board_class.shape, [&](auto shape) NEROLI_INLINE_LAMBDA {
            remove_covered_cells(shape, get_anchors(index), free_cells, row_count);
          });
    }
    for (std::size_t word = 0; word < kWordCount; ++word) {
      std::fill(free_cells.get_column(word) + key_count, free_cells.get_column(word) + row_count,
                0);
    }
  }

  // The boards have a multiple of this many rows.
  static constexpr std::size_t kRowMultiple = 32;

  [[nodiscard]] std::size_t get_constant_class_count() const { return constant_class_count_; }
  // Returns the cells of the floor that no constant class covers.
  [[nodiscard]] const Bitboard& get_variable_cells() const { return variable_cells_; }

  // Precondition: the class is not constant, or is not one piece that is identical to no other.
  [[nodiscard]] ColumnView get_anchors(std::size_t class_index) const {
    return boards_.get_view().skip_columns(class_index * kWordCount);
  }
  [[nodiscard]] ColumnView get_empty_cells() const { return get_anchors(layout_.classes.size()); }

  // For a bitmap class: one column per board word of each field, with the cells that have a bit.
  [[nodiscard]] ColumnView get_bitmap_masks(std::size_t class_index) const {
    return boards_.get_view().skip_columns(first_mask_columns_[class_index]);
  }

 private:
  using Board = BoardVector<kWordCount>;

  static constexpr std::size_t kScratchColumnCount = 2;
  // With more pieces, testing each step by itself is slower than testing all with shifts.
  static constexpr std::size_t kMaxConstantPieceCount = 3;

  static std::vector<std::size_t> assign_mask_columns(const BoardLayout& layout) {
    std::vector<std::size_t> columns{(layout.classes.size() + 1) * kWordCount};
    for (const BoardClass& board_class : layout.classes) {
      std::size_t column = columns.back();
      for (const BitmapField& bitmap : board_class.bitmap_fields) column += bitmap.get_word_count();
      columns.push_back(column);
    }
    return columns;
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
    if (fields.size() > 1 || board_class.identical_pieces.count > 1) fill_rows(get_anchors(constant_class_count_), anchors, row_count);
    return true;
  }

  // Sets bit (rank + biases[word]) of each word, for each field.
  template <typename Count>
  HWY_NOINLINE static void set_rank_bits(const KeyField* rank_fields, Count field_count,
                                         const std::array<KeyWord, kWordCount> biases,
                                         const ColumnView keys, const ColumnView anchors,
                                         std::size_t row_count) {
    const auto fields = copy_if_constant(rank_fields, field_count);
    visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      Board board = Board::create_empty();
      for (const KeyField& field : fields) {
        const WordVector rank =
            read_field(load_words(keys.get_column(field.word_index) + row), field);
        board = board | Board::generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
                  if constexpr (kWordCount == 1)
                    return hn::Shl(broadcast_word(KeyWord{1} << biases[0]), rank);
                  return create_bit(rank + broadcast_word(biases[word]));
                });
      }
      board.store_rows(anchors, row);
    });
  }

  void decode_rank_fields(const KeyBatch& batch, std::size_t class_index,
                          std::span<const KeyField> fields, std::size_t row_count) {
    const BoardClass& board_class = layout_.classes[class_index];
    const ColumnView anchors = get_anchors(class_index);
    // With consecutive anchors, a rank plus the bias is the anchor's bit. Otherwise it is the rank
    // within one board word, which deposit_bits converts.
    const bool is_consecutive = board_class.has_consecutive_anchors();
    std::array<KeyWord, kWordCount> biases{};
    KeyWord bias = is_consecutive ? board_class.anchor_bits.front() : 0;
    for (std::size_t word = 0; word < kWordCount; ++word) {
      biases[word] = bias;
      bias -= is_consecutive ? 64 : std::popcount(board_class.anchors.words[word]);
    }
    dispatch_count<1, kWordCount == 1 ? 4 : 0>(fields.size(), [&](auto count) NEROLI_INLINE_LAMBDA {
      set_rank_bits(fields.data(), count, biases, batch.get_key_columns(), anchors, row_count);
    });
    if (is_consecutive) return;
    for (std::size_t word = 0; word < kWordCount; ++word) {
      KeyWord* column = anchors.get_column(word);
      combine_columns(column, column, column, row_count,
                      [mask = board_class.anchors.words[word]](KeyWord bits, KeyWord)
                          NEROLI_INLINE_LAMBDA { return deposit_bits(bits, mask); });
    }
  }

  // The class covers each cell that is still empty and is not in the list.
  void decode_gap_fields(const KeyBatch& batch, std::size_t class_index, std::size_t row_count) {
    decode_rank_fields(batch, class_index, layout_.classes[class_index].gap_fields, row_count);
    const ColumnView anchors = get_anchors(class_index);
    const ColumnView free_cells = get_empty_cells();
    visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      (Board::load_rows(free_cells, row) ^ Board::load_rows(anchors, row)).store_rows(anchors, row);
    });
  }

  HWY_NOINLINE void decode_bitmap_fields(const KeyBatch& batch, std::size_t class_index,
                                         std::size_t row_count) {
    const ColumnView scratch = get_bitmap_masks(layout_.classes.size());
    KeyWord* values = scratch.get_column(0);
    ColumnView mask_columns = get_bitmap_masks(class_index);
    std::size_t unwritten_word = 0;
    for (const BitmapField& bitmap : layout_.classes[class_index].bitmap_fields) {
      const KeyField field = bitmap.field;
      const KeyWord* keys = batch.get_key_column(field.word_index);
      for (std::size_t word = bitmap.first_board_word; word <= bitmap.last_board_word; ++word) {
        const KeyWord* free_cells = get_empty_cells().get_column(word);
        const WordVector cells = broadcast_word(bitmap.cells.words[word]);
        KeyWord* masks = mask_columns.words;
        const auto prepare_deposit = [&](auto read_values) NEROLI_INLINE_LAMBDA {
          visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
            store_words(read_values(row), values + row);
            store_words(load_words(free_cells + row) & cells, masks + row);
          });
        };
        if (word == bitmap.first_board_word) {
          prepare_deposit([&](std::size_t row) NEROLI_INLINE_LAMBDA {
            return read_field(load_words(keys + row), field);
          });
        } else {
          const KeyWord* used_masks = masks - mask_columns.stride;
          prepare_deposit([&](std::size_t row) NEROLI_INLINE_LAMBDA {
            return hn::Shr(load_words(values + row), count_bits<1>({load_words(used_masks + row)}));
          });
        }
        KeyWord* anchors = get_anchors(class_index).get_column(word);
        KeyWord* output = word < unwritten_word ? scratch.get_column(1) : anchors;
        combine_columns(values, masks, output, row_count,
                        [](KeyWord value, KeyWord mask)
                            NEROLI_INLINE_LAMBDA { return deposit_bits(value, mask); });
        if (output != anchors) {
          visit_vectors(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
            store_words(load_words(anchors + row) | load_words(output + row), anchors + row);
          });
        }
        unwritten_word = word + 1;
        mask_columns = mask_columns.skip_columns(1);
      }
    }
  }

  template <typename Shape>
  HWY_NOINLINE static void remove_covered_cells(const Shape shape, const ColumnView anchors,
                                                const ColumnView free_cells,
                                                std::size_t row_count) {
    visit_vectors<Board::kUnrollCount>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      (Board::load_rows(free_cells, row) ^ shape.cover_cells(Board::load_rows(anchors, row)))
          .store_rows(free_cells, row);
    });
  }

  const BoardLayout& layout_;
  std::vector<std::size_t> first_mask_columns_;  // By class, then the first scratch column.
  ColumnArray boards_;  // The anchors of each class, the empty cells, the masks, scratch columns.
  std::size_t constant_class_count_ = 0;
  Bitboard variable_cells_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
