#include "engine/replay/replay_partition.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "engine/balance/load_profile.h"
#include "engine/protocol/routed_run.h"

namespace neroli {

void assign_intervals(const IntervalSet& intervals, Slot owner, OwnedIntervals& assignments) {
  for (const PrefixInterval& interval : intervals) assignments.push_back({interval, owner});
}

void assign_intervals(const IntervalSet& intervals, const PartitionMap& map,
                      OwnedIntervals& assignments) {
  const std::vector<KeyWord>& firsts = map.first_prefixes;
  for (PrefixInterval rest : intervals) {
    auto next = std::ranges::upper_bound(firsts, rest.first);
    for (; next != firsts.end() && *next <= rest.last; rest.first = *next++) {
      assignments.push_back({{rest.first, *next - 1}, map.owners[next - firsts.begin() - 1]});
    }
    assignments.push_back({rest, map.owners[next - firsts.begin() - 1]});
  }
}

std::shared_ptr<const PartitionMap> build_partition_map(OwnedIntervals assignments) {
  std::ranges::sort(assignments, {},
                    [](const OwnedInterval& owned) { return owned.interval.first; });
  auto map = std::make_shared<PartitionMap>(PartitionMap{{0}, {kNoOwner}});
  const auto start_range = [&](KeyWord first, Slot owner) {
    if (map->first_prefixes.back() == first) {
      map->first_prefixes.pop_back();
      map->owners.pop_back();
    }
    if (!map->owners.empty() && map->owners.back() == owner) return;
    map->first_prefixes.push_back(first);
    map->owners.push_back(owner);
  };
  for (const auto& [interval, owner] : assignments) {
    start_range(interval.first, owner);
    if (interval.last != kMaxPrefix) start_range(interval.last + 1, kNoOwner);
  }
  return map;
}

void sample_load(std::span<const RunTable> tables, wire::RoundSummary& report) {
  std::vector<WeightedRuns> lists;
  for (const RunTable& runs : tables)
    std::ranges::copy(weight_runs(runs), std::back_inserter(lists));
  // A member does not know its share of the load, and every member receives all samples.
  constexpr double kMinSampleCount = 8;
  constexpr double kMaxSampleCount = 1024;
  const double sample_count = std::clamp(std::sqrt(static_cast<double>(compute_load(lists))) / 16,
                                         kMinSampleCount, kMaxSampleCount);
  const LoadProfile profile(lists, static_cast<std::size_t>(sample_count));
  const std::span<const KeyWord> prefixes = profile.list_samples({});
  if (prefixes.empty()) return;
  wire::LoadSamples& samples = *report.add_samples();
  samples.set_load(profile.get_load({}) / prefixes.size());
  samples.mutable_prefixes()->Add(prefixes.begin(), prefixes.end());
}

PartitionMap distribute_pieces(const wire::RoundSummary& summary, std::uint32_t width,
                               const SearchTuning& tuning) {
  std::map<KeyWord, std::uint64_t> loads;
  std::uint64_t total_load = 0;
  for (const wire::LoadSamples& samples : summary.samples()) {
    for (const KeyWord prefix : samples.prefixes()) loads[prefix] += samples.load();
    total_load += samples.load() * samples.prefixes_size();
  }
  PartitionMap map;
  KeyWord previous_prefix = 0;
  std::uint64_t piece_load = 0;
  for (const auto& [prefix, load] : loads) {
    if (piece_load > total_load / width / tuning.segments_per_member) {
      map.first_prefixes.push_back(find_aligned_prefix(previous_prefix, prefix));
      map.owners.push_back(map.owners.size() % width);
      piece_load = 0;
    }
    piece_load += load;
    previous_prefix = prefix;
  }
  return map;
}

}  // namespace neroli
