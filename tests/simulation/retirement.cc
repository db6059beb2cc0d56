#include "tests/simulation/retirement.h"

#include <stdexcept>

namespace neroli::simulation {

void retire_node(RunningJob& job, NodeId node_id) {
  const std::uint64_t retired_count = job.count_probes("engine.retire_member");
  job.network.set_message_hook([node_id](const Message& message) {
    const bool is_slow = (message.sender == node_id) != (message.receiver == node_id);
    return MessageAction{.extra_delay = is_slow ? 200ms : 0ms};
  });
  if (!job.simulator.run_until(
          [&] { return job.count_probes("engine.retire_member") > retired_count; }, 30s))
    throw std::runtime_error(fmt::format("node_id={} is not retired after 30 s", node_id));
  job.network.set_message_hook(nullptr);
  job.simulator.run_for(300ms);
}

}  // namespace neroli::simulation
