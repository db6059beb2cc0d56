#pragma once

#include <cstdint>
#include <map>

#include "engine/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

// The nodes that this node, as a driver, leaves out of attempts. Each further suspicion of a node
// doubles its exclusion, so a flapping node or a broken link cannot cause endless restarts.
class ExclusionList {
 public:
  ExclusionList(NodeId driver_id, Duration min_exclusion);

  // Excludes at most one node, and never the driver.
  void record_failure(const wire::Failure& failure, TimePoint now);
  [[nodiscard]] bool is_excluded(NodeId node_id, TimePoint now) const;

 private:
  struct Suspicion {
    std::uint32_t count = 0;
    TimePoint last_time;
    TimePoint excluded_until;
  };

  Suspicion& add_suspicion(NodeId node_id, TimePoint now);

  NodeId driver_id_;
  Duration min_exclusion_;
  std::map<NodeId, Suspicion> suspicions_;
};

}  // namespace neroli
