#pragma once

// Helpers of parse_puzzle_entries that the file reader also uses.

#include <filesystem>
#include <string>

#include "puzzle/puzzle_file.h"

namespace neroli {

// Returns the entry for an error that concerns the whole file.
PuzzleEntry make_error_entry(const std::filesystem::path& path, const PuzzleError& error);

std::string get_lowercase_extension(const std::filesystem::path& path);

}  // namespace neroli
