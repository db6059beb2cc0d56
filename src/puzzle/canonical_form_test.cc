#include "puzzle/canonical_form.h"

#include <boost/algorithm/string/replace.hpp>

#include "puzzle/resolver.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

// Job stores contain this format: a change needs a new version.
constexpr std::string_view kVersion1Text =
    "neroli-puzzle 1\n"
    "sliding step 2 3 ...#-.\n"
    "2\n"
    "1 1 +++.++ 2 0 0 0 1 1 A 0\n"
    "0 1 +++..+ 1 0 0 1 b 2\n"
    "1\n"
    "1 0 1 4 1 0\n";

std::string serialize_definition(const PuzzleDefinition& definition) {
  return serialize_puzzle(resolve_puzzle(definition).puzzle);
}

TEST(CanonicalFormTest, MatchesVersion1) {
  const Puzzle puzzle =
      resolve_puzzle(
          {.metric = Metric::kStep, .start = "AAb\n#-.", .goals = {"_..\n.AA"}, .vertical = {"b"}})
          .puzzle;
  EXPECT_EQ(serialize_puzzle(puzzle), kVersion1Text);
  EXPECT_EQ(deserialize_puzzle(kVersion1Text), puzzle);
}

TEST(CanonicalFormTest, CompactFormHasCellMasks) {
  const std::string text = boost::replace_first_copy(
      boost::replace_first_copy(std::string(kVersion1Text), "neroli-", "neroli-compact-"),
      "1 0 1 4 1 0", "1 0 x01 x10");
  EXPECT_EQ(serialize_compact_puzzle(deserialize_puzzle(kVersion1Text)), text);
  EXPECT_EQ(serialize_puzzle(deserialize_puzzle(text)), kVersion1Text);
  for (const char* mask : {"x1", "x100", "x00", "xg0", "x14", "1 0"})
    EXPECT_THROW(deserialize_puzzle(boost::replace_last_copy(text, "x10", mask)), InputError)
        << mask;
  EXPECT_THROW(deserialize_puzzle(boost::replace_first_copy(text, "compact-", "")), InputError);
}

TEST(CanonicalFormTest, SizeEstimateExpandsOnlyTheMasks) {
  for (const int placement_count : {0, 200}) {
    Puzzle puzzle;
    puzzle.terrain.resize(1024);
    Goal goal;
    goal.placements.assign(placement_count, {.anchors = {100}});
    for (CellIndex cell = 300; cell < 1024; cell += 2) goal.empty_cells.push_back(cell);
    puzzle.goals.assign(10, goal);
    const std::size_t expected_size = serialize_puzzle(puzzle).size();
    const std::size_t size = estimate_canonical_size(serialize_compact_puzzle(puzzle));
    EXPECT_GE(size, expected_size);
    EXPECT_LE(size, expected_size * 5 / 4) << "the digits of the masks count too";
  }
}

TEST(CanonicalFormTest, CompactFormPacksVeryManyPlacements) {
  Puzzle puzzle = deserialize_puzzle(kVersion1Text);
  puzzle.goals.assign(10'000, Goal{{{1, {2}}}, {}});
  EXPECT_EQ(serialize_compact_puzzle(puzzle).find("\np"), std::string::npos);
  puzzle.goals.push_back({{{0, {0, 4}}}, {}});
  const std::string text = serialize_compact_puzzle(puzzle);
  EXPECT_EQ(deserialize_puzzle(text), puzzle);
  EXPECT_GE(estimate_canonical_size(text), serialize_puzzle(puzzle).size());
  for (const char* token : {"p", "p2@", "p2@00", "p9@0", "p2P0", "pr?0", "p2@02@0", "1 1 x40"}) {
    EXPECT_THROW(deserialize_puzzle(boost::replace_first_copy(text, "p2@0", token)), InputError)
        << token;
  }
}

TEST(CanonicalFormTest, IsEqualForEquivalentDefinitions) {
  EXPECT_EQ(serialize_definition({.name = "one", .kind = PuzzleKind::kParking, .start = "AA."}),
            serialize_definition({.name = "two",
                                  .kind = PuzzleKind::kParking,
                                  .metric = Metric::kSlide,
                                  .start = "A A .",
                                  .goals = {".AA"}}));
  EXPECT_EQ(serialize_definition({.start = "A..", .goals = {".A.", "..A", ".A."}}),
            serialize_definition({.start = "A..", .goals = {"..A", ".A."}}));
}

TEST(CanonicalFormTest, RejectsEveryTruncation) {
  for (std::size_t length = 0; length < kVersion1Text.size(); ++length) {
    EXPECT_THROW(deserialize_puzzle(kVersion1Text.substr(0, length)), InputError) << length;
  }
}

TEST(CanonicalFormTest, RejectsEachKindOfCorruption) {
  const std::vector<std::array<std::string, 3>> cases{
      {"puzzle 1", "puzzle 3", "version"},
      {"2 3", "33 3", "out of range"},
      {"2 3", "3 3", "terrain differs"},
      {"+++..+", "+++..", "mask differs"},
      {"+++..+", "++++.+", "not in canonical form"},
      {"2 0 0 0 1", "2 0 1 0 0", "shape is not ascending"},
      {"A 0", "A 2", "off the board"},
      {"b 2", "b 1", "occupied"},
      {"b 2", "b 4", "forbidden"},
      {"b 2", "A 2", "label"},
      {"1 0 1 4", "1 2 1 4", "out of range"},
      {"1 0 1 4", "1 0 1 5", "goal placement is off the board"},
      {"1 0 1 4", "2 0 1 4 0 1 0", "more placements"},
      {"4 1 0\n", "4 1 0\n0\n", "not in canonical form"},
  };
  for (const auto& test_case : cases) {
    const std::string text =
        boost::replace_first_copy(std::string(kVersion1Text), test_case[0], test_case[1]);
    EXPECT_THAT([&] { deserialize_puzzle(text); }, throws_input_error(test_case[2])) << text;
  }
}

}  // namespace
}  // namespace neroli
