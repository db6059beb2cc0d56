#include "search/local/role_runs.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace neroli {

std::uint64_t count_run_bytes(std::span<const OwnedRun> runs) {
  std::uint64_t byte_count = 0;
  for (const OwnedRun& owned : runs) byte_count += sizeof(OwnedRun) + owned.run.get_byte_count();
  return byte_count;
}

void move_runs(std::vector<OwnedRun>& source, std::vector<OwnedRun>& destination) {
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

void assign_input_slices(const RoleRuns& runs, StepInput& input) {
  const PrefixInterval hull{input.intervals.front().first, input.intervals.back().last};
  for (const RunRole role : kStepInputRoles) {
    input.slices[role].clear();
    for (const auto& [owner, run] : runs[role]) {
      const auto first = std::ranges::lower_bound(run.chunks, hull.first, {}, &Chunk::last_prefix);
      const auto end = std::ranges::upper_bound(run.chunks, hull.last, {}, &Chunk::first_prefix);
      if (first >= end) continue;
      input.slices[role].push_back(
          {{first, end}, std::string_view(run.payload).substr(first->payload_offset)});
    }
  }
}

void advance_roles(RoleRuns& runs, RoleRuns output_runs) {
  for (const RunRole role : kStepInputRoles) {
    if (const auto next_role = get_next_role(role)) move_runs(runs[role], output_runs[*next_role]);
  }
  runs = std::move(output_runs);
}

}  // namespace neroli
