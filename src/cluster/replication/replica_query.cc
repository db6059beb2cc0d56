#include "cluster/replication/replica_query.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// Covers a restart or a pause of a node that loads its store.
constexpr Duration kLoadingNodeTimeout = std::chrono::seconds(10);

}  // namespace

void ReplicaQuery::request_replica_query(NodeId requester_id,
                                         const wire::ReplicaQueryRequest& request,
                                         std::function<void(std::string)> reply) {
  waiting_requests_.push_back({requester_id, request, std::move(reply)});
  if (active_requests_.empty()) start_first_round();
}

void ReplicaQuery::start_first_round() {
  std::ranges::move(std::exchange(waiting_requests_, {}), std::back_inserter(active_requests_));
  BootTable boot_table = context_.replica.get_boot_table();
  std::vector<NodeId> requester_ids;
  for (const Request& request : active_requests_) {
    boot_table.merge_table(boot_table.overlay_records(request.message.boot_records()));
    requester_ids.push_back(request.requester_id);
  }
  const auto is_sufficient = [this, requester_ids](const ReplicaSummaries& summaries,
                                                   const GatherReplies& replies) {
    const auto has_replied = [&](NodeId node) { return replies.contains(node); };
    return has_quorum_replied(context_.environment.configuration, replies) &&
           std::ranges::all_of(requester_ids, has_replied) &&
           (has_ready_quorum(summaries) ||
            std::ranges::all_of(membership_.list_nodes(NodeState::kLive), has_replied));
  };
  gather_summaries(context_.gatherer,
                   {.targets = list_all_nodes(context_.environment),
                    .boot_table = std::move(boot_table),
                    .timeout = kReplicaQueryRoundTimeout,
                    .is_sufficient = is_sufficient},
                   [this](SummaryResult result) {
                     if (result.has_unloaded_jobs)
                       load_deadline_ =
                           context_.environment.clock->get_time() + kLoadingNodeTimeout;
                     std::erase_if(result.summaries,
                                   [](const auto& entry) { return !entry.second.is_countable; });
                     start_second_round(std::move(result));
                   });
}

bool ReplicaQuery::has_ready_quorum(const ReplicaSummaries& summaries) const {
  return context_.environment.configuration->intersects_majorities(
      select_summaries(summaries, &ReplicaSummary::is_ready));
}

void ReplicaQuery::start_second_round(SummaryResult first_round) {
  SummaryRequest request{.targets = {},
                         .boot_table = std::move(first_round.boot_table),
                         .timeout = kReplicaQueryRoundTimeout};
  for (const auto& [node, summary] : first_round.summaries) request.targets.push_back(node);
  gather_summaries(
      context_.gatherer, std::move(request),
      [this, first_summaries = std::move(first_round.summaries)](SummaryResult result) {
        std::erase_if(result.summaries, [&](const auto& entry) {
          const auto& [node, summary] = entry;
          return !summary.is_countable || summary.boot_id != first_summaries.at(node).boot_id;
        });
        const bool is_complete = result.summaries.size() == first_summaries.size();
        if (!is_complete) record_probe("replica_query_source_dropped");
        // The loading store may be a restored one, and the only one with the cluster's jobs.
        const bool awaits_load =
            context_.environment.clock->get_time() < load_deadline_ &&
            std::ranges::all_of(
                result.summaries,
                [](const auto& entry) { return entry.second.root_digest == kEmptyRootDigest; });
        finish_replica_query(result, is_complete && !awaits_load);
      });
}

void ReplicaQuery::finish_replica_query(const SummaryResult& result, bool may_omit_absent_nodes) {
  wire::RecordReply message = encode_summary_result(result);
  message.set_may_omit_absent_nodes(may_omit_absent_nodes);
  const std::string payload = message.SerializeAsString();
  for (const Request& request : std::exchange(active_requests_, {})) request.reply(payload);
  if (!waiting_requests_.empty()) start_first_round();
}

}  // namespace neroli
