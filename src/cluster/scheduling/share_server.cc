#include "cluster/scheduling/share_server.h"

#include <algorithm>
#include <utility>

#include "cluster/scheduling/share_client.h"

namespace neroli {
namespace {

// After a change of the coordinator, the drivers have this long to report their shares.
constexpr Duration kShareReportPeriod = std::chrono::milliseconds(500);
// Bounds the part of the event thread's time that allocations take.
constexpr Duration kAllocationIntervalPerJob = std::chrono::microseconds(100);

}  // namespace

void ShareServer::handle_view_update() {
  const TimePoint now = environment_.clock->get_time();
  if (std::exchange(ballot_, membership_.get_ballot()) != membership_.get_ballot()) {
    drivers_.clear();
    entries_.clear();
    allocation_timer_.reset();
    if (ballot_.term > 1) next_allocation_time_ = now + kShareReportPeriod;
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return now - drivers_.at(entry.second.claim.driver_id).refresh_time > kShareRequestLifetime;
  });
  if (membership_.is_coordinator()) schedule_allocation();
}

void ShareServer::handle_requests(NodeId driver_id, const wire::ShareRequests& message) {
  if (!membership_.is_coordinator()) return;
  Driver& driver = drivers_[driver_id];
  if (driver.boot_id == message.boot_id() && message.sequence() <= driver.sequence) return;
  driver = {message.boot_id(), message.sequence(), environment_.clock->get_time()};
  std::size_t change_count = 0;
  for (const wire::ShareRequest& request : message.requests()) {
    if (apply_request(driver_id, message.sequence(), request)) ++change_count;
  }
  change_count += std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.claim.driver_id == driver_id && entry.second.sequence != message.sequence();
  });
  change_count > 0 ? schedule_allocation() : publish_repaying_count();
}

void ShareServer::publish_repaying_count() {
  std::uint32_t count = 0;
  for (const auto& [id, entry] : entries_) count += entry.repaying_count;
  membership_.set_useful_machine_count(count);
}

bool ShareServer::apply_request(NodeId driver_id, std::uint64_t sequence,
                                const wire::ShareRequest& request) {
  if (request.job_id().size() != sizeof(JobId)) return false;
  const JobId id = decode_job_id(request.job_id());
  const auto [found, is_new] = entries_.try_emplace(id);
  Entry& entry = found->second;
  // A job's next driver takes over its share.
  if (request.generation() < entry.generation) return false;
  entry.generation = request.generation();
  entry.sequence = sequence;
  ShareClaim& claim = entry.claim;
  claim.rank = {{std::clamp(request.negated_priority(), -1, 1), request.is_in_pack()},
                request.submitted_at_us(),
                id};
  claim.driver_id = driver_id;
  if (is_new)
    claim.machine_ids.assign(request.share().machine_ids().begin(),
                             request.share().machine_ids().end());
  entry.repaying_count = request.repaying_machine_count();
  const ShareDemand demand{std::max(request.useful_machine_count(), 1U),
                           {request.preferred_ids().begin(), request.preferred_ids().end()},
                           request.min_capacity_bytes()};
  const std::string held_share = request.share().SerializeAsString();
  const bool has_new_demand = std::exchange(claim.demand, demand) != demand;
  return std::exchange(entry.sent_share, held_share) != held_share || has_new_demand || is_new;
}

void ShareServer::schedule_allocation() {
  if (allocation_timer_) return;
  const TimePoint now = environment_.clock->get_time();
  allocation_timer_ =
      environment_.clock->start_timer(std::max(next_allocation_time_, now) - now, [this] {
        next_allocation_time_ =
            environment_.clock->get_time() + std::ssize(entries_) * kAllocationIntervalPerJob;
        if (membership_.is_coordinator()) send_changed_shares();
        allocation_timer_.reset();
      });
}

void ShareServer::send_changed_shares() {
  std::vector<ShareClaim*> claims;
  claims.reserve(entries_.size());
  for (auto& [id, entry] : entries_) claims.push_back(&entry.claim);
  publish_repaying_count();
  allocate_shares(claims, membership_.list_search_machines(),
                  std::bind_front(&Membership::get_machine_capacity, &membership_));
  const JobId running_id = claims.empty() ? JobId{} : claims.front()->rank.id;
  on_allocation_(claims, [this] { schedule_allocation(); });

  std::map<NodeId, wire::SchedulerRequest> messages;
  for (const ShareClaim* claim : claims) {
    wire::Share share;
    share.set_job_id(encode_job_id(claim->rank.id));
    share.mutable_machine_ids()->Add(claim->machine_ids.begin(), claim->machine_ids.end());
    if (claim->machine_ids.empty()) share.set_blocking_job_id(format_job_id(running_id));
    const std::string bytes = share.SerializeAsString();
    if (std::exchange(entries_.at(claim->rank.id).sent_share, bytes) == bytes) continue;
    *messages[claim->driver_id].mutable_shares()->add_shares() = std::move(share);
  }
  for (const auto& [driver_id, message] : messages) {
    gatherer_.gather_replies({GatherService::kScheduler,
                              {driver_id},
                              message.SerializeAsString(),
                              kShareRequestLifetime},
                             [](const GatherReplies&) {});
  }
}

}  // namespace neroli
