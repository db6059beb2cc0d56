#include "cli/cluster_access.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "cli/process.h"
#include "cli/terminal.h"
#include "jobs/awaited_nodes.h"
#include "net/frame.h"

namespace neroli::cli {
namespace {

constexpr std::chrono::seconds kProbeTimeout{3};
constexpr std::chrono::seconds kHealthTimeout{120};
// Longer than the start of a majority without the other nodes.
constexpr std::chrono::seconds kHealthWarningDelay{12};
// A node that may not bootstrap can see an empty majority just before the others do that.
constexpr std::chrono::seconds kEmptyMajorityTimeout{3};

NodeStatus probe_node(const client::Endpoint& endpoint, const std::string& token, NodeId node_id) {
  NodeStatus status;
  status.id = node_id;
  try {
    const client::Response response =
        client::HttpConnection(endpoint, token)
            .send_request({client::Method::kGet, "/v1/cluster", ""}, kProbeTimeout);
    const auto body = client::Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    // Nodes before release 0.4.0 ignore the request's cluster ID.
    status.has_other_cluster_id =
        response.status == 421 ||
        (body.contains("cluster_id") && body.at("cluster_id") != endpoint.cluster_id);
    if (status.has_other_cluster_id) {
      status.detail = "it runs with another set of nodes or another cluster_nonce";
      return status;
    }
    if (response.status != 200 || !body.contains("node_id") || body.at("node_id") != node_id) {
      status.detail =
          response.status == 401
              ? "it refuses the token: run `cluster reload`, or check the address"
              : fmt::format("another server has this port (HTTP status {})", response.status);
      return status;
    }
    status.state = body.at("is_healthy") == true ? NodeState::kHealthy : NodeState::kUnhealthy;
    status.has_empty_majority = body.value("has_empty_majority", false);
    status.awaited_ids = body.value("awaited_node_ids", std::vector<NodeId>{});
    status.has_records = body.value("has_records", false);
    status.start_progress = body.value("start_progress", std::uint64_t{0});
    if (status.state == NodeState::kUnhealthy) {
      status.detail = "catching up, or without a majority" +
                      format_start_advice(status.awaited_ids, status.has_empty_majority);
    }
    status.epoch = body.value("epoch", std::uint32_t{0});
    for (const client::Json& node : body.value("nodes", client::Json::array()))
      status.configured_ids.push_back(node.at("id"));
    if (body.contains("file_epoch")) status.file_epoch = body.at("file_epoch").get<std::uint32_t>();
    status.version = body.value("version", "");
    // Release 0.1.0 has version 1 and does not report it.
    status.has_other_wire_protocol = body.value("wire_protocol_version", 1) != kProtocolVersion;
    if (!body.at("coordinator_id").is_null()) {
      status.coordinator_id = body.at("coordinator_id").get<NodeId>();
    }
    for (const client::Json& worker : body.value("workers", client::Json::array())) {
      status.worker_addresses[worker.at("id")] = worker.at("address");
    }
  } catch (const client::ConnectionRefusedError& error) {
    status.detail = error.what();
    status.has_refused_connection = true;
  } catch (const client::ConnectionError& error) {
    status.detail = error.what();
  }
  return status;
}

std::vector<NodeStatus> probe_endpoints(const ClusterConfig& config,
                                        std::span<const NodeId> node_ids, const std::string& token,
                                        bool accepts_expired_certificate) {
  std::vector<NodeStatus> statuses(node_ids.size());
  run_indexed_tasks(node_ids.size(), [&](std::size_t index) {
    client::Endpoint endpoint = create_endpoint(config, node_ids[index]);
    endpoint.accepts_expired_certificate = accepts_expired_certificate;
    statuses[index] = probe_node(endpoint, token, node_ids[index]);
  });
  return statuses;
}

}  // namespace

client::Endpoint create_endpoint(const ClusterConfig& config, NodeId node_id) {
  const NodeConfig& node = config.get_node(node_id);
  return {node.http_address, uses_https(node) ? config.http_ca_file : "",
          format_cluster_id(config.cluster_id)};
}

client::ClusterAccess create_cluster_access(const ClusterConfig& config) {
  client::ClusterAccess access;
  access.read_token = [config] { return read_api_token(config); };
  for (const NodeConfig& node : config.nodes)
    access.endpoints.push_back(create_endpoint(config, node.id));
  return access;
}

std::vector<NodeStatus> probe_nodes(const ClusterConfig& config, std::span<const NodeId> node_ids) {
  return probe_endpoints(config, node_ids, read_api_token(config),
                         /*accepts_expired_certificate=*/false);
}

std::vector<NodeStatus> probe_credentials(const ClusterConfig& config,
                                          std::span<const NodeId> node_ids,
                                          const std::string& confirmation_token) {
  return probe_endpoints(config, node_ids, confirmation_token,
                         /*accepts_expired_certificate=*/true);
}

std::vector<NodeStatus> probe_all_nodes(const ClusterConfig& config) {
  return probe_nodes(config, config.list_ids());
}

bool has_quorum(const ClusterConfig& config, std::span<const NodeStatus> statuses,
                NodeState state) {
  std::vector<NodeId> node_ids;
  for (const NodeStatus& status : statuses) {
    if (status.state >= state) node_ids.push_back(status.id);
  }
  return create_configuration(config)->is_quorum(node_ids);
}

void wait_until_healthy(const ClusterConfig& config, std::vector<NodeId> node_ids) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point start_time = Clock::now();
  Clock::time_point operator_deadline = start_time + kEmptyMajorityTimeout;
  Clock::time_point progress_time = start_time;
  std::map<NodeId, std::uint64_t> progress_by_node;
  bool has_warned = false;
  for (std::chrono::milliseconds delay{5};; delay = std::min(2 * delay, decltype(delay){100})) {
    const std::vector<NodeStatus> statuses = probe_nodes(config, node_ids);
    std::vector<NodeId> pending_ids;
    std::string detail;
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      if (statuses[index].state == NodeState::kHealthy) continue;
      pending_ids.push_back(node_ids[index]);
      // Only a new maximum counts, so a node that keeps restarting does not extend the wait.
      if (std::uint64_t& progress = progress_by_node[node_ids[index]];
          statuses[index].start_progress > progress) {
        progress = statuses[index].start_progress;
        progress_time = Clock::now();
      }
      detail = fmt::format("node {}: {}", node_ids[index], statuses[index].detail);
    }
    if (pending_ids.empty()) break;
    const auto blocked = std::ranges::find_if(statuses, &NodeStatus::has_empty_majority);
    if (blocked == statuses.end()) operator_deadline = Clock::now() + kEmptyMajorityTimeout;
    if (blocked != statuses.end() && Clock::now() > operator_deadline) {
      throw client::UnavailableError(fmt::format(
          "node {} waits{}", blocked->id, format_start_advice({}, /*has_empty_majority=*/true)));
    }
    if (Clock::now() > progress_time + kHealthTimeout) {
      throw client::UnavailableError(fmt::format("nodes {} are not healthy after {} s ({})",
                                                 fmt::join(pending_ids, ", "),
                                                 kHealthTimeout.count(), detail));
    }
    if (Clock::now() > start_time + kHealthWarningDelay && !std::exchange(has_warned, true))
      print_warning(detail);
    show_progress(fmt::format("waiting for {} nodes", pending_ids.size()));
    node_ids = std::move(pending_ids);
    std::this_thread::sleep_for(delay);
  }
  clear_progress();
}

void warn_of_absent_nodes(const ClusterConfig& config) {
  const std::vector<NodeStatus> statuses = probe_all_nodes(config);
  std::vector<NodeId> absent_ids;
  for (const NodeStatus& status : statuses) {
    if (status.state == NodeState::kHealthy) return;
    if (status.state == NodeState::kUnreachable) absent_ids.push_back(status.id);
  }
  if (absent_ids.empty() || !has_quorum(config, statuses, NodeState::kUnhealthy)) return;
  print_warning("no node is healthy yet. If `cluster status` shows that this lasts" +
                format_awaited_nodes(absent_ids).replace(0, 1, ","));
}

void warn_of_other_configuration(const ClusterConfig& config,
                                 std::span<const NodeStatus> statuses) {
  if (config.phase != ResizePhase::kStable) {
    print_warning("a resize is unfinished: repeat `cluster resize` unless it is still running");
  } else if (std::ranges::max(statuses, {}, &NodeStatus::epoch).epoch > config.epoch) {
    print_warning(
        "this cluster.toml predates a resize: copy the files of the directory that ran it, or "
        "repeat `cluster resize` if it was interrupted here");
  }
}

std::vector<NodeId> find_running_nodes(const ClusterConfig& config,
                                       std::span<const NodeId> node_ids) {
  const std::vector<NodeStatus> statuses = probe_nodes(config, node_ids);
  std::vector<NodeId> running_ids;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].state != NodeState::kUnreachable) running_ids.push_back(node_ids[index]);
  }
  return running_ids;
}

bool has_incompatible_node(std::span<const NodeStatus> statuses, bool ignores_minority) {
  if (const auto status = std::ranges::find_if(statuses, &NodeStatus::has_other_cluster_id);
      status != statuses.end()) {
    throw InputError(fmt::format("node {}: {}; {}", status->id, status->detail, kResizeAdvice));
  }
  const auto compatible_count = std::ranges::count_if(statuses, [](const NodeStatus& status) {
    return status.state != NodeState::kUnreachable && !status.has_other_wire_protocol;
  });
  if (ignores_minority && 2 * compatible_count > std::ssize(statuses)) return false;
  return std::ranges::any_of(statuses, &NodeStatus::has_other_wire_protocol);
}

void require_compatible_nodes(const ClusterConfig& config, bool ignores_minority) {
  if (has_incompatible_node(probe_all_nodes(config), ignores_minority))
    throw InputError(kIncompatibleNodesMessage);
}

}  // namespace neroli::cli
