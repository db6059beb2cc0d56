#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

// The tasks of such a search wait for its disks, which looks like a lack of processor time. It also
// needs every member's memory, so only a low speed over several rounds makes a straggler.
bool has_spilled(const wire::SearchState& state);

// Finds the members that cost each round more than they contribute: those whose links are mostly
// far slower than the median, or whose processors are. Even without ranges, they relay routed runs
// and end markers.
class StragglerDetector {
 public:
  // `state` is the one with which the round began. Returns the members that have delayed this round
  // and several before it, each with the time for which it has been slow. That of a throttled
  // member counts double among few members.
  std::map<NodeId, Duration> add_round(const wire::SearchState& state,
                                       const wire::RoundSummary& summary, Duration elapsed);

 private:
  struct Suspect {
    Duration duration{};
    Duration net_delay{};  // What the others have waited for it, less the time that its work saves.
    std::uint32_t round_count = 0;
  };

  std::map<NodeId, Suspect> suspects_;
};

// Finds a slow member within one long step, from its progress.
class StepStragglerDetector {
 public:
  // `members` is the progress of the step's owners. Returns a slow one that would prolong the step
  // by more than a handover takes, and by at least `min_delay`.
  std::optional<NodeId> add_progress(const std::map<NodeId, wire::StepProgress>& members,
                                     Duration min_delay);

 private:
  struct Member {
    wire::StepProgress window_start;
    double task_microseconds = 0;  // In its last complete window.
    int slow_window_count = 0;     // Consecutive ones.
  };

  std::map<NodeId, Member> members_;
};

}  // namespace neroli
