#include "cli/launch/node_processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <map>
#include <optional>

#include "base/errors.h"
#include "puzzle/text.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kDeletedSuffix = " (deleted)";

std::filesystem::path get_process_path(const UniqueDescriptor& directory) {
  return fmt::format("/proc/self/fd/{}", directory.get());
}

// Reads `cmdline` or `environ`. Returns no string if the process has ended.
std::vector<std::string> read_process_strings(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::vector<std::string> strings;
  for (std::string text; std::getline(file, text, '\0');) strings.push_back(text);
  return strings;
}

bool is_node_process(const ManagedCluster& cluster, const NodeProcess& process) {
  const std::filesystem::path path = get_process_path(process.directory);
  const std::vector<std::string> arguments = read_process_strings(path / "cmdline");
  if (arguments.size() < 2 || arguments[1] != "node") return false;
  std::error_code error;
  if (!process.is_orphan) {
    return equivalent(path / "fd/3", cluster.get_node_path(process.node_id, ".pid"), error);
  }
  // A copy of the cluster directory can run with the same port in another network namespace.
  return equivalent(path / "ns/net", "/proc/self/ns/net", error) &&
         std::ranges::count(read_process_strings(path / "environ"),
                            format_node_environment_entry(cluster.config, process.node_id)) > 0;
}

}  // namespace

// The port distinguishes clusters without a cluster_nonce, which can have equal IDs.
std::string format_node_environment_entry(const ClusterConfig& config, NodeId node_id) {
  return fmt::format("{}={}/{}/{}", kLaunchedNodeVariable, format_cluster_id(config.cluster_id),
                     node_id, config.get_node(node_id).peer_address.port);
}

bool is_launched_node() { return secure_getenv(kLaunchedNodeVariable) != nullptr; }

bool NodeProcess::send_signal(int signal_number) const {
  return syscall(SYS_pidfd_send_signal, directory.get(), signal_number, nullptr, 0) == 0;
}

bool NodeProcess::has_signal_handler(int signal_number) const {
  std::ifstream status(get_process_path(directory) / "status");
  for (std::string word; status >> word;) {
    std::uint64_t mask = 0;
    if (word == "SigCgt:" && status >> std::hex >> mask) {
      return (mask >> (signal_number - 1) & 1U) != 0;
    }
  }
  return false;
}

std::uint64_t NodeProcess::count_context_switches(std::string_view thread_name) const try {
  const std::filesystem::path task_directory = get_process_path(directory) / "task";
  std::uint64_t total_count = 0;
  for (const std::string& thread_id : list_directory_names(task_directory)) {
    std::ifstream status(task_directory / thread_id / "status");
    std::string word;
    if (!(status >> word >> word) || word != thread_name) continue;
    while (status >> word) {
      std::uint64_t count = 0;
      if (word.ends_with("voluntary_ctxt_switches:") && status >> count) total_count += count;
    }
  }
  return total_count;
} catch (const StorageError&) {
  return 0;  // The process has ended.
}

std::vector<NodeProcess> find_node_processes(const ManagedCluster& cluster,
                                             std::span<const NodeId> node_ids) {
  std::map<std::string, NodeId> ids_by_file_name;
  for (const NodeId node_id : node_ids) {
    ids_by_file_name[cluster.get_node_path(node_id, ".pid").filename()] = node_id;
  }
  std::vector<NodeProcess> processes;
  for (const std::string& name : list_directory_names("/proc")) {
    const std::optional<std::int64_t> process_id = parse_integer(name);
    if (!process_id) continue;
    UniqueDescriptor directory(open(("/proc/" + name).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    // The link is read first, because stat() of an unrelated file can hang on its file system.
    std::error_code error;
    std::string file_name = read_symlink(get_process_path(directory) / "fd/3", error).filename();
    const bool is_orphan = file_name.ends_with(kDeletedSuffix);
    if (is_orphan) file_name.resize(file_name.size() - kDeletedSuffix.size());
    const auto entry = ids_by_file_name.find(file_name);
    if (entry == ids_by_file_name.end()) continue;
    NodeProcess process{.node_id = entry->second,
                        .process_id = static_cast<pid_t>(*process_id),
                        .is_orphan = is_orphan,
                        .directory = std::move(directory)};
    if (is_node_process(cluster, process)) processes.push_back(std::move(process));
  }
  return processes;
}

}  // namespace neroli::cli
