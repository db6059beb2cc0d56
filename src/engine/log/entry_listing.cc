#include "engine/log/entry_listing.h"

#include <algorithm>
#include <utility>

#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

void omit_continued_intervals(wire::SearchState& state) {
  for (wire::StepSpan& span : *state.mutable_step_spans()) {
    span.set_omits_intervals(!span.continued_intervals().empty());
    span.clear_continued_intervals();
  }
}

}  // namespace

Continuations collect_continuations(const EntryList& entries) {
  Continuations continuations;
  for (const EntryPointer& entry : entries) {
    for (const wire::StepSpan& span : entry->header.state().step_spans()) {
      if (!span.continued_intervals().empty()) continuations.try_emplace(span.history_id(), span);
    }
  }
  return continuations;
}

std::optional<wire::SearchState> restore_listed_state(wire::SearchState state,
                                                      const Continuations& continuations) {
  for (wire::StepSpan& span : *state.mutable_step_spans()) {
    if (!span.omits_intervals()) continue;
    const auto whole_span = continuations.find(span.history_id());
    if (whole_span == continuations.end()) return std::nullopt;
    span.clear_omits_intervals();
    *span.mutable_continued_intervals() = whole_span->second.continued_intervals();
  }
  return state;
}

std::set<std::uint64_t> list_omitted_continuation_ids(const wire::InviteReply& reply) {
  std::set<std::uint64_t> span_ids;
  for (const wire::EntryHeader& entry : reply.entries()) {
    for (const wire::StepSpan& span : entry.state().step_spans()) {
      if (span.omits_intervals()) span_ids.insert(span.history_id());
    }
  }
  return span_ids;
}

void encode_continuations(const EntryList& entries, std::span<const std::uint64_t> known_ids,
                          wire::InviteReply& reply) {
  for (auto& [span_id, span] : collect_continuations(entries)) {
    if (std::ranges::count(known_ids, span_id) == 0) *reply.add_continuations() = std::move(span);
  }
}

void encode_listing(const EntryList& entries, std::uint64_t job_digest, wire::InviteReply& reply) {
  std::uint64_t history_id = 0;
  std::uint64_t attempt_id = 0;
  IntervalDeltaCoder coder;
  for (const EntryPointer& entry : entries) {
    const wire::EntryHeader& header = entry->header;
    wire::EntryHeader& listed = *reply.add_entries() = header;
    listed.set_history_id(header.history_id() ^ std::exchange(history_id, header.history_id()));
    listed.set_attempt_id(header.attempt_id() ^ std::exchange(attempt_id, header.attempt_id()));
    if (header.kind() == wire::ENTRY_KIND_OUTPUT) {
      *listed.mutable_kept() = coder.encode_next(decode_intervals(header.kept()));
    }
    *listed.mutable_covered() = coder.encode_next(decode_intervals(header.covered()));
    if (header.has_state()) omit_continued_intervals(*listed.mutable_state());
    listed.clear_expanded_count();
    listed.clear_recovery_count();
    listed.clear_job_digest();
    listed.clear_content_checksum();
    listed.clear_destination_checksums();
    if (header.job_digest() != job_digest) continue;
    reply.set_logged_recovery_count(
        std::max(reply.logged_recovery_count(), header.recovery_count()));
    reply.set_logged_expanded_count(
        std::max(reply.logged_expanded_count(), header.expanded_count()));
  }
}

void ListingReader::read_step(const wire::SearchState& state, std::uint64_t step,
                              std::vector<ListedEntry>& entries) {
  for (; index_ < reply_.entries_size() && reply_.entries(index_).step() >= step; ++index_) {
    const wire::EntryHeader& header = reply_.entries(index_);
    history_id_ ^= header.history_id();
    attempt_id_ ^= header.attempt_id();
    IntervalSet kept;
    if (header.kind() == wire::ENTRY_KIND_OUTPUT) kept = coder_.decode_next(header.kept());
    IntervalSet covered = coder_.decode_next(header.covered());
    if (header.step() == step && history_id_ == get_entry_history_id(state, header.kind(), step)) {
      entries.push_back({&header, holder_, attempt_id_, std::move(covered), std::move(kept)});
    }
  }
}

}  // namespace neroli
