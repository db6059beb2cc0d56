#pragma once

// Checks that the readers of all formats share.

#include <fmt/format.h>

#include <array>
#include <string>
#include <string_view>

#include "puzzle/definition.h"
#include "puzzle/diagnostic.h"

namespace neroli {

inline constexpr std::array<std::string_view, 12> kNativeKeys{
    "name", "kind",       "metric",   "start",           "goal",     "target",
    "exit", "horizontal", "vertical", "interchangeable", "distinct", "allowed"};

inline std::string describe_unknown_key(std::string_view key) {
  return fmt::format("unknown key {}; the keys are {}", quote_text(key),
                     fmt::join(kNativeKeys, ", "));
}

inline void check_puzzle_size(std::string_view text) {
  if (text.size() <= kMaxPuzzleBytes) return;
  throw PuzzleError(
      "", fmt::format("the puzzle exceeds the limit of 1 MiB ({} bytes)", kMaxPuzzleBytes));
}

}  // namespace neroli
