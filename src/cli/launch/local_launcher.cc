#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <fstream>
#include <optional>
#include <set>
#include <thread>

#include "cli/cluster_access.h"
#include "cli/launch/credential_reload.h"
#include "cli/launch/ended_job_files.h"
#include "cli/launch/node_launcher.h"
#include "cli/launch/orphaned_nodes.h"
#include "cli/launch/service_nodes.h"
#include "cli/process.h"
#include "node/node_options.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kStartTimeout{120};
constexpr std::chrono::seconds kReloadTimeout{20};
constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::uintmax_t kMinSpawnBytes = std::uintmax_t{1} << 20;

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// Returns false for a node of a release before 0.4.0, which SIGHUP would end.
bool handles_reload_signal(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  for (std::string word; status >> word;) {
    std::uint64_t mask = 0;
    if (word == "SigCgt:" && status >> std::hex >> mask) return (mask >> (SIGHUP - 1) & 1U) != 0;
  }
  return false;
}

// A concurrent start locks the pid file before it writes the process ID, and a concurrent stop can
// remove the file at any time.
void remove_unlocked_file(const std::filesystem::path& path) {
  const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return;
  check_system_call(file.get(), path.native());
  if (flock(file.get(), LOCK_SH | LOCK_NB) == 0) std::filesystem::remove(path);
}

// A node process inherits an exclusive lock on its pid file. The file is stale exactly when it is
// unlocked, so a process ID that was reused after a crash or a reboot is never signalled.
class LocalLauncher final : public NodeLauncher {
 public:
  explicit LocalLauncher(ManagedCluster cluster) : cluster_(std::move(cluster)) {}

  StoreInventory inspect_stores(std::span<const NodeId> node_ids) override {
    StoreInventory inventory;
    for (const NodeId node_id : node_ids) {
      const std::filesystem::path path = get_path(node_id, "") / "jobs.db";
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

  std::vector<NodeId> find_service_nodes(std::span<const NodeId> node_ids) override {
    const std::string script = format_service_listing_script(
        cluster_, node_ids, [this](NodeId node_id) { return get_path(node_id, "").string(); });
    return parse_service_listing(run_process({"/bin/sh", "-c", script}).output);
  }

  std::vector<LaunchFailure> start_nodes(std::span<const NodeId> node_ids) override {
    std::vector<NodeId> started_ids;
    std::vector<LaunchFailure> failures;
    for (const NodeId node_id : node_ids) {
      std::error_code space_error;
      // The pid file and the log need space before the node can free any.
      if (space(cluster_.directory, space_error).available < kMinSpawnBytes)
        remove_ended_job_files(cluster_.config, node_id, get_path(node_id, ""));
      try {
        if (spawn_node(node_id)) started_ids.push_back(node_id);
      } catch (const std::runtime_error& error) {
        failures.push_back(fmt::format("node {} did not start: {}", node_id, error.what()));
      }
    }
    std::ranges::move(wait_until_reachable(started_ids), std::back_inserter(failures));
    write_service_stamps(started_ids);
    return failures;
  }

  std::vector<LaunchFailure> stop_nodes(std::span<const NodeId> node_ids) override {
    write_service_stamps(node_ids);
    std::vector<NodeId> running_ids(node_ids.begin(), node_ids.end());
    for (const int signal_number : {SIGTERM, SIGKILL}) {
      // A concurrent `cluster up` can replace a node's process between two polls.
      std::set<pid_t> signalled_ids;
      const Clock::time_point deadline = Clock::now() + kNodeStopTimeout;
      while (!running_ids.empty() && Clock::now() < deadline) {
        for (const NodeId node_id : running_ids) {
          const std::optional<pid_t> process_id = find_process(node_id);
          if (!process_id || !signalled_ids.insert(*process_id).second) continue;
          kill(*process_id, signal_number);
          kill(*process_id, SIGCONT);
        }
        std::this_thread::sleep_for(kPollInterval);
        std::erase_if(running_ids, [&](NodeId node_id) { return !find_process(node_id); });
      }
    }
    std::vector<LaunchFailure> failures;
    for (const NodeId node_id : node_ids) {
      if (find_process(node_id)) {
        failures.push_back(fmt::format("node {} did not stop", node_id));
      } else {
        remove_unlocked_file(get_path(node_id, ".pid"));
      }
    }
    ProcessResult result =
        run_process({"/bin/sh", "-c", format_orphan_stop_script(cluster_.config, node_ids)});
    if (!result.has_succeeded) failures.push_back(std::move(result.output));
    return failures;
  }

  std::vector<LaunchFailure> reload_nodes(std::span<const NodeId> node_ids) override {
    std::vector<NodeId> pending_ids;
    std::vector<LaunchFailure> failures;
    for (const NodeId node_id : node_ids) {
      const std::optional<pid_t> process_id = find_process(node_id);
      if (!process_id) continue;
      if (!handles_reload_signal(*process_id)) {
        failures.push_back(fmt::format("node {} {}: upgrade it with `cluster restart`", node_id,
                                       kCannotReloadMessage));
      } else if (kill(*process_id, SIGHUP) == 0) {
        pending_ids.push_back(node_id);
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
                                     get_path(node_id, ".log").string()));
    }
    return failures;
  }

 private:
  [[nodiscard]] std::filesystem::path get_path(NodeId node_id, std::string_view suffix) const {
    return cluster_.directory / fmt::format("node-{}{}", node_id, suffix);
  }

  [[nodiscard]] std::optional<pid_t> find_process(NodeId node_id) const {
    // The lock and the contents come from one descriptor, because the path can be removed.
    const UniqueDescriptor file(open(get_path(node_id, ".pid").c_str(), O_RDONLY | O_CLOEXEC));
    if (file.get() < 0 || flock(file.get(), LOCK_SH | LOCK_NB) == 0) return std::nullopt;
    std::array<char, 16> text{};
    if (read(file.get(), text.data(), text.size()) <= 0) return std::nullopt;
    pid_t process_id = 0;
    std::from_chars(text.begin(), text.end(), process_id);
    return process_id > 0 ? std::optional(process_id) : std::nullopt;
  }

  void write_service_stamps(std::span<const NodeId> node_ids) const {
    for (const NodeId node_id : node_ids) {
      std::error_code error;
      if (std::filesystem::exists(fmt::format("{}/{}", kServiceStateDirectory, node_id), error) &&
          find_process(node_id)) {
        run_process(
            {"/bin/sh", "-c",
             fmt::format("id={}; {}", node_id, format_service_stamp_script(cluster_.directory))});
      }
    }
  }

  // Returns false if the node is running already.
  bool spawn_node(NodeId node_id) {
    const UniqueDescriptor pid_file = open_descriptor(get_path(node_id, ".pid"), O_RDWR | O_CREAT);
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
                                          get_path(node_id, "")};
    append_resource_arguments(cluster_.settings.resources, arguments);
    const UniqueDescriptor input = open_descriptor("/dev/null", O_RDONLY);
    const UniqueDescriptor log_file =
        open_descriptor(get_path(node_id, ".log"), O_WRONLY | O_CREAT | O_APPEND);
    const pid_t process_id = spawn_process(
        {.arguments = std::move(arguments),
         .input_descriptor = input.get(),
         .output_descriptor = log_file.get(),
         .daemon_descriptor = pid_file.get(),
         .environment_entry = format_node_environment_entry(cluster_.config, node_id)});
    if (dprintf(pid_file.get(), "%d\n", process_id) < 0) {
      const int error_number = errno;
      kill(process_id, SIGKILL);  // No later command could stop it.
      throw_storage_error("write", get_path(node_id, ".pid"), error_number);
    }
    return true;
  }

  std::vector<LaunchFailure> wait_until_reachable(std::vector<NodeId> pending_ids) {
    const Clock::time_point deadline = Clock::now() + kStartTimeout;
    std::vector<LaunchFailure> failures;
    while (!pending_ids.empty()) {
      std::this_thread::sleep_for(kPollInterval);
      const std::vector<NodeStatus> statuses = probe_nodes(cluster_.config, pending_ids);
      std::vector<NodeId> unreachable_ids;
      for (std::size_t index = 0; index < statuses.size(); ++index) {
        if (statuses[index].state != NodeState::kUnreachable) continue;
        const NodeId node_id = pending_ids[index];
        if (find_process(node_id) && Clock::now() < deadline) {
          unreachable_ids.push_back(node_id);
          continue;
        }
        const std::filesystem::path log_path = get_path(node_id, ".log");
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
