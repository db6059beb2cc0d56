#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/failover_client.h"
#include "design/generation/generator.h"

namespace neroli::cli {

// Runs the attempts of a pack on a cluster, and repeats those of a failed node on another.
// Thread-safe.
class ClusterAttemptRunner {
 public:
  using Clock = std::chrono::steady_clock;

  // A `thread_count` of 0 selects the number of the nodes' threads. Throws like
  // FailoverClient::send_request.
  ClusterAttemptRunner(client::ClusterAccess access, std::size_t thread_count);

  [[nodiscard]] std::size_t get_thread_count() const { return clients_.size(); }

  // An AttemptRunner. It retries until a stop is requested, and then returns no card.
  // Throws InputError if the cluster refuses the request itself.
  Cards run_attempt(std::size_t thread_index, const CardAttempt& attempt,
                    const std::stop_token& stop_token);

  // Returns the newest failure, if the nodes have only failed for at least `min_duration`.
  [[nodiscard]] std::optional<std::string> find_outage(Clock::duration min_duration) const;

 private:
  struct NodeState {
    Clock::time_point next_probe_time;
    bool is_silent = false;
  };

  // Throws ConnectionError if the node at `endpoint` does not answer a probe.
  void check_node(const client::Endpoint& endpoint, std::chrono::milliseconds wait_duration);
  // `failure` is empty if a node works on an attempt, or has completed one.
  void record_outcome(std::string failure);

  std::vector<client::FailoverClient> clients_;   // By thread index.
  mutable std::mutex mutex_;                      // Guards the members below.
  std::map<std::string, NodeState> node_states_;  // By address.
  Clock::time_point progress_time_ = Clock::now();
  std::string failure_;  // The newest since progress_time_, or empty.
};

}  // namespace neroli::cli
