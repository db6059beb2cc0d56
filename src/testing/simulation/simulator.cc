#include "testing/simulation/simulator.h"

#include <utility>

#include "base/check.h"

namespace neroli::simulation {

Simulator::Simulator(const SimulatorOptions& options, SoftwareFactory factory)
    : context_(options),
      factory_(std::move(factory)),
      disks_(options.node_count),
      network_(context_),
      processes_(options.node_count) {
  for (NodeId node_id = 0; node_id < options.node_count; ++node_id) {
    const bool is_worker = node_id >= options.node_count - options.worker_count;
    if (is_worker || context_.initial_configuration->contains(node_id)) start_node(node_id);
  }
}

Simulator::~Simulator() {
  for (NodeId node_id = 0; node_id < processes_.size(); ++node_id) stop_node(node_id, true);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = get_time() + timeout;
  while (!predicate()) {
    if (!context_.events.run_next_event(deadline)) return predicate();
  }
  return true;
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Simulator::schedule_action(Duration delay, std::function<void()> action) {
  context_.events.schedule_event(delay, std::move(action));
}

std::uint64_t Simulator::get_event_count() const {
  return context_.events.get_executed_event_count();
}

bool Simulator::is_paused(NodeId node_id) const {
  return is_running(node_id) && processes_[node_id]->is_paused();
}

void Simulator::crash_node(NodeId node_id) { stop_node(node_id, false); }

void Simulator::power_off_node(NodeId node_id) {
  stop_node(node_id, true);
  disks_[node_id].lose_unsynced_writes(context_.random);
}

void Simulator::start_node(NodeId node_id) {
  if (is_running(node_id)) return;
  const auto process = std::make_shared<Process>(context_, network_, disks_[node_id], node_id);
  processes_[node_id] = process;
  network_.attach_process(node_id, process);
  process->get_environment().on_removal = [this, node_id, weak_process = std::weak_ptr(process)] {
    schedule_action({}, [this, node_id, weak_process] {
      if (weak_process.lock() == processes_[node_id]) crash_node(node_id);
    });
  };
  process->set_software(factory_(process->get_environment()));
}

void Simulator::restart_node(NodeId node_id) {
  crash_node(node_id);
  start_node(node_id);
}

void Simulator::pause_node(NodeId node_id) {
  if (is_running(node_id)) processes_[node_id]->pause_process();
}

void Simulator::resume_node(NodeId node_id) {
  if (!is_paused(node_id)) return;
  network_.retry_stalled_connections();
  processes_[node_id]->resume_process();
}

void Simulator::slow_down_node(NodeId node_id, std::uint32_t factor) {
  if (is_running(node_id)) processes_[node_id]->set_slowdown_factor(factor);
}

void Simulator::jump_clock(NodeId node_id, Duration offset) {
  if (is_running(node_id)) processes_[node_id]->jump_clock(offset);
}

Process& Simulator::get_process(NodeId node_id) {
  CHECK(is_running(node_id), "node_id={} is not running", node_id);
  return *processes_[node_id];
}

void Simulator::stop_node(NodeId node_id, bool is_powered_off) {
  if (!is_running(node_id)) return;
  disks_[node_id].unmount_file_systems();
  network_.detach_process(node_id, is_powered_off);
  std::exchange(processes_[node_id], nullptr)->stop_process();
}

}  // namespace neroli::simulation
