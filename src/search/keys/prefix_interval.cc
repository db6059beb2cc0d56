#include "search/keys/prefix_interval.h"

#include <algorithm>

namespace neroli {

std::vector<PrefixInterval> intersect_intervals(std::span<const PrefixInterval> left,
                                                std::span<const PrefixInterval> right) {
  std::vector<PrefixInterval> result;
  while (!left.empty() && !right.empty()) {
    const PrefixInterval overlap{std::max(left[0].first, right[0].first),
                                 std::min(left[0].last, right[0].last)};
    if (overlap.first <= overlap.last) result.push_back(overlap);
    auto& earlier = left[0].last < right[0].last ? left : right;
    earlier = earlier.subspan(1);
  }
  return result;
}

std::vector<PrefixInterval> subtract_intervals(std::span<const PrefixInterval> left,
                                               std::span<const PrefixInterval> right) {
  std::vector<PrefixInterval> gaps(1);
  for (const PrefixInterval& interval : right) {
    const PrefixInterval rest = gaps.back();
    gaps.pop_back();
    if (interval.first > rest.first) gaps.push_back({rest.first, interval.first - 1});
    if (interval.last < rest.last) gaps.push_back({interval.last + 1, rest.last});
  }
  return intersect_intervals(left, gaps);
}

}  // namespace neroli
