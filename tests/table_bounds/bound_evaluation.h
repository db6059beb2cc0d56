#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "search/bounds/construction_log.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Runs the parts in descending order.
inline ParallelContext create_reversed_context() {
  return {.thread_count = 3, .run_parts = [](std::size_t count, const auto& run_part) {
            while (count > 0) run_part(--count);
          }};
}

// Runs the parts in order, and throws TaskStoppedError instead of exceeding `part_budget`.
inline ParallelContext create_stopping_context(std::size_t& part_budget) {
  return {.run_parts = [&part_budget](std::size_t count, const auto& run_part) {
    for (std::size_t index = 0; index < count; ++index) {
      if (part_budget-- == 0) throw TaskStoppedError();
      run_part(index);
    }
  }};
}

// Repeats build(context) with one log. Each call is stopped later than the one before it.
auto build_with_stops(const auto& build) {
  ConstructionLog log;
  for (std::size_t max_part_count = 1;; max_part_count += 1 + (max_part_count / 8)) {
    std::size_t part_budget = max_part_count;
    ParallelContext context = create_stopping_context(part_budget);
    context.log = &log;
    log.rewind();
    try {
      return build(context);
    } catch (const TaskStoppedError&) {
      continue;
    }
  }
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
