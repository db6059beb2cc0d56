#pragma once

#include <functional>
#include <string>

#include "cluster/replication/replica_query.h"

namespace neroli {

// Answers the record requests of all nodes from this node's replica.
class RecordServer {
 public:
  using PromiseHandler = std::function<wire::PromiseReply(const wire::PromiseRequest&)>;

  // Registers the handler of GatherService::kRecords.
  RecordServer(RecordContext context, const Membership& membership, PromiseHandler answer_promise);

 private:
  void answer_request(wire::RecordRequest request, const std::function<void(std::string)>& reply);
  void answer_summary(const wire::RecordRequest& request,
                      const std::function<void(wire::RecordReply)>& send_reply);

  RecordContext context_;
  ReplicaQuery replica_query_;
  PromiseHandler answer_promise_;
};

}  // namespace neroli
