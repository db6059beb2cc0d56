#include "tests/simulation/fault_injector.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/probe.h"
#include "tests/simulation/routed_run_loss.h"

namespace neroli::simulation {
namespace {

// The times within which a node must notice a fault of its job store.
constexpr Duration kStoreDamageDetectionTimeout = 1s;
constexpr Duration kStoreHangDetectionTimeout = 5s;

std::vector<NodeId> list_nodes_except(std::size_t node_count, const std::vector<NodeId>& excluded) {
  std::vector<NodeId> nodes(node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  for (const NodeId node_id : excluded) std::erase(nodes, node_id);
  return nodes;
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, const Scenario& scenario)
    : cluster_(cluster),
      scenario_(scenario),
      simulator_(cluster.simulator),
      random_(simulator_.get_random()),
      budget_(cluster),
      slow_write_delays_(simulator_.get_node_count()),
      link_delays_(simulator_.get_node_count()) {
  if (scenario.fault_kinds.empty()) return;
  draw_next_trigger();
  if (scenario.fault_trigger == FaultTrigger::kAnyTime) schedule_timed_fault();
  if (scenario.fault_trigger == FaultTrigger::kAllHealthy) schedule_health_poll();
  if (scenario.fault_trigger == FaultTrigger::kSlowWrite) {
    for (Duration& delay : std::span(slow_write_delays_).subspan(1)) {
      if (random_.draw_boolean(0.7)) delay = random_.draw_duration(20ms, 250ms);
    }
  }
  simulator_.get_network().set_message_hook(
      [this](Message& message) { return intercept_message(message); });
}

void FaultInjector::stop_injection() {
  is_injecting_ = false;
  simulator_.get_network().set_message_hook(nullptr);
}

void FaultInjector::end_faults(bool keeps_minority_faults) {
  std::vector<NodeId> faulty_nodes;
  for (const auto& [fault_id, fault] : std::map(active_faults_)) {
    std::vector<NodeId> combined_nodes = faulty_nodes;
    combined_nodes.insert(combined_nodes.end(), fault.nodes.begin(), fault.nodes.end());
    if (keeps_minority_faults && budget_.permits_permanent_fault(combined_nodes)) {
      record_probe("fault.kept_until_jobs_end");
      faulty_nodes = std::move(combined_nodes);
    } else {
      end_fault(fault_id);
    }
  }
  omitted_nodes_ = budget_.needs_operator(faulty_nodes) ? faulty_nodes : std::vector<NodeId>{};
}

void FaultInjector::recover_without_faulty_nodes() {
  if (omitted_nodes_.empty()) return;
  for (const NodeId node_id : list_nodes_except(cluster_.get_node_count(), omitted_nodes_)) {
    if (!cluster_.is_responsive(node_id)) continue;
    cluster_.get_service(node_id).recover_without_nodes(
        {omitted_nodes_.begin(), omitted_nodes_.end()}, /*may_bootstrap=*/false);
  }
}

void FaultInjector::schedule_timed_fault() {
  const Duration mean_gap = 2 * scenario_.workload_duration / scenario_.max_fault_count;
  simulator_.schedule_action(random_.draw_duration({}, 2 * mean_gap), [this] {
    if (!is_injecting_) return;
    inject_fault_on_random_node();
    schedule_timed_fault();
  });
}

void FaultInjector::schedule_health_poll() {
  simulator_.schedule_action(random_.draw_duration(1ms, 20ms), [this] {
    if (!is_injecting_) return;
    schedule_health_poll();
    const auto is_healthy = [this](NodeId node_id) { return cluster_.is_healthy(node_id); };
    // The first faults do not wait, so that they can hit the first start of the cluster.
    if (!active_faults_.empty() ||
        (fault_count_ > 0 &&
         !std::ranges::all_of(list_nodes_except(cluster_.get_node_count(), {}), is_healthy))) {
      return;
    }
    inject_fault_on_random_node();
    for (std::size_t count = random_.draw_integer(0, 3); count > 0; --count) {
      simulator_.schedule_action(draw_log_uniform(random_, 100us, 4s),
                                 [this] { inject_fault_on_random_node(); });
    }
  });
}

void FaultInjector::inject_fault_on_random_node() {
  const std::size_t max_node_id = cluster_.get_node_count() - 1;
  NodeId node_id = random_.draw_integer(0, max_node_id);
  if (simulator_.is_running(node_id) && random_.draw_boolean(0.3)) {
    node_id = cluster_.get_service(node_id).get_cluster_status().coordinator_id.value_or(node_id);
  }
  inject_fault(node_id, random_.draw_integer(0, max_node_id));
}

MessageAction FaultInjector::intercept_message(Message& message) {
  count_message(message);
  MessageAction action;
  if (message.sender == 0) action.extra_delay = slow_write_delays_[message.receiver];
  if (message.sender != message.receiver) {
    action.extra_delay += std::max(link_delays_[message.sender], link_delays_[message.receiver]);
  }
  if (message.channel == Channel::kSearchData) {
    action.copy_count = std::exchange(next_frame_copy_count_, std::nullopt).value_or(1);
    is_routed_run_loss_due_ = is_routed_run_loss_due_ && !remove_routed_run(message.payload);
  }
  return action;
}

void FaultInjector::draw_next_trigger() {
  if (scenario_.fault_trigger == FaultTrigger::kSlowWrite) {
    messages_until_fault_ = random_.draw_integer(0, 8);
    return;
  }
  messages_until_fault_ = draw_log_uniform(random_, 1, 100 * cluster_.get_node_count());
  messages_until_fault_ += random_.draw_integer(0, 5 * cluster_.get_node_count());
}

// Most simulated time is idle. Counting messages puts the faults inside the protocols' steps.
void FaultInjector::count_message(const Message& message) {
  const FaultTrigger trigger = scenario_.fault_trigger;
  if (trigger == FaultTrigger::kAllHealthy) return;
  if (trigger == FaultTrigger::kSearchMessage && message.channel != Channel::kSearchData) return;
  if (trigger == FaultTrigger::kSlowWrite &&
      (message.channel != Channel::kGather || message.receiver != 0 || message.sender == 0)) {
    return;
  }
  if (messages_until_fault_-- > 0) return;
  draw_next_trigger();
  // WorkerFaults injects the faults of workers.
  NodeId node_id = message.sender % cluster_.get_node_count();
  NodeId peer_id = message.receiver % cluster_.get_node_count();
  if (random_.draw_boolean(trigger == FaultTrigger::kSlowWrite ? 0.1 : 0.5))
    std::swap(node_id, peer_id);
  simulator_.schedule_action(random_.draw_duration({}, scenario_.options.message_latency.max),
                             [=, this] { inject_fault(node_id, peer_id); });
}

void FaultInjector::inject_fault(NodeId node_id, NodeId peer_id) {
  if (!is_injecting_ || fault_count_ >= scenario_.max_fault_count) return;
  budget_.release_recovered_nodes();
  if (random_.draw_boolean(0.5)) save_backup(peer_id);
  const FaultKind kind = random_.draw_element(scenario_.fault_kinds);
  const std::vector<NodeId> nodes = draw_targets(kind, node_id, peer_id);
  const bool has_record_loss = loses_records(kind);
  const bool may_affect_majority =
      scenario_.allows_majority_faults || kind == FaultKind::kTotalPowerLoss;
  if (nodes.empty() || !budget_.permits_fault(nodes, has_record_loss, may_affect_majority)) return;

  const Duration duration = draw_fault_duration(kind);
  record_probe(get_fault_name(kind));
  spdlog::info("FAULT {}: {} on nodes [{}] for {}", next_fault_id_, get_fault_name(kind),
               fmt::join(nodes, " "), std::chrono::floor<std::chrono::milliseconds>(duration));
  budget_.record_fault_start(nodes, has_record_loss);
  ++fault_count_;
  active_faults_[next_fault_id_] = {nodes, start_fault(kind, nodes)};
  if (kind == FaultKind::kHungRecordStore || kind == FaultKind::kUnreadableRecordStore) {
    schedule_detection_check(next_fault_id_);
  }
  schedule_fault_end(next_fault_id_++, duration);
}

void FaultInjector::schedule_detection_check(std::uint64_t fault_id) {
  simulator_.schedule_action(kStoreHangDetectionTimeout, [this, fault_id] {
    if (!active_faults_.contains(fault_id)) return;
    for (const NodeId node_id : active_faults_[fault_id].nodes) {
      cluster_.expect_true(!cluster_.is_healthy(node_id),
                           "health: node {} cannot use its job store, but is healthy", node_id);
    }
  });
}

Duration FaultInjector::draw_fault_duration(FaultKind kind) {
  if (kind == FaultKind::kCorruptRecordStore || kind == FaultKind::kRecordStoreRollback) {
    return kStoreDamageDetectionTimeout;
  }
  // A straggler is retired only after several rounds.
  if (kind == FaultKind::kSlowLinks) return draw_log_uniform(random_, 2s, 30s);
  const FaultTrigger trigger = scenario_.fault_trigger;
  if (trigger == FaultTrigger::kAllHealthy) {
    return loses_records(kind) || kind == FaultKind::kTotalPowerLoss
               ? draw_log_uniform(random_, 1ms, 4s)
               : random_.draw_duration(100ms, 10s);
  }
  const bool is_short = trigger == FaultTrigger::kSlowWrite && loses_records(kind);
  return draw_log_uniform(random_, 100us, is_short ? 20ms : 30s);
}

std::function<void()> FaultInjector::start_fault(FaultKind kind, const std::vector<NodeId>& nodes) {
  if (kind == FaultKind::kTotalPowerLoss) return cut_all_power(nodes);
  if (kind == FaultKind::kPartition) {
    return cut_links(nodes, list_nodes_except(cluster_.get_node_count(), nodes));
  }
  if (kind == FaultKind::kLinkCut) return cut_links({nodes[0]}, {nodes[1]});
  if (kind == FaultKind::kConnectionReset) {
    simulator_.get_network().reset_connections(nodes[0], nodes[1]);
    return [] {};
  }
  std::vector<std::function<void()>> end_actions;
  end_actions.reserve(nodes.size());
  for (const NodeId node_id : nodes) end_actions.push_back(start_node_fault(kind, node_id));
  return [end_actions] {
    for (const auto& action : end_actions) action();
  };
}

// A node has at most one active fault. Returns no node if the fault cannot start.
std::vector<NodeId> FaultInjector::draw_targets(FaultKind kind, NodeId node_id, NodeId peer_id) {
  const std::size_t node_count = cluster_.get_node_count();
  std::vector<NodeId> nodes{node_id};
  if (kind == FaultKind::kLinkCut || kind == FaultKind::kConnectionReset) {
    if (node_id == peer_id || budget_.has_active_fault(node_id) ||
        budget_.has_active_fault(peer_id))
      return {};
    return {node_id, peer_id};
  }
  const std::size_t minority_size = std::max<std::size_t>((node_count - 1) / 2, 1);
  if (kind == FaultKind::kTotalPowerLoss) return list_nodes_by_record_count();
  if (scenario_.fault_trigger == FaultTrigger::kAllHealthy && random_.draw_boolean(0.7)) {
    nodes = list_nodes_by_record_count();
    nodes.resize(std::min(nodes.size(), random_.draw_boolean(0.8) ? minority_size : 1));
  } else if (random_.draw_boolean(0.3)) {
    std::vector<NodeId> others = list_nodes_except(node_count, nodes);
    random_.shuffle_elements(others);
    others.resize(std::min(random_.draw_integer(0, 2 * minority_size), minority_size - 1));
    nodes.insert(nodes.end(), others.begin(), others.end());
  }
  std::erase_if(nodes, [this](NodeId target_id) { return budget_.has_active_fault(target_id); });
  return nodes;
}

// Returns the nodes without an active fault, in descending order and with random ties. Faults on
// the first ones endanger the records that only a bare majority holds.
std::vector<NodeId> FaultInjector::list_nodes_by_record_count() {
  std::vector<NodeId> nodes = list_nodes_except(cluster_.get_node_count(), {});
  std::erase_if(nodes, [this](NodeId node_id) { return budget_.has_active_fault(node_id); });
  random_.shuffle_elements(nodes);
  std::ranges::stable_sort(nodes, std::greater{}, [this](NodeId node_id) {
    return cluster_.get_service(node_id).get_metrics().record_count;
  });
  return nodes;
}

std::function<void()> FaultInjector::start_node_fault(FaultKind kind, NodeId node_id) {
  Disk& disk = simulator_.get_disk(node_id);
  switch (kind) {
    case FaultKind::kPause:
      simulator_.pause_node(node_id);
      return [=, this] { simulator_.resume_node(node_id); };
    case FaultKind::kSlowNode:
      simulator_.slow_down_node(node_id, draw_log_uniform(random_, 2, 100));
      return [=, this] { simulator_.slow_down_node(node_id, 1); };
    case FaultKind::kSlowLinks:
      link_delays_[node_id] = draw_log_uniform(random_, 20ms, 200ms);
      return [=, this] { link_delays_[node_id] = {}; };
    case FaultKind::kClockJump:
      simulator_.jump_clock(
          node_id, draw_log_uniform(random_, 10ms, 100h) * (random_.draw_boolean(0.5) ? 1 : -1));
      return [] {};
    case FaultKind::kFrameLoss:
      next_frame_copy_count_ = random_.draw_boolean(0.5) ? 0 : 2;
      return [] {};
    case FaultKind::kRoutedRunLoss:
      is_routed_run_loss_due_ = true;
      return [] {};
    case FaultKind::kLogLoss:
      zero_log_files(node_id);
      return [] {};
    case FaultKind::kFileDamage:
      for (std::size_t count = draw_log_uniform(random_, 1, 20); count > 0; --count) {
        disk.damage_random_file(random_);
      }
      return [] {};
    case FaultKind::kFullDisk:
    case FaultKind::kFaultyDisk:
      disk.set_capacity(disk.get_used_bytes() + draw_log_uniform(random_, 1, 2000));
      disk.set_faulty(kind == FaultKind::kFaultyDisk);
      if (++failed_disk_count_ == cluster_.get_node_count()) {
        cluster_.total_disk_failure_time = Duration::max();
      }
      return [this, &disk] {
        disk.set_capacity(Disk::kUnlimitedCapacity);
        disk.set_faulty(false);
        if (failed_disk_count_-- == cluster_.get_node_count()) {
          cluster_.total_disk_failure_time = simulator_.get_time();
        }
      };
    case FaultKind::kRecordDamage:
    case FaultKind::kFaultyRecordStore:
    case FaultKind::kHungRecordStore:
    case FaultKind::kUnreadableRecordStore:
    case FaultKind::kCorruptRecordStore:
    case FaultKind::kRecordStoreRollback:
      return start_store_fault(kind, node_id);
    default:
      break;
  }
  stop_node(node_id, kind == FaultKind::kPowerOff ||
                         (kind != FaultKind::kCrash && random_.draw_boolean(0.5)));
  if (kind == FaultKind::kEmptyDisk) replace_disk(node_id, {});
  if (kind == FaultKind::kOldDisk) replace_disk(node_id, backups_[node_id]);
  return [=, this] { simulator_.start_node(node_id); };
}

std::function<void()> FaultInjector::start_store_fault(FaultKind kind, NodeId node_id) {
  MemoryRecordStore& store = cluster_.stores[node_id];
  switch (kind) {
    case FaultKind::kRecordDamage:
      store.corrupt_record(random_.draw_bits());
      // The node finds the damage when it reads the row, and at the latest when it starts.
      return [=, this] { simulator_.restart_node(node_id); };
    case FaultKind::kFaultyRecordStore:
      store.set_faulty(true);
      return [&store] { store.set_faulty(false); };
    case FaultKind::kHungRecordStore:
      cluster_.record_executors[node_id]->suspend_work();
      return [=, this] { cluster_.record_executors[node_id]->resume_work(); };
    case FaultKind::kUnreadableRecordStore:
      store.set_unreadable(true);
      return [&store] { store.set_unreadable(false); };
    case FaultKind::kCorruptRecordStore:
      store.corrupt_store();
      return [] {};
    default:
      store.overwrite_files(backups_[node_id].records);
      return [] {};
  }
}

std::function<void()> FaultInjector::cut_links(const std::vector<NodeId>& side,
                                               const std::vector<NodeId>& other_side) {
  const LinkState state = random_.draw_boolean(0.6) ? LinkState::kSilent : LinkState::kReset;
  const bool cuts_outgoing = random_.draw_boolean(0.75);
  const bool cuts_incoming = !cuts_outgoing || random_.draw_boolean(0.67);
  // A partial partition leaves some links between the sides intact.
  const double cut_probability = other_side.size() > 1 && random_.draw_boolean(0.25) ? 0.6 : 1.0;
  spdlog::info("is_silent={} cuts_outgoing={} cuts_incoming={} cut_probability={}",
               state == LinkState::kSilent, cuts_outgoing, cuts_incoming, cut_probability);
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId member_id : side) {
    for (const NodeId other_id : other_side) {
      if (!random_.draw_boolean(cut_probability)) continue;
      if (cuts_outgoing) links.emplace_back(member_id, other_id);
      if (cuts_incoming) links.emplace_back(other_id, member_id);
    }
  }
  SimulatedNetwork& network = simulator_.get_network();
  for (const auto& [sender, receiver] : links) network.set_link_state(sender, receiver, state);
  return [&network, links] {
    for (const auto& [sender, receiver] : links) {
      network.set_link_state(sender, receiver, LinkState::kUp);
    }
  };
}

void FaultInjector::zero_log_files(NodeId node_id) {
  for (const auto& [name, contents] : simulator_.get_disk(node_id).take_snapshot()) {
    if (random_.draw_boolean(0.7)) continue;
    for (NodeId holder_id = 0; holder_id < cluster_.get_node_count(); ++holder_id) {
      simulator_.get_disk(holder_id).zero_file(name);
    }
  }
}

// A copy of a store includes its active fault, so only a node without one is copied.
void FaultInjector::save_backup(NodeId node_id) {
  if (budget_.has_active_fault(node_id)) return;
  backups_[node_id] = {simulator_.get_disk(node_id).take_snapshot(), cluster_.stores[node_id]};
}

void FaultInjector::replace_disk(NodeId node_id, const Backup& backup) {
  simulator_.get_disk(node_id).restore_snapshot(backup.files);
  cluster_.stores[node_id] = backup.records;
}

void FaultInjector::stop_node(NodeId node_id, bool is_rebooted) {
  if (!is_rebooted) return simulator_.crash_node(node_id);
  simulator_.power_off_node(node_id);
  cluster_.stores[node_id].erase_note();
  budget_.record_reboot(node_id);
}

// Precondition: all nodes are stopped. Release 0.3.0 has no claim records, and its store without a
// job record counts as a lost disk.
void FaultInjector::prepare_upgrade() {
  if (!cluster_.stale_nodes.empty() ||
      !std::ranges::all_of(cluster_.stores, &MemoryRecordStore::has_job_records)) {
    return;
  }
  record_probe("fault.upgrade");
  spdlog::info("all stores get the format of release 0.3.0");
  for (MemoryRecordStore& store : cluster_.stores) store.erase_replica_state();
  for (auto& [node_id, backup] : backups_) backup.records.erase_replica_state();
}

// All hosts reboot, or only the processes crash. The first nodes lose or roll back their disks.
// Some nodes return at once, and the others up to 10 s later.
std::function<void()> FaultInjector::cut_all_power(const std::vector<NodeId>& nodes) {
  const bool is_rebooted = random_.draw_boolean(0.6);
  for (const NodeId node_id : nodes) stop_node(node_id, is_rebooted);
  if (is_rebooted && nodes.size() == cluster_.get_node_count() && random_.draw_boolean(0.3))
    prepare_upgrade();
  for (const NodeId node_id : nodes) {
    if (random_.draw_boolean(0.4) ||
        !budget_.permits_fault({node_id}, /*has_record_loss=*/true, /*may_affect_majority=*/true)) {
      break;
    }
    const bool is_rolled_back = random_.draw_boolean(0.5);
    spdlog::info("node {} loses its disk: is_rolled_back={}", node_id, is_rolled_back);
    budget_.record_fault_start({node_id}, /*has_record_loss=*/true);
    replace_disk(node_id, is_rolled_back ? backups_[node_id] : Backup{});
  }
  return [this, nodes] {
    for (const NodeId node_id : nodes) {
      const bool is_late = is_injecting_ && random_.draw_boolean(0.4);
      const Duration delay = random_.draw_duration({}, is_late ? 10s : 0s);
      const std::uint64_t fault_id = next_fault_id_++;
      budget_.record_fault_start({node_id}, /*has_record_loss=*/false);
      active_faults_[fault_id] = {{node_id}, [=, this] { simulator_.start_node(node_id); }};
      if (delay == Duration{}) {
        end_fault(fault_id);
      } else {
        schedule_fault_end(fault_id, delay);
      }
    }
  };
}

void FaultInjector::schedule_fault_end(std::uint64_t fault_id, Duration delay) {
  simulator_.schedule_action(delay, [this, fault_id] {
    if (is_injecting_) end_fault(fault_id);
  });
}

void FaultInjector::end_fault(std::uint64_t fault_id) {
  const ActiveFault fault = std::move(active_faults_.extract(fault_id).mapped());
  spdlog::info("FAULT {} ends on nodes [{}]", fault_id, fmt::join(fault.nodes, " "));
  budget_.record_fault_end(fault.nodes);
  fault.end_fault();
}

}  // namespace neroli::simulation
