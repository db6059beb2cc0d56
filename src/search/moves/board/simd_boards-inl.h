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

#include "search/keys/simd_bits-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

HWY_INLINE WordVector read_field(WordVector key_word, const KeyField& field) {
  return shift_right(key_word, field.shift) & broadcast_word(field.value_mask);
}

// Ranks are small, so they are compared as signed 32-bit lanes, which every target supports.
using RankTag = std::conditional_t<kWordLaneCount == 1, hn::RebindToSigned<WordTag>,
                                   hn::Repartition<std::int32_t, WordTag>>;
using RankVector = hn::Vec<RankTag>;

// Calls visit_row(row) for whole groups of eight rows, in scalar code.
template <typename Visitor>
HWY_INLINE void visit_scalar_rows(std::size_t row_count, Visitor visit_row) {
  constexpr std::size_t kGroupSize = 8;
  for (std::size_t first_row = 0; first_row < row_count; first_row += kGroupSize) {
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < kGroupSize; ++row) visit_row(first_row + row);
  }
}

// From AVX2 on, a shift by 64 or more returns 0.
inline constexpr bool kHasSaturatingShifts = HWY_ARCH_X86_64 && kWordLaneCount >= 4;

// Returns the high word of the 128-bit integer high:low after a left shift by 0 to 63 bits.
HWY_INLINE WordVector shift_pair_left(WordVector high, WordVector low, WordVector bit_counts) {
#if HWY_TARGET == HWY_AVX3_DL
  return WordVector{_mm512_shldv_epi64(high.raw, low.raw, bit_counts.raw)};
#else
  return hn::Shl(high, bit_counts) |
         (kHasSaturatingShifts ? hn::Shr(low, broadcast_word(64) - bit_counts)
                               : hn::Shr(hn::ShiftRight<1>(low), broadcast_word(63) - bit_counts));
#endif
}

// Returns the low word of the 128-bit integer high:low after a right shift by 0 to 63 bits.
HWY_INLINE WordVector shift_pair_right(WordVector high, WordVector low, WordVector bit_counts) {
#if HWY_TARGET == HWY_AVX3_DL
  return WordVector{_mm512_shrdv_epi64(low.raw, high.raw, bit_counts.raw)};
#else
  return hn::Shr(low, bit_counts) |
         (kHasSaturatingShifts ? hn::Shl(high, broadcast_word(64) - bit_counts)
                               : hn::Shl(hn::ShiftLeft<1>(high), broadcast_word(63) - bit_counts));
#endif
}

// Returns 1 << bit, or 0 if `bit` is 64 or more.
HWY_INLINE WordVector create_bit(WordVector bit) {
  if constexpr (kHasSaturatingShifts) return hn::Shl(broadcast_word(1), bit);
  return hn::IfThenZeroElse(is_nonzero(hn::ShiftRight<6>(bit)),
                            hn::Shl(broadcast_word(1), bit & broadcast_word(63)));
}

// One bitboard of kCount words per lane. In a table, a board is kCount consecutive columns.
template <std::size_t kCount>
struct BoardVector {
  static constexpr std::size_t kWordCount = kCount;

  std::array<WordVector, kCount> words;

  // Returns the board of compute_word(word_index).
  template <typename Function>
  static HWY_INLINE BoardVector generate_words(Function compute_word) {
    static_assert(kCount == 1 || kCount == 2);
    if constexpr (kCount == 1) {
      return {compute_word(0)};
    } else {
      return {compute_word(0), compute_word(1)};
    }
  }

  static HWY_INLINE BoardVector create_empty() {
    return generate_words([](std::size_t) NEROLI_INLINE_LAMBDA { return hn::Zero(kWordTag); });
  }
  template <std::size_t kBoardWordCount>
  static HWY_INLINE BoardVector broadcast_board(const BasicBitboard<kBoardWordCount>& board) {
    return generate_words([&](std::size_t word)
                              NEROLI_INLINE_LAMBDA { return broadcast_word(board.words[word]); });
  }

  static HWY_INLINE ColumnView skip_boards(ColumnView columns, std::size_t board_count) {
    return columns.skip_columns(board_count * kCount);
  }

  // These two use the first board of `columns`.
  static HWY_INLINE BoardVector load_rows(ColumnView columns, std::size_t row) {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return load_words(columns.get_column(word) + row);
    });
  }
  HWY_INLINE void store_rows(ColumnView columns, std::size_t row) const {
    store_words(words.front(), columns.words + row);
    if constexpr (kCount == 2) store_words(words.back(), columns.get_column(1) + row);
  }

  HWY_INLINE BoardVector operator&(const BoardVector& other) const {
    return generate_words([&](std::size_t word)
                              NEROLI_INLINE_LAMBDA { return words[word] & other.words[word]; });
  }
  HWY_INLINE BoardVector operator|(const BoardVector& other) const {
    return generate_words([&](std::size_t word)
                              NEROLI_INLINE_LAMBDA { return words[word] | other.words[word]; });
  }
  HWY_INLINE BoardVector operator^(const BoardVector& other) const {
    return generate_words([&](std::size_t word)
                              NEROLI_INLINE_LAMBDA { return words[word] ^ other.words[word]; });
  }
  [[nodiscard]] HWY_INLINE BoardVector remove_cells(const BoardVector& cells) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return hn::AndNot(cells.words[word], words[word]);
    });
  }
  [[nodiscard]] HWY_INLINE RowMask is_empty() const {
    return hn::Eq(merge_words(words), hn::Zero(kWordTag));
  }

  // Precondition for these three: every count is under 64.
  HWY_INLINE BoardVector operator<<(WordVector bit_counts) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return word == 0 ? hn::Shl(words.front(), bit_counts)
                       : shift_pair_left(words.back(), words.front(), bit_counts);
    });
  }
  HWY_INLINE BoardVector operator<<(std::uint64_t bit_count) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return word == 0 ? shift_left(words.front(), bit_count)
                       : shift_pair_left(words.back(), words.front(), broadcast_word(bit_count));
    });
  }
  HWY_INLINE BoardVector operator>>(std::uint64_t bit_count) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return word + 1 == kCount
                 ? shift_right(words.back(), bit_count)
                 : shift_pair_right(words.back(), words.front(), broadcast_word(bit_count));
    });
  }

  // Returns all cells below the only cell of each board.
  [[nodiscard]] HWY_INLINE BoardVector find_lower_cells() const { return {decrement_words(words)}; }

  // Removes the lowest cell of each board, and returns it.
  HWY_INLINE BoardVector remove_lowest_cell() { return {remove_lowest_bit(words)}; }

  // Returns the number of `cells` below the only cell of each board.
  [[nodiscard]] HWY_INLINE WordVector count_lower_cells(const BoardVector& cells) const {
    const BoardVector lower = find_lower_cells() & cells;
    const WordVector count = count_bits(lower.words.front());
    return kCount == 1 ? count : count + count_bits(lower.words.back());
  }
};

// Applies kCount offsets with one shift each.
template <std::size_t kCount>
struct FixedOffsets {
  std::array<int, kCount> offsets;

  HWY_INLINE explicit FixedOffsets(const OffsetSet& set)
      : offsets(copy_if_constant(set.offsets.data(), Constant<kCount>{})) {}

  // Returns the cells that pieces of this shape cover, or toggle if they overlap.
  // Precondition: the first offset is 0.
  template <typename Board>
  [[nodiscard]] HWY_INLINE Board cover_cells(Board anchors) const {
    Board cells = anchors;
    for (std::size_t index = 1; index < kCount; ++index)
      cells = cells ^ (anchors << offsets[index]);
    return cells;
  }

  // Returns the cells that a move between the two anchors of `move` enters or vacates.
  template <typename Board>
  [[nodiscard]] HWY_INLINE Board find_changed_cells(Board move) const {
    return cover_cells(move);
  }

  // Returns those `anchors` from which every offset is one of `cells`.
  template <typename Board>
  [[nodiscard]] HWY_INLINE Board fit_anchors(Board anchors, Board cells) const {
    for (const int offset : offsets) anchors = anchors & (cells >> offset);
    return anchors;
  }
};

// The functions of FixedOffsets for any set, by the set's factors. The pieces of
// cover_cells must not overlap.
struct FactoredOffsets {
  std::span<const std::uint64_t> doublings;
  std::span<const std::uint64_t> base_steps;
  bool has_zero;

  HWY_INLINE explicit FactoredOffsets(const OffsetSet& set)
      : doublings(set.doublings), base_steps(set.base_steps), has_zero(set.offsets.front() == 0) {}

  template <typename Board>
  [[nodiscard]] HWY_INLINE Board cover_cells(Board anchors) const {
    for (const std::uint64_t distance : doublings) anchors = anchors | (anchors << distance);
    Board cells = anchors;
    for (const std::uint64_t distance : base_steps) {
      anchors = anchors << distance;
      cells = cells | anchors;
    }
    return cells;
  }

  template <typename Board>
  [[nodiscard]] HWY_INLINE Board find_changed_cells(Board move) const {
    const Board lower_anchor = move.remove_lowest_cell();
    return cover_cells(lower_anchor) ^ cover_cells(move);
  }

  template <typename Board>
  [[nodiscard]] HWY_INLINE Board fit_anchors(Board anchors, Board cells) const {
    for (const std::uint64_t distance : doublings) cells = cells & (cells >> distance);
    if (has_zero) anchors = anchors & cells;
    for (const std::uint64_t distance : base_steps) {
      cells = cells >> distance;
      anchors = anchors & cells;
    }
    return anchors;
  }
};

// Calls `function` with `set` as FixedOffsets if it has at most kMaxCount elements, and otherwise
// as FactoredOffsets.
template <std::size_t kMaxCount, typename Function>
HWY_INLINE void dispatch_offsets(const OffsetSet& set, const Function& function) {
  dispatch_count<1, kMaxCount>(set.offsets.size(), [&]<typename Count>(Count) NEROLI_INLINE_LAMBDA {
    if constexpr (std::is_integral_v<Count>) {
      function(FactoredOffsets(set));
    } else {
      function(FixedOffsets<Count::value>(set));
    }
  });
}

// The largest shape that has its own loops.
inline constexpr std::size_t kMaxFixedShapeSize = 4;

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
