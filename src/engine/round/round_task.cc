#include "engine/round/round_task.h"

#include <numeric>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/algorithm/bound_planner.h"
#include "engine/algorithm/trace_interval.h"
#include "engine/protocol/message_codec.h"
#include "engine/protocol/round_summary.h"
#include "engine/protocol/run_checksum.h"
#include "engine/resources/run_kind.h"
#include "engine/round/conversion_policy.h"
#include "engine/round/step_runner.h"
#include "search/keys/key_array.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

std::shared_ptr<StoredRun> store_run(Run run, const RoundInput& input, TaskResult& result,
                                     RunKind kind = RunKind::kDepth) {
  RunStore& run_store = *input.context->node.run_store;
  std::shared_ptr<StoredRun> stored =
      run_store.add_run(std::move(run), input.context->run_bytes, kind);
  add_sum(*result.summary.mutable_counters(), kSpilledByteCounter,
          run_store.spill_if_over_limit(*stored));
  return stored;
}

void store_local_run(Run run, RunRole role, const RoundInput& input, TaskResult& result) {
  result.local_runs[role].push_back(
      store_run(std::move(run), input, result, get_run_kind(role, result.tag)));
}

bool is_local(const OwnedRun& owned, const RoundInput& input) {
  return owned.owner == input.slot || input.is_lookahead;
}

void add_routed_run(const Run& run, RunRole role, Slot owner, TaskResult& result) {
  append_routed_run(run, role, owner, result.tag, result.routed_runs[owner]);
  result.routed_checksums[owner] += compute_run_checksum(role, run.digest, result.tag);
  if (owner == kNoOwner) {
    add_digest(*result.summary.mutable_dropped_digests(), role, run.digest);
  } else if (role == kCandidateRole && result.tag == kNextRoundTag) {
    add_sum(*result.summary.mutable_counters(), kSentSuccessorCounter, run.digest.count);
  }
}

void route_run(OwnedRun owned, RunRole role, const RoundInput& input, TaskResult& result) {
  if (is_local(owned, input)) return store_local_run(std::move(owned.run), role, input, result);
  add_routed_run(owned.run, role, owned.owner, result);
}

void record_written_run(const Run& run, RunRole role, TaskResult& result) {
  add_digest(*result.summary.mutable_written_digests(), role, run.digest);
  add_sum(*result.summary.mutable_counters(), kOutputByteCounter, run.get_byte_count());
}

// Moves `runs` to the run store, which can spill them. A later task sends those of other owners.
void drain_runs(std::vector<OwnedRun>& runs, RunRole role, const RoundInput& input,
                TaskResult& result) {
  MigrationTask deferred_task{role, {}};
  for (OwnedRun& owned : std::exchange(runs, {})) {
    record_written_run(owned.run, role, result);
    if (is_local(owned, input)) {
      store_local_run(std::move(owned.run), role, input, result);
    } else {
      deferred_task.runs.push_back(store_run(std::move(owned.run), input, result));
    }
  }
  if (deferred_task.runs.empty()) return;
  record_probe("engine.defer_output");
  result.deferred_tasks.push_back(std::move(deferred_task));
}

// The step's accepted successors get `accepted_role`.
StepOutput run_step(const RoundInput& input, const StepTask& task, RunRole accepted_role,
                    TaskResult& result) {
  return run_step_task(input, task, [&](RunRole role, std::vector<OwnedRun>& runs) {
    drain_runs(runs, role == kAcceptedRole ? accepted_role : role, input, result);
  });
}

void write_runs(std::vector<OwnedRun> runs, RunRole role, const RoundInput& input,
                TaskResult& result) {
  for (OwnedRun& owned : runs) {
    record_written_run(owned.run, role, result);
    route_run(std::move(owned), role, input, result);
  }
}

void record_output(const RoundInput& input, StepOutput output, TaskResult& result) {
  wire::RoundSummary& summary = result.summary;
  SumList& counters = *summary.mutable_counters();
  add_sum(counters, kGoalCounter, output.goal_count);
  add_component_sums(*summary.mutable_component_sums(), output.component_sums);
  add_sum(counters, kSuccessorCounter, output.successor_count);
  add_sum(counters, kExpandedRecordCounter, output.expanded_record_count);
  add_sum(counters, kPendingRecordCounter, output.pending_record_count);
  for (std::size_t index = 0; index < output.position_counts.size(); ++index) {
    add_depth_count(summary, output.first_counted_depth + index, output.position_counts[index]);
    add_sum(counters, kExpandedCounter, output.position_counts[index]);
  }
  summary.set_unfinished_depth_count(
      std::max(summary.unfinished_depth_count(), output.unfinished_depth_count));
  summary.set_uncounted_position_count(
      add_position_counts(summary.uncounted_position_count(), output.uncounted_position_count));
  summary.set_min_pruned_length(
      merge_pruned_lengths(summary.min_pruned_length(), output.min_pruned_length.value_or(0)));
  summary.set_table_nanoseconds(summary.table_nanoseconds() + output.table_nanoseconds);
  for (const PrefixWork& work : output.prefix_work)
    summary.set_work_nanoseconds(summary.work_nanoseconds() + work.nanoseconds);
  if (input.unit_prefixes) report_unit_work(*input.unit_prefixes, output.prefix_work, summary);
  count_neighbors(*input.context->space, output.sample_keys, counters);
  if (output.smallest_goal) add_selected_keys(summary, *output.smallest_goal, output.goal_delay);
  for (const RunRole role : kStepOutputRoles) {
    add_digest(*summary.mutable_read_digests(), role, output.read_digests[role]);
    write_runs(std::move(output.runs[role]), role, input, result);
  }
}

// Returns the owner of all chunks of `index`, if they have only one.
std::optional<Slot> find_sole_owner(const Run& index, const PartitionMap& map) {
  const Slot owner = map.find_owner(index.chunks.front().first_prefix);
  const std::vector<KeyWord>& firsts = map.first_prefixes;
  auto next_range = firsts.begin();
  for (const Chunk& chunk : index.chunks) {
    if (next_range == firsts.end()) break;
    if (chunk.last_prefix < *next_range) continue;
    next_range = std::upper_bound(next_range, firsts.end(), chunk.last_prefix);
    if (chunk.first_prefix < next_range[-1] || map.owners[next_range - firsts.begin() - 1] != owner)
      return std::nullopt;
  }
  return owner;
}

void route_to_owners(const RoundInput& input, const RunList& runs, RunRole role,
                     TaskResult& result) {
  for (const auto& run : runs) {
    const std::optional<Slot> owner = find_sole_owner(*run->get_index(), *input.output_map);
    if (owner == input.slot) {
      result.local_runs[role].push_back(run);
    } else if (owner) {
      add_routed_run(*run->load_run(), role, *owner, result);
    } else {
      for (OwnedRun& part :
           input.get_representation().split_run(*run->load_run(), *input.output_map))
        route_run(std::move(part), role, input, result);
    }
  }
}

// Returns the accepted runs of `lookahead`, which loses them, without `removed_runs`.
std::vector<OwnedRun> subtract_from_accepted(const RoundInput& input,
                                             const std::vector<OwnedRun>& removed_runs,
                                             TaskResult& lookahead) {
  const RunList runs = std::exchange(lookahead.local_runs[kAcceptedRole], {});
  const auto visit_runs = [&](const RunFilter& filter, const RunVisitor& visitor) {
    for (const auto& run : runs) {
      if (filter(run->get_bounds())) visitor(*run->load_run());
    }
  };
  return input.get_representation().subtract_runs(visit_runs, removed_runs, *input.output_map);
}

void run_task(const RoundInput& input, StepTask& task, TaskResult& result) {
  StepOutput output = run_step(input, task, kAcceptedRole, result);
  task.runs = {};
  task.shared_candidates = nullptr;
  for (const RunRole role : kRunRoles) {
    for (const OwnedRun& owned : output.runs[role]) {
      if (input.keeps_sent_runs[role] && !is_local(owned, input))
        result.sent_runs[role].push_back(store_run(owned.run, input, result));
    }
  }
  record_output(input, std::move(output), result);
  SumList& counters = *result.summary.mutable_counters();
  if (input.caches_output)
    add_sum(counters, kCachedExpansionCounter, get_sum(counters, kExpandedCounter));
  result.admitted_runs = result.local_runs[kPreviousRole];
}

void run_task(const RoundInput& input, CompletionTask& task, TaskResult& result) {
  result.summary = std::move(task.lookahead->summary);
  if (!task.step.runs[kCandidateRole].empty() || !task.step.shared_candidates->empty()) {
    record_probe("engine.complete_lookahead");
    // The lookahead can have found the same successors, so the next round must check them.
    StepOutput output = run_step(input, task.step, kCandidateRole, result);
    std::ranges::move(std::exchange(output.runs[kAcceptedRole], {}),
                      std::back_inserter(output.runs[kCandidateRole]));
    // The lookahead has reported these depths.
    output.read_digests[kOlderRole] = {};
    output.read_digests[kPreviousRole] = {};
    // Without parity, a late position can be a neighbor of the same depth that the lookahead
    // accepted.
    if (!input.step_options.has_parity && !output.runs[kPreviousRole].empty()) {
      record_probe("engine.correct_lookahead");
      clear_digest(*result.summary.mutable_written_digests(), kAcceptedRole);
      output.runs[kAcceptedRole] =
          subtract_from_accepted(input, output.runs[kPreviousRole], *task.lookahead);
    }
    record_output(input, std::move(output), result);
  }
  task.step = {};
  for (const RunRole role : kRunRoles) {
    route_to_owners(input, std::exchange(task.lookahead->local_runs[role], {}), role, result);
  }
  task.lookahead = {};
  result.admitted_runs = result.local_runs[kPreviousRole];
}

// A lost or changed key would make the next round's digests differ.
void run_task(const RoundInput& input, CompactionTask& task, TaskResult& result) {
  KeyDigest change;
  std::vector<OwnedRun> runs = compact_candidates(input, std::exchange(task.step, {}), change);
  add_digest(*result.summary.mutable_written_digests(), kCandidateRole, change);
  for (OwnedRun& owned : runs) {
    result.local_runs[kCandidateRole].push_back(
        store_run(std::move(owned.run), input, result, RunKind::kCompacted));
  }
}

void run_task(const RoundInput& input, const MigrationTask& task, TaskResult& result) {
  record_probe("engine.migrate_runs");
  route_to_owners(input, task.runs, task.role, result);
}

void run_task(const RoundInput& input, RetentionTask& task, TaskResult& result) {
  RunList retained_runs;
  for (const auto& run : std::exchange(task.runs, {})) {
    if (const std::optional<Slot> owner = find_sole_owner(*run->get_index(), *task.membership)) {
      if (owner == 1) retained_runs.push_back(run);
      continue;
    }
    record_probe("engine.split_retained_run");
    for (OwnedRun& part :
         input.get_representation().split_run(*run->load_run(), *task.membership)) {
      if (part.owner == 1) retained_runs.push_back(store_run(std::move(part.run), input, result));
    }
  }
  const RunRole retained_role = swap_retention(task.role);
  for (const auto& run : retained_runs) {
    add_digest(*result.summary.mutable_read_digests(), task.role, run->get_digest());
    add_digest(*result.summary.mutable_written_digests(), retained_role, run->get_digest());
  }
  route_to_owners(input, retained_runs, retained_role, result);
}

void run_task(const RoundInput& input, const SelectionTask& task, TaskResult& result) {
  add_digest(*result.summary.mutable_read_digests(), kOlderRole, task.run->get_digest());
  const Key smallest =
      input.get_representation().find_smallest_key(*task.run->load_run(), input.depth - 1);
  result.summary.mutable_selected_keys()->Add(smallest.begin(), smallest.end());
}

std::uint64_t estimate_position_limit(const RoundInput& input,
                                      std::span<const std::uint64_t> histogram) {
  const auto& options = input.context->invite.options();
  const std::uint64_t limit = options.max_positions() == 0 ? UINT64_MAX : options.max_positions();
  // A removal that needs this choice resembles a puzzle whose own search has been large.
  if (!input.step_options.ends_at_goal || input.context->invite.totals().has_analysis())
    return limit;
  // Such a search can end at any depth, so it risks only as much time as it has already spent.
  return std::min(limit, 2 * std::reduce(histogram.begin(), histogram.end()));
}

void report_choice(RepresentationChoice choice, RepresentationCatalog& catalog,
                   wire::RoundSummary& summary) {
  summary.set_representation_id(choice.encode_id());
  if (choice.kind == RepresentationKind::kMatrices)
    summary.set_min_capacity_bytes(catalog.compute_min_capacity_bytes());
}

RepresentationChoice tune_choice(const RoundInput& input, RepresentationChoice choice) {
  return input.context->node.tuning.has_small_bands
             ? input.context->prepared->catalog.shrink_bands(choice)
             : choice;
}

void run_task(const RoundInput& input, const StartTask& task, TaskResult& result) {
  PreparedPuzzle& puzzle = *input.context->prepared;
  const RepresentationChoice choice =
      task.is_replay
          ? RepresentationChoice::decode_id(input.representation_id)
          : tune_choice(input, puzzle.catalog.choose_first(
                                   task.kind, estimate_position_limit(input, {}),
                                   task.machine_count, input.context->stopper.get_token()));
  report_choice(choice, puzzle.catalog, result.summary);
  write_runs(puzzle.get_representation(choice.encode_id())
                 .encode_keys(kCandidateRole, puzzle.space->get_start_key(), *input.output_map),
             kCandidateRole, input, result);
}

LoadProfile sample_table_loads(const Representation& representation) {
  constexpr std::size_t kSampleCount = 1 << 17;
  return LoadProfile::sample_prefix_loads(representation.list_table_loads(), kSampleCount);
}

void run_task(const RoundInput& input, const ChoiceTask& task, TaskResult& result) {
  RepresentationCatalog& catalog = input.context->prepared->catalog;
  const std::stop_token stop_token = input.context->stopper.get_token();
  const std::span<const std::uint64_t> histogram = list_counts_since_conversion(*task.state);
  const RepresentationChoice choice =
      input.context->node.tuning.conversion_depth
          ? tune_choice(input, catalog.choose_small_matrices())
          : catalog.choose_next(
                histogram, estimate_position_limit(input, histogram), task.machine_count,
                input.step_options.finds_smallest_goal && !input.context->puzzle.goals.empty(),
                stop_token);
  if (choice == RepresentationChoice()) return;
  const Representation& representation = catalog.get_representation(choice, stop_token);
  const LoadProfile table_loads = sample_table_loads(representation);
  const std::uint64_t peak_size = estimate_peak_frontier_size(table_loads.get_load({}));
  result.summary.set_peak_frontier_size(peak_size);
  if (should_defer_conversion(*task.state, peak_size, input.context->node)) return;
  report_choice(choice, catalog, result.summary);
  *result.summary.mutable_moves() =
      UnitBalancer(table_loads, task.unit_count)
          .plan_partition(task.target_shares, representation.has_complementary_halves());
}

void run_task(const RoundInput& input, const BalanceTask& task, TaskResult& result) {
  *result.summary.mutable_moves() =
      task.balancer->plan_moves(task.partition_plan, input.context->node.tuning,
                                input.get_representation().has_complementary_halves());
}

void run_task(const RoundInput& input, ConversionTask& task, TaskResult& result) {
  const std::size_t word_count = input.context->space->get_key_word_count();
  std::vector<KeyWord> keys;
  for (const auto& run : std::exchange(task.runs, {}))
    decode_slice(run->load_slice({}).slice, word_count, keys);
  add_digest(*result.summary.mutable_read_digests(), task.role, compute_digest(keys, word_count));
  keys.resize(sort_unique_keys(keys, word_count).size());
  // Only the steps of single positions read kAcceptedRole.
  const RunRole role = task.role == kAcceptedRole ? kCandidateRole : task.role;
  write_runs(input.get_representation().encode_keys(role, keys, *input.output_map), role, input,
             result);
}

void run_task(const RoundInput& input, SampleTask& task, TaskResult& result) {
  for (const auto& run : std::exchange(task.runs, {})) {
    input.get_representation().visit_keys(
        *run->load_run(), task.stride,
        [&](std::span<const KeyWord> key) { result.summary.add_reversion_samples(key.back()); });
  }
}

// The step knows no other positions, so none of its successors is certain to be new.
void write_successors(const RoundInput& input, std::span<const KeyWord> keys, TaskResult& result) {
  StepTask step{
      .intervals = IntervalSet(1), .runs = {}, .shared_candidates = std::make_shared<RunList>()};
  for (OwnedRun& owned : input.get_representation().encode_keys(kAcceptedRole, keys, {}))
    step.runs[kAcceptedRole].push_back(store_run(std::move(owned.run), input, result));
  StepOutput output = run_step(input, step, kCandidateRole, result);
  for (const RunRole role : {kAcceptedRole, kCandidateRole})
    write_runs(std::move(output.runs[role]), kCandidateRole, input, result);
}

void run_task(const RoundInput& input, ReversionTask& task, TaskResult& result) {
  const auto run = std::exchange(task.run, nullptr)->load_run();
  std::vector<RecordView> records;
  add_digest(
      *result.summary.mutable_read_digests(), task.role,
      list_records(std::array{RunSlice{run->chunks, run->payload}}, IntervalSet(1), records));
  std::vector<KeyWord> keys;
  const std::stop_token stop_token = input.context->stopper.get_token();
  const auto write_keys = [&] {
    if (stop_token.stop_requested()) throw TaskStoppedError();
    const auto sorted_keys = sort_unique_keys(keys, input.context->space->get_key_word_count());
    write_runs(input.get_representation().encode_keys(task.role, sorted_keys, *input.output_map),
               task.role, input, result);
    if (task.role == kPreviousRole) write_successors(input, sorted_keys, result);
    keys.clear();
  };
  constexpr std::size_t kMaxWordCount = 1 << 16;
  input.context->prepared->get_representation(task.representation_id, stop_token)
      .visit_keys(*run, 1, [&](std::span<const KeyWord> key) {
        if (keys.size() >= kMaxWordCount) write_keys();
        keys.insert(keys.end(), key.begin(), key.end());
      });
  if (!keys.empty()) write_keys();
}

void run_task(const RoundInput& input, const TableLoadTask& /*task*/, TaskResult& result) {
  result.table_loads =
      std::make_shared<LoadProfile>(sample_table_loads(input.get_representation()));
  result.summary.set_table_load(result.table_loads->get_load({}));
}

void run_task(const RoundInput& input, const PreparationTask& task, TaskResult& result) {
  const StepOutput output =
      input.steppers->run_step({.intervals = task.intervals,
                                .partition_map = input.output_map.get(),
                                .shrinks_sent_records = input.context->node.shrinks_sent_records,
                                .prepares_tables = true,
                                .stop_token = input.context->stopper.get_token()});
  result.summary.set_table_nanoseconds(output.table_nanoseconds);
}

void run_task(const RoundInput& input, const SourceTask& task, TaskResult& result) {
  input.get_representation().visit_neighbors(
      task.intervals, [&](KeyWord prefix, std::span<const std::uint32_t> neighbors) {
        result.sources.add_prefix(prefix, neighbors, *task.input_map);
      });
}

void run_task(const RoundInput& input, const BoundTask& /*task*/, TaskResult& /*result*/) {
  std::ignore = input.load_bound();
}

void run_task(const RoundInput& input, const PlanTask& task, TaskResult& result) {
  const AttemptContext& context = *input.context;
  task.work->run_once(
      [&](const ParallelContext& threads) {
        *result.summary.mutable_bound_plan() = plan_bounded_search(*task.state, context, threads);
      },
      context.node.memory.thread_count, context.stopper.get_token());
}

void execute_transfer(const RoundInput& input, const Transfer& transfer, TaskResult& result) {
  result.tag = transfer.tag;
  const PartitionMap& map = *transfer.owners;
  SumList digests;
  visit_content(transfer.content, nullptr, [&](RunRole role, const Run& run) {
    if (transfer.is_verified) {
      result.summary.set_source_checksum_error(result.summary.source_checksum_error() +
                                               compute_run_checksum(role, run.digest));
    }
    // split_run also verifies the content, so that a replay can remove an entry that is wrong.
    std::vector<OwnedRun> parts =
        transfer.tag >= kFirstCopyTag
            ? std::vector<OwnedRun>(1, {map.owners.front(), run})
            : input.context->prepared->catalog.split_run(
                  RepresentationChoice::decode_id(transfer.representation_id), run, map);
    for (OwnedRun& part : parts) {
      if (part.owner == kNoOwner) continue;
      add_digest(digests, role, part.run.digest);
      route_run(std::move(part), role, input, result);
    }
  });
  if (transfer.digest_index)
    add_sums(*result.summary.mutable_loaded_digests(), digests, *transfer.digest_index);
  result.transferred_runs.emplace_back(transfer.tag, std::exchange(result.local_runs, {}));
}

void run_task(const RoundInput& input, TransferTask& task, TaskResult& result) {
  for (; !task.transfers.empty(); task.transfers.pop_back()) {
    execute_transfer(input, task.transfers.back(), result);
  }
}

// Replaces `task_indices` with those of the tasks whose bounds overlap a chunk of `index`.
void list_reading_tasks(const Run& index, std::span<const KeyWord> last_prefixes,
                        std::vector<std::size_t>& task_indices) {
  // Another core has written the index, and the searches below would miss the cache in sequence.
  constexpr std::size_t kMaxPrefetchedChunkCount = 256;
  for (std::size_t chunk = 0; chunk < std::min(index.chunks.size(), kMaxPrefetchedChunkCount);
       chunk += 2)
    __builtin_prefetch(&index.chunks[chunk]);
  task_indices.clear();
  auto last_prefix = last_prefixes.begin();
  for (auto chunk = index.chunks.begin(); chunk != index.chunks.end(); ++last_prefix) {
    last_prefix = std::lower_bound(last_prefix, last_prefixes.end(), chunk->first_prefix);
    if (last_prefix == last_prefixes.end()) break;
    task_indices.push_back(last_prefix - last_prefixes.begin());
    chunk =
        std::ranges::upper_bound(chunk, index.chunks.end(), *last_prefix, {}, &Chunk::last_prefix);
  }
}

}  // namespace

std::vector<StepTask> create_step_tasks(const RunTable& runs,
                                        std::vector<std::vector<PrefixInterval>> interval_lists) {
  std::vector<StepTask> tasks;
  std::vector<KeyWord> last_prefixes;
  const auto shared_candidates = std::make_shared<RunList>();
  for (std::vector<PrefixInterval>& intervals : interval_lists) {
    last_prefixes.push_back(intervals.back().last);
    tasks.push_back({std::move(intervals), {}, shared_candidates});
  }
  const std::size_t max_reader_count = std::max<std::size_t>(64, tasks.size() / 8);
  std::vector<std::size_t> task_indices;
  // The bounds of a candidate run cover most tasks, but its chunks touch few of them.
  for (const RunRole role : kStepInputRoles) {
    for (const auto& run : runs[role]) {
      const auto last_prefix = std::ranges::lower_bound(last_prefixes, run->get_bounds().first);
      // Most other runs lie inside one task, and reading their indices would miss the cache.
      if (last_prefix != last_prefixes.end() && run->get_bounds().last <= *last_prefix) {
        tasks[last_prefix - last_prefixes.begin()].runs[role].push_back(run);
        continue;
      }
      list_reading_tasks(*run->get_index(), last_prefixes, task_indices);
      if (role == kCandidateRole &&
          ((run->get_kind() == RunKind::kScattered && run->is_index_spilled()) ||
           task_indices.size() > max_reader_count)) {
        shared_candidates->push_back(run);
        continue;
      }
      for (const std::size_t index : task_indices) tasks[index].runs[role].push_back(run);
    }
  }
  return tasks;
}

void add_conversion_tasks(const RunTable& runs, const MemoryPlan& memory,
                          std::vector<RoundTask>& tasks) {
  constexpr std::uint64_t kTasksPerThread = 4;
  constexpr std::uint64_t kBytesPerKey = 128;
  for (const RunRole role : kRunRoles) {
    const std::uint64_t max_key_count =
        std::min(compute_load({{runs[role]}}) / (kTasksPerThread * memory.thread_count),
                 memory.task_bytes / kBytesPerKey);
    std::uint64_t key_count = max_key_count;
    for (const auto& run : runs[role]) {
      key_count += run->get_digest().count;
      if (key_count > max_key_count) {
        tasks.emplace_back(ConversionTask{role, {}});
        key_count = run->get_digest().count;
      }
      std::get<ConversionTask>(tasks.back()).runs.push_back(run);
    }
  }
}

void add_transfer_tasks(Transfer transfer, const MemoryPlan& memory,
                        std::vector<RoundTask>& tasks) {
  const std::uint64_t part_size = 2 * memory.frame_size;
  for (EntryContent& part : divide_content(std::exchange(transfer.content, {}), part_size)) {
    auto* task = tasks.empty() ? nullptr : std::get_if<TransferTask>(&tasks.back());
    if (task == nullptr || task->byte_count >= part_size) {
      task = &std::get<TransferTask>(tasks.emplace_back(TransferTask()));
    }
    task->byte_count += count_content_bytes(part);
    task->transfers.emplace_back(transfer).content = std::move(part);
  }
}

TaskResult execute_task(const RoundInput& input, RoundTask& task) {
  if (input.context->stopper.get_token().stop_requested()) throw TaskStoppedError();
  const RepresentationCatalog::Pin pin = input.context->prepared->catalog.pin_representations();
  TaskResult result;
  try {
    std::visit([&](auto& alternative) { run_task(input, alternative, result); }, task);
  } catch (const RepresentationError& error) {
    // The limit may be this member's alone, so it leaves the search as if its disk were full.
    if (input.context->node.memory_accountant.get_capacity_bytes() <
        input.context->invite.driver_capacity_bytes())
      throw StorageError(error.what());
    *result.summary.mutable_representation_error() = encode_error(error);
  } catch (const PositionLimitError&) {
    result.summary.set_exceeds_position_limit(true);
  }
  if (input.compresses_routed_runs) {
    for (auto& [destination, routed_runs] : result.routed_runs)
      compress_routed_runs(destination, routed_runs);
  }
  return result;
}

}  // namespace neroli
