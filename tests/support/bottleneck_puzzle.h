#pragma once

#include <cstdint>

#include "puzzle/formats/test_helpers.h"

namespace neroli {

inline constexpr std::uint64_t kBottleneckMoveCount = 8;

// Seven forced moves open a door, and the eighth reaches the goal. Only 28 positions are that near
// to the start, but billions are that near to the goal.
inline Puzzle create_bottleneck_puzzle() {
  return parse_puzzle(R"({"distinct": true,
      "start": ".........\n.........\n########.\n.abcdefDD\n########P\n###VUTSRQ",
      "goal": "P........\n.........\n.........\n.........\n.........\n........."})");
}

}  // namespace neroli
