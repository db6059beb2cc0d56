// Tests of the importers and of format recognition, through parse_puzzle_entries.

#include <fmt/core.h>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/formats/test_helpers.h"
#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kFoglemanBoard = "ooBoooooBooxAABoooooooooCCoooooooooo";
constexpr const char* kThinkFunBoard = "AA......O...XXO.....O...............";

TEST(BoardRowTest, ReadsFoglemanLinesAndRows) {
  const std::string board = kFoglemanBoard;
  for (const std::string& text :
       {board, "08 " + board + " 57", "08 " + board + " 57 9,20,28",
        "\xEF\xBB\xBF\r\n  " + board + " \r\n\r\n",
        "Moves;Board;Size\n8;\"" + board + "\";57\n;;\n", "# A comment.\n" + board}) {
    EXPECT_EQ(parse_puzzle(text), make_fogleman_lot()) << text;
  }
  const PuzzleEntry entry = parse_puzzle_entries("08 " + board + " 57", "pack.txt")[0];
  EXPECT_EQ(entry.format, PuzzleFormat::kFogleman);
  EXPECT_EQ(get_figure_value(entry.stated_moves), 8U);
  EXPECT_EQ(get_figure_value(entry.stated_positions), 57U);
}

TEST(BoardRowTest, ReadsSignedAndUnknownCounts) {
  for (const auto& [count, expected] : std::map<std::string, std::optional<std::uint64_t>>{
           {"-1", {}}, {"\u22121", {}}, {"?", {}}, {"-", {}}, {"+8", 8}, {"8.0", 8}}) {
    const PuzzleEntry entry =
        parse_puzzle_entries(fmt::format("{0} {1} {0}", count, kFoglemanBoard), "pack.txt").at(0);
    EXPECT_EQ(entry.error, std::nullopt) << count;
    EXPECT_EQ(get_figure_value(entry.stated_moves), expected) << count;
    EXPECT_EQ(get_figure_value(entry.stated_positions), expected) << count;
  }
}

TEST(BoardRowTest, ChoosesTheTargetOfAThinkFunLine) {
  EXPECT_EQ(parse_puzzle(kThinkFunBoard), make_thinkfun_lot());
  const Puzzle lot_with_target_a = make_lot("AA....\n..O...\nXXO...\n..O...\n......\n......", "A");
  EXPECT_EQ(parse_puzzle(kThinkFunBoard, {.target = "A"}), lot_with_target_a);
  EXPECT_EQ(parse_puzzle(kThinkFunBoard, {.format = PuzzleFormat::kFogleman}), lot_with_target_a);
}

TEST(BoardRowTest, ReadsOnlyTheInputSectionOfAThinkFunCollection) {
  EXPECT_EQ(parse_puzzle(std::string("Free text.\n--- RH-input ---\n") + kThinkFunBoard +
                         "\n--- end RH-input ---\nSolution: XR4\n"),
            make_thinkfun_lot());
}

TEST(BoardRowTest, ReadsAHuarongDaoString) {
  EXPECT_EQ(parse_puzzle("12 HAAIHAAIBB@@[NO@@@@@"),
            resolve_puzzle({.start = "HAAI\nHAAI\nBB..\naNO.\n....",
                            .goals = {"....\n....\n....\n.AA.\n.AA."}})
                .puzzle);
  EXPECT_THAT(parse_error("HAAIHAAIBB@@NNO@@@@@"),
              HasSubstr("row 4, column 1: piece N has the wrong shape"));
  EXPECT_THAT(parse_error("HAAIHAAIBB@@NO@@@@@"), HasSubstr("has 19 characters"));
}

TEST(BoardRowTest, ReportsBadRowsAndKeepsTheOthers) {
  const std::string board = kFoglemanBoard;
  const std::vector<PuzzleEntry> entries = parse_puzzle_entries(
      board.substr(1) + "\n\n" + board + "\nnot a row\n" + board.substr(1) + "?\n" + kThinkFunBoard,
      "pack.txt");
  std::vector<std::string> summaries;
  summaries.reserve(entries.size());
  for (const PuzzleEntry& entry : entries) {
    summaries.push_back(entry.error ? format_entry_diagnostic(entry, *entry.error)
                                    : entry.parsed->puzzle.name);
  }
  EXPECT_THAT(summaries, ElementsAre(testing::MatchesRegex("pack.txt:1: .* has 35 characters.*"),
                                     "pack:3", HasSubstr("pack.txt:4: expected [MOVES] BOARD"),
                                     HasSubstr("pack.txt:5: start, row 6, column 6"), "pack:6"));
}

TEST(BoardRowTest, RequiresTheFormatIfShortLinesCanBeAGrid) {
  const std::string line = "..........AA.............\n";
  EXPECT_EQ(parse_puzzle(line).row_count, 5);
  EXPECT_THAT(parse_error(line + line), HasSubstr("--format fogleman or --format grid"));
  EXPECT_EQ(
      parse_puzzle_entries(line + line, "pack.txt", {.format = PuzzleFormat::kFogleman})[1].error,
      std::nullopt);
}

TEST(BoardRowTest, ReadsOtherSymbolsForAnEmptyCell) {
  for (const char symbol : {'-', '_', '0'}) {
    std::string line = ".........B..AA.B....................";
    std::ranges::replace(line, '.', symbol);
    EXPECT_EQ(parse_puzzle(line), make_two_car_lot('A')) << line;
  }
}

TEST(BoardRowTest, RequiresTheTargetIfTheExitRowContradictsTheConvention) {
  for (const char* line :
       {"....AA...B..rr.B....................", "ooooAAoooBooRRoBoooooooooooooooooooo",
        "............XXAA....................", "............AARR....................",
        "AA....XX............................"}) {
    EXPECT_EQ(parse_diagnostic(line).option, "target") << line;
  }
  EXPECT_EQ(parse_puzzle(".........B..rr.B....................", {.target = "r"}),
            make_two_car_lot('r'));
}

TEST(BoardTableTest, ReadsColumnsByName) {
  const std::string long_name = "A card; its name is longer than its board is";
  const std::vector<PuzzleEntry> entries =
      parse_puzzle_entries("Spring pack;;;;\nName;tier;Board;moves;metric\n\"" + long_name +
                               "\";1;" + kFoglemanBoard + ";8;step\n# A comment.\n;2;" +
                               kThinkFunBoard + "\nShifted;1;5;" + kThinkFunBoard + ";3;step",
                           "pack.csv");
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[0].name, long_name);
  EXPECT_EQ(get_figure_value(entries[0].stated_moves), 8U);
  EXPECT_EQ(entries[0].parsed.value().puzzle.metric, Metric::kStep);
  EXPECT_EQ(entries[1].parsed.value().puzzle.name, "pack:5");
  EXPECT_EQ(get_figure_value(entries[1].stated_moves), std::nullopt);
  EXPECT_THAT(entries[2].error.value().message, HasSubstr("6 fields, the header has 5"));
}

TEST(BoardTableTest, ReadsABoardWithSeparatedRows) {
  EXPECT_EQ(parse_puzzle("name,board\nOne,....../...B../AA.B../....../....../......"),
            make_two_car_lot('A'));
}

TEST(BoardTableTest, IgnoresNoColumnThatChangesThePuzzle) {
  EXPECT_EQ(parse_puzzle("board,target,exit\nAA..RR...,R,left", {.format = PuzzleFormat::kCarCsv}),
            resolve_puzzle({.kind = PuzzleKind::kParking,
                            .start = "AA.\n.RR\n...",
                            .target = "R",
                            .exit = Edge::kLeft})
                .puzzle);
  EXPECT_THAT(parse_error("board,goal\nAA.......,.AA......"), HasSubstr("a goal column"));
}

TEST(JimSlideTest, ReadsEveryCommand) {
  const Puzzle puzzle = parse_puzzle(R"(! A comment.
xsize: 5
ysize: 4
win: 2 (3,1)
win: 0 (0,1)
wall: (0,0)
hwall: 3 (0, 1)
vwall: 4 (2,3)
piece: 1 (0,0) (-1, 1)(0,1); 
piece: 2 (0,0)  ! the shape of type 3
piece: 3 (0,0)
locky: 2
lockx: 3
xstep: 1 1
put: 1 (1,0) 'A'
put: 2 (2,0) '!'
put: 2 (2,1) 'A'
put: 3 (3,0)
bigmem: 4000000000
useletters:
)");
  EXPECT_EQ(puzzle, resolve_puzzle({.start = "# A B C .\nA A A2 . .\n. . . . #\n# # . . #",
                                    .goals = {".....\n_..B.\n.....\n....."},
                                    .horizontal = {"B", "A2"},
                                    .vertical = {"C"},
                                    .interchangeable = {{"B", "A2"}}})
                        .puzzle);
}

TEST(JimSlideTest, DistinguishesTypesOfEqualShapeAndFixesDoublyLockedOnes) {
  const std::string text =
      "xsize: 4\nysize: 1\npiece: 1 (0,0)\npiece: 2 (0,0)\nput: 1 (0,0)\nput: 2 (1,0)\nput: 2 "
      "(2,0)\n";
  EXPECT_THAT(list_class_labels(parse_puzzle(text)), ElementsAre("A", "BC"));
  const Puzzle locked = parse_puzzle(text + "lockx: 2\nlocky: 2");
  EXPECT_THAT(ScalarGenerator(locked).list_steps(get_start_position(locked)), IsEmpty());
}

TEST(JimSlideTest, StepsBecomeStopsOfTheFirstCellAroundItsStart) {
  const Puzzle expected = resolve_puzzle({.start = "......\n..A...\n.AA...\n......",
                                          .stops = {{"A", "......\n+.+.+.\n......\n+.+.+."}}})
                              .puzzle;
  EXPECT_EQ(parse_puzzle("xsize: 6\nysize: 4\npiece: 1 (0,1) (1,1) (1,0)\nput: 1 (1,1)\n"
                         "xstep: 1 2\nystep: 1 2\n"),
            expected);
}

TEST(JimSlideTest, NamesTheLineAndCauseOfEachError) {
  const std::string prefix = "xsize: 3\nysize: 2\npiece: 1 (0,0)\nput: 1 (0,0)\n";
  EXPECT_THAT(parse_error("xsize: 3"), HasSubstr("no ysize line"));
  for (const auto& [line, expected] : std::map<std::string, std::string>{
           {"xstep: 1 0", "line 5: xstep is 0; expected at least 1"},
           {"ystep: 1 2\nystep: 1 3", "line 6: ystep of this type is already 2"},
           {"put: 1 (1,1)\nxstep: 1 2", "line 5: pieces A and B of type 1 have different stops"},
           {"put: 2 (1,1)", "line 5: piece type 2 is not defined"},
           {"put: 1 (0,0)", R"(line 5: "B" overlaps "A")"},
           {"put: 1 (1)", R"(line 5: expected "put: TYPE)"},
           {"hwall: 1 (0,999999999)", "off the board"},
           {"win: 1 (1,1)\nwin: 1 (2,1)", "line 6: type 1 has more win lines"},
           {"jump: 1", "is not a JimSlide command"}}) {
    EXPECT_THAT(parse_error(prefix + line), HasSubstr(expected));
  }
}

TEST(FormatRecognitionTest, RecognizesNativeFormatsWithoutAnExtension) {
  const Puzzle expected = resolve_puzzle({.metric = Metric::kStep, .start = "A."}).puzzle;
  for (const char* text :
       {"# Comment\nstart = 'A.'", "{\n  \"start\": \"A.\",\n  \"metric\": \"piece\"\n}"}) {
    EXPECT_EQ(parse_puzzle(text, {.metric = Metric::kStep}), expected) << text;
  }
}

TEST(FormatRecognitionTest, ReadsJsonLinesAndArraysAsPacks) {
  for (const char* text :
       {"{\"start\": \"?\"}\n{\"start\": \"A.\"}\n", R"([{"start": "?"}, {"start": "A."}])"}) {
    const std::vector<PuzzleEntry> entries = parse_puzzle_entries(text, "pack.json");
    ASSERT_EQ(entries.size(), 2) << text;
    EXPECT_TRUE(entries[0].error.has_value());
    EXPECT_TRUE(entries[1].parsed.has_value());
  }
}

TEST(FormatRecognitionTest, NamesTheCauseForOtherFiles) {
  EXPECT_THAT(parse_error(" \n"), HasSubstr("the file is empty"));
  EXPECT_THAT(parse_error("[[1, 2], [0, 3]]"), HasSubstr(R"(as {"start")"));
  EXPECT_THAT(parse_error(std::string("\xFF\xFE"
                                      "A\0.\0",
                                      6)),
              HasSubstr("not UTF-8"));
  EXPECT_THAT(parse_error("3x2u:maed3e2,1,0,2"), HasSubstr("pass --format with one of toml, json"));
  EXPECT_THAT(parse_error("start = 'AA.'", {.kind = PuzzleKind::kParking}),
              HasSubstr("only to a bare grid"));
}

}  // namespace
}  // namespace neroli
