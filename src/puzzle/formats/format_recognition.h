#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/text.h"

namespace neroli {

// Like split_lines, for recognize_format and for every format except TOML and JSON. Replaces
// Unicode spaces with " ", removes zero-width characters, and returns a CSV header as one line if
// it has a quoted line break before its key column. The result points into `text` or into `buffer`.
std::vector<TextLine> split_normalized_lines(std::string_view text, std::string& buffer);

// Returns the format of a file with the nonempty `lines`. kAuto means one board per line, each of
// which import_board_row recognizes. Throws PuzzleError if the format is ambiguous or unknown.
PuzzleFormat recognize_format(std::span<const TextLine> lines, const std::filesystem::path& path,
                              const ReadOptions& options);

// Returns the index of the first header of a car list or of a pack of boards, or lines.size(). The
// rows below it can have any text, such as the name "Orientation".
std::size_t find_csv_header(std::span<const TextLine> lines);

}  // namespace neroli
