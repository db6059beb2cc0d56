#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "engine/log/segment_file.h"
#include "engine/protocol/interval_set.h"
#include "engine/resources/run_store.h"
#include "search/step/representation.h"

namespace neroli {

// Runs in the run store, or blocks of a segment file.
struct EntryContent {
  RunTable runs = {};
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

// A snapshot outside a replayed step gets a copy of `state`.
wire::EntryHeader create_entry_header(wire::EntryKind kind, const wire::SearchState& state,
                                      std::uint64_t attempt_id, std::uint32_t slot,
                                      const IntervalSet& covered);

// Visits each run whose bounds satisfy `filter`, which can be null. Blocks, and throws
// CorruptDataError or StorageError.
void visit_content(const EntryContent& content, const RunFilter& filter,
                   const std::function<void(RunRole, const Run&)>& visitor);

std::uint64_t count_content_bytes(const EntryContent& content);

// Divides `content` into nonempty parts of about `byte_count` bytes.
std::vector<EntryContent> divide_content(const EntryContent& content, std::uint64_t byte_count);

}  // namespace neroli
