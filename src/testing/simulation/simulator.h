#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/environment.h"
#include "testing/simulation/disk.h"
#include "testing/simulation/network.h"
#include "testing/simulation/options.h"
#include "testing/simulation/process.h"

namespace neroli::simulation {

// A cluster on simulated time, network and disks. It runs on the calling thread, and equal options
// and calls give equal executions.
//
//   Simulator simulator({.seed = 7, .node_count = 5}, [](Environment& environment) {
//     return std::make_shared<MyNode>(environment);
//   });
//   simulator.get_software<MyNode>(0).submit_job();
//   simulator.crash_node(3);
//   ASSERT_TRUE(simulator.run_until([&] { return is_complete; }, 60s));
class Simulator {
 public:
  // Builds the software of one node at each of its starts. A crash destroys the returned object.
  using SoftwareFactory = std::function<std::shared_ptr<void>(Environment&)>;

  // Starts every node but the spare ones.
  Simulator(const SimulatorOptions& options, SoftwareFactory factory);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // Evaluates `predicate` first and after each event. Returns false at the timeout.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  void run_for(Duration duration);
  // Runs `action` outside every node's callbacks, where it may inject any fault.
  void schedule_action(Duration delay, std::function<void()> action);

  [[nodiscard]] Duration get_time() const { return context_.events.get_time(); }
  [[nodiscard]] std::uint64_t get_event_count() const;
  [[nodiscard]] std::size_t get_node_count() const { return processes_.size(); }
  // Returns the node whose callback is running, if any.
  [[nodiscard]] std::optional<NodeId> get_current_node() const { return context_.current_node; }
  Random& get_random() { return context_.random; }

  // A change of the durations applies to later events.
  SimulatorOptions& get_options() { return context_.options; }
  // Partitions, the message hook and the traffic counters.
  SimulatedNetwork& get_network() { return network_; }
  // Empty, old, full, faulty and corrupt disks. Job records are not on it: see RecordStore.
  Disk& get_disk(NodeId node_id) { return disks_.at(node_id); }

  // Returns true if the node has a process, paused or not.
  [[nodiscard]] bool is_running(NodeId node_id) const { return processes_.at(node_id) != nullptr; }
  [[nodiscard]] bool is_paused(NodeId node_id) const;
  // Precondition for both: is_running(node_id). `Software` is the type that the factory built.
  Environment& get_environment(NodeId node_id) { return get_process(node_id).get_environment(); }
  template <typename Software>
  Software& get_software(NodeId node_id) {
    return *static_cast<Software*>(get_process(node_id).get_software());
  }

  // Kills the process: peers see a reset, and files stay intact. Does nothing if it is not running.
  void crash_node(NodeId node_id);
  // Cuts the power: peers see silence, and the disk loses unsynced writes.
  void power_off_node(NodeId node_id);
  // Starts the node with a new boot ID. Does nothing if it is running.
  void start_node(NodeId node_id);
  // Makes the later starts of a node or worker begin with `configuration`, as its cluster.toml.
  // A process that learns of its removal ends.
  void set_configuration_file(NodeId node_id, ConfigurationPointer configuration) {
    context_.configuration_files[node_id] = std::move(configuration);
  }
  // Crashes the node if it is running, and starts it.
  void restart_node(NodeId node_id);

  // The following do nothing unless the node is running, and their effect ends with its process.
  // A paused node runs no callback and no work; its clock advances and its connections stay open.
  void pause_node(NodeId node_id);
  void resume_node(NodeId node_id);
  // Multiplies the duration of the node's work and the latency of its messages by `factor`.
  // A lower `factor` also shortens the work in progress.
  void slow_down_node(NodeId node_id, std::uint32_t factor);
  // Multiplies only the duration of the work that its compute threads start from now on.
  void slow_down_compute(NodeId node_id, std::uint32_t factor) {
    if (is_running(node_id)) get_process(node_id).set_compute_slowdown_factor(factor);
  }
  // Keeps one of the node's executors from starting work for `duration`.
  void block_executor(NodeId node_id, ExecutorKind kind, Duration duration) {
    get_process(node_id).block_executor(kind, duration);
  }

  // Moves the wall clock. A positive `offset` also moves the monotonic clock, which expires timers.
  void jump_clock(NodeId node_id, Duration offset);

 private:
  Process& get_process(NodeId node_id);
  void stop_node(NodeId node_id, bool is_powered_off);

  SimulationContext context_;
  SoftwareFactory factory_;
  std::vector<Disk> disks_;
  SimulatedNetwork network_;
  std::vector<std::shared_ptr<Process>> processes_;
};

}  // namespace neroli::simulation
