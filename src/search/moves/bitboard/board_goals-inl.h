// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_GOALS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_GOALS_INL_H
#undef NEROLI_SEARCH_BOARD_GOALS_INL_H
#else
#define NEROLI_SEARCH_BOARD_GOALS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "search/moves/bitboard/board_decoder-inl.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Finds the goal positions of a decoded batch.
class GoalFinder {
 public:
  GoalFinder(const BoardLayout& layout, const BoardDecoder& decoder)
      : layout_(layout), decoder_(decoder) {}

  void find_goals(KeyBatch& batch) {
    possible_goals_.clear();
    for (const BoardGoal& goal : layout_.goals) {
      if (test_constant_fields(goal, batch)) possible_goals_.push_back(&goal);
    }
    if (possible_goals_.empty()) return;
    for (std::size_t row = 0; row < batch.get_key_count(); row += kBlockRowCount) {
      std::uint64_t rows = 0;
      for (const BoardGoal* goal : possible_goals_) rows |= test_goal(*goal, batch, row);
      for (; rows != 0; rows &= rows - 1) batch.add_goal(row + std::countr_zero(rows));
    }
  }

 private:
  static constexpr std::size_t kBlockRowCount = 4 * kWordLaneCount;
  static_assert(kBlockRowCount <= BoardDecoder::kRowMultiple);

  // Returns false if the fields that are equal in the whole batch contradict `goal`.
  static bool test_constant_fields(const BoardGoal& goal, const KeyBatch& batch) {
    return std::ranges::none_of(goal.field_placements, [&](const auto& placement) {
      return batch.is_constant(placement.field) &&
             std::ranges::count(placement.ranks, batch.read_first_value(placement.field)) == 0;
    });
  }

  // Concatenates the masks that test_vector returns for the vectors of the block at `first_row`.
  template <typename Function>
  static HWY_INLINE std::uint64_t collect_row_bits(std::size_t first_row, Function test_vector) {
    std::uint64_t rows = 0;
    HWY_UNROLL(4)
    for (std::size_t offset = 0; offset < kBlockRowCount; offset += kWordLaneCount) {
      rows |= std::uint64_t{get_mask_bits(test_vector(first_row + offset))} << offset;
    }
    return rows;
  }

  // Returns one bit per row of the block at `first_row`: 1 if it satisfies `goal`.
  [[nodiscard]] HWY_INLINE std::uint64_t test_goal(const BoardGoal& goal, const KeyBatch& batch,
                                                   std::size_t first_row) const {
    std::uint64_t rows = ~std::uint64_t{0};
    for (const BoardGoal::FieldPlacement& placement : goal.field_placements) {
      const KeyWord* keys = batch.get_key_column(placement.field.word_index);
      std::uint64_t placed_rows = 0;
      for (const KeyWord rank : placement.ranks) {
        placed_rows |= collect_row_bits(first_row, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
          return hn::Eq(load_words(keys + row) & broadcast_word(placement.field.get_word_mask()),
                        broadcast_word(rank << placement.field.shift));
        });
      }
      rows &= placed_rows;
      if (rows == 0) return 0;
    }
    for (const BoardGoal::Placement& placement : goal.placements) {
      rows &= collect_row_bits(first_row, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        BoardVector anchors = BoardVector::create_empty();
        for (const std::size_t class_index : placement.class_indices) {
          anchors = anchors | BoardVector::load_rows(decoder_.get_anchors(class_index), row);
        }
        return is_nonzero((anchors & BoardVector::broadcast_board(placement.anchors)).bits);
      });
    }
    return rows & collect_row_bits(first_row, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
             const BoardVector covered_cells =
                 BoardVector::broadcast_board(goal.empty_cells)
                     .remove_cells(BoardVector::load_rows(decoder_.get_empty_cells(), row));
             return hn::Eq(covered_cells.bits, hn::Zero(kWordTag));
           });
  }

  const BoardLayout& layout_;
  const BoardDecoder& decoder_;
  std::vector<const BoardGoal*> possible_goals_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
