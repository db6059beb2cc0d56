#pragma once

#include <fmt/core.h>

#include <string>

#include "puzzle/formats/test_helpers.h"

namespace neroli {

// Returns distinct tiles on a board of 32x32 cells, each of which can move to every empty cell. The
// goal moves the first two tiles down by one cell. Precondition: 2 <= piece_count <= 255.
inline Puzzle create_sparse_puzzle(int piece_count) {
  std::string start;
  std::string goal;
  for (int row = 0; row < 32; ++row) {
    for (int column = 0; column < 32; ++column) {
      const int index = (row / 2 * 16) + (column / 2);
      const std::string label = fmt::format("p{} ", index);
      start += row % 2 == 0 && column % 2 == 0 && index < piece_count ? label : ". ";
      goal += row == 1 && column % 2 == 0 && index < 2 ? label : ". ";
    }
    start += "\\n";
    goal += "\\n";
  }
  return parse_puzzle(R"({"distinct": true, "metric": "piece", "start": ")" + start +
                      R"(", "goal": ")" + goal + R"("})");
}

}  // namespace neroli
