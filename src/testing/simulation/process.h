#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/configuration.h"
#include "runtime/peer_health.h"
#include "testing/simulation/disk.h"
#include "testing/simulation/event_queue.h"
#include "testing/simulation/options.h"

namespace neroli::simulation {

class SimulatedNetwork;

// The state that all parts of one simulation share.
struct SimulationContext {
  explicit SimulationContext(const SimulatorOptions& simulator_options)
      : options(simulator_options), random(simulator_options.seed) {}

  SimulatorOptions options;
  ConfigurationPointer initial_configuration = create_initial_configuration(
      options.node_count - options.worker_count - options.spare_node_count,
      options.nodes_per_machine);
  std::map<NodeId, ConfigurationPointer> configuration_files;  // By default the initial one.
  Random random;
  EventQueue events;
  std::optional<NodeId> current_node;  // The node whose callback is running.
};

enum class ExecutorKind : std::uint8_t { kCompute, kFile, kRecord };

// One boot of a node: the Environment that its software runs on.
class Process final : public Clock, public Network, public std::enable_shared_from_this<Process> {
 public:
  Process(SimulationContext& context, SimulatedNetwork& network, Disk& disk, NodeId node_id);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() override;

  Environment& get_environment() { return environment_; }
  void set_software(std::shared_ptr<void> software) { software_ = std::move(software); }
  [[nodiscard]] void* get_software() const { return software_.get(); }

  // Discards every pending callback and destroys the software.
  // Precondition: no callback of this process is running.
  void stop_process();
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  void pause_process() { is_paused_ = true; }
  void resume_process();
  void block_executor(ExecutorKind kind, Duration duration);
  void jump_clock(Duration offset);
  void set_slowdown_factor(std::uint32_t factor);
  void set_compute_slowdown_factor(std::uint32_t factor) { compute_slowdown_factor_ = factor; }
  [[nodiscard]] std::uint32_t get_slowdown_factor() const { return slowdown_factor_; }

  // Runs `callback` now, or in order once the event thread is free and not paused.
  void dispatch_input(std::function<void()> callback);
  void deliver_message(NodeId sender, Channel channel, std::string message);
  void run_disconnect_handlers(NodeId peer);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] Duration get_thread_time() const override { return event_thread_time_; }
  [[nodiscard]] std::chrono::system_clock::time_point get_wall_time() const override;
  [[nodiscard]] std::unique_ptr<Timer> start_timer(Duration delay,
                                                   std::function<void()> callback) override;

  void send_message(NodeId receiver, Channel channel, std::string message) override;
  void set_roster(const Roster& /*roster*/) override {}
  void connect_peer(NodeId peer) override;
  void set_message_handler(Channel channel, MessageHandler handler) override;
  void add_disconnect_handler(DisconnectHandler handler) override;
  void set_contact_handler(ContactHandler handler) override {
    contact_handler_ = std::move(handler);
  }

 private:
  class TaskTimer;
  class ThreadPool;
  using TaskId = std::uint64_t;

  struct Task {
    TimePoint deadline;
    std::function<void()> callback;
    std::uint32_t slowdown_factor = 1;  // By which the task's delay is multiplied.
  };

  TaskId schedule_task(Duration delay, std::function<void()> callback);
  // `delay` includes `factor`, and shrinks with the slowdown factor of the process.
  void schedule_work_task(Duration delay, std::uint32_t factor, std::function<void()> callback);
  void shorten_slowed_task(TaskId task_id, Task& task);
  void schedule_wakeup(TaskId task_id, Duration delay);
  void run_task(TaskId task_id);
  [[nodiscard]] bool is_blocked() const;
  void schedule_deferred_callbacks();
  void run_deferred_callbacks();
  void run_callback(const std::function<void()>& callback);
  void check_event_thread(const char* method_name) const;

  SimulationContext& context_;
  SimulatedNetwork& network_;
  const Disk& disk_;
  Random random_;
  Environment environment_;
  std::unique_ptr<FileSystem> file_system_;
  std::vector<std::unique_ptr<ThreadPool>> thread_pools_;
  std::array<MessageHandler, kChannelCount> message_handlers_;
  std::vector<DisconnectHandler> disconnect_handlers_;
  ContactHandler contact_handler_;
  std::map<TaskId, Task> tasks_;
  TaskId next_task_id_ = 0;
  std::deque<std::function<void()>> deferred_inputs_;
  std::deque<TaskId> deferred_tasks_;
  Duration monotonic_offset_;
  Duration wall_offset_{};
  std::uint32_t slowdown_factor_ = 1;
  std::uint32_t compute_slowdown_factor_ = 1;
  Duration event_thread_time_{};
  Duration busy_end_time_{};  // Of the event thread.
  bool has_deferred_wakeup_ = false;
  bool is_paused_ = false;
  bool is_stopped_ = false;
  bool is_in_background_work_ = false;
  std::unique_ptr<PeerHealth> peer_health_;
  std::shared_ptr<void> software_;
};

}  // namespace neroli::simulation
