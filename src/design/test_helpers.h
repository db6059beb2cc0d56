#pragma once

// Helpers for this module's tests.

#include <string_view>

#include "design/analysis/piece_removal.h"
#include "puzzle/component_hash.h"
#include "puzzle/formats/puzzle_file.h"
#include "reference/solver.h"

namespace neroli {

inline ParsedPuzzle parse_test_puzzle(std::string_view text) {
  return parse_puzzle_entries(text, "test").at(0).parsed.value();
}

// Hashes the positions of `role`, or all if it has none.
inline std::uint64_t hash_component(const Puzzle& puzzle, RunRole role = kGoalRole) {
  const ComponentHashFunction function(puzzle);
  ComponentHasher hasher(function);
  for (LocalSearch search(create_position_space(puzzle), {}); search.complete_next_depth();)
    search.visit_positions(role, std::bind_front(&ComponentHasher::add_position, &hasher));
  return hasher.get_sums().empty() ? hash_component(puzzle, kPreviousRole)
                                   : function.compute_hash(hasher.get_sums());
}

inline std::vector<std::string> list_removable_labels(const Puzzle& puzzle) {
  return test_small_removals(puzzle, solve_reference(puzzle, {.thread_count = 1}), {})
      .removable_labels;
}

}  // namespace neroli
