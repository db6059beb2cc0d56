#include "cli/cluster_attempts.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/generation_route.h"

namespace neroli::cli {
namespace {

using client::Json;

// Each attempt takes a thread and a socket of this process.
constexpr std::size_t kMaxConcurrentAttempts = 512;
// Probes detect a failed node, and this timeout a lost connection. It doubles with each repetition,
// because an attempt can wait for others, or have hundreds of pieces.
constexpr std::chrono::seconds kInitialAttemptTimeout{30};
constexpr std::chrono::hours kMaxAttemptTimeout{1};
constexpr std::chrono::seconds kProbeInterval{1};
constexpr std::chrono::seconds kRetryTimeout{3};
constexpr std::chrono::seconds kSilentProbeInterval{15};

class AttemptStoppedError : public std::exception {};

// Assumes that all nodes are like the one that answers.
std::size_t count_cluster_threads(const client::ClusterAccess& access) {
  const Json status = client::FailoverClient(access).send_request(
      {client::Method::kGet, "/v1/cluster", ""},
      [](const Json& body) { return body.contains("cluster_id"); });
  if (status.value("version", "") != NEROLI_VERSION) {
    throw InputError("generate --config needs nodes of version " NEROLI_VERSION ", but one has " +
                     status.value("version", "an older one"));
  }
  return status.value("thread_count", std::size_t{1}) * access.endpoints.size();
}

}  // namespace

ClusterAttemptRunner::ClusterAttemptRunner(client::ClusterAccess access, std::size_t thread_count) {
  const std::size_t cluster_thread_count = count_cluster_threads(access);
  if (thread_count == 0) thread_count = cluster_thread_count;
  access.retry_timeout = kRetryTimeout;  // Then run_attempt records the failure, and continues.
  for (std::size_t index = 0; index < std::min(thread_count, kMaxConcurrentAttempts); ++index) {
    clients_.emplace_back(access).select_node(
        access.endpoints[index % access.endpoints.size()].address);
  }
}

Cards ClusterAttemptRunner::run_attempt(std::size_t thread_index, const CardAttempt& attempt,
                                        const std::stop_token& stop_token) {
  std::chrono::seconds timeout = kInitialAttemptTimeout;
  const client::Request request{
      client::Method::kPost, kGenerationPath, encode_card_attempt(attempt, NEROLI_VERSION).dump(),
      [&](const client::Endpoint& endpoint, std::chrono::milliseconds wait_duration) {
        if (stop_token.stop_requested()) throw AttemptStoppedError();
        check_node(endpoint, wait_duration);
        if (wait_duration < timeout) return;
        timeout *= 2;
        throw client::ConnectionError("the attempt has timed out");
      }};
  while (true) {
    try {
      const Json reply = clients_.at(thread_index)
                             .send_request(
                                 request, [](const Json& body) { return body.contains("cards"); },
                                 kMaxAttemptTimeout);
      record_outcome("");
      return decode_cards(reply);
    } catch (const client::UnavailableError& error) {
      // The other threads' attempts can have filled the nodes' queues or memory.
      record_outcome(error.what());
    } catch (const AttemptStoppedError&) {
      return {};
    }
  }
}

std::optional<std::string> ClusterAttemptRunner::find_outage(Clock::duration min_duration) const {
  const std::scoped_lock lock(mutex_);
  if (failure_.empty() || Clock::now() - progress_time_ < min_duration) return std::nullopt;
  return failure_;
}

void ClusterAttemptRunner::check_node(const client::Endpoint& endpoint,
                                      std::chrono::milliseconds wait_duration) {
  const std::string address = format_network_address(endpoint.address);
  std::unique_lock lock(mutex_);
  NodeState& state = node_states_[address];
  if (Clock::now() >= state.next_probe_time &&
      (state.is_silent || wait_duration > kProbeInterval)) {
    state.next_probe_time = Clock::time_point::max();
    lock.unlock();
    const bool is_silent = !client::probe_endpoint(endpoint);
    if (is_silent) {
      record_outcome("the cluster is unavailable (" + address + " does not answer)");
    } else if (wait_duration > kProbeInterval) {
      record_outcome("");
    }
    lock.lock();
    state = {Clock::now() + (is_silent ? kSilentProbeInterval : kProbeInterval), is_silent};
  }
  if (state.is_silent) throw client::ConnectionError("the node does not answer");
}

void ClusterAttemptRunner::record_outcome(std::string failure) {
  const std::scoped_lock lock(mutex_);
  if (failure.empty()) progress_time_ = Clock::now();
  failure_ = std::move(failure);
}

}  // namespace neroli::cli
