#include "design/analysis/component_hasher.h"

#include <gmock/gmock.h>

#include "design/analysis/puzzle_edit.h"
#include "design/test_helpers.h"
#include "puzzle/cell_grid.h"
#include "puzzle/position.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

std::uint64_t compute_component_id(std::string_view text) {
  return hash_component(parse_test_puzzle(text).puzzle);
}

std::string mirror_grid(const std::string& text) {
  CellGrid grid = parse_cell_grid("start", text);
  for (auto row = grid.cells.begin(); row != grid.cells.end(); row += grid.column_count) {
    std::reverse(row, row + grid.column_count);
  }
  return format_grid_text(grid);
}

PuzzleDefinition mirror_definition(PuzzleDefinition definition) {
  definition.start = mirror_grid(definition.start);
  for (std::string& goal : definition.goals) goal = mirror_grid(goal);
  for (auto& [label, mask] : definition.allowed) mask = mirror_grid(mask);
  const Edge exit = definition.exit.value_or(Edge::kRight);
  if (definition.kind == PuzzleKind::kParking && definition.goals.empty() && is_side_edge(exit)) {
    definition.exit = exit == Edge::kRight ? Edge::kLeft : Edge::kRight;
  }
  return definition;
}

TEST(ComponentHasherTest, GivesStartsOfOneComponentOneId) {
  EXPECT_EQ(compute_component_id("BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo"),
            compute_component_id("BBoCDoEFFCDoEoGAAoooGHHIJJooKILLLoKo"));
}

TEST(ComponentHasherTest, SeparatesComponentsOfTheSamePieces) {
  const auto compute_tile_id = [](const std::string& rows) {
    return compute_component_id("start = [" + rows + R"(]
                                goal = ["123", "45."])");
  };
  EXPECT_EQ(compute_tile_id(R"("123", "45.")"), compute_tile_id(R"("231", "45.")"));
  EXPECT_EQ(compute_tile_id(R"("213", "45.")"), compute_tile_id(R"("123", "54.")"));
  EXPECT_NE(compute_tile_id(R"("213", "45.")"), compute_tile_id(R"("123", "45.")"));
  EXPECT_NE(compute_component_id("BBooooooooooAAoooooooooooooooooooooo"),
            compute_component_id("ooooooBBooooAAoooooooooooooooooooooo"));
}

TEST(ComponentHasherTest, SeparatesGoalListsThatGiveEachTileTheSameCells) {
  const auto compute_corner_id = [](const char* start, const std::vector<std::string>& orders) {
    PuzzleDefinition definition{.start = start};
    for (const std::string& order : orders) {
      definition.goals.push_back({order[0], '.', order[1], '\n', order[3], '.', order[2]});
    }
    return hash_goal_positions(resolve_puzzle(definition).puzzle, {}).value();
  };
  const std::uint64_t id = compute_corner_id("A.D\nB.C", {"ABCD", "BCDA", "CDAB", "DABC"});
  EXPECT_NE(id, compute_corner_id("A.D\nB.C", {"ABCD", "BADC", "CDAB", "DCBA"}));
  EXPECT_EQ(id, compute_corner_id("BAD\n..C", {"BACD", "ACDB", "CDBA", "DBAC"}));
}

TEST(ComponentHasherTest, KeepsTheIdsThatJobRecordsStore) {
  EXPECT_EQ(compute_component_id("BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo"), 0xa890678f96937c2cU);
}

TEST(ComponentHasherTest, IgnoresTheStartAndTheOrientationOfRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const PuzzleDefinition definition = generate_random_definition(seed);
    const Puzzle puzzle = resolve_puzzle(definition).puzzle;
    Puzzle mirrored = resolve_puzzle(mirror_definition(definition)).puzzle;
    LocalSearch search(create_position_space(mirrored), {});
    while (search.complete_next_depth()) {
    }
    const PositionSpace& space = search.get_space();
    mirrored = replace_start(
        mirrored, space.decode_key(space.find_smallest_position(search.list_deepest_keys())));
    EXPECT_EQ(hash_component(puzzle, kPreviousRole), hash_component(mirrored, kPreviousRole));
  }
}

}  // namespace
}  // namespace neroli
