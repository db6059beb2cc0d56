#include "cluster/replication/replica_query.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"

namespace neroli {

void ReplicaQuery::request_replica_query(NodeId requester_id,
                                         const wire::ReplicaQueryRequest& request,
                                         std::function<void(std::string)> reply) {
  waiting_requests_.push_back({requester_id, request, std::move(reply)});
  if (active_requests_.empty()) start_first_round();
}

void ReplicaQuery::handle_view_update() {
  const TimePoint now = context_.environment.clock->get_time();
  for (auto& [node, deadline] : restart_deadlines_)
    deadline = std::min(deadline, now + kUnreadyNodeRestartTimeout);
  for (const NodeId node : membership_.list_nodes(NodeState::kLive)) {
    if (membership_.get_state(node) == NodeState::kReady) {
      restart_deadlines_.erase(node);
    } else {
      restart_deadlines_[node] = TimePoint::max();
    }
  }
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
                     ids_without_jobs_.clear();
                     for (const auto& [node, summary] : result.summaries) {
                       if (summary.root_digest == kEmptyRootDigest) ids_without_jobs_.insert(node);
                     }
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
        finish_replica_query(result, is_complete && !must_wait_for_live_nodes(result));
      });
}

// If no store of `result` has a job, all jobs can be in a restored store that a live node still
// opens, loads or salvages. That node is not absent, even during a restart or a short pause.
// Logs each change of the awaited nodes.
bool ReplicaQuery::must_wait_for_live_nodes(const SummaryResult& result) {
  const auto has_jobs = [](const auto& entry) {
    return entry.second.root_digest != kEmptyRootDigest;
  };
  if (std::ranges::any_of(result.summaries, has_jobs) || has_ready_quorum(result.summaries))
    return false;
  std::vector<NodeId> awaited_ids = list_all_nodes(context_.environment);
  const TimePoint now = context_.environment.clock->get_time();
  // A replica query without boot records makes no node ready, so the bootstrapping nodes' marks are
  // not delayed.
  const bool may_any_restart = now < initial_restart_deadline_ && !result.boot_table.is_empty();
  std::erase_if(awaited_ids, [&](NodeId node) {
    const bool may_restart =
        may_any_restart || (restart_deadlines_.contains(node) && now < restart_deadlines_.at(node));
    return ids_without_jobs_.contains(node) ||
           (membership_.get_state(node) == NodeState::kDead && !may_restart);
  });
  if (std::exchange(logged_awaited_ids_, awaited_ids) != awaited_ids && !awaited_ids.empty()) {
    spdlog::warn(
        "no readable job store has a job, so the cluster waits until node {} has loaded its store "
        "or is stopped",
        fmt::join(awaited_ids, ", "));
  }
  return !awaited_ids.empty();
}

void ReplicaQuery::finish_replica_query(const SummaryResult& result, bool may_omit_absent_nodes) {
  wire::RecordReply message = encode_summary_result(result);
  message.set_may_omit_absent_nodes(may_omit_absent_nodes);
  const std::string payload = message.SerializeAsString();
  for (const Request& request : std::exchange(active_requests_, {})) request.reply(payload);
  if (!waiting_requests_.empty()) start_first_round();
}

}  // namespace neroli
