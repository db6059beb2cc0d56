#include "engine/log/log_entry.h"

#include "engine/protocol/routed_run.h"

namespace neroli {

void visit_content(const EntryContent& content, const RunFilter& filter,
                   const std::function<void(RunRole, const Run&)>& visitor) {
  const auto is_selected = [&](const PrefixInterval& bounds) { return !filter || filter(bounds); };
  for (const RunRole role : kRunRoles) {
    for (const auto& run : content.runs[role]) {
      if (is_selected(run->get_bounds())) visitor(role, *run->load_run());
    }
  }
  for (const LogBlock& block : content.blocks) {
    if (!is_selected(block.bounds)) continue;
    visit_parcels(
        content.file->read_block(block), [&](const ParcelTrailer& trailer, std::string_view bytes) {
          const Run run = parse_run(bytes);
          if (is_selected({run.chunks.front().first_prefix, run.chunks.back().last_prefix})) {
            visitor(kRunRoles.at(trailer.role), run);
          }
        });
  }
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
  for (const RunRole role : kRunRoles) {
    for (const auto& run : content.runs[role])
      extend_part(run->get_byte_count()).runs[role].push_back(run);
  }
  for (const LogBlock& block : content.blocks) extend_part(block.size).blocks.push_back(block);
  return parts;
}

}  // namespace neroli
