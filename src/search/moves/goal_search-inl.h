// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_GOAL_SEARCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_GOAL_SEARCH_INL_H
#undef NEROLI_SEARCH_GOAL_SEARCH_INL_H
#else
#define NEROLI_SEARCH_GOAL_SEARCH_INL_H
#endif

#include <hwy/highway.h>

#include <bit>
#include <vector>

#include "search/moves/goal_tree.h"
#include "search/moves/simd_key_mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Evaluates a GoalTree for a batch of at most kMaskKeyCount keys. The caller decides which bit of a
// mask belongs to which key.
class GoalSearch {
 public:
  explicit GoalSearch(const GoalTree& tree) : tree_(tree), path_masks_(tree.level_count + 1) {
    store_mask(broadcast_mask(~KeyWord{0}), path_masks_.front());
  }

  // test_condition(index, mask) must add the keys that satisfy that condition to the empty `mask`.
  // Calls add_goal(word, bit) for each bit of the mask of the goals.
  template <typename TestCondition, typename AddGoal>
  HWY_INLINE void find_goals(TestCondition test_condition, AddGoal add_goal) {
    mask_indices_.assign(tree_.conditions.size(), kUntested);
    condition_masks_.clear();
    StoredMask goal_keys{};
    for (std::size_t index = 0; index < tree_.nodes.size();) {
      const GoalTree::Node node = tree_.nodes[index++];
      std::uint32_t& mask_index = mask_indices_[node.condition_index];
      if (mask_index == kUntested) {
        mask_index = condition_masks_.size();
        test_condition(node.condition_index, condition_masks_.emplace_back());
      }
      const KeyMask keys =
          load_mask(path_masks_[node.level]) & load_mask(condition_masks_[mask_index]);
      if (keys.is_empty()) {
        index = node.end_index;
      } else if (index == node.end_index) {
        add_keys(keys, goal_keys);
      } else {
        store_mask(keys, path_masks_[node.level + 1]);
      }
    }
    for (std::size_t word = 0; word < kMaskWordCount; ++word) {
      for (KeyWord bits = goal_keys.words[word]; bits != 0; bits &= bits - 1) {
        add_goal(word, std::countr_zero(bits));
      }
    }
  }

 private:
  static constexpr std::uint32_t kUntested = ~std::uint32_t{0};

  const GoalTree& tree_;
  std::vector<StoredMask> path_masks_;  // By level: the keys that satisfy all ancestors.
  std::vector<StoredMask> condition_masks_;
  std::vector<std::uint32_t> mask_indices_;  // By condition: its element of condition_masks_.
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
