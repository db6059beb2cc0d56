#include "engine/log/log_entry.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/routed_run.h"
#include "engine/protocol/search_history.h"
#include "search/runs/record_run.h"

namespace neroli {

EntryKey get_entry_key(const wire::EntryHeader& header) {
  return {header.step(), header.kind(), header.attempt_id(), header.slot()};
}

wire::EntryHeader create_entry_header(wire::EntryKind kind, const wire::SearchState& state,
                                      std::uint64_t attempt_id, std::uint32_t slot,
                                      const IntervalSet& covered) {
  wire::EntryHeader header;
  header.set_kind(kind);
  header.set_history_id(get_history_id(state, state.step()));
  header.set_attempt_id(attempt_id);
  header.set_epoch(state.epoch());
  header.set_step(state.step());
  header.set_slot(slot);
  header.set_expanded_count(get_sum(state.counters(), kExpandedCounter));
  header.set_recovery_count(get_sum(state.counters(), kRecoveryCounter));
  header.set_job_digest(state.job_digest());
  header.set_is_compressible(state.table_load() > 0);
  *header.mutable_covered() = encode_intervals(covered);
  if (kind == wire::ENTRY_KIND_SNAPSHOT && !state.is_replay()) {
    *header.mutable_state() = state;
    header.mutable_state()->clear_members();
  }
  return header;
}

void visit_content(const EntryContent& content, const RunFilter& filter,
                   const std::function<void(RunRole, const Run&)>& visitor) {
  const auto is_selected = [&](const PrefixInterval& bounds) { return !filter || filter(bounds); };
  for (const RunRole role : kRunRoles) {
    for (const auto& run : content.runs[role]) {
      if (is_selected(run->get_bounds())) visitor(role, *run->load_run());
    }
  }
  for (const auto& [role, run, intervals] : content.partial_runs) {
    if (!is_selected(run->get_bounds())) continue;
    record_probe("engine.read_partial_run");
    for (const OwnedRun& part :
         split_record_run(*run->load_run(), build_membership_map(*intervals))) {
      if (part.owner == 1) visitor(role, part.run);
    }
  }
  const RoutedRunHandler visit_run = [&](const RoutedRunTrailer& trailer, std::string_view bytes) {
    const Run run = parse_run(bytes);
    if (is_selected({run.chunks.front().first_prefix, run.chunks.back().last_prefix})) {
      visitor(kRunRoles.at(trailer.role), run);
    }
  };
  for (const LogBlock& block : content.blocks) {
    if (!is_selected(block.bounds)) continue;
    visit_routed_runs(content.file->read_block(block),
                      [&](const RoutedRunTrailer& trailer, std::string_view bytes) {
                        unpack_routed_run(trailer, bytes, visit_run);
                      });
  }
}

EncodedBlocks encode_blocks(const EntryContent& content, bool compresses) {
  // A lookup reads whole blocks, and each block has an index entry in memory.
  constexpr std::uint32_t kMinRunBlockSize = 32 << 10;
  EncodedBlocks encoded{SegmentFile::create_buffer(), {}};
  const auto append_block = [&](PrefixInterval bounds, std::string_view bytes) {
    encoded.blocks.push_back({.bounds = bounds,
                              .destination = kNoOwner,
                              .offset = encoded.buffer.size(),
                              .size = static_cast<std::uint32_t>(bytes.size())});
    encoded.buffer += bytes;
  };
  std::string routed_runs;
  PrefixInterval bounds;
  const auto finish_block = [&] {
    if (compresses) compress_routed_runs(0, routed_runs);
    append_block(bounds, routed_runs);
    routed_runs.clear();
  };
  visit_content({content.runs, content.partial_runs}, nullptr, [&](RunRole role, const Run& run) {
    if (routed_runs.empty()) bounds = {kMaxPrefix, 0};
    bounds = {std::min(bounds.first, run.chunks.front().first_prefix),
              std::max(bounds.last, run.chunks.back().last_prefix)};
    append_routed_run(run, role, 0, kNextRoundTag, routed_runs);
    if (routed_runs.size() >= kMinRunBlockSize) finish_block();
  });
  if (!routed_runs.empty()) finish_block();
  for (const LogBlock& block : content.blocks)
    append_block(block.bounds, content.file->read_block(block));
  return encoded;
}

SumList sum_run_digests(const RunTable& runs) {
  SumList digests;
  for (const RunRole role : kRunRoles) {
    for (const auto& run : runs[role]) add_digest(digests, role, run->get_digest());
  }
  return digests;
}

std::uint64_t count_content_bytes(const EntryContent& content) {
  std::uint64_t byte_count = 0;
  for (const RunList& runs : content.runs) {
    for (const auto& run : runs) byte_count += run->get_byte_count();
  }
  for (const PartialRun& part : content.partial_runs) byte_count += part.run->get_byte_count();
  for (const LogBlock& block : content.blocks) byte_count += block.size;
  return byte_count;
}

bool has_space_for_snapshot(std::uint64_t free_bytes, std::uint64_t byte_count, bool compresses) {
  return free_bytes / (compresses ? 2 : 3) >= byte_count;
}

std::vector<EntryContent> divide_content(const EntryContent& content, std::uint64_t byte_count) {
  std::vector<EntryContent> parts;
  std::uint64_t part_size = byte_count;
  const auto extend_part = [&](std::uint64_t size) -> EntryContent& {
    if (part_size >= byte_count) {
      parts.push_back({.file = content.file});
      part_size = 0;
    }
    part_size += size;
    return parts.back();
  };
  for (const bool outlives_step : {false, true}) {
    // The private runs of a seed are its older depth.
    for (const RunRole role : std::views::reverse(kRunRoles)) {
      if (get_next_role(role).has_value() != outlives_step) continue;
      for (const auto& run : content.runs[role])
        extend_part(run->get_byte_count()).runs[role].push_back(run);
    }
  }
  for (const PartialRun& part : content.partial_runs)
    extend_part(part.run->get_byte_count()).partial_runs.push_back(part);
  for (const LogBlock& block : content.blocks) extend_part(block.size).blocks.push_back(block);
  return parts;
}

}  // namespace neroli
