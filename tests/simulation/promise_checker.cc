#include "tests/simulation/promise_checker.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "jobs/job_record.h"
#include "tests/simulation/bounded_search_check.h"
#include "tests/simulation/deletion_check.h"
#include "tests/simulation/progress_check.h"

namespace neroli::simulation {
namespace {

RecordState get_record_state(const Job* reply) {
  if (reply == nullptr) return RecordState::kAbsent;
  if (reply->is_deleted) return RecordState::kDeleted;
  switch (reply->state) {
    case JobState::kComplete:
      return RecordState::kComplete;
    case JobState::kCancelled:
      return RecordState::kCancelled;
    case JobState::kFailed:
      return RecordState::kFailed;
    default:
      return RecordState::kSubmitted;
  }
}

bool exceeds_position_limit(const TrackedJob& job) {
  const bool stops_at_goal = job.submission.options.solution_only;
  const std::uint64_t max_positions = job.submission.options.max_positions;
  const PuzzleResult& result = job.puzzle->result;
  std::span<const std::uint64_t> counts = result.depth_histogram;
  if (stops_at_goal && result.optimal_moves) counts = counts.first(*result.optimal_moves + 1);
  return max_positions != 0 && std::reduce(counts.begin(), counts.end()) > max_positions;
}

// Promises 2 and 3. The reference solution is the canonical one, and has been replayed.
void check_result(Cluster& cluster, const TrackedJob& job, const SearchOutcome& outcome) {
  PuzzleResult expected = job.puzzle->result;
  if (job.submission.options.solution_only) expected.clear_counts();
  cluster.expect_true(outcome.result == expected,
                      "result: {} differs from the reference: reachable_positions={} of {}, "
                      "goal_positions={} of {}, has_equal_solution={}",
                      job.submission.name, outcome.result.reachable_positions,
                      expected.reachable_positions, outcome.result.goal_positions,
                      expected.goal_positions, outcome.result.solution == expected.solution);
  cluster.expect_true(
      outcome.hardest_start ==
          (job.submission.options.find_hardest_start ? job.puzzle->hardest_start : std::nullopt),
      "result: the hardest start of {} differs from the reference", job.submission.name);
  // A bounded search has fewer positions up to the solution's depth than the puzzle.
  const bool has_pruned =
      job.submission.options.solution_only && outcome.statistics.method == SearchMethod::kBounded;
  cluster.expect_true(has_pruned || !exceeds_position_limit(job),
                      "result: {} is complete beyond max_positions", job.submission.name);
}

// Returns the most searches, of at most all positions each, that one attempt of a job can have run.
// The limits of concurrent bounded jobs count too, because a probe names no job.
std::uint64_t count_max_searches(const SearchBudget& budget, const TrackedJob& job,
                                 const SearchStatistics& statistics) {
  const std::uint64_t exhaustive_count = budget.has_second_search ? 2 : 1;
  if (!budget.earlier_limit_count) return exhaustive_count;
  const std::uint64_t limit_count = count_unsolved_limits() - *budget.earlier_limit_count;
  // The last limit has found the solution, or has pruned no position of an unsolvable puzzle.
  const bool has_last_limit =
      statistics.method == SearchMethod::kBounded || !*job.puzzle->result.solvable;
  // An exhaustive search can have ended early for the bounded ones.
  const bool has_early_end = has_last_limit || limit_count > 0;
  const std::uint64_t search_count =
      exhaustive_count + limit_count + (has_last_limit ? 1 : 0) + (has_early_end ? 1 : 0);
  if (has_last_limit || job.submission.options.method == SearchMethod::kBounded)
    return search_count;
  // `auto` abandons its bounded searches before they cost more than the exhaustive one.
  return std::min(search_count, 2 * exhaustive_count);
}

// Promise 5. Each attempt expands a position at most once per search.
void check_expansions(Cluster& cluster, bool is_fault_free, const TrackedJob& job,
                      const Job& reply) {
  const SearchOutcome& outcome = *reply.outcome;
  const SearchStatistics& statistics = outcome.statistics;
  const std::uint64_t whole_count =
      job.puzzle->result.reachable_positions * (outcome.hardest_start ? 2 : 1);
  const std::uint64_t minimum = job.submission.options.solution_only ? 0 : whole_count;
  // A reused result has the counters of its source, which can have had a second search.
  const std::string& source_id = reply.reused_job_id.empty() ? job.id : reply.reused_job_id;
  const std::uint64_t maximum =
      job.puzzle->result.reachable_positions * (statistics.recoveries + 1) *
      count_max_searches(cluster.search_budgets.at(source_id), job, statistics);
  cluster.expect_true(
      statistics.positions_expanded >= minimum && statistics.positions_expanded <= maximum,
      "expansions: {} has positions_expanded={} outside [{}, {}] with recoveries={}",
      job.submission.name, statistics.positions_expanded, minimum, maximum, statistics.recoveries);
  cluster.expect_true(!is_fault_free || statistics.recoveries == 0,
                      "expansions: {} has recoveries={} without a fault", job.submission.name,
                      statistics.recoveries);
}

// Promise 4. Even an unfinished histogram shows only depths that are counted.
void check_progress(Cluster& cluster, const TrackedJob& job, const SearchProgress& progress) {
  const std::string violation = find_wrong_progress(*job.puzzle, progress);
  cluster.expect_true(violation.empty(), "progress: {}: {}", job.submission.name, violation);
}

// A proven solution is that of the result, and every later reply shows it.
void check_proven_solution(Cluster& cluster, TrackedJob& job, bool was_reported, const Job& reply) {
  cluster.expect_true(!was_reported || reply.proven_solution || reply.outcome,
                      "monotonicity: {} has lost its proven solution", job.submission.name);
  if (!reply.proven_solution) return;
  cluster.expect_true(reply.proven_solution == job.puzzle->result.solution,
                      "result: the proven solution of {} differs from the reference",
                      job.submission.name);
  if (!job.solution_report_time) job.solution_report_time = cluster.simulator.get_time();
}

void check_submission(Cluster& cluster, TrackedJob& job, const Job& reply) {
  const std::tuple submission(reply.submitted_at, reply.tag, reply.priority);
  const auto earlier_submission = std::exchange(job.shown_submission, submission);
  cluster.expect_true(!earlier_submission || earlier_submission == submission,
                      "identity: the submission time, tag or priority of {} has changed",
                      job.submission.name);
}

// An import adds a job as cancelled, or cancels a failed one. It ends no other submission.
bool is_cancelled_by_import(const TrackedJob& job, const Job& reply) {
  return job.imported_ends.contains(RecordState::kCancelled) &&
         (reply.submitted_at.time_since_epoch() == kEndedImportTime || exceeds_position_limit(job));
}

std::set<NodeId> find_record_holders(Cluster& cluster, const JobId& id, RecordState state) {
  std::set<NodeId> holders;
  for (NodeId node_id = 0; node_id < cluster.get_node_count(); ++node_id) {
    const StoredRecord record = cluster.stores[node_id].read_record(id).value_or(StoredRecord{});
    if (record.version.state >= state) holders.insert(node_id);
  }
  return holders;
}

void check_record_durability(Cluster& cluster, const JobId& id, RecordState state,
                             Duration report_time, const std::string& name) {
  std::set<NodeId> holders = find_record_holders(cluster, id, state);
  holders.insert(cluster.stale_nodes.begin(), cluster.stale_nodes.end());
  cluster.expect_true(holders.size() >= cluster.get_majority_size(),
                      "durability: the reported state={} of {} has holder_count={}",
                      static_cast<int>(state), name, holders.size());
  for (const auto& [node_id, loss_time] : cluster.record_loss_times) {
    cluster.expect_true(loss_time <= report_time || holders.contains(node_id),
                        "durability: node {} has caught up without {}", node_id, name);
  }
}

}  // namespace

std::set<NodeId> find_holders(Cluster& cluster, const TrackedJob& job) {
  return find_record_holders(cluster, parse_job_id(job.id).value(), job.reported_state);
}

void check_durability(Cluster& cluster, const TrackedJob& job) {
  const JobId id = parse_job_id(job.id).value();
  check_record_durability(cluster, id, job.reported_state, job.report_time, job.submission.name);
  if (!job.solution_report_time) return;
  check_record_durability(cluster, compute_solution_record_id(id), RecordState::kComplete,
                          *job.solution_report_time, "the solution of " + job.submission.name);
}

void check_reply(Cluster& cluster, bool is_fault_free, TrackedJob& job, ReportedState at_request,
                 const Job* reply) {
  const std::string& name = job.submission.name;
  const RecordState state = get_record_state(reply);
  // A node that has missed a deletion can still show the result.
  const bool is_stale_result = state == RecordState::kComplete && !at_request.is_erased;
  cluster.expect_true(state >= at_request.state || is_stale_result,
                      "monotonicity: {} has state={} after state={}", name, static_cast<int>(state),
                      static_cast<int>(at_request.state));
  job.record_report(state, cluster.simulator.get_time());
  if (reply == nullptr) return;
  if (reply->is_deleted) {
    cluster.expect_true(job.may_be_deleted(), "state: {} is deleted without a request", name);
    if (job.deletion_boot_ids.empty()) job.deletion_boot_ids = list_boot_ids(cluster);
    return check_durability(cluster, job);
  }

  cluster.expect_true(job.reported_state != RecordState::kDeleted || job.is_deletion_requested,
                      "state: {} is shown after an import has added it as deleted", name);
  cluster.expect_true(reply->id == job.id && reply->options == job.submission.options &&
                          reply->canonical_puzzle == job.submission.canonical_puzzle,
                      "identity: the reply for {} describes another submission", name);
  cluster.expect_true(reply->outcome.has_value() == (state == RecordState::kComplete),
                      "result: {} has state={} and has_outcome={}", name, static_cast<int>(state),
                      reply->outcome.has_value());
  cluster.expect_true(state != RecordState::kCancelled || job.is_cancellation_requested ||
                          is_cancelled_by_import(job, *reply),
                      "state: {} is cancelled without a request", name);
  cluster.expect_true(state != RecordState::kFailed || exceeds_position_limit(job) ||
                          job.creation_time <= cluster.total_disk_failure_time,
                      "state: {} has failed: {}", name, reply->error);
  check_proven_solution(cluster, job, at_request.has_solution, *reply);
  check_durability(cluster, job);
  check_submission(cluster, job, *reply);
  if (reply->progress) check_progress(cluster, job, *reply->progress);
  if (reply->outcome) {
    check_result(cluster, job, *reply->outcome);
    check_expansions(cluster, is_fault_free, job, *reply);
  }
}

}  // namespace neroli::simulation
