// The BatchDecoder of both board encodings.

#define HWY_WANT_AVX3_DL

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "search/moves/board/board_batch_decoder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/board/board_batch_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"
#include "search/moves/board/simd_boards-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class BoardBatchDecoder final : public BatchDecoder {
 public:
  BoardBatchDecoder(const BoardLayout& layout, const DecoderRequest& request)
      : BatchDecoder(request),
        layout_(layout),
        is_piece_needed_(request.is_piece_needed),
        cell_by_bit_(layout.cell_by_bit),
        key_words_(layout.key_word_count),
        class_anchors_(hwy::DivCeil(layout.cell_by_bit.size(), 64)),
        covered_cells_(class_anchors_.size()) {
    // An empty bitboard has its first bit here, which stands for cell 0.
    cell_by_bit_.resize((64 * class_anchors_.size()) + 1);
    for (const CellIndex cell : request.tracked_cells)
      tracked_cells_.set_bit(layout.bit_by_cell[cell]);
    for (const BoardClass& board_class : layout.classes) {
      anchor_bits_.push_back(list_anchor_bits(board_class));
      for (const std::size_t index : board_class.piece_indices)
        needs_boards_ |= board_class.rank_fields.empty() && is_piece_needed_[index];
    }
  }

  void decode_keys(std::span<const KeyWord> keys) override {
    load_keys(keys);
    for (std::size_t index = 0; index < layout_.classes.size(); ++index)
      decode_needed_ranks(layout_.classes[index], anchor_bits_[index].data());
    if (!needs_boards_) return;
    std::ranges::fill(covered_cells_, WordColumn{});
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      const BoardClass& board_class = layout_.classes[index];
      if (board_class.rank_fields.empty() || board_class.bit_planes) {
        decode_plane_fields(board_class, anchor_bits_[index].data());
      } else {
        decode_rank_fields(board_class);
      }
      for (const BitmapField& bitmap : board_class.bitmap_fields) decode_bitmap(bitmap);
      if (!board_class.empty_cell_fields.empty()) decode_empty_cell_fields(board_class);
      cover_cells(board_class.shape.offsets);
      if (!board_class.rank_fields.empty()) continue;
      for (const std::size_t piece_index : board_class.piece_indices) {
        if (is_piece_needed_[piece_index]) pop_first_cells(anchors_[piece_index]);
      }
    }
    select_uncovered_cells(tracked_cells_);
    for (BatchColumn<CellIndex>& column : empty_cells_) pop_first_cells(column);
  }

 private:
  struct alignas(64) WordColumn : BatchColumn<KeyWord> {};
  static constexpr BatchColumn<KeyWord> kZeroColumn{};

  // Consecutive rows, which stay in registers.
  static constexpr std::size_t kVectorCount = 8;
  using VectorGroup = std::array<WordVector, kVectorCount>;

  static HWY_INLINE VectorGroup load_group(const KeyWord* words) {
    VectorGroup group;
    for (std::size_t index = 0; index < kVectorCount; ++index)
      group[index] = hn::LoadU(kWordTag, words + (index * kWordLaneCount));
    return group;
  }

  static HWY_INLINE void store_group(const VectorGroup& group, KeyWord* words) {
    for (std::size_t index = 0; index < kVectorCount; ++index)
      hn::StoreU(group[index], kWordTag, words + (index * kWordLaneCount));
  }

  // Returns the anchor for each value of a rank field whose bits have been made adjacent.
  static std::vector<std::uint16_t> list_anchor_bits(const BoardClass& board_class) {
    if (!board_class.bit_planes)
      return {board_class.anchor_bits.begin(), board_class.anchor_bits.end()};
    std::vector<std::uint16_t> bits;
    for (const std::uint64_t anchor : board_class.bit_planes->anchor_by_label)
      bits.push_back(static_cast<std::uint16_t>(std::countr_zero(anchor)));
    return bits;
  }

  void load_keys(std::span<const KeyWord> keys) {
    const std::size_t word_count = key_words_.size();
    const std::size_t row_count = row_count_ = keys.size() / word_count;
    for (std::size_t word = 0; word < word_count; ++word) {
      for (std::size_t row = 0; row < row_count; ++row)
        key_words_[word][row] = keys[(row * word_count) + word];
    }
    for (std::size_t word = 0; word + 1 < word_count; ++word) {
      for (const PrefixHash::Segment segment : layout_.prefix_hash.get_segments(word)) {
        for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
          key_words_.back()[row] ^= segment.hash_word(key_words_[word][row]);
      }
    }
  }

  void decode_needed_ranks(const BoardClass& board_class, const std::uint16_t* anchor_bits) {
    const std::size_t row_count = row_count_;
    const CellIndex* cell_by_bit = cell_by_bit_.data();
    for (std::size_t index = 0; index < board_class.rank_fields.size(); ++index) {
      if (!is_piece_needed_[board_class.piece_indices[index]]) continue;
      const KeyField& field = board_class.rank_fields[index];
      const KeyWord mask = field.get_word_mask();
      const WordColumn& words = key_words_[field.word_index];
      BatchColumn<CellIndex>& cells = anchors_[board_class.piece_indices[index]];
      for (std::size_t row = 0; row < row_count; ++row)
        cells[row] = cell_by_bit[anchor_bits[extract_bits(words[row], mask)]];
    }
  }

  // Sets class_anchors_ from the class's bit planes, or clears it if the class has none.
  void decode_plane_fields(const BoardClass& board_class, const std::uint16_t* anchor_bits) {
    std::ranges::fill(class_anchors_, WordColumn{});
    const std::size_t row_count = row_count_;
    WordColumn& anchors = class_anchors_.front();
    for (const KeyField& field : board_class.rank_fields) {
      const KeyWord mask = field.get_word_mask();
      const WordColumn& words = key_words_[field.word_index];
      for (std::size_t row = 0; row < row_count; ++row)
        anchors[row] |= KeyWord{1} << anchor_bits[extract_bits(words[row], mask)];
    }
  }

  // Sets class_anchors_. Each word first gets one bit per rank, and then spreads them.
  void decode_rank_fields(const BoardClass& board_class) {
    KeyWord first_rank = 0;
    for (std::size_t word = 0; word < class_anchors_.size(); ++word) {
      const KeyWord mask = board_class.anchors.words[word];
      KeyWord* anchors = class_anchors_[word].data();
      for (std::size_t row = 0; row < kDecoderBatchSize; row += kVectorCount * kWordLaneCount) {
        VectorGroup bits = load_group(kZeroColumn.data());
        for (const KeyField field : board_class.rank_fields) {
          const VectorGroup words = load_group(&key_words_[field.word_index][row]);
          for (std::size_t index = 0; index < kVectorCount; ++index)
            bits[index] |= create_bit(read_field(words[index], field) - broadcast_word(first_rank));
        }
        store_group(bits, anchors + row);
      }
      visit_scalar_rows(row_count_, [=](std::size_t row) NEROLI_INLINE_LAMBDA {
        anchors[row] = deposit_bits(anchors[row], mask);
      });
      first_rank += std::popcount(mask);
    }
  }

  void decode_bitmap(const BitmapField& bitmap) {
    const std::size_t row_count = row_count_;
    const KeyField field = bitmap.field;
    WordColumn values;
    for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
      values[row] = (key_words_[field.word_index][row] >> field.shift) & field.value_mask;
    const KeyWord omitted_cells = layout_.is_bit_sliced ? 0 : ~KeyWord{0};
    for (std::size_t word = 0; word < class_anchors_.size(); ++word) {
      const KeyWord cells = bitmap.cells.words[word];
      if (cells == 0) continue;
      const WordColumn& covered_cells = covered_cells_[word];
      WordColumn& anchors = class_anchors_[word];
      for (std::size_t row = 0; row < row_count; ++row) {
        const KeyWord mask = cells & ~(covered_cells[row] & omitted_cells);
        anchors[row] |= deposit_bits(values[row], mask);
        values[row] >>= hwy::PopCount(mask) % 64;
      }
    }
  }

  void decode_empty_cell_fields(const BoardClass& board_class) {
    select_uncovered_cells(board_class.anchors);
    for (const KeyField field : board_class.empty_cell_fields) {
      for (std::size_t row = 0; row < row_count_; ++row) {
        const KeyWord word = key_words_[field.word_index][row];
        const int bit = board_class.anchor_bits[(word >> field.shift) & field.value_mask];
        class_anchors_[bit / 64][row] &= ~(KeyWord{1} << (bit % 64));
      }
    }
  }

  // Sets class_anchors_ to those of `cells` that no class has covered so far.
  void select_uncovered_cells(const Bitboard& cells) {
    for (std::size_t word = 0; word < class_anchors_.size(); ++word) {
      const KeyWord mask = cells.words[word];
      KeyWord* HWY_RESTRICT anchors = class_anchors_[word].data();
      const KeyWord* covered_cells = covered_cells_[word].data();
      for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
        anchors[row] = mask & ~covered_cells[row];
    }
  }

  // Covers the cells that are `offsets` bits after each of class_anchors_.
  void cover_cells(std::span<const int> offsets) {
    constexpr std::size_t kGroupSize = kVectorCount * kWordLaneCount;
    for (std::size_t word = 0; word < covered_cells_.size(); ++word) {
      for (std::size_t row = 0; row < kDecoderBatchSize; row += kGroupSize) {
        VectorGroup cells = load_group(&covered_cells_[word][row]);
        for (const std::size_t offset : offsets) {
          if (offset / 64 > word) break;
          const std::size_t source_word = word - (offset / 64);
          const WordVector shifts = broadcast_word(offset % 64);
          const VectorGroup high = load_group(&class_anchors_[source_word][row]);
          const VectorGroup low = load_group(
              source_word == 0 ? kZeroColumn.data() : &class_anchors_[source_word - 1][row]);
          for (std::size_t index = 0; index < kVectorCount; ++index)
            cells[index] |= shift_pair_left(high[index], low[index], shifts);
        }
        store_group(cells, &covered_cells_[word][row]);
      }
    }
  }

  // Removes the first bit from each row of class_anchors_, and writes its cell.
  void pop_first_cells(BatchColumn<CellIndex>& cells) {
    const KeyWord end_bit = 64 * class_anchors_.size();
    WordColumn first_bits;
    for (std::size_t row = 0; row < kDecoderBatchSize; row += kWordLaneCount) {
      WordVector bits = broadcast_word(end_bit);
      for (std::size_t word = 0; word < class_anchors_.size(); ++word) {
        KeyWord* boards = &class_anchors_[word][row];
        const WordVector board = hn::LoadU(kWordTag, boards);
        const WordVector lower_bits = board - broadcast_word(1);
        const auto is_first = hn::And(is_nonzero(board), bits == broadcast_word(end_bit));
        const WordVector bit = hn::PopulationCount(hn::AndNot(board, lower_bits));
        bits = hn::IfThenElse(is_first, bit + broadcast_word(64 * word), bits);
        hn::StoreU(hn::IfThenElse(is_first, board & lower_bits, board), kWordTag, boards);
      }
      hn::StoreU(bits, kWordTag, &first_bits[row]);
    }
    const CellIndex* cell_by_bit = cell_by_bit_.data();
    visit_scalar_rows(row_count_, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      cells[row] = cell_by_bit[first_bits[row]];
    });
  }

  const BoardLayout& layout_;
  std::vector<bool> is_piece_needed_;
  std::vector<CellIndex> cell_by_bit_;
  std::vector<std::vector<std::uint16_t>> anchor_bits_;  // By class.
  Bitboard tracked_cells_;
  bool needs_boards_ = !empty_cells_.empty();  // False if the rank fields have all needed values.
  std::size_t row_count_ = 0;
  // These three have one column per word.
  std::vector<WordColumn> key_words_;
  std::vector<WordColumn> class_anchors_;
  std::vector<WordColumn> covered_cells_;
};

std::unique_ptr<BatchDecoder> create_board_batch_decoder(const BoardLayout& layout,
                                                         const DecoderRequest& request) {
  return std::make_unique<BoardBatchDecoder>(layout, request);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_board_batch_decoder);

std::unique_ptr<BatchDecoder> create_decoder(const BoardLayout& layout,
                                             const DecoderRequest& request) {
  const auto is_cropped = [&](CellIndex cell) { return layout.bit_by_cell[cell] < 0; };
  if (std::ranges::any_of(request.tracked_cells, is_cropped)) return nullptr;
  return HWY_DYNAMIC_DISPATCH(create_board_batch_decoder)(layout, request);
}

}  // namespace neroli
#endif
