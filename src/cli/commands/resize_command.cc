#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>
#include <set>
#include <thread>

#include "api/configuration_json.h"
#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/cluster_start.h"
#include "cli/launch/credential_reload.h"
#include "cli/launch/target_nodes.h"
#include "cli/terminal.h"
#include "node/cluster_directory.h"
#include "node/epoch_marker.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

constexpr const char* kConfigurationTarget = "/v1/cluster/configuration";
// For one phase. Leaving nodes instead have their own timeout, which follows their progress.
constexpr std::chrono::seconds kPhaseTimeout{120};
constexpr std::chrono::seconds kStepTimeout{5};  // Beyond that of any request.
constexpr std::chrono::seconds kStepRetryTimeout{30};
constexpr int kMaxStepDelayMilliseconds = 100;

std::vector<NodeId> list_changed_ids(const ClusterConfig& config, NodeChange change) {
  std::vector<NodeId> ids;
  for (const NodeConfig& node : config.nodes) {
    if (node.change == change) ids.push_back(node.id);
  }
  return ids;
}

std::string format_nodes(const ClusterConfig& config, const std::vector<NodeId>& node_ids) {
  std::vector<std::string> names;
  names.reserve(node_ids.size());
  for (const NodeId id : node_ids)
    names.push_back(fmt::format("node {} on {}", id, config.get_node(id).peer_address.host));
  return fmt::to_string(fmt::join(names, ", "));
}

// Only the directory that adds a node knows its `data_dir` and has its certificate. An interrupted
// command leaves that directory at most one epoch behind, before any new node has started.
void require_adoptable_nodes(const ClusterConfig& config, const Configuration& configuration) {
  if (configuration.get_epoch() == config.epoch + 1 &&
      configuration.get_phase() == ResizePhase::kJoining)
    return;
  std::vector<NodeId> unknown_ids = configuration.get_node_ids();
  std::erase_if(unknown_ids, [&](NodeId id) { return config.find_node(id) != nullptr; });
  if (unknown_ids.empty()) return;
  throw InputError(fmt::format(
      "this cluster.toml predates the resize that added node {}: copy the files of the directory "
      "that ran it, or those on that node's host",
      fmt::join(unknown_ids, ", ")));
}

// Takes a cluster through the phases of a resize. The cluster's configuration is the only state:
// cluster.toml follows it after each step, so the command can be interrupted anywhere.
class ResizeCommand {
 public:
  ResizeCommand(const ClusterOptions& options, ManagedCluster cluster,
                std::vector<std::string> hosts)
      : options_(options), cluster_(std::move(cluster)), hosts_(std::move(hosts)) {}

  void resize_cluster() {
    read_configuration();
    forbid_bootstrap(cluster_);
    // Any target serves to finish a change that cannot be abandoned.
    while (get_config().phase >= ResizePhase::kJoint) take_step(get_config().nodes);
    const std::vector<NodeConfig> target_nodes =
        select_target_nodes(get_config(), hosts_, options_);
    require_extensible_certificate(get_config(), target_nodes);
    if (!has_target(target_nodes)) take_step(target_nodes);
    while (has_target(target_nodes) && get_config().phase != ResizePhase::kStable)
      take_step(target_nodes);
    if (!has_target(target_nodes)) {
      throw client::UnavailableError("another `cluster resize` has chosen other nodes meanwhile");
    }
  }

  void print_summary() const {
    const std::string config_file = escape_for_terminal(
        (std::filesystem::path(options_.directory) / kClusterConfigFileName).string());
    const ClusterConfig& config = get_config();
    fmt::print("The cluster has {} nodes: {}.\n", config.nodes.size(),
               fmt::join(config.list_ids(), ", "));
    if (!has_changed_) return;
    fmt::print("Give clients, workers and services the new {}{}.\n", config_file,
               std::ranges::any_of(config.nodes, uses_https) ? " and certificate" : "");
    if (removed_ids_.empty()) return;
    fmt::print(
        "Removed node {}. Delete the data directory of each, if its file `identity` names cluster "
        "{}: it keeps every job, also those that are deleted later. Once those of all departed "
        "workers are deleted too, run `neroli delete --forget-absent`.\n",
        fmt::join(removed_ids_, ", "), format_cluster_id(config.cluster_id));
  }

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] const ClusterConfig& get_config() const { return cluster_.config; }

  void read_configuration() {
    try {
      send_request({client::Method::kGet, kConfigurationTarget, ""});
    } catch (const client::UnavailableError& error) {
      throw client::UnavailableError(
          fmt::format("{}; `cluster up` starts any stopped nodes, old or new", error.what()));
    }
  }

  // Returns true if the cluster has `target_nodes`, or is on its way to them.
  [[nodiscard]] bool has_target(const std::vector<NodeConfig>& target_nodes) const {
    std::vector<NodeConfig> new_nodes = get_config().nodes;
    std::erase_if(new_nodes,
                  [](const NodeConfig& node) { return node.change == NodeChange::kLeaves; });
    const auto get_key = [](const NodeConfig& node) {
      return std::tie(node.id, node.peer_address);
    };
    return std::ranges::equal(new_nodes, target_nodes, {}, get_key, get_key);
  }

  // The cluster identifies a joining node by its first addresses, whatever the file has by now.
  [[nodiscard]] ConfiguredNode convert_target_node(const NodeConfig& node) const {
    ConfiguredNode target = convert_node_config(node);
    const auto known = std::ranges::find(configured_nodes_, node.id, &ConfiguredNode::id);
    if (node.change == NodeChange::kJoins && known != configured_nodes_.end()) {
      target.peer_address = known->peer_address;
      target.http_address = known->http_address;
    }
    return target;
  }

  // Returns once the epoch has risen.
  void take_step(const std::vector<NodeConfig>& target_nodes) {
    client::Json body{{"epoch", get_config().epoch}, {"nodes", client::Json::array()}};
    for (const NodeConfig& node : target_nodes)
      body["nodes"].push_back(encode_node_json(convert_target_node(node)));
    const ResizePhase phase = get_config().phase;
    if (phase == ResizePhase::kLeaving) has_started_nodes_ = false;  // Another change can follow.
    if (phase == ResizePhase::kJoint ||
        (phase == ResizePhase::kJoining && has_target(target_nodes)))
      start_joining_nodes();
    if (phase == ResizePhase::kJoint) distribute_joint_files();
    Clock::time_point deadline = Clock::now() + kPhaseTimeout;
    std::random_device random;
    while (true) {
      const client::Json reply =
          send_request({client::Method::kPost, kConfigurationTarget, body.dump()});
      if (reply.at("epoch") != body.at("epoch")) return clear_progress();
      const auto awaited_ids = reply.at("awaited_node_ids").get<std::vector<NodeId>>();
      const std::string cause =
          awaited_ids.empty() ? "its ballots fail"
                              : fmt::format("it waits for node {}", fmt::join(awaited_ids, ", "));
      if (phase == ResizePhase::kLeaving && !awaited_ids.empty())
        deadline = Clock::now() + kPhaseTimeout;
      if (Clock::now() > deadline) {
        throw client::UnavailableError(fmt::format("the phase `{}` has lasted {} s: {}",
                                                   get_phase_name(phase), kPhaseTimeout.count(),
                                                   cause));
      }
      show_progress(fmt::format("phase `{}`: {}", get_phase_name(phase), cause));
      std::this_thread::sleep_for(std::chrono::milliseconds(random() % kMaxStepDelayMilliseconds));
    }
  }

  // Sends `request` to a voter, and applies the configuration of the reply.
  client::Json send_request(const client::Request& request) {
    const ClusterConfig& config = get_config();
    client::ClusterAccess access = create_cluster_access(config);
    access.retry_timeout = kStepRetryTimeout;
    // After an interruption, the cluster can be ahead of the file, so any node can be needed.
    if (request.method == client::Method::kPost) {
      const NodeChange omitted_change =
          config.phase == ResizePhase::kJoining ? NodeChange::kJoins : NodeChange::kLeaves;
      access.endpoints.clear();
      for (const NodeId id : create_configuration(config)->list_ids_except(omitted_change))
        access.endpoints.push_back(create_endpoint(config, id));
    }
    client::Json reply =
        client::FailoverClient(std::move(access))
            .send_request(
                request,
                [](const client::Json& body) {
                  return body.contains("epoch") && body.contains("awaited_node_ids");
                },
                request.method == client::Method::kPost ? kStepTimeout : std::chrono::seconds());
    apply_configuration(*parse_configuration_json(reply));
    return reply;
  }

  // The file's addresses, machines and data directories stay, because the operator can edit them.
  void apply_configuration(const Configuration& configuration) {
    const ClusterConfig& old_config = get_config();
    configured_nodes_ = configuration.get_nodes();
    if (configuration.get_epoch() <= old_config.epoch) return;
    require_adoptable_nodes(old_config, configuration);
    ClusterConfig config = old_config;
    config.epoch = configuration.get_epoch();
    config.phase = configuration.get_phase();
    config.next_node_id = configuration.get_next_node_id();
    config.may_bootstrap = false;
    config.nodes.clear();
    for (const ConfiguredNode& node : configuration.get_nodes()) {
      const NodeConfig* const known = old_config.find_node(node.id);
      config.nodes.push_back(
          known != nullptr ? *known
                           : NodeConfig{node.id, parse_network_address(node.peer_address),
                                        parse_network_address(node.http_address), node.machine,
                                        choose_data_directory(old_config, node.id, options_)});
      config.nodes.back().change = node.change;
    }
    std::vector<NodeId> removed_ids = old_config.list_ids();
    std::erase_if(removed_ids, [&](NodeId id) { return configuration.contains(id); });
    if (!options_.skips_launch && !removed_ids.empty()) retire_nodes(removed_ids);
    removed_ids_.insert(removed_ids_.end(), removed_ids.begin(), removed_ids.end());
    write_config(config);
  }

  // A removed node does both by itself, unless it is stopped, paused or cut off.
  void retire_nodes(const std::vector<NodeId>& node_ids) const {
    const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster_);
    std::set<LaunchFailure> failures;
    std::ranges::move(launcher->mark_removed_nodes(node_ids),
                      std::inserter(failures, failures.end()));
    std::ranges::move(launcher->stop_nodes(node_ids), std::inserter(failures, failures.end()));
    for (const LaunchFailure& failure : failures)
      print_warning(failure + "; it no longer votes, but stop it if it runs");
  }

  void write_config(const ClusterConfig& config) {
    const std::filesystem::path config_file = cluster_.directory / kClusterConfigFileName;
    extend_certificate(config, config.nodes);
    replace_config_file(config_file, replace_nodes(read_file(config_file), config));
    cluster_.config = load_cluster_config(config_file);
    has_changed_ = true;
    if (cluster_.settings.ssh_users.empty()) return;
    LaunchSettings settings = load_launch_settings(cluster_.directory);
    settings.ssh_users = cluster_.settings.ssh_users;
    settings.hosts.clear();
    for (const NodeConfig& node : config.nodes) settings.hosts.push_back(node.peer_address.host);
    save_launch_settings(cluster_.directory, settings);
  }

  // A joint resize continues without those that do not start.
  void start_joining_nodes() {
    if (std::exchange(has_started_nodes_, true)) return;
    const ClusterConfig& config = get_config();
    const std::vector<NodeId> node_ids = list_changed_ids(config, NodeChange::kJoins);
    const bool is_joint = config.phase == ResizePhase::kJoint;
    if (!options_.skips_launch) {
      const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster_);
      const bool has_started =
          node_ids.empty() || report_failures(start_stopped_nodes(cluster_, *launcher, node_ids));
      cluster_.config = load_cluster_config(cluster_.directory / kClusterConfigFileName);
      if (!has_started && !is_joint)
        throw client::UnavailableError("some new nodes have not started");
    }
    if (options_.skips_launch && !is_joint) require_running_nodes(node_ids);
  }

  void require_running_nodes(const std::vector<NodeId>& node_ids) const {
    std::vector<NodeId> absent_ids;
    for (const NodeStatus& status : probe_nodes(get_config(), node_ids)) {
      if (status.state == NodeState::kUnreachable) absent_ids.push_back(status.id);
    }
    if (absent_ids.empty()) return;
    throw client::UnavailableError(fmt::format("start {} with the files of {}",
                                               format_nodes(get_config(), absent_ids),
                                               options_.directory));
  }

  // Returns once a majority of the old nodes has this epoch's cluster.toml and marker, or the epoch
  // has risen. Every later start of an old majority then needs the new nodes too, whatever its
  // stores hold. Otherwise empty or old stores would look like a first start or a restore.
  void distribute_joint_files() {
    const std::uint32_t epoch = get_config().epoch;
    const std::string marker_name = format_epoch_marker_name(get_config().cluster_id, epoch);
    write_file_durably(cluster_.directory / marker_name, "", 0644);
    const auto old_ids = create_configuration(get_config())->list_ids_except(NodeChange::kJoins);
    if (cluster_.settings.uses_ssh && !options_.skips_launch) {
      for (const LaunchFailure& failure : create_launcher(cluster_)->reload_nodes(old_ids))
        print_warning(failure);
    }
    const Clock::time_point deadline = Clock::now() + kStepRetryTimeout;
    while (get_config().epoch == epoch) {
      std::vector<NodeId> current_ids;
      std::vector<NodeId> pending_ids;
      bool has_stale_file = false;
      for (const NodeStatus& status : probe_nodes(get_config(), old_ids)) {
        (status.file_epoch >= epoch ? current_ids : pending_ids).push_back(status.id);
        has_stale_file |= status.file_epoch.value_or(epoch) < epoch;
      }
      if (is_majority(current_ids, old_ids)) return;
      if (has_stale_file || Clock::now() > deadline) {
        throw client::UnavailableError(fmt::format(
            "install {} and {} in the configuration directory of {}, without a restart. A majority "
            "of the old nodes must have both, so that they can never start a second cluster",
            (std::filesystem::path(options_.directory) / kClusterConfigFileName).string(),
            (std::filesystem::path(options_.directory) / marker_name).string(),
            format_nodes(get_config(), pending_ids)));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(kMaxStepDelayMilliseconds));
      read_configuration();
    }
  }

  const ClusterOptions& options_;
  ManagedCluster cluster_;
  std::vector<std::string> hosts_;
  std::vector<ConfiguredNode> configured_nodes_;  // Of the last reply.
  std::vector<NodeId> removed_ids_;
  bool has_started_nodes_ = false;
  bool has_changed_ = false;
};

// The options that describe the nodes are the target, and must not be compared with the directory.
ManagedCluster open_resized_cluster(Options options) {
  options.cluster.local_node_count = 0;
  options.cluster.hosts_file.clear();
  options.cluster.base_port = 0;
  options.cluster.data_parent_directory.clear();
  return open_managed_cluster(options);
}

}  // namespace

ExitStatus run_cluster_resize(const Options& options) {
  const ClusterOptions& target = options.cluster;
  if (target.hosts_file.empty() && target.local_node_count == 0)
    throw InputError("pass --local N or --hosts FILE: the nodes that the cluster should have");
  const UniqueDescriptor lock = lock_cluster_directory(target.directory);
  ManagedCluster cluster = open_resized_cluster(options);
  if (cluster.settings.uses_ssh == target.hosts_file.empty()) {
    throw InputError(cluster.settings.uses_ssh
                         ? "this cluster runs on hosts: pass --hosts FILE"
                         : "this cluster runs on loopback, which other hosts cannot reach: pass "
                           "--local N, or move its jobs with `neroli export` and `neroli import`");
  }
  std::vector<std::string> hosts;
  if (!target.hosts_file.empty()) hosts = read_hosts_file(target.hosts_file, cluster.settings);
  for (const std::string& host : hosts) {
    if (is_loopback_host(host) == is_loopback_host(cluster.config.nodes.front().peer_address.host))
      continue;
    throw InputError(
        fmt::format("{} cannot join: loopback addresses and other hosts cannot be mixed", host));
  }
  validate_credentials(cluster);
  require_compatible_nodes(cluster.config, /*ignores_minority=*/true);
  if (!target.skips_launch) create_launcher(cluster)->require_current_credentials();
  record_running_nodes(cluster);
  ResizeCommand command(target, std::move(cluster), std::move(hosts));
  try {
    command.resize_cluster();
  } catch (const client::UnavailableError& error) {
    throw client::UnavailableError(
        fmt::format("{}. Repeat this command to finish the resize", error.what()));
  }
  command.print_summary();
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
