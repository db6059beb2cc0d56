#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <optional>

#include "testing/simulation/simulator.h"

namespace neroli::simulation {

// Prints each line of the log with the simulated time and its node.
class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const Simulator& simulator) : simulator_(simulator) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::optional<NodeId> node_id = simulator_.get_current_node();
    fmt::print(stderr, "{:11.6f} {:>4} {}\n",
               std::chrono::duration<double>(simulator_.get_time()).count(),
               node_id ? fmt::format("n{}", *node_id) : "", message.payload);
  }
  void flush_() override {}

  const Simulator& simulator_;
};

}  // namespace neroli::simulation
