// A floor holds for every legal position, so these tests do not stop at the reachable ones.

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "bound_evaluation.h"
#include "bound_puzzle.h"
#include "position_graph.h"
#include "search/bounds/anonymous_table.h"
#include "search/bounds/piece_search.h"
#include "tests/move_generation/random_rules.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxLegalPositionCount = 4000;
constexpr std::uint64_t kFloorSeedsPerShard = 500;

// Appends the legal positions that begin with `prefix`, until there are too many.
void append_legal_positions(const AbstractBoard& board, Position& prefix,
                            std::vector<std::uint8_t>& is_covered,
                            std::vector<Position>& positions) {
  const std::vector<std::size_t>& classes = board.rules.get_piece_classes();
  const std::size_t index = prefix.size();
  if (index == classes.size()) return positions.push_back(prefix);
  const std::size_t kind_index = board.kind_indices[classes[index]];
  for (const CellIndex anchor : board.kinds[kind_index].anchors) {
    if (positions.size() > kMaxLegalPositionCount) return;
    if (index > 0 && classes[index - 1] == classes[index] && anchor <= prefix.back()) continue;
    if (std::ranges::any_of(board.get_cell_offsets(kind_index),
                            [&](int offset) { return is_covered[anchor + offset] != 0; }))
      continue;
    board.fill_cells(kind_index, anchor, 1, is_covered);
    prefix.push_back(anchor);
    append_legal_positions(board, prefix, is_covered, positions);
    prefix.pop_back();
    board.fill_cells(kind_index, anchor, 0, is_covered);
  }
}

std::vector<int> look_up_positions(const AbstractBoard& board, const AnonymousPlan& plan,
                                   const AnonymousTable& table, const GoalDistanceGraph& graph) {
  std::vector<int> bounds;
  for (const Position& position : graph.positions) {
    std::vector<Slot> slots;
    for (const std::size_t class_index : plan.kept_classes) {
      const PieceKind& kind = board.kinds[board.kind_indices[class_index]];
      for (std::size_t index = 0; index < board.count_pieces(class_index); ++index)
        slots.push_back(
            kind.slot_by_anchor[position[board.first_piece_indices[class_index] + index]]);
    }
    std::vector<std::uint8_t> is_covered(board.rules.get_cell_count());
    for (std::size_t index = 0; index < position.size(); ++index) {
      board.fill_cells(board.kind_indices[board.rules.get_piece_classes()[index]], position[index],
                       1, is_covered);
    }
    std::vector<Slot> empty_slots;
    for (std::size_t slot = 0; slot < plan.tracked_cells.size(); ++slot) {
      if (is_covered[plan.tracked_cells[slot]] == 0) empty_slots.push_back(static_cast<Slot>(slot));
    }
    empty_slots.resize(plan.empty_cell_count);
    bounds.push_back(
        convert_distance(*table.find_entry(table.placement_ranker.rank_placement(slots),
                                           table.row_ranker.rank_placement(empty_slots))));
  }
  return bounds;
}

struct FloorCoverage {
  int raised_count = 0;     // Tables in which a floor raises the bound of a solvable position.
  int exact_count = 0;      // Those in which it raises one to its goal distance.
  int inherited_count = 0;  // Raised tables that have the floors of a smaller one.
};

// Returns true if the floors raise the bound of a solvable position.
bool verify_floors(const AbstractBoard& board, const AnonymousPlan& plan,
                   const AnonymousTable& table, const GoalDistanceGraph& graph,
                   FloorCoverage& coverage) {
  const std::vector<int> bounds = look_up_positions(board, plan, table, graph);
  const std::vector<int> plain_bounds =
      look_up_positions(board, plan, *build_anonymous_table(board, plan, {}, {}), graph);
  bool is_raised = false;
  bool is_exact = false;
  for (std::size_t index = 0; index < bounds.size() && !testing::Test::HasFailure(); ++index) {
    const int distance = graph.goal_distances[index];
    EXPECT_LE(bounds[index], distance) << "inadmissible at index=" << index;
    EXPECT_GE(bounds[index], std::min<int>(plain_bounds[index], kMaxDistance)) << "index=" << index;
    if (distance == kUnreachableGoal || bounds[index] <= plain_bounds[index]) continue;
    is_raised = true;
    is_exact |= bounds[index] == distance;
  }
  coverage.raised_count += static_cast<int>(is_raised);
  coverage.exact_count += static_cast<int>(is_exact);
  return is_raised;
}

void verify_floor_seed(std::uint64_t seed, FloorCoverage& coverage) {
  std::mt19937_64 random(~seed);
  const Puzzle puzzle =
      seed % 2 == 0 ? generate_packed_tray(seed) : generate_bound_puzzle(seed / 2);
  const RuleTable rules =
      random() % 4 == 0 ? draw_random_rules(puzzle, random() % 2 == 0, random) : RuleTable(puzzle);
  if (!can_build_tables(puzzle, rules) || rules.get_piece_classes().size() > 9) return;
  const AbstractBoard board(puzzle, rules);
  std::optional<AnonymousPlan> plan;
  for (int limit = 1000; !plan && limit < 2'000'000; limit += limit / 50)
    plan = plan_anonymous_bound(board, limit);
  if (!plan || !PieceSearch::supports_plan(*plan)) return;
  Position prefix;
  std::vector<std::uint8_t> is_covered(rules.get_cell_count());
  std::vector<Position> positions;
  append_legal_positions(board, prefix, is_covered, positions);
  const auto graph = explore_positions(puzzle, rules, kMaxLegalPositionCount, positions);
  if (!graph) return;

  const FloorSource source{.state_budget = random() % 4 == 0 ? 100 : 100'000};
  const auto table = build_anonymous_table(board, *plan, source, {});
  if (!verify_floors(board, *plan, *table, *graph, coverage)) return;
  EXPECT_EQ(build_anonymous_table(board, *plan, source, create_reversed_context())->floors,
            table->floors);
  const auto resumed_table = build_with_stops([&](const ParallelContext& context) {
    return build_anonymous_table(board, *plan, source, context);
  });
  EXPECT_EQ(look_up_positions(board, *plan, *resumed_table, *graph),
            look_up_positions(board, *plan, *table, *graph));
  const AnonymousPlan larger_plan =
      plan_anonymous_bound(board, 1.1 * plan->estimate_entry_cost() + 1e5).value();
  if (larger_plan.kept_classes.size() <= plan->kept_classes.size() ||
      !std::equal(plan->kept_classes.begin(), plan->kept_classes.end(),
                  larger_plan.kept_classes.begin()))
    return;
  const auto larger_table =
      build_anonymous_table(board, larger_plan, {.coarse_floors = table->floors}, {});
  coverage.inherited_count +=
      static_cast<int>(verify_floors(board, larger_plan, *larger_table, *graph, coverage));
}

class TableFloorsTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(TableFloorsTest, RaiseBoundsButNoneAboveItsGoalDistance) {
  FloorCoverage coverage;
  for (std::uint64_t index = 0; index < kFloorSeedsPerShard && !HasFailure(); ++index) {
    const std::uint64_t seed = (GetParam() * kFloorSeedsPerShard) + index;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    verify_floor_seed(seed, coverage);
  }
  EXPECT_GT(coverage.raised_count, 10);
  EXPECT_GT(coverage.exact_count, 10);
  EXPECT_GT(coverage.inherited_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableFloorsTest, testing::Range<std::uint64_t>(0, 6));

}  // namespace
}  // namespace neroli
