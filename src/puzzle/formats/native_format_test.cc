#include "puzzle/formats/native_format.h"

#include <fmt/format.h>

#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

std::string repeat_text(std::string_view text, int count) {
  std::string repeated;
  for (int index = 0; index < count; ++index) repeated += text;
  return repeated;
}

TEST(NativeFormatTest, ReadsEveryKeyFromTomlAndJson) {
  const PuzzleDefinition expected{.name = "All keys",
                                  .kind = PuzzleKind::kParking,
                                  .metric = Metric::kStep,
                                  .start = "A1.\n",
                                  .goals = {"..A", "..1"},
                                  .target = "A",
                                  .exit = Edge::kLeft,
                                  .horizontal = {"A", "1"},
                                  .vertical = {"B"},
                                  .interchangeable = {{"A", "1"}},
                                  .distinct = true,
                                  .allowed = {{"A", "++."}}};
  EXPECT_EQ(parse_toml_definition(R"(
name = "All keys"
kind = "parking"
metric = "step"
start = """
A1.
"""
goal = ["..A", "..1"]
target = "A"
exit = "left"
horizontal = ["A", 1]
vertical = ["B"]
interchangeable = [["A", "1"]]
distinct = true
allowed.A = "++."
)"),
            expected);
  EXPECT_EQ(parse_json_definition(format_native_json(expected)), expected);
}

TEST(NativeFormatTest, ReadsGridsAsLists) {
  const Puzzle expected =
      parse_json_puzzle(R"({"start": "12\n.3", "goal": "12\n3.", "allowed": {"3": "..\n++"}})")
          .puzzle;
  for (const char* text :
       {R"({"start": [[1, 2], [0, 3]], "goal": [[1, 2], [3, 0]], "allowed": {"3": ["..", "++"]}})",
        R"({"start": ["12", [".", "3"]], "goal": ["1 2", "3 ."], "allowed": {"3": "..\n++"}})"}) {
    EXPECT_EQ(parse_json_puzzle(text).puzzle, expected) << text;
  }
}

TEST(NativeFormatTest, DistinguishesAListOfGoalsFromAListOfRows) {
  for (const auto& [text, goal_count] : std::map<std::string, std::size_t>{
           {"start = 'A..'\ngoal = ['.A.', '..A']", 2},
           {"start = ['A.', '..']\ngoal = ['..', '.A']", 1},
           {"start = ['A.', '..']\ngoal = [['.', '.'], ['.', 'A']]", 1},
           {"start = ['A.', '..']\ngoal = [['..', '.A'], ['.A', '..']]", 2},
           {"start = [[1, 0], [0, 0]]\ngoal = [[[0, 0], [0, 1]], [[0, 1], [0, 0]]]", 2},
           {"start = ['10 11', '12 .']\ngoal = [['11', '12'], ['10', '.']]", 1},
           {"start = ['A', '.']\ngoal = [['.', 'A'], ['A', '.']]", 2}}) {
    EXPECT_EQ(parse_toml_puzzle(text).puzzle.goals.size(), goal_count) << text;
  }
}

TEST(NativeFormatTest, AcceptsAByteOrderMarkAndCrlf) {
  const Puzzle expected = parse_toml_puzzle("start = '''\nA.\nB.'''").puzzle;
  EXPECT_EQ(parse_toml_puzzle("\xEF\xBB\xBFstart = '''\r\nA.\r\nB.'''\r\n").puzzle, expected);
  EXPECT_EQ(parse_json_puzzle("\xEF\xBB\xBF{\"start\": \"A.\\r\\nB.\"}\r\n").puzzle, expected);
}

TEST(NativeFormatTest, DoesNotCountDotsInStringsOrCommentsAsKeySeparators) {
  const std::string dots = repeat_text(".", 300);
  for (const std::string& name :
       {"'" + dots + "'", R"("\")" + dots + "\"", R"("""")" + dots + R"("""")", "'' # '" + dots,
        "'\\' # " + dots}) {
    EXPECT_EQ(parse_toml_definition(fmt::format("name = {}\nstart = '{}'", name, dots)).start, dots)
        << name;
  }
}

TEST(NativeFormatTest, RejectsInvalidToml) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"name = 'x'", "start: this key is required"},
      {"start = 'A.'\n goals = ''", R"(line 2, column 2: unknown key "goals")"},
      {"start = 'A.'\nstart = 'B.'", "invalid TOML at line 2"},
      {"[.]", "invalid TOML at line 1"},
      {"goal = [}", "invalid TOML at line 1"},
      {"name = \u00e9", "invalid TOML at line 1"},
      {"start = [1, 2, 0]", "start, row 1: expected a row"},
      {"start = [['A', ''], ['B', '']]", "start, row 1, column 2: expected one label"},
      {"start = [[10], [11]]", "one character in a row of one cell"},
      {"start = 3", "start: expected a string"},
      {"start = 'A.'\nmetric = 'moves'", R"(metric: "moves" is not one of step, slide, piece)"},
      {"start = 'A.'\ngoal = []", "goal: the list is empty"},
      {"start = 'A.'\ninterchangeable = ['A']", "interchangeable: expected a list of labels"},
      {"start = 'A.'\ndistinct = 'yes'", "distinct: expected true or false"},
      {"name" + repeat_text(".a", 400'000) + " = 1", "dots are outside of strings"},
      {"name = " + repeat_text("[", 400'000), "invalid TOML"},
      {repeat_text(" ", kMaxPuzzleBytes + 1), "exceeds the limit of 1 MiB"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_toml_definition(test_case.first); },
                throws_input_error(test_case.second));
  }
}

TEST(NativeFormatTest, RejectsInvalidJson) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[]", "expected a puzzle object"},
      {R"({"start": "A.", "size": 3})", R"(unknown key "size")"},
      {R"({"start": "A.", "start": "B."})", R"(duplicate key "start")"},
      {R"({"start": "A.", "allowed": []})", "allowed: expected a table"},
      {R"({"start": 1e999})", "invalid JSON"},
      {"{\"name\": \"\xFF\"}", "\uFFFD"},
      {R"({"goal": )" + repeat_text("[", 400'000) + repeat_text("]", 400'000) + "}",
       "nested more than 64 levels"},
      {repeat_text(" ", kMaxPuzzleBytes + 1), "exceeds the limit of 1 MiB"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_json_definition(test_case.first); },
                throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace neroli
