#include "search/bounds/interval_bound.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "bound_evaluation.h"
#include "lot_puzzle.h"
#include "position_graph.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"
#include "search/bounds/interval_refiner.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/move_generation/random_rules.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxLotPositionCount = 3000;
constexpr std::uint64_t kLotsPerShard = 1000;
constexpr std::uint32_t kSufficientLevel = 10;
constexpr std::uint32_t kUnsolvableLevel = 4;  // No level is sure to suffice.
constexpr BoundCost kLargeBudget{.peak_byte_count = 1 << 30, .work = 1 << 30};

// Its graphs have enough nodes for several parts per layer.
constexpr std::string_view kLargeLot = R"(
kind = "parking"
metric = "step"
start = """
.  36 33 33 8  8  8  .  .  .  .
10 36 7  7  7  .  .  12 12 20 .
10 21 30 .  .  1  15 15 39 20 35
.  21 30 .  17 1  34 34 39 20 35
32 32 .  31 17 .  11 38 38 .  .
X  X  .  31 .  .  11 .  28 23 22
.  13 13 27 24 24 .  26 28 23 22
19 37 .  27 3  3  3  26 4  4  4
19 37 .  27 16 .  6  25 25 .  .
19 2  2  2  16 .  6  9  14 14 29
.  .  5  5  5  18 18 9  .  .  29
"""
)";

// The positions of a GoalDistanceGraph are in breadth-first order.
std::vector<int> compute_depths(const GoalDistanceGraph& graph) {
  std::vector<int> depths(graph.positions.size(), kUnreachableGoal);
  depths[0] = 0;
  for (std::size_t index = 0; index < depths.size(); ++index) {
    for (const std::size_t neighbor : graph.neighbors[index])
      depths[neighbor] = std::min(depths[neighbor], depths[index] + 1);
  }
  return depths;
}

MoveBound evaluate_start(const Puzzle& puzzle, const PositionSpace& space,
                         const LowerBound& bound) {
  return evaluate_positions(space, bound, {get_start_position(puzzle)})[0];
}

// Returns a goal that names some or all pieces of `position`.
Goal draw_partial_goal(const RuleTable& rules, const Position& position, std::mt19937_64& random) {
  Goal goal;
  const std::uint64_t named_quarters = 1 + (random() % 4);
  for (std::size_t index = 0; index < position.size(); ++index) {
    if (random() % 4 < named_quarters)
      goal.placements.push_back({rules.get_piece_classes()[index], {position[index]}});
  }
  return goal;
}

struct LotCoverage {
  int solved_count = 0;
  int long_solution_count = 0;
  int unsolvable_count = 0;
};

void verify_lot(Puzzle puzzle, std::uint64_t seed, LotCoverage& coverage) {
  SCOPED_TRACE(testing::Message() << "seed=" << seed);
  std::mt19937_64 random(~seed);
  const RuleTable rules =
      random() % 8 == 0 ? draw_random_rules(puzzle, false, random) : RuleTable(puzzle);
  std::optional<GoalDistanceGraph> graph = explore_positions(puzzle, rules, kMaxLotPositionCount);
  if (graph && seed % 3 == 0) {
    puzzle.goals = {draw_partial_goal(rules, graph->positions.back(), random)};
    graph = explore_positions(puzzle, rules, kMaxLotPositionCount);
  }
  if (!graph || puzzle.goals.empty()) return;
  const auto space = create_position_space(puzzle, rules, random() % 4 == 0 ? 12 : 63);
  const auto family = create_interval_family(puzzle, rules, *space);
  ASSERT_NE(family, nullptr);
  const int optimum = graph->goal_distances[0];
  if (optimum == kUnreachableGoal) {
    const auto bound = family->build_bound(kUnsolvableLevel, kInfiniteBound - 1, {});
    if (!bound) return;
    EXPECT_EQ(evaluate_start(puzzle, *space, *bound), kInfiniteBound);
    ++coverage.unsolvable_count;
    return;
  }
  const std::vector<int> depths = compute_depths(*graph);
  for (int limit = 0; limit <= optimum + 1; ++limit) {
    const auto bound = family->build_bound(kSufficientLevel, limit, {});
    ASSERT_NE(bound, nullptr);
    ASSERT_EQ(evaluate_start(puzzle, *space, *bound), std::min(limit + 1, optimum));
    if (limit < optimum) continue;
    const std::vector<MoveBound> bounds = evaluate_positions(*space, *bound, graph->positions);
    for (std::size_t index = 0; index < bounds.size(); ++index) {
      if (depths[index] + graph->goal_distances[index] != optimum) continue;
      ASSERT_LE(bounds[index], graph->goal_distances[index]) << "inadmissible at index=" << index;
    }
  }
  ++coverage.solved_count;
  coverage.long_solution_count += static_cast<int>(optimum >= 6);
}

class IntervalBoundShardTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(IntervalBoundShardTest, RefutesEachLimitBelowTheOptimumAndKeepsAllOptimalSolutions) {
  LotCoverage coverage;
  for (std::uint64_t index = 0; index < kLotsPerShard; ++index) {
    const std::uint64_t seed = (GetParam() * kLotsPerShard) + index;
    const Puzzle puzzle = seed % 16 == 0 ? generate_random_lot(seed) : generate_goal_lot(seed);
    ASSERT_NO_FATAL_FAILURE(verify_lot(puzzle, seed, coverage));
  }
  EXPECT_GT(coverage.solved_count, 250);
  EXPECT_GT(coverage.long_solution_count, 50);
  EXPECT_GT(coverage.unsolvable_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IntervalBoundShardTest, testing::Range<std::uint64_t>(0, 5));

// Its lanes are too long for the lane encoding, so the decoder lists the cars by cell.
TEST(IntervalBoundTest, DistinguishesIdenticalCarsInLongColumns) {
  std::string rows;
  for (int row = 0; row < 8; ++row) rows += "....\n";
  const Puzzle puzzle = parse_toml_puzzle("kind = 'parking'\nstart = '''\n" + rows +
                                          "..B.\nXXBC\n...C\n....\n" + rows + "'''")
                            .puzzle;
  LotCoverage coverage;
  for (std::uint64_t seed = 0; seed < 10; ++seed) verify_lot(puzzle, seed, coverage);
  EXPECT_GT(coverage.solved_count, 5);
}

TEST(IntervalBoundTest, RejectsStopsAndPiecesThatLeaveTheirLanes) {
  const Puzzle lot = parse_toml_puzzle("kind = 'parking'\nstart = 'XX..'").puzzle;
  RuleTable rules(lot);
  EXPECT_NE(create_interval_family(lot, rules, *create_position_space(lot)), nullptr);
  rules.remove_stop(0, 1);
  EXPECT_EQ(create_interval_family(lot, rules, *create_position_space(lot, rules)), nullptr);

  const Puzzle tray =
      parse_toml_puzzle("kind = 'sliding'\nstart = \"A.\\n..\"\ngoal = \"..\\n.A\"").puzzle;
  EXPECT_EQ(create_interval_family(tray, RuleTable(tray), *create_position_space(tray)), nullptr);
}

class IntervalRefinerTest : public testing::Test {
 protected:
  using Outcome = IntervalRefiner::Outcome;
  static constexpr std::uint32_t kHighLimit = 100;

  void expect_equal_graphs(const IntervalRefiner& refiner) {
    IntervalRefiner serial_refiner(model_);
    ASSERT_EQ(serial_refiner.decide_limit(kHighLimit, kLargeBudget, {}), Outcome::kSolved);
    const IntervalGraph& expected = serial_refiner.get_graph();
    EXPECT_EQ(refiner.get_graph().cuts, expected.cuts);
    EXPECT_EQ(refiner.get_graph().first_offsets, expected.first_offsets);
    EXPECT_EQ(refiner.get_graph().goal_distances, expected.goal_distances);
  }

  Puzzle puzzle_ = parse_toml_puzzle(kLargeLot).puzzle;
  LotModel model_ = *create_lot_model(puzzle_, RuleTable(puzzle_));
  IntervalRefiner refiner_{model_};
};

TEST_F(IntervalRefinerTest, GraphDoesNotDependOnThreads) {
  const auto run_parts = [](std::size_t count, const ParallelContext::PartFunction& run_part) {
    const auto run_alternate_parts = [&](std::size_t first) {
      for (std::size_t index = first; index < count; index += 2) run_part(count - 1 - index);
    };
    const std::jthread thread(run_alternate_parts, 0);
    run_alternate_parts(1);
  };
  ASSERT_EQ(refiner_.decide_limit(kHighLimit, kLargeBudget, {2, run_parts}), Outcome::kSolved);
  expect_equal_graphs(refiner_);
}

TEST_F(IntervalRefinerTest, OutcomeDoesNotDependOnEarlierCalls) {
  ASSERT_EQ(refiner_.decide_limit(kHighLimit, kLargeBudget, {}), Outcome::kSolved);
  for (const auto member : {&BoundCost::work, &BoundCost::peak_byte_count}) {
    IntervalRefiner resumed_refiner(model_);
    BoundCost budget = kLargeBudget;
    int unknown_count = 0;
    for (budget.*member = 1000; budget.*member < kLargeBudget.*member; budget.*member *= 3) {
      for (std::uint32_t limit = 0; limit < 30; ++limit) {
        const Outcome outcome = resumed_refiner.decide_limit(limit, budget, {});
        ASSERT_EQ(outcome, refiner_.decide_limit(limit, budget, {}))
            << "limit=" << limit << " budget=" << budget.*member;
        unknown_count += static_cast<int>(outcome == Outcome::kUnknown);
      }
    }
    EXPECT_GT(unknown_count, 20);
    expect_equal_graphs(resumed_refiner);
  }
}

TEST_F(IntervalRefinerTest, ContinuesAfterStopRequests) {
  int stop_count = 0;
  for (int max_call_count = 1;; max_call_count *= 2, ++stop_count) {
    int call_count = 0;
    const auto run_parts = [&](std::size_t count, const ParallelContext::PartFunction& run_part) {
      run_part(0);
      if (++call_count > max_call_count) throw TaskStoppedError();
      for (std::size_t index = 1; index < count; ++index) run_part(index);
    };
    try {
      ASSERT_EQ(refiner_.decide_limit(kHighLimit, kLargeBudget, {1, run_parts}), Outcome::kSolved);
      break;
    } catch (const TaskStoppedError&) {
      continue;
    }
  }
  EXPECT_GT(stop_count, 4);
  expect_equal_graphs(refiner_);
}

}  // namespace
}  // namespace neroli
