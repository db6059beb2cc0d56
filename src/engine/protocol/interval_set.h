#pragma once

#include <span>
#include <vector>

#include "engine/protocol/round_summary.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run.h"

namespace neroli {

// Ascending and disjoint.
using IntervalSet = std::vector<PrefixInterval>;

// Returns the prefixes of `intervals`, which may overlap and have any order.
IntervalSet merge_intervals(std::vector<PrefixInterval> intervals);

// Takes logarithmic time in the size of `right`.
bool have_overlap(std::span<const PrefixInterval> left, std::span<const PrefixInterval> right);

// A message holds a set as its boundaries: the ascending prefixes at which membership changes.
using BoundaryList = google::protobuf::RepeatedField<std::uint64_t>;
BoundaryList encode_intervals(const IntervalSet& intervals);
IntervalSet decode_intervals(const BoundaryList& boundaries);

// Returns the map that gives `intervals` to owner 1, and all other prefixes to owner 0.
PartitionMap build_membership_map(const IntervalSet& intervals);

// Codes each set of a sequence by the boundaries in which it differs from its predecessor. One
// object either encodes or decodes a sequence, in order.
class IntervalDeltaCoder {
 public:
  BoundaryList encode_next(const IntervalSet& intervals);
  IntervalSet decode_next(BoundaryList difference);

 private:
  BoundaryList previous_;
};

}  // namespace neroli
