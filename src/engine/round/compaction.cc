#include "engine/round/compaction.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// The event thread plans a batch, and each of its tasks looks at all its runs.
constexpr std::uint64_t kMaxBatchBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kMinBatchBytes = 256;
constexpr std::uint64_t kBatchesPerMemory = 4;
// A smaller remainder of a round stays in memory.
constexpr std::uint64_t kMinLastBatchDivisor = 8;

// Merging a run that has spilled would write it a second time.
std::uint64_t count_scattered_bytes(const StoredRun& run) {
  return run.get_kind() == RunKind::kScattered && !run.is_spilled() ? run.get_byte_count() : 0;
}

// Returns the number of tasks whose input, or output, has `byte_count` bytes in all.
std::uint64_t count_tasks(std::uint64_t byte_count, const MemoryPlan& memory) {
  return 1 + (byte_count / (memory.task_bytes / 2));
}

std::vector<RoundTask> divide_batch(RunList batch, std::uint64_t byte_count,
                                    const NodeResources& node) {
  constexpr std::size_t kSamplesPerTask = 64;
  const std::vector<WeightedRuns> weighted_runs{{batch}};
  const std::uint64_t key_count = compute_load(weighted_runs);
  const std::uint64_t task_count =
      std::max(count_tasks(byte_count, node.memory), key_count / node.tuning.max_task_key_count);
  const std::uint64_t task_load = 1 + (key_count / task_count);
  const LoadProfile profile(weighted_runs, kSamplesPerTask * task_count);
  const auto runs = std::make_shared<const RunList>(std::move(batch));
  std::vector<RoundTask> tasks;
  for (IntervalSet& intervals : divide_intervals(profile, IntervalSet(1), 1, task_load, task_load))
    tasks.emplace_back(CompactionTask{{std::move(intervals), {}, runs}});
  return tasks;
}

}  // namespace

std::vector<RoundTask> CompactionPlanner::plan_tasks(RunList& candidates, const NodeResources& node,
                                                     bool is_last) {
  if (!node.run_store->has_spilled_runs() || has_planned_last_batch_) return {};
  for (; counted_run_count_ < candidates.size(); ++counted_run_count_)
    scattered_bytes_ += count_scattered_bytes(*candidates[counted_run_count_]);
  const std::uint64_t batch_bytes = std::clamp<std::uint64_t>(
      node.run_store->get_capacity_bytes() / kBatchesPerMemory, kMinBatchBytes, kMaxBatchBytes);
  if (scattered_bytes_ <= batch_bytes / (is_last ? kMinLastBatchDivisor : 1)) return {};

  RunList batch;
  std::uint64_t byte_count = 0;
  scattered_bytes_ = 0;
  std::erase_if(candidates, [&](const std::shared_ptr<StoredRun>& run) {
    const std::uint64_t run_bytes = count_scattered_bytes(*run);
    const bool is_taken = run_bytes > 0 && byte_count < batch_bytes + (batch_bytes / 2);
    (is_taken ? byte_count : scattered_bytes_) += run_bytes;
    if (is_taken) batch.push_back(run);
    return is_taken;
  });
  counted_run_count_ = candidates.size();
  if (batch.empty()) return {};
  record_probe("engine.compact_candidates");
  // The runs of other members would otherwise keep delaying the report.
  has_planned_last_batch_ = is_last && scattered_bytes_ == 0;
  return divide_batch(std::move(batch), byte_count, node);
}

// A larger task reads larger slices, but those beyond its buffer keep other tasks from running.
std::uint64_t plan_spilled_task_load(const RunTable& runs, const wire::SearchState& state,
                                     std::uint64_t resident_load, const MemoryPlan& memory) {
  std::uint64_t byte_count = 0;
  for (const RunRole role : kStepInputRoles) {
    for (const auto& run : runs[role]) byte_count += run->get_byte_count();
  }
  const std::uint64_t load = compute_load(weight_runs(runs));
  if (RepresentationChoice::decode_id(state.representation_id()).kind !=
      RepresentationKind::kPositions)
    return std::min(resident_load, 1 + (load / count_tasks(byte_count, memory)));
  const std::uint64_t output_bytes =
      state.output_bytes_per_key() *
      (compute_load({{runs[kAcceptedRole]}}) + (compute_load({{runs[kCandidateRole]}}) / 2));
  return std::max(resident_load, load / count_tasks(std::max(byte_count, output_bytes), memory));
}

}  // namespace neroli
