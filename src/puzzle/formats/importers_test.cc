// Tests of the importers and of format recognition, through parse_puzzle_entries.

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/position.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kFoglemanBoard = "ooBoooooBooxAABoooooooooCCoooooooooo";
constexpr const char* kThinkFunBoard = "AA......O...XXO.....O...............";

// Returns the puzzle without its name.
Puzzle parse_puzzle(const std::string& text, const ReadOptions& options = {},
                    const char* path = "puzzle.txt") {
  const std::vector<PuzzleEntry> entries = parse_puzzle_entries(text, path, options);
  EXPECT_EQ(entries.size(), 1) << text;
  EXPECT_EQ(entries[0].error, std::nullopt) << text;
  Puzzle puzzle = entries[0].parsed.value().puzzle;
  puzzle.name.clear();
  return puzzle;
}

std::string parse_error(const std::string& text, const ReadOptions& options = {},
                        const char* path = "puzzle.txt") {
  return format_diagnostic(
      parse_puzzle_entries(text, path, options).at(0).error.value_or(Diagnostic{}));
}

Puzzle make_lot(const std::string& start, const std::string& target) {
  return resolve_puzzle({.kind = PuzzleKind::kParking, .start = start, .target = target}).puzzle;
}

Puzzle make_fogleman_lot() {
  return make_lot("..B...\n..B..#\nAAB...\n......\nCC....\n......", "A");
}
Puzzle make_thinkfun_lot() {
  return make_lot("AA....\n..O...\nXXO...\n..O...\n......\n......", "X");
}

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
  EXPECT_EQ(entry.stated_moves, 8U);
  EXPECT_EQ(entry.stated_positions, 57U);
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

TEST(BareGridTest, RecognizesAParkingLot) {
  EXPECT_EQ(parse_puzzle("ooBooo\nooBoox\nAABooo\noooooo\nCCoooo\noooooo"), make_fogleman_lot());
  for (const char* text : {" AA....\r\n ..O...\r\n XXO...\r\n ..O...\r\n ......\r\n ......\r\n",
                           "AA....\n..O...\nXXO...\n\n..O...\n......\n......",
                           "AA....\n\n..O...\n\nXXO...\n\n..O...\n\n......\n\n......"}) {
    EXPECT_EQ(parse_puzzle(text), make_thinkfun_lot()) << text;
  }
}

TEST(BareGridTest, ReadsOtherShapesAsASlidingPuzzleWithoutAGoal) {
  EXPECT_EQ(parse_puzzle("AAB\nAA."), resolve_puzzle({.start = "AAB\nAA."}).puzzle);
  EXPECT_THAT(parse_puzzle_entries("AAB\nAA.", "grid.txt")[0].parsed.value().warnings.at(0).message,
              HasSubstr("without a goal"));
}

TEST(BareGridTest, RequiresTheKindIfItIsAmbiguous) {
  EXPECT_THAT(parse_error("BB.\nCC."), HasSubstr("--kind"));
  EXPECT_EQ(parse_puzzle("BB.\nCC.", {.target = "C"}), make_lot("BB.\nCC.", "C"));
  EXPECT_THAT(parse_puzzle("BB.\nCC.", {.kind = PuzzleKind::kSliding}).goals, IsEmpty());
}

TEST(BareGridTest, SplitsAPackAtBlankLines) {
  const std::vector<PuzzleEntry> entries =
      parse_puzzle_entries("AA.\n...\n...\n\n...\nAAB\n..B\n\n...\nAA\n", "pack.txt");
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[1].parsed.value().puzzle.name, "pack:5");
  EXPECT_THAT(format_entry_diagnostic(entries[2], entries[2].error.value()),
              HasSubstr("pack.txt:9: start, row 2"));
  EXPECT_THAT(parse_error("AB\n..\n\n..\n.A"), HasSubstr("can be a goal or another puzzle"));
}

TEST(CarListTest, ReadsFilesAsSpreadsheetsSaveThem) {
  for (const char* text :
       {"car,orientation,col,row,length\nX,H,1,3,2\nA,H,1,1,2\nO,V,3,2,3\n",
        "\xEF\xBB\xBF"
        "Car; Orientation; Col; Row; Length\r\nX; h; 1; 3.0; 2\r\n;;;;\r\nA;H;1;1;2\r\nO;V;3;2;3",
        "Title\n\"row\"\tcolumn\tnote\tcar\tlength\torientation\n3\t1\t\"a, "
        "b\"\tX\t2\tH\n1\t1\t\tA\t2\tH\n2\t3\t\t\"O\"\t3\tV"}) {
    EXPECT_EQ(parse_puzzle(text, {}, "Rushhour6x6_1.csv"), make_thinkfun_lot()) << text;
  }
}

TEST(CarListTest, KeepsLongLabelsAndTheAxisOfOneCellCars) {
  const Puzzle puzzle =
      parse_puzzle("car,orientation,col,row,length\nX,H,1,1,2\nAB,V,3,1,1", {.board_size = 3});
  EXPECT_THAT(list_class_labels(puzzle), ElementsAre("X", "AB"));
  EXPECT_FALSE(puzzle.classes[1].moves_horizontally);
}

TEST(CarListTest, NamesTheLineAndCauseOfEachError) {
  const std::string prefix = "car,orientation,col,row,length\nX,H,1,3,2\n";
  EXPECT_THAT(parse_error(prefix, {}, "lot.csv"), HasSubstr("--board-size"));
  EXPECT_THAT(parse_error(prefix, {}, "lot-6x7.csv"), HasSubstr("--board-size"));
  EXPECT_THAT(parse_error("car,col\nX,1", {}, "lot-6x6.csv"), HasSubstr("the column orientation"));
  for (const auto& [row, expected] : std::map<std::string, std::string>{
           {"A,H,1.5,1,2", R"(line 3: col is "1.5")"},
           {"A,H,0,1,2", R"(line 3: col is "0")"},
           {"A,H,1", R"(line 3: row is "")"},
           {"A,D,1,1,2", R"(line 3: orientation is "D")"},
           {"A,H,6,1,2", R"(line 3: "A" extends off)"},
           {"A,V,2,2,2", R"(row 3, column 2: line 3: "A" overlaps "X")"},
           {"X,H,1,1,2", "line 3: car X is listed more"},
           {"#,H,1,1,2", R"(line 3: car is "#")"}}) {
    EXPECT_THAT(parse_error(prefix + row, {}, "lot-6x6.csv"), HasSubstr(expected));
  }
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
  EXPECT_THAT(list_legal_steps(locked, get_start_position(locked)), IsEmpty());
}

TEST(JimSlideTest, NamesTheLineAndCauseOfEachError) {
  const std::string prefix = "xsize: 3\nysize: 2\npiece: 1 (0,0)\nput: 1 (0,0)\n";
  EXPECT_THAT(parse_error("xsize: 3"), HasSubstr("no ysize line"));
  for (const auto& [line, expected] : std::map<std::string, std::string>{
           {"xstep: 1 2", "line 5: xstep with a step of 2 is not supported"},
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
