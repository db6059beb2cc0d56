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
