// Bitboard operations on many boards at once. Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SIMD_BOARDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_BOARDS_INL_H
#undef NEROLI_SEARCH_SIMD_BOARDS_INL_H
#else
#define NEROLI_SEARCH_SIMD_BOARDS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <span>

#include "search/board_layout.h"
#include "search/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns the bits of `word` at the set bits of `mask`, packed into the low bits (x86 pext).
HWY_INLINE KeyWord extract_bits(KeyWord word, KeyWord mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pext_u64(word, mask);
#else
  KeyWord result = 0;
  for (word &= mask; word != 0; word &= word - 1) {
    result |= KeyWord{1} << hwy::PopCount(mask & ~word & (word - 1));
  }
  return result;
#endif
}

// The inverse of extract_bits (x86 pdep).
HWY_INLINE KeyWord deposit_bits(KeyWord word, KeyWord mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pdep_u64(word, mask);
#else
  KeyWord result = 0;
  for (; word != 0; word >>= 1, mask &= mask - 1) result |= mask & -mask & -(word & 1);
  return result;
#endif
}

// Returns the high word of the 128-bit integer high:low after a left shift by 0 to 63 bits.
HWY_INLINE WordVector shift_pair_left(WordVector high, WordVector low, int bit_count) {
#if HWY_TARGET == HWY_AVX3_DL
  return WordVector{_mm512_shldv_epi64(high.raw, low.raw, broadcast_word(bit_count).raw)};
#else
  return shift_left(high, bit_count) | shift_right(hn::ShiftRight<1>(low), 63 - bit_count);
#endif
}

// Returns the low word of the 128-bit integer high:low after a right shift by 0 to 63 bits.
HWY_INLINE WordVector shift_pair_right(WordVector high, WordVector low, int bit_count) {
#if HWY_TARGET == HWY_AVX3_DL
  return WordVector{_mm512_shrdv_epi64(low.raw, high.raw, broadcast_word(bit_count).raw)};
#else
  return shift_right(low, bit_count) | shift_left(hn::ShiftLeft<1>(high), 63 - bit_count);
#endif
}

// The bitboards of kRowCount consecutive rows. A block of one-word boards is several vectors long,
// which amortizes the loops over a shape's cells.
template <std::size_t kWordCount>
struct BoardBlock {
  static constexpr std::size_t kVectorCount =
      std::max<std::size_t>(1, (kWordLaneCount >= 8 ? 4 : 2) / kWordCount);
  static constexpr std::size_t kRowCount = kVectorCount * kWordLaneCount;

  WordVector words[kVectorCount][kWordCount];

  // Returns the block of compute_word(vector_index, word_index), called in ascending word order.
  template <typename Function>
  static HWY_INLINE BoardBlock generate_block(Function compute_word) {
    BoardBlock block;
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      HWY_UNROLL(4)
      for (std::size_t word = 0; word < kWordCount; ++word) {
        block.words[vector][word] = compute_word(vector, word);
      }
    }
    return block;
  }

  static HWY_INLINE BoardBlock create_empty() {
    return generate_block([](std::size_t, std::size_t) HWY_ATTR { return hn::Zero(kWordTag); });
  }

  static HWY_INLINE BoardBlock broadcast_board(const Bitboard& board) {
    return generate_block([&](std::size_t, std::size_t word)
                              HWY_ATTR { return broadcast_word(board.words[word]); });
  }

  static HWY_INLINE BoardBlock load_rows(ColumnView columns, std::size_t row) {
    return generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
      return load_words(columns.get_column(word) + row + (vector * kWordLaneCount));
    });
  }

  HWY_INLINE void store_rows(ColumnView columns, std::size_t row) const {
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      HWY_UNROLL(4)
      for (std::size_t word = 0; word < kWordCount; ++word) {
        store_words(words[vector][word],
                    columns.get_column(word) + row + (vector * kWordLaneCount));
      }
    }
  }

  HWY_INLINE BoardBlock operator&(const BoardBlock& other) const {
    return generate_block([&](std::size_t vector, std::size_t word)
                              HWY_ATTR { return words[vector][word] & other.words[vector][word]; });
  }

  HWY_INLINE BoardBlock operator|(const BoardBlock& other) const {
    return generate_block([&](std::size_t vector, std::size_t word)
                              HWY_ATTR { return words[vector][word] | other.words[vector][word]; });
  }

  [[nodiscard]] HWY_INLINE BoardBlock remove_cells(const BoardBlock& cells) const {
    return generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
      return hn::AndNot(cells.words[vector][word], words[vector][word]);
    });
  }

  // Precondition for both: 0 <= bit_count < 64.
  HWY_INLINE BoardBlock operator<<(int bit_count) const {
    return generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
      if (word == 0) return shift_left(words[vector][word], bit_count);
      return shift_pair_left(words[vector][word], words[vector][word - 1], bit_count);
    });
  }
  HWY_INLINE BoardBlock operator>>(int bit_count) const {
    return generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
      if (word + 1 == kWordCount) return shift_right(words[vector][word], bit_count);
      return shift_pair_right(words[vector][word + 1], words[vector][word], bit_count);
    });
  }

  // Returns the cells that `shape` covers from each anchor of this block. Its first base is 0.
  [[nodiscard]] HWY_INLINE BoardBlock cover_shape(const OffsetSet& shape) const {
    BoardBlock source = *this;
    for (const int distance : shape.doublings) source = source | (source << distance);
    BoardBlock cells = source;
    int source_offset = 0;
    for (const int offset : std::span(shape.bases).subspan(1)) {
      for (; kWordCount > 1 && offset - source_offset >= 64; source_offset += 63) {
        source = source << 63;
      }
      cells = cells | (source << (offset - source_offset));
    }
    return cells;
  }

  // Returns those `anchors` from which all of `offsets` are cells of this block.
  [[nodiscard]] HWY_INLINE BoardBlock fit_offsets(const OffsetSet& offsets,
                                                  BoardBlock anchors) const {
    BoardBlock source = *this;
    for (const int distance : offsets.doublings) source = source & (source >> distance);
    int source_offset = 0;
    for (const int offset : offsets.bases) {
      for (; kWordCount > 1 && offset - source_offset >= 64; source_offset += 63) {
        source = source >> 63;
      }
      anchors = anchors & (source >> (offset - source_offset));
    }
    return anchors;
  }

  // Returns each board minus 1, as an integer: its lowest cell is replaced by all lower cells.
  [[nodiscard]] HWY_INLINE BoardBlock decrement_boards() const {
    WordVector borrow = hn::Zero(kWordTag);
    return generate_block([&](std::size_t vector, std::size_t word) HWY_ATTR {
      borrow = word == 0 ? broadcast_word(1)
                         : hn::IfThenZeroElse(is_nonzero(words[vector][word - 1]), borrow);
      return words[vector][word] - borrow;
    });
  }

  [[nodiscard]] HWY_INLINE BoardBlock keep_lowest_cells() const {
    return remove_cells(decrement_boards());
  }

  // Returns all cells below the lowest cell of each board.
  [[nodiscard]] HWY_INLINE BoardBlock find_lower_cells() const {
    return decrement_boards().remove_cells(*this);
  }

  // Returns, for one vector of rows, the number of cells of each board.
  [[nodiscard]] HWY_INLINE WordVector count_cells(std::size_t vector) const {
    WordVector counts = hn::Zero(kWordTag);
    for (const WordVector& word : words[vector]) counts += hn::PopulationCount(word);
    return counts;
  }

  // Returns, for one vector of rows, a word that is 0 only where the board is empty.
  [[nodiscard]] HWY_INLINE WordVector merge_words(std::size_t vector) const {
    WordVector any_bits = hn::Zero(kWordTag);
    for (const WordVector& word : words[vector]) any_bits |= word;
    return any_bits;
  }

  [[nodiscard]] HWY_INLINE bool has_any_cell() const {
    WordVector any_bits = hn::Zero(kWordTag);
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) any_bits |= merge_words(vector);
    return !hn::AllFalse(kWordTag, is_nonzero(any_bits));
  }
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
