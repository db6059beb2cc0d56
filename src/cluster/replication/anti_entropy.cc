#include "cluster/replication/anti_entropy.h"

#include <utility>
#include <vector>

#include "cluster/replication/record_exchange.h"
#include "cluster/replication/replica_summary.h"

namespace neroli {
namespace {

constexpr Duration kExchangeInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxSkippedExchanges = 2;
constexpr Duration kMaxHeartbeatGap = std::chrono::seconds(2);

}  // namespace

AntiEntropy::AntiEntropy(RecordContext context, const Membership& membership)
    : context_(context),
      membership_(membership),
      heartbeat_time_(context.environment.clock->get_time()) {
  exchange_timer_ = context_.environment.clock->start_timer(
      Duration(context_.environment.generate_random() % kExchangeInterval.count()),
      [this] { run_periodic_exchange(); });
}

void AntiEntropy::handle_view_update() {
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  if (!coordinator_id || context_.environment.get_node_count() == 1) return;
  const TimePoint now = context_.environment.clock->get_time();
  if (now - std::exchange(heartbeat_time_, now) > kMaxHeartbeatGap) may_be_superseded_ = true;
  if (!context_.replica.is_caught_up()) may_be_superseded_ = false;
  if (!may_be_superseded_) return;
  // The coordinator runs the replica queries, so it has the newest boot records.
  const bool can_ask_coordinator =
      !membership_.is_coordinator() && membership_.get_state(*coordinator_id) == NodeState::kReady;
  if (const auto peer = can_ask_coordinator ? coordinator_id : choose_peer(NodeState::kReady)) {
    merge_peer(*peer, /*includes_jobs=*/false, [this](bool is_synced) {
      if (is_synced) may_be_superseded_ = false;
    });
  }
}

void AntiEntropy::run_periodic_exchange() {
  exchange_timer_ = context_.environment.clock->start_timer(kExchangeInterval,
                                                            [this] { run_periodic_exchange(); });
  if (!context_.replica.is_caught_up()) return;
  // While writes arrive, most differences are records that are on their way.
  const std::uint64_t root_digest = context_.replica.get_index().get_root_digest();
  const bool has_changed = std::exchange(previous_root_digest_, root_digest) != root_digest;
  if (is_busy_ || (has_changed && skipped_exchange_count_++ < kMaxSkippedExchanges)) return;
  skipped_exchange_count_ = 0;
  const std::optional<NodeId> peer = choose_peer(NodeState::kLive);
  if (!peer) return;
  is_busy_ = true;
  merge_peer(*peer, /*includes_jobs=*/true, [this](bool /*is_synced*/) { is_busy_ = false; });
}

std::optional<NodeId> AntiEntropy::choose_peer(NodeState min_state) const {
  const Environment& environment = context_.environment;
  std::vector<NodeId> peers = list_node_neighbors(*environment.configuration, environment.node_id);
  std::erase_if(peers, [&](NodeId peer) { return membership_.get_state(peer) < min_state; });
  if (peers.empty()) peers = membership_.list_nodes(min_state);
  std::erase(peers, environment.node_id);
  if (peers.empty()) return std::nullopt;
  return peers[environment.generate_random() % peers.size()];
}

void AntiEntropy::merge_peer(NodeId peer, bool includes_jobs, const SyncCallback& callback) {
  wire::RecordRequest request;
  request.mutable_summary();
  request.set_boot_digest(context_.replica.get_boot_digest());
  send_record_request(context_.gatherer, peer, request, [=, this](const auto& reply) {
    if (!reply || !reply->message.has_summary()) return callback(false);
    const BootTable boot_table =
        context_.replica.get_boot_table().overlay_records(reply->message.boot_records());
    if (!includes_jobs) return context_.replica.merge_boot_table(boot_table, callback);
    const ReplicaSummary summary{reply->boot_id, reply->message.summary().root_digest()};
    merge_replicas(context_, {{{peer, summary}}, boot_table},
                   [callback](const ReplicaSummaries& merged) { callback(!merged.empty()); });
  });
}

}  // namespace neroli
