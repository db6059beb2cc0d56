#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "search/keys/prefix_interval.h"
#include "search/moves/position_space.h"
#include "search/runs/run.h"

namespace neroli {

struct StepOutput;

// Everything that is known about some prefix intervals before depth d is expanded. Slices may
// overlap each other and may contain keys outside the intervals, which are ignored.
struct StepInput {
  std::vector<PrefixInterval> intervals;  // Ascending and disjoint.
  std::vector<RunSlice> older;            // All positions of depth d - 2.
  std::vector<RunSlice> previous;         // All positions of depth d - 1.
  std::vector<RunSlice> accepted;         // Distinct positions that are known to have depth d.
  std::vector<RunSlice> candidates;       // The other successors of depth d - 1, with duplicates.
  const PartitionMap* partition_map = nullptr;  // The owners of the output.
  // True only if no move connects two positions of one depth.
  bool has_parity = false;
  bool find_smallest_goal = false;
  bool collect_goals = false;
  // Whenever next_accepted and next_candidates together exceed the limit, the step calls the
  // function with its output so far. The function must leave both empty.
  std::uint64_t successor_byte_limit = std::numeric_limits<std::uint64_t>::max();
  std::function<void(StepOutput&)> drain_successors = nullptr;
};

// Each run contains keys of one owner only.
struct StepOutput {
  // The candidates that have depth d and are not in `accepted`. Together they are depth d.
  std::vector<OwnedRun> admitted;
  std::vector<OwnedRun> next_accepted;    // StepInput::accepted of depth d + 1.
  std::vector<OwnedRun> next_candidates;  // StepInput::candidates of depth d + 1.
  std::vector<OwnedRun> goals;            // If collect_goals: the goal positions of depth d.

  // The input keys that were inside the intervals.
  KeyDigest older_digest;
  KeyDigest previous_digest;
  KeyDigest accepted_digest;
  KeyDigest candidate_digest;

  std::uint64_t expanded_count = 0;   // Keys passed to the move generator.
  std::uint64_t successor_count = 0;  // Keys returned by it.
  std::uint64_t goal_count = 0;
  std::optional<Key> smallest_goal;  // If find_smallest_goal: the goal with the smallest Position.
};

// Completes one depth of the transposition table and expands it, in cache-sized blocks of adjacent
// prefixes. A new successor is accepted at once if it is inside its parent's block, and is
// otherwise, or if the block has too many, a candidate. Owns scratch memory, so
// only one thread may use it at a time.
class DepthStepper {
 public:
  virtual ~DepthStepper() = default;

  // The output is a pure function of the input. Throws CorruptDataError.
  virtual StepOutput run_step(const StepInput& input) = 0;
};

// Scratch memory is allocated on demand. Blocks and batches are sized so that it stays under
// `scratch_byte_limit`, plus get_slice_scratch_size per input slice, unless a single prefix has
// more positions than fit, or a single position more successors. Precondition: scratch_byte_limit
// >= 2 MiB.
std::unique_ptr<DepthStepper> create_depth_stepper(std::shared_ptr<const PositionSpace> space,
                                                   std::size_t scratch_byte_limit);

}  // namespace neroli
