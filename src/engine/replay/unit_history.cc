#include "engine/replay/unit_history.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

#include "engine/replay/replay_partition.h"
#include "engine/replay/replay_plan.h"

namespace neroli {
namespace {

// Returns the intervals that survivors keep. Those of two steps can overlap.
OwnedIntervals list_held_intervals(const wire::ReplayPlan& plan) {
  OwnedIntervals held;
  for (const wire::ReplayStep& step : plan.steps()) {
    for (const wire::SnapshotSource& source : step.snapshots()) {
      if (stays_with_holder(plan, step, source))
        assign_intervals(list_source_intervals(source), source.holder(), held);
    }
  }
  return held;
}

// Returns the intervals that get a new owner for the rest of the search.
IntervalSet list_orphaned_intervals(const OwnedIntervals& held_intervals) {
  std::vector<PrefixInterval> held;
  std::ranges::transform(held_intervals, std::back_inserter(held), &OwnedInterval::interval);
  return subtract_intervals(IntervalSet(1), merge_intervals(std::move(held)));
}

IntervalSet list_replayed_intervals(const wire::ReplayPlan& plan) {
  std::vector<PrefixInterval> replayed;
  const std::vector<IntervalSet> intervals = list_step_intervals(plan);
  for (int index = 1; index < plan.steps_size(); ++index) {
    if (plan.steps(index).width() == 0)
      std::ranges::copy(intervals[index], std::back_inserter(replayed));
  }
  return merge_intervals(std::move(replayed));
}

}  // namespace

void UnitHistory::add_round(std::uint64_t representation_id,
                            const std::shared_ptr<const std::vector<KeyWord>>& unit_prefixes,
                            const wire::RoundSummary& summary) {
  constexpr float kEarlierReportWeight = 0.8F;
  if (!has_units(representation_id) || (prefixes_ != unit_prefixes && *prefixes_ != *unit_prefixes))
    work_.assign(unit_prefixes->size(), 0);
  representation_id_ = representation_id;
  prefixes_ = unit_prefixes;
  const int count = std::min(summary.unit_prefixes_size(), summary.unit_microseconds_size());
  if (count == 0) return;
  for (float& work : work_) work *= kEarlierReportWeight;
  for (int index = 0; index < count; ++index) {
    work_[find_unit(summary.unit_prefixes(index))] +=
        static_cast<float>(summary.unit_microseconds(index));
  }
}

std::size_t UnitHistory::find_unit(KeyWord prefix) const {
  return std::ranges::upper_bound(*prefixes_, prefix) - prefixes_->begin() - 1;
}

std::vector<std::size_t> UnitHistory::list_groups(const IntervalSet& intervals,
                                                  std::size_t group_size) const {
  std::vector<std::size_t> groups;
  for (const auto& [first, last] : intervals) {
    const std::size_t last_group = find_unit(last) / group_size;
    for (std::size_t group = find_unit(first) / group_size; group <= last_group; ++group) {
      if (groups.empty() || groups.back() < group) groups.push_back(group);
    }
  }
  return groups;
}

double UnitHistory::assign_units(const SearchTuning& tuning, wire::ReplayPlan& plan) const {
  const OwnedIntervals held = list_held_intervals(plan);
  const IntervalSet orphaned = list_orphaned_intervals(held);
  const IntervalSet replayed = list_replayed_intervals(plan);
  // Where whole steps run again, the survivors have the tables of their units, and few borders.
  const bool uses_holders =
      replayed == IntervalSet(1) && 2 * plan.resume_width() <= 3 * plan.previous_width();
  if (uses_holders) plan.set_replay_width(plan.resume_width());
  const std::size_t unit_count = list_groups(orphaned, 1).size();
  const std::size_t width =
      std::clamp<std::size_t>(unit_count, plan.replay_width(), plan.resume_width());
  plan.set_replay_width(width);
  // Each border between two pieces adds traffic.
  const std::size_t group_size =
      std::bit_floor(std::max<std::size_t>(unit_count / width / tuning.segments_per_member, 1));
  // Every unit has equal tables, and one without recent work can have much of the later work.
  const float base_weight =
      1 + (std::reduce(work_.begin(), work_.end()) / static_cast<float>(4 * work_.size()));
  std::vector<float> weights((work_.size() + group_size - 1) / group_size);
  for (std::size_t unit = 0; unit < work_.size(); ++unit)
    weights[unit / group_size] += base_weight + work_[unit];

  std::map<std::size_t, Slot> owners;
  std::vector<float> loads(width);
  const auto assign_by_weight = [&](const IntervalSet& intervals) {
    std::vector<std::size_t> groups = list_groups(intervals, group_size);
    std::ranges::stable_sort(groups, std::greater<>(),
                             [&](std::size_t group) { return weights[group]; });
    for (const std::size_t group : groups) {
      // The driver comes last among equals.
      const auto lightest = std::min_element(loads.rbegin(), loads.rend());
      if (owners.emplace(group, loads.rend() - lightest - 1).second) *lightest += weights[group];
    }
  };
  assign_by_weight(orphaned);
  for (const auto& [interval, holder] : uses_holders ? held : OwnedIntervals()) {
    for (const std::size_t group : list_groups({interval}, group_size))
      owners.emplace(group, holder);
  }
  assign_by_weight(replayed);
  owners.emplace(0, 0);
  for (const auto& [group, owner] : owners) {
    plan.add_unit_prefixes((*prefixes_)[group * group_size]);
    plan.add_unit_owners(owner);
  }
  return static_cast<double>(unit_count) / static_cast<double>(work_.size());
}

}  // namespace neroli
