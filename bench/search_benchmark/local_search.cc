#include "local_search.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace neroli {
namespace {

// Runs, and the digest of the keys that the current depth has read from them.
struct RunSet {
  std::vector<Run> runs;
  KeyDigest read_digest;

  void add_runs(std::vector<OwnedRun>& owned_runs) {
    for (OwnedRun& owned_run : owned_runs) runs.push_back(std::move(owned_run.run));
  }

  [[nodiscard]] std::vector<RunSlice> find_slices(PrefixInterval interval) const {
    std::vector<RunSlice> slices;
    for (const Run& run : runs) {
      const auto first =
          std::ranges::lower_bound(run.chunks, interval.first, {}, &Chunk::last_prefix);
      const auto end =
          std::ranges::upper_bound(run.chunks, interval.last, {}, &Chunk::first_prefix);
      if (first < end) {
        slices.push_back(
            {{first, end}, std::string_view(run.payload).substr(first->payload_offset)});
      }
    }
    return slices;
  }

  void check_digest(std::size_t depth) {
    KeyDigest written_digest;
    for (const Run& run : runs) written_digest += run.digest;
    CHECK(read_digest == written_digest, "depth={}: digests differ; read {} keys, wrote {}", depth,
          read_digest.count, written_digest.count);
    read_digest = {};
  }
};

}  // namespace

std::vector<std::uint64_t> run_local_search(const PositionSpace& space, DepthStepper& stepper,
                                            const LocalSearchOptions& options) {
  RunSet older;
  RunSet previous;
  RunSet accepted;
  RunSet candidates;
  accepted.runs.push_back(encode_run(space.get_start_key(), space.get_key_word_count()));
  std::uint64_t total_count = 0;
  for (std::vector<std::uint64_t> histogram;;) {
    const std::size_t depth = histogram.size();
    std::vector<const Run*> input_runs;
    for (const RunSet* set : {&older, &previous, &accepted, &candidates}) {
      for (const Run& run : set->runs) input_runs.push_back(&run);
    }
    const DepthPlan plan = options.plan_depth(input_runs);
    RunSet admitted;
    RunSet next_accepted;
    RunSet next_candidates;
    std::uint64_t position_count = 0;
    for (const std::vector<PrefixInterval>& intervals : plan.tasks) {
      const PrefixInterval hull{intervals.front().first, intervals.back().last};
      StepOutput output =
          stepper.run_step({.intervals = intervals,
                            .slices = {older.find_slices(hull), previous.find_slices(hull),
                                       accepted.find_slices(hull), candidates.find_slices(hull)},
                            .partition_map = &plan.partition_map,
                            .has_parity = space.is_bipartite(),
                            .find_smallest_goal = options.collect_goals,
                            .collect_goals = options.collect_goals});
      options.observe_step(depth, plan, output);
      older.read_digest += output.read_digests[kOlderRole];
      previous.read_digest += output.read_digests[kPreviousRole];
      accepted.read_digest += output.read_digests[kAcceptedRole];
      candidates.read_digest += output.read_digests[kCandidateRole];
      admitted.add_runs(output.runs[kPreviousRole]);
      next_accepted.add_runs(output.runs[kAcceptedRole]);
      next_candidates.add_runs(output.runs[kCandidateRole]);
      position_count += output.expanded_record_count;
    }
    for (RunSet* set : {&older, &previous, &accepted, &candidates}) set->check_digest(depth);
    if (position_count == 0) return histogram;
    histogram.push_back(position_count);
    total_count += position_count;
    if (total_count >= options.max_positions) return histogram;
    std::ranges::move(admitted.runs, std::back_inserter(accepted.runs));
    older = std::exchange(previous, std::exchange(accepted, std::move(next_accepted)));
    candidates = std::move(next_candidates);
  }
}

}  // namespace neroli
