// No line that can be a car or a puzzle is ignored, and no file with two readings gets one of them.

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kLotLine = "oooooooooBooAAoBoooooooooooooooooooo";
constexpr const char* kJoinedLot = "....../...B../AA.B../....../....../......";

// Returns the name of each valid entry, and the message of each other one.
std::vector<std::string> summarize_entries(const std::string& text, const ReadOptions& options = {},
                                           const char* path = "pack.csv") {
  std::vector<std::string> summaries;
  for (const PuzzleEntry& entry : parse_puzzle_entries(text, path, options)) {
    summaries.push_back(entry.error ? entry.error->message : entry.name);
  }
  return summaries;
}

std::string draw_walled_lot(const std::string& exit_row) {
  return "########\n#......#\n#...B..#\n" + exit_row + "\n#......#\n#......#\n#......#\n########\n";
}

TEST(AmbiguousCsvTest, ReadsARowWhoseNameLooksLikeAComment) {
  EXPECT_THAT(summarize_entries(std::string("card,board\n# 1,") + kJoinedLot + "\n# 2," + kLotLine +
                                "\n# 3,oooooooBooAABoooooooooooo\n# 4,ooooooBooAABoooooooooooo\n"
                                "# A comment, which has a comma\n"),
              ElementsAre("# 1", "# 2", "# 3", HasSubstr("has 24 characters")));
}

TEST(AmbiguousCsvTest, IgnoresNoShortLotWithLowerCaseLabels) {
  const std::string header = "name,board,target\n";
  for (const std::string row : {"aab....b..rrc....c.......,r\n", "ooboooborrooooaa,r\n"}) {
    EXPECT_THAT(summarize_entries(header + "# 1," + row), ElementsAre("# 1"));
    EXPECT_THAT(summarize_entries("One," + row + header + "Two," + row),
                testing::Contains(HasSubstr("header")));
  }
  EXPECT_THAT(summarize_entries("hello-all-of-you\n" + header + "One," + kLotLine + ",A"),
              ElementsAre("One"));
}

TEST(AmbiguousCsvTest, TakesNoRowWithAShortBoardForAComment) {
  const std::string header = "name,board,target\n";
  for (const std::string row : {"..2.112.........,1\n", "..baab...,a\n"}) {
    EXPECT_THAT(summarize_entries(header + "# 1," + row), ElementsAre("# 1"));
    EXPECT_THAT(summarize_entries("One," + row + header + "Two," + row),
                ElementsAre(HasSubstr("above the header"), "Two"));
  }
  EXPECT_THAT(summarize_entries("---------\n" + header + "# updated,2027-01-08\n# 1,..b.aab....."),
              ElementsAre(HasSubstr("has 12 characters")));
}

TEST(AmbiguousCsvTest, RejectsQuotesThatMergeRows) {
  for (const std::string rows :
       {"name\ttier\tboard\nb\t\"\t%\nc\t\"\t%", "name,board,tier\nb,%,\"\r\n\r\nc,%,\"\r\n",
        "name,board\n\",%\n\",%", "name,board,note\nb,%,\"big\nc,%,\nd,%,6\"\n"}) {
    EXPECT_THAT(parse_error(boost::replace_all_copy(rows, "%", kLotLine)),
                HasSubstr("line 2: a quote"))
        << rows;
  }
  const std::string cars = "car,orientation,col,row,length,note\nX,H,1,3,2,\"";
  EXPECT_THAT(parse_error(cars + "\nB,V,4,2,2,\"", {.board_size = 6}),
              HasSubstr("line 2: a quote"));
  EXPECT_EQ(parse_puzzle(cars + "\nred, 1, 2, 3, 4, 5\n\"\nB,V,4,2,2,", {.board_size = 6}),
            make_two_car_lot('X'));
  EXPECT_THAT(summarize_entries(std::string("name,board,note\na,") + kLotLine + ",\"Like\n" +
                                kLotLine + "\nbut short, easy, small\""),
              ElementsAre("a"));
}

TEST(AmbiguousCsvTest, RejectsASecondHeaderWithOtherColumns) {
  const std::string table = std::string("board,exit\n") + kLotLine + ",left\n";
  EXPECT_THAT(summarize_entries("Board,6x6\n" + table),
              ElementsAre(HasSubstr("line 2: the row can be a second header")));
  EXPECT_THAT(summarize_entries(table + table), SizeIs(3));
  EXPECT_THAT(summarize_entries(std::string("name,board\n# board,name\nBoard,") + kLotLine),
              ElementsAre("Board"));
  EXPECT_THAT(summarize_entries("name,type,board\na,board,ABC/DEF/G00"), ElementsAre("a"));
}

TEST(AmbiguousCarLinesTest, TakesNoVehicleCountForTheSizeOfALargerBoard) {
  const std::string lot = "8\n1 2 h 2\n0 0 h 2\n5 0 v 3\n0 1 v 3\n3 1 v 3\n0 4 v 2\n4 4 h 2\n";
  for (const std::string name : {"", "6×6\n", "Size 6\n", "Lot 6 x 6\n", "Six by six\n"}) {
    EXPECT_THAT(parse_error(name + lot + "2 5 h 3"), HasSubstr("the count of vehicles")) << name;
  }
  EXPECT_EQ(parse_puzzle(lot + "2 7 h 3").row_count, 8);
  const std::string small_lot = "4\n0 1 h 2\n2 0 v 2\n0 0 h 2\n0 2 h 2\n";
  for (const std::string name : {"3×3\n", "Size: 3\n", "Lot 3 x 3\n", "3 by 3\n", "3;3\n"}) {
    EXPECT_THAT(parse_error(name + small_lot), HasSubstr("the count of vehicles")) << name;
  }
  EXPECT_THAT(parse_error(small_lot, {}, "lot-3x3.txt"), HasSubstr("the count of vehicles"));
}

TEST(AmbiguousCsvTest, IgnoresACommentWithTextInTheBoardColumn) {
  for (const std::string text :
       {"2026-01-05T10:00:00Z", "https://docs.example/sheets/d/1", "book-2.pdf",
        "------------------------------------", "unfinished..."}) {
    EXPECT_THAT(summarize_entries("name,board\n# note," + text + "\na," + kLotLine),
                ElementsAre("a"))
        << text;
  }
}

TEST(AmbiguousCsvTest, ReadsAQuotedFieldWithSeveralLines) {
  for (const std::string rows : {"board,note\n%,\"Revised.\nEarlier version, %\"",
                                 "board,note\n%,\"Nice.\nTested, Tom/Bob/Jon\"",
                                 "board\n\"....../...B../AA.B../\n....../....../......\""}) {
    EXPECT_EQ(parse_error(boost::replace_all_copy(rows, "%", kLotLine)), "") << rows;
  }
  EXPECT_EQ(parse_puzzle("car,orientation,col,row,length,note\nX,H,1,3,2,\"Blocked by\n"
                         "A, B, C, D, G, H\"\nB,V,4,2,2,",
                         {.board_size = 6}),
            make_two_car_lot('X'));
}

TEST(AmbiguousCsvTest, RequiresTheFormatIfQuotesCanMergeRows) {
  const std::string table = boost::replace_all_copy(
      std::string("name,board,note\na,%,\"open\nb,%,fine\nc,%,5\"\n"), "%", kLotLine);
  EXPECT_THAT(parse_error(table), HasSubstr("--format csv"));
  EXPECT_THAT(summarize_entries(table, {.format = PuzzleFormat::kCarCsv}), ElementsAre("a"));
}

TEST(AmbiguousCsvTest, RejectsQuotesThatMergeShortRows) {
  for (const std::string rows :
       {"name,board,note,rating\na,%,\"open\nb,%,fine\nc,%,5\"\n",
        "name,board,note,rating\na,%,\"open\nb,%,5\",3",
        "name,board,note,rating\na,%,x,\"open\nb,%,5\"",
        "name,board,note,rating\na,%,\"open\nb,%\nc,%\"",
        "board;note;rating\r\n%;\"open\r\n%;5\"\r\n",
        "name, board, note, rating\na, %, \"open\nb, %, 5\"",
        "name,note,board,rating\na,\"open,%\nb,fine,%\nc,5\",%",
        "name,note,board,rating\na,\"open,%\nc,5\",%,3", "name,board,note\n\"a,%\nb\",%",
        "name,board,note,rating\na,A A ./. . ./. . .,\"open\nb,A A ./. . ./. . .,5\"",
        "car,orientation,col,row,length,note,color\nX,H,1,3,2,\"red\nB,V,4,2,2,5\""}) {
    EXPECT_THAT(parse_error(boost::replace_all_copy(rows, "%", kLotLine)),
                HasSubstr("line 2: a quote"))
        << rows;
  }
}

TEST(AmbiguousCsvTest, ReadsANoteThatMentionsBoards) {
  for (const std::string rows :
       {"name,board,note,rating\na,%,\"History:\nFirst %\nThen, easier, %\",3",
        "board,name,note,rating\n%,a,\"Revised\nLike %,easier\",3",
        "name,note,board,rating\na,\"Two\nlines, short\",%", "name,note,board\na,\"Like,%\",%"}) {
    EXPECT_THAT(summarize_entries(boost::replace_all_copy(rows, "%", kLotLine)), ElementsAre("a"))
        << rows;
  }
}

TEST(AmbiguousCarLinesTest, ReadsASizeThatEqualsTheVehicleCount) {
  EXPECT_EQ(parse_error("6\n1 2 h 2\n3 1 v 2\n4 1 v 3\n1 1 h 2\n1 3 v 2\n2 4 h 2"), "");
  EXPECT_EQ(parse_error("6\n1 1 v 2\n1 3 h 2\n3 1 v 3\n4 4 v 2\n5 1 v 2\n1 5 h 3"), "");
  const std::string lot =
      "8\n2 3 h 2\n1 1 h 2\n6 1 v 3\n1 2 v 3\n4 2 v 3\n1 5 v 2\n5 5 h 2\n3 6 h 3";
  EXPECT_THAT(parse_error(lot), HasSubstr("--format car-lines"));
  EXPECT_EQ(parse_error(lot, {.board_size = 8}), "");
  EXPECT_EQ(parse_error("Lot 8x8\n" + lot), "");
  EXPECT_EQ(parse_error(lot, {}, "lot-8x8.txt"), "");
}

TEST(AmbiguousGridTest, ReadsASentenceAsATitle) {
  for (const std::string title :
       {"Last exit left", "Moving target B side", "One of a kind sliding trucks",
        "Free the target. B moves first", "Not that kind. Sliding is hard",
        "Block the exit, left to right"}) {
    EXPECT_EQ(parse_error(title + "\n......\n...B..\nAA.B..\n......\n......\n......"), "") << title;
  }
}

TEST(AmbiguousGridTest, RejectsAContradictingKeyAfterAnyWord) {
  const std::string rows = "\n......\n...B..\n.AAB..\n......\n..CC..\n......";
  for (const std::string title : {"Expert exit left", "Easy target C", "Easy target C in 5 moves",
                                  "Casino exit left", "Lot A kind sliding", "Expert metric step"}) {
    EXPECT_THAT(parse_error(title + rows), HasSubstr("line 1: the line can be a title")) << title;
    EXPECT_EQ(parse_error(title + rows, {.format = PuzzleFormat::kGrid}), "") << title;
  }
  EXPECT_EQ(parse_error("Easy target A exit right" + rows), "");
}

TEST(AmbiguousCsvTest, RejectsAnExitColumnThatContradictsTheFrame) {
  const std::string table = "board,exit\n#####/#...#/#AA../#...#/#####,";
  EXPECT_THAT(parse_error(table + "left"), HasSubstr("the gap in the frame is at the right"));
  EXPECT_EQ(parse_puzzle(table + "right"), parse_puzzle(table));
  EXPECT_EQ(parse_error("board,exit\n#####/#...#/#.AA#/#...#/#####,left"), "");
}

TEST(AmbiguousGridTest, RejectsATitleThatSetsAKeyToAnotherValue) {
  const std::string rows = "\n......\n...B..\nAA.B..\n......\n......\n......";
  for (const std::string title :
       {"exit: left", "Exit left", "# Card 7, exit=left", "target: B", "metric: step",
        "kind: sliding", "Lot 3, exit left", "Lot 3 [target B]", "Lot 3 with exit left"}) {
    EXPECT_THAT(parse_error(title + rows), HasSubstr("line 1: the line can be a title"));
    EXPECT_EQ(parse_puzzle(title + rows, {.format = PuzzleFormat::kGrid}), make_two_car_lot('A'));
  }
  for (const std::string title : {"exit: right", "Exit strategy", "No exit left", "target: A",
                                  "Target: 12 moves", "metric: slide", "Kind: easy"}) {
    EXPECT_EQ(parse_puzzle(title + rows), make_two_car_lot('A'));
  }
}

TEST(AmbiguousCsvTest, ChecksALeftExitLikeARightOne) {
  const std::string header = "exit,board\nleft,";
  EXPECT_THAT(parse_error(header + "#.B../#.B../#..AA/#..../#...."),
              HasSubstr("walls close the exit"));
  EXPECT_THAT(parse_error(header + ".####./#.B..#/..BAA#/#....#/#....#/.####."),
              HasSubstr("can be a frame"));
  EXPECT_THAT(parse_error(header + ".............BBAA..................."),
              HasSubstr("B is between A and the exit"));
  EXPECT_EQ(parse_error(header + ".............AABB..................."), "");
}

TEST(AmbiguousCsvTest, RejectsTheTargetOfASlidingPuzzle) {
  const std::string table = "board,target\nHAAIHAAIJBBKJNOKP@@Q,";
  EXPECT_THAT(parse_error(table + "N"), HasSubstr("target"));
  EXPECT_EQ(parse_puzzle(table + "A"), parse_puzzle(table));
}

TEST(AmbiguousGridTest, RejectsAVehicleWithTheLabelOfAnEmptyCell) {
  EXPECT_THAT(parse_error("..o.....o...XXo....................."), HasSubstr("o can be a vehicle"));
  EXPECT_THAT(parse_error("oo0ooo\noo0ooo\nAA0o1o\noooo1o\noooooo\noooooo"),
              HasSubstr("0 can be a vehicle"));
}

TEST(AmbiguousLineTest, RejectsAVehicleOBesideAnySymbolForEmptyCells) {
  for (const char symbol : {'-', '_', '0'}) {
    std::string line = "..o.....o...XXo.....................";
    std::ranges::replace(line, '.', symbol);
    EXPECT_THAT(parse_error(line), HasSubstr("o can be a vehicle")) << line;
  }
}

TEST(AmbiguousLineTest, TakesNoWallsBesideLowerCaseLabelsForAVehicle) {
  const Puzzle expected = make_lot("#...\nAAb.\n..b.\n...#", "A");
  for (const char* text : {"board\nx...AAb...b....x", "x...\nAAb.\n..b.\n...x"})
    EXPECT_EQ(parse_puzzle(text), expected) << text;
  for (const char* text : {"board\n....AAb...b.xx..", "....\nAAb.\n..b.\nxx.."})
    EXPECT_THAT(parse_error(text), HasSubstr("x can be a vehicle or walls")) << text;
  EXPECT_EQ(parse_puzzle("....AAb...b.xx..", {.format = PuzzleFormat::kFogleman}),
            make_lot("....\nAAb.\n..b.\n##..", "A"));
  EXPECT_EQ(parse_puzzle("board\n#...AAb...b.xx.."), make_lot("#...\nAAb.\n..b.\nxx..", "A"));
}

TEST(AmbiguousLineTest, RejectsAFrameWithoutCorners) {
  const std::string line = ".####.#..B.##AAB..#....##....#.####.";
  EXPECT_THAT(parse_error(line), HasSubstr("can be a frame"));
  EXPECT_EQ(parse_error(line, {.format = PuzzleFormat::kFogleman}), "");
}

TEST(AmbiguousGridTest, DoesNotMergeAStartAndAGoalWhosePiecesTouch) {
  EXPECT_THAT(parse_error("a..b\ncTTd\ncTTd\n\n.TT.\n.TT.\n...."), HasSubstr("can be a goal"));
  EXPECT_EQ(parse_puzzle("......\n...B..\nAA.B..\n\n......\n......\n......"),
            make_two_car_lot('A'));
}

TEST(AmbiguousGridTest, ReadsOneGridWhosePiecesABlankLineCuts) {
  for (const PuzzleFormat format : {PuzzleFormat::kAuto, PuzzleFormat::kGrid}) {
    EXPECT_EQ(parse_puzzle("......\n......\nAA.B..\n\n...B..\n......\n......", {.format = format}),
              make_lot("......\n......\nAA.B..\n...B..\n......\n......", "A"));
  }
  const std::string tray = "CC..\n.AB.\n\n.AB.\n....";
  EXPECT_THAT(parse_error(tray, {.kind = PuzzleKind::kSliding}), HasSubstr("--format grid"));
  const ReadOptions options{.format = PuzzleFormat::kGrid, .kind = PuzzleKind::kSliding};
  EXPECT_EQ(parse_puzzle(tray, options), parse_puzzle("CC..\n.AB.\n.AB.\n....", options));
}

TEST(AmbiguousGridTest, DoesNotMergeTheGridsOfAPack) {
  const ReadOptions lot_options{.target = "A", .kind = PuzzleKind::kParking};
  const std::string lot = "..B.\nAAB.\n....\n....\n\n";
  const std::string lots = lot + "...C\nXX.C\n....\n....";
  for (const auto& [text, options] : std::vector<std::pair<std::string, ReadOptions>>{
           {lots, {}},
           {lots, lot_options},
           {lots, {.target = "X"}},
           {lots, {.kind = PuzzleKind::kSliding}},
           {lots + "\n\nDD..\n....\n....\n....", lot_options},
           {lots + "\n\n....", lot_options},
           {lot + "...C\n...C\n....\n....", lot_options},
           {lot + "...C\nXX.C>\n....\n....", {}},
           {lot + "...C\n.X.C\n.X..\n....\n ↓", {}},
           {"ooBo\nAABo\nxooo\n\noooC\nXXoC\noxoo", lot_options},
           {"#####\n#AA.#\n#...#\n#####\n\n#####\n#XX.#\n#...#\n#####", lot_options},
           {"AAB\nAA.\n\nCD.\nCEE", {}},
           {"B.\n.A\n\n.A\nC.", {}}}) {
    EXPECT_THAT(parse_error(text, options), HasSubstr("another puzzle or the rest")) << text;
  }
  EXPECT_EQ(parse_puzzle_entries(lots, "lots.txt", lot_options).at(0).error.value().position,
            TextPosition{.line = 6});
  EXPECT_EQ(parse_puzzle(lots, {.format = PuzzleFormat::kGrid, .target = "A"}).row_count, 8);
}

TEST(AmbiguousGridTest, ReadsOneGridWhoseBlocksCannotBeAPack) {
  for (const auto& [text, options] : std::vector<std::pair<std::string, ReadOptions>>{
           {"......\n...B..\nAA.B..\n\n......\nCC....\n......", {.target = "A"}},
           {"..B.\nAAB.\n....\n\n...C\n...C", {.target = "A"}},
           {"..B.\nAAB.\n....\n....\n\nCC..", {.target = "A"}},
           {"+---+\n|AA.>\n|...|\n\n|BB.|\n|...|\n+---+", {}},
           {"#####\n#AA..\n#...#\n\n#BB.#\n#...#\n#####", {}},
           {"4 3\nAA.\n...\n\nBB.\n...", {.target = "A"}},
           {"1 2 3 4\n5 6 7 8\n\n9 10 11 12\n13 14 0 15", {}},
           {"BAAC\nBAAC\nD.EF\n\nDGHF\nI.KJ", {}}}) {
    std::string joined_text = text;
    joined_text.erase(text.find("\n\n"), 1);
    EXPECT_EQ(parse_puzzle(text, options), parse_puzzle(joined_text, options)) << text;
  }
}

TEST(AmbiguousGridTest, AcceptsATitleWhosePhraseCannotSetAKey) {
  EXPECT_EQ(parse_error("Card 7 (target: 8 moves)\n1 2 3\n4 0 5\n7 8 6"), "");
  EXPECT_EQ(parse_error("Exit: top right\n+---+\n|RR.>\n|BB.|\n|...|\n+---+"), "");
  const std::string rows = "\n..a...\n..a...\nXX....\n......\nbb....\n......";
  EXPECT_EQ(parse_error("Moving target: a warm-up" + rows), "");
  for (const std::string title :
       {"target: b in 3 moves", "exit: left side", "Exit: top left", "target: a exit: top side",
        "Target: a truck, exit: bottom edge", "exit: top side and target: a first"}) {
    EXPECT_THAT(parse_error(title + rows), HasSubstr("line 1: the line can be a title")) << title;
  }
}

TEST(AmbiguousCsvTest, SuggestsAFormatThatReadsTheTable) {
  for (const std::string row :
       {".####./#....#/..AA.#/#....#/#....#/.####.,left", "xxxxxxxooooxxAAoooxooooxxooooxxxxxxx,",
        "AAB/AAB/CCD,", "A.A/.../.B.,"}) {
    const std::string table = "board,exit\n" + row;
    EXPECT_THAT(parse_error(table), HasSubstr("--format csv"));
    EXPECT_THAT(parse_diagnostic(table).candidates, ElementsAre("csv"));
    EXPECT_EQ(parse_error(table, {.format = PuzzleFormat::kCarCsv}), "");
  }
}

TEST(AmbiguousGridTest, ReportsAVehicleZeroInAFrameOfWalls) {
  for (const std::string exit : {"K", ".", ">"}) {
    EXPECT_THAT(parse_error("######\n#oo0o#\n#PP0o" + exit + "\n#oooo#\n#o11o#\n######"),
                HasSubstr("0 can be a vehicle"))
        << exit;
  }
}

TEST(AmbiguousGridTest, ReadsZeroAsEmptyInASlidingGrid) {
  const ReadOptions options{.format = PuzzleFormat::kGrid, .kind = PuzzleKind::kSliding};
  EXPECT_EQ(parse_puzzle("ooo\nooA\n00B", {.format = PuzzleFormat::kGrid}),
            parse_puzzle("ooo\nooA\n..B", options));
  EXPECT_EQ(parse_puzzle("ooo\nooA\n00A", options), parse_puzzle("ooo\nooA\n..A", options));
}

TEST(AmbiguousCsvTest, ReportsRowsAboveTheHeader) {
  for (const std::string board : {kLotLine, kJoinedLot}) {
    EXPECT_THAT(
        summarize_entries("Exported,01/02/2027\nAlley," + board + "\nname,board\nYard," + board),
        ElementsAre(HasSubstr("line 2: the row is above the header"), "Yard"));
  }
  const std::string header = "car,orientation,col,row,length\n";
  EXPECT_THAT(parse_error("A,V,4,2,2\n" + header + "X,H,1,3,2", {.board_size = 6}),
              HasSubstr("line 1: the row is above the header"));
  EXPECT_EQ(parse_puzzle("Lot \"7,,2027,1\n" + header + "B,V,4,2,2\nX,H,1,3,2", {.board_size = 6}),
            make_two_car_lot('X'));
}

TEST(AmbiguousCsvTest, FindsRowsAboveTheHeaderThatAreNotValidCsv) {
  const std::string board = kLotLine;
  for (const std::string& row :
       {board, "02 " + board + " 21", "6\" tray," + board, "a,\"two\nlines\"," + board}) {
    EXPECT_THAT(summarize_entries(row + "\nname,board\nYard," + kLotLine),
                ElementsAre(HasSubstr("above the header"), "Yard"))
        << row;
  }
  EXPECT_THAT(parse_error("A,\"a\nb\",V,3,2,2\ncar,notes,orientation,col,row,length\nX,,H,1,3,2",
                          {.board_size = 6}),
              HasSubstr("line 2: the row is above the header"));
}

TEST(AmbiguousCsvTest, TakesNoTitleOrCommentForABoard) {
  for (const std::string text : {"Exported 08/01/2027", "CHALLENGES", "Pack,easy/medium/hard",
                                 "easy/hard/epic", "2027/2028/2029", "CHALLENGES.csv"}) {
    EXPECT_THAT(
        summarize_entries(text + "\nboard,name\n# updated," + text + "\n" + kLotLine + ",Yard"),
        ElementsAre("Yard"))
        << text;
  }
  EXPECT_EQ(parse_error("board,exit\n...#/.AA#/...#/...#,left"), "");
}

TEST(AmbiguousCsvTest, FindsJoinedRowsWithAnySymbolForEmptyCells) {
  for (const std::string pattern : {"ABBC/ABBC/DEEF/DGHF/I..J", "1123/1145/6..7", "A./B./CC",
                                    ".BC./.BC./AA.D/.EED", "Abb/Acc/Dd."}) {
    for (const char* symbol : {".", "0", "o", "-", "_"}) {
      const std::string board = boost::replace_all_copy(pattern, ".", symbol);
      SCOPED_TRACE(board);
      const auto summarize_table = [&](const std::string& table) {
        return summarize_entries(boost::replace_all_copy(table, "%", board),
                                 {.kind = PuzzleKind::kSliding});
      };
      EXPECT_THAT(summarize_table("name,board\na,%\n# 2,%"), ElementsAre("a", "# 2"));
      EXPECT_THAT(summarize_table("a,%\nname,board\nb,%"),
                  ElementsAre(HasSubstr("above the header"), "b"));
      EXPECT_THAT(summarize_table("name,tier,board\na,\",%\nb,\",%"),
                  ElementsAre(HasSubstr("line 2: a quote")));
    }
  }
}

TEST(AmbiguousCsvTest, FindsAShortLotWithoutEmptyCells) {
  EXPECT_THAT(summarize_entries("name,board\n# 1,EEAGXXAGFBBDFCCD"), ElementsAre("# 1"));
}

TEST(AmbiguousCsvTest, IgnoresNamesAddressesAndDatesInTitlesAndComments) {
  const std::string table = std::string("By,%\nname,board,note\n# by,%\n# by,,%\na,") + kLotLine;
  for (const char* text : {"Tom/Ann/Sue", "Tom/Bob/Jon", "JJ@example.com", "BOOK_2.v1.csv",
                           "ALL.lots.txt", "Notebook_III", "01/02/03", "2000/2001/2002"}) {
    EXPECT_THAT(summarize_entries(boost::replace_all_copy(table, "%", text)), ElementsAre("a"))
        << text;
  }
  for (const char* mistyped_board : {"AAb.CCb.DDEE.fg", "HAAIHAAIJBBKNO@"}) {
    EXPECT_THAT(summarize_entries(boost::replace_all_copy(table, "%", mistyped_board)), SizeIs(4))
        << mistyped_board;
  }
}

TEST(AmbiguousCsvTest, AcceptsOnlyFormatCsvAsConfirmation) {
  const std::string table =
      boost::replace_all_copy(std::string("name,tier,board\na,\",%\nb,\",%"), "%", kLotLine);
  for (const PuzzleFormat format :
       {PuzzleFormat::kFogleman, PuzzleFormat::kThinkFun, PuzzleFormat::kHuarongDao}) {
    EXPECT_THAT(parse_error(table, {.format = format}), HasSubstr("line 2: a quote"));
    for (const std::string board : {".####./#....#/#.AA../#....#/#....#/.####.", "A.A/.../.B."}) {
      EXPECT_THAT(parse_error("board\n" + board, {.format = format}), HasSubstr("--format csv"));
    }
  }
}

TEST(AmbiguousCsvTest, RejectsQuotesThatMergePaddedRows) {
  for (const std::string rows :
       {"name,board,note\na, %, \"open\nb, %, fine\nc, %, 5\"\n",
        "name,board,note,rating\n\"a\", %, \"open\nb, %, 5\"",
        "name;board;note\na;%;\"open\nb; %; 5\"\nc; %; fine",
        "car,orientation,col,row,length,note\nX, H, 1, 3, 2, \"red\nB, V, 4, 2, 2, 5\""}) {
    EXPECT_THAT(parse_error(boost::replace_all_copy(rows, "%", kLotLine)),
                HasSubstr("line 2: a quote"))
        << rows;
  }
}

TEST(AmbiguousCsvTest, RejectsQuotesAroundTheOnlyPaddedRows) {
  for (const std::string rows : {"name,board,note\na,%,\"open\nb, %, fine\nc, %, 5\"\n",
                                 "name,board,note,rating\na,%,\"open\nb, %, fine\nc, %, 5\"\n",
                                 "car,orientation,col,row,length,note\nX,H,1,3,2,\"a\nB, V, 4, 2, "
                                 "2, b\nC, V, 5, 2, 2, 5\""}) {
    EXPECT_THAT(parse_error(boost::replace_all_copy(rows, "%", kLotLine)),
                HasSubstr("line 2: a quote"))
        << rows;
  }
}

TEST(AmbiguousCsvTest, RequiresTheFormatForAnyQuotedLineThatCanBeARow) {
  for (const std::string rows :
       {"name,board,note\na,%,\"open\nb, %, 5\"", "name,board,note\r\na,%,\"open\r\nb,%\"",
        "board;note\n%;\"\n%\"", "name,note,board\na,\"open, %\nb, 5\",%",
        "name,board,note,rating\na,%,\"open\nb,%\nThe end\",3",
        "name,note,board\n# easy,\"cards\nb,,%\nend\"\nc,,%",
        "name,board,note\na,%,\"open\nb,413/725/8x6,5\"",
        "car,orientation,col,row,length,note\nX,H,1,3,2,\"red\nB,V,4,2,2\""}) {
    const std::string text = boost::replace_all_copy(rows, "%", kLotLine);
    EXPECT_THAT(parse_error(text, {}, "lot-6x6.csv"), HasSubstr("line 2: a quote merges")) << rows;
    EXPECT_EQ(parse_error(text, {.format = PuzzleFormat::kCarCsv}, "lot-6x6.csv"), "") << rows;
  }
}

TEST(AmbiguousCsvTest, RejectsDittoMarksThatShiftTheColumns) {
  const std::string table = fmt::format("name,board,tier,author,year,metric\na,{},", kLotLine);
  for (const char* fields : {R"(",",2027,step)", R"(",Ann,",step)"})
    EXPECT_THAT(parse_error(table + fields), HasSubstr("line 2: two quotes merge")) << fields;
  EXPECT_EQ(parse_error(table + R"(easy,"Ann, Bob")"), "");
}

TEST(AmbiguousCsvTest, FindsBoardsThatResembleDates) {
  for (const char* board : {"12/34/50", "12/34/05", "41/20/53"}) {
    EXPECT_THAT(summarize_entries(
                    boost::replace_all_copy(std::string("a,%\nname,board\n# b,%"), "%", board)),
                ElementsAre(HasSubstr("above the header"), testing::_))
        << board;
  }
  EXPECT_THAT(summarize_entries("name,board\n# 1,12/34/05\n# 2,12/34/50\n# 3,to do\n# on,27/12/31",
                                {.kind = PuzzleKind::kSliding}),
              ElementsAre("# 1", "# 2"));
}

TEST(AmbiguousCsvTest, TakesNoGridTitleForAHeader) {
  const std::string grid = "......\n...B..\nAA.B..\n......\n......\n......\n\n";
  EXPECT_THAT(summarize_entries("Board\n" + grid, {}, "pack.txt"), ElementsAre("Board"));
  EXPECT_THAT(
      summarize_entries("One\n" + grid + "Board\n" + grid + "Three\n" + grid, {}, "pack.txt"),
      ElementsAre("One", "Board", "Three"));
  for (const std::string board : {kLotLine, kJoinedLot, "...AA....", "HAAIHAAIJBBKJNOKP@@Q"}) {
    EXPECT_THAT(
        summarize_entries(boost::replace_all_copy(std::string("Board\nAA.B..\n%\n%"), "%", board),
                          {}, "pack.txt"),
        ElementsAre(HasSubstr("has 6 characters"), "pack:3", "pack:4"));
  }
}

TEST(AmbiguousCsvTest, FindsBoardsWhoseTokensDifferInLength) {
  const std::string tiles = "1 2 3 4/5 6 7 8/9 10 0 11";
  EXPECT_THAT(summarize_entries("a," + tiles + "\nname,board\n# 1," + tiles),
              ElementsAre(HasSubstr("above the header"), "# 1"));
}

TEST(AmbiguousCsvTest, RejectsAWallFrameBesideAnExitColumn) {
  std::string line = draw_walled_lot("#XX.B..#");
  std::erase(line, '\n');
  EXPECT_THAT(parse_error("board,exit\n" + line + ",right"), HasSubstr("can be a frame"));
}

TEST(AmbiguousCsvTest, ReadsNamesThatLookLikeOtherFormats) {
  for (const std::string name : {"Orientation", "Wall: part 1", "start = here"}) {
    const std::string text = "name,board\n" + name + "," + kLotLine;
    EXPECT_THAT(summarize_entries(text, {}, "pack.txt"), ElementsAre(name));
    EXPECT_THAT(summarize_entries(text, {.format = PuzzleFormat::kCarCsv}), ElementsAre(name));
  }
  EXPECT_THAT(summarize_entries(std::string("name,orientation,board\nYard,portrait,") + kLotLine),
              ElementsAre("Yard"));
}

TEST(AmbiguousCsvTest, AppliesTheKindColumn) {
  const std::string header = "kind,board\n";
  EXPECT_EQ(parse_puzzle(header + "Sliding," + kJoinedLot).kind, PuzzleKind::kSliding);
  EXPECT_EQ(parse_puzzle(header + "easy," + kJoinedLot), make_two_car_lot('A'));
  EXPECT_THAT(parse_error(header + "sliding," + kLotLine), HasSubstr("is parking"));
}

TEST(AmbiguousCarListTest, TakesNoColorComponentForTheTarget) {
  EXPECT_EQ(parse_puzzle("car,orientation,col,row,length,red,green,blue\n"
                         "B,V,4,2,2,255,0,0\nX,H,1,3,2,0,0,255",
                         {.board_size = 6}),
            make_two_car_lot('X'));
}

TEST(AmbiguousCarListTest, RequiresTheTargetIfItsColumnNamesAnotherCar) {
  const std::string header = "car,orientation,col,row,length,target\n";
  EXPECT_THAT(parse_error(header + "B,V,4,2,2,X\nX,H,1,3,2,", {.board_size = 6}),
              HasSubstr("can mark car B or name car X"));
  EXPECT_EQ(parse_puzzle(header + "B,V,4,2,2,\nX,H,1,3,2,X", {.board_size = 6}),
            make_two_car_lot('X'));
  EXPECT_EQ(parse_puzzle(header + "1,V,4,2,2,0\n2,H,1,3,2,1", {.board_size = 6}),
            make_two_car_lot('2', '1'));
}

TEST(AmbiguousCarListTest, RejectsAHeaderWithoutCars) {
  for (const char* columns : {"x,y", "col,row", "\"x,y\""}) {
    EXPECT_THAT(parse_error(std::string("car,orientation,length,") + columns + "\n,,,\n",
                            {.board_size = 6}),
                HasSubstr("line 1: the car list has no car"));
  }
}

TEST(AmbiguousCarListTest, TakesNoTitleWithMoreFieldsThanTheHeaderForACar) {
  const std::string list = "\ncar,orientation,col,row,length\nB,V,4,2,2\nX,H,1,3,2";
  EXPECT_EQ(parse_puzzle("Card,7,Level,2,Moves,12" + list, {.board_size = 6}),
            make_two_car_lot('X'));
  EXPECT_THAT(parse_error("C,W,1,1,2" + list, {.board_size = 6}), HasSubstr("above the header"));
}

TEST(AmbiguousCarListTest, AppliesTheMetricColumn) {
  const std::string text = "car,orientation,col,row,length,metric\nX,H,1,3,2,Step\nA,V,4,2,2,";
  EXPECT_EQ(parse_puzzle(text, {.board_size = 6}).metric, Metric::kStep);
  EXPECT_THAT(parse_error(text + "slide", {.board_size = 6}),
              HasSubstr("line 3: the metric differs"));
}

TEST(AmbiguousCarListTest, RequiresTheFormatIfCoordinatesHaveASecondReading) {
  const std::string header = "car,orientation,x,y,length\n";
  for (const auto& [text, expected] : std::map<std::string, std::string>{
           {header + "X,H,1,4,2\nA,V,4,3,3\nB,H,5,1,2", "locate the top cell"},
           {header + "X,H,1,1,2\nA,V,6,3,3", "locate the top cell"},
           {header + "X,H,1,3,2\nA,V,4,2,3", "count from 0 or from 1"},
           {"car,orientation,\"x,y\",length\nX,H,\"3,1\",2\nA,V,\"2,4\",2", "x is the row"}}) {
    const Diagnostic error = parse_diagnostic(text, {.board_size = 6});
    EXPECT_THAT(error.message, HasSubstr(expected)) << text;
    EXPECT_THAT(error.candidates, ElementsAre("csv")) << text;
  }
  EXPECT_EQ(parse_puzzle(header + "B,V,4,2,2\nX,H,1,3,2",
                         {.format = PuzzleFormat::kCarCsv, .board_size = 6}),
            make_two_car_lot('X'));
  EXPECT_EQ(parse_puzzle(header + "A,V,6,1,3\nX,H,1,3,2", {.board_size = 6}),
            make_lot(".....A\n.....A\nXX...A\n......\n......\n......", "X"));
}

TEST(AmbiguousCarLinesTest, TakesNoMistypedVehicleForAName) {
  for (const std::string line : {"3 1 v2", "3,1,v", "3 1 2", "B 3 1 v 2", "3 1 v 2 truck", "3 1 v",
                                 "3 1", "3 1v2", "(3,1) v", "3-1-v-2", "truck 5 0 vert 3"}) {
    EXPECT_THAT(summarize_entries("6\n0 2 h 2\n" + line + "\n\n6\n0 2 h 2", {}, "lots.txt"),
                ElementsAre(HasSubstr("line 3: "), "lots:5"))
        << line;
  }
  for (const std::string name :
       {"Level 1-2-3", "1-2", "2027-01-08", "V2", "Level 12 v2", "6x6-1", "1 of 40"}) {
    EXPECT_THAT(summarize_entries("6\n0 2 h 2\n" + name + "\n6\n0 2 h 2", {}, "lots.txt"),
                ElementsAre("lots:1", name));
  }
}

TEST(AmbiguousCarLinesTest, TakesNoSizeForANameAboveTheVehicleCount) {
  const std::string vehicles = "0 1 h 2\n2 0 v 2\n0 0 h 2\n0 2 h 2\n";
  for (const std::string name : {"3 3", "3x3", "3 X 3", "3,3", "Lot 3x3"}) {
    EXPECT_THAT(parse_error(name + "\n4\n" + vehicles), HasSubstr("the count of vehicles")) << name;
  }
  for (const std::string name : {"4x4", "Level 3", "3-3", "Lot 3 3"}) {
    EXPECT_EQ(parse_error(name + "\n4\n" + vehicles), "") << name;
  }
}

TEST(AmbiguousCarLinesTest, RequiresTheFormatIfTheSizeCanBeTheVehicleCount) {
  const std::string vehicles = "0 1 h 2\n2 0 v 2\n0 0 h 2\n0 2 h 2\n";
  EXPECT_THAT(parse_error("3\n4\n" + vehicles), HasSubstr("line 2: the number can be"));
  EXPECT_EQ(parse_diagnostic("4\n" + vehicles, {.board_size = 3}).option, "format");
  EXPECT_EQ(parse_puzzle("3\n4\n" + vehicles, {.format = PuzzleFormat::kCarLines}).row_count, 4);
  EXPECT_EQ(parse_puzzle("2\n4\n" + vehicles).row_count, 4);
}

TEST(AmbiguousLineTest, RequiresTheTargetIfOnlyALowerCaseVehicleIsInTheExitRow) {
  EXPECT_THAT(parse_diagnostic("AA.......B..xx.B....................").candidates,
              ElementsAre("x", "A"));
  EXPECT_EQ(parse_puzzle("ooooooooooooxxAAoooooooooooooooooooo"),
            make_lot("......\n......\n##AA..\n......\n......\n......", "A"));
}

TEST(AmbiguousLineTest, ReadsEverySection) {
  const std::string section =
      std::string("Text\n--- RH-input ---\n") + kLotLine + "\n--- end RH-input ---\n";
  EXPECT_THAT(summarize_entries(section + section, {}, "lots.txt"),
              ElementsAre("lots:3", "lots:7"));
}

TEST(AmbiguousGridTest, RemovesAWallFrameBesideAMarker) {
  for (const char* exit_row : {"#XX.B..#>", "#XX.B...>", "#XX.B..# >", "#XX.B..#"}) {
    std::string text = draw_walled_lot(exit_row);
    EXPECT_EQ(parse_puzzle(text), make_two_car_lot('X')) << text;
    std::ranges::replace(text, '#', 'x');
    EXPECT_EQ(parse_puzzle(text), make_two_car_lot('X')) << text;
  }
  EXPECT_THAT(parse_error(draw_walled_lot(".XX.B..#>")), HasSubstr("more than one exit"));
}

TEST(AmbiguousGridTest, RequiresTheFormatIfAWallClosesTheExit) {
  const std::string text = "#...#\n#...#\n#XX.#\n#...#\n#...#";
  EXPECT_THAT(parse_error(text), HasSubstr("row 3, column 5: walls close the exit"));
  for (std::string line : {draw_walled_lot("#XX.B..#"), draw_walled_lot("#XX.B...")}) {
    std::erase(line, '\n');
    EXPECT_THAT(parse_diagnostic(line).candidates, ElementsAre("thinkfun"));
  }
  EXPECT_EQ(parse_error("...\nXX#\n..."), "") << "one wall is no frame";
  EXPECT_EQ(parse_puzzle(text, {.format = PuzzleFormat::kGrid}).column_count, 5);
}

TEST(AmbiguousGridTest, FindsTheGapOfASpacedFrame) {
  EXPECT_EQ(parse_puzzle("+ - - - +\n| . P . |\n| . P . |\n| X X . |\n+ -   - +"),
            parse_puzzle("+---+\n|.P.|\n|.P.|\n|XX.|\n+- -+"));
}

TEST(AmbiguousGridTest, AlignsAMarkerByTabs) {
  EXPECT_EQ(parse_puzzle(".\tA\tB\n.\tA\tB\n.\t.\t.\n\t\tv"), parse_puzzle(".AB\n.AB\n...\n  v"));
}

TEST(AmbiguousGridTest, AlignsAFrameByTabs) {
  const std::string rows = "|\tB\tA\t.\t|\n|\tB\tA\t.\t|\n|\t.\t.\t.\t|\n";
  const std::string rule = "\t-\t-\t-\n";
  const Puzzle expected = parse_puzzle("BA.\nBA.\n...\n v");
  EXPECT_EQ(parse_puzzle(rule + rows + rule + "\t\tv"), expected);
  EXPECT_EQ(parse_puzzle(rule + rows + "\t-\t\t-"), expected);
  EXPECT_EQ(parse_puzzle(rule + rows + "+\t-\t\t-\t+\n\t\tv"), expected);
  EXPECT_THAT(parse_error(rule + rows + "\t\t-\t-"), HasSubstr("open at a corner"));
  EXPECT_THAT(parse_error(rule + rows + "+\t-\t\t\t+"), HasSubstr("more than one exit"));
}

TEST(AmbiguousGridTest, TakesNoRuleForARow) {
  const std::string rows = "|ooB|\n|AAB>\n|ooo|\n";
  const Puzzle expected = make_lot("..B\nAAB\n...", "A");
  EXPECT_EQ(parse_puzzle(" ___\n" + rows + "|___|"), expected);
  EXPECT_EQ(parse_puzzle("+---+\n|__B|\n|AAB>\n|___|\n+---+"), expected);
  EXPECT_EQ(parse_puzzle("--B\nAAB>\n---"), expected);
  EXPECT_THAT(parse_error("|---|\n" + rows + "|---|"), HasSubstr("line 1: the line can be a rule"));
  const std::string underlined = "Card 7\n---\nooB\nAAB>\nooo";
  EXPECT_THAT(parse_error(underlined), HasSubstr("line 2: the line can be a rule"));
  EXPECT_EQ(parse_puzzle(underlined, {.format = PuzzleFormat::kGrid}).row_count, 4);
}

TEST(AmbiguousGridTest, TakesNoRuleOfTheOtherEmptySymbolForARow) {
  for (const char* text : {"Card 7\n---\n__B\nAAB>\n___", "--B\nAAB>\n---\n___"})
    EXPECT_THAT(parse_error(text), HasSubstr("the line can be a rule")) << text;
  EXPECT_EQ(parse_puzzle("___\n__B\nAAB>\n___").row_count, 4);
}

TEST(AmbiguousGridTest, RequiresTheFormatIfAWallFrameIsIrregular) {
  for (const char* top : {".###.", "#.###"}) {
    const std::string text = std::string(top) + "\n#..B#\n#AAB.\n#...#\n#####";
    EXPECT_THAT(parse_error(text), HasSubstr("can be a frame or cells")) << top;
    EXPECT_EQ(parse_puzzle(text, {.format = PuzzleFormat::kGrid}).row_count, 5);
  }
}

TEST(AmbiguousGridTest, ReadsATitleBesideABottomMarker) {
  const std::string grid = "......\nE.....\nE.....\nCCC...\n..X...\n..X...\n  v\n";
  EXPECT_EQ(parse_puzzle("Card 7\n" + grid), parse_puzzle(grid));
}

TEST(AmbiguousGridTest, ReadsAnyTitleAboveAFrame) {
  EXPECT_EQ(parse_puzzle("Card 7\n+---+\n|BB.|\n|...|\n|RR. >\n+---+"),
            make_lot("BB.\n...\nRR.", "R"));
}

TEST(AmbiguousGridTest, RejectsAFrameThatIsOpenAtACorner) {
  EXPECT_EQ(parse_error("+---+\n|..B|\n|AAB>\n|...|\n+--"), "") << "the exit is marked";
  EXPECT_THAT(parse_error(" ---\n|..B|\n|AAB|\n|...|\n --"), HasSubstr("the frame is open"));
  EXPECT_THAT(parse_error("+---+\n|..B|\n|AAB|\n|...|\n+ - +"), HasSubstr("the frame is open"));
  EXPECT_THAT(parse_error("+---+\n|..B|\n|AAB|\n|...|\n+v-v+"), HasSubstr("more than one exit"));
  EXPECT_THAT(parse_error("+---+\n|B..|\n|BAA|\n|...|\n  --+"),
              HasSubstr("line 5: the frame is open"));
}

TEST(AmbiguousGridTest, TakesNoRowOfWordsForATitle) {
  EXPECT_EQ(parse_puzzle("taxi taxi .\n.    red  .\n.    red  .\n     v").row_count, 3);
}

TEST(AmbiguousGridTest, WarnsOfTheAssumedGoalBelowASizeLine) {
  EXPECT_THAT(
      parse_puzzle_entries("3\n1 2 3\n0 8 4\n7 6 5", "tiles.txt")[0].parsed.value().warnings,
      SizeIs(2));  // The other says that parity rules this goal out.
}

TEST(AmbiguousJimSlideTest, RejectsASecondCommandOnALine) {
  const std::string prefix = "xsize: 3\nysize: 1\npiece: 1 (0,0)\n";
  for (const char* line : {"put: 1 (0,0) 'A' put: 1 (1,0)", "put: 1 (0,0); PUT: 1 (1,0)",
                           "put: 1 (0,0) '#' wall: (1,0)", "useletters: put: 1 (0,0)",
                           "put : 1 (0,0) 'A' put : 1 (1,0)", "put: 1 (0,0) 'A' 1 (1,0) 'B'"}) {
    EXPECT_THAT(parse_error(prefix + line), HasSubstr("line 4: the line has a second")) << line;
  }
  EXPECT_THAT(parse_error(prefix + "put: 1 (0,0) 'A' ! put: 1 (1,0)"), IsEmpty());
  EXPECT_THAT(parse_error(prefix + "put: 1 (0,0) 'A' ; the red piece: target"), IsEmpty());
  EXPECT_THAT(parse_error(prefix + "put: 1 (0,0) 'A' red (target, left)"), IsEmpty());
}

TEST(InvisibleCharacterTest, HidesNoColumnName) {
  for (const std::string character :
       {"\u00A0", "\xA0", "\uFEFF", "\u200B", "\u200E", "\u2060", "\u3000", "\u200B\u00A0"}) {
    for (const std::string& name :
         {"metric" + character, character + "metric", character + "\"metric\""}) {
      const std::string text =
          fmt::format("Title\n{},board{}\nstep,{}\n", name, character, kLotLine);
      EXPECT_EQ(parse_puzzle(text).metric, Metric::kStep) << text;
    }
  }
}

TEST(InvisibleCharacterTest, ReadsConcatenatedFilesAsWithoutByteOrderMarks) {
  for (const std::string& file :
       {fmt::format("--- RH-input ---\n{}\n--- end RH-input ---\n", kLotLine),
        fmt::format("name,board\na,{}\n", kLotLine), fmt::format("№,board\n1,{}\n", kLotLine),
        fmt::format("{}\n", kLotLine)}) {
    EXPECT_EQ(summarize_entries(fmt::format("\uFEFF{0}\uFEFF{0}", file), {}, "pack.txt"),
              summarize_entries(file + file, {}, "pack.txt"));
  }
}

TEST(InvisibleCharacterTest, KeepsJoinersOfOtherScriptsAndNativeStrings) {
  for (const std::string name : {"\U0001F469\u200D\U0001F692", "\u0647\u200C\u0647", "voilà"}) {
    EXPECT_THAT(summarize_entries(fmt::format("name,board\n{},{}", name, kLotLine)),
                ElementsAre(name));
  }
  const std::string name = "a\u00A0b\u200Bc";
  const std::string line = fmt::format("{{\"name\": \"{}\", \"start\": \"A.\"}}\n", name);
  EXPECT_THAT(summarize_entries(line + line, {}, "pack"), ElementsAre(name, name));
  EXPECT_THAT(summarize_entries(fmt::format("name = '{}'\nstart = 'A.'", name), {}, "pack"),
              ElementsAre(name));
}

TEST(AmbiguousCsvTest, ReadsALineBreakInTheHeaderBeforeTheKeyColumn) {
  EXPECT_THAT(
      summarize_entries(fmt::format(
          "Cards of 3\"\n\"Optimal\nmoves\",\"A\r\n\r\nnote\",board\n2,,{0}\n2,,{0}\n", kLotLine)),
      ElementsAre("pack:6", "pack:7"));
  EXPECT_EQ(parse_puzzle("car,\"Paint\ncode\",orientation,col,row,length\nX,r,H,1,3,2\nB,g,V,4,2,2",
                         {}, "lot-6x6.csv"),
            make_two_car_lot('X'));
}

TEST(AmbiguousLineTest, ReadsAShortDatabaseRowWithAWall) {
  EXPECT_EQ(parse_puzzle("1 ..#.AA.........."), parse_puzzle("1 ..x.AA.........."));
}

TEST(AmbiguousGridTest, ReadsATitleOfTwoWordsAboveASpacedExitMarker) {
  const std::string grid = "CCC--\n-BB--\n--AA- >\n-----\n-----\n";
  EXPECT_EQ(parse_puzzle("Card 7\n" + grid), parse_puzzle(grid));
}

TEST(AmbiguousGridTest, KeepsAFirstRowOfVehiclesWithAnyExitMarker) {
  for (const std::string rows :
       {"aabb--\n---c--\nXX-c--%\n------\n------\n------",
        "aabboo\noooooo\nooDDoo\noooooo\noooEoo\nXXoEoo%",
        "aabb00\n000c00\n000c00\n000000\n00d000\nXXd000%", "Abbcc\nA----\nXX---%\n-----\n-----",
        "aabc-%\n--bc-\nDD---", "red red - -\n- - B -\n- - B -\nX X - - %"}) {
    for (const char* marker : {">", " >", " →", " K"}) {
      const std::string text = boost::replace_all_copy(rows, "%", marker);
      EXPECT_THAT(summarize_entries(text, {}, "lot.txt"), ElementsAre("lot")) << text;
    }
  }
  const std::string lot = "aabb--\n---c--\nXX-c-- >\n------\n------\n------";
  EXPECT_EQ(parse_puzzle(lot), make_lot("aabb..\n...c..\nXX.c..\n......\n......\n......", "X"));
  EXPECT_THAT(parse_error("aabbd-\n---c--\nXX-c-- >"), HasSubstr("has one cell"));
  EXPECT_THAT(summarize_entries("Puzzle\n......\n...c..\nXX.c.. >", {}, "lot.txt"),
              ElementsAre("Puzzle"));
}

TEST(AmbiguousGridTest, RejectsBlankCellsBetweenTabs) {
  for (const auto& [text, line_number] :
       std::map<std::string, int>{{"A\tA\t\tB\nC\t\t.\tB", 1},
                                  {"A\tA\t.\t\r\n\tB\t.\tC\r\n", 2},
                                  {"|\t\tB\tB\t.\t|\n|\t\tX\tX\t.\t>\n|\t\t.\t.\t.\t|", 1},
                                  {"Level\nA\t \tB\nC\t \t.", 2},
                                  {"B\tB\t.\n\tX\tX\t.\t>\n.\t.\t.", 2},
                                  {"|\tB\tB\t.\t\t|\n|\tX\tX\t.\t\t>\n|\t.\t.\t.\t\t|", 1}}) {
    const Diagnostic error = parse_diagnostic(text);
    EXPECT_THAT(error.message, HasSubstr("can be a blank cell")) << text;
    EXPECT_EQ(error.position.value_or(TextPosition{.line = 0}).line, line_number) << text;
  }
  EXPECT_THAT(parse_error("A\tA\t\tB\nC\t\t.\tB", {.kind = PuzzleKind::kSliding}),
              HasSubstr("can be a blank cell"));
  for (const char* text :
       {"\tB\tB\t.\t\n\tX\tX\t.\t\t>\n\t.\t.\t.\t", "\tB\tB\t.\n<\tX\tX\t.\n\t.\t.\t.",
        "B\tB\t.\n<\tX\tX\t.\n.\t.\t.", "\tA A .\n\t\tB . C"}) {
    EXPECT_EQ(parse_error(text), "") << text;
  }
}

TEST(AmbiguousCsvTest, SkipsNoDateAmongTilePuzzles) {
  EXPECT_THAT(
      summarize_entries("name,board,note\na,12/34/50,\"open\nb,12/03/45,fine\nc,12/04/35,5\""),
      ElementsAre(HasSubstr("line 2: a quote merges")));
  const std::string table = "name,board\n# 1,12/03/45\nb,12/34/05\nc,12/04/35\n";
  EXPECT_THAT(summarize_entries(table), ElementsAre(HasSubstr("a comment with a date"), "b", "c"));
  EXPECT_THAT(summarize_entries(table, {.format = PuzzleFormat::kCarCsv}), ElementsAre("b", "c"));
  EXPECT_THAT(summarize_entries("a,12/03/45\nname,board\nb,12/34/05\nc,12/04/35\n"),
              ElementsAre(HasSubstr("above the header"), "b", "c"));
  EXPECT_THAT(summarize_entries("14/03/25\nPack,01/02/24\nname,board,date\n# on,01/02/24,14/03/25\n"
                                "b,12/34/05,14/03/25\n"),
              ElementsAre("b"));
}

TEST(AmbiguousCsvTest, SkipsNoCompleteTilesAmongOtherBoards) {
  const std::string table = fmt::format("name,board,note\na,{},", kLotLine);
  EXPECT_THAT(parse_error(table + "\"\nb,12/03/45,\""), HasSubstr("line 2: a quote merges"));
  EXPECT_THAT(summarize_entries(table + "\n# 2,12/03/45"),
              ElementsAre("a", HasSubstr("a comment with a date")));
}

TEST(AmbiguousCsvTest, IgnoresADateAmongBoardsOfAnotherSize) {
  const std::string rows = "# exported,15/03/24\nPack,15/03/24\nname,board\n# updated,15/03/24\nb,";
  for (const char* board : {"123/456/708", "1 2 3/4 5 6/7 0 8"})
    EXPECT_THAT(summarize_entries(rows + board), ElementsAre("b")) << board;
  for (const char* board : {"123/456/708", "12/34/05"}) {
    EXPECT_THAT(summarize_entries(rows + board, {.format = PuzzleFormat::kCarCsv}),
                ElementsAre("b"));
  }
  EXPECT_THAT(summarize_entries("# exported,15/03/24\nname,board\nb,12/34/05"), ElementsAre("b"));
}

TEST(AmbiguousCsvTest, SkipsNoDateWithLargerPieces) {
  EXPECT_THAT(summarize_entries("Pack,11/02/03\nname,board\nb,12/34/50"), ElementsAre("b"));
  EXPECT_THAT(summarize_entries("11/02/03,a\nboard,name\n11/20/30,b"),
              ElementsAre(HasSubstr("above the header"), "b"));
  EXPECT_THAT(summarize_entries("name,board\n# 1,10/10/22\nb,11/20/30"),
              ElementsAre(HasSubstr("a comment with a date"), "b"));
  EXPECT_THAT(summarize_entries("name,board,note\na,12/34/50,\"open\nb,11/02/03,\nc,11/03/02,5\""),
              ElementsAre(HasSubstr("a quote merges")));
}

TEST(AmbiguousGridTest, ReadsAGridThatIsAlignedWithTabs) {
  const Puzzle expected = parse_puzzle("AA.\nB..");
  for (const char* text : {"start = \"\"\"A\tA\t.\n\t\tB\t.\t.\"\"\"", "A\t\tA\t\t.\nB\t\t.\t\t.",
                           R"({"start": ["A\tA\t\t.", "B\t\t.\t."]})"}) {
    EXPECT_EQ(parse_puzzle(text), expected) << text;
  }
  EXPECT_EQ(parse_puzzle("a\t\tb\t\t.\nlonglabel\t.\t\t.").column_count, 3);
  const std::string ambiguous_text = "A\tA\t\t.\nB\t\t.\t.";
  EXPECT_THAT(parse_error(ambiguous_text), HasSubstr("--format grid"));
  EXPECT_EQ(parse_puzzle(ambiguous_text, {.format = PuzzleFormat::kGrid}), expected);
}

TEST(AmbiguousGridTest, RejectsABlankRowOrLastColumnOfTabs) {
  for (const char* text : {"B\tB\t.\t.\nX\tX\t.\tC\t>\n.\t.\t.\tC\r\n\t\t\t\r\n.\tD\tD\t.",
                           "B\tB\t.\t\nX\tX\tC\t\t>\n.\t.\tC\t\n.\t.\t.\t"}) {
    EXPECT_THAT(parse_error(text), HasSubstr("can be a blank cell")) << text;
    EXPECT_EQ(parse_puzzle(text, {.format = PuzzleFormat::kGrid}).row_count, 4) << text;
  }
  for (const char* text : {"B\tB\tC\n\t\t\nX\tX\tC\t>\n.\t.\t.", "B\tB\t.\n\nX\tX\t.\t>\n.\t.\t."})
    EXPECT_EQ(parse_puzzle(text).row_count, 3) << text;
}

TEST(AmbiguousGridTest, TakesNoExtraTabAfterTheLongestLabelForAlignment) {
  EXPECT_THAT(parse_error("blue\tblue\t\tred\nA\t.\tB\t"), HasSubstr("an extra tab"));
}

TEST(JsonPackTest, QuotesTheOriginalTextOfASyntaxError) {
  for (const std::string escape : {R"(\udz)", R"(\ud55c\q)", R"(\ud83d\ude00\q)", R"(\\ud800\q)"})
    EXPECT_THAT(parse_error(R"([{"name": ")" + escape + R"("}])"), HasSubstr(escape));
}

TEST(AmbiguousGridTest, DoesNotReadTheTitleBoardAsARow) {
  for (const std::string title : {"board\n", "Board\n", "BOARD\n", "board\n\n", "Card 7\nboard\n"})
    EXPECT_NE(parse_error(title + "TTLef\nTTLLg\nhii.."), "") << title;
  EXPECT_THAT(parse_error("Board\nBBLef\nBBLLg\nhii.."), HasSubstr("can be the title"));
  EXPECT_EQ(parse_error("board\nTTLef\nTTLLg\nhii..", {.format = PuzzleFormat::kGrid}), "");
}

TEST(AmbiguousCsvTest, ReadsDatesInAMultilineNote) {
  for (const std::string rows :
       {"name,board,note\na,%,\"Tests\nAnn, 01/02/24, ok\nBob, 14/03/26, hard\"",
        "board,name,note\n%,a,\"Tested on\n01/02/24\"",
        "board,name,note\n%,a,\"Tested\n01/02/24, Bob, fine\""}) {
    EXPECT_EQ(parse_error(boost::replace_all_copy(rows, "%", kLotLine)), "") << rows;
  }
}

TEST(AmbiguousCsvTest, IgnoresDatesAndNumberListsInTitlesAndComments) {
  for (const char* value : {"14/03/25", "03/14/25", "01/02/24", "20/40/60", "00/00/00"}) {
    EXPECT_THAT(summarize_entries(fmt::format(
                    "Pack,{0}\nname,board\n# updated,{0}\n# 2024,{0}\na,{1}", value, kLotLine)),
                ElementsAre("a"))
        << value;
  }
}

TEST(AmbiguousCsvTest, RejectsARowInsideQuotesOfTheHeader) {
  for (const std::string rows :
       {"name,board,\"notes\nb, %, 5\"\nd,%,", "\"My pack\na,%\nname\",board\nb,%",
        "car,orientation,col,row,length,\"note\nB,V,4,2,2,5\"\nX,H,1,3,2,"}) {
    const std::string text = boost::replace_all_copy(rows, "%", kLotLine);
    EXPECT_THAT(parse_error(text, {}, "lot-6x6.csv"), HasSubstr("into the header")) << rows;
    EXPECT_EQ(parse_error(text, {.format = PuzzleFormat::kCarCsv}, "lot-6x6.csv"), "") << rows;
  }
}

TEST(AmbiguousCsvTest, AcceptsAColumnNameWhoseSecondLineCanBeABoard) {
  EXPECT_THAT(summarize_entries(fmt::format("name,board,\"Date\nDD.MM.YYYY\"\na,{},", kLotLine)),
              ElementsAre("a"));
}

TEST(AmbiguousCsvTest, MatchesAColumnNameWithALineBreak) {
  const std::string text = fmt::format("\"Optimal\r\nmoves\",board\n3,{}", kLotLine);
  EXPECT_EQ(get_figure_value(parse_puzzle_entries(text, "pack.csv", {}).at(0).stated_moves), 3);
}

TEST(InvisibleCharacterTest, RejectsAGridCellWithOnlyANoBreakSpace) {
  for (const char* space : {"\u00A0", "\xA0", "\u3000"}) {
    for (const std::string rows : {"A\tA\t%\tB\nC\t%\t.\tB", "%\tA\t.\nB\tC\t%"})
      EXPECT_NE(parse_error(boost::replace_all_copy(rows, "%", space)), "") << rows;
    EXPECT_EQ(parse_error(fmt::format("board\tmetric\n{}\t{}", kLotLine, space)), "");
  }
}

TEST(AmbiguousJimSlideTest, TakesNoCommentForACsvHeader) {
  EXPECT_THAT(parse_error("xsize: 3 ; board\nysize: 2\npiece: 1 (0,0)\nput: 1 (0,0)"), IsEmpty());
}

TEST(JsonPackTest, ReadsIndentedLinesButNotTheLinesOfOneObject) {
  EXPECT_THAT(summarize_entries("  {\"start\": \"A.\"}\n  {\"start\": \"A..\"}", {}, "pack.jsonl"),
              ElementsAre("pack:1", "pack:2"));
  EXPECT_THAT(
      summarize_entries("{\"start\": \"A.\", \"allowed\":\n{\"A\": \"++\"}\n}", {}, "one.json"),
      ElementsAre("one"));
}

TEST(JsonPackTest, TakesNoLongNameForABoard) {
  const std::string name = "spring-2027-courtyard-with-two-gates";
  EXPECT_THAT(
      summarize_entries("[\n{\"start\": \"A.\",\n\"name\": \"" + name + "\"}\n]", {}, "pack"),
      ElementsAre(name));
}

TEST(JsonPackTest, ReportsAnUnpairedSurrogateForItsElementOnly) {
  EXPECT_THAT(
      summarize_entries(R"([{"start": "A.", "name": "\ud83d\uDE00 \\ud800"},
                                    {"start": "A.", "name": "\ud800"}, {"\uDC00": 1},
                                    {"start": "A."}])",
                        {}, "pack.json"),
      ElementsAre("\U0001F600 \\ud800", HasSubstr("surrogate"), HasSubstr("surrogate"), "pack[4]"));
}

TEST(JsonPackTest, ReportsADuplicateKeyForItsElementOnly) {
  EXPECT_THAT(
      summarize_entries(R"([{"start": "A."}, {"start": "A.", "start": "B."}])", {}, "pack.json"),
      ElementsAre("pack[1]", HasSubstr("duplicate key")));
}

}  // namespace
}  // namespace neroli
