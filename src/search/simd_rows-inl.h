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

// Treats the first kSetWordCount columns of `rows` as a nonempty bit set, and replicates each row
// once per further element: a copy lacks the lowest element of its source. Afterwards, the lowest
// elements of the rows are all elements of all sets. Returns the new row count.
template <std::size_t kSetWordCount, typename ColumnCount>
std::size_t expand_set_rows(ColumnArray& rows, ColumnCount column_count, std::size_t row_count) {
  std::size_t row = 0;
  while (row < row_count) {
    rows.reserve_rows(row_count + kWordLaneCount, row_count);
    const ColumnView view = rows.get_view();
    const auto copy_rows = [&](RowMask is_valid) HWY_ATTR {
      std::array<WordVector, kSetWordCount> set;
      WordVector borrow = broadcast_word(1);
      WordVector any_bits = hn::Zero(kWordTag);
      for (std::size_t column = 0; column < kSetWordCount; ++column) {
        const WordVector word = load_words(view.get_column(column) + row);
        set[column] = word & (word - borrow);
        borrow = hn::IfThenZeroElse(is_nonzero(word), borrow);
        any_bits |= set[column];
      }
      const RowMask is_kept = hn::And(is_valid, is_nonzero(any_bits));
      for (std::size_t column = kSetWordCount; column < column_count; ++column) {
        KeyWord* words = view.get_column(column);
        store_compressed(load_words(words + row), is_kept, words + row_count);
      }
      for (std::size_t column = 0; column < kSetWordCount; ++column) {
        store_compressed(set[column], is_kept, view.get_column(column) + row_count);
      }
      row_count += hn::CountTrue(kWordTag, is_kept);
    };
    // Each pass reads only the rows that existed before it, so its loads do not wait for stores.
    const std::size_t end_row = std::min(row_count, row + rows.get_row_capacity() - row_count);
    for (; row + kWordLaneCount < end_row; row += kWordLaneCount) {
      copy_rows(hn::FirstN(kWordTag, kWordLaneCount));
    }
    copy_rows(hn::FirstN(kWordTag, end_row - row));
    row = end_row;
  }
  return row_count;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
