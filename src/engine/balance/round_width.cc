#include "engine/balance/round_width.h"

#include <algorithm>

#include "runtime/grid.h"

namespace neroli {
namespace {

// The remaining slots build the tables of the others' active ranges, which take about 30 times
// their work. Twice that, and about 15 times their work for the rest of the search, must be less
// than the time that the others would add to 50 more rounds.
bool is_narrowing_repaid(std::uint64_t width, std::uint64_t new_width,
                         const PartitionPlanInput& input, const SearchTuning& tuning) {
  return 3 * input.work_nanoseconds <=
         2 * tuning.slot_cost * width * new_width * input.thread_count;
}

// Tables enter input.frontier_size by their cost of a change, which the measurement does not cover.
std::uint64_t compute_single_node_size(const PartitionPlanInput& input,
                                       const SearchTuning& tuning) {
  const std::uint64_t percent = input.has_tables ? 100 : std::max(input.round_cost_percent, 100U);
  return tuning.positions_per_thread * percent / 100 * input.thread_count;
}

}  // namespace

// A round's search time falls with 1 / width, and its exchange time grows with sqrt(width). Their
// sum is least where the positions per thread are proportional to sqrt(width).
std::uint64_t find_fastest_width(const PartitionPlanInput& input, const SearchTuning& tuning) {
  const std::uint64_t limit = std::min<std::uint64_t>(
      kReferenceWidthRoot * input.frontier_size / compute_single_node_size(input, tuning),
      std::uint64_t{1} << 31);
  std::uint64_t width = 1;
  const auto is_useful = [&](std::uint64_t next) { return next * next * next <= limit * limit; };
  while (width < input.member_count && is_useful(width + 1)) ++width;
  return width;
}

std::uint32_t choose_width(std::uint32_t width, const PartitionPlanInput& input,
                           const SearchTuning& tuning) {
  const std::uint64_t single_node_size = compute_single_node_size(input, tuning);
  const std::uint64_t fastest_width = find_fastest_width(input, tuning);
  // A change moves most of the frontier and takes two depths, so it must be a large one.
  std::uint64_t new_width = width;
  if (input.frontier_size < (width == 1 ? 2 * single_node_size : single_node_size / 2)) {
    new_width = 1;
  } else if (3 * fastest_width < width) {
    new_width = fastest_width;
  } else if (2 * fastest_width >= std::min<std::uint64_t>(3 * width, 2 * input.member_count)) {
    // The first row fills before the others, whose members then join along their columns.
    const std::size_t column_count = get_grid_column_count(input.node_count);
    new_width =
        width < column_count ? std::min(2 * fastest_width, column_count) : 2 * fastest_width;
  }
  if (new_width < width && !input.is_reversion &&
      (input.is_growing || !is_narrowing_repaid(width, new_width, input, tuning)))
    new_width = width;
  // An incomplete row needs links outside the grid, which only the last one is worth.
  if (new_width >= input.member_count) return input.member_count;
  return new_width == width ? width : round_down_width(new_width, input.node_count, tuning);
}

}  // namespace neroli
