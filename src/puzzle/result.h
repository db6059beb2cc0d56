#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace neroli {

struct Move {
  std::string piece;  // A label of the start grid.
  std::string path;   // One letter of U, D, L, R per cell.
  // The labels of the pieces that `piece` carries or pushes, by first cell before the move.
  std::vector<std::string> with{};
  bool operator==(const Move&) const = default;
};

// The six result fields: a pure function of the puzzle.
struct PuzzleResult {
  std::uint64_t reachable_positions = 0;
  std::uint64_t goal_positions = 0;
  std::vector<std::uint64_t> depth_histogram;
  std::optional<bool> solvable;
  std::optional<std::uint64_t> optimal_moves;
  std::optional<std::vector<Move>> solution;

  // The result of a search that has stopped at the solution lacks the first three fields.
  [[nodiscard]] bool has_counts() const {
    return reachable_positions > 0 || goal_positions > 0 || !depth_histogram.empty();
  }
  void clear_counts() {
    reachable_positions = 0;
    goal_positions = 0;
    depth_histogram.clear();
  }
  bool operator==(const PuzzleResult&) const = default;
};

// The position of the start's component that is farthest from every goal position.
struct HardestStart {
  // Element d counts the positions whose nearest goal position is d moves away.
  std::vector<std::uint64_t> distance_histogram;
  // The smallest Position (puzzle.h) of the greatest distance.
  std::vector<std::uint16_t> position;
  bool operator==(const HardestStart&) const = default;
};

// The shortest sequences of positions from the start to any goal position.
struct OptimalSolutions {
  std::string count = "0";             // Decimal, of any length.
  std::vector<Move> first_moves = {};  // In ascending order of the Positions that they lead to.
  bool operator==(const OptimalSolutions&) const = default;
};

// What a designer needs to know about a puzzle before it enters a pack.
struct PuzzleAnalysis {
  // Equal for starts of one component, whatever their labels, and for mirror images.
  std::uint64_t component_id = 0;
  // The sorted labels whose removal alone leaves optimal_moves unchanged. Empty without a goal.
  std::vector<std::string> removable_pieces;
  std::optional<OptimalSolutions> optimal_solutions = std::nullopt;  // Absent before release 0.5.0.
  bool operator==(const PuzzleAnalysis&) const = default;
};

}  // namespace neroli
