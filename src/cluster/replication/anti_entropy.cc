#include "cluster/replication/anti_entropy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

constexpr Duration kExchangeInterval = milliseconds(1000);
constexpr std::size_t kMaxSkippedExchanges = 2;
// How long a majority waits for the other nodes when too few nodes have caught up.
constexpr Duration kAbsentNodeTimeout = milliseconds(3000);
constexpr Duration kSurveyTransferTimeout = milliseconds(1000);
constexpr Duration kCatchUpRetryDelay = milliseconds(50);
// Spreads the survey requests of a large cluster that starts at once.
constexpr Duration kCatchUpSpreadPerNode = std::chrono::microseconds(500);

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
  if (!context_.replica.is_caught_up()) return attempt_catch_up();
  // While writes arrive, most differences are records that are on their way.
  const std::uint64_t root_digest = context_.replica.get_root_digest();
  const bool has_changed = std::exchange(previous_root_digest_, root_digest) != root_digest;
  if (is_busy_ || (has_changed && skipped_exchange_count_++ < kMaxSkippedExchanges)) return;
  skipped_exchange_count_ = 0;
  exchange_with_neighbor();
}

void AntiEntropy::exchange_with_neighbor() {
  Environment& environment = context_.environment;
  std::vector<NodeId> peers =
      list_grid_neighbors(environment.node_id, environment.get_node_count());
  std::erase_if(peers,
                [&](NodeId peer) { return membership_.get_state(peer) == NodeState::kDead; });
  if (peers.empty()) peers = membership_.list_nodes(NodeState::kLive);
  std::erase(peers, environment.node_id);
  if (peers.empty()) return;
  const NodeId peer = peers[environment.generate_random() % peers.size()];
  is_busy_ = true;
  send_record_request(
      context_.gatherer, peer, create_summary_request(),
      [this, peer](const std::optional<PeerReply>& reply) {
        is_busy_ = reply && reply->message.root_digest() != context_.replica.get_root_digest();
        if (!is_busy_) return;
        pull_records(peer, reply->boot_id, 0, [this](bool /*is_merged*/) { is_busy_ = false; });
      });
}

bool AntiEntropy::has_waited_for_absent_nodes() const {
  return majority_time_ &&
         context_.environment.clock->get_time() - *majority_time_ >= kAbsentNodeTimeout;
}

void AntiEntropy::attempt_catch_up() {
  Environment& environment = context_.environment;
  if (!context_.replica.is_loaded() || context_.replica.is_caught_up()) return;
  const std::size_t live_count = membership_.list_nodes(NodeState::kLive).size();
  if (live_count < get_majority_size(environment)) return majority_time_.reset();
  if (!majority_time_) majority_time_ = environment.clock->get_time();
  const bool can_succeed = live_count == environment.get_node_count() ||
                           has_waited_for_absent_nodes() ||
                           membership_.list_nodes(NodeState::kReady).size() >=
                               get_catch_up_quorum_size(context_.environment);
  if (!can_succeed || std::exchange(is_busy_, true)) return;
  Duration delay{};
  if (!is_full_mesh(environment)) {
    delay = kCatchUpSpreadPerNode *
            static_cast<int>(environment.generate_random() % environment.get_node_count());
  }
  catch_up_timer_ = environment.clock->start_timer(delay, [this] { request_summaries(); });
}

void AntiEntropy::request_summaries() {
  const NodeId self = context_.environment.node_id;
  wire::RecordRequest request;
  request.mutable_survey();
  context_.gatherer.gather_replies(
      {GatherService::kRecords,
       {membership_.get_coordinator_id().value_or(self)},
       request.SerializeAsString(),
       kMaxSurveyDuration + kSurveyTransferTimeout},
      [this](const GatherReplies& replies) {
        const auto attempt = std::make_shared<Attempt>();
        if (!replies.empty()) {
          attempt->groups =
              list_groups(parse_message<wire::RecordReply>(replies.begin()->second.payload));
        }
        merge_next_group(attempt);
      });
}

std::vector<AntiEntropy::Group> AntiEntropy::list_groups(const wire::RecordReply& survey) const {
  const Environment& environment = context_.environment;
  std::vector<Group> groups;
  for (const wire::SummaryGroup& encoded : survey.groups()) {
    Group group{encoded.root_digest(), {}, 0};
    for (int index = 0; index < std::min(encoded.node_ids_size(), encoded.boot_ids_size());
         ++index) {
      const NodeId node = encoded.node_ids(index);
      if (node == environment.node_id || node >= environment.get_node_count()) continue;
      group.members.emplace_back(node, encoded.boot_ids(index));
    }
    if (encoded.is_ready()) group.ready_count = group.members.size();
    if (!group.members.empty()) groups.push_back(std::move(group));
  }
  std::ranges::stable_sort(groups, {}, &Group::ready_count);
  return groups;
}

void AntiEntropy::merge_next_group(const std::shared_ptr<Attempt>& attempt) {
  if (attempt->groups.empty() ||
      attempt->merged_ready_count >= get_catch_up_quorum_size(context_.environment)) {
    return finish_attempt(*attempt);
  }
  const auto finish_group = [this, attempt](bool is_merged) {
    if (is_merged) {
      attempt->merged_count += attempt->groups.back().members.size();
      attempt->merged_ready_count += attempt->groups.back().ready_count;
    } else {
      attempt->has_failed_merge = true;
    }
    attempt->groups.pop_back();
    merge_next_group(attempt);
  };
  const Group& group = attempt->groups.back();
  if (group.root_digest == context_.replica.get_root_digest()) return finish_group(true);
  const auto [peer, boot_id] =
      group.members[context_.environment.generate_random() % group.members.size()];
  pull_records(peer, boot_id, 0, finish_group);
}

void AntiEntropy::finish_attempt(const Attempt& attempt) {
  const std::size_t merged_count = attempt.merged_count + 1;  // With this node.
  if (attempt.merged_ready_count >= get_catch_up_quorum_size(context_.environment)) {
    record_probe("catch_up_from_ready_nodes");
  } else if (merged_count == context_.environment.get_node_count()) {
    record_probe("catch_up_from_all_nodes");
  } else if (!attempt.has_failed_merge && has_waited_for_absent_nodes() &&
             merged_count >= get_majority_size(context_.environment)) {
    record_probe("catch_up_after_timeout");
  } else {
    catch_up_timer_ = context_.environment.clock->start_timer(kCatchUpRetryDelay, [this] {
      is_busy_ = false;
      attempt_catch_up();
    });
    return;
  }
  spdlog::info("caught up from {} nodes with {} job records", merged_count,
               context_.metrics.record_count);
  is_busy_ = false;
  majority_time_.reset();
  context_.replica.mark_caught_up();
}

void AntiEntropy::pull_records(NodeId peer, BootId boot_id, std::uint32_t first_bucket,
                               const std::function<void(bool)>& callback) {
  if (first_bucket >= Replica::kBucketCount) return callback(true);
  wire::RecordRequest request;
  const auto& digests = context_.replica.get_bucket_digests();
  request.mutable_inventory()->mutable_bucket_digests()->Add(digests.begin(), digests.end());
  request.mutable_inventory()->set_first_bucket(first_bucket);
  send_record_request(
      context_.gatherer, peer, request, [=, this](const std::optional<PeerReply>& reply) {
        if (!reply || reply->boot_id != boot_id || reply->message.next_bucket() <= first_bucket) {
          return callback(false);
        }
        const auto pull_remainder = [=, this,
                                     bucket = reply->message.next_bucket()](bool is_merged) {
          is_merged ? pull_records(peer, boot_id, bucket, callback) : callback(false);
        };
        std::vector<VersionedId> entries = decode_versioned_ids(reply->message.versions());
        std::erase_if(entries, [&](const VersionedId& entry) {
          return entry.version <= context_.replica.get_stored_version(entry.id);
        });
        if (entries.empty()) return pull_remainder(true);
        record_probe("anti_entropy_fetched");
        fetch_records(context_.gatherer, peer, std::move(entries),
                      [this, pull_remainder](std::optional<std::vector<Record>> records) {
                        if (!records) return pull_remainder(false);
                        context_.replica.merge_records(std::move(*records), pull_remainder);
                      });
      });
}

}  // namespace neroli
