// Vector operations on tables of words, shared by the move generators. Each lane is one row.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SIMD_ROWS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_ROWS_INL_H
#undef NEROLI_SEARCH_SIMD_ROWS_INL_H
#else
#define NEROLI_SEARCH_SIMD_ROWS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <type_traits>

#include "search/keys/simd_compress-inl.h"
#include "search/moves/column_array.h"

#define NEROLI_INLINE_LAMBDA HWY_ATTR __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

using WordVector = hn::Vec<WordTag>;
using RowMask = hn::Mask<WordTag>;
inline constexpr WordTag kWordTag;

HWY_INLINE WordVector broadcast_word(KeyWord word) { return hn::Set(kWordTag, word); }
HWY_INLINE WordVector load_words(const KeyWord* words) { return hn::LoadU(kWordTag, words); }
HWY_INLINE void store_words(WordVector vector, KeyWord* words) {
  hn::StoreU(vector, kWordTag, words);
}
HWY_INLINE RowMask is_nonzero(WordVector vector) { return hn::Ne(vector, hn::Zero(kWordTag)); }

// Precondition for both: 0 <= bit_count < 64. AVX2 shifts by a vector in fewer cycles than by a
// scalar; older targets have no such instruction.
HWY_INLINE WordVector shift_left(WordVector vector, std::uint64_t bit_count) {
  if constexpr (kWordLaneCount >= 4) return hn::Shl(vector, broadcast_word(bit_count));
  return hn::ShiftLeftSame(vector, static_cast<int>(bit_count));
}
HWY_INLINE WordVector shift_right(WordVector vector, std::uint64_t bit_count) {
  if constexpr (kWordLaneCount >= 4) return hn::Shr(vector, broadcast_word(bit_count));
  return hn::ShiftRightSame(vector, static_cast<int>(bit_count));
}

// Only this target counts the bits of a lane in one instruction.
inline constexpr bool kHasVectorPopcount = HWY_TARGET == HWY_AVX3_DL;

// Returns the number of set bits in each lane.
HWY_INLINE WordVector count_bits(WordVector words) {
#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_SCALAR
  return hn::PopulationCount(words);
#else
  const hn::Repartition<std::uint8_t, WordTag> byte_tag;
  return hn::SumsOf8(hn::PopulationCount(hn::BitCast(byte_tag, words)));
#endif
}

template <std::size_t kValue>
using Constant = std::integral_constant<std::size_t, kValue>;

// Calls `function` with `count`: as a Constant if it is in [kMin, kMax], so that loops over it are
// unrolled, and otherwise as it is. Targets older than AVX2 get no constants, to save compile time.
template <std::size_t kMin, std::size_t kMax, typename Function>
HWY_INLINE auto dispatch_count(std::size_t count, const Function& function) {
  if constexpr (kMin > kMax || kWordLaneCount < 4) {
    return function(count);
  } else {
    if (count == kMin) return function(Constant<kMin>{});
    return dispatch_count<kMin + 1, kMax>(count, function);
  }
}

// Returns a local copy of `values` if `count` is a Constant. A loop can keep that in registers,
// whereas it must reload `values` after each vector store, which may alias anything.
template <typename Value, typename Count>
HWY_INLINE auto copy_if_constant(const Value* values, Count count) {
  if constexpr (std::is_integral_v<Count>) {
    return std::span(values, count);
  } else {
    std::array<Value, Count::value> copy;
    std::copy_n(values, copy.size(), copy.begin());
    return copy;
  }
}

// Calls visit_vector(row) for the first row of each vector. May visit kUnrollCount - 1 vectors of
// padding rows.
template <std::size_t kUnrollCount = 2, typename Visitor>
HWY_INLINE void visit_vectors(std::size_t row_count, Visitor visit_vector) {
  for (std::size_t row = 0; row < row_count; row += kUnrollCount * kWordLaneCount) {
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < kUnrollCount; ++vector) {
      visit_vector(row + (vector * kWordLaneCount));
    }
  }
}

// Copies the rows of `source_columns` whose first kSetWordCount columns are not all 0 to `output`,
// and returns their count. If `is_sparse`, a first pass lists the vectors that have such a row.
// Precondition: row_count <= kMaxRowCount, and the rest of the last vector is 0 in those columns.
template <std::size_t kSetWordCount, std::size_t kMaxRowCount, typename Count>
HWY_NOINLINE std::size_t compact_rows(const KeyWord* const* source_columns, Count column_count,
                                      std::size_t row_count, bool is_sparse, ColumnView output) {
  const auto sources = copy_if_constant(source_columns, column_count);
  const auto select_rows = [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    WordVector any_bits = load_words(sources[0] + row);
    for (std::size_t column = 1; column < kSetWordCount; ++column) {
      any_bits |= load_words(sources[column] + row);
    }
    return is_nonzero(any_bits);
  };
  std::size_t output_count = 0;
  const auto copy_rows = [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    const LaneSelection selection(select_rows(row));
    for (std::size_t column = 0; column < column_count; ++column) {
      selection.store_lanes(load_words(sources[column] + row),
                            output.get_column(column) + output_count);
    }
    output_count += selection.get_count();
  };
  if (!is_sparse) {
    visit_vectors<1>(row_count, copy_rows);
    return output_count;
  }
  std::array<std::uint32_t, kMaxRowCount / kWordLaneCount> first_rows;
  std::size_t vector_count = 0;
  visit_vectors<1>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    first_rows[vector_count] = row;
    vector_count += hn::AllFalse(kWordTag, select_rows(row)) ? 0 : 1;
  });
  for (const std::size_t row : std::span(first_rows).first(vector_count)) copy_rows(row);
  return output_count;
}

// Enumerates the elements of a set in each row, by treating the rows as a queue. Each row is
// advanced once. If its set has more elements, its new state is appended as a row, with a copy of
// its other columns. Returns the final row count, which is the number of elements.
//
// The first Iterator::kStateColumnCount columns are the state.
// iterator.advance_state(state, view, row) stores the element in the row, changes `state`
// and returns a vector that is 0 where no element is left. Precondition: no set is empty.
template <typename Iterator, typename Count>
HWY_NOINLINE std::size_t expand_rows(const Iterator iterator, ColumnArray& rows, Count column_count,
                                     std::size_t row_count) {
  constexpr std::size_t kStateColumnCount = Iterator::kStateColumnCount;
  for (std::size_t row = 0; row < row_count;) {
    rows.reserve_rows((2 * row_count) - row, row_count);
    const ColumnView view = rows.get_view();
    const auto advance_rows = [&](auto select_rows) NEROLI_INLINE_LAMBDA {
      std::array<WordVector, kStateColumnCount> state;
      HWY_UNROLL(16)
      for (std::size_t column = 0; column < kStateColumnCount; ++column) {
        state[column] = load_words(view.get_column(column) + row);
      }
      const LaneSelection selection(
          select_rows(is_nonzero(iterator.advance_state(state, view, row))));
      HWY_UNROLL(16)
      for (std::size_t column = 0; column < kStateColumnCount; ++column) {
        selection.store_lanes(state[column], view.get_column(column) + row_count);
      }
      for (std::size_t column = kStateColumnCount; column < column_count; ++column) {
        KeyWord* words = view.get_column(column);
        selection.store_lanes(load_words(words + row), words + row_count);
      }
      row_count += selection.get_count();
    };
    // Reads only the rows that exist now, so that no load waits for a store.
    const std::size_t end_row = row_count;
    if (end_row - row < kWordLaneCount) {
      advance_rows([&](RowMask is_kept) NEROLI_INLINE_LAMBDA {
        return hn::And(is_kept, hn::FirstN(kWordTag, end_row - row));
      });
      row = end_row;
    }
    for (; row + kWordLaneCount <= end_row; row += kWordLaneCount) {
      advance_rows([](RowMask is_kept) NEROLI_INLINE_LAMBDA { return is_kept; });
    }
  }
  return row_count;
}

// Reads eight vectors that are `input_stride` words apart, and writes eight. In each lane, a group
// of eight kWidth-bit elements and the same groups of the other vectors form a matrix, which it
// transposes. The output may be the input.
template <std::size_t kWidth>
HWY_INLINE void transpose_elements(const KeyWord* input, std::size_t input_stride, KeyWord* output,
                                   std::size_t output_stride) {
  std::array<WordVector, 8> rows;
  HWY_UNROLL(8)
  for (std::size_t row = 0; row < 8; ++row) rows[row] = load_words(input + (row * input_stride));
  const auto exchange_rows = [&]<std::size_t kStep>(Constant<kStep>) NEROLI_INLINE_LAMBDA {
    constexpr int kShift = kStep * kWidth;
    const WordVector low_blocks = broadcast_word(~KeyWord{0} / ((KeyWord{1} << kShift) + 1));
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < 8; ++row) {
      if ((row & kStep) != 0) continue;
      const WordVector change =
          (hn::ShiftRight<kShift>(rows[row]) ^ rows[row | kStep]) & low_blocks;
      rows[row] ^= hn::ShiftLeft<kShift>(change);
      rows[row | kStep] ^= change;
    }
  };
  exchange_rows(Constant<1>{});
  exchange_rows(Constant<2>{});
  exchange_rows(Constant<4>{});
  HWY_UNROLL(8)
  for (std::size_t row = 0; row < 8; ++row) store_words(rows[row], output + (row * output_stride));
}

// Subtracts 1 from each lane's multiword integer.
template <std::size_t kCount>
HWY_INLINE std::array<WordVector, kCount> decrement_words(std::array<WordVector, kCount> words) {
  WordVector addend = broadcast_word(~KeyWord{0});
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < kCount; ++index) {
    const RowMask is_zero = hn::Eq(words[index], hn::Zero(kWordTag));
    words[index] += addend;
    addend = index == 0 ? hn::VecFromMask(kWordTag, is_zero) : hn::IfThenElseZero(is_zero, addend);
  }
  return words;
}

// Removes the lowest bit from each lane's multiword integer, and returns that bit.
template <std::size_t kCount>
HWY_INLINE std::array<WordVector, kCount> remove_lowest_bit(std::array<WordVector, kCount>& words) {
  const auto decremented = decrement_words(words);
  std::array<WordVector, kCount> lowest;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < kCount; ++index) {
    lowest[index] = hn::AndNot(decremented[index], words[index]);
    words[index] &= decremented[index];
  }
  return lowest;
}

template <std::size_t kCount>
HWY_INLINE WordVector merge_words(const std::array<WordVector, kCount>& words) {
  WordVector any_bits = words[0];
  for (std::size_t index = 1; index < kCount; ++index) any_bits |= words[index];
  return any_bits;
}

// An iterator for expand_rows over a bit set. A row's element is the lowest bit of its set, which
// stays in the row.
template <std::size_t kWordCount>
struct BitIterator {
  static constexpr std::size_t kStateColumnCount = kWordCount;

  static HWY_INLINE WordVector advance_state(std::array<WordVector, kWordCount>& set,
                                             ColumnView /*rows*/, std::size_t /*row*/) {
    remove_lowest_bit(set);
    return merge_words(set);
  }
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
