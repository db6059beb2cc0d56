#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "cli/cluster_access.h"
#include "cli/launch/credential_reload.h"
#include "cli/launch/data_directories.h"
#include "cli/launch/node_launcher.h"
#include "cli/launch/node_processes.h"
#include "cli/launch/start_space.h"
#include "cli/process.h"
#include "node/data_directory.h"
#include "node/epoch_marker.h"
#include "node/node_options.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kStartTimeout{120};  // Without progress.
constexpr std::chrono::seconds kProgressPollInterval{5};
constexpr std::chrono::seconds kReloadTimeout{20};
// A node can hold its pid file but not be visible: before its exec, and during its exit.
constexpr std::chrono::seconds kInvisibleProcessTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::uintmax_t kMinSpawnBytes = std::uintmax_t{1} << 20;

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// A concurrent start locks the pid file before it writes the process ID, and a concurrent stop can
// remove the file at any time.
void remove_unlocked_file(const std::filesystem::path& path) {
  const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return;
  check_system_call(file.get(), path.native());
  if (flock(file.get(), LOCK_SH | LOCK_NB) == 0) std::filesystem::remove(path);
}

// A node process inherits an exclusive lock on its pid file, which is stale exactly when it is
// unlocked. Only the processes of find_node_processes get signals.
class LocalLauncher final : public NodeLauncher {
 public:
  explicit LocalLauncher(ManagedCluster cluster) : cluster_(std::move(cluster)) {}

  StoreInventory inspect_stores(std::span<const NodeId> node_ids) override {
    StoreInventory inventory;
    for (const NodeId node_id : node_ids) {
      if (has_other_store(node_id)) inventory.service_ids.push_back(node_id);
      const std::filesystem::path path = get_data_path(node_id) / "jobs.db";
      try {
        const bool has_store = is_regular_file(path) && file_size(path) > 0;
        (has_store ? inventory.stored_ids : inventory.empty_ids).push_back(node_id);
      } catch (const std::filesystem::filesystem_error& error) {
        inventory.failures.push_back(fmt::format("node {} did not start: cannot access {}: {}",
                                                 node_id, path.string(), error.code().message()));
      }
    }
    return inventory;
  }

  std::uint32_t find_marker_epoch() override {
    return read_marker_epoch(cluster_.directory, cluster_.config.cluster_id);
  }

  std::vector<LaunchFailure> start_nodes(std::span<const NodeId> node_ids) override {
    std::vector<NodeId> started_ids;
    std::vector<LaunchFailure> failures;
    for (const NodeId node_id : node_ids) {
      std::error_code space_error;
      // The pid file and the log need space before the node can free any.
      if (space(cluster_.directory, space_error).available < kMinSpawnBytes)
        free_start_space(cluster_.config, node_id, get_data_path(node_id));
      try {
        if (spawn_node(node_id)) started_ids.push_back(node_id);
      } catch (const std::runtime_error& error) {
        failures.push_back(fmt::format("node {} did not start: {}", node_id, error.what()));
      }
    }
    std::ranges::move(wait_until_reachable(started_ids), std::back_inserter(failures));
    return failures;
  }

  std::vector<LaunchFailure> stop_nodes(std::span<const NodeId> node_ids) override {
    std::vector<NodeId> running_ids(node_ids.begin(), node_ids.end());
    std::set<NodeId> visible_ids;
    std::vector<LaunchFailure> failures;
    const Clock::time_point visibility_deadline = Clock::now() + kInvisibleProcessTimeout;
    for (const int signal_number : {SIGTERM, SIGKILL}) {
      // A concurrent `cluster up` can replace a node's process between two polls.
      std::set<pid_t> signalled_ids;
      const Clock::time_point deadline = Clock::now() + kNodeStopTimeout;
      while (!running_ids.empty() && Clock::now() < deadline) {
        const std::vector<NodeProcess> processes = find_node_processes(cluster_, running_ids);
        for (const NodeProcess& process : processes) {
          if (!signalled_ids.insert(process.process_id).second) continue;
          if (process.send_signal(signal_number)) visible_ids.insert(process.node_id);
          std::ignore = process.send_signal(SIGCONT);
        }
        std::this_thread::sleep_for(kPollInterval);
        std::erase_if(running_ids, [&](NodeId node_id) {
          if (!is_running(node_id)) {
            return std::ranges::count(processes, node_id, &NodeProcess::node_id) == 0;
          }
          if (visible_ids.contains(node_id) || Clock::now() < visibility_deadline) return false;
          failures.push_back(format_invisible_process_failure(node_id));
          return true;
        });
      }
    }
    for (const NodeId node_id : running_ids) {
      failures.push_back(fmt::format("node {} did not stop", node_id));
    }
    for (const NodeId node_id : node_ids)
      remove_unlocked_file(cluster_.get_node_path(node_id, ".pid"));
    return failures;
  }

  std::vector<LaunchFailure> mark_removed_nodes(std::span<const NodeId> node_ids) override {
    std::vector<LaunchFailure> failures;
    for (const NodeId node_id : node_ids) {
      try {
        write_removal_marker(get_data_path(node_id), cluster_.config.cluster_id, node_id);
      } catch (const std::runtime_error& error) {
        failures.push_back(fmt::format("node {}: {}", node_id, error.what()));
      }
    }
    return failures;
  }

  std::vector<LaunchFailure> reload_nodes(std::span<const NodeId> node_ids) override {
    std::vector<NodeId> pending_ids;
    std::vector<LaunchFailure> failures;
    for (const NodeProcess& process : find_node_processes(cluster_, node_ids)) {
      if (process.is_orphan) continue;
      // SIGHUP would end a node of a release before 0.4.0.
      if (!process.has_signal_handler(SIGHUP)) {
        failures.push_back(fmt::format("node {} {}: upgrade it with `cluster restart`",
                                       process.node_id, kCannotReloadMessage));
      } else if (process.send_signal(SIGHUP)) {
        pending_ids.push_back(process.node_id);
      }
    }
    const Clock::time_point deadline = Clock::now() + kReloadTimeout;
    while (!pending_ids.empty() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
      pending_ids = find_unconfirmed_nodes(cluster_, pending_ids);
    }
    for (const NodeId node_id : pending_ids) {
      failures.push_back(fmt::format("node {} did not confirm the reload within {} s: see {}",
                                     node_id, kReloadTimeout.count(),
                                     cluster_.get_node_path(node_id, ".log").string()));
    }
    return failures;
  }

 private:
  [[nodiscard]] std::filesystem::path get_data_path(NodeId node_id) const {
    return cluster_.directory / get_data_directory(cluster_.config.get_node(node_id));
  }

  [[nodiscard]] bool has_other_store(NodeId node_id) const {
    std::error_code error;
    const std::filesystem::path directory = fmt::format("{}/{}", kServiceStateDirectory, node_id);
    if (!is_directory(directory, error) || equivalent(directory, get_data_path(node_id), error) ||
        access(directory.c_str(), R_OK) != 0) {
      return false;
    }
    std::vector<std::string> names = list_directory_names(directory);
    if (std::string key, id; std::ifstream(directory / "identity") >> key >> id) {
      names.push_back(fmt::format("{}-{}", key, id));
    }
    return has_service_store(names, cluster_.config.cluster_id);
  }

  // Also true for a process of another machine or PID namespace.
  [[nodiscard]] bool is_running(NodeId node_id) const {
    // The lock and the contents come from one descriptor, because the path can be removed.
    const UniqueDescriptor file(
        open(cluster_.get_node_path(node_id, ".pid").c_str(), O_RDONLY | O_CLOEXEC));
    char first_digit = 0;
    return file.get() >= 0 && flock(file.get(), LOCK_SH | LOCK_NB) != 0 &&
           read(file.get(), &first_digit, 1) == 1;
  }

  [[nodiscard]] LaunchFailure format_invisible_process_failure(NodeId node_id) const {
    return fmt::format(
        "node {} did not stop: the process that holds {} belongs to another machine, PID namespace "
        "or user. Run this command where `cluster up` ran",
        node_id, cluster_.get_node_path(node_id, ".pid").string());
  }

  // Returns false if the node is running already.
  bool spawn_node(NodeId node_id) {
    const UniqueDescriptor pid_file =
        open_descriptor(cluster_.get_node_path(node_id, ".pid"), O_RDWR | O_CREAT);
    if (flock(pid_file.get(), LOCK_EX | LOCK_NB) != 0) return false;
    struct stat status{};
    check_system_call(fstat(pid_file.get(), &status), "fstat");
    if (status.st_nlink == 0) return spawn_node(node_id);  // A concurrent stop has removed it.
    check_system_call(ftruncate(pid_file.get(), 0), "ftruncate");

    std::vector<std::string> arguments = {get_executable_path(),
                                          "node",
                                          "--config",
                                          cluster_.directory / kClusterConfigFileName,
                                          "--id",
                                          std::to_string(node_id),
                                          "--data-dir",
                                          get_data_path(node_id)};
    append_resource_arguments(cluster_.settings.resources, arguments);
    const UniqueDescriptor input = open_descriptor("/dev/null", O_RDONLY);
    const UniqueDescriptor log_file =
        open_descriptor(cluster_.get_node_path(node_id, ".log"), O_WRONLY | O_CREAT | O_APPEND);
    const pid_t process_id = spawn_process(
        {.arguments = std::move(arguments),
         .input_descriptor = input.get(),
         .output_descriptor = log_file.get(),
         .daemon_descriptor = pid_file.get(),
         .environment_entry = format_node_environment_entry(cluster_.config, node_id)});
    if (dprintf(pid_file.get(), "%d\n", process_id) < 0) {
      const int error_number = errno;
      kill(process_id, SIGKILL);  // No later command could stop it.
      throw_storage_error("write", cluster_.get_node_path(node_id, ".pid"), error_number);
    }
    return true;
  }

  // A node serves no HTTP while it opens its store, which takes as long as the store is large.
  std::vector<LaunchFailure> wait_until_reachable(std::vector<NodeId> pending_ids) {
    Clock::time_point deadline = Clock::now() + kStartTimeout;
    Clock::time_point progress_poll_time = Clock::now() + kProgressPollInterval;
    std::map<NodeId, std::uint64_t> switch_counts;
    std::vector<LaunchFailure> failures;
    while (!pending_ids.empty()) {
      std::this_thread::sleep_for(kPollInterval);
      const std::vector<NodeStatus> statuses = probe_nodes(cluster_.config, pending_ids);
      if (Clock::now() >= progress_poll_time) {
        progress_poll_time = Clock::now() + kProgressPollInterval;
        for (const NodeProcess& process : find_node_processes(cluster_, pending_ids)) {
          const std::uint64_t count = process.count_context_switches(kOpeningThreadName);
          if (std::exchange(switch_counts[process.node_id], count) != count)
            deadline = Clock::now() + kStartTimeout;
        }
      }
      std::vector<NodeId> unreachable_ids;
      for (std::size_t index = 0; index < statuses.size(); ++index) {
        if (statuses[index].state != NodeState::kUnreachable) continue;
        const NodeId node_id = pending_ids[index];
        if (is_running(node_id) && Clock::now() < deadline) {
          unreachable_ids.push_back(node_id);
          continue;
        }
        const std::filesystem::path log_path = cluster_.get_node_path(node_id, ".log");
        failures.push_back(fmt::format("node {} did not start; {} ends with: {}", node_id,
                                       log_path.string(), read_last_line(log_path)));
      }
      pending_ids = std::move(unreachable_ids);
    }
    return failures;
  }

  ManagedCluster cluster_;
};

}  // namespace

std::unique_ptr<NodeLauncher> create_local_launcher(ManagedCluster cluster) {
  return std::make_unique<LocalLauncher>(std::move(cluster));
}

}  // namespace neroli::cli
