#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/unique_descriptor.h"
#include "cli/launch/node_launcher.h"

// Identifies the processes that `cluster up` has started. The number in a pid file is no proof: it
// can be reused, or belong to another PID namespace or machine.
namespace neroli::cli {

inline constexpr const char* kLaunchedNodeVariable = "NEROLI_LAUNCHED_NODE";

// Returns the NAME=VALUE in the environment of a node's process that identifies it without the pid
// file.
std::string format_node_environment_entry(const ClusterConfig& config, NodeId node_id);

// Returns true if this process has such an entry.
bool is_launched_node();

struct NodeProcess {
  NodeId node_id = 0;
  pid_t process_id = 0;        // In the PID namespace of /proc.
  bool is_orphan = false;      // Its pid file has been deleted.
  UniqueDescriptor directory;  // /proc/PID, which never refers to a later process with that ID.

  // Returns false if the process has ended, or this one may not signal it.
  [[nodiscard]] bool send_signal(int signal_number) const;
  [[nodiscard]] bool has_signal_handler(int signal_number) const;
  // Returns how often the threads with that name have left a core. It stands still while they hang.
  [[nodiscard]] std::uint64_t count_context_switches(std::string_view thread_name) const;
};

// Returns each visible `neroli node` whose descriptor 3 is the pid file of one of `node_ids`. If
// that file is deleted, the process must have the node's environment entry and this network
// namespace instead.
std::vector<NodeProcess> find_node_processes(const ManagedCluster& cluster,
                                             std::span<const NodeId> node_ids);

}  // namespace neroli::cli
