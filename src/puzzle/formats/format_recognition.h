#pragma once

#include <filesystem>
#include <span>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/text.h"

namespace neroli {

// Returns the format of a file with the nonempty `lines`. kAuto means one board per line, each of
// which import_board_row recognizes. Throws PuzzleError if the format is ambiguous or unknown.
PuzzleFormat recognize_format(std::span<const TextLine> lines, const std::filesystem::path& path);

// Returns the index of the first header of a car list or of a pack of boards, or lines.size(). The
// rows below it can have any text, such as the name "Orientation".
std::size_t find_csv_header(std::span<const TextLine> lines);

}  // namespace neroli
