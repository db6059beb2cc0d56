#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "engine/log/segment_file.h"
#include "engine/protocol/interval_set.h"
#include "engine/protocol/round_summary.h"
#include "engine/resources/run_store.h"
#include "search/step/representation.h"

namespace neroli {

// The records of a run that are inside `intervals`.
struct PartialRun {
  RunRole role = kOlderRole;
  std::shared_ptr<StoredRun> run;
  std::shared_ptr<const IntervalSet> intervals;
};

// Runs in the run store, blocks of a segment file, or both while the entry is being written.
struct EntryContent {
  [[nodiscard]] bool is_written() const {
    return file && runs == RunTable() && partial_runs.empty();
  }

  RunTable runs = {};
  std::vector<PartialRun> partial_runs = {};
  std::shared_ptr<SegmentFile> file = nullptr;
  std::vector<LogBlock> blocks = {};
};

// One member's record of one step; wire::EntryKind describes the kinds. Immutable once shared.
struct LogEntry {
  wire::EntryHeader header;
  EntryContent content = {};
};

using EntryPointer = std::shared_ptr<const LogEntry>;
using EntryList = std::vector<EntryPointer>;

// The step, kind, attempt ID and slot. All copies of an entry have the same key.
using EntryKey = std::tuple<std::uint64_t, int, std::uint64_t, std::uint32_t>;
EntryKey get_entry_key(const wire::EntryHeader& header);

// A snapshot outside a replayed step gets a copy of `state`.
wire::EntryHeader create_entry_header(wire::EntryKind kind, const wire::SearchState& state,
                                      std::uint64_t attempt_id, std::uint32_t slot,
                                      const IntervalSet& covered);

// Visits each run whose bounds satisfy `filter`, which can be null. Blocks, and throws
// CorruptDataError or StorageError.
void visit_content(const EntryContent& content, const RunFilter& filter,
                   const std::function<void(RunRole, const Run&)>& visitor);

// The arguments of SegmentFile::append_blocks.
struct EncodedBlocks {
  std::string buffer;
  std::vector<LogBlock> blocks;
};

// The blocks of `content` stay as they are. Blocks and throws like visit_content.
EncodedBlocks encode_blocks(const EntryContent& content, bool compresses);

// Returns the digests by role.
SumList sum_run_digests(const RunTable& runs);

std::uint64_t count_content_bytes(const EntryContent& content);

// Returns true if a disk with `free_bytes` can take a snapshot of `byte_count` bytes before
// compression, and keeps space for a second one, for output entries and for spilled runs.
bool has_space_for_snapshot(std::uint64_t free_bytes, std::uint64_t byte_count, bool compresses);

// Divides `content` into nonempty parts of about `byte_count` bytes. The runs that a step frees
// come before those that outlive it.
std::vector<EntryContent> divide_content(const EntryContent& content, std::uint64_t byte_count);

}  // namespace neroli
