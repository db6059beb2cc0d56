#pragma once

// Helpers for this module's tests.

#include <string_view>

#include "puzzle/formats/puzzle_file.h"

namespace neroli {

inline ParsedPuzzle parse_test_puzzle(std::string_view text) {
  return parse_puzzle_entries(text, "test").at(0).parsed.value();
}

}  // namespace neroli
