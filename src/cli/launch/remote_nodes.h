#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/environment.h"

namespace neroli::cli {

// A failure of one host, which does not affect the others.
class HostError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The data directory or the process of REMOTE_DIRECTORY/HOST/node-ID.
struct RemoteNode {
  std::string host;  // The node's host in cluster.toml at its last start.
  NodeId id = 0;
  pid_t process_id = 0;  // 0: it does not run on this machine.
  bool has_store = false;
};

// Returns a shell script that prints the listing for RemoteNodes, and changes nothing. It omits a
// directory of `node_ids` under another name than `host` that a process of another machine uses,
// or whose own cluster.toml has no such host, as in a copy that the operator has saved.
std::string format_listing_script(const std::string& remote_directory, const std::string& host,
                                  std::uint64_t cluster_id, std::span<const NodeId> node_ids);

// Returns a shell condition, for the remote directory, that holds while node $id of `host` has the
// process ID $pid. Both are shell variables.
std::string format_process_test(const std::string& host);

// The nodes of one cluster that a host finds in the remote directory, also under other host names.
class RemoteNodes {
 public:
  RemoteNodes(std::string_view listing, std::string remote_directory, std::string host);

  // True if the host's own subdirectory has a node of another cluster.
  [[nodiscard]] bool has_other_cluster() const { return has_other_cluster_; }
  // Throws HostError if it has.
  void require_own_directory() const;

  // Returns the node under the host's own name, or else under a previous one, or null. Throws
  // HostError if several previous names have it.
  [[nodiscard]] const RemoteNode* find_node(NodeId node_id) const;

  [[nodiscard]] std::vector<RemoteNode> list_running_nodes(std::span<const NodeId> node_ids) const;

 private:
  std::string remote_directory_;
  std::string host_;
  std::vector<RemoteNode> nodes_;
  bool has_other_cluster_ = false;
};

}  // namespace neroli::cli
