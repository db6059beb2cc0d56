#include "engine/log/entry_listing.h"

#include <algorithm>
#include <utility>

#include "engine/protocol/search_history.h"

namespace neroli {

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
    listed.clear_expanded_count();
    listed.clear_recovery_count();
    listed.clear_job_digest();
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
