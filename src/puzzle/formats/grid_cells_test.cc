#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string replace_all(std::string_view text, std::string_view symbol, const char* replacement) {
  return fmt::to_string(fmt::join(split_fields(text, symbol), replacement));
}

TEST(GridCellsTest, ReadsCompleteTilesWithAnySeparatorAndEmptySymbol) {
  for (const std::string pattern : {"4 1 3\n7 2 5\n8 ? 6", "1 2 3 4\n5 6 7 8\n9 10 ? 11"}) {
    const Puzzle expected = parse_puzzle(replace_all(pattern, "?", "."));
    for (const char* separator : {" ", "-", " - ", ",", ", ", ";", "|", ":", "\t"}) {
      for (const char* symbol : {"_", "0", ".", "x"}) {
        const std::string rows = replace_all(replace_all(pattern, " ", separator), "?", symbol);
        for (const std::string& text :
             {rows, "Card 7\n" + rows + "\nSeven moves.", replace_all(rows, "\n", "/")})
          EXPECT_EQ(parse_puzzle(text), expected) << text;
      }
    }
  }
  const Puzzle expected = parse_puzzle("413\n725\n8.6");
  for (const char* text :
       {"4 1 3\n7 2 5\n8 -1 6", "413\n725\n8*6", "3\n4-1-3\n7-2-5\n8-_-6", "4.1.3\n7.2.5\n8.0.6",
        "board\n4-1-3/7-2-5/8-_-6", "|4|1|3|\n|7|2|5|\n|8|0|6|"}) {
    EXPECT_EQ(parse_puzzle(text), expected) << text;
  }
}

TEST(GridCellsTest, RequiresTheFormatIfHyphensCanBeCellsOrSeparators) {
  for (const char* text : {"A-B-C\nD-E-F\nG-_-H", "4-1-3\n7-2-5\n8---6", "4-1-3\n7-2-5\n9-_-6"}) {
    EXPECT_THAT(parse_diagnostic(text).candidates, ElementsAre("grid")) << text;
    EXPECT_EQ(parse_puzzle(text, {.format = PuzzleFormat::kGrid}).column_count, 5) << text;
  }
  EXPECT_EQ(parse_puzzle("A-B\nC-D"), parse_puzzle("A.B\nC.D"));
}

TEST(GridCellsTest, ReadsAGridThatASpreadsheetSavedAsCsv) {
  const Puzzle expected = make_lot("..B\nAAB\n...", "A");
  for (const char* text : {".,.,B\nA,A,B\n.,.,.", ".\t.\tB\nA\tA\tB\n.\t.\t.",
                           "Card 7;;\r\n.;.;B\r\nA;A;B\r\n.;.;.\r\n", ".,.,B,\nA,A,B,>\n.,.,.,",
                           "3,3,\n.,.,\"B\"\nA,A,B\n.,.,.\n,,\n"}) {
    EXPECT_EQ(parse_puzzle(text, {}, "lot.csv"), expected) << text;
  }
  EXPECT_THAT(parse_error("A,A,,B\nC,,D,B", {}, "lot.csv"), HasSubstr("line 1: a field is blank"));
}

TEST(GridCellsTest, ReadsABlankFieldAsTheEmptyTile) {
  for (const std::string pattern :
       {"4,?,2\n5,1,3\n7,8,6", "?,4,2\n5,1,3\n7,8,6", "4,2,?\n5,1,3\n7,8,6", "4,2,6\n5,1,3\n7,8,?",
        "2,?,3\n5,1,4\n7,8,6", "Easy,,\n1,2\n3,?\n4,5", "1,2,3,4,\n5,6,7,8,\n9,10,11,?,"}) {
    const Puzzle expected = parse_puzzle(boost::replace_all_copy(pattern, "?", "0"));
    for (const char* separator : {",", ";", "\t", ", "}) {
      for (const char* blank : {"", "\"\""}) {
        const std::string text =
            boost::replace_all_copy(boost::replace_all_copy(pattern, ",", separator), "?", blank);
        EXPECT_EQ(parse_puzzle(text + "\r\n", {}, "tiles.csv"), expected) << text;
      }
    }
  }
  EXPECT_NE(parse_error("4\t2\t6\n5\t1\t3\n7\t8\n"), "") << "any of its cells can be missing";
}

TEST(GridCellsTest, NamesTheCauseForTablesOfOtherForms) {
  EXPECT_THAT(parse_error("+---+---+\n| 3 | 1 |\n+---+---+\n| 0 | 2 |\n+---+---+"),
              HasSubstr("line 3: a frame cannot have a rule between two rows"));
  EXPECT_THAT(parse_error("1   1 2 3 4 0 6 7 5 8\n2   1 2 3 4 0 5 7 8 6"),
              HasSubstr("each line can be a whole board"));
}

}  // namespace
}  // namespace neroli
