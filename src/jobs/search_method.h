#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace neroli {

// How a search proves its solution. Job records store these values.
enum class SearchMethod : std::uint8_t { kAuto, kExhaustive, kBounded };

inline constexpr std::array<std::string_view, 3> kSearchMethodNames{"auto", "exhaustive",
                                                                    "bounded"};

inline std::string_view get_method_name(SearchMethod method) {
  return kSearchMethodNames.at(static_cast<std::size_t>(method));
}

}  // namespace neroli
