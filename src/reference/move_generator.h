#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"
#include "reference/group_rules.h"

namespace neroli::reference {

// Applies the rules of a puzzle cell by cell. Not thread-safe: each thread uses its own copy.
// The puzzle must outlive it.
class MoveGenerator {
 public:
  explicit MoveGenerator(const Puzzle& puzzle);

  // Calls visit(neighbor) for each Position that is one move away from `position`.
  template <typename Visitor>
  void visit_neighbors(const Position& position, Visitor visit) {
    visit_moves(position, [&](const Group& group, std::size_t destination_index) {
      neighbor_ = position;
      move_group(neighbor_, group, destinations_[destination_index].shift);
      sort_classes(neighbor_, group);
      visit(neighbor_);
    });
  }

  // Returns the move from `anchors` to its neighbor `next`, with the fewest pieces and the shortest
  // and then alphabetically first path, and applies it to `anchors`.
  Move apply_move_to(PieceAnchors& anchors, const Position& next);

  [[nodiscard]] bool is_goal(const Position& position) const;

  // Returns, ascending, the anchors that the class can reach if the other pieces are ignored.
  [[nodiscard]] std::vector<CellIndex> list_reachable_anchors(std::size_t class_index) const;

 private:
  static constexpr CellIndex kNoCell = 0xFFFF;

  struct ClassRules {
    std::size_t first_piece_index = 0;
    std::size_t end_piece_index = 0;
    std::vector<int> cell_offsets{};  // CellIndex differences from the anchor.
    // steps[anchor][direction] is the next anchor on a board without other pieces, or kNoCell.
    std::vector<std::array<CellIndex, 4>> steps{};
  };

  // A node of the breadth-first search over one group's translations. Element 0 is the origin.
  struct Destination {
    int shift = 0;  // Added to each member's anchor.
    std::uint16_t parent_index = 0;
    std::uint8_t direction = 0;
  };

  // Calls visit(group, index) for each move, which ends at destinations_[index].
  template <typename Visitor>
  void visit_moves(const PieceAnchors& anchors, Visitor visit) {
    const auto visit_group = [&](const Group& group) {
      find_destinations(anchors, group);
      for (std::size_t index = 1; index < destinations_.size(); ++index) {
        if (are_on_stops(anchors, group, destinations_[index].shift)) visit(group, index);
      }
    };
    mark_pieces(anchors);
    for (const Group& group : single_pieces_) visit_group(group);
    for (const Group& group : group_rules_.list_groups(anchors, occupants_)) visit_group(group);
  }

  void mark_pieces(const PieceAnchors& anchors);
  void find_destinations(const PieceAnchors& anchors, const Group& group);
  // Returns the next anchor, or kNoCell if the step is illegal or ends on an obstacle.
  [[nodiscard]] CellIndex take_step(const ClassRules& rules, CellIndex anchor,
                                    std::size_t direction) const;
  [[nodiscard]] bool are_on_stops(const PieceAnchors& anchors, const Group& group, int shift) const;
  static void move_group(PieceAnchors& anchors, const Group& group, int shift);
  void sort_classes(PieceAnchors& anchors, const Group& group) const;
  [[nodiscard]] bool is_cell_covered(const Position& position, CellIndex cell) const;
  [[nodiscard]] const ClassRules& get_rules(std::size_t piece_index) const {
    return classes_[pieces_[piece_index].class_index];
  }

  const Puzzle* puzzle_;
  std::vector<PieceView> pieces_;
  std::vector<ClassRules> classes_;
  std::vector<Group> single_pieces_;
  GroupRules group_rules_;
  std::vector<std::uint8_t> occupants_;           // Piece index or kNoPiece, by cell.
  std::vector<std::uint8_t> is_visited_;          // By anchor; all zero between calls.
  std::array<bool, kNoPiece + 1> is_obstacle_{};  // By occupant: true for each piece that rests.
  std::vector<Destination> destinations_;
  Position neighbor_;
};

}  // namespace neroli::reference
