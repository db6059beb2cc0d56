#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <vector>

#include "bound_evaluation.h"
#include "bound_puzzle.h"
#include "position_graph.h"
#include "search/bounds/additive_bound.h"
#include "search/bounds/anonymous_bound.h"
#include "search/bounds/beam_search.h"
#include "tests/move_generation/random_rules.h"

namespace neroli {
namespace {

static_assert(kUnreachableGoal == kInfiniteBound);

constexpr std::size_t kMaxGraphSize = 6000;
constexpr std::uint64_t kSeedsPerShard = 500;
// They divide the small puzzles of these tests into several groups.
constexpr std::array kSmallEntryLimits{1200.0, 4000.0, 12000.0, 1e5};

using FamilyFactory = std::function<std::unique_ptr<BoundFamily>(const Puzzle&, const RuleTable&,
                                                                 const PositionSpace&)>;

std::unique_ptr<BoundFamily> create_small_additive_family(const Puzzle& puzzle,
                                                          const RuleTable& rules,
                                                          const PositionSpace& space) {
  return create_additive_family(puzzle, rules, space, kSmallEntryLimits);
}

void verify_bounds(const PositionGraph& graph, const std::vector<MoveBound>& bounds) {
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    ASSERT_LE(bounds[index], graph.goal_distances[index]) << "inadmissible at index=" << index;
    for (const std::size_t neighbor : graph.neighbors[index])
      ASSERT_LE(bounds[index], bounds[neighbor] + 1) << "inconsistent at index=" << index;
  }
}

void verify_vector_targets(const PositionSpace& space, const LowerBound& bound,
                           const std::vector<Position>& positions,
                           const std::vector<MoveBound>& expected_bounds) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(evaluate_positions(space, bound, positions), expected_bounds)
        << "target=" << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

struct FamilyCoverage {
  int bound_count = 0;
  int exact_count = 0;  // Bounds that equal all goal distances, of which some exceed 3.
  int weak_count = 0;   // The others with a value over 3.
};

// Verifies every level, on one seed in 4 without some steps and stops.
void verify_family(const FamilyFactory& create_family, std::uint64_t seed,
                   FamilyCoverage& coverage) {
  std::mt19937_64 random(~seed);
  const Puzzle puzzle = generate_bound_puzzle(seed);
  const RuleTable rules =
      random() % 4 == 0 ? draw_random_rules(puzzle, random() % 2 == 0, random) : RuleTable(puzzle);
  const std::optional<PositionGraph> graph = explore_positions(puzzle, rules, kMaxGraphSize);
  if (!graph) return;
  const auto space = create_position_space(puzzle, rules, random() % 4 == 0 ? 12 : 63);
  const std::unique_ptr<BoundFamily> family = create_family(puzzle, rules, *space);
  if (puzzle.goals.empty()) {
    ASSERT_EQ(family, nullptr);
  }
  for (std::uint32_t level = 0; family && level < family->get_level_count(); ++level) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed << " level=" << level);
    const auto bound = family->build_bound(level, 0, {});
    if (!bound) continue;
    EXPECT_TRUE(bound->is_consistent());
    EXPECT_LE(bound->get_byte_count(), family->estimate_cost(level).peak_byte_count);
    const std::vector<MoveBound> bounds = evaluate_positions(*space, *bound, graph->positions);
    ASSERT_NO_FATAL_FAILURE(verify_bounds(*graph, bounds));
    if (seed % 5 == 0) {
      const auto rebuilt = family->build_bound(level, 0, create_reversed_context());
      ASSERT_EQ(evaluate_positions(*space, *rebuilt, graph->positions), bounds);
    }
    if (seed % 5 == 1) verify_vector_targets(*space, *bound, graph->positions, bounds);
    ++coverage.bound_count;
    if (std::ranges::max(bounds) <= 3 || bounds[0] == kInfiniteBound) continue;
    ++(std::ranges::equal(bounds, graph->goal_distances) ? coverage.exact_count
                                                         : coverage.weak_count);
  }
}

class TableBoundsTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void verify_shard(const FamilyFactory& create_family) {
    FamilyCoverage coverage;
    for (std::uint64_t index = 0; index < kSeedsPerShard; ++index) {
      ASSERT_NO_FATAL_FAILURE(
          verify_family(create_family, (GetParam() * kSeedsPerShard) + index, coverage));
    }
    EXPECT_GT(coverage.bound_count, 500);
    EXPECT_GT(coverage.exact_count, 20);
    EXPECT_GT(coverage.weak_count, 100);
  }
};

TEST_P(TableBoundsTest, AdditiveTablesAreAdmissibleAndConsistent) {
  verify_shard(create_small_additive_family);
}

TEST_P(TableBoundsTest, AnonymousTablesAreAdmissibleAndConsistent) {
  verify_shard([](const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space) {
    return create_anonymous_family(puzzle, rules, space, std::array{5e3, 2e4, 1e5, 5e5, 2e6});
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableBoundsTest, testing::Range<std::uint64_t>(0, 6));

void verify_solution(const PositionSpace& space, const PositionGraph& graph,
                     const std::vector<Key>& keys) {
  ASSERT_EQ(keys.front(), space.get_start_key());
  std::size_t index = 0;
  for (const Key& key : std::span(keys).subspan(1)) {
    const auto next = std::ranges::find(graph.neighbors[index], space.decode_key(key),
                                        [&](std::size_t other) { return graph.positions[other]; });
    ASSERT_NE(next, graph.neighbors[index].end()) << "no legal move from index=" << index;
    index = *next;
  }
  EXPECT_EQ(graph.goal_distances[index], 0);
}

TEST(BeamSearchTest, ReturnsLegalSolutionsAndOptimalOnesIfItDropsNothing) {
  int detour_count = 0;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const Puzzle puzzle = generate_bound_puzzle(seed);
    const RuleTable rules(puzzle);
    const std::optional<PositionGraph> graph = explore_positions(puzzle, rules, kMaxGraphSize);
    const auto space = create_position_space(puzzle, seed % 4 == 0 ? 12 : 63);
    const auto family = create_small_additive_family(puzzle, rules, *space);
    if (!graph || !family) continue;
    const auto bound = family->build_bound(0, 0, {});
    ASSERT_NE(bound, nullptr);
    const int optimum = graph->goal_distances[0];
    const std::vector<Key> keys = search_beam(*space, *bound, 16384, 1000, {});
    ASSERT_EQ(keys.size(), optimum == kUnreachableGoal ? 0 : optimum + 1);
    EXPECT_EQ(search_beam(*space, *bound, 16384, 1000, create_reversed_context()), keys);
    if (keys.size() <= 1) continue;
    verify_solution(*space, *graph, keys);
    EXPECT_THAT(search_beam(*space, *bound, 16384, optimum, {}), testing::SizeIs(optimum + 1));
    EXPECT_THAT(search_beam(*space, *bound, 16384, optimum - 1, {}), testing::IsEmpty());
    const std::vector<Key> narrow_keys = search_beam(*space, *bound, 2, 1000, {});
    if (!narrow_keys.empty()) verify_solution(*space, *graph, narrow_keys);
    detour_count += static_cast<int>(narrow_keys.size() > keys.size());
  }
  EXPECT_GT(detour_count, 10);
}

}  // namespace
}  // namespace neroli
