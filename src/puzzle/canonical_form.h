#pragma once

#include <string>
#include <string_view>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns the versioned text that jobs store and hash. It has the labels but not the name, and is
// equal for equal puzzles whichever file they came from.
std::string serialize_puzzle(const Puzzle& puzzle);

// The inverse of serialize_puzzle; the name is empty. Throws InputError.
Puzzle deserialize_puzzle(std::string_view canonical_puzzle);

}  // namespace neroli
