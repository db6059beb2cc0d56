#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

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
           {"A,H,0,1,2", "line 3: car A begins off the board"},
           {"A,H,1", R"(line 3: row is "")"},
           {"A,D,1,1,2", R"(line 3: orientation is "D")"},
           {"A,H,6,1,2", R"(line 3: "A" extends off)"},
           {"A,V,2,2,2", R"(row 3, column 2: line 3: "A" overlaps "X")"},
           {"X,H,1,1,2", "line 3: car X is listed more"},
           {"#,H,1,1,2", R"(line 3: car is "#")"}}) {
    EXPECT_THAT(parse_error(prefix + row, {}, "lot-6x6.csv"), HasSubstr(expected));
  }
}

TEST(CarListTest, ReadsOneSeparatorQuotedFieldsAndOtherCoordinates) {
  for (const char* text :
       {"car;orientation;weight;row;col;length\nB;V;2;2;4;2\nX;H;1,2;3,0;1E+00;2",
        "car,orientation,note,col,row,length\nB,V,a;b\tc,4,2,2,\nX,H,,1,3,2,",
        "car,orientation,col,row,length,note\nB,V,4,2,2,\nX,H,1,3,2,\"\"\"red\"\"\n\nC, H\"",
        "car,orientation,col,row,length\nB,V,3,1,2\nX,H,0,2,2",
        "car, orientation, \"x,y\", length\nB, V, \"4,4\", 2\nX, H, \"1,4\", 2",
        "id,direction,x,y,size\nB,vertical,3,1,2\nX,horizontal,0,2,2"}) {
    EXPECT_EQ(parse_puzzle(text, {.board_size = 6}), make_two_car_lot('X')) << text;
  }
  for (const char* text : {"id,direction,x,y,size\nB,vertical,4,2,2\nX,horizontal,1,3,2",
                           "id,direction,x,y,size\nB,vertical,3,3,2\nX,horizontal,0,3,2"}) {
    EXPECT_EQ(parse_puzzle(text, {.format = PuzzleFormat::kCarCsv, .board_size = 6}),
              make_two_car_lot('X'))
        << text;
  }
}

TEST(CarListTest, RejectsRowsThatASeparatorOrAQuoteShifts) {
  const std::string header = "car,orientation,weight,row,col,length,note\n";
  EXPECT_THAT(parse_error(header + "B,V,2,2,4,2,\nX,H,1,2,3,1,2,", {.board_size = 6}),
              HasSubstr("line 3: the row has 8 fields"));
  EXPECT_THAT(parse_error(header + "X,H,1,3,1,2,\"red\nB,V,2,2,4,2,", {.board_size = 6}),
              HasSubstr("line 2: a CSV field has an unmatched quote"));
}

TEST(CarListTest, RejectsUnsupportedHeaders) {
  const std::string header = "car;orientation;col;row;length";
  EXPECT_THAT(parse_error(header + ";exit\nX;H;4;3;2;left", {.board_size = 6}),
              HasSubstr("an exit or goal column"));
  EXPECT_THAT(parse_error(header + std::string(100'000, ';')), HasSubstr("more than 127 columns"));
}

TEST(CarListTest, RequiresAnOptionIfTheTargetIsOutsideTheExitRow) {
  const std::string header = "car,orientation,col,row,length,is_target\n";
  EXPECT_THAT(parse_diagnostic(header + "X,H,2,1,2\nR,H,1,2,2", {.board_size = 3}).candidates,
              ElementsAre("R", "X"));
  EXPECT_EQ(parse_puzzle(header + "X,H,2,1,2,no\nR,H,1,2,2,yes", {.board_size = 3}),
            make_lot(".XX\nRR.\n...", "R"));
  const std::string xy_list = "car,orientation,x,y,length\nX,H,1,1,2";
  EXPECT_THAT(parse_error(xy_list, {.board_size = 3}), HasSubstr("count from 0"));
  EXPECT_EQ(parse_puzzle(xy_list, {.format = PuzzleFormat::kCarCsv, .board_size = 3}),
            make_lot("XX.\n...\n...", "X"));
  EXPECT_EQ(parse_puzzle(header + "X,H,1,1,2", {.board_size = 3}), make_lot("XX.\n...\n...", "X"));
}

TEST(CarLinesTest, ReadsALotWhoseFirstVehicleIsTheTarget) {
  for (const char* text : {"Lot-1\n6\n0 2 h 2\n3 1 v 2\n.\n", "6\n1 3 H 2\n4 2 V 2\n6 6 v 1"}) {
    EXPECT_EQ(parse_puzzle(text).goals, make_two_car_lot('X', 'A').goals) << text;
  }
  EXPECT_EQ(parse_puzzle("0 2 h 2\n3 1 v 2", {.board_size = 6}), make_two_car_lot('X', 'A'));
  EXPECT_EQ(parse_diagnostic("0 2 h 2\n3 1 v 2").option, "board_size");
  EXPECT_THAT(parse_error("6\n1 3 h 2\n4 2 v 2"), HasSubstr("count from 1"));
  EXPECT_THAT(parse_error("6\n2 0 h 2\n1 3 v 2"), HasSubstr("x is the row"));
}

constexpr const char* kLabeledLot = "..a.bb\n..a..c\nxxa..c\n......\n.ddd..\n......";

TEST(CarLinesTest, ReadsLabeledVehiclesWithoutAHeader) {
  const std::string cars = "a,2,0,v,3\nb,4,0,h,2\nc,5,1,v,2\nd,1,4,h,3\nx,0,2,h,2\n";
  for (const char* heading :
       {"6\n", "6,,,,\n", "6,6\n", "6x6\n", "+6\n", "6\n# Exported: 2027-01-08\n",
        "Card 7,,,,\n6\n", "Spring pack\nCard 7\n6\n"}) {
    for (const char separator : {',', ';', '\t', ' '}) {
      std::string text = heading + cars + ",,,,\n";
      std::ranges::replace(text, ',', separator);
      EXPECT_EQ(parse_puzzle(text, {}, "lot.csv"), make_lot(kLabeledLot, "x")) << text;
    }
  }
  EXPECT_EQ(parse_puzzle(cars, {}, "lot-6x6.csv"), make_lot(kLabeledLot, "x"));
  EXPECT_EQ(parse_puzzle(cars, {.format = PuzzleFormat::kCarCsv, .board_size = 6}),
            make_lot(kLabeledLot, "x"));
  EXPECT_THAT(parse_error("6\ne,0,NaN,h,2\n" + cars, {}, "lot.csv"), HasSubstr("line 2: y is"));
  EXPECT_EQ(parse_diagnostic(cars, {}, "lot.csv").option, "board_size");
}

TEST(CarLinesTest, FindsTheOnlyValidMeaningOfTheNumbers) {
  for (const char* cars : {"a,V,3,1,3\nb,H,5,1,2\nc,V,6,2,2\nd,H,2,5,3\nx,H,1,3,2",
                           "a,V,2,0,3\nb,H,4,0,2\nc,V,5,1,2\nd,H,1,4,3\nx,H,0,2,2",
                           "a,0,2,v,3\nb,0,4,h,2\nc,1,5,v,2\nd,4,1,h,3\nx,2,0,h,2",
                           "a,3,1,3,v\nb,5,1,2,h\nc,6,2,2,v\nd,2,5,3,h\nx,1,3,2,h",
                           "a,3,v,2,0\nb,2,h,4,0\nc,2,v,5,1\nd,3,h,1,4\nx,2,h,0,2"}) {
    EXPECT_EQ(parse_puzzle(cars, {.board_size = 6}), make_lot(kLabeledLot, "x")) << cars;
  }
}

TEST(CarLinesTest, NamesTheOptionThatSettlesALabeledList) {
  const std::string transposable = "6\nX,2,2,h,2\nB,4,1,v,2";
  EXPECT_THAT(parse_diagnostic(transposable).candidates, ElementsAre("car-lines"));
  EXPECT_EQ(parse_puzzle(transposable, {.format = PuzzleFormat::kCarLines}),
            make_lot("......\n....B.\n..XXB.\n......\n......\n......", "X"));
  EXPECT_THAT(parse_diagnostic("6\nB,3,1,v,2\nr,0,2,h,2").candidates, ElementsAre("r"));
  EXPECT_EQ(parse_puzzle("6\nB,3,1,v,2\nr,0,2,h,2", {.target = "r"}), make_two_car_lot('r'));
  EXPECT_THAT(parse_error("car,dir,row,col,len\nX,H,3,1,2", {}, "lot-6x6.csv"),
              HasSubstr("lacks the column orientation"));
}

TEST(CarLinesTest, ReportsBadLotsAndKeepsTheOthers) {
  const std::vector<PuzzleEntry> entries = parse_puzzle_entries(
      "One\n6\n0 2 h 2\n.\nTwo\n6\n0 2 h\n.\n3\n6\n1 2 h 2\nFour\n5\n0 2 h 2", "pack.txt");
  ASSERT_EQ(entries.size(), 4);
  EXPECT_THAT(entries[1].error.value().message, HasSubstr("line 7: expected X Y"));
  EXPECT_EQ(entries[2].parsed.value().puzzle.name, "3");
  EXPECT_EQ(entries[3].parsed.value().puzzle.row_count, 5);
}

}  // namespace
}  // namespace neroli
