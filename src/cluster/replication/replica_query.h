#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/replication/replica_summary.h"

namespace neroli {

// The timeout of one round of a replica query.
inline constexpr Duration kReplicaQueryRoundTimeout = std::chrono::seconds(2);
// How long absent nodes are awaited before a node catches up from marked stores or founds a
// cluster.
inline constexpr Duration kAbsentNodeTimeout = std::chrono::seconds(3);

// Collects the summaries of all replicas for the nodes that catch up. If each asked for itself, the
// start of a cluster would cost a number of messages that is quadratic in its size.
//
// A replica query has two rounds. In the first, the replicas sync the requesters' boot records. Its
// result is the second round's summaries of the replicas that answered both under one boot ID, so
// there was an instant at which all of them held those boot records.
class ReplicaQuery {
 public:
  ReplicaQuery(RecordContext context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Passes a serialized wire::RecordReply from a replica query that starts after this call: an
  // earlier one could miss a record that the requester acknowledged before it lost its disk.
  void request_replica_query(NodeId requester_id, const wire::ReplicaQueryRequest& request,
                             std::function<void(std::string)> reply);

 private:
  struct Request {
    NodeId requester_id = 0;
    wire::ReplicaQueryRequest message;
    std::function<void(std::string)> reply;
  };

  void start_first_round();
  [[nodiscard]] bool has_ready_quorum(const ReplicaSummaries& summaries) const;
  void start_second_round(SummaryResult first_round);
  void finish_replica_query(const SummaryResult& result, bool may_omit_absent_nodes);

  RecordContext context_;
  const Membership& membership_;
  std::vector<Request> active_requests_;  // Of the replica query in progress.
  std::vector<Request> waiting_requests_;
  // Until then, a node that has reported unloaded jobs is not absent for stores without a job.
  TimePoint load_deadline_ = TimePoint::min();
};

}  // namespace neroli
