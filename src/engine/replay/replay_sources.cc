#include "engine/replay/replay_sources.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "engine/log/seed_snapshot.h"
#include "engine/replay/replay_plan.h"

namespace neroli {

std::vector<std::vector<ReplaySource>> find_replay_sources(const wire::ReplayPlan& plan, Slot slot,
                                                           const EntryList& entries) {
  using Key = std::tuple<int, std::uint64_t, std::uint64_t>;  // The kind, step and attempt ID.
  std::multimap<Key, EntryPointer> entries_by_key;
  for (const EntryPointer& entry : entries) {
    entries_by_key.insert(
        {{entry->header.kind(), get_input_step(entry->header), entry->header.attempt_id()}, entry});
  }
  const auto find_entry = [&](const Key& key, const auto& is_source) -> EntryPointer {
    const auto [first, last] = entries_by_key.equal_range(key);
    const auto found = std::find_if(
        first, last, [&](const auto& element) { return is_source(element.second->header); });
    return found == last ? nullptr : found->second;
  };
  std::vector<std::vector<ReplaySource>> sources(plan.steps_size());
  for (int index = 0; index < plan.steps_size(); ++index) {
    const wire::ReplayStep& step = plan.steps(plan.steps_size() - 1 - index);
    for (const wire::SnapshotSource& snapshot : step.snapshots()) {
      const auto is_source = [&](const wire::EntryHeader& header) {
        return snapshot.holder() == slot && snapshot.slot() == header.slot() &&
               snapshot.is_seed() == header.is_seed();
      };
      if (const auto entry = find_entry(
              {wire::ENTRY_KIND_SNAPSHOT, step.step(), snapshot.attempt_id()}, is_source))
        sources[index].push_back({.entry = entry, .snapshot = &snapshot});
    }
    for (const wire::OutputSources& outputs : step.outputs()) {
      // After an evacuation, a member can hold the entries of several slots.
      const auto [first, last] =
          entries_by_key.equal_range({wire::ENTRY_KIND_OUTPUT, step.step(), outputs.attempt_id()});
      for (const auto& [key, entry] : std::ranges::subrange(first, last)) {
        const auto holder = outputs.holders().find(entry->header.slot());
        if (contains_slot(outputs, entry->header.slot()) &&
            (holder == outputs.holders().end() || holder->second == slot))
          sources.at(index + 1).push_back({.entry = entry, .outputs = &outputs});
      }
    }
  }
  return sources;
}

}  // namespace neroli
