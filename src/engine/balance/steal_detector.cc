#include "engine/balance/steal_detector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "engine/balance/straggler_detector.h"

namespace neroli {
namespace {

// The weight of each round, relative to the next one.
constexpr double kDelayDecay = 0.9;
// The cost of a removal, in rounds: the members send their runs and trace entries, and others build
// their tables. One round adds a delay of at most 1, so a single pause removes nobody.
constexpr double kRemovalRoundCount = 1.5;
// The rounds in which the others do the work of a removed member. Among few members, that leaves
// the balancer time to relieve it instead.
constexpr double kAbsenceRoundCount = 32;
// The part of a round that follows the last report.
constexpr double kExchangeMicroseconds = 10'000;

template <typename Values>
double find_percentile(const Values& values, std::size_t percent) {
  std::vector ordered(values.begin(), values.end());
  const auto element = ordered.begin() + ((ordered.size() - 1) * percent / 100);
  std::ranges::nth_element(ordered, element);
  return static_cast<double>(*element);
}

// A member that is late without steal time has more work, which would delay its next owner too.
double compute_min_steal_percent(const wire::RoundSummary& summary) {
  constexpr double kMinPercent = 8;
  constexpr double kMedianFactor = 3;
  return std::max(kMinPercent, kMedianFactor * find_percentile(summary.steal_percents(), 50));
}

}  // namespace

std::vector<NodeId> StealDetector::add_round(const wire::SearchState& state,
                                             const wire::RoundSummary& summary,
                                             Duration driver_timeout) {
  constexpr int kMinWidth = 3;
  const auto& busy_times = summary.busy_microseconds();
  const int width = busy_times.size();
  std::map<NodeId, double> old_delays = std::exchange(delays_, {});
  if (width < kMinWidth || summary.steal_percents_size() != width || has_spilled(state)) return {};

  const double min_steal_percent = compute_min_steal_percent(summary);
  // Several members can be late in one round, so each is compared with the bulk of the others.
  const double usual_time = find_percentile(busy_times, 90) * width / (width - 1);
  const double cost = kRemovalRoundCount + (kAbsenceRoundCount / width);
  std::vector<NodeId> node_ids;
  bool is_repaid = false;
  for (int slot = 1; slot < width; ++slot) {
    const NodeId node_id = state.members(slot).node_id();
    const double delay = delays_[node_id] =
        (kDelayDecay * old_delays[node_id]) +
        std::clamp((static_cast<double>(busy_times[slot]) - usual_time) /
                       (usual_time + kExchangeMicroseconds),
                   0.0, 1.0);
    // A further member adds little to the cost of a removal.
    if (summary.steal_percents(slot) < min_steal_percent || 2 * delay < cost) continue;
    node_ids.push_back(node_id);
    is_repaid |= delay >= cost;
  }

  // A new driver also costs an attempt, and rare delays never repay that.
  constexpr double kToleratedDriverDelay = 0.125;
  const auto other_time = static_cast<double>(std::ranges::max(busy_times | std::views::drop(1)));
  driver_delay_microseconds_ += std::max(static_cast<double>(busy_times[0]) - other_time, 0.0) -
                                (kToleratedDriverDelay * usual_time);
  if (driver_delay_microseconds_ < 0 || summary.steal_percents(0) < min_steal_percent)
    driver_delay_microseconds_ = 0;
  if (std::chrono::duration<double, std::micro>(driver_delay_microseconds_ - (cost * usual_time)) >=
      driver_timeout)
    return {state.members(0).node_id()};
  return is_repaid ? node_ids : std::vector<NodeId>();
}

}  // namespace neroli
