#include "engine/driver/steal_filter.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <vector>

namespace neroli {

std::uint32_t StealFilter::compute_limit(std::size_t roster_size) const {
  // That is 7 points above the median among 500 machines, and 20 among 64.
  constexpr double kExcessTimesRosterRoot = 160;
  constexpr std::size_t kMinNodesPerOmission = 4;
  constexpr std::size_t kMinRosterSizePerOmission = 8;
  const auto values = std::views::values(steal_percents_);
  std::vector<std::uint32_t> percents(values.begin(), values.end());
  std::ranges::sort(percents, std::greater<>());
  const std::size_t max_omitted_count =
      std::min(percents.size() / kMinNodesPerOmission, roster_size / kMinRosterSizePerOmission);
  const auto excess = static_cast<std::uint32_t>(kExcessTimesRosterRoot / std::sqrt(roster_size));
  return std::max(percents[percents.size() / 2] + excess, percents[max_omitted_count]);
}

std::set<NodeId> StealFilter::select_omitted_nodes(
    const std::map<NodeId, std::uint32_t>& steal_percents, std::size_t member_count,
    std::size_t roster_size) {
  // All members wait while new ones build their tables, so those return only in groups.
  constexpr std::size_t kMaxMembersPerReturningNode = 16;
  if (steal_percents.empty()) return {};
  for (const auto& [node_id, percent] : steal_percents) steal_percents_[node_id] = percent;
  const std::uint32_t limit = compute_limit(roster_size);
  std::set<NodeId> omitted_ids;
  std::set<NodeId> returning_ids;
  for (const auto& [node_id, percent] : steal_percents) {
    const bool was_omitted = omitted_ids_.erase(node_id) > 0;
    if (percent > (was_omitted ? limit / 2 : limit)) {
      omitted_ids.insert(node_id);
    } else if (was_omitted) {
      returning_ids.insert(node_id);
    }
  }
  if (kMaxMembersPerReturningNode * returning_ids.size() < member_count)
    omitted_ids.merge(returning_ids);
  omitted_ids_.insert(omitted_ids.begin(), omitted_ids.end());
  return omitted_ids;
}

}  // namespace neroli
