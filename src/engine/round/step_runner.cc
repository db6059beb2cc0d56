#include "engine/round/step_runner.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "base/probe.h"
#include "search/positions/run_merge.h"

namespace neroli {
namespace {

// Above this many successors per position, a step writes many candidate runs that overlap.
constexpr std::uint64_t kMaxUnmergedSuccessorCount = 64;

// Holds the input of one step. Whenever its candidates exceed the task's buffer, it replaces them
// with their union.
class StepLoader {
 public:
  StepLoader(const RoundInput& input, const StepTask& task)
      : key_word_count_(input.context->space->get_key_word_count()),
        byte_limit_(input.context->node.memory.task_buffer_bytes),
        bounds_{task.intervals.front().first, task.intervals.back().last} {
    step_.intervals = task.intervals;
    step_.partition_map = input.output_map.get();
    for (const auto& run : task.runs[kCandidateRole]) load_candidates(*run);
    for (const auto& run : *task.shared_candidates) load_candidates(*run);
    for (const auto& run : task.runs[kOlderRole]) load_slice(*run, step_.older);
    for (const auto& run : task.runs[kPreviousRole]) load_slice(*run, step_.previous);
    for (const auto& run : task.runs[kAcceptedRole]) load_slice(*run, step_.accepted);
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
    return payload_size + get_slice_scratch_size(key_word_count_);
  }

  void load_candidates(const StoredRun& run) {
    candidate_bytes_ += load_slice(run, step_.candidates);
    if (candidate_bytes_ <= byte_limit_) return;
    record_probe("engine.merge_input_candidates");
    MergedRuns merged = merge_candidates(step_, key_word_count_);
    duplicate_digest_ += merged.input_digest;
    merged_runs_ = std::move(merged.runs);
    step_.candidates.clear();
    loaded_slices_.clear();
    candidate_bytes_ = 0;
    for (const auto& [owner, merged_run] : merged_runs_) {
      duplicate_digest_ -= merged_run.digest;
      step_.candidates.push_back({merged_run.chunks, merged_run.payload});
    }
  }

  std::size_t key_word_count_;
  std::uint64_t byte_limit_;
  PrefixInterval bounds_;
  StepInput step_;
  std::vector<StoredRun::LoadedSlice> loaded_slices_;
  std::vector<OwnedRun> merged_runs_;
  std::uint64_t candidate_bytes_ = 0;  // Since the last merge.
  KeyDigest duplicate_digest_;
};

// Every task of the next round would otherwise read a chunk of each run.
void merge_dense_successors(const RoundInput& input, StepOutput& output) {
  if (output.successor_count <= kMaxUnmergedSuccessorCount * output.expanded_count) return;
  std::map<std::uint32_t, std::vector<Run>> runs_by_owner;
  for (auto& [owner, run] : std::exchange(output.next_candidates, {})) {
    runs_by_owner[owner].push_back(std::move(run));
  }
  for (const auto& [owner, runs] : runs_by_owner) {
    StepInput step;
    step.intervals.emplace_back();
    step.partition_map = input.output_map.get();
    for (const Run& run : runs) step.candidates.push_back({run.chunks, run.payload});
    std::ranges::move(merge_candidates(step, input.context->space->get_key_word_count()).runs,
                      std::back_inserter(output.next_candidates));
  }
}

}  // namespace

StepOutput run_step_task(const RoundInput& input, const StepTask& task,
                         const std::function<void(StepOutput&)>& drain_successors) {
  StepLoader loader(input, task);
  StepInput& step = loader.get_step();
  step.has_parity = input.has_parity;
  step.find_smallest_goal = input.finds_smallest_goal;
  step.collect_goals = input.collects_goals;
  step.successor_byte_limit = input.context->node.memory.task_buffer_bytes;
  step.drain_successors = [&](StepOutput& output) {
    merge_dense_successors(input, output);
    drain_successors(output);
  };
  StepOutput output = input.steppers->run_step(step);
  output.candidate_digest += loader.get_duplicate_digest();
  merge_dense_successors(input, output);
  return output;
}

}  // namespace neroli
