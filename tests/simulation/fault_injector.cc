#include "tests/simulation/fault_injector.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/probe.h"
#include "tests/simulation/parcel_loss.h"

namespace neroli::simulation {
namespace {

// The messages that a fault has delayed are still in flight for this long after its end.
constexpr Duration kRecoveryDelay = 1s;

bool loses_records(FaultKind kind) {
  return kind == FaultKind::kEmptyDisk || kind == FaultKind::kOldDisk ||
         kind == FaultKind::kRecordDamage;
}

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
      fault_end_times_(cluster.get_node_count()),
      slow_write_delays_(cluster.get_node_count()),
      link_delays_(cluster.get_node_count()) {
  if (scenario.fault_kinds.empty()) return;
  draw_next_trigger();
  if (scenario.fault_trigger == FaultTrigger::kAnyTime) schedule_timed_fault();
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
  std::set<NodeId> faulty_nodes = cluster_.stale_nodes;
  for (const auto& [fault_id, fault] : std::map(active_faults_)) {
    std::set<NodeId> combined_nodes = faulty_nodes;
    combined_nodes.insert(fault.nodes.begin(), fault.nodes.end());
    if (keeps_minority_faults &&
        combined_nodes.size() + cluster_.get_majority_size() <= cluster_.get_node_count()) {
      record_probe("fault.kept_until_jobs_end");
      faulty_nodes = std::move(combined_nodes);
    } else {
      end_fault(fault_id);
    }
  }
}

bool FaultInjector::has_active_fault(NodeId node_id) const {
  return fault_end_times_[node_id] == Duration::max();
}

void FaultInjector::schedule_timed_fault() {
  const Duration mean_gap = 2 * scenario_.workload_duration / scenario_.max_fault_count;
  simulator_.schedule_action(random_.draw_duration({}, 2 * mean_gap), [this] {
    if (!is_injecting_) return;
    const std::size_t max_node_id = cluster_.get_node_count() - 1;
    NodeId node_id = random_.draw_integer(0, max_node_id);
    if (simulator_.is_running(node_id) && random_.draw_boolean(0.3)) {
      node_id = cluster_.get_service(node_id).get_cluster_status().coordinator_id.value_or(node_id);
    }
    inject_fault(node_id, random_.draw_integer(0, max_node_id));
    schedule_timed_fault();
  });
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
    if (is_parcel_loss_due_ && remove_parcel(message.payload)) {
      is_parcel_loss_due_ = false;
      cluster_.has_lost_parcel = true;
    }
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
  if (trigger == FaultTrigger::kSearchMessage && message.channel != Channel::kSearchData) return;
  if (trigger == FaultTrigger::kSlowWrite &&
      (message.channel != Channel::kGather || message.receiver != 0 || message.sender == 0)) {
    return;
  }
  if (messages_until_fault_-- > 0) return;
  draw_next_trigger();
  NodeId node_id = message.sender;
  NodeId peer_id = message.receiver;
  if (random_.draw_boolean(trigger == FaultTrigger::kSlowWrite ? 0.1 : 0.5))
    std::swap(node_id, peer_id);
  simulator_.schedule_action(random_.draw_duration({}, scenario_.options.message_latency.max),
                             [=, this] { inject_fault(node_id, peer_id); });
}

void FaultInjector::inject_fault(NodeId node_id, NodeId peer_id) {
  if (!is_injecting_ || fault_count_ >= scenario_.max_fault_count) return;
  release_recovered_nodes();
  if (random_.draw_boolean(0.5)) {
    backups_[peer_id] = {simulator_.get_disk(peer_id).take_snapshot(), cluster_.stores[peer_id]};
  }
  const FaultKind kind = random_.draw_element(scenario_.fault_kinds);
  const std::vector<NodeId> nodes = draw_targets(kind, node_id, peer_id);
  const bool may_exceed_minority =
      (scenario_.allows_majority_faults || kind == FaultKind::kTotalPowerLoss) &&
      cluster_.stale_nodes.empty() && !loses_records(kind);
  if (nodes.empty() || (!may_exceed_minority && !is_minority_with(nodes))) return;

  const bool is_short = scenario_.fault_trigger == FaultTrigger::kSlowWrite && loses_records(kind);
  // A straggler is retired only after several rounds.
  const Duration min_duration = kind == FaultKind::kSlowLinks ? Duration(2s) : 100us;
  const Duration duration = draw_log_uniform(random_, min_duration, is_short ? 20ms : 30s);
  record_probe(get_fault_name(kind));
  spdlog::info("FAULT {}: {} on nodes [{}] for {}", next_fault_id_, get_fault_name(kind),
               fmt::join(nodes, " "), std::chrono::floor<std::chrono::milliseconds>(duration));
  std::function<void()> end_action;
  if (kind == FaultKind::kTotalPowerLoss) {
    end_action = cut_all_power();
  } else if (kind == FaultKind::kPartition) {
    end_action = cut_links(nodes, list_nodes_except(cluster_.get_node_count(), nodes));
  } else if (kind == FaultKind::kLinkCut) {
    end_action = cut_links({node_id}, {peer_id});
  } else if (kind == FaultKind::kConnectionReset) {
    simulator_.get_network().reset_connections(node_id, peer_id);
    end_action = [] {};
  } else {
    std::vector<std::function<void()>> end_actions;
    end_actions.reserve(nodes.size());
    for (const NodeId target_id : nodes) end_actions.push_back(start_node_fault(kind, target_id));
    end_action = [end_actions] {
      for (const auto& action : end_actions) action();
    };
  }
  affected_nodes_.insert(nodes.begin(), nodes.end());
  for (const NodeId target_id : nodes) fault_end_times_[target_id] = Duration::max();
  ++fault_count_;
  active_faults_[next_fault_id_] = {nodes, std::move(end_action)};
  schedule_fault_end(next_fault_id_++, duration);
}

// A node has at most one active fault. Returns no node if the fault cannot start.
std::vector<NodeId> FaultInjector::draw_targets(FaultKind kind, NodeId node_id, NodeId peer_id) {
  const std::size_t node_count = cluster_.get_node_count();
  std::vector<NodeId> nodes{node_id};
  if (kind == FaultKind::kLinkCut || kind == FaultKind::kConnectionReset) {
    if (node_id == peer_id || has_active_fault(node_id) || has_active_fault(peer_id)) return {};
    return {node_id, peer_id};
  }
  if (kind == FaultKind::kTotalPowerLoss || random_.draw_boolean(0.3)) {
    std::vector<NodeId> others = list_nodes_except(node_count, nodes);
    random_.shuffle_elements(others);
    const std::size_t minority_size = std::max<std::size_t>((node_count - 1) / 2, 1);
    if (kind != FaultKind::kTotalPowerLoss) {
      others.resize(std::min(random_.draw_integer(0, 2 * minority_size), minority_size - 1));
    }
    nodes.insert(nodes.end(), others.begin(), others.end());
  }
  std::erase_if(nodes, [this](NodeId target_id) { return has_active_fault(target_id); });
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
    case FaultKind::kParcelLoss:
      is_parcel_loss_due_ = true;
      return [] {};
    case FaultKind::kShardLoss:
      damage_all_copies(node_id);
      return [] {};
    case FaultKind::kRecordDamage:
      cluster_.stores[node_id].corrupt_record(random_.draw_bits());
      cluster_.stale_nodes.insert(node_id);
      // The node finds the damage when it reads the row, and at the latest when it starts.
      damaged_store_nodes_.insert(node_id);
      return [=, this] {
        simulator_.restart_node(node_id);
        damaged_store_nodes_.erase(node_id);
      };
    case FaultKind::kFileDamage:
      for (std::size_t count = draw_log_uniform(random_, 1, 20); count > 0; --count) {
        disk.damage_random_file(random_);
      }
      return [] {};
    case FaultKind::kFullDisk:
    case FaultKind::kFaultyDisk:
      disk.set_capacity(disk.get_used_bytes() + draw_log_uniform(random_, 1, 2000));
      disk.set_faulty(kind == FaultKind::kFaultyDisk);
      cluster_.have_all_disks_failed |= ++failed_disk_count_ == cluster_.get_node_count();
      return [this, &disk] {
        disk.set_capacity(Disk::kUnlimitedCapacity);
        disk.set_faulty(false);
        --failed_disk_count_;
      };
    case FaultKind::kFaultyRecordStore:
      cluster_.stores[node_id].set_faulty(true);
      return [=, this] { cluster_.stores[node_id].set_faulty(false); };
    default:
      break;
  }
  if (kind == FaultKind::kCrash || (loses_records(kind) && random_.draw_boolean(0.5))) {
    simulator_.crash_node(node_id);
  } else {
    simulator_.power_off_node(node_id);
  }
  if (kind == FaultKind::kEmptyDisk) replace_disk(node_id, {});
  if (kind == FaultKind::kOldDisk) replace_disk(node_id, backups_[node_id]);
  return [=, this] { simulator_.start_node(node_id); };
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

void FaultInjector::damage_all_copies(NodeId node_id) {
  for (const auto& [name, contents] : simulator_.get_disk(node_id).take_snapshot()) {
    if (random_.draw_boolean(0.7)) continue;
    for (NodeId holder_id = 0; holder_id < cluster_.get_node_count(); ++holder_id) {
      simulator_.get_disk(holder_id).zero_file(name);
    }
  }
}

void FaultInjector::replace_disk(NodeId node_id, const Backup& backup) {
  simulator_.get_disk(node_id).restore_snapshot(backup.files);
  cluster_.stores[node_id] = backup.records;
  cluster_.stores[node_id].set_faulty(false);
  cluster_.stale_nodes.insert(node_id);
}

// Every node without an active fault loses its power. Either they return one by one, or together
// and with the disks of a minority empty.
std::function<void()> FaultInjector::cut_all_power() {
  std::vector<NodeId> nodes = list_nodes_except(cluster_.get_node_count(), {});
  std::erase_if(nodes, [this](NodeId node_id) { return has_active_fault(node_id); });
  random_.shuffle_elements(nodes);
  for (const NodeId node_id : nodes) simulator_.power_off_node(node_id);
  for (const NodeId node_id : nodes) {
    if (random_.draw_boolean(0.5) || !is_minority_with({node_id})) break;
    spdlog::info("node {} loses its disk", node_id);
    affected_nodes_.insert(node_id);
    replace_disk(node_id, {});
  }
  return [this, nodes] {
    const Duration max_delay = cluster_.stale_nodes.empty() && is_injecting_ ? 5s : 0s;
    for (const NodeId node_id : nodes) {
      const Duration delay = random_.draw_duration({}, max_delay);
      const std::uint64_t fault_id = next_fault_id_++;
      fault_end_times_[node_id] = Duration::max();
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
  for (const NodeId node_id : fault.nodes) fault_end_times_[node_id] = simulator_.get_time();
  fault.end_fault();
}

bool FaultInjector::is_minority_with(const std::vector<NodeId>& nodes) const {
  const std::size_t new_count = std::ranges::count_if(
      nodes, [this](NodeId node_id) { return !affected_nodes_.contains(node_id); });
  return affected_nodes_.size() + new_count + cluster_.get_majority_size() <=
         cluster_.get_node_count();
}

void FaultInjector::release_recovered_nodes() {
  std::erase_if(cluster_.stale_nodes, [this](NodeId node_id) {
    return !damaged_store_nodes_.contains(node_id) && simulator_.is_running(node_id) &&
           cluster_.get_service(node_id).is_healthy();
  });
  // A catch-up takes time, and every node that is absent during a part of it counts.
  if (!cluster_.stale_nodes.empty()) return;
  std::erase_if(affected_nodes_, [this](NodeId node_id) {
    return fault_end_times_[node_id] <= simulator_.get_time() - kRecoveryDelay &&
           cluster_.get_service(node_id).is_healthy();
  });
}

}  // namespace neroli::simulation
