#pragma once

#include <memory>

#include "node/node_options.h"

namespace neroli {

// One node with its HTTP interface. It logs through spdlog's default logger.
class NodeServer {
 public:
  // Locks the data directory and binds both ports, so that clients can connect as soon as this
  // returns; their requests are served once the node runs. Throws InputError for an invalid option
  // or a data directory of another cluster or node, and std::runtime_error for a cause that can be
  // transient, such as a port or data directory that is in use.
  explicit NodeServer(NodeOptions options);
  // Joins the node's threads. Precondition: run_in_foreground is not running.
  ~NodeServer();
  NodeServer(const NodeServer&) = delete;
  NodeServer& operator=(const NodeServer&) = delete;

  // Runs the node on the calling thread until SIGTERM, SIGINT or request_stop. Call it once.
  // SIGHUP reloads the tokens, the secret and the certificate. Throws like the constructor if a
  // slow open of the job store fails.
  void run_in_foreground();

  // Thread-safe; returns at once.
  void request_stop();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// Runs a worker on the calling thread until SIGTERM or SIGINT. SIGHUP reloads the secret. Throws
// like NodeServer. Precondition: options.worker_address is set.
void run_worker_in_foreground(NodeOptions options);

}  // namespace neroli
