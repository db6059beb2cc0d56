#include "tests/depth_step/planned_search.h"

#include <utility>

#include "base/check.h"
#include "search/local/role_runs.h"

namespace neroli {
namespace {

std::vector<const Run*> list_input_runs(const RoleRuns& runs) {
  std::vector<const Run*> input_runs;
  for (const RunRole role : {kOlderRole, kPreviousRole, kAcceptedRole, kCandidateRole}) {
    for (const OwnedRun& owned : runs[role]) input_runs.push_back(&owned.run);
  }
  return input_runs;
}

void check_digests(const RoleRuns& runs, const RoleArray<KeyDigest>& read_digests,
                   std::size_t depth) {
  for (const RunRole role : kStepInputRoles) {
    KeyDigest written_digest;
    for (const OwnedRun& owned : runs[role]) written_digest += owned.run.digest;
    CHECK(read_digests[role] == written_digest, "depth={}: digests differ; read {} keys, wrote {}",
          depth, read_digests[role].count, written_digest.count);
  }
}

}  // namespace

std::vector<std::uint64_t> run_planned_search(const PositionSpace& space, DepthStepper& stepper,
                                              const PlannedSearchOptions& options) {
  RoleRuns runs;
  runs[kAcceptedRole].push_back(
      {.run = encode_run(space.get_start_key(), space.get_key_word_count())});
  std::uint64_t total_count = 0;
  for (std::vector<std::uint64_t> histogram;;) {
    const std::size_t depth = histogram.size();
    const DepthPlan plan = options.plan_depth(list_input_runs(runs));
    RoleRuns output_runs;
    RoleArray<KeyDigest> read_digests{};
    std::uint64_t position_count = 0;
    for (const std::vector<PrefixInterval>& intervals : plan.tasks) {
      StepInput input{.intervals = intervals,
                      .partition_map = &plan.partition_map,
                      .has_parity = space.is_bipartite(),
                      .find_smallest_goal = options.collect_goals,
                      .collect_goals = options.collect_goals};
      assign_input_slices(runs, input);
      StepOutput output = stepper.run_step(input);
      options.observe_step(depth, plan, output);
      for (const RunRole role : kStepInputRoles) {
        read_digests[role] += output.read_digests[role];
        move_runs(output.runs[role], output_runs[role]);
      }
      position_count += output.expanded_record_count;
    }
    check_digests(runs, read_digests, depth);
    if (position_count == 0) return histogram;
    histogram.push_back(position_count);
    total_count += position_count;
    if (total_count >= options.max_positions) return histogram;
    advance_roles(runs, std::move(output_runs));
  }
}

}  // namespace neroli
