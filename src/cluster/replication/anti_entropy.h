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

 private:
  void run_periodic_exchange();
  [[nodiscard]] std::optional<NodeId> choose_peer() const;
  void exchange_with_peer(NodeId peer);

  RecordContext context_;
  const Membership& membership_;
  bool is_busy_ = false;
  std::uint64_t previous_root_digest_ = 0;
  std::size_t skipped_exchange_count_ = 0;
  std::unique_ptr<Timer> exchange_timer_;
};

}  // namespace neroli
