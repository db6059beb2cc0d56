#include "cluster/scheduling/cluster_lock.h"

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRefreshInterval = milliseconds(500);
constexpr Duration kTicketLifetime = milliseconds(3000);
// After a change of coordinator, the current holder has this long to report its grant.
constexpr Duration kHandoverPeriod = milliseconds(500);

}  // namespace

void ClusterLock::request_lock(const JobId& job_id, std::function<void()> on_granted) {
  if (const auto found = tickets_.find(job_id);
      found != tickets_.end() && !found->second.on_granted) {
    found->second.grant_timer = environment_.clock->start_timer({}, std::move(on_granted));
    return;
  }
  tickets_[job_id] = {++sequence_, environment_.clock->get_time(), std::move(on_granted), nullptr};
  send_tickets();
}

void ClusterLock::inherit_lock(const JobId& job_id) {
  tickets_[job_id] = {++sequence_, environment_.clock->get_time(), nullptr, nullptr};
  send_tickets();
}

void ClusterLock::release_lock(const JobId& job_id) {
  if (tickets_.erase(job_id) > 0) send_tickets();
}

void ClusterLock::send_tickets() {
  refresh_timer_.reset();
  if (!tickets_.empty()) {
    refresh_timer_ = environment_.clock->start_timer(kRefreshInterval, [this] { send_tickets(); });
  }
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  if (!coordinator_id) return;
  wire::SchedulerRequest request;
  wire::LockTickets& message = *request.mutable_lock_tickets();
  message.set_boot_id(environment_.boot_id);
  message.set_sequence(++sequence_);
  for (const auto& [job_id, ticket] : tickets_) {
    wire::LockTicket& encoded = *message.add_tickets();
    encoded.set_number(ticket.number);
    encoded.set_waited_ns((environment_.clock->get_time() - ticket.request_time).count());
    encoded.set_is_granted(!ticket.on_granted);
  }
  gatherer_.gather_replies(
      {GatherService::kScheduler, {*coordinator_id}, request.SerializeAsString(), kTicketLifetime},
      [](const GatherReplies&) {});
}

void ClusterLock::handle_grant(const wire::LockGrant& grant) {
  if (grant.boot_id() != environment_.boot_id) return;
  const auto found = std::ranges::find(tickets_, grant.ticket_number(),
                                       [](const auto& entry) { return entry.second.number; });
  if (found != tickets_.end() && found->second.on_granted) {
    std::exchange(found->second.on_granted, nullptr)();
  }
}

void ClusterLock::handle_view_update() {
  if (std::exchange(ballot_, membership_.get_ballot()) != membership_.get_ballot()) {
    drivers_.clear();
    if (ballot_.term > 1) first_grant_time_ = environment_.clock->get_time() + kHandoverPeriod;
    if (!tickets_.empty()) send_tickets();
  }
  grant_next_ticket();
}

void ClusterLock::handle_tickets(NodeId driver_id, const wire::LockTickets& message) {
  if (!membership_.is_coordinator()) return;
  Driver& driver = drivers_[driver_id];
  if (driver.boot_id != message.boot_id()) driver = {};
  if (message.sequence() <= driver.sequence) return;
  const TimePoint now = environment_.clock->get_time();
  const auto known_tickets = std::move(driver.tickets);
  driver = {message.boot_id(),
            message.sequence(),
            now,
            membership_.is_process_ready(driver_id, message.boot_id()),
            {}};
  for (const wire::LockTicket& encoded : message.tickets()) {
    const auto known = known_tickets.find(encoded.number());
    QueuedTicket& ticket = driver.tickets[encoded.number()];
    ticket = known != known_tickets.end() ? known->second
                                          : QueuedTicket{now - Duration(encoded.waited_ns())};
    if (ticket.is_granted && !encoded.is_granted()) send_grant(driver_id, encoded.number());
    ticket.is_granted = ticket.is_granted || encoded.is_granted();
  }
  grant_next_ticket();
}

void ClusterLock::grant_next_ticket() {
  const TimePoint now = environment_.clock->get_time();
  if (!membership_.is_coordinator() || now < first_grant_time_) return;
  std::erase_if(drivers_, [&](const auto& entry) {
    const auto& [driver_id, driver] = entry;
    return now - driver.refresh_time > kTicketLifetime ||
           (driver.was_in_view && !membership_.is_process_ready(driver_id, driver.boot_id));
  });
  QueuedTicket* oldest_ticket = nullptr;
  std::pair<NodeId, std::uint64_t> oldest_key;
  for (auto& [driver_id, driver] : drivers_) {
    for (auto& [number, ticket] : driver.tickets) {
      if (ticket.is_granted) return;
      if (oldest_ticket != nullptr && oldest_ticket->request_time <= ticket.request_time) continue;
      oldest_ticket = &ticket;
      oldest_key = {driver_id, number};
    }
  }
  if (oldest_ticket == nullptr) return;
  oldest_ticket->is_granted = true;
  send_grant(oldest_key.first, oldest_key.second);
}

void ClusterLock::send_grant(NodeId driver_id, std::uint64_t ticket_number) {
  wire::SchedulerRequest request;
  request.mutable_lock_grant()->set_boot_id(drivers_.at(driver_id).boot_id);
  request.mutable_lock_grant()->set_ticket_number(ticket_number);
  gatherer_.gather_replies(
      {GatherService::kScheduler, {driver_id}, request.SerializeAsString(), kTicketLifetime},
      [](const GatherReplies&) {});
}

}  // namespace neroli
