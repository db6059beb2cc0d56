#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/membership/membership.h"
#include "jobs/record_store.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// Gives the cluster to one large job at a time, in the order of their requests. Drivers keep
// sending their tickets to the coordinator, so a new coordinator rebuilds the queue from them.
// Only speed depends on the exclusion: a partitioned holder keeps its grant.
class ClusterLock {
 public:
  ClusterLock(Environment& environment, Gatherer& gatherer, const Membership& membership)
      : environment_(environment), gatherer_(gatherer), membership_(membership) {}

  // Replaces an ungranted request of the job. `on_granted` never runs inside the call.
  void request_lock(const JobId& job_id, std::function<void()> on_granted);
  // Takes the grant of the job's previous driver, without waiting for a coordinator.
  void inherit_lock(const JobId& job_id);
  // Also withdraws a request that is not granted. Does nothing if the job has none.
  void release_lock(const JobId& job_id);
  // Returns the number of this node's jobs that hold the lock or wait for it.
  [[nodiscard]] std::size_t get_request_count() const { return tickets_.size(); }

  void handle_view_update();
  void handle_tickets(NodeId driver_id, const wire::LockTickets& message);
  void handle_grant(const wire::LockGrant& grant);

 private:
  struct Ticket {
    std::uint64_t number = 0;
    TimePoint request_time;
    std::function<void()> on_granted;    // Empty once granted.
    std::unique_ptr<Timer> grant_timer;  // Answers a request for an inherited grant.
  };
  struct QueuedTicket {
    TimePoint request_time;
    bool is_granted = false;
  };
  struct Driver {
    BootId boot_id = 0;
    std::uint64_t sequence = 0;
    TimePoint refresh_time;
    bool was_in_view = false;
    std::map<std::uint64_t, QueuedTicket> tickets;
  };

  void send_tickets();
  void grant_next_ticket();
  void send_grant(NodeId driver_id, std::uint64_t ticket_number);

  Environment& environment_;
  Gatherer& gatherer_;
  const Membership& membership_;
  Ballot ballot_;

  // As a driver.
  std::map<JobId, Ticket> tickets_;
  std::uint64_t sequence_ = 0;
  std::unique_ptr<Timer> refresh_timer_;

  // As the coordinator.
  std::map<NodeId, Driver> drivers_;
  TimePoint first_grant_time_ = TimePoint::min();
};

}  // namespace neroli
