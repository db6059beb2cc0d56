#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "engine/algorithm/search_phase.h"
#include "engine/balance/load_profile.h"
#include "engine/balance/unit_balancer.h"
#include "engine/log/log_entry.h"
#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/routed_run.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/position_limit.h"
#include "engine/resources/run_store.h"
#include "engine/round/source_index.h"

namespace neroli {

// What the tasks of one round share. Immutable, apart from the pool and the limit.
struct RoundInput {
  std::shared_ptr<const AttemptContext> context;
  std::shared_ptr<StepperPool> steppers;
  std::shared_ptr<PositionLimit> position_limit;  // Null unless the round counts toward one.
  Slot slot = 0;
  std::uint64_t depth = 0;
  std::uint64_t representation_id = 0;
  std::shared_ptr<const PartitionMap> output_map;
  // From list_unit_prefixes. Null unless the members balance tables.
  std::shared_ptr<const std::vector<KeyWord>> unit_prefixes;
  StepOptions step_options;
  bool samples_neighbors = false;
  bool compresses_routed_runs = false;
  RoleArray<bool> keeps_sent_runs{};  // See TaskResult::sent_runs.
  bool caches_output = false;         // For a StepCache.
  bool is_lookahead = false;  // All output stays local, because its owners are not yet known.

  // Can take long. Throws RepresentationError.
  [[nodiscard]] const Representation& get_representation() const {
    return context->prepared->get_representation(representation_id, context->stopper.get_token());
  }
  // Returns null without step_options.bound_choice. Can take long. Throws RepresentationError.
  [[nodiscard]] const LowerBound* load_bound() const {
    if (!step_options.bound_choice) return nullptr;
    return steppers->load_bound(*step_options.bound_choice, context->stopper.get_token());
  }
};

// Sends the keys of `runs` to their owners, who read them in `role`.
struct MigrationTask {
  RunRole role = kOlderRole;
  RunList runs;
};

struct TaskResult {
  RunTable local_runs;    // Input of the next round.
  RunList admitted_runs;  // Those of local_runs that a step has written in kPreviousRole.
  std::map<Slot, std::string> routed_runs;         // By destination.
  std::map<Slot, std::uint64_t> routed_checksums;  // Theirs; see run_checksum.h.
  RunTable sent_runs;  // With keeps_sent_runs: those in the routed runs of a StepTask.
  // The output that did not fit in `routed runs`. The caller must run these tasks in the same
  // round.
  std::vector<MigrationTask> deferred_tasks;
  std::shared_ptr<const LoadProfile> table_loads;  // Only of a TableLoadTask.
  SourceIndex sources;                             // Only of a SourceTask.
  wire::RoundSummary summary;
  RoutedRunTag tag = kNextRoundTag;                                 // Of the last routed run.
  std::vector<std::pair<RoutedRunTag, RunTable>> transferred_runs;  // Instead of local_runs.
};

// A RunTable without the retained roles, which would double the size of a RoundTask.
using StepRuns = std::array<RunList, kStepOutputRoles.size()>;

// Completes and expands the depth inside `intervals`.
struct StepTask {
  std::vector<PrefixInterval> intervals;
  // The runs that have a chunk between the intervals' ends. The last task to read one frees it.
  StepRuns runs;
  // The candidate runs that many tasks read, or may read. Lists per task would grow quadratically.
  std::shared_ptr<const RunList> shared_candidates = nullptr;
};
// Adds the late candidates to a step that ran ahead of its round, and routes the output of both.
struct CompletionTask {
  StepTask step;
  // Not inline: it would quintuple the size of a RoundTask, and a round has thousands.
  std::shared_ptr<TaskResult> lookahead;
};
// Passes the keys of `runs` that `membership` gives to owner 1 on, in the retained role of `role`.
struct RetentionTask {
  RunRole role = kOlderRole;
  RunList runs;
  std::shared_ptr<const PartitionMap> membership;
};
// Merges the candidates of its intervals, which the current round has written. See compaction.h.
struct CompactionTask {
  StepTask step;
};
// Reports the key with the smallest Position of a run in kOlderRole.
struct SelectionTask {
  std::shared_ptr<StoredRun> run;
};
// Sends the runs of a log entry to their owners, who receive them under `tag`. Drops what belongs
// to kNoOwner.
struct Transfer {
  EntryContent content;
  std::shared_ptr<const PartitionMap> owners = nullptr;
  EntryPointer entry = nullptr;  // To be removed if it is unreadable.
  RoutedRunTag tag = kNextRoundTag;
  std::uint64_t representation_id = 0;
  // The digests of the owned runs are added to loaded_digests, from this index on.
  std::optional<int> digest_index = std::nullopt;
  bool is_verified = false;  // The checksums of all its runs are added to source_checksum_error.
};

// Removes each transfer that it has finished, from the back.
struct TransferTask {
  std::vector<Transfer> transfers;
  std::uint64_t byte_count = 0;
};
// Chooses the first representation, and writes the start position as its only candidate.
struct StartTask {
  RepresentationKind kind = RepresentationKind::kAuto;
  std::size_t machine_count = 1;
  bool is_replay = false;  // The first execution has chosen RoundInput::representation_id.
};
// Chooses the representation that follows single positions.
struct ChoiceTask {
  std::shared_ptr<const wire::SearchState> state;
  std::size_t machine_count = 1;
  std::size_t unit_count = 1;
  std::vector<std::uint32_t> target_shares;  // Of the conversion's output.
};
// Reports the driver's moves of units. No other thread uses the balancer during the round.
struct BalanceTask {
  std::shared_ptr<UnitBalancer> balancer;
  PartitionPlan partition_plan;
};
// Encodes runs of single positions in the round's representation.
struct ConversionTask {
  RunRole role = kOlderRole;
  RunList runs;
};
// Reports the prefix of one in `stride` positions of `runs`, which are matrices.
struct SampleTask {
  RunList runs;
  std::uint64_t stride = 1;
};
// Encodes a run of matrices as single positions. Those of kPreviousRole also get their successors,
// because the candidates of matrices lack all inner moves.
struct ReversionTask {
  RunRole role = kOlderRole;
  std::shared_ptr<StoredRun> run;
  std::uint64_t representation_id = 0;  // Of `run`.
};
// Lists the loads of the representation's tables.
struct TableLoadTask {};
// Builds tables before a step needs them.
struct PreparationTask {
  std::vector<PrefixInterval> intervals;
};
// Lists the members that can write the next step's input for `intervals`.
struct SourceTask {
  IntervalSet intervals;
  std::shared_ptr<const PartitionMap> input_map;
};
// Lends its thread to the construction of the round's bound.
struct BoundTask {};
// Reports the driver's BoundPlan. The round has one for each thread, and they share the work.
struct PlanTask {
  std::shared_ptr<const wire::SearchState> state;
  std::shared_ptr<SharedWork> work;
};
using RoundTask = std::variant<StepTask, StartTask, ChoiceTask, BalanceTask, ConversionTask,
                               SampleTask, ReversionTask, CompletionTask, CompactionTask,
                               MigrationTask, RetentionTask, SelectionTask, TransferTask,
                               TableLoadTask, PreparationTask, SourceTask, BoundTask, PlanTask>;

// Adds `transfer` to the last of `tasks` and to new ones, so that each fits a task's memory.
void add_transfer_tasks(Transfer transfer, const MemoryPlan& memory, std::vector<RoundTask>& tasks);

// Adds the tasks that convert `runs`. Each task writes runs for most owners, so small runs share
// one.
void add_conversion_tasks(const RunTable& runs, const MemoryPlan& memory,
                          std::vector<RoundTask>& tasks);

// Returns one task per list of intervals. Precondition: the lists are ascending and disjoint.
std::vector<StepTask> create_step_tasks(const RunTable& runs,
                                        std::vector<std::vector<PrefixInterval>> interval_lists);

// Releases the runs of a StepTask. Thread-safe and blocking. Throws CorruptDataError, StorageError
// or TaskStoppedError; a RepresentationError or an exceeded position limit is reported in the
// summary.
TaskResult execute_task(const RoundInput& input, RoundTask& task);

}  // namespace neroli
