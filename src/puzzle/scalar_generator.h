#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/rule_table.h"

namespace neroli {

// A step of one piece by one cell.
struct PieceStep {
  std::size_t piece_index = 0;
  Direction direction = kUp;
  CellIndex destination = 0;  // The piece's new anchor.
};

// Generates the moves of one position at a time, and supports every rule of a RuleTable.
// Not thread-safe. Each `anchors` must be a legal placement of all pieces.
class ScalarGenerator {
 public:
  explicit ScalarGenerator(RuleTable rules);
  explicit ScalarGenerator(const Puzzle& puzzle) : ScalarGenerator(RuleTable(puzzle)) {}

  [[nodiscard]] const RuleTable& get_rules() const { return rules_; }

  // Returns the steps with which a move can begin, by piece and then in the order U, D, L, R.
  std::vector<PieceStep> list_steps(const PieceAnchors& anchors);

  // Returns each Position that is one move from `position`, once.
  std::vector<Position> list_successors(const Position& position);

  // Returns the shortest, and then alphabetically first, path of a move of the piece to
  // `destination`, or nullopt if there is no such move.
  std::optional<std::string> find_path(const PieceAnchors& anchors, std::size_t piece_index,
                                       CellIndex destination);

 private:
  // A node of the breadth-first search over one piece's anchors. Node 0 is the origin.
  struct PathNode {
    CellIndex anchor = 0;
    std::uint16_t parent_index = 0;
    Direction last_direction = kUp;
    DirectionSet next_directions = kAllDirections;
  };

  void place_pieces(const PieceAnchors& anchors);
  // These two use the pieces of the last place_pieces.
  [[nodiscard]] std::optional<CellIndex> take_step(std::size_t piece_index, CellIndex anchor,
                                                   Direction direction) const;
  void search_paths(std::size_t piece_index, CellIndex origin);

  RuleTable rules_;
  std::vector<std::uint8_t> occupants_;  // By cell: a piece index, or kNoOccupant.
  std::vector<bool> is_visited_;         // By anchor; all false between calls.
  std::vector<PathNode> nodes_;
};

}  // namespace neroli
