#include "engine/driver/join_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/algorithm/search_state.h"
#include "engine/balance/unit_balancer.h"
#include "engine/driver/snapshot_schedule.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

// An even number, because the sizes of depths often alternate.
constexpr std::size_t kTrendRoundCount = 8;
// The part of a further machine's speed that the exchange and the imbalance leave.
constexpr double kEfficiency = 0.6;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

void JoinPolicy::add_round(const wire::SearchState& state, Duration elapsed, TimePoint now) {
  depth_ = state.depth();
  width_ = std::max(state.width(), 1U);
  table_seconds_ = 1e-6 * kMicrosecondsPerTableLoad * static_cast<double>(state.table_load()) /
                   std::max(state.thread_count(), 1U);
  // Replays and single-task rounds are not timed.
  if (elapsed == Duration::zero()) return;
  round_end_time_ = now;
  if (outage_start_time_) return end_outage(now);
  if (std::exchange(representation_id_, state.representation_id()) != state.representation_id())
    loads_.clear();
  if (state.action() != wire::ROUND_ACTION_STEP) return;
  loads_.push_back(state.table_load() > 0 ? state.work_nanoseconds() : get_frontier_size(state));
  if (loads_.size() > kTrendRoundCount + 1) loads_.pop_front();
  // The conversion and the first step after it take as long as dozens of steps.
  constexpr std::size_t kSetupRoundCount = 2;
  if (loads_.size() > kSetupRoundCount)
    round_seconds_ += (convert_to_seconds(elapsed) - round_seconds_) / 4;
}

// A longer gap since the last round is a wait for something else than the failure's detection.
void JoinPolicy::begin_outage(TimePoint now) {
  if (outage_start_time_) end_outage(now);
  outage_start_time_ = std::max(round_end_time_.value_or(now), now - 2 * tuning_.silence_timeout);
}

void JoinPolicy::end_outage(TimePoint now) {
  outage_seconds_ += convert_to_seconds(now - std::exchange(outage_start_time_, {}).value());
  ++outage_count_;
  round_end_time_ = now;
}

void JoinPolicy::observe_workers(std::vector<NodeId> worker_ids, TimePoint now) {
  std::ranges::sort(worker_ids);
  worker_seconds_ += static_cast<double>(worker_ids_.size()) *
                     convert_to_seconds(now - std::exchange(observation_time_, now));
  if (!std::ranges::includes(worker_ids, worker_ids_) &&
      now - tuning_.silence_timeout >= departure_time_) {
    ++departure_count_;
    departure_time_ = now;
  }
  worker_ids_ = std::move(worker_ids);
}

double JoinPolicy::compute_growth() const {
  if (loads_.size() <= kTrendRoundCount) return 1;
  return static_cast<double>(loads_.back() + 1) / static_cast<double>(loads_.front() + 1);
}

double JoinPolicy::estimate_remaining_seconds() const {
  constexpr std::uint64_t kTypicalDepthCount = 64;
  constexpr double kMaxGrowth = 4;
  const auto depth_count = static_cast<double>(std::max(kTypicalDepthCount, depth_));
  const double growth = compute_growth();
  if (growth >= 1) return round_seconds_ * depth_count * std::min(growth, kMaxGrowth);
  const double decline_per_depth = 1 - std::pow(growth, 1.0 / kTrendRoundCount);
  return round_seconds_ * std::min(depth_count, 1 / decline_per_depth);
}

double JoinPolicy::estimate_setup_seconds(std::size_t member_count) const {
  return round_seconds_ + (table_seconds_ / static_cast<double>(member_count));
}

// In its lifetime, one of n members saves kEfficiency * lifetime / n, and causes one outage.
double JoinPolicy::estimate_max_width() const {
  if (departure_count_ == 0) return kMaxWorkerCount;
  const double lifetime_seconds = worker_seconds_ / static_cast<double>(departure_count_);
  const double setup_seconds = estimate_setup_seconds(width_ + 1);
  // An outage that has not ended takes at least a set-up longer.
  double outage_seconds = setup_seconds;
  if (outage_count_ > 0) {
    outage_seconds = outage_seconds_ / static_cast<double>(outage_count_);
  } else if (outage_start_time_) {
    outage_seconds += convert_to_seconds(observation_time_ - *outage_start_time_);
  }
  constexpr double kMinCostSeconds = 0.001;
  return std::min<double>(
      kEfficiency * lifetime_seconds / std::max(outage_seconds + setup_seconds, kMinCostSeconds),
      kMaxWorkerCount);
}

std::size_t JoinPolicy::count_joining_workers(std::size_t member_count,
                                              std::size_t candidate_count) const {
  if (member_count == 0) return candidate_count;
  const std::size_t width = std::clamp(static_cast<std::size_t>(estimate_max_width()), member_count,
                                       member_count + candidate_count);
  if (compute_growth() >= 1) return width - member_count;
  const double new_share = static_cast<double>(width - member_count) / static_cast<double>(width);
  const double moved_share = is_partition_replaced(member_count, width) ? 1 : new_share;
  const bool is_repaid = kEfficiency * new_share * estimate_remaining_seconds() >=
                         moved_share * estimate_setup_seconds(width);
  return is_repaid ? width - member_count : 0;
}

bool JoinPolicy::is_join_repaid(std::size_t member_count, std::size_t new_count) const {
  if (is_significant_share(new_count, member_count, tuning_)) return true;
  return kEfficiency * static_cast<double>(new_count) * estimate_remaining_seconds() >=
         table_seconds_;
}

std::uint32_t JoinPolicy::count_repaying_machines() const {
  const double count =
      width_ * estimate_remaining_seconds() / convert_to_seconds(tuning_.min_work_per_machine);
  return static_cast<std::uint32_t>(std::max(std::min(count, estimate_max_width()), 1.0));
}

}  // namespace neroli
