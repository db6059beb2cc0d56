#pragma once

// Helpers for the tests of the file formats.

#include <algorithm>
#include <string>
#include <vector>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/test_helpers.h"

namespace neroli {

// Returns the puzzle without its name.
inline Puzzle parse_puzzle(const std::string& text, const ReadOptions& options = {},
                           const char* path = "puzzle.txt") {
  const std::vector<PuzzleEntry> entries = parse_puzzle_entries(text, path, options);
  EXPECT_EQ(entries.size(), 1) << text;
  EXPECT_EQ(entries[0].error, std::nullopt) << text;
  Puzzle puzzle = entries[0].parsed.value().puzzle;
  puzzle.name.clear();
  return puzzle;
}

inline Diagnostic parse_diagnostic(const std::string& text, const ReadOptions& options = {},
                                   const char* path = "puzzle.txt") {
  return parse_puzzle_entries(text, path, options).at(0).error.value_or(Diagnostic{});
}

inline std::string parse_error(const std::string& text, const ReadOptions& options = {},
                               const char* path = "puzzle.txt") {
  return format_diagnostic(parse_diagnostic(text, options, path));
}

inline std::optional<std::uint64_t> get_figure_value(const std::optional<StatedFigure>& figure) {
  return figure ? std::optional(figure->values.at(0)) : std::nullopt;
}

inline Puzzle make_lot(const std::string& start, const std::string& target) {
  return resolve_puzzle({.kind = PuzzleKind::kParking, .start = start, .target = target}).puzzle;
}

inline Puzzle make_fogleman_lot() {
  return make_lot("..B...\n..B..#\nAAB...\n......\nCC....\n......", "A");
}

inline Puzzle make_thinkfun_lot() {
  return make_lot("AA....\n..O...\nXXO...\n..O...\n......\n......", "X");
}

// Returns the lot that the tests write in each format.
inline Puzzle make_two_car_lot(char target, char blocker = 'B') {
  std::string start = "......\n...?..\n!!.?..\n......\n......\n......";
  std::ranges::replace(start, '!', target);
  std::ranges::replace(start, '?', blocker);
  return make_lot(start, std::string(1, target));
}

}  // namespace neroli
