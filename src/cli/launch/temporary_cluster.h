#pragma once

#include <cstddef>

#include "cli/node_resources.h"
#include "node/cluster_config.h"

namespace neroli::cli {

// Node processes on loopback that do not outlive this object or this process.
//
// A supervisor process owns the nodes and their directory. It kills the nodes and removes the
// directory when this process ends in any way, SIGKILL included. On SIGINT and SIGTERM this process
// waits for that cleanup. If the cluster loses its majority, this process exits with status 3.
class TemporaryCluster {
 public:
  // The nodes' ports accept connections as soon as this returns. Throws InputError.
  // Precondition: the process has one thread and no other TemporaryCluster.
  TemporaryCluster(std::size_t node_count, const NodeResources& resources);
  ~TemporaryCluster();
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

 private:
  ClusterConfig config_;
};

}  // namespace neroli::cli
