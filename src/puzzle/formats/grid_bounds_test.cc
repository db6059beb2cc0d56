// Which lines of a bare grid are rows, and which are a title, a size or a note.

#include <fmt/format.h>

#include <random>

#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kTray = ".bb.\n.bb.\ncc.d";
constexpr const char* kUpperCaseTray = "BCCD\nBCCD\nEF.G";
constexpr const char* kSquareLot = "......\n...B..\nAA.B..\n......\n......\n......";
const ReadOptions kLiteral{.format = PuzzleFormat::kGrid};

int count_lines(const std::string& text) { return static_cast<int>(split_lines(text).size()); }

// Expects that the error names `line_number` and --format grid, with which each line is a row.
void expect_ambiguous_row(const std::string& text, int line_number) {
  SCOPED_TRACE(text);
  const Diagnostic error = parse_diagnostic(text);
  EXPECT_THAT(error.message, HasSubstr(fmt::format("line {}: ", line_number)));
  EXPECT_THAT(error.message, HasSubstr("--format grid"));
  EXPECT_EQ(error.option, "format");
  EXPECT_THAT(error.candidates, ElementsAre("grid"));
  EXPECT_EQ(parse_puzzle(text, kLiteral).row_count, count_lines(text));
}

TEST(GridBoundsTest, RequiresTheFormatForAnOuterLineOfOnlyLabels) {
  for (const char* rows : {kTray, kUpperCaseTray}) {
    for (const char* word : {"tiny", "WARM", "Easy", "hard", "2027", "LV01", "wxyz", "Book"}) {
      expect_ambiguous_row(fmt::format("{}\n{}", word, rows), 1);
      expect_ambiguous_row(fmt::format("{}\n\n{}", word, rows), 1);
      expect_ambiguous_row(fmt::format("{}\n{}", rows, word), 4);
      expect_ambiguous_row(fmt::format("{}\n\n{}", rows, word), 5);
    }
  }
  expect_ambiguous_row("hard\nbaac\nbaac\ne..f", 1);
  expect_ambiguous_row("Level one easy\nA A B\nC . .\nD . .", 1);
  expect_ambiguous_row("F U N\nA A B\nC . .", 1);
  expect_ambiguous_row("1 2 3\nA A B\nC . .", 1);
  expect_ambiguous_row(std::string("Puzzle\n") + kSquareLot, 1);
  expect_ambiguous_row("fun\n123\n456\n780", 1);
  expect_ambiguous_row("Book", 1);
}

TEST(GridBoundsTest, RequiresTheFormatForAWordAmongSymbols) {
  for (const char* word : {"Lv-1", "No.1", "End.", "end.", "FIN.", "#123", "V1.0"})
    expect_ambiguous_row(fmt::format("{}\n{}", word, kUpperCaseTray), 1);
  expect_ambiguous_row(std::string("LOT-01\n") + kSquareLot, 1);
  expect_ambiguous_row("# Easy start\n1 2 3\n4 . 6\n7 5 8", 1);
  expect_ambiguous_row("good\nAooB\nACCB", 1);
}

TEST(GridBoundsTest, ReadsAnOuterLineThatContinuesItsNeighborOrHasASymbol) {
  for (const char* text : {"abbc\nabbc\nd..e", "d..e\nabfc\naghc", "AB12\nAB..\nC..D", "AooB\nCooD",
                           "#abc#\n#AA.#\n#AA.#", "# top #\nA A .\nA A .", "A B C\nD E .", "AB.",
                           "ABCD\nABCD\nIooJ", "AAI.\n.H.E\nDDF."}) {
    EXPECT_EQ(parse_puzzle(text).row_count, count_lines(text)) << text;
  }
}

TEST(GridBoundsTest, ReadsAnOuterLineIfTheRowCountIsFixed) {
  const Puzzle expected = parse_puzzle(std::string("tiny\n") + kTray, kLiteral);
  for (const char* heading :
       {"4 4", "4", "4x4", "4 × 4", "4X4", "4\n4", "4 4\n7", "Card 7\n4 4", "4 4\nCard 7"}) {
    EXPECT_EQ(parse_puzzle(fmt::format("{}\ntiny\n{}", heading, kTray)), expected) << heading;
  }
  EXPECT_EQ(parse_puzzle("+----+\n|tiny|\n|.bb.|\n|.bb.|\n|cc.d|\n+----+"), expected);
  for (const char* text :
       {"BBFF\nXXC.\n..C.\nDDEE", "123\n405\n678", "dboa\ncefg\nhij.\nklmn", "ooo\nAAB\nooB"}) {
    EXPECT_EQ(parse_puzzle(text).row_count, count_lines(text)) << text;
  }
}

TEST(GridBoundsTest, TakesATitleForNoProofThatAWordBelowTheRowsIsARow) {
  EXPECT_EQ(parse_puzzle(std::string("Card 7\n") + kTray + "\nefgh").row_count, 4);
  EXPECT_THAT(parse_error(std::string("Card 7\n") + kTray + "\nfast"),
              HasSubstr("line 5: \"fast\" can be"));
  EXPECT_THAT(parse_error(std::string("Card 7\nEasy\n") + kUpperCaseTray),
              HasSubstr("line 2: \"Easy\" can be"));
}

TEST(GridBoundsTest, ReadsALineBelowATitleAsARowOnlyIfItsLabelsBelongToTheGrid) {
  for (const char* title : {"Card 7", "Card 7\n======"}) {
    for (const auto& [line, rows] : {std::pair("tiny", kTray),
                                     {"2027", kTray},
                                     {"WARM", kUpperCaseTray},
                                     {"STAR", kUpperCaseTray}}) {
      const std::string text = fmt::format("{}\n{}\n{}", title, line, rows);
      EXPECT_THAT(parse_error(text), HasSubstr(fmt::format("\"{}\" can be the title", line)));
      EXPECT_EQ(parse_puzzle(text, kLiteral).row_count, 4) << text;
    }
    for (const char* row : {"aefg", "aaef", "eagf", "xxyy"})
      EXPECT_EQ(parse_puzzle(fmt::format("{}\n{}\n{}", title, row, kTray)).row_count, 4) << row;
  }
  EXPECT_THAT(parse_error(fmt::format("Card 7\n{}\n2027", kTray)),
              HasSubstr("\"2027\" can be the caption"));
}

TEST(GridBoundsTest, OmitsAWordThatASizeAFrameOrAMarkerExcludes) {
  for (const char* pattern : {"3 4\n{}\nfast", "tiny\n3 4\n{}", "3 4\ntiny\n{}", "4x3\n{}\n\nfast",
                              "tiny\n|.bb.|\n|.bb.|\n|cc.d|\nfast"}) {
    const std::string text = fmt::format(fmt::runtime(pattern), kTray);
    EXPECT_EQ(parse_puzzle(text), parse_puzzle(kTray)) << text;
  }
  EXPECT_NE(parse_error(std::string("4 4\ntiny\n") + kTray + "\nfast"), "")
      << "either word can be the row";
  const std::string lot = "CC-B--\n---B--\nXX-B-->\n------\n------";
  EXPECT_EQ(parse_puzzle("Level1\n" + lot + "\nEXPERT"), parse_puzzle(lot));
  const std::string framed = "######\n#.B..#\n#.B..#\n#XX...\n######";
  EXPECT_EQ(parse_puzzle("EXPERT\n" + framed), parse_puzzle(framed));
}

TEST(GridBoundsTest, IgnoresTextAboveAndBelowTheRows) {
  for (const std::string& rows : std::vector<std::string>{
           kTray, kUpperCaseTray, kSquareLot, std::string("6 6\n") + kSquareLot, "1 2\n3 4\n. 5",
           "+---+\n|BB.|\n|RR.>\n|...|\n+---+"}) {
    for (const char* text :
         {"A short lot for the first lesson.", "Beginner", "BEGINNER", "# Set 1, card 2",
          "Übung für Anfänger", "第一关", "(c) 2027 by Ann\nAll rights reserved."}) {
      for (const char* pattern :
           {"{0}\n{1}", "{0}\n\n{1}", "{1}\n{0}", "{1}\n\n{0}", "{0}\n{1}\n{0}"}) {
        const std::string file = fmt::format(fmt::runtime(pattern), text, rows);
        EXPECT_EQ(parse_puzzle(file), parse_puzzle(rows)) << file;
      }
    }
  }
}

TEST(GridBoundsTest, RejectsANoteThatSetsAKey) {
  EXPECT_THAT(parse_error(std::string(kSquareLot) + "\nexit: left"),
              HasSubstr("line 7: the line can be"));
  EXPECT_THAT(parse_error("1 2\n. 3\nGoal: empty cell first"), HasSubstr("set the goal"));
  EXPECT_EQ(parse_error("1 2\n. 3\nGoal: 12 moves"), "");
}

TEST(GridBoundsTest, JoinsEachParagraphOfAPackToItsGrid) {
  std::vector<std::string> names;
  for (const PuzzleEntry& entry : parse_puzzle_entries(
           fmt::format("Card 1\n\n{0}\n\nCard 2\n\n{1}\nA note.\n\nCard 3\n{0}\n\nThe end.",
                       kSquareLot, kTray),
           "pack.txt")) {
    names.push_back(entry.error ? entry.error->message : entry.name);
  }
  EXPECT_THAT(names, ElementsAre("Card 1", "Card 2", "Card 3"));
}

TEST(GridBoundsTest, TakesNoMistypedRowForText) {
  for (const char* row : {"aabbd", "aabbdde", "Dbbaa", "abbc-", "pqqp-", "aabbde", "Abcdde"})
    EXPECT_NE(parse_error(fmt::format("{}\n---c--\nXX-c-- >\n------", row)), "") << row;
  for (const char* row : {"IJ", "I  J", "I**J", "HIJ", "I..", "I...J", "KIM", "i.j"})
    EXPECT_NE(parse_error(fmt::format("{}\n{}", kUpperCaseTray, row)), "") << row;
}

TEST(GridBoundsTest, NamesAnOuterRowThatHasAComment) {
  for (const std::string rows :
       {kTray, kUpperCaseTray, kSquareLot, "4,1,3\n7,2,5\n8,0,6", "413\n725\n8.6",
        "FACE\nBD..\nGHIJ", "1-2-3-4\n5-6-7-8\n9-10-11-0", "A A B\nC . B\nD E F",
        "taxi taxi .\n. red .\n. red van", "BB...C\n...E.C\n.AAE.C>\n...E..\n....GG\nFF....",
        "ooBoo\nAABoo\nooooo\nCCooo\nooooo"}) {
    const std::size_t first_end = rows.find('\n');
    for (const std::string comment : {"   # warm-up", "// end", "   from the blue box",
                                      " (top row)", " note", "\tEasy", ", 8 moves", "  <- Übung"}) {
      const std::string first = rows.substr(0, first_end) + comment + rows.substr(first_end);
      EXPECT_THAT(parse_error(first), HasSubstr("line 1: ")) << first;
      EXPECT_THAT(parse_error("Card 7\n" + first), HasSubstr("line 2: ")) << first;
      for (const ReadOptions& options : {ReadOptions{}, kLiteral}) {
        EXPECT_THAT(parse_error(rows + comment, options),
                    HasSubstr(fmt::format("line {}: ", count_lines(rows))))
            << rows << comment;
      }
    }
  }
}

TEST(GridBoundsTest, NamesAMistypedOrFramedRowThatHasAComment) {
  for (const char* text : {"bcd   # warm-up\nefgh\ne..i", "8,2, the top\n1,5,6\n7,.,3",
                           "|BB.| top row\n|AA.>\n|...|"}) {
    EXPECT_THAT(parse_error(text), HasSubstr("line 1: ")) << text;
  }
  EXPECT_THAT(parse_error("A.BC\nDDE.\nDDFG\nIJK note"), HasSubstr("line 4: "));
  EXPECT_THAT(parse_error("BCD top row\nE.FG\nHHI.\nHHJK"), HasSubstr("line 1: "));
}

TEST(GridBoundsTest, DropsNoRowOfALotForASpaceOrAComment) {
  for (const char* text :
       {"..B.CC\n..BDEF\nGAADEF>\nG...HI\nG...HI\nJJJ KKI",
        ".BB.CC\nDEEFFG\nDAA.HG>\nDIJ.HG\n.IJ.KK\n. ILLMM",
        "J JRRII\nHHHooQ\nBCGAAQ>\nBCGNOo\nDMMNOP\nDLLKKP",
        "Card 7\nCC.EE\nHHBBB\nXX...>\nIDDGA\nIFFGA ok",
        "Card 7\n77733 (red)\n.....\n.XX..>\n.....\n.....", "......\n.XX...>\n......\n...aaa exit",
        ".,.,.,f,f,f exit\n.,.,.,.,.,.\n.,X,X,.,.,. >\n.,.,.,.,.,."}) {
    EXPECT_THAT(parse_error(text), HasSubstr("can be a row together with text")) << text;
  }
}

TEST(GridBoundsTest, TakesNoBoardOnOneLineForANote) {
  const std::string lot = "Card 1\nBB...C\n...E.C\n.AAE.C\n...E..\n....GG\nFF....\n";
  const std::string joined_lot = "BCCDE0/B0FDEG/AAF00G/00H000/00HII0/00H000\n";
  for (const std::string& text :
       {lot + "\nCard 2\n" + joined_lot, "Card 0\n" + joined_lot + "\n" + lot})
    EXPECT_EQ(parse_puzzle_entries(text, "pack.txt").size(), 2) << text;
  EXPECT_EQ(parse_error(lot + "// board"), "");
  EXPECT_THAT(parse_error(lot + joined_lot), HasSubstr("line 8"));
}

TEST(GridBoundsTest, TakesNoFirstRowForASizeBecauseANoteFollows) {
  EXPECT_THAT(parse_error("Card 2\n2 1\n. 3\nA first lesson."), HasSubstr("ragged grid"));
}

TEST(GridBoundsTest, TakesNoRowWithAnErrorOfASpreadsheetForText) {
  for (const char* text : {"#DIV/0!,1,3\n7,2,5\n8,0,6", "4,1,3\n7,0,5\n8,#REF!,6"})
    EXPECT_THAT(parse_error(text), HasSubstr("\"#")) << text;
}

TEST(GridBoundsTest, NamesAFirstRowThatHasALabel) {
  for (const char* text :
       {"Start: 4 1 3\n7 2 5\n8 0 6", "Start: 413\n725\n806", "Start 867\n254\n301",
        "Lot 1  BB.\n       AA.\n       ...", "Row 1: cab\nff.\ndde"}) {
    EXPECT_THAT(parse_error(text), HasSubstr("can be a row together with text")) << text;
  }
}

TEST(GridBoundsTest, RequiresTheFormatIfEachRowHasACommentOrANumber) {
  for (const char* text :
       {"4 1 3 # top\n7 2 5 # middle\n8 0 6 # bottom", "4 1 3 top\n7 2 5 middle\n8 . 6 bottom",
        "1 . . B\n2 A A B\n3 . . .", "0 . . B\n1 A A B\n2 . . .", "a B B C\nb B B .\nc D . ."}) {
    EXPECT_THAT(parse_error(text), HasSubstr("row numbers or comments")) << text;
    EXPECT_EQ(parse_error(text, kLiteral), "") << text;
  }
}

TEST(GridBoundsTest, ReadsATitleWhoseFirstWordHasTheWidthOfTheGrid) {
  for (const auto& [title, rows] : {std::pair("Puzzle 7", kSquareLot),
                                    {"PUZZLE 7", kSquareLot},
                                    {"III. Expert", kSquareLot},
                                    {". is empty, # is a wall", "B C C D\nB C C D\nE F . G"},
                                    {"Card 7", kTray},
                                    {"easy (8 moves)", kTray},
                                    {"CARD  7", kUpperCaseTray},
                                    {"---- Card 7 ----", kUpperCaseTray},
                                    {"Solution: 5 8 6", "1 2 3\n4 0 6\n7 5 8"}}) {
    EXPECT_EQ(parse_puzzle(fmt::format("{}\n{}", title, rows)), parse_puzzle(rows)) << title;
  }
}

TEST(GridBoundsTest, RequiresTheFormatForAWordThatContinuesSomePieces) {
  for (const char* word : {"HARD", "YARD", "FACE", "LAND"})
    expect_ambiguous_row(fmt::format("{}\nBACD\nBG.I", word), 1);
  EXPECT_THAT(parse_error("Card 7\nHARD\nBACD\nBE.F"), HasSubstr("line 2: "));
  EXPECT_THAT(parse_error("Card 7\n3 5 2\n4 1 .\n7 8 6\nA to Z"), HasSubstr("line 5: "));
  EXPECT_EQ(parse_puzzle("BEAD\nBEAD\nC..F").row_count, 3);
}

// Returns a tray of one-cell pieces, dominoes and empty cells, with shuffled labels.
std::vector<std::string> generate_tray(std::mt19937& random, std::string labels) {
  std::ranges::shuffle(labels, random);
  std::vector<std::string> rows(3 + (random() % 2), std::string(4 + (random() % 2), '?'));
  for (std::size_t row = 0; row < rows.size(); ++row) {
    for (std::size_t column = 0; column < rows[row].size(); ++column) {
      if (rows[row][column] != '?') continue;
      const auto choice = random() % 4;
      rows[row][column] = choice == 0 ? '.' : labels.back();
      if (choice == 1 && row + 1 < rows.size()) rows[row + 1][column] = labels.back();
      labels.pop_back();
    }
  }
  return rows;
}

TEST(GridBoundsTest, NeverReadsARandomTrayWithAWordAsAnotherPuzzle) {
  std::mt19937 random(38);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 300; ++iteration) {
    const std::string rows = fmt::to_string(
        fmt::join(generate_tray(random, iteration % 2 == 0 ? "abcdefghijklmnpqrstuvw"
                                                           : "ABCDEFGHIJKLMNPQRSTUVW"),
                  "\n"));
    const Puzzle expected = resolve_puzzle({.name = "tray", .start = rows}).puzzle;
    for (const char* pattern : {"{}", "Zoom\n{}", "{}\nZOOMY", "{}\nFirst lesson"}) {
      const std::string text = fmt::format(fmt::runtime(pattern), rows);
      const PuzzleEntry entry = parse_puzzle_entries(text, "tray.txt").at(0);
      if (!entry.parsed) continue;
      Puzzle puzzle = entry.parsed->puzzle;
      puzzle.name = expected.name;
      EXPECT_EQ(puzzle, expected) << text;
      ++accepted_count;
    }
  }
  EXPECT_GT(accepted_count, 400);
}

}  // namespace
}  // namespace neroli
