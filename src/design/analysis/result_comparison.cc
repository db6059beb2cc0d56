#include "design/analysis/result_comparison.h"

#include <fmt/format.h>

#include "search/local/local_search.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMaxComparisonBytes = std::uint64_t{256} << 20U;

// The figures of the depths that a search has completed.
struct SearchPrefix {
  std::vector<std::uint64_t> depth_histogram;
  std::uint64_t goal_count = 0;
  std::optional<std::uint64_t> first_goal_depth;
  bool is_complete = false;

  // The stated solution is legal, so it is optimal if no lesser depth has a goal position.
  [[nodiscard]] bool decides_optimum(const PuzzleResult& stated) const {
    return is_complete || !stated.solvable ||
           (stated.optimal_moves && depth_histogram.size() >= *stated.optimal_moves);
  }
};

SearchPrefix search_first_depths(const Puzzle& puzzle, const PuzzleResult& stated,
                                 std::uint64_t max_positions) {
  LocalSearch search(
      create_position_space(puzzle),
      {.max_positions = max_positions, .memory_accountant = MemoryAccountant(kMaxComparisonBytes)});
  SearchPrefix prefix;
  for (std::uint64_t position_count = 0; search.complete_next_depth();) {
    prefix.depth_histogram.push_back(search.get_position_count() - position_count);
    position_count = search.get_position_count();
    search.visit_positions(kGoalRole, [&](const Position&) { ++prefix.goal_count; });
    if (search.has_goal() && !prefix.first_goal_depth) prefix.first_goal_depth = search.get_depth();
    if (!stated.has_counts() && prefix.decides_optimum(stated)) break;
  }
  prefix.is_complete = search.get_state() == LocalSearchState::kComplete;
  return prefix;
}

std::optional<std::string> find_prefix_mismatch(const PuzzleResult& stated,
                                                const SearchPrefix& prefix) {
  if (prefix.first_goal_depth && prefix.first_goal_depth != stated.optimal_moves) {
    return fmt::format("optimal_moves is {}, but a search of this puzzle finds {}",
                       stated.optimal_moves ? std::to_string(*stated.optimal_moves) : "null",
                       *prefix.first_goal_depth);
  }
  if (!stated.has_counts()) return std::nullopt;
  const auto get_count = [](const std::vector<std::uint64_t>& histogram, std::size_t depth) {
    return depth < histogram.size() ? histogram[depth] : 0;
  };
  const std::size_t depth_count = prefix.depth_histogram.size() + (prefix.is_complete ? 1 : 0);
  for (std::size_t depth = 0; depth < depth_count; ++depth) {
    const std::uint64_t stated_count = get_count(stated.depth_histogram, depth);
    const std::uint64_t searched_count = get_count(prefix.depth_histogram, depth);
    if (stated_count == searched_count) continue;
    return fmt::format("depth_histogram[{}] is {}, but a search of this puzzle finds {}", depth,
                       stated_count, searched_count);
  }
  if (prefix.is_complete ? prefix.goal_count == stated.goal_positions
                         : prefix.goal_count <= stated.goal_positions) {
    return std::nullopt;
  }
  return fmt::format("goal_positions is {}, but a search of this puzzle finds {}{}",
                     stated.goal_positions, prefix.is_complete ? "" : "at least ",
                     prefix.goal_count);
}

}  // namespace

ResultComparison compare_with_local_search(const Puzzle& puzzle, const PuzzleResult& stated,
                                           std::uint64_t max_positions) {
  const SearchPrefix prefix = search_first_depths(puzzle, stated, max_positions);
  return {.mismatch = find_prefix_mismatch(stated, prefix),
          .is_optimum_unchecked = !prefix.decides_optimum(stated),
          .are_counts_unchecked = stated.has_counts() && !prefix.is_complete};
}

std::optional<std::string> find_result_mismatch(const PuzzleResult& stated,
                                                const PuzzleResult& searched) {
  return find_prefix_mismatch(stated, {.depth_histogram = searched.depth_histogram,
                                       .goal_count = searched.goal_positions,
                                       .first_goal_depth = searched.optimal_moves,
                                       .is_complete = true});
}

}  // namespace neroli
