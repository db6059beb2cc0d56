#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/launch/cluster_recovery.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/cluster_start.h"
#include "cli/launch/credential_reload.h"
#include "cli/launch/data_directories.h"
#include "cli/launch/node_list_check.h"
#include "cli/launch/node_processes.h"
#include "cli/launch/start_space.h"
#include "cli/terminal.h"
#include "node/node_server.h"

namespace neroli::cli {
namespace {

using client::Json;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kReconnectTimeout{15};

std::vector<NodeStatus> probe_other_nodes(const ClusterConfig& config,
                                          std::span<const NodeId> excluded_ids) {
  std::vector<NodeId> node_ids = config.list_ids();
  std::erase_if(node_ids, [&](NodeId id) { return std::ranges::count(excluded_ids, id) > 0; });
  return probe_nodes(config, node_ids);
}

// Returns `node_ids`, and the other nodes that run.
std::vector<NodeId> add_running_nodes(const ClusterConfig& config, std::vector<NodeId> node_ids) {
  for (const NodeStatus& status : probe_other_nodes(config, node_ids)) {
    if (status.state != NodeState::kUnreachable) node_ids.push_back(status.id);
  }
  return node_ids;
}

// Call it once a node has been healthy.
void record_healthy_cluster(const ManagedCluster& cluster) {
  if (!cluster.settings.is_new) return;
  const UniqueDescriptor lock = lock_cluster_directory(cluster.directory);
  forbid_bootstrap(cluster);
}

// True if the command is meant for the whole cluster.
bool selects_all_nodes(const Options& options) {
  return options.cluster.node_ids.empty() && !options.cluster.is_this_host;
}

// An interrupted resize leaves the file so, and its repetition needs the old nodes to run this
// release.
bool is_one_epoch_behind(const ClusterConfig& config, std::span<const NodeStatus> statuses) {
  return std::ranges::max(statuses, {}, &NodeStatus::epoch).epoch == config.epoch + 1;
}

// Returns whether the healthy nodes outside `excluded_ids` are a majority. Running nodes get
// kReconnectTimeout, because a new secret or another node's restart makes them briefly unhealthy.
bool wait_for_other_majority(const ClusterConfig& config, std::span<const NodeId> excluded_ids) {
  const auto has_majority = [&](NodeState state) {
    return has_quorum(config, probe_other_nodes(config, excluded_ids), state);
  };
  const Clock::time_point deadline = Clock::now() + kReconnectTimeout;
  while (!has_majority(NodeState::kHealthy)) {
    if (Clock::now() > deadline || !has_majority(NodeState::kUnhealthy)) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return true;
}

// Returns false, and prints the causes, if a node does not start.
bool start_nodes(const ManagedCluster& cluster, NodeLauncher& launcher, const Options& options,
                 std::span<const NodeId> node_ids) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  return report_failures(start_stopped_nodes(cluster, launcher, node_ids));
}

// Prints the causes if a node does not stop.
ExitStatus stop_nodes(const ManagedCluster& cluster, NodeLauncher& launcher,
                      std::span<const NodeId> node_ids) {
  if (!report_failures(launcher.stop_nodes(node_ids))) return ExitStatus::kUnavailable;
  // Only a refusal shows a stop: a running node can be paused, or have other credentials.
  std::vector<NodeStatus> statuses = probe_nodes(cluster.config, node_ids);
  if (std::ranges::all_of(statuses, &NodeStatus::has_refused_connection))
    return ExitStatus::kSuccess;
  // A killed process can release its pid file before its port.
  std::this_thread::sleep_for(std::chrono::seconds(1));
  statuses = probe_nodes(cluster.config, node_ids);
  ExitStatus exit_status = ExitStatus::kSuccess;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const NodeStatus& status = statuses[index];
    if (status.has_refused_connection) continue;
    print_error(
        fmt::format("node {0} {1}: `cluster up` did not start its process, or node-{0}.pid is lost",
                    node_ids[index],
                    status.state == NodeState::kUnreachable
                        ? fmt::format("may still be running ({})", status.detail)
                        : "is still running"));
    exit_status = ExitStatus::kFailure;
  }
  return exit_status;
}

// Prints the causes if a node does not stop or start.
ExitStatus restart_nodes(const ManagedCluster& cluster, NodeLauncher& launcher,
                         const Options& options, std::span<const NodeId> node_ids) {
  // One unreachable host must not leave the nodes of the others stopped.
  const ExitStatus stop_status = stop_nodes(cluster, launcher, node_ids);
  if (!start_nodes(cluster, launcher, options, node_ids)) return ExitStatus::kUnavailable;
  if (stop_status != ExitStatus::kSuccess) return stop_status;
  wait_until_healthy(cluster.config, {node_ids.begin(), node_ids.end()});
  record_healthy_cluster(cluster);
  fmt::print("Restarted node {}.\n", fmt::join(node_ids, ", "));
  std::fflush(stdout);
  return ExitStatus::kSuccess;
}

std::string format_config_path(const Options& options) {
  return escape_for_terminal(
      (std::filesystem::path(options.cluster.directory) / kClusterConfigFileName).string());
}

Json describe_node(const NodeConfig& node, const NodeStatus& status) {
  constexpr std::array<const char*, 3> kStateNames = {"unreachable", "unhealthy", "healthy"};
  return {{"id", node.id},
          {"peer_address", format_network_address(node.peer_address)},
          {"http_address", format_network_address(node.http_address)},
          {"machine", node.machine},
          {"state", kStateNames.at(static_cast<std::size_t>(status.state))},
          {"version", status.version},
          {"detail", status.detail}};
}

void print_cluster_status(const Json& cluster) {
  const auto print_row = [](const auto&... cells) {
    const std::string row = fmt::format("{:>4}  {:<21}  {:<16}  {:<11}  {:<8}  {}", cells...);
    fmt::print("{}\n", escape_for_terminal(boost::trim_right_copy(row)));
  };
  print_row("id", "http_address", "machine", "state", "version", "notes");
  for (const Json& node : cluster.at("nodes")) {
    const bool is_coordinator = node.at("id") == cluster.at("coordinator_id");
    print_row(
        node.at("id").dump(), node.value("http_address", ""), node.value("machine", ""),
        node.value("state", ""), node.value("version", ""),
        is_coordinator && node.at("state") == "healthy" ? "coordinator" : node.value("detail", ""));
  }
  fmt::print("{} of {} nodes are healthy.\n", cluster.at("healthy_count").dump(),
             cluster.at("nodes").size());
  for (const Json& worker : cluster.at("workers")) {
    fmt::print("Worker {} runs at {}.\n", worker.at("id").dump(),
               escape_for_terminal(worker.value("address", "")));
  }
}

}  // namespace

ExitStatus run_node(const Options& options) {
  require_config_file(options);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(
      options.worker_address ? "worker" : fmt::format("node-{}", options.node_id)));
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  NodeOptions node_options =
      create_node_options(load_cluster_config(options.config_file), options.node_id,
                          options.data_directory, options.resources);
  node_options.config_file = options.config_file;
  node_options.worker_address = options.worker_address;
  node_options.bind_address = options.bind_address;
  if (options.worker_address) {
    run_worker_in_foreground(std::move(node_options));
  } else {
    node_options.data_directory = select_data_directory(
        options.config_file, node_options.config.get_node(options.node_id), options.data_directory);
    const auto run_server = [&] {
      NodeServer server(node_options);
      if (!is_launched_node()) record_foreground_node(node_options);
      server.run_in_foreground();
    };
    try {
      run_server();
    } catch (const StorageError& error) {
      // SQLite reports a full disk or an exceeded quota with several error codes.
      if (!free_start_space(node_options.config, options.node_id, node_options.data_directory))
        throw;
      spdlog::warn("{}; retrying after the removal of position files", error.what());
      run_server();
    }
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_cluster_init(const Options& options) {
  fmt::print("Wrote {1} with {0} nodes.\n", create_managed_cluster(options).config.nodes.size(),
             format_config_path(options));
  return ExitStatus::kSuccess;
}

ExitStatus run_cluster_up(const Options& options) {
  const bool exists = std::filesystem::exists(std::filesystem::path(options.cluster.directory) /
                                              kClusterConfigFileName);
  const ManagedCluster cluster =
      exists ? open_managed_cluster(options) : create_managed_cluster(options);
  const ClusterConfig& config = cluster.config;
  const std::vector<NodeId> node_ids = select_nodes(config, options.cluster);
  if (exists && !options.cluster.is_this_host)
    require_compatible_nodes(config, /*ignores_minority=*/false);
  const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster);
  const bool needs_current_list = exists && selects_all_nodes(options);
  if (needs_current_list) {
    const std::vector<NodeStatus> statuses = probe_all_nodes(config);
    if (!is_one_epoch_behind(config, statuses))
      require_current_node_list(cluster, *launcher, statuses);
  }
  if (!start_nodes(cluster, *launcher, options, node_ids)) {
    if (exists && !options.cluster.is_this_host) warn_of_absent_nodes(config);
    return ExitStatus::kUnavailable;
  }
  if (options.cluster.is_this_host) return ExitStatus::kSuccess;

  const std::vector<NodeId> running_ids = add_running_nodes(config, node_ids);
  if (create_configuration(config)->is_quorum(running_ids)) {
    if (cluster.settings.requests_bootstrap &&
        std::ranges::none_of(probe_all_nodes(config), &NodeStatus::has_records))
      end_operator_wait(config, {}, RecoveryKind::kBootstrap);
    wait_until_healthy(config, node_ids);
    record_healthy_cluster(cluster);
    // The stores can show a resize that the files do not.
    if (needs_current_list) require_listed_nodes(config, probe_all_nodes(config));
  } else {
    print_warning("the running nodes are not a majority, so the cluster accepts no job yet");
  }
  const NodeConfig& first_node = config.get_node(node_ids.front());
  fmt::print("{} of {} nodes are running.\n", running_ids.size(), config.nodes.size());
  fmt::print("Clients: --config {}\n", format_config_path(options));
  fmt::print("Page:    {}://{}/ (token in {})\n", uses_https(first_node) ? "https" : "http",
             format_network_address(first_node.http_address),
             escape_for_terminal(config.token_file.string()));
  return ExitStatus::kSuccess;
}

ExitStatus run_cluster_down(const Options& options) {
  const ManagedCluster cluster = open_running_cluster(options);
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, options.cluster);
  const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster);
  if (selects_all_nodes(options))
    require_current_node_list(cluster, *launcher, probe_all_nodes(cluster.config));
  record_running_nodes(cluster);
  return stop_nodes(cluster, *launcher, node_ids);
}

ExitStatus run_cluster_restart(const Options& options) {
  const ManagedCluster cluster = open_managed_cluster(options);
  const std::size_t node_count = cluster.config.nodes.size();
  const std::size_t batch_size = options.cluster.restart_batch_size;
  if (batch_size > 1 && 2 * batch_size >= node_count) {
    throw InputError(
        fmt::format("--batch {} is not a minority of the {} nodes", batch_size, node_count));
  }
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, options.cluster);
  const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster);
  // Finds a refusal, or a host that hangs, while the nodes still serve.
  require_one_data_directory(cluster, launcher->inspect_stores(node_ids));
  const bool is_partial = node_ids.size() < node_count;
  const std::vector<NodeStatus> statuses = probe_all_nodes(cluster.config);
  bool is_incompatible = has_incompatible_node(statuses, /*ignores_minority=*/is_partial);
  if (!is_incompatible || !is_one_epoch_behind(cluster.config, statuses))
    require_current_node_list(cluster, *launcher, statuses);
  // Every node gets the directory's credentials, also with --id.
  launcher->require_current_credentials();
  if (!is_incompatible) {
    const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
    validate_credentials(cluster);
    // A node that starts with a new secret or token must find the others with the same.
    bool has_old_release = false;
    for (const LaunchFailure& failure : launcher->reload_nodes(select_nodes(cluster.config, {}))) {
      has_old_release |= failure.find(kCannotReloadMessage) != std::string::npos;
      print_warning(failure);
    }
    // A node shows its version only once it has the directory's token and certificate.
    is_incompatible =
        has_incompatible_node(probe_all_nodes(cluster.config), /*ignores_minority=*/is_partial) ||
        (has_old_release && add_running_nodes(cluster.config, {}).empty());
  }
  if (is_incompatible) {
    if (is_partial) throw InputError(kIncompatibleNodesMessage);
    print_warning("the wire protocol version changes, so all nodes restart at once");
    validate_credentials(cluster);
    return restart_nodes(cluster, *launcher, options, node_ids);
  }
  ExitStatus final_status = ExitStatus::kSuccess;
  for (std::size_t first = 0; first < node_ids.size(); first += batch_size) {
    const auto batch =
        std::span(node_ids).subspan(first, std::min(batch_size, node_ids.size() - first));
    // One or two nodes cannot keep a majority through any restart.
    if (node_count > 2 && !wait_for_other_majority(cluster.config, batch)) {
      throw client::UnavailableError(
          fmt::format("the healthy nodes other than {} are not a majority: run `cluster up` first, "
                      "or `cluster restart --id` for a node that runs but is unhealthy",
                      fmt::join(batch, ", ")));
    }
    const std::vector<NodeId> running_ids = find_running_nodes(cluster.config, batch);
    const ExitStatus exit_status = restart_nodes(cluster, *launcher, options, batch);
    if (exit_status == ExitStatus::kSuccess) continue;
    // Only the failure of a node that was already unreachable is unlikely to repeat on the others.
    if (running_ids.size() == batch.size() ||
        find_running_nodes(cluster.config, running_ids) != running_ids) {
      return exit_status;
    }
    wait_until_healthy(cluster.config, running_ids);
    final_status = exit_status;
  }
  return final_status;
}

ExitStatus run_cluster_status(const Options& options) {
  const ManagedCluster managed_cluster = open_managed_cluster(options);
  record_running_nodes(managed_cluster);
  const ClusterConfig& config = managed_cluster.config;
  const std::vector<NodeStatus> statuses = probe_all_nodes(config);
  Json cluster = {{"coordinator_id", nullptr},
                  {"healthy_count", 0},
                  {"nodes", Json::array()},
                  {"workers", Json::array()}};
  std::size_t healthy_count = 0;
  for (const NodeStatus& status : statuses) {
    const NodeConfig& node = config.get_node(status.id);
    cluster["nodes"].push_back(describe_node(node, status));
    if (status.state != NodeState::kHealthy) continue;
    cluster["healthy_count"] = ++healthy_count;
    if (status.coordinator_id) cluster["coordinator_id"] = *status.coordinator_id;
    // The coordinator has the newest roster.
    if (healthy_count > 1 && status.coordinator_id != node.id) continue;
    cluster["workers"].clear();
    for (const auto& [id, address] : status.worker_addresses) {
      cluster["workers"].push_back({{"id", id}, {"address", address}});
    }
  }
  if (options.output_format == OutputFormat::kJson) {
    fmt::print("{}", format_json_line(cluster));
  } else {
    print_cluster_status(cluster);
  }
  warn_of_other_configuration(config, statuses);
  // A node reports itself healthy until its failure detector notices a lost majority.
  const bool is_available =
      healthy_count > 0 && has_quorum(config, statuses, NodeState::kUnhealthy);
  return is_available ? ExitStatus::kSuccess : ExitStatus::kUnavailable;
}

}  // namespace neroli::cli
