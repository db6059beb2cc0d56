// The BatchDecoder of both board encodings. Highway selects the bit instructions, and the compiler
// vectorizes the loops over whole columns.

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "search/moves/board/board_batch_decoder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/board/board_batch_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"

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
    for (const BoardClass& board_class : layout.classes)
      anchor_bits_.push_back(list_anchor_bits(board_class));
  }

  void decode_keys(std::span<const KeyWord> keys) override {
    load_keys(keys);
    std::ranges::fill(covered_cells_, WordColumn{});
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      const BoardClass& board_class = layout_.classes[index];
      std::ranges::fill(class_anchors_, WordColumn{});
      decode_rank_fields(board_class, anchor_bits_[index].data());
      for (const BitmapField& bitmap : board_class.bitmap_fields) decode_bitmap(bitmap);
      if (!board_class.empty_cell_fields.empty()) decode_empty_cell_fields(board_class);
      for (const int offset : board_class.shape.offsets) cover_cells(offset);
      if (!board_class.rank_fields.empty()) continue;
      for (const std::size_t piece_index : board_class.piece_indices) {
        if (is_piece_needed_[piece_index]) pop_first_cells(anchors_[piece_index]);
      }
    }
    select_uncovered_cells(tracked_cells_);
    for (BatchColumn<CellIndex>& column : empty_cells_) pop_first_cells(column);
  }

 private:
  using WordColumn = BatchColumn<KeyWord>;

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

  void decode_rank_fields(const BoardClass& board_class, const std::uint16_t* anchor_bits) {
    const std::size_t row_count = row_count_;
    const CellIndex* cell_by_bit = cell_by_bit_.data();
    WordColumn* boards = class_anchors_.data();
    for (std::size_t index = 0; index < board_class.rank_fields.size(); ++index) {
      const KeyField& field = board_class.rank_fields[index];
      const KeyWord mask = field.get_word_mask();
      const WordColumn& words = key_words_[field.word_index];
      BatchColumn<CellIndex>& cells = anchors_[board_class.piece_indices[index]];
      for (std::size_t row = 0; row < row_count; ++row) {
        const std::size_t bit = anchor_bits[extract_bits(words[row], mask)];
        cells[row] = cell_by_bit[bit];
        boards[bit / 64][row] |= KeyWord{1} << (bit % 64);
      }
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
      std::ranges::transform(covered_cells_[word], class_anchors_[word].begin(),
                             [mask](KeyWord covered) { return mask & ~covered; });
    }
  }

  // Covers the cell that is `offset` bits after each of class_anchors_.
  void cover_cells(int offset) {
    const int shift = offset % 64;
    for (std::size_t word = offset / 64; word < covered_cells_.size(); ++word) {
      const std::size_t source_word = word - (offset / 64);
      KeyWord* HWY_RESTRICT cells = covered_cells_[word].data();
      const KeyWord* anchors = class_anchors_[source_word].data();
      for (std::size_t row = 0; row < kDecoderBatchSize; ++row) cells[row] |= anchors[row] << shift;
      if (source_word == 0 || shift == 0) continue;
      anchors = class_anchors_[source_word - 1].data();
      for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
        cells[row] |= anchors[row] >> (64 - shift);
    }
  }

  // Removes the first bit from each row of class_anchors_, and writes its cell.
  void pop_first_cells(BatchColumn<CellIndex>& cells) {
    const std::size_t row_count = row_count_;
    const std::size_t last_word = class_anchors_.size() - 1;
    const CellIndex* cell_by_bit = cell_by_bit_.data();
    WordColumn* boards = class_anchors_.data();
    for (std::size_t row = 0; row < row_count; ++row) {
      std::size_t word = 0;
      for (std::size_t index = 0; index < last_word; ++index)
        word += static_cast<std::size_t>(boards[word][row] == 0);
      const KeyWord bits = boards[word][row];
      cells[row] = cell_by_bit[(64 * word) + std::countr_zero(bits)];
      boards[word][row] = bits & (bits - 1);
    }
  }

  const BoardLayout& layout_;
  std::vector<bool> is_piece_needed_;
  std::vector<CellIndex> cell_by_bit_;
  std::vector<std::vector<std::uint16_t>> anchor_bits_;  // By class.
  Bitboard tracked_cells_;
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
