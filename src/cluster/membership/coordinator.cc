#include "cluster/membership/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/probe.h"
#include "runtime/peer_health.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

// A node is dead if it has answered neither a heartbeat within this time, plus
// PeerHealth::get_extra_timeout(), nor any later one.
constexpr Duration kHeartbeatTimeout = milliseconds(1800);
// A round that ends this much too late shows that this node was paused, and nothing about others.
constexpr Duration kMaxTimerDelay = milliseconds(300);
// A process that was taken for dead and answers again can have links that refuse only some routes.
// For this long, only kHeartbeatTimeout shows its death, or each heartbeat would cause the next.
constexpr Duration kFlappingPeriod = std::chrono::seconds(30);
constexpr Duration kWorkerRemovalTimeout = std::chrono::seconds(5);
constexpr Duration kMinMeshHeartbeatGap = milliseconds(3);
constexpr Duration kMinGridHeartbeatGap = milliseconds(100);

}  // namespace

Coordinator::Coordinator(Environment& environment, Gatherer& gatherer, Ballot ballot,
                         std::uint64_t roster_id, const std::vector<NodeState>& initial_states,
                         Listener listener)
    : environment_(environment),
      gatherer_(gatherer),
      ballot_(ballot),
      listener_(std::move(listener)),
      workers_(environment.roster->get_workers()),
      roster_id_(roster_id) {
  for (const NodeId id : environment.roster->list_ids()) {
    observations_[id].state = initial_states[environment.roster->find_position(id).value()];
    contacts_[id].time = environment.clock->get_time();
  }
}

void Coordinator::handle_configuration_change() {
  const Configuration& configuration = *environment_.configuration;
  const auto is_removed = [&](const auto& entry) {
    return entry.first < configuration.get_next_node_id() && !configuration.contains(entry.first);
  };
  std::erase_if(observations_, is_removed);
  std::erase_if(contacts_, is_removed);
  std::erase_if(memory_limits_, is_removed);
  for (const NodeId id : configuration.get_node_ids()) {
    observations_.try_emplace(id, Observation{.sequence = sequence_});
    contacts_.try_emplace(id, Contact{.time = environment_.clock->get_time()});
  }
  capacities_.resize(configuration.get_next_node_id());
  request_heartbeat();
}

void Coordinator::add_worker(const Worker& worker) {
  if (observations_.contains(worker.id) || worker.address.empty()) return;
  // A restarted worker replaces its predecessor, and any other one fills the first vacancy.
  auto entry = std::ranges::find(workers_, worker.address, &Worker::address);
  if (entry != workers_.end()) {
    remove_worker(*entry);
  } else {
    entry = std::ranges::find(workers_, Worker{});
  }
  const std::size_t max_count = environment_.max_worker_count.value_or(kMaxWorkerCount);
  if (entry == workers_.end() && workers_.size() >= max_count) return;
  (entry == workers_.end() ? workers_.emplace_back() : *entry) = worker;
  spdlog::info("worker {} joins from {}", worker.id, worker.address);
  if (workers_.size() >= max_count && std::ranges::count(workers_, Worker{}) == 0) {
    spdlog::warn("this node admits no more workers than {}; its limit on open files bounds that",
                 max_count);
  }
  observations_[worker.id].sequence = sequence_;
  contacts_[worker.id].time = environment_.clock->get_time();
  request_heartbeat();
}

void Coordinator::remove_worker(Worker& worker) {
  record_probe("membership_worker_removed");
  observations_.erase(worker.id);
  contacts_.erase(worker.id);
  worker = {};
}

void Coordinator::remove_silent_workers() {
  const TimePoint now = environment_.clock->get_time();
  const Duration timeout = kWorkerRemovalTimeout + environment_.peer_health->get_extra_timeout();
  for (Worker& worker : workers_) {
    if (worker == Worker{} || now - contacts_.at(worker.id).time < timeout) continue;
    spdlog::info("worker {} at {} has left", worker.id, worker.address);
    remove_worker(worker);
  }
  // A few vacancies stay, so that the other workers keep their neighbors.
  if (8 * std::ranges::count(workers_, Worker{}) > std::ssize(workers_))
    std::erase(workers_, Worker{});
}

bool Coordinator::is_process_ready(NodeId node, BootId boot_id) const {
  const auto found = observations_.find(node);
  return found != observations_.end() && found->second.state == NodeState::kReady &&
         found->second.boot_id == boot_id;
}

void Coordinator::request_heartbeat() {
  // Until the first round ends, the states are too incomplete to publish early.
  if (sequence_ > 0 && !has_finished_round_) return;
  const bool is_mesh = get_grid_column_count(observations_.size()) == observations_.size();
  const Duration gap = is_mesh ? kMinMeshHeartbeatGap : kMinGridHeartbeatGap;
  schedule_heartbeat(std::max(last_heartbeat_time_ + gap, environment_.clock->get_time()));
}

void Coordinator::schedule_heartbeat(TimePoint time) {
  if (time >= next_heartbeat_time_) return;
  next_heartbeat_time_ = time;
  Clock& clock = *environment_.clock;
  heartbeat_timer_ = clock.start_timer(std::max(time - clock.get_time(), Duration::zero()),
                                       [this] { send_heartbeat(); });
}

wire::MembershipRequest Coordinator::create_heartbeat() {
  if (workers_ != environment_.roster->get_workers()) {
    roster_id_ = environment_.generate_random();
    sends_roster_ = true;
    listener_.on_roster_changed(roster_id_, workers_);
  }
  wire::MembershipRequest request;
  wire::Heartbeat& heartbeat = *request.mutable_heartbeat();
  encode_ballot(ballot_, *heartbeat.mutable_ballot());
  heartbeat.set_sequence(++sequence_);
  heartbeat.set_roster_id(roster_id_);
  heartbeat.set_epoch(environment_.configuration->get_epoch());
  heartbeat.set_useful_machine_count(useful_machine_count_);
  heartbeat.set_backoff_ms(environment_.peer_health->get_backoff() / milliseconds(1));
  if (!memory_limits_.empty())
    heartbeat.set_min_memory_bytes(std::ranges::min(std::views::values(memory_limits_)));
  if (std::exchange(sends_capacities_, false)) {
    heartbeat.mutable_capacities()->Assign(capacities_.begin(), capacities_.end());
    sent_capacity_sum_ = std::reduce(capacities_.begin(), capacities_.end());
  }
  if (std::exchange(sends_roster_, false)) {
    wire::Roster& roster = *heartbeat.mutable_roster();
    for (const Worker& worker : workers_) encode_worker(worker, *roster.add_workers());
  }
  if (sequence_ == 1) return request;
  std::string& states = *heartbeat.mutable_node_states();
  states.assign(environment_.roster->get_size(), static_cast<char>(NodeState::kDead));
  for (const auto& [id, observation] : observations_) {
    states[environment_.roster->find_position(id).value()] = static_cast<char>(observation.state);
    if (observation.is_opening_store) heartbeat.add_opening_node_ids(id);
  }
  return request;
}

void Coordinator::send_heartbeat() {
  last_heartbeat_time_ = environment_.clock->get_time();
  next_heartbeat_time_ = TimePoint::max();
  schedule_heartbeat(last_heartbeat_time_ + kHeartbeatInterval);

  const wire::MembershipRequest request = create_heartbeat();
  const auto round = std::make_shared<Round>(
      Round{sequence_, last_heartbeat_time_,
            kHeartbeatTimeout + environment_.peer_health->get_extra_timeout(), roster_id_,
            environment_.configuration});
  const std::weak_ptr<Coordinator> weak_self = weak_from_this();
  gatherer_.gather_replies({.service = GatherService::kMembership,
                            .targets = environment_.roster->list_ids(),
                            .payload = request.SerializeAsString(),
                            .timeout = round->timeout,
                            .on_reply =
                                [weak_self, round](NodeId node, const GatherReply& reply) {
                                  if (const auto self = weak_self.lock())
                                    self->handle_reply(*round, node, reply);
                                },
                            .on_refusal =
                                [weak_self, round](NodeId node) {
                                  if (const auto self = weak_self.lock()) {
                                    self->observe_node(node,
                                                       {NodeState::kDead, 0, round->sequence});
                                  }
                                }},
                           [weak_self, round](const GatherReplies&) {
                             if (const auto self = weak_self.lock()) self->finish_round(*round);
                           });
}

void Coordinator::handle_reply(Round& round, NodeId node, const GatherReply& reply) {
  if (!observations_.contains(node)) return;
  const auto message = parse_message<wire::MembershipReply>(reply.payload);
  if (message.is_accepted() && round.roster_id == roster_id_ && message.roster_id() != roster_id_) {
    sends_roster_ = true;
  }
  if (message.is_accepted() && majority_sequence_ < round.sequence) {
    round.follower_ids.push_back(node);
    if (round.configuration->is_quorum(round.follower_ids)) majority_sequence_ = round.sequence;
  }
  if (environment_.configuration->contains(node)) {
    memory_limits_[node] = message.memory_bytes();
    sends_capacities_ |=
        std::exchange(capacities_[node], message.capacity_bytes()) != message.capacity_bytes() ||
        message.capacity_sum() != sent_capacity_sum_;
    for (int other = 0; other < std::min<int>(message.capacities_size(), std::ssize(capacities_));
         ++other) {
      if (capacities_[other] == 0) capacities_[other] = message.capacities(other);
    }
  }
  environment_.peer_health->raise_backoff(milliseconds(message.backoff_ms()));
  Contact& contact = contacts_[node];
  contact.time = environment_.clock->get_time();
  contact.capacity_bytes = message.capacity_bytes();
  if (std::exchange(contact.boot_id, reply.boot_id) == reply.boot_id &&
      observations_[node].state == NodeState::kDead) {
    contact.flapping_until = contact.time + kFlappingPeriod;
    // The cause can also be a cut link, so the backoff is limited by what a false death costs.
    constexpr int kMaxBackoffFactor = 4;
    PeerHealth& health = *environment_.peer_health;
    health.raise_backoff(
        std::min(round.timeout, kMaxBackoffFactor * health.get_watch_extra_timeout()));
  }
  const NodeState state = message.is_ready() ? NodeState::kReady : NodeState::kLive;
  observe_node(node, {state, reply.boot_id, round.sequence, message.is_opening_store()});
}

bool Coordinator::has_silent_machine(std::uint64_t sequence) const {
  return std::ranges::any_of(observations_, [sequence](const auto& entry) {
    return entry.second.state != NodeState::kDead && entry.second.sequence <= sequence;
  });
}

void Coordinator::finish_round(const Round& round) {
  if (environment_.clock->get_time() - round.start_time > round.timeout + kMaxTimerDelay) {
    if (!late_sequence_) late_sequence_ = sequence_;
    // One pause delays only the rounds that began before it.
    if (round.sequence <= *late_sequence_ || !has_silent_machine(*late_sequence_)) return;
    if (environment_.get_node_count() > 1) return listener_.on_too_slow();
  }
  late_sequence_.reset();
  if (majority_sequence_ < round.sequence) return listener_.on_majority_lost();
  if (!std::exchange(has_finished_round_, true)) request_heartbeat();
  for (const auto& [node, observation] : observations_) {
    observe_node(node, {NodeState::kDead, 0, round.sequence});
  }
  remove_silent_workers();
}

void Coordinator::observe_node(NodeId node, const Observation& observation) {
  if (!observations_.contains(node)) return;
  Observation& known = observations_[node];
  if (observation.sequence <= known.sequence) return;
  const Contact& contact = contacts_[node];
  if (observation.state == NodeState::kDead &&
      environment_.clock->get_time() <
          std::min(contact.flapping_until, contact.time + kHeartbeatTimeout)) {
    return;
  }
  if (known.state != NodeState::kDead && observation.state == NodeState::kDead) {
    spdlog::warn("node {} does not answer", node);
  }
  if (known.state != observation.state || known.boot_id != observation.boot_id) request_heartbeat();
  known = observation;
}

}  // namespace neroli
