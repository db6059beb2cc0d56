#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "cluster/replication/replica.h"
#include "cluster/replication/replica_survey.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// The requests that one replica makes of another.

// Upper bound on the record bytes in one message, unless a single record is larger.
inline constexpr std::size_t kMaxRecordBytesPerMessage = std::size_t{1} << 20;

// Answers the record requests of all nodes from `replica` and `survey`.
void serve_record_requests(Gatherer& gatherer, Replica& replica, ReplicaSurvey& survey);

struct PeerReply {
  BootId boot_id = 0;
  wire::RecordReply message;
};

// Passes std::nullopt if `peer` does not reply.
void send_record_request(Gatherer& gatherer, NodeId peer, const wire::RecordRequest& request,
                         std::function<void(std::optional<PeerReply>)> callback);

// Fetches the records of `entries` from `peer`. Fails unless each has at least the given version.
// Precondition: `entries` is not empty.
void fetch_records(Gatherer& gatherer, NodeId peer, std::vector<VersionedId> entries,
                   RecordsCallback callback);

}  // namespace neroli
