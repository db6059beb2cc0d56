#include "cluster/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>
#include <utility>

#include "base/probe.h"
#include "runtime/peer_health.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

constexpr Duration kElectionTimeout = milliseconds(2000);
// Shorter than kElectionTimeout, because the last heartbeat reaches the nodes at different times.
constexpr Duration kVoteRefusalPeriod = milliseconds(1500);
constexpr Duration kVoteTimeout = milliseconds(1500);
// Candidates wait this long per rank, so that few of them campaign at once.
constexpr Duration kRankDelay = milliseconds(100);
constexpr Duration kHintInterval = milliseconds(2000);
constexpr Duration kMinCampaignInterval = milliseconds(10);
constexpr Duration kMaxCampaignInterval = milliseconds(400);
constexpr Duration kJoinInterval = milliseconds(500);
constexpr std::size_t kJoinAttemptsPerWarning = 20;

wire::MembershipReply parse_reply(const GatherReply& reply) {
  return parse_message<wire::MembershipReply>(reply.payload);
}

// Whole mebibytes keep the replies of similar nodes equal, so that a gather combines them.
// Adopts the coordinator's backoff, and reports a clearly greater one. The replies of the other
// nodes stay equal.
void exchange_backoff(PeerHealth& health, const wire::Heartbeat& heartbeat,
                      wire::MembershipReply& reply) {
  constexpr Duration kMinReportedDifference = milliseconds(100);
  const milliseconds announced(heartbeat.backoff_ms());
  health.raise_backoff(announced);
  if (health.get_backoff() >= announced + kMinReportedDifference)
    reply.set_backoff_ms(health.get_backoff() / milliseconds(1));
}

std::string encode_ping() {
  wire::MembershipRequest request;
  request.mutable_ping();
  return request.SerializeAsString();
}

}  // namespace

Membership::Membership(Environment& environment, Gatherer& gatherer, JobMetrics& metrics,
                       Listener listener)
    : environment_(environment),
      gatherer_(gatherer),
      metrics_(metrics),
      listener_(std::move(listener)),
      view_(environment.get_node_count(), NodeState::kDead),
      campaign_interval_(is_full_mesh(environment) ? kMinCampaignInterval : kMaxCampaignInterval) {
  gatherer.set_handler(GatherService::kMembership,
                       [this](NodeId origin, const std::string& payload, const auto& reply) {
                         const auto request = parse_message<wire::MembershipRequest>(payload);
                         reply(handle_request(origin, request).SerializeAsString());
                       });
  gatherer.set_configuration_handler(std::bind_front(&Membership::adopt_configuration, this));
  if (environment.is_worker()) {
    schedule_campaign({});
    return;
  }
  view_[environment.configuration->find_position(environment.node_id).value()] = NodeState::kLive;
  environment.network->add_disconnect_handler([this](NodeId peer) { handle_disconnect(peer); });
  // In a small cluster every node campaigns at once: it either completes the majority, or makes the
  // coordinator send a heartbeat.
  if (is_full_mesh(environment)) {
    election_timer_ = environment.clock->start_timer({}, [this] { start_campaign(std::nullopt); });
  } else {
    schedule_campaign(kHeartbeatInterval);
  }
}

void Membership::adopt_configuration(const ConfigurationPointer& configuration) {
  if (configuration->get_epoch() <= environment_.configuration->get_epoch()) return;
  if (!environment_.is_worker() && !configuration->contains(environment_.node_id)) {
    record_probe("membership_node_removed");
    if (!std::exchange(is_removed_, true) && environment_.on_removal) environment_.on_removal();
    return;
  }
  spdlog::info("the configuration of epoch {} has {} nodes", configuration->get_epoch(),
               configuration->get_nodes().size());
  environment_.configuration = configuration;
  capacities_.resize(configuration->get_next_node_id());
  set_roster(roster_id_, environment_.roster->get_workers());
  update_dead_nodes();
  if (configuration->is_departing(environment_.node_id)) coordinator_.reset();
  if (coordinator_) {
    coordinator_->handle_configuration_change();
  } else if (coordinator_id_ && configuration->is_departing(*coordinator_id_)) {
    coordinator_id_.reset();
    heartbeat_time_.reset();
    schedule_campaign({});
  }
  listener_.on_view_updated();
}

void Membership::announce_readiness() {
  if (is_full_mesh(environment_)) request_heartbeat();
}

std::uint64_t Membership::get_min_memory_bytes() const {
  return std::min(min_memory_bytes_, environment_.memory_limit_bytes);
}

bool Membership::has_heard_coordinator(Duration period) const {
  return heartbeat_time_ && environment_.clock->get_time() - *heartbeat_time_ < period;
}

std::optional<NodeId> Membership::get_coordinator_id() const {
  return has_heard_coordinator(kElectionTimeout) ? coordinator_id_ : std::nullopt;
}

NodeState Membership::get_state(NodeId node) const {
  const std::optional<NodeId> position = environment_.roster->find_position(node);
  return position ? view_[*position] : NodeState::kDead;
}

std::vector<NodeId> Membership::list_live_machines() const {
  std::vector<NodeId> ids = environment_.roster->list_ids();
  std::erase_if(ids, [this](NodeId id) { return get_state(id) == NodeState::kDead; });
  return ids;
}

std::vector<NodeId> Membership::list_search_machines() const {
  std::vector<NodeId> ids = list_live_machines();
  std::erase_if(ids, [this](NodeId id) {
    return opening_node_ids_.contains(id) || environment_.configuration->is_provisional(id);
  });
  return ids;
}

std::vector<NodeId> Membership::list_nodes(NodeState min_state) const {
  std::vector<NodeId> nodes = list_all_nodes(environment_);
  std::erase_if(nodes, [&](NodeId node) { return get_state(node) < min_state; });
  return nodes;
}

bool Membership::is_process_ready(NodeId node, BootId boot_id) const {
  return coordinator_ && coordinator_->is_process_ready(node, boot_id);
}

void Membership::ping_nodes(std::vector<NodeId> nodes, Duration timeout,
                            std::function<void(std::map<NodeId, BootId>)> callback) {
  gatherer_.gather_replies({GatherService::kMembership, std::move(nodes), encode_ping(), timeout},
                           [callback = std::move(callback)](const GatherReplies& replies) {
                             std::map<NodeId, BootId> boot_ids;
                             for (const auto& [node, reply] : replies) {
                               if (parse_reply(reply).is_ready()) boot_ids[node] = reply.boot_id;
                             }
                             callback(std::move(boot_ids));
                           });
}

wire::MembershipReply Membership::handle_request(NodeId origin,
                                                 const wire::MembershipRequest& request) {
  wire::MembershipReply reply;
  if (request.has_heartbeat()) {
    exchange_backoff(*environment_.peer_health, request.heartbeat(), reply);
    reply.set_is_accepted(accept_heartbeat(origin, request.heartbeat()));
  }
  if (request.has_vote()) reply.set_is_accepted(grant_vote(request.vote()));
  if (coordinator_ && (request.has_vote() || request.has_send_heartbeat())) {
    coordinator_->request_heartbeat();
  }
  if (request.has_join() && coordinator_) {
    coordinator_->add_worker(decode_worker(request.join()));
  } else if (request.has_join() && origin == request.join().id() && get_coordinator_id()) {
    notify_node(*coordinator_id_, request);
  }
  reply.set_roster_id(roster_id_);
  reply.set_is_ready(listener_.is_ready());
  reply.set_is_opening_store(listener_.is_opening_store && listener_.is_opening_store());
  reply.set_is_coordinator(coordinator_ != nullptr);
  reply.set_term(max_term_);
  reply.set_memory_bytes(environment_.memory_limit_bytes);
  reply.set_capacity_bytes(environment_.memory_accountant.get_capacity_bytes());
  reply.set_capacity_sum(std::reduce(capacities_.begin(), capacities_.end()));
  const auto& announced = request.heartbeat().capacities();
  if (std::ranges::count(announced, 0) > std::ranges::count(capacities_, 0))
    reply.mutable_capacities()->Assign(capacities_.begin(), capacities_.end());
  return reply;
}

void Membership::add_capacities(const std::vector<std::uint64_t>& capacities) {
  for (std::size_t node = 0; node < std::min(capacities.size(), capacities_.size()); ++node) {
    if (capacities_[node] == 0) capacities_[node] = capacities[node];
  }
}

bool Membership::accept_heartbeat(NodeId origin, const wire::Heartbeat& heartbeat) {
  const Ballot ballot = decode_ballot(heartbeat.ballot());
  max_term_ = std::max(max_term_, ballot.term);
  if (origin == environment_.node_id && !coordinator_) return false;
  if (environment_.configuration->is_departing(origin)) return false;
  if (coordinator_ && ballot < coordinator_->get_ballot()) return false;
  if (ballot < ballot_ && has_heard_coordinator(kVoteRefusalPeriod)) return false;
  if (ballot == ballot_ && heartbeat.sequence() <= heartbeat_sequence_) return true;
  if (coordinator_ && ballot > coordinator_->get_ballot()) {
    record_probe("membership_coordinator_superseded");
    coordinator_.reset();
  }
  if (coordinator_id_ != origin) spdlog::info("node {} coordinates term {}", origin, ballot.term);
  ballot_ = ballot;
  coordinator_id_ = origin;
  heartbeat_sequence_ = heartbeat.sequence();
  heartbeat_time_ = environment_.clock->get_time();
  ++heartbeat_count_;
  schedule_campaign(kElectionTimeout);

  useful_machine_count_ = heartbeat.useful_machine_count();
  if (heartbeat.min_memory_bytes() > 0) min_memory_bytes_ = heartbeat.min_memory_bytes();
  for (int node = 0; node < std::min<int>(heartbeat.capacities_size(), std::ssize(capacities_));
       ++node) {
    if (heartbeat.capacities(node) > 0) capacities_[node] = heartbeat.capacities(node);
  }
  if (heartbeat.has_roster() && heartbeat.roster_id() != roster_id_) {
    std::vector<Worker> workers;
    for (const wire::Worker& worker : heartbeat.roster().workers())
      workers.push_back(decode_worker(worker));
    set_roster(heartbeat.roster_id(), std::move(workers));
  }
  std::vector<NodeState> view = view_;
  std::size_t known_count =
      heartbeat.roster_id() == roster_id_ ? view.size() : environment_.get_node_count();
  if (heartbeat.epoch() != environment_.configuration->get_epoch()) known_count = 0;
  std::ranges::transform(std::string_view(heartbeat.node_states()).substr(0, known_count),
                         view.begin(), [](char state) { return static_cast<NodeState>(state); });
  if (!heartbeat.node_states().empty())
    opening_node_ids_ = {heartbeat.opening_node_ids().begin(), heartbeat.opening_node_ids().end()};
  set_view(std::move(view));
  return true;
}

bool Membership::grant_vote(const wire::VoteRequest& request) {
  if (coordinator_) return false;
  return !has_heard_coordinator(kVoteRefusalPeriod) ||
         (request.has_failed_ballot() && decode_ballot(request.failed_ballot()) == ballot_);
}

void Membership::set_roster(std::uint64_t roster_id, std::vector<Worker> workers) {
  std::vector<NodeState> view;
  for (const NodeId id : environment_.configuration->get_node_ids()) view.push_back(get_state(id));
  for (const Worker& worker : workers)
    view.push_back(worker == Worker{} ? NodeState::kDead : get_state(worker.id));
  view_ = std::move(view);
  roster_id_ = roster_id;
  environment_.roster = std::make_shared<Roster>(environment_.configuration, std::move(workers));
  environment_.network->set_roster(*environment_.roster);
}

void Membership::set_view(std::vector<NodeState> view) {
  if (view != view_) {
    view_ = std::move(view);
    update_dead_nodes();
  }
  listener_.on_view_updated();
}

void Membership::update_dead_nodes() {
  std::set<NodeId> dead_ids;
  for (const NodeId id : environment_.roster->list_ids()) {
    if (get_state(id) == NodeState::kDead) dead_ids.insert(id);
  }
  gatherer_.set_dead_nodes(std::move(dead_ids));
}

// A reset connection is only a hint: a heartbeat or a ping, which both bypass a broken link, tells
// whether the peer is gone.
void Membership::handle_disconnect(NodeId peer) {
  const std::size_t node_count = environment_.get_node_count();
  const std::optional<NodeId> position = environment_.configuration->find_position(peer);
  if (!position || view_[*position] == NodeState::kDead || !get_coordinator_id()) return;
  // A link that refuses every connection would otherwise turn each check into the next hint.
  const TimePoint now = environment_.clock->get_time();
  if (next_hint_times_.contains(peer) && now < next_hint_times_[peer]) return;
  next_hint_times_[peer] = now + kHintInterval;
  if (coordinator_) return coordinator_->request_heartbeat();

  if (peer == coordinator_id_) {
    if (check_timer_) return;
    const auto rank =
        static_cast<int>(get_rank(list_node_neighbors(*environment_.configuration, peer)));
    check_timer_ = environment_.clock->start_timer(rank * kRankDelay, [this, ballot = ballot_] {
      if (ballot == ballot_ && coordinator_id_) return check_coordinator();
      check_timer_.reset();
    });
    return;
  }
  // Of the peer's neighbors, only the next live node of its column tells the coordinator.
  const std::size_t column_count = get_grid_column_count(node_count);
  std::size_t reporter = *position;
  do {
    reporter =
        reporter + column_count < node_count ? reporter + column_count : *position % column_count;
  } while (view_[reporter] == NodeState::kDead);
  if (environment_.configuration->get_node_ids()[reporter] == environment_.node_id)
    request_heartbeat();
}

void Membership::check_coordinator() {
  const auto handle_failure = [this, ballot = ballot_] {
    if (ballot != ballot_ || coordinator_) return;
    record_probe("membership_coordinator_refused");
    heartbeat_time_.reset();
    start_campaign(ballot);
  };
  gatherer_.gather_replies(
      {.service = GatherService::kMembership,
       .targets = {*coordinator_id_},
       .payload = encode_ping(),
       .timeout = kVoteTimeout,
       .on_refusal = [handle_failure](NodeId /*node*/) { handle_failure(); }},
      [this, handle_failure](const GatherReplies& replies) {
        check_timer_.reset();
        if (!replies.empty() && !parse_reply(replies.begin()->second).is_coordinator()) {
          handle_failure();
        }
      });
}

void Membership::request_heartbeat() {
  if (coordinator_) return coordinator_->request_heartbeat();
  if (!get_coordinator_id()) return;
  wire::MembershipRequest request;
  request.mutable_send_heartbeat();
  notify_node(*coordinator_id_, request);
}

void Membership::request_join(std::size_t attempt_count) {
  if (attempt_count % kJoinAttemptsPerWarning == 0) {
    spdlog::warn(
        "no coordinator has reached this worker at {}; check the address, the secret, the nodes, "
        "and "
        "that cluster.toml is current",
        environment_.worker_address);
  }
  wire::MembershipRequest request;
  encode_worker(
      {environment_.node_id, environment_.worker_address, environment_.worker_directory_id},
      *request.mutable_join());
  const std::vector<NodeId>& node_ids = environment_.configuration->get_node_ids();
  const NodeId node = node_ids[environment_.generate_random() % node_ids.size()];
  listener_.prepare_join(node, [this, node, request] { notify_node(node, request); });
  election_timer_ = environment_.clock->start_timer(
      kJoinInterval, [this, attempt_count] { request_join(attempt_count + 1); });
}

void Membership::notify_node(NodeId node, const wire::MembershipRequest& request) {
  gatherer_.gather_replies(
      {GatherService::kMembership, {node}, request.SerializeAsString(), kVoteTimeout},
      [](const GatherReplies&) {});
}

// The order is pseudorandom, so that a live node is near its front whichever nodes are down.
std::size_t Membership::get_rank(const std::vector<NodeId>& candidates) const {
  const auto get_priority = [this](NodeId node) {
    std::size_t hash = ballot_.random_id;
    boost::hash_combine(hash, node);
    return hash;
  };
  return std::ranges::count_if(candidates, [&](NodeId node) {
    return node != coordinator_id_ && !environment_.configuration->is_departing(node) &&
           get_priority(node) < get_priority(environment_.node_id);
  });
}

void Membership::schedule_campaign(Duration delay) {
  election_timer_ = environment_.clock->start_timer(delay, [this] {
    if (environment_.is_worker()) return request_join(/*attempt_count=*/1);
    const auto rank = static_cast<int>(get_rank(list_all_nodes(environment_)));
    election_timer_ = environment_.clock->start_timer(rank * kRankDelay,
                                                      [this] { start_campaign(std::nullopt); });
  });
}

void Membership::start_campaign(std::optional<Ballot> failed_ballot) {
  if (coordinator_) return;
  election_timer_.reset();
  wire::MembershipRequest request;
  wire::VoteRequest& vote = *request.mutable_vote();
  if (failed_ballot) encode_ballot(*failed_ballot, *vote.mutable_failed_ballot());
  const auto voter_ids = std::make_shared<std::vector<NodeId>>();
  // A leaving node cannot win. It campaigns because the replies can show that it has been removed.
  const auto is_won = [this, voter_ids] {
    const Configuration& configuration = *environment_.configuration;
    return configuration.is_quorum(*voter_ids) && !configuration.is_departing(environment_.node_id);
  };
  gatherer_.gather_replies(
      {.service = GatherService::kMembership,
       .targets = list_all_nodes(environment_),
       .payload = request.SerializeAsString(),
       .timeout = kVoteTimeout + environment_.peer_health->get_extra_timeout(),
       .is_sufficient = [is_won](const GatherReplies&) { return is_won(); },
       .on_reply =
           [voter_ids](NodeId node, const GatherReply& reply) {
             if (parse_reply(reply).is_accepted()) voter_ids->push_back(node);
           }},
      [this, is_won, heartbeat_count = heartbeat_count_](const GatherReplies& replies) {
        // A heartbeat that was accepted meanwhile has restarted the election timer.
        if (coordinator_ || heartbeat_count != heartbeat_count_) return;
        finish_campaign(replies, is_won());
      });
}

void Membership::finish_campaign(const GatherReplies& replies, bool is_won) {
  std::vector<NodeState> states = view_;
  if (!is_won) std::fill_n(states.begin(), environment_.get_node_count(), NodeState::kDead);
  const auto set_state = [&](NodeId node, NodeState state) {
    if (const auto position = environment_.configuration->find_position(node))
      states[*position] = state;
  };
  if (coordinator_id_) set_state(*coordinator_id_, NodeState::kDead);
  for (const auto& [node, reply] : replies) {
    const wire::MembershipReply message = parse_reply(reply);
    set_state(node, message.is_ready() ? NodeState::kReady : NodeState::kLive);
    if (message.is_opening_store()) opening_node_ids_.insert(node);
    max_term_ = std::max(max_term_, message.term());
  }
  if (!is_won) {
    // With a majority in reach, a coordinator's view follows soon and is more reliable.
    if (!has_quorum_replied(environment_.configuration, replies)) set_view(std::move(states));
    campaign_interval_ = std::min(2 * campaign_interval_, kMaxCampaignInterval);
    return schedule_campaign(campaign_interval_);
  }
  ++metrics_.elections_won;
  const Ballot ballot{++max_term_, environment_.generate_random()};
  coordinator_ = std::make_shared<Coordinator>(
      environment_, gatherer_, ballot, roster_id_, states,
      Coordinator::Listener{[this] { step_down(); }, [this] { abandon_term(); },
                            std::bind_front(&Membership::set_roster, this)});
  coordinator_->request_heartbeat();
  // The first heartbeat carries no states, and a job that resumes here must not wait for the lost
  // coordinator.
  set_view(std::move(states));
}

void Membership::step_down() {
  record_probe("membership_majority_lost");
  spdlog::warn("no majority follows this node; it no longer coordinates");
  coordinator_.reset();
  heartbeat_time_.reset();
  start_campaign(ballot_);
  listener_.on_view_updated();
}

// The other nodes campaign first.
void Membership::abandon_term() {
  spdlog::warn("this node runs too slowly to detect failures; it no longer coordinates");
  coordinator_.reset();
  heartbeat_time_.reset();
  schedule_campaign(2 * kElectionTimeout);
  listener_.on_view_updated();
}

}  // namespace neroli
