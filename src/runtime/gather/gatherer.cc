#include "runtime/gather/gatherer.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "runtime/gather/gather.pb.h"
#include "runtime/gather/gather_routes.h"
#include "runtime/peer_health.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kServiceCount = static_cast<std::size_t>(GatherService::kResize) + 1;
// A node holds replies back for at most this long, and answers a call within it in any case.
constexpr Duration kFlushDelay = milliseconds(40);
constexpr Duration kMinGracePeriod = milliseconds(1);
constexpr std::size_t kMaxBufferedBytes = std::size_t{8} << 20;
// How long a silent receiver keeps its subtree. Heartbeats find dead relays for everyone else.
constexpr Duration kHeartbeatSilenceTimeout = milliseconds(300);
constexpr Duration kSilenceTimeout = milliseconds(500);
constexpr Duration kTransferTimePerByte{25};

enum class Failure : std::uint8_t { kSilence, kRefusal };

// One message that a call has sent.
struct Branch {
  GatherRoute route;
  std::optional<Failure> detour_cause;  // Set if the direct link to the targets has failed.
  bool was_suspected = false;
  TimePoint silence_deadline;  // TimePoint::max() once the receiver has answered or timed out.
  bool is_disconnected = false;
};

struct Parent {
  NodeId node_id = 0;
  std::uint64_t call_id = 0;
};

// The state of one gather on its origin or on a node that it has reached.
struct Call {
  std::uint64_t id = 0;
  NodeId origin = 0;
  GatherRequest request;
  TimePoint start_time;
  TimePoint deadline;
  std::optional<Parent> parent;                   // Absent on the origin.
  std::function<void(GatherReplies)> completion;  // On the origin, until it has run.
  bool is_detour = false;
  bool may_complete_early = false;

  std::set<NodeId> pending_targets;
  std::vector<Branch> branches;
  std::set<NodeId> failed_receivers;
  GatherReplies replies;  // Except on the origin, only those not yet sent to the parent.
  std::vector<NodeId> refusals;
  std::size_t buffered_bytes = 0;

  std::unique_ptr<Timer> deadline_timer;
  std::unique_ptr<Timer> silence_timer;
  std::unique_ptr<Timer> flush_timer;
  std::unique_ptr<Timer> grace_timer;
};

// Only heartbeats spend extra connections to find dead nodes quickly. If every call did, an
// overloaded cluster would answer its delays with more load.
bool is_heartbeat(const Call& call) { return call.request.service == GatherService::kMembership; }

class TreeGatherer final : public Gatherer {
 public:
  explicit TreeGatherer(Environment& environment)
      : environment_(environment), next_call_id_(environment.boot_id) {
    environment.network->set_message_handler(
        Channel::kGather,
        [this](NodeId sender, const std::string& message) { handle_message(sender, message); });
    environment.network->add_disconnect_handler([this](NodeId peer) { handle_disconnect(peer); });
  }

  void set_handler(GatherService service, Handler handler) override {
    handlers_.at(static_cast<std::size_t>(service)) = std::move(handler);
  }

  void gather_replies(GatherRequest request,
                      std::function<void(GatherReplies)> completion) override {
    if (request.targets.empty()) request.timeout = Duration::zero();
    const auto call = create_call(environment_.node_id, std::move(request));
    call->completion = std::move(completion);
    call->may_complete_early = call->request.is_sufficient != nullptr;
    start_deadline_timer(*call);
    dispatch_targets(*call, list_remote_targets(*call), false);
    if (call->pending_targets.contains(environment_.node_id)) {
      send_branch(*call, {environment_.node_id, {environment_.node_id}}, std::nullopt);
    }
    start_silence_timer(*call);
    release_payload(*call);
  }

  void set_configuration_handler(std::function<void(ConfigurationPointer)> handler) override {
    configuration_handler_ = std::move(handler);
  }

  void set_dead_nodes(std::set<NodeId> node_ids) override {
    for (const NodeId node : dead_ids_) {
      if (!node_ids.contains(node)) environment_.peer_health->clear_suspicion(node);
    }
    dead_ids_ = std::move(node_ids);
    for (const auto& [id, call] : calls_) stop_awaiting_dead_nodes(*call);
  }

 private:
  [[nodiscard]] TimePoint get_time() const { return environment_.clock->get_time(); }

  [[nodiscard]] bool is_suspected(NodeId node) const {
    return node != environment_.node_id &&
           (dead_ids_.contains(node) || environment_.peer_health->is_suspected(node));
  }

  std::shared_ptr<Call> create_call(NodeId origin, GatherRequest request) {
    auto call = std::make_shared<Call>();
    call->id = next_call_id_++;
    call->origin = origin;
    call->start_time = get_time();
    call->deadline = call->start_time + request.timeout;
    call->pending_targets.insert(request.targets.begin(), request.targets.end());
    call->request = std::move(request);
    calls_.emplace(call->id, call);
    return call;
  }

  // Returns a callback that runs `action` if the call still exists, and keeps it alive meanwhile.
  template <typename Action>
  auto bind_call(std::uint64_t call_id, Action action) {
    return [this, call_id, action](auto... arguments) {
      const auto found = calls_.find(call_id);
      if (found == calls_.end()) return;
      const std::shared_ptr<Call> call = found->second;
      action(*call, std::move(arguments)...);
    };
  }

  void start_deadline_timer(Call& call) {
    call.deadline_timer = environment_.clock->start_timer(
        call.request.timeout, bind_call(call.id, [this](Call& expired) { end_call(expired); }));
  }

  [[nodiscard]] std::vector<NodeId> list_remote_targets(const Call& call) const {
    std::vector<NodeId> targets(call.pending_targets.begin(), call.pending_targets.end());
    std::erase(targets, environment_.node_id);
    return targets;
  }

  [[nodiscard]] RoutingContext get_routing_context(const Call& call, bool is_urgent) const {
    const auto can_relay = [this, &call](NodeId node) {
      return !is_suspected(node) && !call.failed_receivers.contains(node);
    };
    // Call IDs can advance in steps that share a factor with the number of candidates.
    const std::uint64_t rotation = (call.id * 0x9e3779b97f4a7c15) >> 32;
    return {environment_.node_id, can_relay, rotation, is_urgent};
  }

  void dispatch_targets(Call& call, const std::vector<NodeId>& targets, bool is_urgent) {
    if (targets.empty()) return;
    if (call.is_detour || call.request.is_direct) {
      for (const NodeId target : targets) send_branch(call, {target, {target}}, std::nullopt);
      return;
    }
    for (GatherRoute& route :
         plan_routes(get_routing_context(call, is_urgent), *environment_.configuration, targets)) {
      send_branch(call, std::move(route), std::nullopt);
    }
  }

  [[nodiscard]] std::uint32_t get_epoch() const { return environment_.configuration->get_epoch(); }

  void send_message(NodeId receiver, wire::GatherMessage& message) {
    const std::uint32_t epoch = get_epoch();
    message.set_epoch(epoch);
    if (epoch > 0 && std::exchange(peer_epochs_[receiver], epoch) < epoch)
      message.set_configuration(encode_configuration(*environment_.configuration));
    environment_.network->send_message(receiver, Channel::kGather, message.SerializeAsString());
  }

  // Returns false if this node's configuration is still older than the sender's.
  bool adopt_configuration(NodeId sender, const wire::GatherMessage& message) {
    if (message.epoch() > 0 || get_epoch() > 0) peer_epochs_[sender] = message.epoch();
    if (message.epoch() <= get_epoch()) return true;
    if (message.configuration().empty()) {
      record_probe("gather_configuration_missing");
      wire::GatherMessage notice;  // The sender's next message then has the configuration.
      send_message(sender, notice);
    } else if (configuration_handler_) {
      configuration_handler_(decode_configuration(message.configuration()));
    }
    return message.epoch() <= get_epoch();
  }

  void send_branch(Call& call, GatherRoute route, std::optional<Failure> detour_cause) {
    const TimePoint now = get_time();
    wire::GatherMessage message;
    wire::GatherCall& body = *message.mutable_call();
    body.set_call_id(call.id);
    body.set_origin(call.origin);
    body.set_service(static_cast<std::uint32_t>(call.request.service));
    body.mutable_targets()->Add(route.targets.begin(), route.targets.end());
    body.set_timeout_ms(
        std::chrono::ceil<milliseconds>(std::max(call.deadline - now, Duration::zero())).count());
    body.set_is_detour(detour_cause.has_value());
    body.set_may_complete_early(call.may_complete_early);
    // The message borrows the payload, which can have many megabytes.
    body.mutable_payload()->swap(call.request.payload);
    const NodeId receiver = route.receiver;
    send_message(receiver, message);
    body.mutable_payload()->swap(call.request.payload);

    // The branches share this node's bandwidth, which is taken to carry ten of them.
    const Duration transfer_time =
        kTransferTimePerByte * static_cast<std::int64_t>(10 * call.request.payload.size());
    const TimePoint silence_deadline =
        receiver == environment_.node_id
            ? TimePoint::max()
            : now + transfer_time +
                  (is_heartbeat(call) ? kHeartbeatSilenceTimeout : kSilenceTimeout);
    call.branches.push_back(
        {std::move(route), detour_cause, is_suspected(receiver), silence_deadline});
  }

  void start_silence_timer(Call& call) {
    TimePoint earliest = TimePoint::max();
    for (const Branch& branch : call.branches) {
      earliest = std::min(earliest, branch.silence_deadline);
    }
    if (earliest >= call.deadline) return;
    call.silence_timer = environment_.clock->start_timer(
        std::max(earliest - get_time(), Duration::zero()),
        bind_call(call.id, [this](Call& waiting) { handle_silence(waiting); }));
  }

  void handle_silence(Call& call) {
    const TimePoint now = get_time();
    std::vector<Branch> failed_branches;
    for (Branch& branch : call.branches) {
      if (branch.silence_deadline > now) continue;
      branch.silence_deadline = TimePoint::max();
      environment_.peer_health->suspect_peer(branch.route.receiver);
      failed_branches.push_back(branch);
    }
    reroute_branches(call, failed_branches, Failure::kSilence);
  }

  void handle_disconnect(NodeId peer) {
    peer_epochs_.erase(peer);
    for (const auto& [id, call] : std::map(calls_)) {
      std::vector<Branch> failed_branches;
      for (Branch& branch : call->branches) {
        if (branch.route.receiver != peer || std::exchange(branch.is_disconnected, true)) continue;
        branch.silence_deadline = TimePoint::max();
        failed_branches.push_back(branch);
      }
      if (!failed_branches.empty()) reroute_branches(*call, failed_branches, Failure::kRefusal);
    }
  }

  // Gives the subtrees of `branches` to other relays, and tries each failed receiver once more
  // through a third node, because only the link to it may be broken.
  void reroute_branches(Call& call, const std::vector<Branch>& branches, Failure failure) {
    for (const Branch& branch : branches) call.failed_receivers.insert(branch.route.receiver);
    std::map<NodeId, std::vector<NodeId>> detours;
    for (const Branch& branch : branches) {
      std::set<NodeId> rerouted_targets;
      for (const NodeId target : branch.route.targets) {
        if (!call.pending_targets.contains(target)) continue;
        if (branch.detour_cause) {
          if (branch.detour_cause == Failure::kRefusal) accept_refusal(call, target);
        } else if (target != branch.route.receiver) {
          // A suspected node relays only for nodes that are all suspected.
          if (failure == Failure::kRefusal || !branch.was_suspected) {
            rerouted_targets.insert(target);
          }
        } else if (const auto relay = find_detour(call, target)) {
          detours[*relay].push_back(target);
        } else if (failure == Failure::kRefusal) {
          accept_refusal(call, target);
        }
      }
      if (!rerouted_targets.empty()) record_probe("gather_relay_replaced");
      dispatch_targets(call, {rerouted_targets.begin(), rerouted_targets.end()},
                       failure == Failure::kSilence && is_heartbeat(call));
    }
    for (auto& [relay, targets] : detours) send_branch(call, {relay, std::move(targets)}, failure);
    start_silence_timer(call);
    advance_call(call);
  }

  [[nodiscard]] std::optional<NodeId> find_detour(const Call& call, NodeId target) const {
    if (call.is_detour || (dead_ids_.contains(target) && !is_heartbeat(call))) return std::nullopt;
    return choose_detour(get_routing_context(call, false), *environment_.roster, target);
  }

  void handle_message(NodeId sender, const std::string& bytes) {
    wire::GatherMessage message;
    if (!message.ParseFromString(bytes) || !adopt_configuration(sender, message)) return;
    if (message.has_call()) handle_call(sender, *message.mutable_call());
    if (message.has_answer()) {
      environment_.peer_health->clear_suspicion(sender);
      bind_call(message.answer().call_id(),
                [&](Call& call) { handle_answer(call, sender, message.answer()); })();
    }
  }

  void handle_call(NodeId sender, wire::GatherCall& body) {
    constexpr std::uint64_t kMaxTimeoutMs = std::uint64_t{1} << 40;
    if (body.service() >= kServiceCount) return;
    const auto call = create_call(
        body.origin(), {.service = static_cast<GatherService>(body.service()),
                        .targets = {body.targets().begin(), body.targets().end()},
                        .payload = std::move(*body.mutable_payload()),
                        .timeout = milliseconds(std::min(body.timeout_ms(), kMaxTimeoutMs))});
    call->parent = Parent{sender, body.call_id()};
    call->is_detour = body.is_detour();
    call->may_complete_early = body.may_complete_early();
    dispatch_targets(*call, list_remote_targets(*call), false);

    const Handler& handler = handlers_.at(body.service());
    if (handler && call->pending_targets.contains(environment_.node_id)) {
      handler(call->origin, call->request.payload,
              bind_call(call->id, [this](Call& answered, std::string payload) {
                accept_reply(answered, environment_.node_id,
                             {environment_.boot_id, std::move(payload)});
                advance_call(answered);
              }));
    }
    if (!calls_.contains(call->id)) return;
    start_deadline_timer(*call);
    start_silence_timer(*call);
    start_flush_timer(*call);
    release_payload(*call);
  }

  // Only a remote target that has not replied can need the payload again.
  void release_payload(Call& call) const {
    if (call.pending_targets.size() == call.pending_targets.count(environment_.node_id))
      std::string().swap(call.request.payload);
  }

  void handle_answer(Call& call, NodeId sender, const wire::GatherAnswer& answer) {
    for (Branch& branch : call.branches) {
      if (branch.route.receiver == sender) branch.silence_deadline = TimePoint::max();
    }
    for (const wire::GatherReplyGroup& group : answer.groups()) {
      for (int index = 0; index < std::min(group.node_ids_size(), group.boot_ids_size()); ++index) {
        accept_reply(call, group.node_ids(index), {group.boot_ids(index), group.payload()});
      }
    }
    for (const NodeId node : answer.refused_node_ids()) accept_refusal(call, node);
    advance_call(call);
  }

  static void accept_reply(Call& call, NodeId node, GatherReply reply) {
    if (call.pending_targets.erase(node) == 0 || (!call.parent && !call.completion)) return;
    if (call.request.on_reply) call.request.on_reply(node, reply);
    call.buffered_bytes += reply.payload.size();
    call.replies.emplace(node, std::move(reply));
  }

  static void accept_refusal(Call& call, NodeId node) {
    if (call.pending_targets.erase(node) == 0) return;
    if (call.parent) call.refusals.push_back(node);
    if (call.completion && call.request.on_refusal) call.request.on_refusal(node);
  }

  // Passes on what the call has collected. The origin keeps a call after an early completion, so
  // that the request still reaches the targets behind a dead relay.
  void advance_call(Call& call) {
    if (call.pending_targets.empty()) {
      end_call(call);
    } else if (!call.parent) {
      stop_awaiting_dead_nodes(call);
      const auto& is_sufficient = call.request.is_sufficient;
      if (!call.completion || !is_sufficient || !is_sufficient(call.replies)) return;
      call.request.has_grace_period ? start_grace_timer(call) : run_completion(call);
    } else if (!call.replies.empty() || !call.refusals.empty()) {
      const bool awaits_only_suspects = std::ranges::all_of(
          call.pending_targets, [this](NodeId node) { return is_suspected(node); });
      if (awaits_only_suspects || call.buffered_bytes > kMaxBufferedBytes) {
        flush_replies(call);
      } else {
        start_flush_timer(call);
        if (call.may_complete_early && call.replies.size() >= call.pending_targets.size())
          start_grace_timer(call);
      }
    }
  }

  void stop_awaiting_dead_nodes(Call& call) {
    if (call.completion && !call.request.awaits_dead_nodes &&
        std::ranges::includes(dead_ids_, call.pending_targets))
      start_grace_timer(call);
  }

  void start_flush_timer(Call& call) {
    if (call.flush_timer) return;
    call.flush_timer = environment_.clock->start_timer(
        kFlushDelay, bind_call(call.id, [this](Call& waiting) { flush_replies(waiting); }));
  }

  // Limits the wait for the slowest targets to a fraction of the time that the others have taken.
  // journal/small-jobs-on-a-grid.md compares the fractions.
  void start_grace_timer(Call& call) {
    if (call.grace_timer) return;
    const Duration delay = (get_time() - call.start_time) / (call.parent ? 4 : 2);
    call.grace_timer = environment_.clock->start_timer(
        std::clamp(delay, kMinGracePeriod, kFlushDelay), bind_call(call.id, [this](Call& waiting) {
          waiting.completion ? run_completion(waiting) : flush_replies(waiting);
        }));
  }

  void flush_replies(Call& call) {
    if (!call.parent) return;
    wire::GatherMessage message;
    wire::GatherAnswer& answer = *message.mutable_answer();
    answer.set_call_id(call.parent->call_id);
    std::map<std::string_view, wire::GatherReplyGroup*> groups;
    for (auto& [node, reply] : call.replies) {
      const auto found = groups.find(reply.payload);
      wire::GatherReplyGroup* const group =
          found != groups.end() ? found->second : answer.add_groups();
      if (found == groups.end()) {
        group->set_payload(std::move(reply.payload));
        groups.emplace(group->payload(), group);
      }
      group->add_node_ids(node);
      group->add_boot_ids(reply.boot_id);
    }
    answer.mutable_refused_node_ids()->Add(call.refusals.begin(), call.refusals.end());
    send_message(call.parent->node_id, message);
    call.replies.clear();
    call.refusals.clear();
    call.buffered_bytes = 0;
    call.flush_timer.reset();
    call.grace_timer.reset();
  }

  static void run_completion(Call& call) {
    std::exchange(call.completion, nullptr)(std::exchange(call.replies, {}));
  }

  void end_call(Call& call) {
    calls_.erase(call.id);
    if (call.completion) run_completion(call);
    if (!call.replies.empty() || !call.refusals.empty()) flush_replies(call);
  }

  Environment& environment_;
  std::uint64_t next_call_id_;  // Starts at the boot ID, so that late answers match no new call.
  std::array<Handler, kServiceCount> handlers_;
  std::function<void(ConfigurationPointer)> configuration_handler_;
  std::map<NodeId, std::uint32_t> peer_epochs_;  // The last one that each has sent or been sent.
  std::set<NodeId> dead_ids_;
  std::map<std::uint64_t, std::shared_ptr<Call>> calls_;
};

}  // namespace

std::unique_ptr<Gatherer> create_gatherer(Environment& environment) {
  return std::make_unique<TreeGatherer>(environment);
}

}  // namespace neroli
