#include "engine/log/trace_lookup.h"

#include <algorithm>

#include "engine/resources/failure.h"

namespace neroli {

EntryList find_trace_keys(const EntryList& entries, const wire::TraceLayer& layer,
                          std::span<const KeyWord> keys, PreparedPuzzle& puzzle,
                          wire::FindKeysReply& reply) {
  const RepresentationCatalog::Pin pin = puzzle.catalog.pin_representations();
  EntryList unreadable_entries;
  for (const EntryPointer& entry : entries) {
    const auto visit_runs = [&](const RunFilter& filter, const RunVisitor& visitor) {
      visit_content(entry->content, filter,
                    [&](RunRole /*role*/, const Run& run) { visitor(run); });
    };
    const auto search_entry = [&] {
      try {
        const std::vector<KeyWord> found_keys = puzzle.get_representation(layer.representation_id())
                                                    .find_keys(keys, layer.depth(), visit_runs);
        reply.mutable_keys()->Add(found_keys.begin(), found_keys.end());
        *reply.add_searched()->mutable_boundaries() =
            IntervalDeltaCoder().encode_next(decode_intervals(entry->header.covered()));
      } catch (const RepresentationError& error) {
        *reply.mutable_representation_error() = encode_error(error);
      }
    };
    const std::optional<wire::Failure> failure = capture_failure(search_entry);
    if (!failure) continue;
    unreadable_entries.push_back(entry);
    if (is_read_error(*failure)) *reply.mutable_read_error() = *failure;
  }
  return unreadable_entries;
}

bool is_lookup_complete(const wire::FindKeysReply& reply) {
  std::vector<PrefixInterval> intervals;
  for (const wire::SearchedIntervals& searched : reply.searched()) {
    std::ranges::copy(IntervalDeltaCoder().decode_next(searched.boundaries()),
                      std::back_inserter(intervals));
  }
  return merge_intervals(std::move(intervals)) == IntervalSet(1);
}

}  // namespace neroli
