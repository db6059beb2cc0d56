#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "cluster/replication/record_context.h"

namespace neroli {

// The root digest of a replica without job records.
inline constexpr std::uint64_t kEmptyRootDigest = 0;

// What a replica has reported about itself.
struct ReplicaSummary {
  BootId boot_id = 0;  // Of the replica.
  std::uint64_t root_digest = 0;
  bool is_ready = false;
  bool has_complete_history = false;
  // False if the replica is superseded, or has failed to sync the request.
  bool is_countable = false;
  bool is_established = false;
};
using ReplicaSummaries = std::map<NodeId, ReplicaSummary>;

// Returns the nodes in whose summaries `flag` is set.
std::vector<NodeId> select_summaries(const ReplicaSummaries& summaries,
                                     bool ReplicaSummary::* flag);

struct SummaryRequest {
  std::vector<NodeId> targets;
  BootTable boot_table;  // The targets sync it before they reply.
  Duration timeout{};
  // Optional. Ends the gather early by returning true.
  std::function<bool(const ReplicaSummaries&, const GatherReplies&)> is_sufficient = nullptr;
};

struct SummaryResult {
  ReplicaSummaries summaries;      // Omits the nodes whose store is not readable.
  BootTable boot_table;            // Merged from the request and all replies.
  bool has_unloaded_jobs = false;  // One of the omitted nodes has said so.
};

void gather_summaries(Gatherer& gatherer, SummaryRequest request,
                      std::function<void(SummaryResult)> callback);

// The form in which a replica query returns its result. Precondition: every summary is countable.
wire::RecordReply encode_summary_result(const SummaryResult& result);
SummaryResult decode_summary_result(const wire::RecordReply& reply);

// Merges the boot records of `result` and the job records of its replicas into this node's replica.
// Passes the summaries of the replicas that are merged and synced, possibly inside the call.
void merge_replicas(RecordContext context, const SummaryResult& result,
                    std::function<void(ReplicaSummaries)> callback);

}  // namespace neroli
