#include "engine/log/trace_lookup.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/stop_scope.h"
#include "engine/protocol/anchor_set.h"
#include "engine/resources/failure.h"
#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

// Each page of a query enumerates all goals again. This many take the count most of an hour.
constexpr std::uint64_t kMaxListedGoalCount = std::uint64_t{1} << 25;

// Adds the goals of `source` to `keys`, and keeps only those that `query` requests.
void add_goal_keys(const Representation& representation, const LayerQuery& query,
                   const RunSource& source, std::size_t word_count, std::vector<KeyWord>& keys) {
  const std::size_t max_size = query.max_goal_count * word_count;
  const auto keep_smallest_keys = [&] {
    keys.resize(std::min(max_size, sort_unique_keys(keys, word_count).size()));
  };
  const KeyVisitor add_keys = [&](std::span<const KeyWord> goals) {
    StopScope::check_stop();
    append_keys_between(keys, goals, query.keys, {}, word_count);
    if (keys.size() > 2 * max_size) keep_smallest_keys();
  };
  const RunFilter accept_run = [](const PrefixInterval& /*bounds*/) { return true; };
  const std::uint64_t depth = query.layer.depth();
  std::uint64_t min_goal_count = 0;
  source(accept_run, [&](const Run& run) {
    min_goal_count += query.keys.empty() ? representation.count_min_goals(run, depth) : 0;
    if (min_goal_count > kMaxListedGoalCount) {
      throw RepresentationError(
          fmt::format("analyze cannot count the optimal solutions, which end in {} or more goal "
                      "positions, and the limit is {}; omit that option",
                      min_goal_count, kMaxListedGoalCount),
          RepresentationLimit::kSolutionCount);
    }
    representation.visit_goal_keys(run, depth, add_keys);
  });
  keep_smallest_keys();
}

// Precondition: the layer has single positions or matrices.
std::vector<KeyWord> list_anchor_ids(const Representation& representation, const LayerQuery& query,
                                     const RunSource& source, const PreparedPuzzle& puzzle) {
  const PositionSpace& space = *puzzle.space;
  const std::size_t word_count = space.get_key_word_count();
  AnchorSet anchors(puzzle.puzzle);
  const KeyVisitor add_keys = [&](std::span<const KeyWord> keys) {
    for (; !keys.empty(); keys = keys.subspan(word_count))
      anchors.add_position(space.decode_key(keys.first(word_count)));
  };
  const RunFilter accept_run = [](const PrefixInterval& /*bounds*/) { return true; };
  source(accept_run, [&](const Run& run) {
    if (query.layer.representation_id() != 0) return representation.visit_keys(run, 1, add_keys);
    std::vector<KeyWord> keys;
    decode_slice({run.chunks, run.payload}, word_count, keys);
    add_keys(keys);
  });
  return anchors.list_ids();
}

}  // namespace

EntryList find_trace_keys(const EntryList& entries, const LayerQuery& query, PreparedPuzzle& puzzle,
                          wire::FindKeysReply& reply) {
  const RepresentationCatalog::Pin pin = puzzle.catalog.pin_representations();
  EntryList unreadable_entries;
  std::vector<KeyWord> found_keys;
  for (const EntryPointer& entry : entries) {
    const auto visit_runs = [&](const RunFilter& filter, const RunVisitor& visitor) {
      visit_content(entry->content, filter, [&](RunRole /*role*/, const Run& run) {
        StopScope::check_stop();
        visitor(run);
      });
    };
    const auto search_entry = [&] {
      try {
        const Representation& representation =
            puzzle.get_representation(query.layer.representation_id());
        if (query.max_goal_count > 0) {
          add_goal_keys(representation, query, visit_runs, puzzle.space->get_key_word_count(),
                        found_keys);
        } else if (query.lists_anchors()) {
          append_keys(found_keys, list_anchor_ids(representation, query, visit_runs, puzzle));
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
