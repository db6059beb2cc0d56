#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace neroli {

// A count that a source states beside its board.
struct StatedFigure {
  std::string text{};
  // Empty if `text` is no count. "8.000" has two values, because "." can also group digits.
  std::vector<std::uint64_t> values{};

  [[nodiscard]] bool can_be(std::uint64_t count) const {
    return std::ranges::count(values, count) > 0;
  }
};

// Returns nullopt if `text` means that the count is unknown: it is empty, "-", "?" or negative.
std::optional<StatedFigure> parse_stated_figure(std::string_view text);

// Returns the figure of two columns that state the same count. It has no value if they differ.
std::optional<StatedFigure> combine_stated_figures(std::optional<StatedFigure> first,
                                                   const std::optional<StatedFigure>& second);

}  // namespace neroli
