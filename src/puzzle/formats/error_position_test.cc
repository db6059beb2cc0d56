#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

// In `marked_text`, "$" precedes the character at which the last puzzle's error must be.
void expect_error_at_mark(std::string marked_text) {
  SCOPED_TRACE(marked_text);
  const std::size_t offset = marked_text.find('$');
  const TextPosition expected = advance_position({}, marked_text.substr(0, offset));
  const std::string text = marked_text.erase(offset, 1);
  std::string windows_text = "\uFEFF";
  for (const char byte : text) windows_text += byte == '\n' ? "\r\n" : std::string(1, byte);
  for (const std::string& variant : {text, windows_text}) {
    const PuzzleEntry entry = parse_puzzle_entries(variant, "lot-6x6").back();
    EXPECT_EQ(entry.error.value_or(Diagnostic{}).position, expected);
  }
}

TEST(ErrorPositionTest, CountsLinesAndCodePoints) {
  EXPECT_EQ(advance_position({}, "a\r\nb\rc\n\u00e9d"), (TextPosition{.line = 4, .column = 3}));
}

TEST(ErrorPositionTest, LocatesErrorsInToml) {
  for (const char* text :
       {"# start = \"\"\"\n# A?\nstart = \"\"\"\n  AB.\n  .$?.\n\"\"\"",
        "start = '''\n\nAB$\n...\n...'''", R"(start = "\u0041.\n.$?")",
        "start = \"\"\"\\\n   A.\n.$?\"\"\"",
        "start = ['A.', '..']\ngoal = [['..', '.A'], ['..', '.$B']]",
        "start = 'A.'\ngoal = ['.$B']", "start = [[1, 2], [0, $1.5]]",
        "start = 'AA.'\n[allowed]\nA = '+$.+'", "start = 'A.'\nmetric = $'moves'",
        "start = 'A.'\n$goals = ''", "start = 'A.'\nname = $?"}) {
    expect_error_at_mark(text);
  }
}

TEST(ErrorPositionTest, LocatesErrorsInJson) {
  for (const char* text :
       {R"({"name": "é", "start": "AB\n.$?"})", "{\"start\": [\n[1, 2],\n[0, $-1]]\n}",
        R"({"start": "A.", "size": $3})", R"({"start": "A." $]})",
        R"({"start": "A.", "start$": "B."})", "{\"start\": \"A.\"}\n{\"start\": \"A$?\"}",
        "[{\"start\": \"A.\"},\n {\"start\": \"A.\"}, {\"start\": \"A$?\"}]",
        R"([{"start": "A."}, $3])", R"([{"start": "A."}, $[]])"}) {
    expect_error_at_mark(text);
  }
}

TEST(ErrorPositionTest, LocatesErrorsInOtherFormats) {
  for (const char* text :
       {"\n..$\nAA.\n...", "3 3\n│...│\n│AA$?│\n│...│", "...\nAA.\n...\n\n$...\nRR.\nAA.",
        "ooBoooooBooxAABoooooooooCCoooooooooo\n08 ooBoooooBooxAAB$?ooooooooCCoooooooooo",
        "name,board\nOne,\"...AA.$?..\"",
        "car,orientation,note,col,row,length\nX,H,\"a\nb\",1,3,2\nB,V,é, $q,1,2",
        "Lot\n6\n0 2 h 2\n3 1 $d 2", "xsize: 3\nysize: 2\n  $put: 2 (1,1)"}) {
    expect_error_at_mark(text);
  }
}

}  // namespace
}  // namespace neroli
