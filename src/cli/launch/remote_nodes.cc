#include "cli/launch/remote_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/launch/credential_history.h"
#include "cli/launch/data_directories.h"
#include "cli/launch/node_processes.h"
#include "cli/process.h"
#include "node/bootstrap_permission.h"
#include "node/cluster_config.h"
#include "node/data_directory.h"
#include "node/epoch_marker.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

// Distinguishes the lines of a listing from ssh's messages and from those of a login script.
constexpr std::string_view kListingPrefix = "neroli-node";
constexpr std::string_view kStorePrefix = "neroli-store";
constexpr std::string_view kOtherFilesPrefix = "neroli-other";
constexpr std::string_view kCredentialPrefix = "neroli-credentials";
constexpr std::string_view kMarkerPrefix = "neroli-marker";

// Prints kStorePrefix/ID for a job store in the node's data directory, and kOtherFilesPrefix/ID/
// NAME/NAME... for the directory of its service.
std::string format_store_listing(const std::string& host_directory, const ClusterConfig& config,
                                 std::span<const NodeId> node_ids) {
  std::string script = fmt::format(
      R"sh(host={0}; list_stores() {{ service={1}/$1; )sh"
      R"sh(if test -s "$2/jobs.db"; then printf '\n{2}/%s\n' $1; fi; )sh"
      R"sh(if test -d $service && ! test $service -ef "$2"; then printf '\n{3}/%s/%s\n' $1 )sh"
      R"sh("$( (ls $service || :; read -r key id rest <$service/identity || :; )sh"
      R"sh(echo "$key-$id") 2>/dev/null | tr '\n' /)"; fi; }}; )sh",
      quote_for_shell(host_directory), kServiceStateDirectory, kStorePrefix, kOtherFilesPrefix);
  for (const NodeId node_id : node_ids) {
    const std::filesystem::path directory = get_data_directory(config.get_node(node_id));
    script +=
        fmt::format("list_stores {} {}{}; ", node_id, directory.is_relative() ? R"("$host"/)" : "",
                    quote_for_shell(directory.string()));
  }
  return script;
}

// Returns the branches of a `case` on HOST/node-ID that set `data` to a data directory of another
// name.
std::string format_data_directory_cases(const ClusterConfig& config,
                                        std::span<const NodeId> node_ids) {
  std::string script;
  for (const NodeId node_id : node_ids) {
    const std::string directory = get_movable_data_directory(config.get_node(node_id));
    if (directory.empty() || directory == fmt::format("node-{}", node_id)) continue;
    script +=
        fmt::format("*/node-{}) data=${{node%/*}}/{};; ", node_id, quote_for_shell(directory));
  }
  return script;
}

}  // namespace

std::filesystem::path get_movable_data_directory(const NodeConfig& node) {
  const std::filesystem::path path =
      (get_data_directory(node) / "").lexically_normal().parent_path();
  return path.empty() || path.is_absolute() || *path.begin() == ".." ? "" : path;
}

std::string format_identity_test(const std::filesystem::path& directory, std::uint64_t cluster_id,
                                 NodeId node_id) {
  return fmt::format("grep -qsxF '{0}' -- {1}/identity {1}/identity.copy",
                     format_directory_identity(cluster_id, node_id),
                     quote_for_shell(directory.string()));
}

// An epoch marker, and a marker of use in the host's own subdirectory, is kMarkerPrefix/NAME.
// The digest of its credentials follows kCredentialPrefix/.
// Each further line is kListingPrefix/HOST/node-ID/PROCESS_ID/STORE_COUNT/OWNER. OWNER is `own` if
// either identity file or the process's environment names the cluster, and else `other` or `none`.
// A node can have several equal lines.
std::string format_listing_script(const std::string& remote_directory, const std::string& host,
                                  const ClusterConfig& config, std::span<const NodeId> node_ids) {
  return fmt::format(
      R"({6}test -e {0} || exit 0; cd -- {0}; for file in */resize-{5}-* {3}/{9}*; do )"
      R"(test ! -e "$file" || printf '\n{7}/%s\n' "${{file#*/}}"; done; )"
      R"sh(printf '\n{10}/%s\n' "$(tail -n 1 -- {3}/{11} 2>/dev/null)"; )sh"
      R"(for node in */node-*; do case $node in *.pid|*.log) node=${{node%.*}};; esac; )"
      R"(case $node in {8}*) data=$node;; esac; )"
      R"(pid=0; store=0; owner=none; )"
      R"(if test -r "$node.pid"; then read -r pid <"$node.pid" || :; fi; )"
      R"(test "/proc/$pid/fd/3" -ef "$node.pid" || pid=0; )"
      R"(case $pid:$node in 0:{3}/*) ;; 0:*/node-{4}) )"
      R"(host=${{node%%/*}}; if test -s "$host/cluster.toml"; then )"
      R"(grep -qiF -e "$host:" -e "$host]:" -- "$host/cluster.toml" || continue; fi; )"
      R"(if test -e "$node.pid"; then flock -nsE 75 "$node.pid" true || test $? -ne 75 || continue; )"
      R"(fi;; esac; )"
      R"(if test -s "$data/jobs.db"; then store=1; fi; )"
      R"(for file in "$data/identity" "$data/identity.copy"; do test -s "$file" || continue; )"
      R"(identity=; read -r identity <"$file" || :; case $identity in )"
      R"("cluster {5} "*) owner=own; break;; "cluster "*) owner=other;; esac; done; )"
      R"(if test $owner = none && test "$pid" -gt 0; then )"
      R"(case $(grep -sz ^{1}= /proc/$pid/environ | tr -d '\0') in )"
      R"({1}={5}/*) owner=own;; ?*) owner=other;; esac; fi; )"
      R"(if test -d "$data" || test "$pid" -gt 0; then )"
      R"(printf '\n{2}/%s/%s/%s/%s\n' "$node" "$pid" "$store" "$owner"; fi; done)",
      quote_for_shell(remote_directory), kLaunchedNodeVariable, kListingPrefix,
      quote_for_shell(host), fmt::join(node_ids, "|0:*/node-"),
      format_cluster_id(config.cluster_id),
      format_store_listing(remote_directory + "/" + host, config, node_ids), kMarkerPrefix,
      format_data_directory_cases(config, node_ids), kUseMarkerPrefix, kCredentialPrefix,
      kCredentialHistoryFileName);
}

// Each argument is PROCESS_ID/HOST/node-ID.pid, or PROCESS_ID/ for an orphan. The last thread of a
// process holds its files, so the wait looks at every thread.
std::string format_stop_script(const std::string& remote_directory, const ClusterConfig& config,
                               std::span<const RemoteNode> running_nodes,
                               std::span<const NodeId> node_ids) {
  std::string arguments;
  for (const RemoteNode& node : running_nodes) {
    arguments +=
        fmt::format(" {}/{}/node-{}.pid", node.process_id, quote_for_shell(node.host), node.id);
  }
  std::vector<std::string> entries;
  for (const NodeId node_id : node_ids) {
    if (std::ranges::count(running_nodes, node_id, &RemoteNode::id) > 0) continue;
    entries.push_back(" -e " + format_node_environment_entry(config, node_id));
  }
  if (!entries.empty()) {
    arguments +=
        R"sh( $(find /proc/[0-9]*/fd/3 -maxdepth 0 -lname '*/node-*.pid (deleted)' 2>/dev/null | )sh"
        R"sh(while IFS=/ read -r root proc pid rest; do is_node $pid/ && echo $pid/ || :; done))sh";
  }
  return fmt::format(
      R"sh(read -r pid rest </proc/self/stat; test $pid = $$ || )sh"
      R"sh({{ echo /proc shows another PID namespace; exit 1; }}; )sh"
      R"sh(has_file() {{ pid=${{1%%/*}}; case $1 in )sh"
      R"sh(*/) test /proc/$pid/ns/net -ef /proc/self/ns/net && )sh"
      R"sh(grep -qszxF{1} /proc/$pid/environ;; )sh"
      R"sh(*) for link in /proc/$pid/task/*/fd/3; do )sh"
      R"sh(if test $link -ef {0}/"${{1#*/}}"; then return 0; fi; done; false;; esac; }}; )sh"
      R"sh(is_node() {{ grep -qszx node /proc/${{1%%/*}}/cmdline && has_file "$1"; }}; )sh"
      R"sh(set --{2}; for signal in TERM KILL; do for node; do is_node "$node" || continue; )sh"
      R"sh(kill -s $signal $pid 2>/dev/null && kill -s CONT $pid 2>/dev/null || :; done; )sh"
      R"sh(deadline=$(($(date +%s) + {3})); while test $# -gt 0; do )sh"
      R"sh(if ! has_file "$1"; then shift; elif test $(date +%s) -lt $deadline; then sleep 0.02; )sh"
      R"sh(else break; fi; done; done; )sh"
      R"sh(test $# -eq 0 || {{ echo "process $pid of a node did not stop"; exit 1; }})sh",
      quote_for_shell(remote_directory), fmt::join(entries, ""), arguments,
      kNodeStopTimeout.count());
}

RemoteNodes::RemoteNodes(std::string_view listing, std::string remote_directory, std::string host,
                         std::uint64_t cluster_id)
    : remote_directory_(std::move(remote_directory)), host_(std::move(host)) {
  std::map<std::pair<std::string, NodeId>, RemoteNode> distinct_nodes;
  for (const TextLine& line : split_lines(listing)) {
    const std::vector<std::string_view> fields = split_fields(line.text, "/");
    if (const auto id = fields.size() < 2 ? std::nullopt : parse_integer(fields[1])) {
      if (fields[0] == kStorePrefix) stored_ids_.insert(static_cast<NodeId>(*id));
      if (fields[0] == kOtherFilesPrefix) {
        const std::vector<std::string> names(fields.begin() + 2, fields.end());
        if (has_service_store(names, cluster_id)) service_ids_.insert(static_cast<NodeId>(*id));
      }
    }
    if (fields.size() == 2 && fields[0] == kCredentialPrefix) credential_digest_ = fields[1];
    if (fields.size() == 2 && fields[0] == kMarkerPrefix) {
      marker_epoch_ = std::max(marker_epoch_, parse_marker_epoch(fields[1], cluster_id));
      // Nothing else shows a stopped cluster whose data directories are elsewhere.
      has_other_cluster_ |= fields[1].starts_with(kUseMarkerPrefix) &&
                            fields[1] != format_use_marker_name(cluster_id);
    }
    if (fields.size() != 6 || fields[0] != kListingPrefix) continue;
    const std::optional<std::int64_t> node_id =
        parse_integer(fields[2].substr(fields[2].find('-') + 1));
    if (!node_id) continue;
    const RemoteNode node{.host = std::string(fields[1]),
                          .id = static_cast<NodeId>(*node_id),
                          .process_id = static_cast<pid_t>(parse_integer(fields[3]).value_or(0)),
                          .has_store = fields[4] == "1"};
    const std::string_view owner = fields[5];
    if (owner == "own" || (node.host == host_ && owner == "none")) {
      distinct_nodes[{node.host, node.id}] = node;
    } else if (node.host == host_) {
      has_other_cluster_ = true;
    }
  }
  for (const auto& [key, node] : distinct_nodes) nodes_.push_back(node);
}

void RemoteNodes::require_own_directory() const {
  if (!has_other_cluster_) return;
  throw HostError(
      fmt::format("{0}/{1} has a node of another cluster: give each cluster its own "
                  "--remote-dir. If nodes were added or removed, {2}",
                  remote_directory_, host_, kResizeAdvice));
}

const RemoteNode* RemoteNodes::find_node(NodeId node_id) const {
  const RemoteNode* previous_node = nullptr;
  std::vector<std::string> previous_hosts;
  for (const RemoteNode& node : nodes_) {
    if (node.id != node_id) continue;
    if (node.host == host_) return &node;
    previous_node = &node;
    previous_hosts.push_back(node.host);
  }
  if (previous_hosts.size() > 1) {
    throw HostError(fmt::format(
        "{0} has node-{1} under each of {2}: move its current data directory to {0}/{3}/",
        remote_directory_, node_id, fmt::join(previous_hosts, ", "), host_));
  }
  return previous_node;
}

void RemoteNodes::add_to_inventory(const NodeConfig& node, StoreInventory& inventory) const {
  // A start moves the data directory from under a previous host name.
  const RemoteNode* const remote_node = find_node(node.id);
  const bool has_store =
      stored_ids_.contains(node.id) || (remote_node != nullptr && remote_node->has_store &&
                                        !get_movable_data_directory(node).empty());
  (has_store ? inventory.stored_ids : inventory.empty_ids).push_back(node.id);
  if (service_ids_.contains(node.id)) inventory.service_ids.push_back(node.id);
}

std::vector<RemoteNode> RemoteNodes::list_running_nodes(std::span<const NodeId> node_ids) const {
  std::vector<RemoteNode> running_nodes;
  std::ranges::copy_if(nodes_, std::back_inserter(running_nodes), [&](const RemoteNode& node) {
    return node.process_id != 0 && std::ranges::count(node_ids, node.id) > 0;
  });
  return running_nodes;
}

}  // namespace neroli::cli
