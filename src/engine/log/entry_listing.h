#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "engine/log/log_entry.h"
#include "engine/protocol/exchange_grid.h"

// A node tells a driver which entries it holds. Consecutive entries are similar, so a listing has
// only the differences of their IDs and intervals. The intervals of a continuation come from all
// members and are in every later state, so a listing omits them, and the driver asks one node.
namespace neroli {

// The logged counts are those of `job_digest`: an analysis leaves entries of several searches.
// Precondition: `entries` are in the order of descending steps.
void encode_listing(const EntryList& entries, std::uint64_t job_digest, wire::InviteReply& reply);

// Adds the spans that encode_listing omits, except those with `known_ids`.
void encode_continuations(const EntryList& entries, std::span<const std::uint64_t> known_ids,
                          wire::InviteReply& reply);

using Continuations = std::map<std::uint64_t, wire::StepSpan>;  // By history ID.

// Returns the spans with intervals in the states of `entries`.
Continuations collect_continuations(const EntryList& entries);

// Returns the IDs of the spans that the states of `reply` omit.
std::set<std::uint64_t> list_omitted_continuation_ids(const wire::InviteReply& reply);

// Returns the state that a listing has shortened, or nothing if one of its spans is missing.
std::optional<wire::SearchState> restore_listed_state(wire::SearchState state,
                                                      const Continuations& continuations);

struct ListedEntry {
  const wire::EntryHeader* header = nullptr;  // Without the fields below.
  Slot holder = 0;
  std::uint64_t attempt_id = 0;
  IntervalSet covered;
  IntervalSet kept;
};

// Decodes a listing step by step, because all nodes' listings are too large to be held decoded.
class ListingReader {
 public:
  // `reply` must outlive the reader and its results.
  ListingReader(const wire::InviteReply& reply, Slot holder) : reply_(reply), holder_(holder) {}

  // Appends the entries of one step in the history of `state`. Precondition: `step` is less than in
  // the last call.
  void read_step(const wire::SearchState& state, std::uint64_t step,
                 std::vector<ListedEntry>& entries);

 private:
  const wire::InviteReply& reply_;
  Slot holder_;
  int index_ = 0;
  std::uint64_t history_id_ = 0;
  std::uint64_t attempt_id_ = 0;
  IntervalDeltaCoder coder_;
};

}  // namespace neroli
