#include "client/failover_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <string_view>
#include <thread>
#include <utility>

#include "base/parallel.h"

namespace neroli::client {
namespace {

using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

// The response timeout doubles with each pass over the nodes, so that a slow cluster still answers.
constexpr milliseconds kInitialResponseTimeout{3'000};
constexpr milliseconds kMaxResponseTimeout{30'000};
constexpr milliseconds kMaxBackoff{1'000};
// Fewer than half of the nodes are faulty, so a pass over this many random nodes misses every
// working one with a probability below 1e-6.
constexpr std::size_t kMaxAttemptsPerPass = 20;
constexpr std::size_t kMaxConcurrentProbes = 128;
// Replaces kDefaultMinProgressBytes once a pass has found no node that is fast enough for that.
constexpr std::size_t kSlowLinkMinProgressBytes = std::size_t{4} << 10;

// Returns nullopt if the body is not a node's error.
std::optional<std::string> find_error_message(const Json& body) {
  const Json::json_pointer message_pointer("/error/message");
  for (const Json::json_pointer& pointer : {Json::json_pointer("/error/code"), message_pointer}) {
    if (!body.contains(pointer) || !body.at(pointer).is_string()) return std::nullopt;
  }
  return body.at(message_pointer).get<std::string>();
}

}  // namespace

bool is_retryable_status(int status) { return status == 408 || status == 429 || status >= 500; }

bool probe_endpoint(const Endpoint& endpoint) {
  try {
    HttpConnection(endpoint, "")
        .send_request({Method::kGet, "/healthz", ""}, kInitialResponseTimeout);
    return true;
  } catch (const ConnectionError&) {
    return false;
  }
}

FailoverClient::FailoverClient(ClusterAccess access)
    : access_(std::move(access)), token_(access_.read_token()) {
  std::ranges::shuffle(access_.endpoints, std::random_device());
}

Json FailoverClient::send_request(const Request& request, const ReplyValidator& is_valid_reply,
                                  milliseconds extra_timeout, bool is_splittable) {
  Clock::duration remaining_time = access_.retry_timeout;
  // Only attempts use extra_timeout, so it does not delay the report of refused connections.
  Clock::duration remaining_extra_time = extra_timeout;
  milliseconds response_timeout = kInitialResponseTimeout;
  milliseconds backoff{2};
  bool accepts_slow_reply = has_slow_link_;
  bool has_probed = access_.endpoints.size() <= kMaxAttemptsPerPass;
  std::string last_failure;
  while (true) {
    const std::size_t attempts_per_pass = get_attempts_per_pass();
    std::size_t refusal_count = 0;
    std::size_t bad_request_count = 0;
    std::size_t slow_reply_count = 0;
    std::string refusal;
    std::string node_failure;  // A node's own message says more than an absent node's refusal.
    for (std::size_t attempt = 0; attempt < attempts_per_pass; ++attempt) {
      const Endpoint& endpoint = access_.endpoints[endpoint_index_];
      if (!connection_) {
        connection_ = std::make_unique<HttpConnection>(endpoint, token_);
      }
      const Clock::time_point start_time = Clock::now();
      std::optional<std::string> message;
      try {
        const Response response = connection_->send_request(
            request, extra_timeout + response_timeout,
            accepts_slow_reply ? kSlowLinkMinProgressBytes : kDefaultMinProgressBytes);
        Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
        if (response.status / 100 == 2 && is_valid_reply(body)) return body;
        message = find_error_message(body);
        last_failure =
            message.value_or(fmt::format("HTTP status {} without a node's reply", response.status));
        // A proxy before every node can refuse the request itself, without a node's error body.
        if ((response.status == 400 || response.status == 413) &&
            (message || 2 * ++bad_request_count > attempts_per_pass)) {
          throw BadRequestError(last_failure);
        }
        if (is_splittable && body.contains("/error/required_memory_bytes"_json_pointer)) {
          switch_node();
          throw BadRequestError(last_failure);
        }
        // One node can have an old token or an earlier release, or its address can now belong to
        // another cluster.
        const bool is_refusal =
            response.status == 401 || response.status == 421 ||
            (response.status == 404 && last_failure.starts_with("no route for "));
        if (message && response.status == kStatusDeleted) throw DeletedJobError(last_failure);
        if (message && !is_refusal && !is_retryable_status(response.status))
          throw InputError(last_failure);
        if (is_refusal && !refresh_token()) {
          refusal = last_failure;
          if (2 * ++refusal_count > access_.endpoints.size()) throw InputError(refusal);
        }
      } catch (const SlowResponseError& error) {
        last_failure = error.what();
        ++slow_reply_count;
      } catch (const ConnectionError& error) {
        last_failure = error.what();
      }
      // Any time beyond the attempt's own timeout is a pause of this process, and no outage.
      const auto elapsed_time =
          std::min<Clock::duration>(Clock::now() - start_time, extra_timeout + response_timeout);
      const Clock::duration used_extra_time = std::min(elapsed_time, remaining_extra_time);
      remaining_extra_time -= used_extra_time;
      remaining_time -= elapsed_time - used_extra_time;
      last_failure = fmt::format("{}: {}", format_network_address(endpoint.address), last_failure);
      if (message) node_failure = last_failure;
      switch_node();
    }
    if (refresh_endpoints()) continue;
    if (2 * refusal_count > attempts_per_pass) throw InputError(refusal);
    // After a large shrink, most endpoints of an old file are gone.
    if (node_failure.empty() && !std::exchange(has_probed, true) && select_answering_node())
      continue;
    if (slow_reply_count > 0 && !accepts_slow_reply) {
      accepts_slow_reply = true;
      has_slow_link_ = 2 * slow_reply_count > attempts_per_pass;
    } else if (remaining_time <= Clock::duration::zero()) {
      if (refusal_count > 0) throw InputError(refusal);
      throw UnavailableError(fmt::format("the cluster is unavailable ({}){}",
                                         node_failure.empty() ? last_failure : node_failure,
                                         node_failure.empty() && access_.read_endpoints
                                             ? "; if it has been resized, get its new cluster.toml"
                                             : ""));
    }
    std::this_thread::sleep_for(backoff);
    remaining_time -= backoff;
    backoff = std::min(2 * backoff, kMaxBackoff);
    response_timeout = std::min(2 * response_timeout, kMaxResponseTimeout);
  }
}

std::size_t FailoverClient::get_attempts_per_pass() const {
  return std::min(access_.endpoints.size(), kMaxAttemptsPerPass);
}

bool FailoverClient::refresh_token() {
  const std::string previous_token = std::exchange(token_, access_.read_token());
  return token_ != previous_token;
}

bool FailoverClient::refresh_endpoints() {
  if (!access_.read_endpoints) return false;
  std::vector<Endpoint> endpoints = access_.read_endpoints();
  if (std::ranges::is_permutation(endpoints, access_.endpoints, {}, &Endpoint::address,
                                  &Endpoint::address)) {
    return false;
  }
  std::ranges::shuffle(endpoints, std::random_device());
  access_.endpoints = std::move(endpoints);
  switch_node();
  return true;
}

bool FailoverClient::select_answering_node() {
  const std::size_t count = access_.endpoints.size();
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> answering_index = count;
  std::stop_source stop_source;
  run_in_parallel(std::min(count, kMaxConcurrentProbes), stop_source, [&] {
    for (std::size_t index = 0; answering_index == count && (index = next_index++) < count;) {
      if (probe_endpoint(access_.endpoints[index])) answering_index = index;
    }
  });
  if (answering_index < count) select_node(access_.endpoints[answering_index].address);
  return answering_index < count;
}

void FailoverClient::switch_node() {
  connection_.reset();
  ++switch_count_;
  endpoint_index_ = (endpoint_index_ + 1) % access_.endpoints.size();
}

void FailoverClient::select_node(const NetworkAddress& address) {
  while (access_.endpoints[endpoint_index_].address != address) switch_node();
}

void FailoverClient::extend_retry_timeout(milliseconds retry_timeout) {
  access_.retry_timeout = std::max(access_.retry_timeout, retry_timeout);
}

}  // namespace neroli::client
