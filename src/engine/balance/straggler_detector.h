#pragma once

#include <cstdint>
#include <map>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

// Finds the members that delay every round even without ranges, because they still relay routed
// runs and end markers: those whose links are mostly far slower than the median, or whose
// processors are.
class StragglerDetector {
 public:
  // `state` is the one with which the round began. Returns the members that have delayed this round
  // and several before it, each with the duration of those rounds.
  std::map<NodeId, Duration> add_round(const wire::SearchState& state,
                                       const wire::RoundSummary& summary, Duration elapsed);

 private:
  struct Suspect {
    Duration duration{};
    std::uint32_t round_count = 0;
  };

  std::map<NodeId, Suspect> suspects_;
};

}  // namespace neroli
