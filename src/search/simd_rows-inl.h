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

#include "search/column_array.h"
#include "search/simd_compress.h"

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
HWY_INLINE WordVector shift_left(WordVector vector, int bit_count) {
  if constexpr (kWordLaneCount >= 4) return hn::Shl(vector, broadcast_word(bit_count));
  return hn::ShiftLeftSame(vector, bit_count);
}
HWY_INLINE WordVector shift_right(WordVector vector, int bit_count) {
  if constexpr (kWordLaneCount >= 4) return hn::Shr(vector, broadcast_word(bit_count));
  return hn::ShiftRightSame(vector, bit_count);
}

// Copies the selected rows of kVectorCount consecutive vectors, one column at a time.
template <std::size_t kVectorCount>
class RowSelection {
 public:
  // `output_row` is the first row to write, and is advanced past the last.
  HWY_INLINE RowSelection(const std::array<RowMask, kVectorCount>& masks, std::size_t& output_row)
      : masks_(masks) {
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      output_rows_[vector] = output_row;
      output_row += hn::CountTrue(kWordTag, masks[vector]);
    }
  }

  HWY_INLINE void store_vector(std::size_t vector, WordVector words, KeyWord* column) const {
    store_compressed(words, masks_[vector], column + output_rows_[vector]);
  }

  HWY_INLINE void copy_column(const KeyWord* first_input, KeyWord* column) const {
    HWY_UNROLL(4)
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      store_vector(vector, load_words(first_input + (vector * kWordLaneCount)), column);
    }
  }

 private:
  std::array<RowMask, kVectorCount> masks_;
  std::array<std::size_t, kVectorCount> output_rows_;
};

// One step of expand_set_rows, for kVectorCount vectors of rows. If that is 1, some of them may be
// beyond `row_count`.
template <std::size_t kSetWordCount, std::size_t kVectorCount>
HWY_INLINE void append_row_remainders(ColumnView rows, std::size_t column_count, std::size_t row,
                                      std::size_t& row_count) {
  std::array<std::array<WordVector, kSetWordCount>, kVectorCount> sets;
  std::array<RowMask, kVectorCount> is_kept;
  HWY_UNROLL(4)
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    WordVector borrow = broadcast_word(1);
    WordVector any_bits = hn::Zero(kWordTag);
    for (std::size_t column = 0; column < kSetWordCount; ++column) {
      const WordVector word = load_words(rows.get_column(column) + row + (vector * kWordLaneCount));
      sets[vector][column] = word & (word - borrow);
      borrow = hn::IfThenZeroElse(is_nonzero(word), borrow);
      any_bits |= sets[vector][column];
    }
    is_kept[vector] = is_nonzero(any_bits);
  }
  if (kVectorCount == 1) {
    is_kept[0] =
        hn::And(is_kept[0], hn::FirstN(kWordTag, std::min(kWordLaneCount, row_count - row)));
  }
  const RowSelection<kVectorCount> selection(is_kept, row_count);
  for (std::size_t column = kSetWordCount; column < column_count; ++column) {
    selection.copy_column(rows.get_column(column) + row, rows.get_column(column));
  }
  HWY_UNROLL(4)
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    for (std::size_t column = 0; column < kSetWordCount; ++column) {
      selection.store_vector(vector, sets[vector][column], rows.get_column(column));
    }
  }
}

// Treats the first kSetWordCount columns of `rows` as a nonempty bit set, and replicates each row
// once per further element: a copy lacks the lowest element of its source. Afterwards, the lowest
// elements of the rows are all elements of all sets. Returns the new row count.
template <std::size_t kSetWordCount>
HWY_NOINLINE std::size_t expand_set_rows(ColumnArray& rows, std::size_t column_count,
                                         std::size_t row_count) {
  constexpr std::size_t kVectorCount = std::max<std::size_t>(2, 4 / kSetWordCount);
  constexpr std::size_t kStepRowCount = kVectorCount * kWordLaneCount;
  for (std::size_t row = 0; row < row_count;) {
    rows.reserve_rows(row_count + kStepRowCount, row_count);
    const ColumnView view = rows.get_view();
    if (row + kStepRowCount > row_count) {
      const std::size_t end_row = std::min(row + kWordLaneCount, row_count);
      append_row_remainders<kSetWordCount, 1>(view, column_count, row, row_count);
      row = end_row;
      continue;
    }
    // Reads only the rows that existed before this loop, so no load waits for a store.
    const std::size_t end_row = std::min(row_count, row + rows.get_row_capacity() - row_count);
    for (; row + kStepRowCount <= end_row; row += kStepRowCount) {
      append_row_remainders<kSetWordCount, kVectorCount>(view, column_count, row, row_count);
    }
  }
  return row_count;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
