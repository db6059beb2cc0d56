#pragma once

#include <string>
#include <string_view>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns the versioned text that jobs store and hash. It has the labels but not the name, and is
// equal for equal puzzles whichever file they came from.
std::string serialize_puzzle(const Puzzle& puzzle);

// Returns a text of the same puzzle in which a long list of cells is a bit mask, and very many
// goal placements are packed.
std::string serialize_compact_puzzle(const Puzzle& puzzle);
// Returns about the size that serialize_puzzle gives for the puzzle of `text`, which either
// function has written.
std::size_t estimate_canonical_size(std::string_view text);
// Returns about three times the goals' placements, if `text` is compact and has over 10,000.
std::size_t count_packed_digits(std::string_view text);

// The inverse of both; the name is empty. Throws InputError.
Puzzle deserialize_puzzle(std::string_view canonical_puzzle);

}  // namespace neroli
