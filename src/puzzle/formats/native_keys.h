#pragma once

// Checks that the readers of all formats share.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "puzzle/definition.h"
#include "puzzle/diagnostic.h"

namespace neroli {

inline constexpr std::array<std::string_view, 15> kNativeKeys{
    "name",     "kind",    "metric",     "start",    "goal",
    "target",   "exit",    "horizontal", "vertical", "interchangeable",
    "distinct", "allowed", "thin_walls", "stops",    "carry"};

inline std::string describe_unknown_key(std::string_view key) {
  return fmt::format("unknown key {}; the keys are {}", quote_text(key),
                     fmt::join(kNativeKeys, ", "));
}

inline std::optional<std::string> find_unknown_key(const nlohmann::json& object) {
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::find(kNativeKeys, key) == kNativeKeys.end()) return key;
  }
  return std::nullopt;
}

inline void require_type(const std::string& key, const nlohmann::json& value,
                         bool has_expected_type, std::string_view expected_type) {
  if (has_expected_type) return;
  throw PuzzleError(
      key, fmt::format("expected {}, found a value of type {}", expected_type, value.type_name()));
}

inline void check_puzzle_size(std::string_view text) {
  if (text.size() <= kMaxPuzzleBytes) return;
  throw PuzzleError(
      "", fmt::format("the puzzle exceeds the limit of 1 MiB ({} bytes)", kMaxPuzzleBytes));
}

}  // namespace neroli
