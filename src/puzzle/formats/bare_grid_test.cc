#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Returns `text` with a line break for each "/".
std::string expand_rows(std::string text) {
  std::ranges::replace(text, '/', '\n');
  return text;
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

TEST(BareGridTest, ReadsOtherSymbolsForAnEmptyCell) {
  for (const char symbol : {'-', '_', '0', 'o'}) {
    std::string text = expand_rows("....../...b../XX.b../....../....../......");
    std::ranges::replace(text, '.', symbol);
    EXPECT_EQ(parse_puzzle(text), make_two_car_lot('X', 'b')) << text;
  }
  EXPECT_EQ(parse_puzzle("...\nAA-\n...").terrain[5], Terrain::kGate);
  EXPECT_THAT(parse_error("EEE\nAAE\nEEE"), HasSubstr("no cell is empty"));
}

TEST(BareGridTest, ListsTheCandidatesUnlessAOrXIsAloneInTheExitRow) {
  for (const auto& [rows, expected] : std::map<std::string, std::vector<std::string>>{
           {"....AA/...B../rr.B../....../....../......", {"r", "A"}},
           {"AA..../...B../PP.B../....../....../......", {"P", "A"}},
           {"AA..../...B../xx.B../....../....../......", {"x", "A"}},
           {"....../....../AA.XX./....../....../......", {"X", "A"}},
           {"....../....../....../XX..../....../......", {"X"}},
           {".../RR./...", {"R"}},
           {"A../A../...", {}}}) {
    const Diagnostic error = parse_diagnostic(expand_rows(rows));
    EXPECT_EQ(error.option, "target") << rows;
    EXPECT_EQ(error.candidates, expected) << rows;
  }
  EXPECT_THAT(parse_error("AA.\nrr.\n..."), HasSubstr("pass --target with one of r, A"));
  EXPECT_EQ(parse_puzzle("AA.\nxx.\n...", {.target = "x"}), make_lot("AA.\nxx.\n...", "x"));
  EXPECT_EQ(parse_puzzle("XX.\nAA.\n..."), make_lot("XX.\nAA.\n...", "A"));
}

TEST(BareGridTest, RemovesTitlesSizeLinesFramesAndMarkers) {
  for (const char* rows :
       {"6 6/1/....../...B../AA.B..K/....../....../......",
        "6//....../...B../AA.B.. >/....../....../......",
        "Card 1/....../...B../AA.B../....../....../......",
        "Beginner/....../...B../AA.B../....../....../......",
        "6/6/....../...B../AA.B../....../....../......",
        "# Card 1 (easy)/6x6/....../...B../AA.B../....../....../......",
        "|......|/|...B..|/|AA.B..>/|......|/|......|/|......|",
        "+------+/|......|/|...B..|/|AA.B../|......|/|......|/|......|/+------+",
        "┌──────┐/│......│/│...B..│/│AA.B..│ =>/│......│/│......│/│......│/└──────┘",
        "| - - - - - - |/| - - - B - - |/| A A - B - -/| - - - - - - |/| - - - - - - |/| - - - - - "
        "- |",
        "########/#......#/#...B..#/#AA.B.../#......#/#......#/#......#/########",
        "########/#......#/#...B..#/#AA.B..#/#......#/#......#/#......#/########"}) {
    EXPECT_EQ(parse_puzzle(expand_rows(rows)), make_two_car_lot('A')) << rows;
  }
  EXPECT_EQ(parse_puzzle("....../...B../AA.B../....../....../......"), make_two_car_lot('A'));
  EXPECT_EQ(parse_puzzle_entries("# Card 1\n...\nAA.\n...", "pack.txt")[0].name, "Card 1");
}

TEST(BareGridTest, TakesTheTargetAndTheExitFromAMarker) {
  const std::string start = "AA.\n.PP\n...";
  const std::string vertical_start = "AP.\nAP.\n...";
  for (const auto& [rows, edge] :
       std::map<std::string, Edge>{{"3 3/1/AA./.PPK/...", Edge::kRight},
                                   {" AA./K.PP/ ...", Edge::kLeft},
                                   {"|AA.|/<.PP|/|...|", Edge::kLeft},
                                   {"#####/#AA.#/..PP#/#...#/#####", Edge::kLeft},
                                   {"3 3/1/ K/AP./AP./...", Edge::kTop},
                                   {"AP./AP./.../ v", Edge::kBottom},
                                   {"+---+/|AP.|/|AP.|/|...|/+- -+", Edge::kBottom}}) {
    const PuzzleDefinition expected{.kind = PuzzleKind::kParking,
                                    .start = is_side_edge(edge) ? start : vertical_start,
                                    .target = "P",
                                    .exit = edge};
    EXPECT_EQ(parse_puzzle(expand_rows(rows)), resolve_puzzle(expected).puzzle) << rows;
  }
  EXPECT_THAT(parse_error("AA.\n.PP>\n...", {.target = "A"}),
              HasSubstr("cannot reach the marked exit"));
  EXPECT_THAT(parse_diagnostic(".....\nAABB.>\n.....").candidates, ElementsAre("B", "A"));
  EXPECT_THAT(parse_error("|AA.\n|BB.\n|...|"), HasSubstr("more than one exit"));
  EXPECT_THAT(parse_error("...\nAAKK\n..."), HasSubstr("ragged"));
}

TEST(BareGridTest, GivesNumberedTilesTheOrderedGoal) {
  const Puzzle expected =
      resolve_puzzle(
          {.metric = Metric::kStep, .start = "123\n456\n.78", .goals = {"123\n456\n78."}})
          .puzzle;
  for (const char* rows :
       {"3/1 2 3/4 5 6/0 7 8", "3 3// 1  2  3/ 4  5  6/ _  7  8", "123/456/078"}) {
    EXPECT_EQ(parse_puzzle(expand_rows(rows)), expected) << rows;
  }
}

TEST(BareGridTest, RequiresTheFormatIfTheLayoutIsAmbiguous) {
  for (const char* rows : {"2 2/1 2/3 0", "BB../AA.B/...B/....", "123456780/123456708",
                           "1 2 3 4 5 6 0 7 8", "2/1 2/0 3//0 1/2 3", "ooo/AAo/ooo//ooo/oAA/ooo"}) {
    EXPECT_EQ(parse_diagnostic(expand_rows(rows)).option, "format") << rows;
    EXPECT_EQ(parse_error(expand_rows(rows), {.format = PuzzleFormat::kGrid}), "") << rows;
  }
}

}  // namespace
}  // namespace neroli
