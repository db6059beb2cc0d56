#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <optional>

#include "cli/launch/node_launcher.h"
#include "cli/process.h"
#include "node/api_tokens.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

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

class SshLauncher final : public NodeLauncher {
 public:
  explicit SshLauncher(ManagedCluster cluster) : cluster_(std::move(cluster)) {}

  std::vector<LaunchFailure> start_nodes(std::span<const NodeId> node_ids) override {
    std::vector<std::string> arguments = {"up"};
    append_resource_arguments(cluster_.settings.resources, arguments);
    return copy_files_and_run(node_ids, arguments);
  }

  std::vector<LaunchFailure> reload_nodes(std::span<const NodeId> node_ids) override {
    return copy_files_and_run(node_ids, {"reload"});
  }

  std::vector<LaunchFailure> stop_nodes(std::span<const NodeId> node_ids) override {
    return run_on_hosts(node_ids, {"down"}, "/dev/null", [](const std::string& directory) {
      return fmt::format("test -e {0} || exit 0; cd -- {0}", directory);
    });
  }

 private:
  std::vector<LaunchFailure> copy_files_and_run(std::span<const NodeId> node_ids,
                                                const std::vector<std::string>& cluster_arguments) {
    if (!archive_) create_archive();
    // tar unlinks a file before it extracts it, so a running program is replaced safely.
    return run_on_hosts(
        node_ids, cluster_arguments, get_archive_path(), [](const std::string& directory) {
          return fmt::format("umask 077 && mkdir -p -- {0} && cd -- {0} && tar -xzof -", directory);
        });
  }

  [[nodiscard]] std::filesystem::path get_archive_path() const {
    return fmt::format("/proc/{}/fd/{}", getpid(), archive_->get());
  }

  // The archive has the secrets, so it exists only in memory.
  void create_archive() {
    archive_.emplace(check_system_call(memfd_create("archive", MFD_CLOEXEC), "memfd_create"));
    std::vector<std::filesystem::path> binaries = list_bundled_libraries();
    binaries.push_back(get_executable_path());
    std::vector<std::string> arguments = {"tar", "-czhf", get_archive_path()};
    for (const std::filesystem::path& path : binaries) {
      arguments.insert(arguments.end(), {"-C", path.parent_path(), "." / path.filename()});
    }
    arguments.insert(arguments.end(), {"-C", cluster_.directory, kClusterConfigFileName});
    const ClusterConfig& config = cluster_.config;
    for (const std::filesystem::path& path :
         {config.secret_file, config.token_file, get_client_tokens_path(config),
          config.http_certificate_file, config.http_key_file, config.http_ca_file}) {
      const std::filesystem::path relative_path = path.lexically_relative(cluster_.directory);
      if (std::filesystem::exists(path) && *relative_path.begin() != "..") {
        arguments.push_back("./" + relative_path.string());
      }
    }
    const ProcessResult result = run_process(arguments);
    if (!result.has_succeeded) throw std::runtime_error("cannot run tar: " + result.output);
  }

  static std::string get_program_name() { return get_executable_path().filename(); }

  // Hosts have separate directories, because they may share a file system.
  [[nodiscard]] std::string get_remote_directory(const std::string& host) const {
    const std::string& directory = cluster_.settings.remote_directory;
    return directory.empty() ? fmt::format("neroli-{:016x}/{}", cluster_.config.cluster_id, host)
                             : fmt::format("{}/{}", directory, host);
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

  // On each host of `node_ids`, runs the shell command from `create_prelude`, which must enter the
  // quoted remote directory that it is given, and then `neroli cluster CLUSTER_ARGUMENTS`.
  std::vector<LaunchFailure> run_on_hosts(std::span<const NodeId> node_ids,
                                          const std::vector<std::string>& cluster_arguments,
                                          const std::filesystem::path& input_file,
                                          std::string (*create_prelude)(const std::string&)) const {
    std::map<std::string, std::vector<NodeId>> ids_by_host;
    for (const NodeId node_id : node_ids) {
      ids_by_host[cluster_.config.nodes[node_id].peer_address.host].push_back(node_id);
    }
    std::vector<LaunchFailure> failures(ids_by_host.size());
    run_indexed_tasks(ids_by_host.size(), [&](std::size_t index) {
      const auto& [host, host_node_ids] = *std::next(ids_by_host.begin(), index);
      std::vector<std::string> arguments = create_ssh_arguments(host);
      const std::string script =
          fmt::format("{} && LD_LIBRARY_PATH=\"$PWD\" {} cluster {} --this-host --dir . --id {}",
                      create_prelude(quote_for_shell(get_remote_directory(host))),
                      quote_for_shell("./" + get_program_name()), fmt::join(cluster_arguments, " "),
                      fmt::join(host_node_ids, ","));
      // The login shell need not be a POSIX shell.
      arguments.push_back("sh -c " + quote_for_shell(script));
      const ProcessResult result = run_process(arguments, input_file);
      if (result.has_succeeded) return;
      failures[index] = fmt::format("host {} failed: {}", host,
                                    fmt::join(split_fields(result.output, "\r\n"), "; "));
    });
    std::erase(failures, "");
    return failures;
  }

  ManagedCluster cluster_;
  std::optional<UniqueDescriptor> archive_;
};

}  // namespace

std::unique_ptr<NodeLauncher> create_ssh_launcher(ManagedCluster cluster) {
  return std::make_unique<SshLauncher>(std::move(cluster));
}

}  // namespace neroli::cli
