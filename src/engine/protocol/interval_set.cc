#include "engine/protocol/interval_set.h"

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

BoundaryList toggle_boundaries(const BoundaryList& left, const BoundaryList& right) {
  BoundaryList result;
  std::set_symmetric_difference(left.begin(), left.end(), right.begin(), right.end(),
                                google::protobuf::RepeatedFieldBackInserter(&result));
  return result;
}

// Most boundaries end in zero bytes, which a varint omits once they lead.
BoundaryList swap_bytes(BoundaryList boundaries) {
  for (std::uint64_t& boundary : boundaries) boundary = __builtin_bswap64(boundary);
  return boundaries;
}

}  // namespace

IntervalSet merge_intervals(std::vector<PrefixInterval> intervals) {
  std::ranges::sort(intervals, {}, &PrefixInterval::first);
  IntervalSet merged;
  for (const PrefixInterval& interval : intervals) {
    if (merged.empty() || (interval.first > 0 && interval.first - 1 > merged.back().last)) {
      merged.push_back(interval);
    } else {
      merged.back().last = std::max(merged.back().last, interval.last);
    }
  }
  return merged;
}

bool have_overlap(std::span<const PrefixInterval> left, std::span<const PrefixInterval> right) {
  return std::ranges::any_of(left, [&](const PrefixInterval& interval) {
    const auto next = std::ranges::lower_bound(right, interval.first, {}, &PrefixInterval::last);
    return next != right.end() && next->first <= interval.last;
  });
}

BoundaryList encode_intervals(const IntervalSet& intervals) {
  BoundaryList boundaries;
  for (const PrefixInterval& interval : merge_intervals(intervals)) {
    boundaries.Add(interval.first);
    if (interval.last != kMaxPrefix) boundaries.Add(interval.last + 1);
  }
  return boundaries;
}

IntervalSet decode_intervals(const BoundaryList& boundaries) {
  IntervalSet intervals;
  for (int index = 0; index < boundaries.size(); index += 2) {
    intervals.push_back({boundaries[index],
                         index + 1 < boundaries.size() ? boundaries[index + 1] - 1 : kMaxPrefix});
  }
  return intervals;
}

PartitionMap build_membership_map(const IntervalSet& intervals) {
  PartitionMap map;
  for (const KeyWord boundary : encode_intervals(intervals)) {
    if (boundary > 0) {
      map.first_prefixes.push_back(boundary);
      map.owners.push_back(map.owners.back());
    }
    map.owners.back() ^= 1;
  }
  return map;
}

BoundaryList IntervalDeltaCoder::encode_next(const IntervalSet& intervals) {
  const BoundaryList older = std::exchange(previous_, encode_intervals(intervals));
  return swap_bytes(toggle_boundaries(older, previous_));
}

IntervalSet IntervalDeltaCoder::decode_next(BoundaryList difference) {
  previous_ = toggle_boundaries(previous_, swap_bytes(std::move(difference)));
  return decode_intervals(previous_);
}

}  // namespace neroli
