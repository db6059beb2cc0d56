#pragma once

// Helpers of parse_puzzle_entries that file reading and format recognition also use.

#include <array>
#include <filesystem>
#include <string>

#include "puzzle/formats/puzzle_file.h"

namespace neroli {

// Indexed by PuzzleFormat.
inline constexpr std::array<std::string_view, 10> kFormatNames{
    "auto",        "toml", "json", "fogleman", "thinkfun",
    "huarong-dao", "grid", "csv",  "jimslide", "car-lines"};

// Passes each entry of parse_puzzle_entries to `on_entry`.
void visit_text_entries(std::string_view text, const std::filesystem::path& path,
                        const ReadOptions& options, const EntryVisitor& on_entry);

// Returns the entry for an error that concerns the whole file.
PuzzleEntry make_error_entry(const std::filesystem::path& path, const PuzzleError& error);

std::string get_lowercase_extension(const std::filesystem::path& path);

}  // namespace neroli
