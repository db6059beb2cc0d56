#pragma once

#include <chrono>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>
#include <vector>

#include <functional>
#include "base/errors.h"
#include "http/http_connection.h"

namespace neroli::client {

using Json = nlohmann::ordered_json;

// No node gave a definite answer in time: exit status 3.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The cluster has answered with status 400 or 413: the content of the request is at fault.
class BadRequestError : public InputError {
 public:
  using InputError::InputError;
};

inline constexpr int kStatusDeleted = 410;

// The cluster has answered with that status.
class DeletedJobError : public InputError {
 public:
  using InputError::InputError;
};

struct ClusterAccess {
  std::vector<Endpoint> endpoints;  // Not empty.
  // Called again after a refusal of the token, which may have been rotated since.
  std::function<std::string()> read_token;
  // How long a request is retried while no node answers it.
  std::chrono::milliseconds retry_timeout{10'000};
  // True if every unfinished job is this client's, so that a full queue is no outage.
  bool owns_queue = false;
  // Optional. Called after each pass without an answer, because the cluster may have been resized.
  std::function<std::vector<Endpoint>()> read_endpoints = nullptr;
};

// Returns true for an HTTP status that leaves the outcome of a request unknown.
bool is_retryable_status(int status);

// Returns true if a server answers at `endpoint` within a few seconds, with any status.
bool probe_endpoint(const Endpoint& endpoint);

// Returns true if the body of a 2xx response has the form of a node's reply to the request. Another
// server can have the port of a stopped node.
using ReplyValidator = std::function<bool(const Json& body)>;

// Sends each request to one node of a cluster, and to further nodes, in random order, while the
// outcome is unknown. It stays with the node that answered last. Not thread-safe.
class FailoverClient {
 public:
  explicit FailoverClient(ClusterAccess access);

  // Returns the first JSON body of a 2xx response that satisfies `is_valid_reply`. `extra_timeout`
  // allows for a long poll or a large request. Throws InputError with the server's message for a
  // 4xx response other than 408 and 429 (for 401 and 421, only if most nodes agree or no other
  // serves), and UnavailableError once retry_timeout has passed without another answer.
  // If `is_splittable`, a node's lack of memory for the request is a BadRequestError too.
  // Precondition: `request` is idempotent.
  Json send_request(const Request& request, const ReplyValidator& is_valid_reply,
                    std::chrono::milliseconds extra_timeout = {}, bool is_splittable = false);

  // Makes the next request go to another node.
  void switch_node();
  [[nodiscard]] std::size_t get_switch_count() const { return switch_count_; }
  // Makes it go to the node at `address`. Precondition: an endpoint has that address.
  void select_node(const NetworkAddress& address);

  [[nodiscard]] std::chrono::milliseconds get_retry_timeout() const {
    return access_.retry_timeout;
  }

  [[nodiscard]] bool owns_queue() const { return access_.owns_queue; }

  // Returns how many nodes must fail in a row before the cluster counts as unavailable.
  [[nodiscard]] std::size_t get_attempts_per_pass() const;

  // Raises retry_timeout to at least `retry_timeout`.
  void extend_retry_timeout(std::chrono::milliseconds retry_timeout);

 private:
  // Returns true if the token has changed.
  bool refresh_token();
  // Returns true if the endpoints have changed.
  bool refresh_endpoints();
  // Probes all endpoints at once. Returns true if it has selected one that answers.
  bool select_answering_node();

  ClusterAccess access_;
  std::string token_;
  std::size_t endpoint_index_ = 0;
  std::size_t switch_count_ = 0;  // Includes those within send_request.
  bool has_slow_link_ = false;    // The replies of most nodes of one pass have been too slow.
  std::unique_ptr<HttpConnection> connection_;  // To endpoints[endpoint_index_], or null.
};

}  // namespace neroli::client
