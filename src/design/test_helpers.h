#pragma once

// Helpers for this module's tests.

#include <string_view>

#include "design/analysis/puzzle_analyzer.h"
#include "puzzle/formats/puzzle_file.h"
#include "reference/solver.h"

namespace neroli {

inline ParsedPuzzle parse_test_puzzle(std::string_view text) {
  return parse_puzzle_entries(text, "test").at(0).parsed.value();
}

inline PuzzleAnalysis analyze_puzzle(const Puzzle& puzzle, LocalSearchLimits limits = {}) {
  PuzzleAnalyzer analyzer(puzzle, solve_reference(puzzle, {.thread_count = 1}), std::move(limits));
  return analyzer.continue_analysis(UINT64_MAX).value();
}

}  // namespace neroli
