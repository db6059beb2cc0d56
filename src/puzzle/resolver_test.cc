#include "puzzle/resolver.h"

#include <fmt/format.h>

#include "puzzle/position.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr PuzzleKind kParking = PuzzleKind::kParking;

Puzzle resolve_definition(const PuzzleDefinition& definition) {
  return resolve_puzzle(definition).puzzle;
}

std::vector<std::string> list_classes(const PuzzleDefinition& definition) {
  return list_class_labels(resolve_definition(definition));
}

std::vector<std::string> list_warnings(const PuzzleDefinition& definition) {
  std::vector<std::string> warnings;
  for (const Diagnostic& warning : resolve_puzzle(definition).warnings) {
    warnings.push_back(format_diagnostic(warning));
  }
  return warnings;
}

std::string make_numbered_grid(int piece_count) {
  std::string text;
  for (int cell = 0; cell < 32 * 32; ++cell) {
    text += cell < piece_count ? fmt::format("p{}", cell) : ".";
    text += cell % 32 == 31 ? '\n' : ' ';
  }
  return text;
}

TEST(ResolverTest, AppliesTheDefaultMetricOfEachKind) {
  EXPECT_EQ(resolve_definition({.start = "AA."}).metric, Metric::kPiece);
  EXPECT_EQ(resolve_definition({.kind = kParking, .start = "AA."}).metric, Metric::kSlide);
  EXPECT_THAT(resolve_definition({.start = "AA."}).goals, IsEmpty());
}

TEST(ResolverTest, IgnoresWhitespaceAroundAGrid) {
  const Puzzle expected = resolve_definition({.start = "AAB\n.#B"});
  for (const char* start : {"\n\nAAB\n.#B\n\n", "AAB\r\n.#B\r\n", "  AAB \n  .#B\t\n  ",
                            "\uFEFFAAB\n.#B", "A A B\n . # B", "A\tA\tB\n.\t#\tB"}) {
    EXPECT_EQ(resolve_definition({.start = start}), expected) << start;
  }
}

TEST(ResolverTest, ReadsOtherSymbolsAsEmptyOnlyWhereNothingElseIs) {
  EXPECT_THAT(list_classes({.start = "1_"}), ElementsAre("1"));
  EXPECT_THAT(list_classes({.start = "010"}), ElementsAre("1"));
  for (const char* start : {"10.", "10_", "10-"}) {
    EXPECT_THAT(list_classes({.start = start}), ElementsAre("10")) << start;
  }
}

TEST(ResolverTest, ReadsAZeroInAGoalAsEmptyBesideAStartWithDots) {
  EXPECT_EQ(resolve_definition({.start = "12.", .goals = {"012"}}),
            resolve_definition({.start = "120", .goals = {"012"}}));
  EXPECT_THROW(resolve_definition({.start = "AO.", .goals = {".A0"}}), PuzzleError) << "a typo";
}

TEST(ResolverTest, ReadsAnEmptyZeroInAGoalByWhetherThatGridHasADot) {
  EXPECT_EQ(resolve_definition({.start = "120", .goals = {"010", "01."}}),
            resolve_definition({.start = "12.", .goals = {".1.", "_1."}}));
}

TEST(ResolverTest, AnchorsAShapeAtItsFirstCell) {
  const PieceClass piece_class = resolve_definition({.start = ".A\nAA"}).classes[0];
  EXPECT_EQ(piece_class.pieces[0].start_anchor, 1);
  EXPECT_THAT(piece_class.shape,
              ElementsAre(CellOffset{0, 0}, CellOffset{1, -1}, CellOffset{1, 0}));
}

TEST(ResolverTest, GroupsIdenticalPiecesInStartOrder) {
  const std::string start = "DCCBA.";
  EXPECT_THAT(list_classes({.start = start}), ElementsAre("DBA", "C"));
  EXPECT_THAT(list_classes({.start = start, .distinct = true}), ElementsAre("D", "C", "B", "A"));
  EXPECT_THAT(list_classes({.start = start, .vertical = {"B"}}), ElementsAre("DA", "C", "B"));
  EXPECT_THAT(list_classes({.start = start, .goals = {".CC...", ".....B"}}),
              ElementsAre("DA", "C", "B"));
  EXPECT_THAT(list_classes({.start = start, .allowed = {{"B", "...+++"}, {"A", "...+++"}}}),
              ElementsAre("D", "C", "BA"));
  EXPECT_THAT(list_classes({.start = start, .interchangeable = {{"A", "B"}}}),
              ElementsAre("D", "C", "BA"));
  EXPECT_THAT(list_classes({.start = start, .interchangeable = {{"A", "D"}}, .distinct = true}),
              ElementsAre("DA", "C", "B"));
}

TEST(ResolverTest, OpensGatesOnlyToPiecesNamedByTheGoal) {
  const Puzzle puzzle =
      resolve_definition({.start = "ABC-#", .goals = {"...A."}, .interchangeable = {{"A", "B"}}});
  EXPECT_THAT(puzzle.classes[0].is_cell_allowed, ElementsAre(true, true, true, true, false));
  EXPECT_THAT(puzzle.classes[1].is_cell_allowed, ElementsAre(true, true, true, false, false));
  EXPECT_TRUE(resolve_definition({.kind = kParking, .start = "AA-"}).classes[0].is_cell_allowed[2]);
}

TEST(ResolverTest, ConvertsTargetAndExitToAGoal) {
  const auto get_goal_rows = [](const char* target, std::optional<Edge> exit) {
    const Puzzle puzzle = resolve_definition(
        {.kind = kParking, .start = "....\n.AAB\n...B\n....", .target = target, .exit = exit});
    return format_goal_rows(puzzle, puzzle.goals.at(0));
  };
  EXPECT_THAT(get_goal_rows("A", std::nullopt), ElementsAre("....", "..AA", "....", "...."));
  EXPECT_THAT(get_goal_rows("A", Edge::kLeft), ElementsAre("....", "AA..", "....", "...."));
  EXPECT_THAT(get_goal_rows("B", Edge::kTop), ElementsAre("...B", "...B", "....", "...."));
  EXPECT_THAT(get_goal_rows("B", Edge::kBottom), ElementsAre("....", "....", "...B", "...B"));
}

TEST(ResolverTest, AcceptsAnyInterchangeableTargetAtTheExit) {
  const Puzzle puzzle =
      resolve_definition({.kind = kParking, .start = "XX.\nBB.", .interchangeable = {{"B", "X"}}});
  EXPECT_THAT(puzzle.goals.at(0).placements.at(0).anchors, ElementsAre(1, 4));
}

TEST(ResolverTest, AcceptsTheLargestPuzzle) {
  EXPECT_EQ(get_start_position(resolve_definition({.start = make_numbered_grid(255)})).size(), 255);
}

TEST(ResolverTest, NamesTheLocationAndCauseOfEachError) {
  std::string tall_grid = "A\n";
  for (int row = 1; row < 33; ++row) tall_grid += ".\n";
  const std::vector<std::pair<PuzzleDefinition, std::string>> cases{
      {{.start = " \n"}, "start: the grid has no rows"},
      {{.start = "..#"}, "start: the grid has no piece"},
      {{.start = "AB.\nC."}, "start, row 2, column 3: ragged"},
      {{.start = "A.\n...\n..."}, "start, row 1, column 3: ragged"},
      {{.name = std::string(kMaxNameBytes + 1, 'n'), .start = "A."},
       "name: the name has 1025 bytes"},
      {{.kind = kParking, .start = "AA.\nAA."}, R"(set kind = "sliding")"},
      {{.start = "A.\n\nB."}, "start, row 2, column 1: a blank line"},
      {{.start = "A.\n B."}, "start, row 2, column 1: the indentation"},
      {{.start = "A.\n._"}, R"(start, row 2, column 2: "_" is neither)"},
      {{.start = "A\u00e9"}, R"(start, row 1, column 2: "\u00e9" is neither)"},
      {{.start = "A\x1b"}, R"("\u001b" is neither)"},
      {{.start = std::string(33, 'A')}, "start, row 1, column 33: the row has 33 cells"},
      {{.start = tall_grid}, "start, row 33, column 1: the grid has 33 rows"},
      {{.start = make_numbered_grid(256)}, "start, row 8, column 32: the grid has 256 pieces"},
      {{.start = "A.", .goals = {".B"}}, "goal, row 1, column 2: piece B is absent"},
      {{.start = "A.", .goals = {".A", "AA"}},
       "goal[2], row 1, column 1: piece A has a different shape"},
      {{.start = "A#", .goals = {".A"}}, "goal, row 1, column 2: piece A lies on a wall"},
      {{.start = "A.", .goals = {"..A"}},
       "goal, row 1, column 3: the grid has 1 rows and 3 columns"},
      {{.start = "A.", .target = "A"}, "target: this key applies only"},
      {{.start = "A.", .horizontal = {"Z"}}, R"(horizontal: piece "Z" is absent)"},
      {{.start = "A.", .horizontal = {"A"}, .vertical = {"A"}}, "vertical: piece A is also in"},
      {{.start = "ABB", .interchangeable = {{"A", "B"}}}, "different shapes"},
      {{.start = "AB.", .vertical = {"A"}, .interchangeable = {{"A", "B"}}}, "different axes"},
      {{.start = "AB.", .interchangeable = {{"A", "B"}}, .allowed = {{"A", "++."}}},
       "different allowed masks"},
      {{.start = "ABC", .interchangeable = {{"A", "B"}, {"B", "C"}}}, "B is listed more than once"},
      {{.start = "AA.", .allowed = {{"A", "+.+"}}}, "allowed.A, row 1, column 2: piece A starts"},
      {{.kind = kParking, .start = "AA\nA."}, "start, row 1, column 1: parking piece A is not"},
      {{.kind = kParking, .start = "A.A"}, "is not one straight line"},
      {{.kind = kParking, .start = "AAB"}, "start, row 1, column 3: parking piece B has one cell"},
      {{.kind = kParking, .start = "AA.", .vertical = {"A"}}, "is horizontal, but"},
      {{.kind = kParking, .start = "AAXX"}, "target: start has both A and X"},
      {{.kind = kParking, .start = "BB."}, "target: start has neither A nor X"},
      {{.kind = kParking, .start = "A.\nA."}, "target A moves vertically"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { resolve_puzzle(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST(ResolverTest, ExposesTheLocationAsFields) {
  EXPECT_THAT(
      [] { resolve_puzzle({.start = "A..\n..?"}); },
      testing::Throws<PuzzleError>(testing::Property(
          &PuzzleError::get_diagnostic,
          testing::FieldsAre("start", 2, 3, HasSubstr("neither"), std::nullopt, "", IsEmpty()))));
}

TEST(ResolverTest, WarnsAboutSuspiciousInput) {
  EXPECT_THAT(list_warnings({.start = "AB."}), IsEmpty());
  EXPECT_THAT(list_warnings({.start = "A.A."}), ElementsAre(HasSubstr("A is disconnected")));
  EXPECT_THAT(list_warnings({.start = "12."}), ElementsAre(HasSubstr("count as identical")));
  EXPECT_THAT(list_warnings({.start = "12.", .distinct = true}), IsEmpty());
  EXPECT_THAT(list_warnings({.start = "12.", .interchangeable = {{"1", "2"}}}), IsEmpty());
  EXPECT_THAT(list_warnings({.start = "0ox."}),
              ElementsAre(HasSubstr("empty cell"), HasSubstr("empty cell"), HasSubstr("wall")));
  EXPECT_THAT(list_warnings({.start = "AB.", .goals = {"_.B"}}), IsEmpty());
  EXPECT_THAT(list_warnings({.start = "AB_", .goals = {"__B"}}),
              ElementsAre(HasSubstr("requires 2 empty cells")));
  EXPECT_THAT(list_warnings({.kind = kParking, .start = "AA--"}),
              ElementsAre(HasSubstr("every empty cell is a gate")));
  EXPECT_THAT(list_warnings({.start = "A#."}), ElementsAre("start: the start has no legal move"));
}

}  // namespace
}  // namespace neroli
