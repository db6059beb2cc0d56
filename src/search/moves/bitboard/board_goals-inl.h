// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_GOALS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_GOALS_INL_H
#undef NEROLI_SEARCH_BOARD_GOALS_INL_H
#else
#define NEROLI_SEARCH_BOARD_GOALS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "search/moves/bitboard/board_decoder-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/goal_search-inl.h"
#include "search/moves/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Finds the goal positions of a decoded batch.
template <typename Board>
class GoalFinder {
 public:
  GoalFinder(const BoardLayout& layout, const BoardDecoder<Board>& decoder)
      : layout_(layout), decoder_(decoder), search_(layout.goal_tree) {}

  void find_goals(KeyBatch& batch) {
    search_.find_goals(
        [&](std::size_t index, StoredMask& keys)
            HWY_ATTR { test_condition(layout_.goal_conditions[index], batch, keys); },
        [&](std::size_t word, int bit) { batch.add_goal((64 * word) + bit); });
  }

 private:
  static constexpr std::size_t kBlockRowCount = BoardDecoder<Board>::kRowMultiple;
  // One bit per row of a batch, in blocks.
  using RowBits = std::array<std::uint32_t, kMaskKeyCount / kBlockRowCount>;
  static_assert(sizeof(RowBits) == sizeof(StoredMask) &&
                std::endian::native == std::endian::little);

  // Adds those of the `candidates` to `rows` that are in the mask of test_vector(first_row).
  template <typename Function>
  static HWY_INLINE void select_rows(const RowBits& candidates, RowBits& rows,
                                     Function test_vector) {
    for (std::size_t block = 0; block < rows.size(); ++block) {
      if (candidates[block] == 0) continue;
      std::uint32_t bits = 0;
      HWY_UNROLL(8)
      for (std::size_t offset = 0; offset < kBlockRowCount; offset += kWordLaneCount) {
        bits |= get_mask_bits(test_vector((block * kBlockRowCount) + offset)) << offset;
      }
      rows[block] |= bits & candidates[block];
    }
  }

  // Returns false if the bits that are equal in the whole batch contradict `value`.
  static bool can_have_value(const KeyBatch& batch, const KeyField& field, KeyWord value) {
    return ((value ^ batch.read_first_value(field)) & ~batch.get_varying_bits(field)) == 0;
  }

  // Row i is bit i % 64 of word i / 64 of `keys`, which is empty before.
  HWY_NOINLINE void test_condition(const BoardGoal& goal, const KeyBatch& batch,
                                   StoredMask& keys) const {
    RowBits rows{};
    std::fill_n(rows.begin(), hwy::DivCeil(batch.get_key_count(), kBlockRowCount), ~0U);
    for (const auto& [field, ranks] : goal.field_placements) {
      const RowBits candidates = std::exchange(rows, {});
      const KeyWord* words = batch.get_key_column(field.word_index);
      const WordVector mask = broadcast_word(field.get_word_mask());
      bool is_possible = false;
      for (const KeyWord rank : ranks) {
        if (!can_have_value(batch, field, rank)) continue;
        is_possible = true;
        const WordVector value = broadcast_word(rank << field.shift);
        select_rows(candidates, rows, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
          return hn::Eq(load_words(words + row) & mask, value);
        });
      }
      if (!is_possible) return;
    }
    for (const auto& [class_indices, goal_anchors] : goal.placements) {
      const RowBits candidates = std::exchange(rows, {});
      const Board targets = Board::broadcast_board(goal_anchors);
      for (const std::size_t class_index : class_indices) {
        const ColumnView anchors = decoder_.get_anchors(class_index);
        select_rows(candidates, rows, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
          return hn::Not((Board::load_rows(anchors, row) & targets).is_empty());
        });
      }
    }
    const Board cells = Board::broadcast_board(goal.empty_cells);
    if (!hn::AllTrue(kWordTag, cells.is_empty())) {
      const ColumnView empty_cells = decoder_.get_empty_cells();
      select_rows(std::exchange(rows, {}), rows, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        return cells.remove_cells(Board::load_rows(empty_cells, row)).is_empty();
      });
    }
    keys = std::bit_cast<StoredMask>(rows);
  }

  const BoardLayout& layout_;
  const BoardDecoder<Board>& decoder_;
  GoalSearch search_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
