#include "engine/log/trace_lookup.h"

#include <algorithm>

#include "engine/resources/failure.h"
#include "search/keys/key_array.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

// Adds the goals of `source` to `keys`, and keeps only those that `query` requests.
void add_goal_keys(const Representation& representation, const LayerQuery& query,
                   const RunSource& source, std::size_t word_count, std::vector<KeyWord>& keys) {
  const std::size_t max_size = query.max_goal_count * word_count;
  const auto keep_smallest_keys = [&] {
    keys.resize(std::min(max_size, sort_unique_keys(keys, word_count).size()));
  };
  const KeyVisitor add_keys = [&](std::span<const KeyWord> goals) {
    for (; !goals.empty(); goals = goals.subspan(word_count)) {
      if (query.keys.empty() || is_key_less(query.keys.data(), goals.data(), word_count))
        std::ranges::copy(goals.first(word_count), std::back_inserter(keys));
    }
    if (keys.size() > 2 * max_size) keep_smallest_keys();
  };
  source(
      [](const PrefixInterval& /*bounds*/) { return true; },
      [&](const Run& run) { representation.visit_goal_keys(run, query.layer.depth(), add_keys); });
  keep_smallest_keys();
}

}  // namespace

EntryList find_trace_keys(const EntryList& entries, const LayerQuery& query, PreparedPuzzle& puzzle,
                          wire::FindKeysReply& reply) {
  const RepresentationCatalog::Pin pin = puzzle.catalog.pin_representations();
  EntryList unreadable_entries;
  std::vector<KeyWord> found_keys;
  for (const EntryPointer& entry : entries) {
    const auto visit_runs = [&](const RunFilter& filter, const RunVisitor& visitor) {
      visit_content(entry->content, filter,
                    [&](RunRole /*role*/, const Run& run) { visitor(run); });
    };
    const auto search_entry = [&] {
      try {
        const Representation& representation =
            puzzle.get_representation(query.layer.representation_id());
        if (query.max_goal_count > 0) {
          add_goal_keys(representation, query, visit_runs, puzzle.space->get_key_word_count(),
                        found_keys);
        } else {
          std::ranges::copy(representation.find_keys(query.keys, query.layer.depth(), visit_runs),
                            std::back_inserter(found_keys));
        }
        *reply.add_searched()->mutable_boundaries() =
            IntervalDeltaCoder().encode_next(decode_intervals(entry->header.covered()));
      } catch (const RepresentationError& error) {
        *reply.mutable_representation_error() = encode_error(error);
      }
    };
    const std::optional<wire::Failure> failure = capture_failure(search_entry);
    if (!failure || failure->cause() == wire::FAILURE_CAUSE_STOPPED) continue;
    unreadable_entries.push_back(entry);
    if (is_read_error(*failure)) *reply.mutable_read_error() = *failure;
  }
  reply.mutable_keys()->Add(found_keys.begin(), found_keys.end());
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
