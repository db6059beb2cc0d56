#include "puzzle/result_json.h"

#include <nlohmann/json.hpp>

#include "puzzle/resolver.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

PuzzleResult make_result() {
  return {5'000'000'001, 2, {1, 5'000'000'000}, true, 1, std::vector<Move>{{"B", "DDL"}}};
}

TEST(ResultJsonTest, EncodesTheSixFields) {
  const Json expected = Json::parse(R"({"reachable_positions": 5000000001, "goal_positions": 2,
      "depth_histogram": [1, 5000000000], "solvable": true, "optimal_moves": 1,
      "solution": [{"piece": "B", "path": "DDL"}]})");
  EXPECT_EQ(encode_result(make_result()), expected);
  EXPECT_EQ(decode_result(expected), make_result());
}

TEST(ResultJsonTest, DistinguishesAnEmptySolutionFromNull) {
  PuzzleResult result;
  EXPECT_EQ(encode_result(result)["solution"], nullptr);
  EXPECT_EQ(decode_result(encode_result(result)), result);
  result.solution.emplace();
  EXPECT_EQ(encode_result(result)["solution"], Json::array());
  EXPECT_EQ(decode_result(encode_result(result)), result);
}

TEST(ResultJsonTest, NamesAnAbsentOrMistypedField) {
  const Json valid = encode_result(make_result());
  for (const auto& item : valid.items()) {
    Json object = valid;
    for (const Json& value : {Json(-1), Json(1.5), Json("1"), Json::array({"x"})}) {
      object[item.key()] = value;
      EXPECT_THAT([&] { decode_result(object); }, throws_input_error(item.key())) << value;
    }
    object.erase(item.key());
    EXPECT_THAT([&] { decode_result(object); }, throws_input_error(item.key()));
  }
}

TEST(ResultJsonTest, EncodesTheHardestStartWithItsGrid) {
  const Puzzle puzzle = resolve_puzzle({.start = ".A.", .goals = {"..A"}}).puzzle;
  const HardestStart hardest{.distance_histogram = {1, 2}, .position = {0}};
  const Json object = encode_hardest_start(puzzle, hardest);
  EXPECT_EQ(object["optimal_moves"], 1);
  EXPECT_EQ(object["start"], "A..\n");
  EXPECT_EQ(decode_hardest_start(object), hardest);
}

}  // namespace
}  // namespace neroli
