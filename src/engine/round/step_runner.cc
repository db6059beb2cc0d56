#include "engine/round/step_runner.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// Holds the input of one step. Whenever its candidates exceed the task's buffer, it replaces them
// with their union.
class StepLoader {
 public:
  StepLoader(const RoundInput& input, const StepTask& task)
      : representation_(input.get_representation()),
        byte_limit_(input.context->node.memory.task_buffer_bytes),
        bounds_{task.intervals.front().first, task.intervals.back().last} {
    step_.intervals = task.intervals;
    step_.partition_map = input.output_map.get();
    for (const auto& run : task.runs[kCandidateRole]) load_candidates(*run);
    for (const auto& run : *task.shared_candidates) load_candidates(*run);
    for (const RunRole role : kStepInputRoles) {
      if (role == kCandidateRole) continue;
      for (const auto& run : task.runs[role]) load_slice(*run, step_.slices[role]);
    }
  }

  [[nodiscard]] StepInput& get_step() { return step_; }
  // Returns the digest of the candidates that the merges have removed as duplicates.
  [[nodiscard]] const KeyDigest& get_duplicate_digest() const { return duplicate_digest_; }

 private:
  // Returns the bytes that the slice adds to the task.
  std::size_t load_slice(const StoredRun& run, std::vector<RunSlice>& slices) {
    StoredRun::LoadedSlice loaded = run.load_slice(bounds_);
    if (loaded.slice.chunks.empty()) return 0;
    slices.push_back(loaded.slice);
    const std::size_t payload_size = loaded.payload ? loaded.payload->size() : 0;
    loaded_slices_.push_back(std::move(loaded));
    return payload_size + representation_.get_slice_scratch_size();
  }

  void load_candidates(const StoredRun& run) {
    candidate_bytes_ += load_slice(run, step_.slices[kCandidateRole]);
    if (candidate_bytes_ <= byte_limit_) return;
    std::optional<MergedRuns> merged = representation_.merge_candidates(step_);
    if (!merged) return;
    record_probe("engine.merge_input_candidates");
    duplicate_digest_ += merged->input_digest;
    merged_runs_ = std::move(merged->runs);
    step_.slices[kCandidateRole].clear();
    loaded_slices_.clear();
    candidate_bytes_ = 0;
    for (const auto& [owner, merged_run] : merged_runs_) {
      duplicate_digest_ -= merged_run.digest;
      step_.slices[kCandidateRole].push_back({merged_run.chunks, merged_run.payload});
    }
  }

  const Representation& representation_;
  std::uint64_t byte_limit_;
  PrefixInterval bounds_;
  StepInput step_;
  std::vector<StoredRun::LoadedSlice> loaded_slices_;
  std::vector<OwnedRun> merged_runs_;
  std::uint64_t candidate_bytes_ = 0;  // Since the last merge.
  KeyDigest duplicate_digest_;
};

}  // namespace

StepOutput run_step_task(const RoundInput& input, const StepTask& task,
                         const std::function<void(RunRole, std::vector<OwnedRun>&)>& drain_runs) {
  StepLoader loader(input, task);
  StepInput& step = loader.get_step();
  step.depth = input.depth;
  step.collect_sample = input.samples_neighbors;
  step.has_parity = input.has_parity;
  step.find_smallest_goal = input.finds_smallest_goal;
  step.collect_goals = input.collects_goals;
  step.output_byte_limit = input.context->node.memory.task_buffer_bytes;
  step.drain_runs = drain_runs;
  StepOutput output = input.steppers->run_step(step);
  output.read_digests[kCandidateRole] += loader.get_duplicate_digest();
  return output;
}

}  // namespace neroli
