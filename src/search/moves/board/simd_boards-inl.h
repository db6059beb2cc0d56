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

// One bitboard of up to 64 cells per lane.
struct BoardVector {
  WordVector bits;

  static HWY_INLINE BoardVector create_empty() { return {hn::Zero(kWordTag)}; }
  static HWY_INLINE BoardVector broadcast_board(const Bitboard& board) {
    return {broadcast_word(board.words[0])};
  }

  // These two use the first of `columns`.
  static HWY_INLINE BoardVector load_rows(ColumnView columns, std::size_t row) {
    return {load_words(columns.words + row)};
  }
  HWY_INLINE void store_rows(ColumnView columns, std::size_t row) const {
    store_words(bits, columns.words + row);
  }

  HWY_INLINE BoardVector operator&(BoardVector other) const { return {bits & other.bits}; }
  HWY_INLINE BoardVector operator|(BoardVector other) const { return {bits | other.bits}; }
  HWY_INLINE BoardVector operator^(BoardVector other) const { return {bits ^ other.bits}; }
  [[nodiscard]] HWY_INLINE BoardVector remove_cells(BoardVector cells) const {
    return {hn::AndNot(cells.bits, bits)};
  }

  // Precondition for these three: every count is under 64.
  HWY_INLINE BoardVector operator<<(WordVector bit_counts) const {
    return {hn::Shl(bits, bit_counts)};
  }
  HWY_INLINE BoardVector operator<<(std::uint64_t bit_count) const {
    return {shift_left(bits, bit_count)};
  }
  HWY_INLINE BoardVector operator>>(std::uint64_t bit_count) const {
    return {shift_right(bits, bit_count)};
  }

  // Returns all cells below the only cell of each board.
  [[nodiscard]] HWY_INLINE BoardVector find_lower_cells() const {
    return {bits - broadcast_word(1)};
  }

  // Removes the lowest cell of each board, and returns it.
  HWY_INLINE BoardVector remove_lowest_cell() {
    const WordVector decremented = bits - broadcast_word(1);
    const WordVector lowest = hn::AndNot(decremented, bits);
    bits &= decremented;
    return {lowest};
  }

  // Returns the number of `cells` below the only cell of each board.
  [[nodiscard]] HWY_INLINE WordVector count_lower_cells(BoardVector cells) const {
    return count_bits((find_lower_cells() & cells).bits);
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
  [[nodiscard]] HWY_INLINE BoardVector cover_cells(BoardVector anchors) const {
    BoardVector cells = anchors;
    for (std::size_t index = 1; index < kCount; ++index)
      cells = cells ^ (anchors << offsets[index]);
    return cells;
  }

  // Returns the cells that a move between the two anchors of `move` enters or vacates.
  [[nodiscard]] HWY_INLINE BoardVector find_changed_cells(BoardVector move) const {
    return cover_cells(move);
  }

  // Returns those `anchors` from which every offset is one of `cells`.
  [[nodiscard]] HWY_INLINE BoardVector fit_anchors(BoardVector anchors, BoardVector cells) const {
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

  [[nodiscard]] HWY_INLINE BoardVector cover_cells(BoardVector anchors) const {
    for (const std::uint64_t distance : doublings) anchors = anchors | (anchors << distance);
    BoardVector cells = anchors;
    for (const std::uint64_t distance : base_steps) {
      anchors = anchors << distance;
      cells = cells | anchors;
    }
    return cells;
  }

  [[nodiscard]] HWY_INLINE BoardVector find_changed_cells(BoardVector move) const {
    const BoardVector lower_anchor = move.remove_lowest_cell();
    return cover_cells(lower_anchor) ^ cover_cells(move);
  }

  [[nodiscard]] HWY_INLINE BoardVector fit_anchors(BoardVector anchors, BoardVector cells) const {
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
