#pragma once

#include <cstdint>
#include <string>

#include "tests/simulation/scenario.h"

namespace neroli::simulation {

struct SeedReport {
  std::string violation;  // Empty if the run has passed.
  std::size_t job_count = 0;
  std::size_t fault_count = 0;
  std::uint64_t event_count = 0;
  Duration simulated_time{};
  std::uint64_t trace_checksum = 0;  // Equal for equal scenarios.
};

// Runs the clients under the scenario's faults and checks every reply. Then it stops the faults and
// checks that every job ends, that every node answers, and that no position file remains. If
// is_logged, the log of all nodes goes to standard error with simulated time. Not thread-safe.
SeedReport run_scenario(const Scenario& scenario, bool is_logged = false);

}  // namespace neroli::simulation
