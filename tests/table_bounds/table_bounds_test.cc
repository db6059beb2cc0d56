#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "bound_evaluation.h"
#include "bound_puzzle.h"
#include "position_graph.h"
#include "puzzle/resolver.h"
#include "search/bounds/additive_bound.h"
#include "search/bounds/anonymous_bound.h"
#include "search/bounds/beam_search.h"
#include "search/bounds/greatest_bound.h"
#include "tests/move_generation/random_rules.h"

namespace neroli {
namespace {

static_assert(kUnreachableGoal == kInfiniteBound);

constexpr std::size_t kMaxGraphSize = 6000;
constexpr std::uint64_t kSeedsPerShard = 500;
// They divide the small puzzles of these tests into several groups.
constexpr std::array kSmallEntryLimits{1200.0, 4000.0, 12000.0, 1e5};

using FamilyFactory = std::unique_ptr<BoundFamily> (*)(const Puzzle&, const RuleTable&,
                                                       const PositionSpace&);

std::unique_ptr<BoundFamily> create_small_additive_family(const Puzzle& puzzle,
                                                          const RuleTable& rules,
                                                          const PositionSpace& space) {
  return create_additive_family(puzzle, rules, space, kSmallEntryLimits);
}

std::unique_ptr<BoundFamily> create_small_anonymous_family(const Puzzle& puzzle,
                                                           const RuleTable& rules,
                                                           const PositionSpace& space) {
  return create_anonymous_family(puzzle, rules, space, std::array{5e3, 2e4, 1e5, 5e5, 2e6});
}

void verify_bounds(const GoalDistanceGraph& graph, const std::vector<MoveBound>& bounds,
                   bool is_consistent = true) {
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    ASSERT_LE(bounds[index], graph.goal_distances[index]) << "inadmissible at index=" << index;
    if (!is_consistent) continue;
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
void verify_family(FamilyFactory create_family, std::uint64_t seed, FamilyCoverage& coverage) {
  std::mt19937_64 random(~seed);
  const Puzzle puzzle = generate_bound_puzzle(seed);
  const RuleTable rules =
      random() % 4 == 0 ? draw_random_rules(puzzle, random() % 2 == 0, random) : RuleTable(puzzle);
  const std::optional<GoalDistanceGraph> graph = explore_positions(puzzle, rules, kMaxGraphSize);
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
    const bool can_have_floors = create_family == create_small_anonymous_family && level > 0 &&
                                 puzzle.metric == Metric::kPiece;
    EXPECT_TRUE(bound->is_consistent() || can_have_floors);
    EXPECT_LE(bound->get_byte_count(), family->estimate_cost(level).peak_byte_count);
    const std::vector<MoveBound> bounds = evaluate_positions(*space, *bound, graph->positions);
    ASSERT_NO_FATAL_FAILURE(verify_bounds(*graph, bounds, bound->is_consistent()));
    if (seed % 5 == 0) {
      const auto build_level = [&](const ParallelContext& context) {
        return family->build_bound(level, 0, context);
      };
      const auto rebuilt =
          seed % 10 == 0 ? build_level(create_reversed_context()) : build_with_stops(build_level);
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
  static void verify_shard(FamilyFactory create_family) {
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
  verify_shard(create_small_anonymous_family);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableBoundsTest, testing::Range<std::uint64_t>(0, 6));

TEST(GreatestBoundTest, LastLevelIsTheGreaterOfBothLastLevels) {
  int mixed_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const Puzzle puzzle = generate_bound_puzzle(seed);
    const RuleTable rules(puzzle);
    const std::optional<GoalDistanceGraph> graph = explore_positions(puzzle, rules, kMaxGraphSize);
    const auto space = create_position_space(puzzle);
    auto additive = create_additive_family(puzzle, rules, *space, std::array{1200.0, 4000.0});
    auto anonymous = create_anonymous_family(puzzle, rules, *space, std::array{5e3, 2e4});
    if (!graph || !additive || !anonymous) continue;
    const auto evaluate_last_level = [&](BoundFamily& family) {
      return evaluate_positions(*space, *family.build_bound(family.get_level_count() - 1, 0, {}),
                                graph->positions);
    };
    const std::vector<MoveBound> first_bounds = evaluate_last_level(*additive);
    const std::vector<MoveBound> second_bounds = evaluate_last_level(*anonymous);
    std::vector<MoveBound> expected_bounds;
    std::ranges::transform(first_bounds, second_bounds, std::back_inserter(expected_bounds),
                           std::ranges::max);
    const auto family = combine_families(std::move(additive), std::move(anonymous));
    EXPECT_EQ(evaluate_last_level(*family), expected_bounds);
    const auto bound = family->build_bound(0, 0, {});
    EXPECT_TRUE(bound->is_consistent());
    verify_bounds(*graph, evaluate_positions(*space, *bound, graph->positions));
    mixed_count +=
        static_cast<int>(expected_bounds != first_bounds && expected_bounds != second_bounds);
  }
  EXPECT_GT(mixed_count, 10);
}

// Piece X must follow a winding corridor of about 300 cells, and piece a starts behind it.
TEST(LongDistanceTest, BoundsSaturateWithoutLosingConsistency) {
  PuzzleDefinition definition{.metric = Metric::kStep, .goals = {""}};
  for (int row = 0; row < 17; ++row) {
    std::string cells(32, row % 2 == 0 ? '.' : '#');
    cells[row % 4 == 1 ? 31 : 0] = '.';
    definition.start += (row == 0 ? "aX" + cells.substr(2) : cells) + '\n';
    definition.goals[0] += std::string(31, '.') + (row == 16 ? "X\n" : ".\n");
  }
  Puzzle puzzle = resolve_puzzle(definition).puzzle;
  // Piece a keeps to two cells, so that a table can track them.
  std::vector<bool>& is_allowed = puzzle.classes[0].is_cell_allowed;
  std::fill(is_allowed.begin() + 2, is_allowed.end(), false);
  const RuleTable rules(puzzle);
  const auto space = create_position_space(puzzle);
  const GoalDistanceGraph graph = explore_positions(puzzle, rules, kMaxGraphSize).value();
  ASSERT_GT(graph.goal_distances[0], 254);
  for (const auto& family : {create_additive_family(puzzle, rules, *space),
                             create_anonymous_family(puzzle, rules, *space)}) {
    const auto bounds = evaluate_positions(*space, *family->build_bound(0, 0, {}), graph.positions);
    EXPECT_EQ(bounds[0], 254);
    verify_bounds(graph, bounds);
  }
}

void verify_solution(const PositionSpace& space, const GoalDistanceGraph& graph,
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
    const std::optional<GoalDistanceGraph> graph = explore_positions(puzzle, rules, kMaxGraphSize);
    const auto space = create_position_space(puzzle, seed % 4 == 0 ? 12 : 63);
    const auto family = create_small_additive_family(puzzle, rules, *space);
    if (!graph || !family) continue;
    const auto bound = family->build_bound(0, 0, {});
    ASSERT_NE(bound, nullptr);
    const int optimum = graph->goal_distances[0];
    const std::vector<Key> keys = search_beam(puzzle, *space, *bound, 16384, 1000, {});
    ASSERT_EQ(keys.size(), optimum == kUnreachableGoal ? 0 : optimum + 1);
    EXPECT_EQ(search_beam(puzzle, *space, *bound, 16384, 1000, create_reversed_context()), keys);
    if (keys.size() <= 1) continue;
    verify_solution(*space, *graph, keys);
    EXPECT_THAT(search_beam(puzzle, *space, *bound, 16384, optimum, {}),
                testing::SizeIs(optimum + 1));
    EXPECT_THAT(search_beam(puzzle, *space, *bound, 16384, optimum - 1, {}), testing::IsEmpty());
    const std::vector<Key> narrow_keys = search_beam(puzzle, *space, *bound, 2, 1000, {});
    if (!narrow_keys.empty()) verify_solution(*space, *graph, narrow_keys);
    detour_count += static_cast<int>(narrow_keys.size() > keys.size());
  }
  EXPECT_GT(detour_count, 10);
}

}  // namespace
}  // namespace neroli
