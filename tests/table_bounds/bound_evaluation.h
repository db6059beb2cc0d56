#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Runs the parts in descending order.
inline ParallelContext create_reversed_context() {
  return {.thread_count = 3, .run_parts = [](std::size_t count, const auto& run_part) {
            while (count > 0) run_part(--count);
          }};
}

inline std::vector<MoveBound> evaluate_positions(const PositionSpace& space,
                                                 const LowerBound& bound,
                                                 const std::vector<Position>& positions) {
  std::vector<KeyWord> keys;
  for (const Position& position : positions)
    std::ranges::copy(space.encode_position(position), std::back_inserter(keys));
  std::vector<MoveBound> bounds(positions.size());
  bound.create_evaluator()->evaluate_keys(keys, bounds);
  return bounds;
}

}  // namespace neroli
