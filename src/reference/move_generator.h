#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"

namespace neroli::reference {

// Applies the rules of a puzzle cell by cell. Not thread-safe: each thread uses its own copy.
// The puzzle must outlive it.
class MoveGenerator {
 public:
  explicit MoveGenerator(const Puzzle& puzzle);

  // Calls visit(neighbor) for each Position that is one move away from `position`.
  template <typename Visitor>
  void visit_neighbors(const Position& position, Visitor visit) {
    mark_pieces(position);
    for (std::size_t piece_index = 0; piece_index < position.size(); ++piece_index) {
      find_destinations(piece_index, position[piece_index]);
      for (std::size_t index = 1; index < destinations_.size(); ++index) {
        neighbor_ = position;
        move_piece(neighbor_, piece_index, destinations_[index].anchor);
        visit(neighbor_);
      }
    }
  }

  // Returns the move from `anchors` to its neighbor `next`, with the shortest and then
  // alphabetically first path, and applies it to `anchors`.
  Move apply_move_to(PieceAnchors& anchors, const Position& next);

  [[nodiscard]] bool is_goal(const Position& position) const;

  // Returns, ascending, the anchors that the class can reach if the other pieces are ignored.
  [[nodiscard]] std::vector<CellIndex> list_reachable_anchors(std::size_t class_index) const;

 private:
  static constexpr std::array<char, 4> kDirections{'D', 'L', 'R', 'U'};  // Alphabetical.
  static constexpr std::uint8_t kNoPiece = 255;
  static constexpr CellIndex kNoCell = 0xFFFF;

  struct ClassRules {
    std::size_t first_piece_index = 0;
    std::size_t end_piece_index = 0;
    std::vector<int> cell_offsets{};  // CellIndex differences from the anchor.
    // steps[anchor][direction] is the next anchor on a board without other pieces, or kNoCell.
    std::vector<std::array<CellIndex, 4>> steps{};
  };

  // A node of the breadth-first search over one piece's anchors. Element 0 is the origin.
  struct Destination {
    CellIndex anchor = 0;
    std::uint16_t parent_index = 0;
    std::uint8_t direction = 0;
  };

  void mark_pieces(const PieceAnchors& anchors);
  void find_destinations(std::size_t piece_index, CellIndex origin);
  void move_piece(Position& position, std::size_t piece_index, CellIndex anchor) const;
  [[nodiscard]] bool is_cell_covered(const Position& position, CellIndex cell) const;
  [[nodiscard]] const ClassRules& get_rules(std::size_t piece_index) const {
    return classes_[pieces_[piece_index].class_index];
  }

  const Puzzle* puzzle_;
  std::vector<PieceView> pieces_;
  std::vector<ClassRules> classes_;
  std::vector<std::uint8_t> occupants_;   // Piece index or kNoPiece, by cell.
  std::vector<std::uint8_t> is_visited_;  // By anchor; all zero between calls.
  std::vector<Destination> destinations_;
  Position neighbor_;
};

}  // namespace neroli::reference
