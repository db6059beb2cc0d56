#include "engine/balance/straggler_detector.h"

#include <algorithm>
#include <utility>

#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// With two members, both ends of the only link are equally slow.
constexpr int kMinWidth = 3;
constexpr std::uint32_t kMinRoundCount = 3;
constexpr std::uint64_t kSlowdownFactor = 4;
// In smaller rounds, fixed costs make a member with little work look slow.
constexpr std::uint64_t kMinMeanPositionCount = 100'000;
// A link delay matters if it is a quarter of the round. A long round waits for it repeatedly.
constexpr Duration kAlwaysCostlyDelay = std::chrono::milliseconds(250);

}  // namespace

std::map<NodeId, Duration> StragglerDetector::add_round(const wire::SearchState& state,
                                                        const wire::RoundSummary& summary,
                                                        Duration elapsed) {
  std::map<NodeId, Suspect> old_suspects = std::exchange(suspects_, {});
  const int width = summary.link_milliseconds_size();
  if (width < kMinWidth) return {};
  const std::uint64_t usual_delay = find_median(summary.link_milliseconds());
  const std::uint64_t usual_speed = find_median(summary.thread_speeds());
  const bool is_large_round =
      get_sum(summary.counters(), kExpandedCounter) >= kMinMeanPositionCount * width;

  // The ranges of a representation with tables differ in their cost per load.
  const std::uint64_t speed_factor = kSlowdownFactor * (state.table_load() > 0 ? 3 : 1);

  std::map<NodeId, Duration> stragglers;
  for (int slot = 0; slot < width; ++slot) {
    const std::uint64_t delay = summary.link_milliseconds(slot);
    const std::uint64_t speed = summary.thread_speeds(slot);
    const bool has_slow_links =
        delay > kSlowdownFactor * usual_delay &&
        std::chrono::milliseconds(delay - usual_delay) > std::min(elapsed / 4, kAlwaysCostlyDelay);
    // An idle driver has measured its speed long ago, possibly with another representation.
    const bool is_idle = slot == 0 && summary.is_driver_idle();
    const bool has_slow_processor =
        is_large_round && !is_idle && speed > 0 && speed * speed_factor < usual_speed;
    if (!has_slow_links && !has_slow_processor) continue;
    const NodeId node_id = state.members(slot).node_id();
    Suspect& suspect = suspects_[node_id] = old_suspects[node_id];
    suspect.duration += elapsed;
    if (++suspect.round_count >= kMinRoundCount) stragglers[node_id] = suspect.duration;
  }
  return stragglers;
}

}  // namespace neroli
