#include "tests/simulation/cluster.h"

namespace neroli::simulation {

Cluster::Cluster(const Scenario& scenario)
    : stores(scenario.options.node_count),
      simulator(scenario.options, [this, tuning = scenario.tuning](Environment& environment) {
        return std::shared_ptr<JobService>(create_job_service(
            environment, stores[environment.node_id],
            [&](auto&... arguments) { return create_search_service(arguments..., tuning); }));
      }) {}

bool Cluster::is_responsive(NodeId node_id) const {
  return simulator.is_running(node_id) && !simulator.is_paused(node_id);
}

}  // namespace neroli::simulation
