// Thin walls, stops, `carry` and the push metric, from the definition to the moves.

#include "puzzle/rule_keys.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/resolver.h"
#include "puzzle/result_json.h"
#include "puzzle/solution.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Returns the start's moves in card notation.
std::vector<std::string> list_start_moves(const PuzzleDefinition& definition) {
  const Puzzle puzzle = resolve_puzzle(definition).puzzle;
  ScalarGenerator generator(puzzle);
  std::vector<std::string> moves;
  for (const Position& successor : generator.list_successors(get_start_position(puzzle))) {
    PieceAnchors anchors = get_start_position(puzzle);
    moves.push_back(format_card_move(puzzle, derive_move(puzzle, generator, anchors, successor)));
  }
  return moves;
}

TEST(ThinWallTest, BlocksEachCellInBothDirections) {
  EXPECT_THAT(list_start_moves({.start = "A.\n..", .thin_walls = "R.\n.."}),
              UnorderedElementsAre("AD1", "AD1R1", "AD1R1U1"));
  EXPECT_THAT(list_start_moves({.start = "..\n.A", .thin_walls = ".D\nR."}), IsEmpty());
  EXPECT_THAT(list_start_moves({.start = "A.\nA.", .thin_walls = "..\nR."}), IsEmpty());
}

TEST(ThinWallTest, PieceCannotPassAPlacementThatSpansIt) {
  EXPECT_THAT(list_start_moves({.start = "A...\nA...", .thin_walls = "..D.\n...."}),
              ElementsAre("AR1"));
  // The cells of this piece are not adjacent.
  EXPECT_THAT(list_start_moves({.start = "A.\n..\nA.", .thin_walls = ".D\n..\n.."}),
              ElementsAre("AR1"));
}

TEST(StopsTest, ConstrainTheFirstCellAtTheEndOfTheMove) {
  EXPECT_THAT(list_start_moves({.start = ".A...\nAA...", .stops = {{"A", ".+..+\n..++."}}}),
              ElementsAre("AR3"));
}

TEST(StopsTest, StartWithStepsButNoMoveGetsAWarning) {
  EXPECT_THAT(resolve_puzzle({.start = "A..", .stops = {{"A", "+.."}}}).warnings,
              ElementsAre(testing::Field(&Diagnostic::message, "the start has no legal move")));
}

TEST(StopsTest, DistinguishOtherwiseIdenticalPieces) {
  const Puzzle puzzle =
      resolve_puzzle({.start = "ABCD.", .stops = {{"A", "++++."}, {"B", "+++++"}, {"D", "++++."}}})
          .puzzle;
  EXPECT_THAT(list_class_labels(puzzle), ElementsAre("AD", "BC"));
}

TEST(CarryTest, PocketHasTheCellsBetweenTwoCellsOfARowOrColumn) {
  const std::vector<CellOffset> shape{{0, 0}, {0, 3}, {1, 1}, {3, 0}};
  EXPECT_THAT(compute_pocket(shape),
              ElementsAre(CellOffset{0, 1}, CellOffset{0, 2}, CellOffset{1, 0}, CellOffset{2, 0}));
}

TEST(CarryTest, TakesAnySubsetOfTheWhollyEnclosedPieces) {
  EXPECT_THAT(
      list_start_moves(
          {.metric = Metric::kStep, .start = "AcbA\n....", .distinct = true, .carry = true}),
      UnorderedElementsAre("AD1", "bD1", "cD1", "A+b:D1", "A+c:D1", "A+c+b:D1"));
  EXPECT_THAT(list_start_moves({.start = "AbA.\n.b..", .horizontal = {"A", "b"}, .carry = true}),
              IsEmpty());
}

TEST(CarryTest, EachMemberObeysItsOwnRules) {
  const PuzzleDefinition base{.start = "AbA...", .carry = true};
  PuzzleDefinition definition = base;
  definition.stops = {{"b", ".+.+.."}};
  EXPECT_THAT(list_start_moves(definition), ElementsAre("A+b:R2"));
  definition = base;
  definition.allowed = {{"b", "+++.++"}};
  EXPECT_THAT(list_start_moves(definition), ElementsAre("A+b:R1"));
  definition = base;
  definition.vertical = {"b"};
  EXPECT_THAT(list_start_moves(definition), IsEmpty());
}

TEST(PushTest, MovesARowAndCollectsNoFurtherPiece) {
  EXPECT_THAT(list_start_moves({.metric = Metric::kPush, .start = "c..ba", .distinct = true}),
              UnorderedElementsAre("cR1", "cR2", "bL1", "bL2", "a+b:L1", "a+b:L2"));
  EXPECT_THAT(list_start_moves({.metric = Metric::kPush, .start = "ab.c."}),
              UnorderedElementsAre("bR1", "a+b:R1", "cL1", "cR1"));
}

TEST(PushTest, NeedsAMemberThatPushesAllBack) {
  EXPECT_THAT(list_start_moves({.metric = Metric::kPush, .start = "Ab.\nAc."}),
              UnorderedElementsAre("bR1", "cR1"));
  EXPECT_THAT(list_start_moves({.metric = Metric::kPush, .start = "AbD.\nAcD."}),
              UnorderedElementsAre("DR1", "b+D:R1", "c+D:R1", "A+b+D+c:R1"));
}

TEST(PushTest, InterlockedPiecesAreNamedByTheFirstOne) {
  const PuzzleDefinition definition{.metric = Metric::kPush, .start = ".BABA"};
  EXPECT_THAT(list_start_moves(definition), ElementsAre("B+A:L1"));
  EXPECT_THAT(
      resolve_puzzle(definition).warnings,
      testing::Each(testing::Field(&Diagnostic::message, testing::HasSubstr("disconnected"))));
  const std::vector<Move> moves{{.piece = "A", .path = "L", .with = {"B"}}};
  EXPECT_THAT(replay_moves(resolve_puzzle(definition).puzzle, moves).back(), ElementsAre(0, 1));
}

TEST(GroupMoveTest, ReplayRefusesAnythingButAGroup) {
  const Puzzle puzzle =
      resolve_puzzle(
          {.metric = Metric::kPush, .start = "abc..\n.....", .stops = {{"c", "+++.+\n+++++"}}})
          .puzzle;
  const auto replay_move = [&](const Move& move) {
    return [&puzzle, move] { replay_moves(puzzle, {&move, 1}); };
  };
  EXPECT_NO_THROW(replay_move({"a", "RR", {"b", "c"}})());
  for (const auto& [move, expected] : std::vector<std::pair<Move, std::string>>{
           {{"a", "RR"}, "step 1 is illegal"},
           {{"a", "RR", {"b"}}, "neither carries nor pushes"},
           {{"b", "RR", {"a", "c"}}, "neither carries nor pushes"},
           {{"a", "RR", {"b", "c", "c"}}, "neither carries nor pushes"},
           {{"a", "D", {"b", "c"}}, "neither carries nor pushes"},
           {{"a", "RR", {"b", "z"}}, "no such piece"},
           {{"a", "RD", {"b", "c"}}, "not one move in the push metric"},
           {{"a", "RRR", {"b", "c"}}, "step 3 is illegal"},
           {{"a", "R", {"b", "c"}}, "may not stop"}}) {
    EXPECT_THAT(replay_move(move), throws_input_error(expected));
  }
}

TEST(GroupMoveTest, ResultListsTheOtherMembersOnlyIfThereAreAny) {
  PuzzleResult result;
  result.solution = {{"a", "R", {"b"}}, {"a", "L"}};
  nlohmann::ordered_json object = encode_result(result);
  EXPECT_EQ(object["solution"].dump(),
            R"([{"piece":"a","with":["b"],"path":"R"},{"piece":"a","path":"L"}])");
  EXPECT_EQ(decode_result(object), result);
  EXPECT_THAT(find_unmoved_pieces(resolve_puzzle({.start = "ab.c"}).puzzle, *result.solution),
              ElementsAre("c"));
  object["solution"][0]["with"] = "b";
  EXPECT_THAT([&] { decode_result(object); }, throws_input_error("with must be a list"));
}

TEST(RuleKeysTest, ErrorsNameTheKeyAndTheCell) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"thin_walls = '...'", "thin_walls, row 1, column 4: the grid has"},
           {"thin_walls = '..L.'", R"(thin_walls, row 1, column 3: "L" is not one of . R D +)"},
           {"thin_walls = '+...'", "thin_walls, row 1, column 1: piece A spans"},
           {"thin_walls = '..R.'\ngoal = '..AA'",
            "goal, row 1, column 3: in the goal, piece A spans"},
           {"thin_walls = '..R.'\nkind = 'parking'", "thin_walls, row 1, column 3: in the goal"},
           {"thin_walls = 1", "thin_walls: expected a string"},
           {"stops.A = '+++++'", "stops.A, row 1, column 5: the grid has"},
           {"stops.A = '+x++'", R"(stops.A, row 1, column 2: "x" is not one of + .)"},
           {"stops.Z = '++++'", R"(stops: piece "Z" is absent)"},
           {"stops.A = '.+++'", "stops.A, row 1, column 1: piece A starts"},
           {"stops.A = '++.+'\ngoal = '..AA'",
            "goal, row 1, column 3: in the goal, the first cell"},
           {"stops.A = '++.+'\nkind = 'parking'", "stops.A, row 1, column 3: in the goal"},
           {"stops.A = '++++'\nmetric = 'step'",
            R"(stops: this key cannot be combined with metric)"},
           {"stops = '++++'", "stops: expected a table"},
           {"carry = true\nmetric = 'push'", "carry: this key cannot be combined with metric"},
           {"carry = 'yes'", "carry: expected true or false"}}) {
    EXPECT_THAT([&] { parse_toml_puzzle("start = 'AA..'\n" + text); },
                throws_input_error(expected));
  }
  const PuzzleDefinition definition{
      .start = "AB.", .interchangeable = {{"A", "B"}}, .stops = {{"A", "++."}}};
  EXPECT_THAT([&] { resolve_puzzle(definition); },
              throws_input_error("interchangeable: pieces A and B have different stops"));
}

TEST(RuleKeysTest, RefusesAPocketAsLargeAsTheNineSmallestOtherPieces) {
  EXPECT_NO_THROW(resolve_puzzle({.start = "A..........Abcdefghi", .carry = true}));
  EXPECT_NO_THROW(resolve_puzzle({.start = "A.........Abcdefghijj", .carry = true}));
  EXPECT_NO_THROW(resolve_puzzle({.start = "A..........Abcdefghijj"}));
  const PuzzleDefinition definition{.start = "A..........Abcdefghijj", .carry = true};
  EXPECT_THAT([&] { resolve_puzzle(definition); },
              throws_input_error("carry: the pocket of piece A (start, row 1, column 1) has 10"));
}

TEST(RuleKeysTest, KeysWithoutAnEffectKeepTheCanonicalForm) {
  const PuzzleDefinition definition{
      .start = "A#\n..", .thin_walls = ".R\nD+", .stops = {{"A", "+.\n++"}}};
  EXPECT_EQ(serialize_puzzle(resolve_puzzle(definition).puzzle),
            serialize_puzzle(resolve_puzzle({.start = "A#\n.."}).puzzle));
}

// Job stores contain this format: a change needs a new version.
TEST(RuleKeysTest, CanonicalFormHasVersion2AndIsValidated) {
  const std::string text =
      "neroli-puzzle 2\nsliding piece 1 5 ..... 1 .R...\n2\n"
      "1 1 +++++ +..+. 2 0 0 0 1 1 A 0\n1 1 +++++ - 1 0 0 1 b 2\n1\n1 0 1 3 0\n";
  const Puzzle puzzle = resolve_puzzle({.start = "AAb..",
                                        .goals = {"...AA"},
                                        .thin_walls = ".R...",
                                        .stops = {{"A", "+..+."}},
                                        .carry = true})
                            .puzzle;
  EXPECT_EQ(serialize_puzzle(puzzle), text);
  EXPECT_EQ(deserialize_puzzle(text), puzzle);
  for (const auto& [original, replacement] :
       std::vector<std::pair<std::string, std::string>>{{"puzzle 2", "puzzle 1"},
                                                        {"piece", "step"},
                                                        {"piece", "push"},
                                                        {".R...", "R...."},
                                                        {".R...", "...R."},
                                                        {".R...", ".R..R"},
                                                        {".R...", ".x..."},
                                                        {".R...", ".R.."},
                                                        {"+..+.", "...+."},
                                                        {"+..+.", "+...."},
                                                        {"+..+.", "+++++"}}) {
    EXPECT_THROW(deserialize_puzzle(boost::replace_first_copy(text, original, replacement)),
                 InputError)
        << replacement;
  }
  EXPECT_THAT(serialize_puzzle(resolve_puzzle({.metric = Metric::kPush, .start = "A."}).puzzle),
              testing::StartsWith("neroli-puzzle 2\n"));
}

}  // namespace
}  // namespace neroli
