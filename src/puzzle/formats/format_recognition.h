#pragma once

#include <filesystem>
#include <span>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/text.h"

namespace neroli {

// Returns the format of a file with the nonempty `lines`. kAuto means one board per line, each of
// which import_board_row recognizes. Throws PuzzleError if the format is ambiguous or unknown.
PuzzleFormat recognize_format(std::span<const TextLine> lines, const std::filesystem::path& path);

}  // namespace neroli
