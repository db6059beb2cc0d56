#include "cluster/membership/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

using std::chrono::milliseconds;

// A node is dead if it has answered neither a heartbeat within this time nor any later one.
constexpr Duration kHeartbeatTimeout = milliseconds(1800);
// A round that ends this much too late shows that this node was paused, and nothing about others.
constexpr Duration kMaxTimerDelay = milliseconds(300);
// A process that was taken for dead and answers again can have links that refuse only some routes.
// For this long, only kHeartbeatTimeout shows its death, or each heartbeat would cause the next.
constexpr Duration kFlappingPeriod = std::chrono::seconds(30);
constexpr Duration kMinMeshHeartbeatGap = milliseconds(3);
constexpr Duration kMinGridHeartbeatGap = milliseconds(100);

}  // namespace

Coordinator::Coordinator(Environment& environment, Gatherer& gatherer, Ballot ballot,
                         const std::vector<NodeState>& initial_states,
                         std::function<void()> on_majority_lost)
    : environment_(environment),
      gatherer_(gatherer),
      ballot_(ballot),
      on_majority_lost_(std::move(on_majority_lost)),
      contacts_(initial_states.size()) {
  for (const NodeState state : initial_states) observations_.push_back({.state = state});
}

bool Coordinator::is_process_ready(NodeId node, BootId boot_id) const {
  return node < observations_.size() && observations_[node].state == NodeState::kReady &&
         observations_[node].boot_id == boot_id;
}

void Coordinator::request_heartbeat() {
  // Until the first round ends, the states are too incomplete to publish early.
  if (sequence_ > 0 && !has_finished_round_) return;
  const Duration gap = is_full_mesh(environment_) ? kMinMeshHeartbeatGap : kMinGridHeartbeatGap;
  schedule_heartbeat(std::max(last_heartbeat_time_ + gap, environment_.clock->get_time()));
}

void Coordinator::schedule_heartbeat(TimePoint time) {
  if (time >= next_heartbeat_time_) return;
  next_heartbeat_time_ = time;
  Clock& clock = *environment_.clock;
  heartbeat_timer_ = clock.start_timer(std::max(time - clock.get_time(), Duration::zero()),
                                       [this] { send_heartbeat(); });
}

void Coordinator::send_heartbeat() {
  last_heartbeat_time_ = environment_.clock->get_time();
  next_heartbeat_time_ = TimePoint::max();
  schedule_heartbeat(last_heartbeat_time_ + kHeartbeatInterval);

  const auto round = std::make_shared<Round>(Round{++sequence_, last_heartbeat_time_});
  wire::MembershipRequest request;
  wire::Heartbeat& heartbeat = *request.mutable_heartbeat();
  encode_ballot(ballot_, *heartbeat.mutable_ballot());
  heartbeat.set_sequence(sequence_);
  if (sequence_ > 1) {
    for (const Observation& observation : observations_) {
      heartbeat.mutable_node_states()->push_back(static_cast<char>(observation.state));
    }
  }
  const std::weak_ptr<Coordinator> weak_self = weak_from_this();
  gatherer_.gather_replies({.service = GatherService::kMembership,
                            .targets = list_all_nodes(environment_),
                            .payload = request.SerializeAsString(),
                            .timeout = kHeartbeatTimeout,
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
  const auto message = parse_message<wire::MembershipReply>(reply.payload);
  if (message.is_accepted() && ++round.follower_count >= get_majority_size(environment_)) {
    majority_sequence_ = std::max(majority_sequence_, round.sequence);
  }
  Contact& contact = contacts_[node];
  contact.time = environment_.clock->get_time();
  if (std::exchange(contact.boot_id, reply.boot_id) == reply.boot_id &&
      observations_[node].state == NodeState::kDead) {
    contact.flapping_until = contact.time + kFlappingPeriod;
  }
  const NodeState state = message.is_ready() ? NodeState::kReady : NodeState::kLive;
  observe_node(node, {state, reply.boot_id, round.sequence});
}

void Coordinator::finish_round(const Round& round) {
  if (environment_.clock->get_time() - round.start_time > kHeartbeatTimeout + kMaxTimerDelay)
    return;
  if (majority_sequence_ < round.sequence) return on_majority_lost_();
  if (!std::exchange(has_finished_round_, true)) request_heartbeat();
  for (NodeId node = 0; node < observations_.size(); ++node) {
    observe_node(node, {NodeState::kDead, 0, round.sequence});
  }
}

void Coordinator::observe_node(NodeId node, const Observation& observation) {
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
