#include "cli/cluster_attempts.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "api/generation_route.h"

namespace neroli::cli {
namespace {

using client::Json;

// Each attempt takes a thread and a socket of this process.
constexpr std::size_t kMaxConcurrentAttempts = 512;
constexpr std::chrono::seconds kAttemptTimeout{30};
// Other packs can fill the nodes' queues, and searches their memory.
constexpr std::chrono::seconds kMinAttemptRetryTimeout{60};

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

void run_attempts_on_cluster(const client::ClusterAccess& access, GeneratorOptions& options) {
  const std::size_t cluster_thread_count = count_cluster_threads(access);
  if (options.thread_count == 0) options.thread_count = cluster_thread_count;
  options.thread_count = std::min(options.thread_count, kMaxConcurrentAttempts);
  const auto clients = std::make_shared<std::vector<client::FailoverClient>>();
  clients->reserve(options.thread_count);
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    client::FailoverClient& client = clients->emplace_back(access);
    client.select_node(access.endpoints[index % access.endpoints.size()].address);
    client.extend_retry_timeout(kMinAttemptRetryTimeout);
  }
  options.run_attempt = [clients](std::size_t thread_index, const CardAttempt& attempt,
                                  const std::stop_token& /*stop_token*/) {
    return decode_cards(clients->at(thread_index)
                            .send_request(
                                {client::Method::kPost, kGenerationPath,
                                 encode_card_attempt(attempt, NEROLI_VERSION).dump()},
                                [](const Json& body) { return body.contains("cards"); },
                                kAttemptTimeout));
  };
}

}  // namespace neroli::cli
