#pragma once

#include "tests/simulation/cluster.h"

namespace neroli::simulation {

// Crashes, powers off, pauses and starts any number of the workers, beside the faults of the nodes.
class WorkerFaults {
 public:
  // Does nothing if `scenario` is fault-free or has no worker.
  WorkerFaults(Cluster& cluster, const Scenario& scenario);

  void stop_injection() { is_injecting_ = false; }
  void end_faults();

 private:
  void schedule_fault();
  void change_workers();

  Cluster& cluster_;
  Simulator& simulator_ = cluster_.simulator;
  bool is_injecting_ = true;
};

}  // namespace neroli::simulation
