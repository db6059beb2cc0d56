#pragma once

#include <cstddef>
#include <cstdint>

#include "tests/simulation/cluster.h"

namespace neroli::simulation {

// Imports two different results of one job, as two searches on faulty hardware would write them. No
// other client knows the job.
class ConflictingResults {
 public:
  // Schedules both imports, through random nodes, if the scenario has them.
  ConflictingResults(Cluster& cluster, const Scenario& scenario);

  // Once both imports have succeeded, every node must come to quarantine the job.
  [[nodiscard]] std::size_t get_min_quarantine_count() const { return success_count_ / 2; }
  [[nodiscard]] std::size_t get_max_quarantine_count() const { return request_count_ / 2; }

 private:
  void import_result(std::uint64_t position_count);

  Cluster& cluster_;
  std::size_t request_count_ = 0;
  std::size_t success_count_ = 0;
};

}  // namespace neroli::simulation
