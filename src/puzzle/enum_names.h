#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "puzzle/diagnostic.h"

namespace neroli {

// Returns the enumerator whose value is the index of `name` in `names`.
// Throws PuzzleError for `key` if `name` is absent.
template <typename Enum>
Enum parse_enum_name(const char* key, std::span<const std::string_view> names,
                     std::string_view name) {
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw PuzzleError(key,
                      fmt::format("{} is not one of {}", quote_text(name), fmt::join(names, ", ")));
  }
  return static_cast<Enum>(match - names.begin());
}

}  // namespace neroli
