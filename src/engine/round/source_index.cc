#include "engine/round/source_index.h"

#include <algorithm>
#include <utility>

namespace neroli {

void SourceIndex::add_prefix(KeyWord prefix, std::span<const std::uint32_t> neighbors,
                             const PartitionMap& input_map) {
  const std::size_t first_source = sources_.size();
  // A prefix that moves receives its depths from its old owner.
  sources_.push_back(input_map.find_owner(prefix));
  const std::vector<KeyWord>& firsts = input_map.first_prefixes;
  auto next_range = firsts.begin();
  for (const KeyWord neighbor : neighbors) {
    if (next_range == firsts.end()) break;
    if (neighbor < *next_range) continue;
    next_range = std::upper_bound(next_range, firsts.end(), neighbor);
    sources_.push_back(input_map.owners[next_range - firsts.begin() - 1]);
  }
  entries_.push_back({prefix, first_source, sources_.size()});
}

IntervalSet SourceIndex::take_sealed_intervals(const std::vector<bool>& sealed_slots) {
  IntervalSet intervals;
  for (Entry& entry : entries_) {
    while (entry.first_source < entry.end_source && sealed_slots[sources_[entry.first_source]])
      ++entry.first_source;
    if (entry.first_source == entry.end_source) intervals.push_back({entry.prefix, entry.prefix});
  }
  std::erase_if(entries_,
                [](const Entry& entry) { return entry.first_source == entry.end_source; });
  return merge_intervals(std::move(intervals));
}

}  // namespace neroli
