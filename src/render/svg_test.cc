#include "render/svg.h"

#include <gmock/gmock.h>

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "base/errors.h"
#include "puzzle/formats/native_format.h"

namespace neroli {
namespace {

using boost::property_tree::ptree;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::Not;

Puzzle make_puzzle() {
  return parse_toml_puzzle(R"(
    name = "Corner"
    start = "AB\n.."
    goal = "..\n.A")")
      .puzzle;
}

void collect_text_elements(const ptree& element, std::vector<ptree>& text_elements) {
  for (const auto& [tag, child] : element) {
    if (tag == "text") text_elements.push_back(child);
    collect_text_elements(child, text_elements);
  }
}

// Throws if `svg` is not well-formed.
std::vector<ptree> parse_text_elements(const std::string& svg) {
  std::istringstream stream(svg);
  ptree document;
  read_xml(stream, document);
  std::vector<ptree> text_elements;
  collect_text_elements(document, text_elements);
  return text_elements;
}

std::vector<std::string> list_texts(const std::string& svg) {
  std::vector<std::string> texts;
  for (const ptree& element : parse_text_elements(svg)) texts.push_back(element.data());
  return texts;
}

// Returns "x,y" of `label` in each panel.
std::vector<std::string> list_label_coordinates(const std::string& svg, std::string_view label) {
  std::vector<std::string> coordinates;
  for (const ptree& element : parse_text_elements(svg)) {
    if (element.data() != label) continue;
    coordinates.push_back(element.get<std::string>("<xmlattr>.x") + "," +
                          element.get<std::string>("<xmlattr>.y"));
  }
  return coordinates;
}

TEST(StartSvgTest, DrawsStartAndGoal) {
  const std::string svg = render_start_svg(make_puzzle());
  EXPECT_THAT(list_texts(svg), IsSupersetOf({"Corner", "Start", "Goal"}));
  EXPECT_THAT(list_label_coordinates(svg, "A"), ElementsAre("20,27", "60,67"));
  EXPECT_THAT(list_label_coordinates(svg, "B"), ElementsAre("60,27"));
}

TEST(StartSvgTest, DrawsThinWallsAndStops) {
  const std::string svg =
      render_start_svg(parse_toml_puzzle("start = ['A..', '..B']\nthin_walls = ['.D.', 'R..']\n"
                                         "stops.A = ['+.+', '...']")
                           .puzzle);
  EXPECT_THAT(list_texts(svg), IsSupersetOf({"Start", "Stops of A"}));
  EXPECT_THAT(svg, HasSubstr(R"(d="M80 40 40 40M40 40 40 80")")) << "the two walls";
  EXPECT_THAT(svg, HasSubstr(R"(d="M19 19 21 19 21 21 19 21zM99 19 101 19 101 21 99 21z")"))
      << "the two stops";
}

TEST(SolutionSvgTest, OutlinesAGroupAndStartsItsArrowAtTheFront) {
  const Puzzle puzzle = parse_toml_puzzle("start = 'AB.'\nmetric = 'push'").puzzle;
  const std::string svg = render_solution_svg(puzzle, {{"A", "R", {"B"}}});
  EXPECT_THAT(list_texts(svg), Contains("1. A+B:R1"));
  EXPECT_THAT(svg, HasSubstr("M0 40 0 0M0 0 40 0M40 40 0 40M80 0 80 40M40 0 80 0M80 40 40 40"));
  EXPECT_THAT(svg, HasSubstr(R"(d="M73 20 100 20")"));
}

TEST(StartSvgTest, DrawsEveryAlternativeGoal) {
  const std::string svg =
      render_start_svg(parse_toml_puzzle("start = '.A.'\ngoal = ['A..', '..A']").puzzle);
  EXPECT_THAT(list_texts(svg), IsSupersetOf({"Goal 1 of 2", "Goal 2 of 2"}));
  EXPECT_THAT(list_label_coordinates(svg, "A"), ElementsAre("60,27", "20,27", "100,27"));
}

TEST(StartSvgTest, SharesNoNamesWithOtherInlinedDocuments) {
  const std::string svg = render_start_svg(parse_toml_puzzle("start = 'A-#'\ngoal = '.A.'").puzzle);
  for (const char* markup : {" id=", "href=", "url(", "<style"}) {
    EXPECT_THAT(svg, Not(HasSubstr(markup)));
  }
}

TEST(StartSvgTest, OmitsAbsentGoal) {
  const Puzzle puzzle = parse_toml_puzzle(R"(start = "A.")").puzzle;
  EXPECT_THAT(list_texts(render_start_svg(puzzle)), Not(Contains("Goal")));
}

TEST(StartSvgTest, MarksAxisOfRestrictedPiece) {
  const Puzzle puzzle = parse_toml_puzzle("start = 'A.'\nvertical = ['A']").puzzle;
  const std::string upward_arrowhead = "M20 4 23.2 8 16.8 8z";
  EXPECT_THAT(render_start_svg(puzzle), HasSubstr(upward_arrowhead));
  EXPECT_THAT(render_start_svg(make_puzzle()), Not(HasSubstr(upward_arrowhead)));
}

TEST(StartSvgTest, EscapesName) {
  Puzzle puzzle = make_puzzle();
  puzzle.name = "</text><script>&amp;{}\x1b\uFFFE\uFFFF";
  const std::string svg = render_start_svg(puzzle);
  EXPECT_THAT(list_texts(svg), Contains("</text><script>&amp;{}   "));
  EXPECT_THAT(svg, Not(HasSubstr("<script")));
}

TEST(SolutionSvgTest, DrawsOnePanelPerMove) {
  const std::string svg = render_solution_svg(make_puzzle(), {{"A", "D"}, {"B", "L"}, {"A", "RU"}});
  EXPECT_THAT(list_texts(svg), IsSupersetOf({"1. AD1", "2. BL1", "3. AR1U1", "Solved"}));
  EXPECT_THAT(svg, HasSubstr(R"(d="M33 60 60 60 60 20")")) << "the arrow of move 3";
  EXPECT_THAT(list_label_coordinates(svg, "A"), ElementsAre("20,27", "20,67", "20,67", "60,27"));
  EXPECT_THAT(list_label_coordinates(svg, "B"), ElementsAre("60,27", "60,27", "20,27", "20,27"));
}

TEST(SolutionSvgTest, DrawsOnlyStartForEmptySolution) {
  EXPECT_THAT(list_label_coordinates(render_solution_svg(make_puzzle(), {}), "A"),
              ElementsAre("20,27"));
}

TEST(SolutionSvgTest, RejectsIllegalMove) {
  EXPECT_THROW((void)render_solution_svg(make_puzzle(), {{"A", "R"}}), InputError);
}

TEST(HistogramSvgTest, ScalesBarsAndMarksOptimalDepth) {
  PuzzleResult result;
  result.depth_histogram = {10'000'000'000, 40'000'000'000};
  result.reachable_positions = 50'000'000'000;
  result.optimal_moves = 1;
  const std::string svg = render_histogram_svg(make_puzzle(), result);
  EXPECT_THAT(list_texts(svg), IsSupersetOf({"40,000,000,000", "optimal: 1"}));
  EXPECT_THAT(svg, HasSubstr(" 260 "));
  EXPECT_THAT(svg, HasSubstr(" 20 601.25 20 "));
}

TEST(HistogramSvgTest, RejectsEmptyHistogram) {
  EXPECT_THROW((void)render_histogram_svg(make_puzzle(), {}), InputError);
}

}  // namespace
}  // namespace neroli
