#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

// A puzzle's goals as a trie of conditions. A position is a goal if it satisfies all conditions
// from a root to a leaf. So a batch tests each distinct condition at most once, and one that fails
// excludes all goals below it.
struct GoalTree {
  struct Node {
    std::uint32_t condition_index = 0;
    std::uint32_t level = 0;      // 0 for a root.
    std::uint32_t end_index = 0;  // Of its subtree.
  };

  // One placement, empty cell or long list of empty cells each, or whole goals if those are few.
  std::vector<Goal> conditions;
  std::vector<Node> nodes;  // In preorder.
  std::size_t level_count = 0;
};

GoalTree create_goal_tree(const std::vector<Goal>& goals);

}  // namespace neroli
