#include "tests/simulation/conflicting_results.h"

#include "jobs/job_record.h"

namespace neroli::simulation {

ConflictingResults::ConflictingResults(Cluster& cluster, const Scenario& scenario)
    : cluster_(cluster) {
  if (!scenario.imports_conflicting_results) return;
  Simulator& simulator = cluster.simulator;
  Duration delay{};
  for (const std::uint64_t position_count : {1, 1, 2}) {
    delay += draw_log_uniform(simulator.get_random(), 100us, scenario.workload_duration / 3);
    simulator.schedule_action(delay, [this, position_count] { import_result(position_count); });
  }
}

void ConflictingResults::import_result(std::uint64_t position_count) {
  const NodeId node_id =
      cluster_.simulator.get_random().draw_integer(0, cluster_.get_node_count() - 1);
  if (!cluster_.is_responsive(node_id)) return;
  const JobSubmission submission{
      .name = "", .canonical_puzzle = "conflict", .idempotency_key = "conflict", .options = {}};
  stored::JobRecord fields;
  fields.set_id(encode_job_id(compute_job_id(submission)));
  fields.set_canonical_puzzle(submission.canonical_puzzle);
  fields.mutable_outcome()->mutable_result()->set_reachable_positions(position_count);
  fields.set_elapsed_seconds(std::chrono::duration<double>(cluster_.simulator.get_time()).count());
  requested_results_.insert(position_count);
  cluster_.get_service(node_id).write_records(
      {encode_record(fields, RecordState::kComplete)},
      [this, position_count](const ServiceResult<std::monostate>& result) {
        if (std::holds_alternative<std::monostate>(result))
          imported_results_.insert(position_count);
      });
}

}  // namespace neroli::simulation
