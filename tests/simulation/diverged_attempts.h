#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "jobs/job_options.h"
#include "tests/simulation/representation_check.h"
#include "tests/simulation/scenario.h"

namespace neroli::simulation {

// How one side of a partition continues a search of get_large_job_puzzle().
struct PartitionSide {
  std::optional<std::uint64_t> conversion_depth;
  // The side searches up to this depth. Those of the second search follow those of the first.
  std::uint64_t last_depth = 0;
};

// The driver, node 0, is cut off with a minority. Both sides search, and the partition ends.
struct Divergence {
  std::uint64_t seed = 1;
  std::size_t node_count = 5;
  std::size_t minority_size = 2;
  JobOptions options = {};
  std::uint64_t partition_depth = 20;
  PartitionSide minority = {};
  PartitionSide majority = {};
  Duration max_overrun{};  // A side continues for a random time after its last_depth.
  // After that, this many nodes of the majority crash and restart.
  std::size_t crash_count = 1;
  bool crashes_driver = true;  // Otherwise, all of them are random.
};

Divergence draw_divergence(std::uint64_t seed);

// The job must show only the reference's results, and never read an input with a wrong digest.
RepresentationCheck check_divergence(const Divergence& divergence);

}  // namespace neroli::simulation
