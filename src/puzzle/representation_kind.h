#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace neroli {

// How a search stores its positions. Job records store these values.
enum class RepresentationKind : std::uint8_t { kAuto, kPositions, kMatrices, kLabels };

inline constexpr std::array<std::string_view, 4> kRepresentationNames{"auto", "positions",
                                                                      "matrices", "labels"};

inline std::string_view get_representation_name(RepresentationKind kind) {
  return kRepresentationNames.at(static_cast<std::size_t>(kind));
}

}  // namespace neroli
