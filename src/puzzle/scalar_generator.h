#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/group_finder.h"
#include "puzzle/position.h"
#include "puzzle/rule_table.h"

namespace neroli {

// A step of one piece by one cell.
struct PieceStep {
  std::size_t piece_index = 0;
  Direction direction = kUp;
  CellIndex destination = 0;  // The piece's new anchor.
};

// A move that adds `distance` to the anchor of each member.
struct GroupMove {
  std::span<const PieceIndex> members;  // The carrier or pusher, then the others in any order.
  int distance = 0;
};

// Generates the moves of one position at a time, and supports every rule of a RuleTable.
// Not thread-safe. Each `anchors` must be a legal placement of all pieces. A span in a result is
// valid until the next call of any method.
class ScalarGenerator {
 public:
  explicit ScalarGenerator(RuleTable rules);
  explicit ScalarGenerator(const Puzzle& puzzle) : ScalarGenerator(RuleTable(puzzle)) {}

  [[nodiscard]] const RuleTable& get_rules() const { return rules_; }

  // Returns the steps of single pieces, by piece and then in the order U, D, L, R. Ignores stops.
  std::vector<PieceStep> list_steps(const PieceAnchors& anchors);

  // Returns one move per group and destination. Allocates only while its arrays grow.
  std::span<const GroupMove> find_moves(std::span<const CellIndex> anchors);

  // Returns true if find_moves has a result, and stops at the first one.
  bool has_move(std::span<const CellIndex> anchors);

  // Applies `move` to `position`, and sorts the anchors of the members' classes.
  void apply_move(const GroupMove& move, std::span<CellIndex> position) const;

  // Returns each Position that is one move from `position`, once.
  std::vector<Position> list_successors(const Position& position);

  struct TracedMove {
    GroupMove move;
    std::string path;
  };

  // Returns the canonical move to `destination`, if there is one: it has the fewest members, then
  // the shortest path, then the alphabetically first, then the first member with the least anchor.
  std::optional<TracedMove> find_move_to(const PieceAnchors& anchors, const Position& destination);

  // Moves `members`, the carrier or pusher first, along `path`. If that is not one move, returns
  // the cause and leaves `anchors` unchanged. Precondition: `members` is not empty.
  std::optional<std::string> follow_path(PieceAnchors& anchors, std::span<const PieceIndex> members,
                                         std::string_view path);

 private:
  // A node of the breadth-first search over one group's translations. Node 0 is the origin.
  struct PathNode {
    std::int16_t distance = 0;
    std::uint16_t parent_index = 0;
    Direction last_direction = kUp;
    DirectionSet next_directions = kAllDirections;
  };

  void place_pieces(std::span<const CellIndex> anchors);
  // The following use the pieces of the last place_pieces, with `members` moved by `distance`.
  [[nodiscard]] bool can_step(std::span<const PieceIndex> members, int distance,
                              Direction direction) const;
  [[nodiscard]] bool can_stop(std::span<const PieceIndex> members, int distance) const;
  void search_paths(const MoveGroup& group);
  std::optional<std::string> find_path(const MoveGroup& group, int distance);

  RuleTable rules_;
  GroupFinder group_finder_;
  std::span<const CellIndex> anchors_;
  std::vector<PieceIndex> occupants_;     // By cell.
  std::vector<std::uint8_t> is_visited_;  // By anchor of the first member; all 0 between calls.
  std::vector<PathNode> nodes_;
  std::vector<GroupMove> moves_;
};

}  // namespace neroli
