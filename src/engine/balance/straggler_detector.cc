#include "engine/balance/straggler_detector.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "engine/protocol/round_summary.h"
#include "engine/resources/processor_share.h"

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
// A handover moves the member's runs and builds its tables again, which takes about this many
// rounds.
constexpr int kHandoverRoundCount = 2;
// Beyond its tasks, a member is assumed to delay a round by at most this. The rest is the exchange.
constexpr Duration kMaxIdleDelay = std::chrono::seconds(1);

// Among hundreds of members, some always look slow for seconds, and a handover stops them all.
// See journal/figures-0.5.0-cluster.md.
double compute_evidence_factor(std::size_t width) {
  constexpr double kMaxUnscaledWidth = 100;
  return std::max(1.0, static_cast<double>(width) / kMaxUnscaledWidth);
}

// Either argument is 0 if it is unknown.
bool lacks_processor_time(std::uint64_t percent, std::uint64_t usual_percent) {
  return percent > 0 && 5 * percent < 2 * usual_percent;
}

// Returns how much shorter the round would have been without the member in `slot`.
Duration estimate_net_delay(const wire::RoundSummary& summary, int slot, Duration elapsed) {
  if (slot >= summary.busy_microseconds_size()) return elapsed;
  elapsed = std::min<Duration>(
      elapsed, std::chrono::microseconds(summary.busy_microseconds(slot)) + kMaxIdleDelay);
  std::uint64_t other_microseconds = 0;
  for (int other = 0; other < summary.busy_microseconds_size(); ++other) {
    if (other != slot)
      other_microseconds = std::max(other_microseconds, summary.busy_microseconds(other));
  }
  const auto& counts = summary.expanded_counts();
  const auto total_count = static_cast<double>(std::reduce(counts.begin(), counts.end()) + 1);
  const double growth = total_count / (total_count - static_cast<double>(counts.at(slot)));
  return elapsed - std::chrono::round<Duration>(std::chrono::microseconds(other_microseconds) *
                                                std::min(growth, 2.0));
}

double compute_thread_speed(const wire::StepProgress& start, const wire::StepProgress& end) {
  return static_cast<double>(end.finished_load() - start.finished_load()) /
         static_cast<double>((end.busy_microseconds() - start.busy_microseconds() + 1) *
                             end.thread_count());
}

}  // namespace

bool has_spilled(const wire::SearchState& state) {
  return get_sum(state.counters(), kSpilledByteCounter) > 0;
}

std::map<NodeId, Duration> StragglerDetector::add_round(const wire::SearchState& state,
                                                        const wire::RoundSummary& summary,
                                                        Duration elapsed) {
  std::map<NodeId, Suspect> old_suspects = std::exchange(suspects_, {});
  const int width = summary.link_milliseconds_size();
  if (width < kMinWidth) return {};
  const std::uint64_t usual_delay = find_median(summary.link_milliseconds());
  const std::uint64_t usual_speed = find_median(summary.thread_speeds());
  const std::uint64_t usual_percent = find_median(summary.processor_percents());
  const bool is_large_round =
      get_sum(summary.counters(), kExpandedCounter) >= kMinMeanPositionCount * width;

  // The ranges of a representation with tables differ in their cost per load.
  const std::uint64_t speed_factor = kSlowdownFactor * (state.table_load() > 0 ? 3 : 1);

  const double evidence_factor = compute_evidence_factor(width);

  std::map<NodeId, Duration> stragglers;
  for (int slot = 0; slot < width; ++slot) {
    const std::uint64_t delay = summary.link_milliseconds(slot);
    const std::uint64_t speed = summary.thread_speeds(slot);
    const bool has_slow_links =
        static_cast<double>(delay) >
            evidence_factor * static_cast<double>(kSlowdownFactor * usual_delay) &&
        std::chrono::milliseconds(delay - usual_delay) > std::min(elapsed / 4, kAlwaysCostlyDelay);
    // An idle driver has measured its speed long ago, possibly with another representation.
    const bool is_idle = slot == 0 && summary.is_driver_idle();
    const bool has_slow_processor =
        is_large_round && !is_idle && speed > 0 && speed * speed_factor < usual_speed;
    const bool is_throttled = !is_idle && !has_spilled(state) &&
                              slot < summary.processor_percents_size() &&
                              lacks_processor_time(summary.processor_percents(slot), usual_percent);
    if (!has_slow_links && !has_slow_processor && !is_throttled) continue;
    const NodeId node_id = state.members(slot).node_id();
    Suspect& suspect = suspects_[node_id] = old_suspects[node_id];
    suspect.duration += elapsed;
    const Duration net_delay = estimate_net_delay(summary, slot, elapsed);
    suspect.net_delay += net_delay;
    const bool repays_handover =
        suspect.net_delay > evidence_factor * kHandoverRoundCount * (elapsed - net_delay);
    if (++suspect.round_count >= kMinRoundCount && (has_slow_links || repays_handover))
      stragglers[node_id] = suspect.duration;
    if (!is_throttled || !repays_handover) continue;
    // Among few members, a false alarm is rare, and a slow one has much of the work.
    constexpr int kMaxSmallWidth = 16;
    stragglers[node_id] = (suspect.duration - elapsed + ProcessorShare::kMeasurementDuration) *
                          (width <= kMaxSmallWidth ? 2 : 1);
  }
  for (auto& [node_id, duration] : stragglers)
    duration = std::chrono::round<Duration>(duration / evidence_factor);
  return stragglers;
}

std::optional<NodeId> StepStragglerDetector::add_progress(
    const std::map<NodeId, wire::StepProgress>& members, Duration min_delay) {
  // One window can contain a pause, or one bucket that its load does not predict.
  constexpr int kMinSlowWindowCount = 2;
  constexpr std::uint64_t kMinTasksPerThread = 2;
  std::vector<double> speeds;
  google::protobuf::RepeatedField<std::uint32_t> percents;
  for (const auto& [node_id, progress] : members) {
    if (progress.finished_load() > 0) speeds.push_back(compute_thread_speed({}, progress));
    percents.Add(progress.processor_percent());
  }
  if (speeds.size() < 2) return std::nullopt;
  std::ranges::nth_element(speeds, speeds.begin() + std::ssize(speeds) / 2);
  const double usual_speed = speeds[speeds.size() / 2];

  std::optional<NodeId> slowest_id;
  double slowest_end = 0;  // Like the next one, in microseconds from the start of the step.
  double other_end = 0;
  for (const auto& [node_id, progress] : members) {
    Member& member = members_[node_id];
    const wire::StepProgress& start = member.window_start;
    const std::uint64_t task_count = progress.finished_task_count() - start.finished_task_count();
    if (task_count >= kMinTasksPerThread * progress.thread_count()) {
      const bool is_slow = kSlowdownFactor * compute_thread_speed(start, progress) < usual_speed;
      member.slow_window_count = is_slow ? member.slow_window_count + 1 : 0;
      member.task_microseconds =
          static_cast<double>(progress.busy_microseconds() - start.busy_microseconds()) /
          static_cast<double>(task_count);
      member.window_start = progress;
    }
    const double end =
        static_cast<double>(progress.busy_microseconds()) +
        (member.task_microseconds * static_cast<double>(progress.remaining_task_count()));
    const bool is_slow = member.slow_window_count >= kMinSlowWindowCount ||
                         lacks_processor_time(progress.processor_percent(), find_median(percents));
    // Its running tasks delay a handover too.
    if (!is_slow ||
        progress.remaining_task_count() <= kMinTasksPerThread * progress.thread_count()) {
      other_end = std::max(other_end, end);
    } else if (end > slowest_end) {
      slowest_id = node_id;
      slowest_end = end;
    }
  }
  const auto min_microseconds = static_cast<double>(min_delay / std::chrono::microseconds(1));
  return slowest_end - other_end > compute_evidence_factor(members.size()) *
                                       std::max(kHandoverRoundCount * other_end, min_microseconds)
             ? slowest_id
             : std::nullopt;
}

}  // namespace neroli
