#include "puzzle/formats/format_recognition.h"

#include <fmt/format.h>

#include <algorithm>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/entry_parser.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/native_keys.h"

namespace neroli {
namespace {

bool is_native_assignment(std::string_view line) {
  const std::size_t equals = line.find('=');
  if (equals == std::string_view::npos) return false;
  const std::string_view key = trim_whitespace(line.substr(0, equals));
  return std::ranges::find(kNativeKeys, key) != kNativeKeys.end();
}

// True for a 4x4 or 5x5 parking lot on one line, which is short enough to be a row of a grid.
bool is_short_parking_board(std::string_view line) {
  line = trim_whitespace(line);
  if (line.size() != 16 && line.size() != 25) return false;
  try {
    resolve_puzzle(import_board_row(line, PuzzleFormat::kFogleman).definition);
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

bool has_only_grid_characters(std::string_view line) {
  return std::ranges::all_of(line, [](char character) {
    return is_piece_label({&character, 1}) ||
           std::string_view(".#-_ \t").find(character) != std::string_view::npos;
  });
}

}  // namespace

PuzzleFormat recognize_format(std::span<const TextLine> lines, const std::filesystem::path& path) {
  const auto has_line = [lines](const auto& predicate) {
    return std::ranges::any_of(lines, predicate, &TextLine::text);
  };
  const std::string extension = get_lowercase_extension(path);
  const std::string_view first_line = trim_whitespace(lines.front().text);
  if (extension == ".toml") return PuzzleFormat::kToml;
  if (extension == ".json" || first_line.starts_with('{')) return PuzzleFormat::kJson;
  if (has_line(is_native_assignment)) return PuzzleFormat::kToml;
  if (has_line(is_jimslide_command)) return PuzzleFormat::kJimSlide;
  if (has_line(is_car_list_header)) return PuzzleFormat::kCarCsv;
  if (has_line(is_board_row)) return PuzzleFormat::kAuto;
  if (first_line.starts_with('[')) return PuzzleFormat::kJson;
  if (has_line(is_short_parking_board)) {
    if (lines.size() == 1 || lines.size() > kMaxBoardSide) return PuzzleFormat::kAuto;
    throw PuzzleError("",
                      "the lines can be separate parking lots or the rows of one grid; pass "
                      "--format fogleman or --format grid");
  }
  if (extension == ".csv" || extension == ".tsv") return PuzzleFormat::kCarCsv;
  if (has_only_grid_characters(first_line)) return PuzzleFormat::kGrid;
  throw PuzzleError(
      "", fmt::format("the format is not recognized from the first line, {}; pass "
                      "--format with one of {}",
                      quote_text(first_line), fmt::join(std::span(kFormatNames).subspan(1), ", ")));
}

}  // namespace neroli
