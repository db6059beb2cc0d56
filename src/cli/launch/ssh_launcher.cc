#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "base/errors.h"
#include "cli/launch/credential_history.h"
#include "cli/launch/data_directories.h"
#include "cli/launch/node_launcher.h"
#include "cli/launch/remote_nodes.h"
#include "cli/launch/start_space.h"
#include "cli/process.h"
#include "node/api_tokens.h"
#include "node/data_directory.h"
#include "node/epoch_marker.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

constexpr std::chrono::seconds kListTimeout{30};
constexpr std::chrono::seconds kRemoteStopTimeout = kNodeStopTimeout + std::chrono::minutes(2);
constexpr std::chrono::seconds kCopyTimeout{1800};  // Many hosts can share a slow link.

// Returns the loaded shared libraries that a stock host lacks. The release build links every other
// third-party library statically.
std::vector<std::filesystem::path> list_bundled_libraries() {
  std::vector<std::filesystem::path> libraries;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* output) {
        const std::string name = std::filesystem::path(object->dlpi_name).filename();
        if (name.starts_with("libcsv") || name.starts_with("libhwy") ||
            name.starts_with("libisal")) {
          static_cast<decltype(libraries)*>(output)->emplace_back(object->dlpi_name);
        }
        return 0;
      },
      &libraries);
  return libraries;
}

// The selected nodes of one host, and the nodes that its remote directory has.
struct HostNodes {
  std::string host;
  std::vector<NodeId> node_ids;
  RemoteNodes remote_nodes;
};

// Each host has its own subdirectory of the remote directory, because hosts may share a file
// system.
class SshLauncher final : public NodeLauncher {
 public:
  explicit SshLauncher(ManagedCluster cluster) : cluster_(std::move(cluster)) {}

  StoreInventory inspect_stores(std::span<const NodeId> node_ids) override {
    StoreInventory inventory;
    bool has_other_cluster = false;
    inventory.failures = visit_hosts(node_ids, [&](const HostNodes& nodes) {
      const std::lock_guard lock(mutex_);
      has_other_cluster |= nodes.remote_nodes.has_other_cluster();
      nodes.remote_nodes.require_own_directory();
      for (const NodeId node_id : nodes.node_ids) {
        nodes.remote_nodes.add_to_inventory(cluster_.config.get_node(node_id), inventory);
      }
    });
    // Beside the stores of this cluster, such a host is only a faulty one.
    if (has_other_cluster && inventory.stored_ids.empty()) {
      throw InputError(fmt::format("{}", fmt::join(inventory.failures, "; ")));
    }
    std::ranges::sort(inventory.stored_ids);
    std::ranges::sort(inventory.empty_ids);
    std::ranges::sort(inventory.service_ids);
    return inventory;
  }

  std::uint32_t find_marker_epoch() override {
    std::uint32_t epoch = 0;
    visit_hosts(cluster_.config.list_ids(), [&](const HostNodes& nodes) {
      const std::lock_guard lock(mutex_);
      epoch = std::max(epoch, nodes.remote_nodes.get_marker_epoch());
    });
    return epoch;
  }

  void require_current_credentials() override {
    if (std::exchange(has_checked_credentials_, true)) return;
    const std::vector<std::string> digests = update_credential_history(cluster_);
    std::set<std::string> newer_hosts;
    // The host of a stopped node has missed the change, so every host is asked.
    visit_hosts(cluster_.config.list_ids(), [&](const HostNodes& nodes) {
      const std::string& digest = nodes.remote_nodes.get_credential_digest();
      if (digest.empty() || nodes.remote_nodes.has_other_cluster()) return;
      const std::lock_guard lock(mutex_);
      if (std::ranges::count(digests, digest) == 0) newer_hosts.insert(nodes.host);
    });
    if (newer_hosts.empty()) return;
    throw InputError(fmt::format(
        "another directory has changed the credentials, and this command would undo that: copy "
        "the credential files in {0}:{1}/{0} here, and append its {2} to this directory's",
        *newer_hosts.begin(), get_remote_directory(), kCredentialHistoryFileName));
  }

  std::vector<LaunchFailure> start_nodes(std::span<const NodeId> node_ids) override {
    require_current_credentials();
    std::vector<std::string> arguments = {"up"};
    append_resource_arguments(cluster_.settings.resources, arguments);
    LaunchSettings remote_settings;
    remote_settings.is_host_copy = true;
    const std::string settings_script = fmt::format(
        "echo {0} >.staging/{1}; sync .staging/{1}; mv -f .staging/{1} {1}; ",
        quote_for_shell(boost::erase_all_copy(format_launch_settings(remote_settings), "\n")),
        kLaunchSettingsFileName);
    return visit_hosts(node_ids, [&](const HostNodes& nodes) {
      nodes.remote_nodes.require_own_directory();
      std::string script = settings_script;
      for (const NodeId node_id : nodes.node_ids) {
        const RemoteNode* const node = nodes.remote_nodes.find_node(node_id);
        if (node == nullptr || node->host == nodes.host) continue;
        require_current_address(*node, nodes.host);
        const std::filesystem::path directory =
            get_movable_data_directory(cluster_.config.get_node(node_id));
        if (directory.empty()) continue;
        script += fmt::format("mkdir -p -- {2}; mv -T -- ../{1}/{0} {0}; ",
                              quote_for_shell(directory.string()), quote_for_shell(node->host),
                              quote_for_shell(("." / directory).parent_path().string()));
      }
      copy_files_and_run(nodes.host, script + format_cluster_command(arguments, nodes.node_ids),
                         format_space_script(nodes));
    });
  }

  std::vector<LaunchFailure> reload_nodes(std::span<const NodeId> node_ids) override {
    return visit_hosts(node_ids, [&](const HostNodes& nodes) {
      std::vector<NodeId> running_ids;
      for (const RemoteNode& node : nodes.remote_nodes.list_running_nodes(nodes.node_ids)) {
        require_current_address(node, nodes.host);
        running_ids.push_back(node.id);
      }
      // A stopped node gets the files at its start.
      if (running_ids.empty()) return;
      nodes.remote_nodes.require_own_directory();
      copy_files_and_run(nodes.host, format_cluster_command({"reload"}, running_ids));
    });
  }

  std::vector<LaunchFailure> stop_nodes(std::span<const NodeId> node_ids) override {
    return visit_hosts(node_ids, [&](const HostNodes& nodes) {
      run_script(
          nodes.host,
          format_stop_script(get_remote_directory(), cluster_.config,
                             nodes.remote_nodes.list_running_nodes(nodes.node_ids), nodes.node_ids),
          kRemoteStopTimeout);
    });
  }

  std::vector<LaunchFailure> mark_removed_nodes(std::span<const NodeId> node_ids) override {
    return visit_hosts(node_ids, [&](const HostNodes& nodes) {
      std::string script;
      for (const NodeId node_id : nodes.node_ids) {
        const std::filesystem::path directory =
            std::filesystem::path(get_remote_directory()) / nodes.host /
            get_data_directory(cluster_.config.get_node(node_id));
        script += fmt::format("if {2}; then touch -- {0}/{1}; sync -- {0}; fi; ",
                              quote_for_shell(directory.string()), kRemovalMarkerName,
                              format_identity_test(directory, cluster_.config.cluster_id, node_id));
      }
      run_script(nodes.host, script, kListTimeout);
    });
  }

 private:
  static void require_current_address(const RemoteNode& node, const std::string& host) {
    if (node.host == host || node.process_id == 0) return;
    throw HostError(fmt::format("node {} runs with its previous host {}: run `cluster down` first",
                                node.id, node.host));
  }

  // LD_LIBRARY_PATH is relative, because it cannot hold the colons of an IPv6 address.
  static std::string format_cluster_command(const std::vector<std::string>& arguments,
                                            const std::vector<NodeId>& node_ids) {
    return fmt::format("LD_LIBRARY_PATH=. ./neroli cluster {} --this-host --dir . --id {}",
                       fmt::join(arguments, " "), fmt::join(node_ids, ","));
  }

  // Returns a script that removes the position files of stopped nodes while the volume that they
  // share with the host's directory is too full for the copy of the program.
  [[nodiscard]] std::string format_space_script(const HostNodes& nodes) const {
    const std::uint64_t min_kibibytes =
        (2 * std::filesystem::file_size(get_executable_path()) + kMinStartBytes) >> 10;
    std::string script;
    for (const NodeId node_id : nodes.node_ids) {
      if (!nodes.remote_nodes.list_running_nodes({&node_id, 1}).empty()) continue;
      const std::filesystem::path directory = get_data_directory(cluster_.config.get_node(node_id));
      script += fmt::format(
          R"sh(if {2} && test "$(stat -Lc %d -- {0} 2>/dev/null)" = "$(stat -c %d .)" && )sh"
          R"sh(test "$(df -k --output=avail . | tail -n 1)" -lt {1}; then )sh"
          R"sh(rm -f -- {0}/[0-9a-f]*-*.log {0}/.temporary-*; fi; )sh",
          quote_for_shell((directory / "positions").string()), min_kibibytes,
          format_identity_test(directory, cluster_.config.cluster_id, node_id));
    }
    return script;
  }

  // Runs `script` in the host's directory, and `first_script` there before the copy. The files
  // replace the previous ones only once all are synced, so a full disk, a lost connection or a
  // power failure damages none.
  void copy_files_and_run(const std::string& host, const std::string& script,
                          const std::string& first_script = {}) {
    if (const std::lock_guard lock(mutex_); !archive_) create_archive();
    const std::string directory = quote_for_shell(get_remote_directory() + "/" + host);
    // A hung disk fails here, and so does not hold the command for kCopyTimeout.
    run_script(host,
               fmt::format("umask 077; mkdir -p -- {0}; touch -- {0}; sync -- {0}", directory),
               kListTimeout);
    run_script(host,
               fmt::format("umask 077; cd -- {0}; rm -rf .staging; {3}mkdir .staging; "
                           "trap 'rm -rf .staging' EXIT; tar -xzof - -C .staging; "
                           "find .staging -type f -exec sync {{}} +; {1}{2}",
                           directory, install_script_, script, first_script),
               kCopyTimeout, get_archive_path());
  }

  [[nodiscard]] std::filesystem::path get_archive_path() const {
    return fmt::format("/proc/{}/fd/{}", getpid(), archive_->get());
  }

  // The archive has the secrets, so it exists only in memory.
  void create_archive() {
    install_script_.clear();
    archive_.emplace(check_system_call(memfd_create("archive", MFD_CLOEXEC), "memfd_create"));
    std::vector<std::string> arguments = {"tar", "-czhf", get_archive_path()};
    const auto add_file = [&](const std::filesystem::path& directory,
                              const std::filesystem::path& name,
                              const std::filesystem::path& remote_name) {
      arguments.insert(arguments.end(), {"-C", directory, "." / name});
      if (remote_name.has_parent_path()) {
        install_script_ +=
            fmt::format("mkdir -p -- {}; ", quote_for_shell(remote_name.parent_path().string()));
      }
      install_script_ += fmt::format("mv -fT -- .staging/{} {}; ", quote_for_shell(name.string()),
                                     quote_for_shell(remote_name.string()));
    };
    for (const std::filesystem::path& path : list_bundled_libraries()) {
      add_file(path.parent_path(), path.filename(), path.filename());
    }
    const std::filesystem::path program = get_executable_path();
    add_file(program.parent_path(), program.filename(), "neroli");
    const ClusterConfig& config = cluster_.config;
    update_credential_history(cluster_);
    std::set<std::filesystem::path> names = {kClusterConfigFileName, kCredentialHistoryFileName};
    if (const std::uint32_t epoch = read_marker_epoch(cluster_.directory, config.cluster_id))
      names.insert(format_epoch_marker_name(config.cluster_id, epoch));
    for (const std::filesystem::path& path : list_credential_files(cluster_)) {
      const std::filesystem::path name =
          path.lexically_normal().lexically_relative(cluster_.directory);
      if (std::filesystem::exists(path)) {
        names.insert(name);
      } else if (path == get_client_tokens_path(config)) {
        install_script_ += fmt::format("rm -f -- {}; ", quote_for_shell(name.string()));
      }
    }
    std::set<std::string> directories = {"."};
    for (const std::filesystem::path& name : names) {
      add_file(cluster_.directory, name, name);
      for (auto parent = name.parent_path(); !parent.empty(); parent = parent.parent_path())
        directories.insert(quote_for_shell(parent.string()));
    }
    install_script_ += fmt::format("sync -- {}; ", fmt::join(directories, " "));
    const ProcessResult result = run_process(arguments);
    if (result.has_succeeded) return;
    archive_.reset();
    throw std::runtime_error("cannot run tar: " + result.output);
  }

  [[nodiscard]] std::string get_remote_directory() const {
    const std::string& directory = cluster_.settings.remote_directory;
    return directory.empty() ? "neroli-" + format_cluster_id(cluster_.config.cluster_id)
                             : directory;
  }

  [[nodiscard]] std::vector<std::string> create_ssh_arguments(const std::string& host) const {
    std::vector<std::string> arguments = {"ssh",
                                          "-T",
                                          "-oBatchMode=yes",
                                          "-oConnectTimeout=10",
                                          "-oServerAliveInterval=10",
                                          "-oRemoteCommand=none",
                                          "-oClearAllForwardings=yes"};
    const LaunchSettings& settings = cluster_.settings;
    if (!settings.ssh_config_file.empty()) arguments.push_back("-F" + settings.ssh_config_file);
    if (settings.ssh_users.contains(host)) arguments.push_back("-l" + settings.ssh_users.at(host));
    arguments.insert(arguments.end(), {"--", host});
    return arguments;
  }

  // Runs `script` until one of its commands fails, and returns its output. Throws HostError.
  std::string run_script(const std::string& host, const std::string& script,
                         std::chrono::seconds timeout,
                         const std::filesystem::path& input_file = "/dev/null") {
    std::vector<std::string> arguments = {"timeout", "--foreground", "--verbose",
                                          std::to_string(timeout.count())};
    std::ranges::move(create_ssh_arguments(host), std::back_inserter(arguments));
    // The login shell need not be a POSIX shell.
    arguments.push_back("sh -ec " + quote_for_shell(script));
    ProcessResult result = run_process(arguments, input_file);
    if (result.has_succeeded) return std::move(result.output);
    throw HostError(fmt::format("{}", fmt::join(split_fields(result.output, "\r\n"), "; ")));
  }

  // Throws HostError. A host that has failed is not tried again, so that the later steps of a
  // command do not wait for it while nodes are stopped.
  std::string run_listing_script(const std::string& host, const std::string& script) {
    if (const std::lock_guard lock(mutex_); host_errors_.contains(host)) {
      throw HostError(host_errors_.at(host));
    }
    try {
      return run_script(host, script, kListTimeout);
    } catch (const HostError& error) {
      const std::lock_guard lock(mutex_);
      host_errors_[host] = error.what();
      throw;
    }
  }

  RemoteNodes list_remote_nodes(const std::string& host, std::span<const NodeId> node_ids) {
    const std::string directory = get_remote_directory();
    return {
        run_listing_script(host, format_listing_script(directory, host, cluster_.config, node_ids)),
        directory, host, cluster_.config.cluster_id};
  }

  // Calls `visit` for the hosts of `node_ids` in parallel, and returns each HostError.
  std::vector<LaunchFailure> visit_hosts(std::span<const NodeId> node_ids,
                                         const std::function<void(const HostNodes&)>& visit) {
    std::map<std::string, std::vector<NodeId>> ids_by_host;
    for (const NodeId node_id : node_ids) {
      ids_by_host[cluster_.config.get_node(node_id).peer_address.host].push_back(node_id);
    }
    archive_.reset();  // The credentials may have changed.
    std::vector<LaunchFailure> failures(ids_by_host.size());
    run_indexed_tasks(ids_by_host.size(), [&](std::size_t index) {
      const auto& [host, host_node_ids] = *std::next(ids_by_host.begin(), index);
      try {
        visit({host, host_node_ids, list_remote_nodes(host, host_node_ids)});
      } catch (const HostError& error) {
        failures[index] = fmt::format("host {} failed: {}", host, error.what());
      }
    });
    std::erase(failures, "");
    return failures;
  }

  ManagedCluster cluster_;
  bool has_checked_credentials_ = false;
  std::mutex mutex_;
  std::map<std::string, std::string> host_errors_;
  std::optional<UniqueDescriptor> archive_;
  std::string install_script_;  // Moves the archive's files out of .staging.
};

}  // namespace

std::unique_ptr<NodeLauncher> create_ssh_launcher(ManagedCluster cluster) {
  return std::make_unique<SshLauncher>(std::move(cluster));
}

}  // namespace neroli::cli
