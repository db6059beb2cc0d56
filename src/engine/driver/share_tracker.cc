#include "engine/driver/share_tracker.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "engine/algorithm/search_state.h"
#include "engine/balance/round_width.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

// The shares of jobs that start together settle within this time.
constexpr Duration kMinShareChangeDelay = std::chrono::milliseconds(50);

}  // namespace

bool needs_share_to_widen(const wire::SearchState& state) {
  return state.width() <= 1 && state.share_size() <= 1;
}

std::optional<ShareDemand> ShareTracker::update_demand(const wire::SearchState& state,
                                                       bool exceeds_table_budget,
                                                       std::uint32_t repaying_count) {
  exceeds_table_budget_ = exceeds_table_budget;
  const std::uint64_t frontier_size = forecast_frontier_size(state);
  if (!demand_ && !exceeds_table_budget && frontier_size < tuning_.positions_per_thread &&
      state.width() <= 1)
    return std::nullopt;
  const std::uint32_t useful_count =
      std::bit_ceil(find_fastest_width({.frontier_size = frontier_size,
                                        .member_count = kMaxWorkerCount,
                                        .thread_count = state.thread_count()},
                                       tuning_));
  // The count falls late, because frontiers oscillate.
  ShareDemand demand{
      std::clamp(demand_ ? demand_->useful_machine_count : 0, useful_count, 2 * useful_count),
      list_member_node_ids(state), state.min_capacity_bytes(),
      std::min(repaying_count, useful_count)};
  if (is_driver_idle_) std::ranges::rotate(demand.preferred_ids, demand.preferred_ids.begin() + 1);
  return std::exchange(demand_, demand) == demand ? std::nullopt : demand_;
}

bool ShareTracker::clear_demand() {
  share_.reset();
  max_width_ = UINT32_MAX;
  is_driver_idle_ = false;
  return std::exchange(demand_, std::nullopt).has_value();
}

bool ShareTracker::contains_machine(NodeId node_id) const {
  return share_ && std::ranges::binary_search(share_->machine_ids, node_id);
}

bool ShareTracker::must_wait(const wire::SearchState& state) const {
  // A new driver of a distributed search does not wait for a coordinator.
  const bool lacks_machines = share_ ? share_->machine_ids.empty() : state.members_size() == 1;
  return lacks_machines && demand_ &&
         (exceeds_table_budget_ ||
          get_frontier_size(state) >=
              std::min(tuning_.max_waiting_frontier,
                       2 * tuning_.positions_per_thread * state.thread_count()));
}

void ShareTracker::add_directives(const wire::SearchState& state, TimePoint now,
                                  wire::RoundSummary& directives) {
  if (!share_) {
    if (state.members_size() > 1 && needs_share_to_widen(state)) directives.set_max_width(1);
    return;
  }
  first_share_time_ = first_share_time_.value_or(now);
  directives.set_share_size(share_->machine_ids.size());
  std::vector<NodeId> member_ids = list_member_node_ids(state);
  for (const auto& member : directives.added_members()) member_ids.push_back(member.node_id());
  const auto is_granted = std::bind_front(&ShareTracker::contains_machine, this);
  const std::uint32_t granted_count = std::ranges::count_if(member_ids, is_granted);
  const std::uint32_t granted_width =
      std::find_if_not(member_ids.begin() + 1, member_ids.end(), is_granted) - member_ids.begin();
  if (granted_count > 0) is_driver_idle_ = !is_granted(member_ids.front());
  directives.set_is_driver_idle(is_driver_idle_);
  // state.width() lags behind the limit. Following it upward would widen to revoked slots again.
  max_width_ = std::max(std::min(state.width(), max_width_), granted_width);
  directives.set_max_width(max_width_);

  const std::uint32_t usable_count = granted_width - (is_driver_idle_ ? 1 : 0);
  const bool is_fragmented =
      4 * usable_count < 3 * std::min(granted_count, demand_ ? demand_->useful_machine_count : 1);
  if (granted_count == 0 || (granted_width >= state.width() && !is_fragmented)) {
    mismatch_time_.reset();
    return;
  }
  mismatch_time_ = mismatch_time_.value_or(now);
  // A young search has little to move. In a burst of jobs, the first shares are soon revoked.
  const Duration delay = std::min(tuning_.share_change_delay,
                                  kMinShareChangeDelay + (*mismatch_time_ - *first_share_time_));
  if (usable_count > 0 && now - *mismatch_time_ < delay) return;
  if (is_fragmented) return directives.set_requests_suspension(true);
  max_width_ = granted_width;
  directives.set_max_width(max_width_);
}

}  // namespace neroli
