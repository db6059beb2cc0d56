#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "jobs/job_record.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {

// A serialized record starts with its ID. The next field is the state, which a claim record omits.
inline bool has_claim_record(const simulation::Message& message, const JobId& id) {
  return message.payload.find(encode_job_id(id) + '\x18') != std::string::npos;
}

// A job record inside a claim record does not count.
inline bool has_job_record(const simulation::Message& message, const JobId& id) {
  return message.payload.find(encode_job_id(id) + '\x10') != std::string::npos &&
         !has_claim_record(message, id);
}

struct RecordLoss {
  bool spares_sender = true;  // A node's messages to itself arrive.
  bool includes_claims = false;
};

// Drops each message with a record of one of `ids`, until the message hook is replaced.
inline void drop_records(TestCluster& cluster, const std::vector<JobId>& ids,
                         RecordLoss loss = {}) {
  cluster.simulator.get_network().set_message_hook([=](const simulation::Message& message) {
    const auto has_record = [&](const JobId& id) {
      return has_job_record(message, id) || (loss.includes_claims && has_claim_record(message, id));
    };
    const bool is_dropped = std::ranges::any_of(ids, has_record) &&
                            !(loss.spares_sender && message.sender == message.receiver);
    return simulation::MessageAction{.copy_count = is_dropped ? 0U : 1U};
  });
}

}  // namespace neroli
