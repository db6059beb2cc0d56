#include "cluster/replication/anti_entropy.h"

#include <utility>
#include <vector>

#include "cluster/replication/record_exchange.h"
#include "cluster/replication/replica_summary.h"

namespace neroli {
namespace {

constexpr Duration kExchangeInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxSkippedExchanges = 2;

}  // namespace

AntiEntropy::AntiEntropy(RecordContext context, const Membership& membership)
    : context_(context), membership_(membership) {
  exchange_timer_ = context_.environment.clock->start_timer(
      Duration(context_.environment.generate_random() % kExchangeInterval.count()),
      [this] { run_periodic_exchange(); });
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
  if (const std::optional<NodeId> peer = choose_peer()) exchange_with_peer(*peer);
}

std::optional<NodeId> AntiEntropy::choose_peer() const {
  const Environment& environment = context_.environment;
  std::vector<NodeId> peers =
      list_grid_neighbors(environment.node_id, environment.get_node_count());
  std::erase_if(peers,
                [&](NodeId peer) { return membership_.get_state(peer) == NodeState::kDead; });
  if (peers.empty()) peers = membership_.list_nodes(NodeState::kLive);
  std::erase(peers, environment.node_id);
  if (peers.empty()) return std::nullopt;
  return peers[environment.generate_random() % peers.size()];
}

void AntiEntropy::exchange_with_peer(NodeId peer) {
  is_busy_ = true;
  wire::RecordRequest request;
  request.mutable_summary();
  request.set_boot_digest(context_.replica.get_boot_digest());
  send_record_request(
      context_.gatherer, peer, request, [this, peer](const std::optional<PeerReply>& reply) {
        is_busy_ = reply && reply->message.has_summary();
        if (!is_busy_) return;
        const SummaryResult result{
            {{peer, {reply->boot_id, reply->message.summary().root_digest()}}},
            context_.replica.get_boot_table().overlay_records(reply->message.boot_records())};
        merge_replicas(context_, result, [this](const ReplicaSummaries&) { is_busy_ = false; });
      });
}

}  // namespace neroli
