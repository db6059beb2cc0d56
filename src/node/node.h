#pragma once

#include <memory>
#include <random>

#include "cluster/job_service.h"
#include "net/tcp_network.h"
#include "node/data_directory.h"
#include "node/memory_monitor.h"
#include "node/node_options.h"
#include "node/thread_pool.h"
#include "runtime/peer_health.h"

namespace neroli {

// Connects the protocols of one node or worker to real sockets, files and threads. One thread runs
// `io_context`, and it alone uses the node until `io_context` has stopped for good. Destroy the
// node after that, and before `io_context`.
class Node {
 public:
  // Throws InputError or StorageError.
  Node(boost::asio::io_context& io_context, NodeOptions options);
  ~Node();
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Call this once, on the event thread, before get_job_service.
  void start_protocols();

  // See MemberService::hand_over_searches.
  void hand_over_searches(std::function<void()> completion);

  // See TcpNetwork::set_secret.
  void set_secret(std::string_view secret) { network_->set_secret(secret); }

  [[nodiscard]] const NodeOptions& get_options() const { return options_; }
  [[nodiscard]] Clock& get_clock() const { return *clock_; }
  [[nodiscard]] MemoryAccountant get_memory_accountant() const {
    return environment_.memory_accountant;
  }
  [[nodiscard]] const SearchMetrics& get_search_metrics() const {
    return environment_.search_metrics;
  }
  [[nodiscard]] JobService& get_job_service() const { return *job_service_; }
  [[nodiscard]] const NetworkCounters& get_network_counters() const {
    return network_->get_counters();
  }

 private:
  NodeOptions options_;
  DataDirectory data_directory_;
  std::mt19937_64 random_generator_;
  std::stop_source shutdown_source_;
  Environment environment_;
  std::unique_ptr<PeerHealth> peer_health_;
  std::unique_ptr<Clock> clock_;
  std::unique_ptr<TcpNetwork> network_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<RecordStore> record_store_;
  ThreadPool compute_executor_;
  ThreadPool file_executor_;
  ThreadPool record_executor_;
  std::unique_ptr<JobService> job_service_;  // Null on a worker.
  std::unique_ptr<MemberService> worker_service_;
  std::unique_ptr<MemoryMonitor> memory_monitor_;
};

}  // namespace neroli
