#include "tests/simulation/progress_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

#include "tests/simulation/bounded_search_check.h"

namespace neroli::simulation {
namespace {

bool is_histogram_prefix(const std::vector<std::uint64_t>& prefix,
                         const std::vector<std::uint64_t>& histogram) {
  return std::ranges::mismatch(prefix, histogram).in1 == prefix.end();
}

}  // namespace

std::string find_wrong_progress(const SolvedPuzzle& solved, const SearchProgress& progress) {
  if (!is_histogram_prefix(progress.depth_histogram, solved.result.depth_histogram))
    return fmt::format("the progress has a wrong depth_histogram={}", progress.depth_histogram);
  if (solved.hardest_start &&
      !is_histogram_prefix(progress.distance_histogram, solved.hardest_start->distance_histogram)) {
    return fmt::format("the progress has a wrong distance_histogram={}",
                       progress.distance_histogram);
  }
  return find_wrong_solution_bound(solved, progress);
}

Job wait_for_checked_depth(LargeJob& job, const SolvedPuzzle& solved, std::uint64_t depth) {
  return job.wait_for_job(0, [&](const Job& shown) {
    if (!shown.progress || shown.has_ended()) return shown.has_ended();
    if (const std::string error = find_wrong_progress(solved, *shown.progress); !error.empty())
      throw std::runtime_error(error);
    return shown.progress->lower_bound > depth || shown.progress->depth_histogram.size() > depth;
  });
}

}  // namespace neroli::simulation
