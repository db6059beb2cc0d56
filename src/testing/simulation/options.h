#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "testing/simulation/random.h"

namespace neroli::simulation {

using namespace std::chrono_literals;

struct SimulatorOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 3;
  std::size_t worker_count = 0;  // The last of the node_count processes; they keep their IDs.
  // The last processes before the workers. They start stopped, and outside the configuration.
  std::size_t spare_node_count = 0;
  std::size_t nodes_per_machine = 1;
  // Each start of a node draws its compute thread count from this range.
  std::size_t min_thread_count = 1;
  std::size_t max_thread_count = 4;
  std::uint64_t memory_limit_bytes = std::uint64_t{4} << 30;
  DurationDistribution message_latency{50us, 500us, 0.01, 10ms};
  DurationDistribution work_duration{5us, 500us, 0.01, 10ms};
  // How long a connection with undelivered messages stays silent before it fails.
  DurationDistribution connection_timeout{2s, 10s, 0.2, 60s};

  // Reciprocal bandwidths; zero is unlimited. Large values give a small puzzle the transfer times
  // of a large one. A node's links share its bandwidth, and only Channel::kSearchData waits for it.
  Duration link_time_per_byte{};
  Duration disk_time_per_byte{};
  // How long a callback occupies the event thread, and how much longer per byte of search data.
  DurationDistribution event_duration{};
  Duration event_time_per_byte{};
};

}  // namespace neroli::simulation
