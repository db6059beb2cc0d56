#include "cluster/scheduling/driver_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <memory>
#include <tuple>

#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);
// Short, because the driver has already missed a member's timeout and its attempt has ended.
constexpr Duration kDriverPingTimeout = std::chrono::milliseconds(150);

}  // namespace

void request_driver_handover(const Environment& environment, Gatherer& gatherer,
                             const Membership& membership, const std::string& job_id,
                             HandoverRequest handover) {
  std::vector<NodeId>& candidates = handover.successor_ids;
  if (candidates.empty()) candidates = membership.list_nodes(NodeState::kReady);
  std::erase(candidates, handover.driver_id);
  if (candidates.empty()) return;
  // The silent driver would relay the gathers of a successor in its own row.
  const std::size_t column_count = get_grid_column_count(environment.get_node_count());
  const auto get_row = [&](NodeId node) {
    return environment.configuration->find_position(node).value_or(node) / column_count;
  };
  const NodeId successor_id = std::ranges::min(candidates, {}, [&](NodeId node) {
    std::size_t hash = handover.attempt_id;
    boost::hash_combine(hash, node);
    return std::tuple(environment.configuration->is_departing(node),
                      environment.configuration->is_provisional(node),
                      get_row(node) == get_row(handover.driver_id), hash);
  });
  wire::SchedulerRequest request;
  wire::Handover& message = *request.mutable_handover();
  message.set_job_id(decode_hexadecimal(job_id).value_or(""));
  message.set_driver_id(handover.driver_id);
  message.set_is_planned(handover.is_planned);
  message.set_awaits_invitation(handover.awaits_invitation);
  gatherer.gather_replies(
      {GatherService::kScheduler, {successor_id}, request.SerializeAsString(), kRequestTimeout},
      [](const GatherReplies&) {});
}

// The read runs beside the ping. It keeps a cut-off node from writing a record that would later
// displace a working driver.
void DriverHandover::handle_request(NodeId origin, const wire::Handover& request) {
  if (request.job_id().size() != sizeof(JobId)) return;
  const JobId id = decode_job_id(request.job_id());
  const Assignments::Assignment* assignment = assignments_.find_assignment(id);
  if (assignment == nullptr || assignment->driver.node_id != request.driver_id() ||
      !context_.environment.configuration->contains(request.driver_id())) {
    return;
  }
  const bool is_driver_request = origin == request.driver_id();
  const auto pass_check = [this, id, suspect = *assignment, is_driver_request,
                           is_planned = request.is_planned(),
                           awaits_invitation = request.awaits_invitation(),
                           remaining_count = std::make_shared<int>(is_driver_request ? 1 : 2)] {
    const Assignments::Assignment* current = assignments_.find_assignment(id);
    if (--*remaining_count > 0 || current == nullptr || current->record != suspect.record ||
        !context_.replica.is_ready()) {
      return;
    }
    record_probe(is_driver_request ? "handover_on_driver_request" : "handover_of_silent_driver");
    spdlog::warn("job {}: taking over from node {}, which {}", format_job_id(id),
                 suspect.driver.node_id,
                 is_driver_request ? "has requested a driver change" : "does not answer");
    ++context_.metrics.jobs_reassigned;
    const Environment& environment = context_.environment;
    take_over_job_(change_driver(*suspect.record, {environment.node_id, environment.boot_id}),
                   is_planned ? std::nullopt : std::optional(suspect.driver.node_id),
                   awaits_invitation);
  };
  replicator_.read_records({id}, [pass_check](const auto& records) {
    if (records) pass_check();
  });
  if (is_driver_request) return;
  membership_.ping_nodes({request.driver_id()}, kDriverPingTimeout,
                         [pass_check](const std::map<NodeId, BootId>& boot_ids) {
                           if (boot_ids.empty()) pass_check();
                         });
}

}  // namespace neroli
