#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "cluster/scheduling/assignments.h"
#include "jobs/search_service.h"

namespace neroli {

// Asks one node to replace `driver_id`. All members of one attempt ask the same node.
void request_driver_handover(const Environment& environment, Gatherer& gatherer,
                             const Membership& membership, const std::string& job_id,
                             NodeId driver_id, std::uint64_t attempt_id, bool is_planned,
                             const SearchOutcome* searched_outcome = nullptr);

// Asks `successor_id` to take the job over from `driver_id`. `searched_outcome` may be null.
// With `awaits_invitation`, the successor resumes the search without waiting for a slot.
// With `is_idle`, `driver_id` has not searched the job.
void send_handover(Gatherer& gatherer, NodeId successor_id, const std::string& job_id,
                   NodeId driver_id, bool is_planned, const SearchOutcome* searched_outcome,
                   bool awaits_invitation, bool is_idle);

struct LargestNode {
  std::optional<NodeId> ready_id;  // The ready node with the most memory, if this one has less.
  bool may_be_down = false;        // A node that has not answered can have more than all others.
  std::vector<NodeId> absent_ids;  // The nodes that have not answered, ascending.
};

// `completion` runs later. The references must outlive the call.
void find_largest_node(const Environment& environment, Gatherer& gatherer,
                       const Membership& membership,
                       std::function<void(const LargestNode&)> completion);

// Gives a large job to another driver as soon as its members find the driver silent, or the driver
// requests it. It needs no coordinator, which may be the same node. A lost request costs only time:
// the coordinator replaces a dead driver, and a live one repeats the failure.
class DriverHandover {
 public:
  // Receives the uncommitted record that names this node, the driver that it replaces
  // unless that one still works, any SearchRequest::searched_outcome, and
  // wire::Handover::awaits_invitation.
  using TakeoverHandler =
      std::function<void(const Record&, std::optional<NodeId> lost_driver_id,
                         std::shared_ptr<const SearchOutcome>, bool awaits_invitation)>;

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
