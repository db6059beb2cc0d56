#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "search/moves/reachable_anchors.h"

namespace neroli {

// An anchor that a weighted search never stores (docs/keys.md). A position with the piece on it is
// `delay` moves deeper than the same position with the piece on `entrance`.
struct ImplicitAnchor {
  CellIndex anchor = 0;
  CellIndex entrance = 0;
  std::uint32_t delay = 0;
  // If the delay is not 0: the least anchor that is one move away and has a smaller delay.
  CellIndex predecessor = 0;
  bool can_be_goal = false;  // False if every goal requires the piece elsewhere.
};

// The implicit anchors of one piece, which is identical to no other. They hold only for depths that
// are measured from the start.
struct Reduction {
  std::size_t piece_index = 0;          // In a Position.
  std::vector<ImplicitAnchor> anchors;  // Ascending and not empty.

  // Returns null if `position` has the piece on no implicit anchor.
  [[nodiscard]] const ImplicitAnchor* find_anchor(const Position& position) const;
  [[nodiscard]] std::uint32_t get_delay(const Position& position) const;
};

inline constexpr RuleSet kReductionRules = kBlockedStepsRule;

// Returns the reduction with the most anchors, if the puzzle has any. `anchors` has a
// connected superset of those that each piece can reach.
std::optional<Reduction> find_reduction(const Puzzle& puzzle, const RuleTable& rules,
                                        const std::vector<BoardMask>& anchors);

}  // namespace neroli
