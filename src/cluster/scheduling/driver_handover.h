#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "cluster/scheduling/assignments.h"
#include "jobs/search_service.h"

namespace neroli {

struct HandoverRequest {
  NodeId driver_id = 0;
  std::uint64_t attempt_id = 0;            // All requests of one attempt go to the same node.
  std::vector<NodeId> successor_ids = {};  // If empty, any ready node.
  // These are the fields of wire::Handover.
  bool is_planned = false;
  bool awaits_invitation = false;
};

// Asks one node to replace the driver.
void request_driver_handover(const Environment& environment, Gatherer& gatherer,
                             const Membership& membership, const std::string& job_id,
                             HandoverRequest handover);

// Gives a large job to another driver as soon as its members find the driver silent, or the driver
// requests it. It needs no coordinator, which may be the same node. A lost request costs only time:
// the coordinator replaces a dead driver, and a live one repeats the failure.
class DriverHandover {
 public:
  // Receives the uncommitted record that names this node, the driver that it replaces
  // unless that one still works, and wire::Handover::awaits_invitation.
  using TakeoverHandler = std::function<void(const Record&, std::optional<NodeId> lost_driver_id,
                                             bool awaits_invitation)>;

  DriverHandover(RecordContext context, Membership& membership, Replicator& replicator,
                 const Assignments& assignments, TakeoverHandler take_over_job)
      : context_(context),
        membership_(membership),
        replicator_(replicator),
        assignments_(assignments),
        take_over_job_(std::move(take_over_job)) {}

  void handle_request(NodeId origin, const wire::Handover& request);

 private:
  RecordContext context_;
  Membership& membership_;
  Replicator& replicator_;
  const Assignments& assignments_;
  TakeoverHandler take_over_job_;
};

}  // namespace neroli
