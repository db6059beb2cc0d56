#pragma once

#include <future>
#include <memory>
#include <random>

#include "cluster/job_service.h"
#include "net/tcp_network.h"
#include "node/data_directory.h"
#include "node/deferred_record_store.h"
#include "node/memory_monitor.h"
#include "node/node_options.h"
#include "node/steal_meter.h"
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

  // Call this once, on the event thread, before get_job_service. If the job store is still being
  // opened, it runs the event loop until that has ended, and throws like the constructor.
  void start_protocols();
  // True if start_protocols has yet to wait for the job store.
  [[nodiscard]] bool is_opening_store() const { return store_open_result_.valid(); }

  // Rises while the node loads its store or catches up, and only then.
  [[nodiscard]] std::uint64_t get_start_progress() const {
    return record_store_.get_loaded_count() + job_service_->get_metrics().catch_up_record_count;
  }

  // See MemberService::hand_over_searches.
  void hand_over_searches(std::function<void()> completion);

  // True once the node has learned that a resize has removed it. That also stops the event loop.
  [[nodiscard]] bool is_removed() const { return is_removed_; }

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
  [[nodiscard]] DiskUsage get_disk_usage() const { return file_system_->get_usage(); }
  [[nodiscard]] JobService& get_job_service() const { return *job_service_; }
  [[nodiscard]] const Hello* find_hello(NodeId peer_id) const {
    return network_->find_hello(peer_id);
  }
  [[nodiscard]] const NetworkCounters& get_network_counters() const {
    return network_->get_counters();
  }

 private:
  void open_record_store();
  void schedule_disk_measurement();
  void measure_steal_time();

  boost::asio::io_context& io_context_;
  NodeOptions options_;
  // That of cluster.toml. Empty on a worker, and in a cluster that has no lasting files.
  std::filesystem::path config_directory_;
  DataDirectory data_directory_;
  std::mt19937_64 random_generator_;
  std::stop_source shutdown_source_;
  Environment environment_;
  std::unique_ptr<PeerHealth> peer_health_;
  std::unique_ptr<Clock> clock_;
  std::unique_ptr<TcpNetwork> network_;
  std::unique_ptr<FileSystem> file_system_;
  DeferredRecordStore record_store_;
  std::future<void> store_open_result_;  // Valid until the result has been read.
  ThreadPool compute_executor_;
  ThreadPool file_executor_;
  ThreadPool record_executor_;
  std::unique_ptr<JobService> job_service_;  // Null on a worker.
  std::unique_ptr<MemberService> worker_service_;
  std::unique_ptr<MemoryMonitor> memory_monitor_;
  bool is_removed_ = false;
  std::unique_ptr<Timer> disk_timer_;
  StealMeter steal_meter_;
  std::unique_ptr<Timer> steal_timer_;
};

}  // namespace neroli
