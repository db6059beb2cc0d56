#pragma once

#include <map>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

// Finds the members that their hypervisors pause, once the waiting for them repays their removal.
// A smaller share does not help such a member, because a pause delays its report and its relaying
// alike. See journal/draining.md.
class StealDetector {
 public:
  // `state` is the one with which the round began. Returns the members that should leave together.
  // It returns the driver alone, and only once the others have waited `driver_timeout` more.
  std::vector<NodeId> add_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                                Duration driver_timeout);

 private:
  // By member of the last round, except the driver: its recent delays, in usual rounds.
  std::map<NodeId, double> delays_;
  double driver_delay_microseconds_ = 0;
};

}  // namespace neroli
