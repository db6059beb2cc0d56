#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/membership/membership.h"
#include "cluster/replication/record_context.h"

namespace neroli {

// Merges the job records and boot records of one random neighbor every second, while this node's
// replica is caught up.
class AntiEntropy {
 public:
  AntiEntropy(RecordContext context, const Membership& membership);

  // Call it at every heartbeat.
  void handle_view_update();
  // A process that has missed heartbeats can have been replaced meanwhile. Returns true until it
  // has merged the boot records of another ready node, which fences it in that case.
  [[nodiscard]] bool may_be_superseded() const { return may_be_superseded_; }

 private:
  // Passes true once the boot records of `peer`, and its job records if `includes_jobs`, are
  // synced.
  void merge_peer(NodeId peer, bool includes_jobs, const SyncCallback& callback);
  void run_periodic_exchange();
  [[nodiscard]] std::optional<NodeId> choose_peer(NodeState min_state) const;

  RecordContext context_;
  const Membership& membership_;
  bool is_busy_ = false;
  bool may_be_superseded_ = false;
  TimePoint heartbeat_time_;
  std::uint64_t previous_root_digest_ = 0;
  std::size_t skipped_exchange_count_ = 0;
  std::unique_ptr<Timer> exchange_timer_;
};

}  // namespace neroli
