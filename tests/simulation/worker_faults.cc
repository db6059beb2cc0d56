#include "tests/simulation/worker_faults.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

namespace neroli::simulation {

WorkerFaults::WorkerFaults(Cluster& cluster, const Scenario& scenario) : cluster_(cluster) {
  if (!scenario.fault_kinds.empty() && scenario.options.worker_count > 0) schedule_fault();
}

void WorkerFaults::end_faults() {
  for (NodeId id = cluster_.get_node_count(); id < simulator_.get_node_count(); ++id) {
    simulator_.resume_node(id);
    simulator_.start_node(id);
  }
}

void WorkerFaults::schedule_fault() {
  simulator_.schedule_action(draw_log_uniform(simulator_.get_random(), 10ms, 8s), [this] {
    if (!is_injecting_) return;
    change_workers();
    schedule_fault();
  });
}

void WorkerFaults::change_workers() {
  Random& random = simulator_.get_random();
  if (random.draw_boolean(0.5)) {
    spdlog::info("WORKERS: all run");
    return end_faults();
  }
  const auto [name, inject_fault] =
      random.draw_element(std::array{std::pair("crash", &Simulator::crash_node),
                                     std::pair("power_off", &Simulator::power_off_node),
                                     std::pair("pause", &Simulator::pause_node)});
  const double probability = random.draw_element(std::array{0.2, 1.0});
  for (NodeId id = cluster_.get_node_count(); id < simulator_.get_node_count(); ++id) {
    if (!random.draw_boolean(probability)) continue;
    spdlog::info("WORKERS: {} of {}", name, id);
    (simulator_.*inject_fault)(id);
  }
}

}  // namespace neroli::simulation
