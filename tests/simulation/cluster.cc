#include "tests/simulation/cluster.h"

namespace neroli::simulation {

Cluster::Cluster(const Scenario& scenario)
    : stores(scenario.options.node_count - scenario.options.worker_count),
      record_executors(scenario.options.node_count),
      simulator(
          scenario.options, [this, scenario](Environment& environment) -> std::shared_ptr<void> {
            SearchTuning tuning = scenario.tuning;
            if (scenario.conversion_depths.contains(environment.node_id))
              tuning.conversion_depth = scenario.conversion_depths.at(environment.node_id);
            const auto& capacities = scenario.memory_capacities;
            if (capacities.contains(environment.node_id))
              environment.memory_accountant = MemoryAccountant(capacities.at(environment.node_id));
            environment.has_only_loopback_links =
                scenario.loopback_ids.contains(environment.node_id);
            if (on_process_start) on_process_start();
            if (environment.is_worker()) {
              return create_worker_service(environment, [&](auto&... arguments) {
                return create_member_service(arguments..., tuning);
              });
            }
            auto& executor = record_executors[environment.node_id];
            executor = std::make_unique<SuspendableExecutor>(*environment.record_executor);
            environment.record_executor = executor.get();
            return std::shared_ptr<JobService>(create_job_service(
                environment, stores[environment.node_id],
                [&](Environment& /*environment*/, Gatherer& gatherer, SearchHost& host) {
                  search_hosts[environment.node_id] = &host;
                  return create_search_service(environment, gatherer, host, tuning);
                }));
          }) {}

void Cluster::hand_over_searches(NodeId node_id, std::function<void()> completion) {
  node_id < get_node_count()
      ? get_service(node_id).hand_over_searches(std::move(completion))
      : simulator.get_software<MemberService>(node_id).hand_over_searches(std::move(completion));
}

bool Cluster::is_responsive(NodeId node_id) const {
  return simulator.is_running(node_id) && !simulator.is_paused(node_id);
}

bool Cluster::is_healthy(NodeId node_id) {
  return is_responsive(node_id) && get_service(node_id).is_healthy();
}

}  // namespace neroli::simulation
