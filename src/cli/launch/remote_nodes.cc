#include "cli/launch/remote_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/process.h"
#include "node/cluster_config.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

// Distinguishes the lines of a listing from ssh's messages and from those of a login script.
constexpr std::string_view kListingPrefix = "neroli-node";

// A node holds its pid file as descriptor 3, so a reused process ID does not pass.
std::string format_pid_file_test(std::string_view process_id, std::string_view pid_file) {
  return fmt::format("test /proc/{}/fd/3 -ef {}", process_id, pid_file);
}

}  // namespace

// Each line is PREFIX/HOST/node-ID/PROCESS_ID/STORE_COUNT/OWNER. OWNER is `own` if either identity
// file names `cluster_id`, and else `other` or `none`. A node can have two equal lines.
std::string format_listing_script(const std::string& remote_directory, const std::string& host,
                                  std::uint64_t cluster_id, std::span<const NodeId> node_ids) {
  return fmt::format(
      R"(test -e {0} || exit 0; cd -- {0}; for node in */node-*; do node=${{node%.pid}}; )"
      R"(pid=0; store=0; owner=none; )"
      R"(if test -r "$node.pid"; then read -r pid <"$node.pid" || :; fi; {1} || pid=0; )"
      R"(case $pid:$node in 0:{3}/*) ;; 0:*/node-{4}) )"
      R"(host=${{node%%/*}}; if test -s "$host/cluster.toml"; then )"
      R"(grep -qiF -e "$host:" -e "$host]:" -- "$host/cluster.toml" || continue; fi; )"
      R"(if test -e "$node.pid"; then flock -nsE 75 "$node.pid" true || test $? -ne 75 || continue; )"
      R"(fi;; esac; )"
      R"(if test -s "$node/jobs.db"; then store=1; fi; )"
      R"(for file in "$node/identity" "$node/identity.copy"; do test -s "$file" || continue; )"
      R"(identity=; read -r identity <"$file" || :; case $identity in )"
      R"("cluster {5} "*) owner=own; break;; "cluster "*) owner=other;; esac; done; )"
      R"(if test -d "$node" || test "$pid" -gt 0; then )"
      R"(printf '\n{2}/%s/%s/%s/%s\n' "$node" "$pid" "$store" "$owner"; fi; done)",
      quote_for_shell(remote_directory), format_pid_file_test(R"("$pid")", R"("$node.pid")"),
      kListingPrefix, quote_for_shell(host), fmt::join(node_ids, "|0:*/node-"),
      format_cluster_id(cluster_id));
}

std::string format_process_test(const std::string& host) {
  return format_pid_file_test("$pid", quote_for_shell(host) + "/node-$id.pid");
}

RemoteNodes::RemoteNodes(std::string_view listing, std::string remote_directory, std::string host)
    : remote_directory_(std::move(remote_directory)), host_(std::move(host)) {
  std::map<std::pair<std::string, NodeId>, RemoteNode> distinct_nodes;
  for (const TextLine& line : split_lines(listing)) {
    const std::vector<std::string_view> fields = split_fields(line.text, "/");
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
    throw HostError(
        fmt::format("{0} has node-{1} under each of {2}: move the current one to {0}/{3}/node-{1}",
                    remote_directory_, node_id, fmt::join(previous_hosts, ", "), host_));
  }
  return previous_node;
}

std::vector<RemoteNode> RemoteNodes::list_running_nodes(std::span<const NodeId> node_ids) const {
  std::vector<RemoteNode> running_nodes;
  std::ranges::copy_if(nodes_, std::back_inserter(running_nodes), [&](const RemoteNode& node) {
    return node.process_id != 0 && std::ranges::count(node_ids, node.id) > 0;
  });
  return running_nodes;
}

}  // namespace neroli::cli
