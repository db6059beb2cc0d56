#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "design/analysis/component_hasher.h"
#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "search/local/local_search.h"

namespace neroli {

// One thread searches this many positions in about a minute.
inline constexpr std::uint64_t kMaxAnalysisPositions = 500'000'000;

// A search of an analysis is over one of its LocalSearchLimits.
class AnalysisLimitError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// That limit is the memory, which other work may be using.
class AnalysisMemoryError : public AnalysisLimitError {
 public:
  using AnalysisLimitError::AnalysisLimitError;
};

// Returns the error of a job whose `subject`, such as "the puzzle", is too large to analyze.
std::string describe_analysis_limit(std::string_view subject, std::uint64_t max_positions);

// Computes a PuzzleAnalysis, one depth of one search at a time. It enumerates the component, and
// then searches the puzzle without each piece that can be removable. Not thread-safe.
class PuzzleAnalyzer {
 public:
  // `limits` apply to each search. Precondition: `result` is the result of `puzzle`.
  PuzzleAnalyzer(Puzzle puzzle, const PuzzleResult& result, LocalSearchLimits limits);

  // Works until the analysis is complete, or the completed depths have `position_budget` positions.
  // Returns the complete analysis or std::nullopt. Throws AnalysisLimitError.
  std::optional<PuzzleAnalysis> continue_analysis(std::uint64_t position_budget);

 private:
  // Each returns true if `search_` has nothing more to decide.
  bool hash_next_depth();
  bool test_removal_at_next_depth();

  bool complete_next_depth();
  // Returns false if no piece is left to test.
  bool start_next_removal();

  Puzzle puzzle_;
  std::optional<std::uint64_t> optimal_moves_;
  LocalSearchLimits limits_;
  ComponentHasher hasher_;
  LocalSearch search_;
  std::string removed_label_;  // The piece that `search_` omits; empty during the enumeration.
  std::vector<std::string> untested_labels_;
  std::vector<std::string> removable_labels_;
};

}  // namespace neroli
