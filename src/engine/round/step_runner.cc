#include "engine/round/step_runner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/memory_reserve.h"
#include "base/probe.h"

namespace neroli {
namespace {

// Holds the input of one step. Whenever its candidates exceed the task's buffer, it replaces them
// with their union.
class StepLoader {
 public:
  StepLoader(const RoundInput& input, const StepTask& task)
      : representation_(input.get_representation()),
        kind_(RepresentationChoice::decode_id(input.representation_id).kind),
        node_(input.context->node),
        max_excess_bytes_(
            node_.memory.max_run_bytes -
            std::min(node_.memory.max_run_bytes, input.context->prepared->get_byte_count())),
        bounds_{task.intervals.front().first, task.intervals.back().last} {
    step_.stop_token = input.context->stopper.get_token();
    step_.intervals = task.intervals;
    step_.partition_map = input.output_map.get();
    if (node_.run_store->has_spilled_runs()) {
      for (const RunList& runs : task.runs) prefetch_runs(runs);
      prefetch_runs(*task.shared_candidates);
    }
    for (const auto& run : task.runs[kCandidateRole]) load_candidates(*run);
    for (const auto& run : *task.shared_candidates) load_candidates(*run);
    for (const RunRole role : kStepInputRoles) {
      if (role == kCandidateRole) continue;
      for (const auto& run : task.runs[role]) load_slice(*run, step_.slices[role]);
    }
  }

  [[nodiscard]] StepInput& get_step() { return step_; }
  [[nodiscard]] std::uint64_t get_excess_bytes() const { return excess_memory_.get_byte_count(); }
  // Returns the digest of the candidates that the merges have removed as duplicates.
  [[nodiscard]] const KeyDigest& get_duplicate_digest() const { return duplicate_digest_; }

 private:
  // The disk then serves them in parallel, and the next tasks find their slices in the cache.
  void prefetch_runs(const RunList& runs) const {
    for (const auto& run : runs) {
      if (is_overlapping(*run)) run->prefetch_run();
    }
  }

  [[nodiscard]] bool is_overlapping(const StoredRun& run) const {
    return run.get_bounds().first <= bounds_.last && run.get_bounds().last >= bounds_.first;
  }

  // Returns the bytes that the slice adds to the task.
  std::size_t load_slice(const StoredRun& run, std::vector<RunSlice>& slices) {
    if (!is_overlapping(run)) return 0;
    step_.throw_if_stopped();
    StoredRun::LoadedSlice loaded = run.load_slice(bounds_);
    if (loaded.slice.chunks.empty()) return 0;
    slices.push_back(loaded.slice);
    const std::size_t payload_size = loaded.payload ? loaded.payload->size() : 0;
    loaded_slices_.push_back(std::move(loaded));
    add_loaded_bytes(payload_size);
    return payload_size + representation_.get_slice_scratch_size();
  }

  // A task cannot have less than one prefix, so its input can exceed the MemoryPlan.
  void add_loaded_bytes(std::uint64_t byte_count) {
    loaded_bytes_ += byte_count;
    if (loaded_bytes_ <= node_.memory.task_bytes) return;
    // A merge, or the step's output, holds the input a second time.
    const std::uint64_t excess_bytes = 2 * (loaded_bytes_ - node_.memory.task_bytes);
    if (excess_bytes > max_excess_bytes_) {
      const std::string message =
          fmt::format("one task needs more than the {} MiB that --memory leaves for it",
                      max_excess_bytes_ >> 20);
      // Single positions have far more prefixes than labels have buckets.
      if (kind_ == RepresentationKind::kLabels)
        throw RepresentationError(message, RepresentationLimit::kMemory);
      throw StorageError(message);
    }
    excess_memory_.set_byte_count(excess_bytes);
    node_.memory_accountant.restore_headroom();
  }

  void load_candidates(const StoredRun& run) {
    candidate_bytes_ += load_slice(run, step_.slices[kCandidateRole]);
    if (candidate_bytes_ <= node_.memory.task_buffer_bytes) return;
    std::optional<MergedRuns> merged = representation_.merge_candidates(step_);
    if (!merged) return;
    record_probe("engine.merge_input_candidates");
    duplicate_digest_ += merged->input_digest;
    merged_runs_ = std::move(merged->runs);
    step_.slices[kCandidateRole].clear();
    loaded_slices_.clear();
    candidate_bytes_ = 0;
    loaded_bytes_ = 0;
    for (const auto& [owner, merged_run] : merged_runs_) {
      add_loaded_bytes(merged_run.get_byte_count());
      duplicate_digest_ -= merged_run.digest;
      step_.slices[kCandidateRole].push_back({merged_run.chunks, merged_run.payload});
    }
  }

  const Representation& representation_;
  RepresentationKind kind_;
  const NodeResources& node_;
  std::uint64_t max_excess_bytes_;
  PrefixInterval bounds_;
  StepInput step_;
  std::vector<StoredRun::LoadedSlice> loaded_slices_;
  std::vector<OwnedRun> merged_runs_;
  std::uint64_t candidate_bytes_ = 0;  // Since the last merge.
  std::uint64_t loaded_bytes_ = 0;
  MemoryReservation excess_memory_ = node_.memory_accountant.charge_bytes(0);
  KeyDigest duplicate_digest_;
};

// Returns an upper estimate of the largest record of labels, or 0 for another representation.
std::uint64_t bound_bucket_bytes(const RoundInput& input, const StepTask& task) {
  if (RepresentationChoice::decode_id(input.representation_id).kind != RepresentationKind::kLabels)
    return 0;
  std::uint64_t byte_count = 1;
  for (const RunRole role : {kPreviousRole, kCandidateRole}) {
    for (const auto& run : task.runs[role])
      byte_count = std::max(byte_count, run->get_byte_count());
  }
  return byte_count;
}

void enforce_position_limit(const RoundInput& input, std::uint64_t position_count,
                            std::span<const KeyWord> successor_keys) {
  if (!input.position_limit) return;
  input.position_limit->add_positions(position_count);
  input.position_limit->add_successors(successor_keys);
  if (!input.position_limit->is_exceeded()) return;
  record_probe("engine.position_limit_within_depth");
  throw PositionLimitError();
}

// The member leaves the search like one with a full disk, which frees its runs.
void require_system_memory() {
  if (!is_memory_exhausted()) return;
  throw StorageError(
      "the system has refused an allocation below --memory; lower --memory, or raise the limits of "
      "the process");
}

StepOutput run_stoppable_step(const RoundInput& input, StepInput step) {
  std::uint64_t expanded_count = 0;
  step.report_progress = [&](std::uint64_t position_count, std::span<const KeyWord> keys) {
    expanded_count += position_count;
    step.throw_if_stopped();
    require_system_memory();
    enforce_position_limit(input, position_count, keys);
  };
  try {
    StepOutput output = input.steppers->run_step(step);
    step.throw_if_stopped();
    return output;
  } catch (const TaskStoppedError&) {
    input.context->stopper.add_discarded_count(expanded_count);
    throw;
  }
}

}  // namespace

std::vector<OwnedRun> compact_candidates(const RoundInput& input, const StepTask& task,
                                         KeyDigest& digest) {
  StepLoader loader(input, task);
  const StepInput& step = loader.get_step();
  digest -= loader.get_duplicate_digest();
  if (std::optional<MergedRuns> merged = input.get_representation().merge_candidates(step)) {
    digest -= merged->input_digest;
    for (const OwnedRun& owned : merged->runs) digest += owned.run.digest;
    return std::move(merged->runs);
  }
  std::vector<RecordView> records;
  list_record_views(step.slices[kCandidateRole], step.intervals, records);
  std::vector<OwnedRun> runs;
  RecordWriter writer(*input.output_map, runs, &input.context->node.run_store->get_payload_pool());
  for (const auto& [prefix, payload] : records) writer.append_record(prefix, payload);
  writer.finish_runs();
  return runs;
}

StepOutput run_step_task(const RoundInput& input, const StepTask& task,
                         const std::function<void(RunRole, std::vector<OwnedRun>&)>& drain_runs) {
  enforce_position_limit(input, 0, {});
  require_system_memory();
  const LowerBound* const bound = input.load_bound();
  if (input.step_options.bound_choice && bound == nullptr)
    throw CorruptDataError("this node cannot reproduce the tables of the driver's bound");
  const std::shared_ptr<void> admission = input.steppers->admit_task(
      input.context->stopper.get_token(), bound_bucket_bytes(input, task));
  StepLoader loader(input, task);
  input.steppers->record_input_excess(loader.get_excess_bytes());
  StepInput& step = loader.get_step();
  step.depth = input.depth;
  step.collect_sample = input.samples_neighbors;
  step.samples_candidates = input.unit_prefixes != nullptr;
  step.has_parity = input.step_options.has_parity;
  step.find_smallest_goal = input.step_options.finds_smallest_goal;
  step.is_depth_queried = input.step_options.is_depth_queried;
  step.collect_goals = input.step_options.collects_goals;
  step.output_byte_limit = input.context->node.memory.task_buffer_bytes;
  step.drain_runs = drain_runs;
  step.payload_pool = &input.context->node.run_store->get_payload_pool();
  step.shrinks_sent_records = input.context->node.shrinks_sent_records;
  step.has_position_limit = input.position_limit != nullptr;
  step.ends_at_goal = input.step_options.ends_at_goal;
  step.tests_successors = input.step_options.tests_successors;
  step.is_last_depth = input.step_options.is_last_depth;
  step.bound = bound;
  step.move_limit = input.step_options.move_limit;
  std::optional<ComponentHasher> hasher;
  if (input.step_options.hashed_positions != wire::HASHED_POSITIONS_NONE)
    step.hasher = &hasher.emplace(input.context->prepared->get_hash_function());
  step.hashes_all_positions = input.step_options.hashed_positions == wire::HASHED_POSITIONS_ALL;
  StepOutput output = run_stoppable_step(input, std::move(step));
  if (hasher) output.component_sums = hasher->get_sums();
  output.read_digests[kCandidateRole] += loader.get_duplicate_digest();
  return output;
}

}  // namespace neroli
