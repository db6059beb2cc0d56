#include "search/local/local_search.h"

#include <gtest/gtest.h>

#include "design/test_helpers.h"

namespace neroli {
namespace {

constexpr std::uint64_t kPositionCount = 847'504;  // 49 * C(48, 3).

// Each position has nearly 200 successors.
LocalSearch search_sparse_board(std::uint64_t max_positions, std::uint64_t merge_threshold_bytes) {
  const ParsedPuzzle parsed = parse_test_puzzle(R"({
      "start": ["ABCD...", ".......", ".......", ".......", ".......", ".......", "......."],
      "goal":  [".......", ".......", ".......", ".......", ".......", ".......", "......A"]})");
  LocalSearch search(create_position_space(parsed.puzzle),
                     {.max_positions = max_positions,
                      .memory_accountant = MemoryAccountant(10 << 20),
                      .merge_threshold_bytes = merge_threshold_bytes});
  while (search.complete_next_depth()) {
  }
  return search;
}

TEST(LocalSearchTest, MergesCandidatesThatWouldExceedItsMemory) {
  ASSERT_EQ(search_sparse_board(kPositionCount, UINT64_MAX).get_state(),
            LocalSearchState::kMemoryLimit);
  const LocalSearch search = search_sparse_board(kPositionCount, 1 << 20);
  EXPECT_EQ(search.get_state(), LocalSearchState::kComplete);
  EXPECT_EQ(search.get_position_count(), kPositionCount);
}

TEST(LocalSearchTest, DetectsThePositionLimitInMergedCandidates) {
  const LocalSearch search = search_sparse_board(kPositionCount / 4, 1);
  EXPECT_EQ(search.get_state(), LocalSearchState::kPositionLimit);
  EXPECT_LT(search.get_position_count(), kPositionCount / 4);
}

}  // namespace
}  // namespace neroli
