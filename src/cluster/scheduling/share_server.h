#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/scheduling/share_policy.h"

namespace neroli {

// The coordinator's side of the machine shares: it applies allocate_shares to the requests of the
// ShareClients. It stores nothing, and does nothing on any other node.
class ShareServer {
 public:
  // Receives the claims with their machines, after each allocation. It removes those whose shares
  // must not be sent yet, and later calls its second argument for another allocation.
  using AllocationHandler = std::function<void(std::vector<ShareClaim*>&, std::function<void()>)>;

  ShareServer(Environment& environment, Gatherer& gatherer, Membership& membership,
              AllocationHandler on_allocation)
      : environment_(environment),
        gatherer_(gatherer),
        membership_(membership),
        on_allocation_(std::move(on_allocation)) {}

  void handle_view_update();
  void handle_requests(NodeId driver_id, const wire::ShareRequests& message);

 private:
  struct Driver {
    BootId boot_id = 0;
    std::uint64_t sequence = 0;
    TimePoint refresh_time;
  };
  struct Entry {
    ShareClaim claim;
    std::uint32_t repaying_count = 0;
    std::uint32_t generation = 0;
    std::uint64_t sequence = 0;  // Of the driver's last message that has named the job.
    std::string sent_share;  // The serialized share that the driver has, or is about to receive.
  };

  // Returns true if the claim has changed, or the driver lacks its share.
  bool apply_request(NodeId driver_id, std::uint64_t sequence, const wire::ShareRequest& request);
  void schedule_allocation();
  void publish_repaying_count();
  void send_changed_shares();

  Environment& environment_;
  Gatherer& gatherer_;
  Membership& membership_;
  AllocationHandler on_allocation_;
  Ballot ballot_;
  std::map<NodeId, Driver> drivers_;
  std::map<JobId, Entry> entries_;
  TimePoint next_allocation_time_ = TimePoint::min();
  std::unique_ptr<Timer> allocation_timer_;
};

}  // namespace neroli
