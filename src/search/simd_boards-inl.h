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
#include "search/simd_bits.h"
#include "search/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// From AVX2 on, a shift by a lane of 64 or more returns 0.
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
  return hn::IfThenZeroElse(is_nonzero(bit & broadcast_word(~KeyWord{63})),
                            hn::Shl(broadcast_word(1), bit & broadcast_word(63)));
}

HWY_INLINE WordVector read_field(WordVector key_word, const KeyField& field) {
  return shift_right(key_word, field.shift) & broadcast_word(field.value_mask);
}

// Ranks are small, so they are compared as signed 32-bit lanes, which every target supports.
HWY_INLINE WordVector find_least_rank(WordVector first, WordVector second) {
  const std::conditional_t<kWordLaneCount == 1, hn::RebindToSigned<WordTag>,
                           hn::Repartition<std::int32_t, WordTag>>
      tag;
  return hn::BitCast(kWordTag, hn::Min(hn::BitCast(tag, first), hn::BitCast(tag, second)));
}

// Sets output[i] to function(first[i], second[i]) with scalar instructions, for whole groups of
// eight rows.
template <typename Function>
HWY_INLINE void combine_columns(const KeyWord* first, const KeyWord* second, KeyWord* output,
                                std::size_t row_count, Function function) {
  constexpr std::size_t kGroupSize = 8;
  for (const KeyWord* end = first + row_count; first < end;
       first += kGroupSize, second += kGroupSize, output += kGroupSize) {
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < kGroupSize; ++row)
      output[row] = function(first[row], second[row]);
  }
}

// One bitboard per lane.
template <std::size_t kWordCount>
struct BoardVector {
  // For visit_vectors.
  static constexpr std::size_t kUnrollCount = kWordCount == 1 ? 2 : 1;

  std::array<WordVector, kWordCount> words;

  // Returns the board of compute_word(word_index), called in ascending order.
  template <typename Function>
  static HWY_INLINE BoardVector generate_words(Function compute_word) {
    BoardVector board;
    HWY_UNROLL(4)
    for (std::size_t word = 0; word < kWordCount; ++word) board.words[word] = compute_word(word);
    return board;
  }

  static HWY_INLINE BoardVector create_empty() {
    return generate_words([](std::size_t) NEROLI_INLINE_LAMBDA { return hn::Zero(kWordTag); });
  }

  static HWY_INLINE BoardVector broadcast_words(std::span<const KeyWord> words) {
    return generate_words([&](std::size_t word)
                              NEROLI_INLINE_LAMBDA { return broadcast_word(words[word]); });
  }
  static HWY_INLINE BoardVector broadcast_board(const Bitboard& board) {
    return broadcast_words(board.words);
  }

  static HWY_INLINE BoardVector load_rows(ColumnView columns, std::size_t row) {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return load_words(columns.get_column(word) + row);
    });
  }

  HWY_INLINE void store_rows(ColumnView columns, std::size_t row) const {
    HWY_UNROLL(4)
    for (std::size_t word = 0; word < kWordCount; ++word) {
      store_words(words[word], columns.get_column(word) + row);
    }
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

  // Precondition for these three: every count is under 64.
  HWY_INLINE BoardVector operator<<(WordVector bit_counts) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      if (word == 0) return hn::Shl(words[word], bit_counts);
      return shift_pair_left(words[word], words[word - 1], bit_counts);
    });
  }
  HWY_INLINE BoardVector operator<<(std::uint64_t bit_count) const {
    if constexpr (kWordCount == 1) return {shift_left(words[0], bit_count)};
    return *this << broadcast_word(bit_count);
  }
  HWY_INLINE BoardVector operator>>(std::uint64_t bit_count) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      if (word + 1 == kWordCount) return shift_right(words[word], bit_count);
      return shift_pair_right(words[word + 1], words[word], broadcast_word(bit_count));
    });
  }

  // Removes the lowest cell of each board, and returns it.
  HWY_INLINE BoardVector remove_lowest_cell() { return {remove_lowest_bit(words)}; }

  // Returns an empty board in the other rows.
  [[nodiscard]] HWY_INLINE BoardVector keep_rows(RowMask is_kept) const {
    return generate_words([&](std::size_t word) NEROLI_INLINE_LAMBDA {
      return hn::IfThenElseZero(is_kept, words[word]);
    });
  }

  // Returns all cells below the only cell of each board.
  [[nodiscard]] HWY_INLINE BoardVector find_lower_cells() const { return {decrement_words(words)}; }

  // Returns the number of `cells` below the only cell of each board.
  [[nodiscard]] HWY_INLINE WordVector count_lower_cells(const BoardVector& cells) const {
    return count_bits((find_lower_cells() & cells).words);
  }
};

// Applies kCount offsets to one-word boards, with one shift each.
template <std::size_t kCount>
struct FixedOffsets {
  std::array<int, kCount> offsets;

  HWY_INLINE explicit FixedOffsets(const OffsetSet& set)
      : offsets(copy_if_constant(set.offsets.data(), Constant<kCount>{})) {}

  // Returns the cells that pieces of this shape cover, or toggle if they overlap.
  // Precondition: the first offset is 0.
  [[nodiscard]] HWY_INLINE BoardVector<1> cover_cells(BoardVector<1> anchors) const {
    BoardVector<1> cells = anchors;
    for (std::size_t index = 1; index < kCount; ++index)
      cells = cells ^ (anchors << offsets[index]);
    return cells;
  }

  // Returns the cells that a move between the two anchors of `move` enters or vacates.
  [[nodiscard]] HWY_INLINE BoardVector<1> find_changed_cells(BoardVector<1> move) const {
    return cover_cells(move);
  }

  // Returns those `anchors` from which every offset is one of `cells`.
  [[nodiscard]] HWY_INLINE BoardVector<1> fit_anchors(BoardVector<1> anchors,
                                                      BoardVector<1> cells) const {
    for (const int offset : offsets) anchors = anchors & (cells >> offset);
    return anchors;
  }
};

// The functions of FixedOffsets for any set and any board, by the set's factors. The pieces of
// cover_cells must not overlap.
template <std::size_t kWordCount>
struct FactoredOffsets {
  using Board = BoardVector<kWordCount>;

  std::span<const std::uint64_t> doublings;
  std::span<const OffsetSet::BaseStep> base_steps;
  bool has_zero;

  HWY_INLINE explicit FactoredOffsets(const OffsetSet& set)
      : doublings(set.doublings), base_steps(set.base_steps), has_zero(set.offsets.front() == 0) {}

  [[nodiscard]] HWY_INLINE Board cover_cells(Board anchors) const {
    for (const std::uint64_t distance : doublings) anchors = anchors | (anchors << distance);
    Board cells = anchors;
    for (const OffsetSet::BaseStep& step : base_steps) {
      anchors = anchors << step.distance;
      if (kWordCount == 1 || step.is_base) cells = cells | anchors;
    }
    return cells;
  }

  [[nodiscard]] HWY_INLINE Board find_changed_cells(Board move) const {
    const Board lower_anchor = move.remove_lowest_cell();
    return cover_cells(lower_anchor) ^ cover_cells(move);
  }

  [[nodiscard]] HWY_INLINE Board fit_anchors(Board anchors, Board cells) const {
    for (const std::uint64_t distance : doublings) cells = cells & (cells >> distance);
    if (has_zero) anchors = anchors & cells;
    for (const OffsetSet::BaseStep& step : base_steps) {
      cells = cells >> step.distance;
      if (kWordCount == 1 || step.is_base) anchors = anchors & cells;
    }
    return anchors;
  }
};

// Calls `function` with `set` as FixedOffsets if it has at most kMaxCount elements and the board
// has one word, and otherwise as FactoredOffsets.
template <std::size_t kWordCount, std::size_t kMaxCount, typename Function>
HWY_INLINE void dispatch_offsets(const OffsetSet& set, const Function& function) {
  dispatch_count<1, kWordCount == 1 ? kMaxCount : 0>(
      set.offsets.size(), [&]<typename Count>(Count) NEROLI_INLINE_LAMBDA {
        if constexpr (std::is_integral_v<Count>) {
          function(FactoredOffsets<kWordCount>(set));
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
