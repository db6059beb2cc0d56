#include "design/analysis/puzzle_analyzer.h"

#include <gmock/gmock.h>

#include "design/analysis/puzzle_edit.h"
#include "design/test_helpers.h"
#include "puzzle/cell_grid.h"
#include "puzzle/position.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::uint64_t compute_component_id(std::string_view text) {
  return analyze_puzzle(parse_test_puzzle(text).puzzle).component_id;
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

TEST(PuzzleAnalyzerTest, GivesStartsOfOneComponentOneId) {
  EXPECT_EQ(compute_component_id("BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo"),
            compute_component_id("BBoCDoEFFCDoEoGAAoooGHHIJJooKILLLoKo"));
}

TEST(PuzzleAnalyzerTest, SeparatesComponentsOfTheSamePieces) {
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

TEST(PuzzleAnalyzerTest, SeparatesGoalListsThatGiveEachTileTheSameCells) {
  const auto compute_corner_id = [](const char* start, const std::vector<std::string>& orders) {
    PuzzleDefinition definition{.start = start};
    for (const std::string& order : orders) {
      definition.goals.push_back({order[0], '.', order[1], '\n', order[3], '.', order[2]});
    }
    return analyze_puzzle(resolve_puzzle(definition).puzzle).component_id;
  };
  const std::uint64_t id = compute_corner_id("A.D\nB.C", {"ABCD", "BCDA", "CDAB", "DABC"});
  EXPECT_NE(id, compute_corner_id("A.D\nB.C", {"ABCD", "BADC", "CDAB", "DCBA"}));
  EXPECT_EQ(id, compute_corner_id("BAD\n..C", {"BACD", "ACDB", "CDBA", "DBAC"}));
}

TEST(PuzzleAnalyzerTest, KeepsTheIdsThatJobRecordsStore) {
  EXPECT_EQ(compute_component_id("BoooCCBoDDEoAAFGEHIIFGoHJJooKoLLLoKo"), 0xa890678f96937c2cU);
}

TEST(PuzzleAnalyzerTest, IgnoresTheStartAndTheOrientationOfRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const PuzzleDefinition definition = generate_random_definition(seed);
    const Puzzle puzzle = resolve_puzzle(definition).puzzle;
    Puzzle mirrored = resolve_puzzle(mirror_definition(definition)).puzzle;
    LocalSearch search(create_position_space(mirrored), {});
    collect_goal_keys(search);
    const PositionSpace& space = search.get_space();
    mirrored = replace_start(
        mirrored, space.decode_key(space.find_smallest_position(search.list_deepest_keys())));
    const auto hash_component = [](const Puzzle& hashed) {
      ComponentHasher hasher(hashed);
      for (LocalSearch all(create_position_space(hashed), {}); all.complete_next_depth();) {
        all.visit_positions(kPreviousRole,
                            std::bind_front(&ComponentHasher::add_position, &hasher));
      }
      return hasher.get_hash();
    };
    EXPECT_EQ(hash_component(puzzle), hash_component(mirrored));
  }
}

TEST(PuzzleAnalyzerTest, DoesNotCallAnUnmovedObstacleRemovable) {
  const Puzzle puzzle = parse_test_puzzle("oBBCDDoEECFFAAGCoHIoGooHIJKooLoJKMML").puzzle;
  EXPECT_THAT(analyze_puzzle(puzzle).removable_pieces, testing::Not(testing::Contains("L")));
  EXPECT_THAT(analyze_puzzle(parse_test_puzzle("CCoooooooBooAAoBoooooooooooooooooooo").puzzle)
                  .removable_pieces,
              ElementsAre("C"));
}

TEST(PuzzleAnalyzerTest, TestsTheRemovalOfTheOnlyPiece) {
  const auto find_removable_pieces = [](const std::string& goal) {
    return analyze_puzzle(parse_test_puzzle("start = 'A..'\ngoal = '" + goal + "'").puzzle)
        .removable_pieces;
  };
  EXPECT_THAT(find_removable_pieces(".._"), ElementsAre("A"));
  EXPECT_THAT(find_removable_pieces("_.."), ElementsAre());
  EXPECT_THAT(find_removable_pieces("___"), ElementsAre());
  EXPECT_THAT(find_removable_pieces("A.."), ElementsAre());
}

// Returns std::nullopt if a reduced puzzle is too large.
std::optional<std::vector<std::string>> find_reference_removable_pieces(const Puzzle& puzzle) {
  const auto optimal_moves = solve_reference(puzzle, {.thread_count = 1}).optimal_moves;
  std::vector<std::string> labels;
  for (const PieceView& view : list_pieces(puzzle)) {
    const std::optional<Puzzle> reduced = remove_piece(puzzle, view.piece->label);
    if (!reduced || puzzle.goals.empty()) continue;
    const auto result = try_solve_reference(*reduced, 5000, {.thread_count = 1});
    if (!result) return std::nullopt;
    if (result->optimal_moves == optimal_moves) labels.push_back(view.piece->label);
  }
  std::ranges::sort(labels);
  return labels;
}

TEST(PuzzleAnalyzerTest, AgreesWithTheReferenceSolverOnRemovablePieces) {
  int compared_count = 0;
  for (std::uint64_t seed = 0; compared_count < 100; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed, BoardSize::kSmall);
    if (const auto expected_labels = find_reference_removable_pieces(puzzle)) {
      EXPECT_EQ(analyze_puzzle(puzzle).removable_pieces, *expected_labels) << "seed=" << seed;
      ++compared_count;
    }
  }
}

TEST(PuzzleAnalyzerTest, NamesThePieceWhoseRemovalExceedsThePositionLimit) {
  const Puzzle puzzle = parse_test_puzzle(R"(start = ["A#BCD", "##EFG", ".#HIJ"]
                                             goal = [".....", ".....", "A...."]
                                             distinct = true)")
                            .puzzle;
  EXPECT_THAT([&] { analyze_puzzle(puzzle, {.max_positions = 1000}); },
              ThrowsMessage<AnalysisLimitError>(HasSubstr("without piece J has more than 1000")));
}

TEST(PuzzleAnalyzerTest, RefusesASearchBeyondTheMemoryAndReleasesItsReservations) {
  const Puzzle puzzle = parse_test_puzzle(R"(start = ["ABCDEF", "GHIJKL", "......", "......"]
                                             distinct = true)")
                            .puzzle;
  const MemoryAccountant accountant(std::uint64_t{3} << 20);
  const auto analyze = [&] {
    PuzzleAnalyzer(puzzle, {}, {.memory_accountant = accountant}).continue_analysis(UINT64_MAX);
  };
  EXPECT_THAT(analyze, ThrowsMessage<AnalysisLimitError>(HasSubstr("raise --memory")));
  EXPECT_EQ(accountant.get_reserved_bytes(), 0U);
}

}  // namespace
}  // namespace neroli
