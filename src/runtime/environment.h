#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_accountant.h"
#include "runtime/file_system.h"

namespace neroli {

// The interfaces through which the protocols reach the outside. A node implements them with sockets
// and threads, and the simulator with a seeded event queue. Unless stated otherwise, every method
// is called, and every callback runs, on the node's one event thread, and no callback runs inside
// the call that registered it.

using NodeId = std::uint32_t;
using BootId = std::uint64_t;  // Random and nonzero; changes at every start of a node.
using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Destroying a Timer cancels its callback. The callback may destroy its own Timer.
class Timer {
 public:
  virtual ~Timer() = default;
};

class Clock {
 public:
  virtual ~Clock() = default;
  // Monotonic, and not comparable between nodes.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // The processor time that the calling thread has used, or always 0. Any thread may call it.
  [[nodiscard]] virtual Duration get_thread_time() const { return {}; }
  // For display only: it can jump.
  [[nodiscard]] virtual std::chrono::system_clock::time_point get_wall_time() const = 0;
  [[nodiscard]] virtual std::unique_ptr<Timer> start_timer(Duration delay,
                                                           std::function<void()> callback) = 0;
};

// kSearchData has the lowest priority: messages of the other channels overtake it.
enum class Channel : std::uint8_t {
  kGather,
  kMembership,
  kRecords,
  kScheduler,
  kHealth,
  kSearchControl,
  kSearchData,
};
inline constexpr std::size_t kChannelCount = 7;
inline constexpr std::size_t kMaxMessageSize = std::size_t{64} << 20;

class Roster;

// Authenticated messages between the nodes of one cluster. Messages from one node on one channel
// arrive in order and at most once. A message is lost only when its connection fails.
class Network {
 public:
  using MessageHandler = std::function<void(NodeId sender, std::string message)>;
  using ContactHandler = std::function<void(NodeId sender)>;
  using DisconnectHandler = std::function<void(NodeId peer)>;

  virtual ~Network() = default;
  // Connects on demand and never blocks. `receiver` may be this node.
  virtual void send_message(NodeId receiver, Channel channel, std::string message) = 0;
  // Opens the connection before its first message, if it is not open.
  virtual void connect_peer(NodeId peer) = 0;
  // Replaces the addresses. A machine that is not listed counts as refusing connections.
  virtual void set_roster(const Roster& roster) = 0;
  virtual void set_message_handler(Channel channel, MessageHandler handler) = 0;
  // Runs when a connection is refused, reset or timed out. A cut link can stay silent for long.
  virtual void add_disconnect_handler(DisconnectHandler handler) = 0;

  // Runs whenever bytes arrive from another node, even a part of a message.
  virtual void set_contact_handler(ContactHandler handler) = 0;
};

// Runs `work` on a background thread and then `completion` on the event thread. Work starts in
// submission order and must not throw. Neither runs after the node has stopped.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual void submit_work(std::function<void()> work, std::function<void()> completion) = 0;
  // The same for work of a few milliseconds, which may start beside longer work instead of after
  // it.
  virtual void submit_short_work(std::function<void()> work, std::function<void()> completion) {
    submit_work(std::move(work), std::move(completion));
  }
  // The same for work that may start beside that of other owners while none of `owner` runs.
  virtual void submit_owned_work(const void* /*owner*/, std::function<void()> work,
                                 std::function<void()> completion) {
    submit_work(std::move(work), std::move(completion));
  }
  [[nodiscard]] virtual std::size_t get_thread_count() const = 0;
  [[nodiscard]] virtual std::uint64_t get_completed_count() const = 0;
};

class Configuration;
class PeerHealth;

// What this node's searches report to monitoring. Only the event thread uses it.
struct SearchMetrics {
  std::uint64_t depth = 0;
  // Both are of the last round that had several members.
  std::uint32_t thread_speed = 0;
  TimePoint round_end_time;
  // Totals since the start.
  std::uint64_t expanded_position_count = 0;
  std::uint64_t spilled_bytes = 0;
  std::uint64_t recovery_count = 0;   // As a driver.
  std::uint64_t straggler_count = 0;  // As a driver.
};

struct Environment {
  NodeId node_id = 0;
  BootId boot_id = 0;
  // The membership protocol replaces both.
  std::shared_ptr<const Configuration> configuration;
  std::shared_ptr<const Roster> roster;
  bool may_bootstrap = true;             // False if the cluster is known to have started.
  std::uint32_t min_ready_epoch = 0;     // This node is ready in no earlier configuration.
  bool has_only_loopback_links = false;  // All nodes are on this machine.
  std::string worker_address;            // Empty on a node.
  std::string worker_directory_id;       // See Worker::directory_id.
  std::uint64_t memory_limit_bytes = 0;  // The limit on the resident memory of the whole process.
  // Grants the part of that limit which the process can allocate.
  MemoryAccountant memory_accountant = MemoryAccountant();
  // The workers for which the process has sockets. Absent: kMaxWorkerCount.
  std::optional<std::size_t> max_worker_count;
  std::stop_token shutdown_token;  // Tells background work that the node is stopping.
  SearchMetrics search_metrics;
  // Of the time in which this machine has recently been runnable, the part that its hypervisor has
  // withheld. The process keeps it current.
  std::uint32_t steal_percent = 0;
  std::function<std::uint64_t()> generate_random;
  // Optional. Runs when this node learns that the configuration omits it. The process must end.
  std::function<void()> on_removal;
  std::function<std::uint64_t()> get_peak_memory_bytes;  // Peak resident memory of the process.

  Clock* clock = nullptr;
  Network* network = nullptr;
  PeerHealth* peer_health = nullptr;
  Executor* compute_executor = nullptr;  // One thread per core.
  Executor* file_executor = nullptr;     // One thread, for position files.
  Executor* record_executor = nullptr;   // One thread, for the job store.
  FileSystem* file_system = nullptr;

  // Includes the nodes that do not vote. Node IDs can exceed it.
  [[nodiscard]] std::size_t get_node_count() const;
  [[nodiscard]] bool is_worker() const { return !worker_address.empty(); }
};

// Destroys `object` on a compute thread, because freeing much memory takes long.
template <typename Object>
void release_in_background(Environment& environment, Object object) {
  environment.compute_executor->submit_short_work(
      [owner = std::make_shared<Object>(std::move(object))]() mutable { owner = nullptr; }, [] {});
}

}  // namespace neroli
