#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/line_set.h"
#include "search/matrices/matrix_plan.h"

namespace neroli {

// What a crossing move does on one side of the cut.
struct MovePart {
  ItemPattern removed;
  ItemPattern added;
};

// Maps `size` consecutive ranks of one parity.
struct RankRange {
  std::uint32_t source = 0;
  std::uint32_t target = 0;
  std::uint32_t size = 0;

  // Removes and returns the first `max_size` ranks, or all.
  RankRange take_front(std::uint32_t max_size) {
    const RankRange front{source, target, std::min(size, max_size)};
    *this = {source + front.size, target + front.size, size - front.size};
    return front;
  }
};
using RankMap = std::array<std::vector<RankRange>, 2>;  // By the source's parity, ascending.

// Extends the last range instead if `range` continues it.
inline void append_range(std::vector<RankRange>& ranges, RankRange range) {
  if (!ranges.empty() && ranges.back().source + ranges.back().size == range.source &&
      ranges.back().target + ranges.back().size == range.target) {
    ranges.back().size += range.size;
  } else {
    ranges.push_back(range);
  }
}

// Sets `map` to the rank that `part` gives each of the `selected_lines` of `lines`, among the
// paths of `joint`. That is the node at which the sides of the changed word meet. Returns 1 if
// that changes the parity of each line, and 0 if of none.
// Precondition: those are the lines that have part.removed, and there is one.
std::uint32_t map_lines(const MatrixPlan& plan, const LineSet& lines,
                        std::span<const std::uint64_t> selected_lines, const MovePart& part,
                        WordGraph::NodeIndex joint, RankMap& map);

// A joint can lie on another level than the cut. Its long side then hands its nearest items over.
struct Handover {
  WordGraph::Cursor taken;  // From the joint along the long side, to a node of the cut.
  ByParity given_ranks{};   // What those items add to the short side's rank, by its parity before.
};

Side get_long_side(const MatrixPlan& plan, WordGraph::NodeIndex joint);

// Appends the handovers of `joint` to `handovers`, in ascending order of their ranks.
void list_handovers(const MatrixPlan& plan, WordGraph::NodeIndex joint,
                    std::vector<Handover>& handovers);

}  // namespace neroli
