#include "cluster/replication/replica_summary.h"

#include <algorithm>
#include <memory>
#include <tuple>
#include <utility>

#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

struct ReplicaMerge {
  RecordContext context;
  // Replicas with one root digest hold the same records: merging one merges all.
  std::map<std::uint64_t, ReplicaSummaries> pending_by_digest;
  ReplicaSummaries merged;
  std::function<void(ReplicaSummaries)> callback;
};

void merge_next_group(const std::shared_ptr<ReplicaMerge>& merge) {
  if (merge->pending_by_digest.empty()) return merge->callback(std::move(merge->merged));
  const auto finish_group = [merge](bool is_merged) {
    auto group = merge->pending_by_digest.extract(merge->pending_by_digest.begin());
    if (is_merged) merge->merged.merge(group.mapped());
    merge_next_group(merge);
  };
  const RecordContext& context = merge->context;
  const auto& [root_digest, members] = *merge->pending_by_digest.begin();
  const auto self = members.find(context.environment.node_id);
  if (root_digest == kEmptyRootDigest ||
      root_digest == context.replica.get_index().get_root_digest() ||
      (self != members.end() && self->second.boot_id == context.replica.get_boot_id())) {
    return finish_group(true);
  }
  const auto& [peer, summary] = *std::next(
      members.begin(),
      static_cast<std::ptrdiff_t>(context.environment.generate_random() % members.size()));
  pull_records(context, peer, summary.boot_id, finish_group);
}

}  // namespace

std::vector<NodeId> select_summaries(const ReplicaSummaries& summaries,
                                     bool ReplicaSummary::* flag) {
  std::vector<NodeId> node_ids;
  for (const auto& [node, summary] : summaries) {
    if (summary.*flag) node_ids.push_back(node);
  }
  return node_ids;
}

void gather_summaries(Gatherer& gatherer, SummaryRequest request,
                      std::function<void(SummaryResult)> callback) {
  wire::RecordRequest message;
  *message.mutable_summary()->mutable_boot_records() = request.boot_table.encode_records();

  const auto summaries = std::make_shared<ReplicaSummaries>();
  const auto tally = std::make_shared<BootRecordTally>(request.boot_table);
  const auto has_unloaded_jobs = std::make_shared<bool>();
  const auto add_reply = [=](NodeId node, const GatherReply& gather_reply) {
    const auto reply = parse_message<wire::RecordReply>(gather_reply.payload);
    *has_unloaded_jobs |= reply.has_unloaded_jobs();
    if (!reply.has_summary()) return;
    tally->add_reply(node, reply);
    (*summaries)[node] = {get_replica_boot_id(gather_reply.boot_id, reply),
                          reply.summary().root_digest(),
                          reply.is_ready(),
                          reply.summary().has_complete_history(),
                          reply.summary().has_succeeded(),
                          reply.summary().is_established()};
  };
  gatherer.gather_replies(
      {.service = GatherService::kRecords,
       .targets = std::move(request.targets),
       .payload = message.SerializeAsString(),
       .timeout = request.timeout,
       .is_sufficient =
           [summaries,
            is_sufficient = std::move(request.is_sufficient)](const GatherReplies& replies) {
             return is_sufficient && is_sufficient(*summaries, replies);
           },
       .on_reply = add_reply},
      [=, callback = std::move(callback)](const GatherReplies&) {
        for (auto& [node, summary] : *summaries) {
          if (tally->is_superseded(node)) summary.is_countable = false;
        }
        callback({std::move(*summaries), tally->get_merged_table(), *has_unloaded_jobs});
      });
}

wire::RecordReply encode_summary_result(const SummaryResult& result) {
  wire::RecordReply reply;
  *reply.mutable_boot_records() = result.boot_table.encode_records();
  std::map<std::tuple<std::uint64_t, bool, bool, bool>, wire::SummaryGroup*> groups;
  for (const auto& [node, summary] : result.summaries) {
    wire::SummaryGroup*& group = groups[{summary.root_digest, summary.is_ready,
                                         summary.has_complete_history, summary.is_established}];
    if (group == nullptr) {
      group = reply.add_groups();
      group->set_root_digest(summary.root_digest);
      group->set_is_ready(summary.is_ready);
      group->set_has_complete_history(summary.has_complete_history);
      group->set_is_established(summary.is_established);
    }
    group->add_node_ids(node);
    group->add_boot_ids(summary.boot_id);
  }
  return reply;
}

SummaryResult decode_summary_result(const wire::RecordReply& reply) {
  SummaryResult result{{}, BootTable().overlay_records(reply.boot_records())};
  for (const wire::SummaryGroup& group : reply.groups()) {
    for (int index = 0; index < std::min(group.node_ids_size(), group.boot_ids_size()); ++index) {
      result.summaries[group.node_ids(index)] = {group.boot_ids(index),
                                                 group.root_digest(),
                                                 group.is_ready(),
                                                 group.has_complete_history(),
                                                 true,
                                                 group.is_established()};
    }
  }
  return result;
}

void merge_replicas(RecordContext context, const SummaryResult& result,
                    std::function<void(ReplicaSummaries)> callback) {
  const auto merge =
      std::make_shared<ReplicaMerge>(ReplicaMerge{context, {}, {}, std::move(callback)});
  for (const auto& [node, summary] : result.summaries) {
    merge->pending_by_digest[summary.root_digest].emplace(node, summary);
  }
  context.replica.merge_boot_table(result.boot_table, [merge](bool is_synced) {
    is_synced ? merge_next_group(merge) : merge->callback({});
  });
}

}  // namespace neroli
