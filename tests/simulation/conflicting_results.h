#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

#include "tests/simulation/cluster.h"

namespace neroli::simulation {

// Writes two different results of one job, as two searches on faulty hardware would write them,
// and one of them again with another duration. It bypasses the checks of an import, which would
// refuse the second result. No other client knows the job.
class ConflictingResults {
 public:
  // Schedules the imports, through random nodes, if the scenario has them.
  ConflictingResults(Cluster& cluster, const Scenario& scenario);

  // Once both results are imported, every node must come to quarantine the job.
  [[nodiscard]] std::size_t get_min_quarantine_count() const {
    return imported_results_.size() / 2;
  }
  [[nodiscard]] std::size_t get_max_quarantine_count() const {
    return requested_results_.size() / 2;
  }

 private:
  void import_result(std::uint64_t position_count);

  Cluster& cluster_;
  // Their position counts.
  std::set<std::uint64_t> requested_results_;
  std::set<std::uint64_t> imported_results_;
};

}  // namespace neroli::simulation
