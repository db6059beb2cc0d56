#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"

namespace neroli::reference {

// Alphabetical. Direction 3 - i is the opposite of direction i.
inline constexpr std::string_view kDirections = "DLRU";
inline constexpr std::array<CellOffset, 4> kDirectionOffsets{{{1, 0}, {0, -1}, {0, 1}, {-1, 0}}};
inline constexpr std::uint8_t kNoPiece = 255;

// Pieces that move together.
struct Group {
  std::vector<std::size_t> members;        // The carrier or pusher, then the others by anchor.
  std::optional<std::size_t> direction{};  // The only one, if the group is pushed.
};

// Applies the definitions of carrying and pushing. The puzzle must outlive it.
class GroupRules {
 public:
  explicit GroupRules(const Puzzle& puzzle);

  // Returns each group of several pieces once, with the pusher of the least anchor. `occupants` has
  // the piece on each cell, or kNoPiece.
  [[nodiscard]] std::vector<Group> list_groups(const PieceAnchors& anchors,
                                               const std::vector<std::uint8_t>& occupants) const;

 private:
  void add_carried_groups(const PieceAnchors& anchors, std::size_t carrier,
                          std::vector<Group>& groups) const;
  // Returns `pusher`, and then the pieces that it pushes.
  [[nodiscard]] std::vector<std::size_t> list_pushed_pieces(
      const PieceAnchors& anchors, const std::vector<std::uint8_t>& occupants, std::size_t pusher,
      std::size_t direction) const;
  void add_pushed_groups(const PieceAnchors& anchors, const std::vector<std::uint8_t>& occupants,
                         std::size_t direction, std::vector<Group>& groups) const;

  const Puzzle* puzzle_;
  std::vector<PieceView> pieces_;
  std::vector<std::vector<CellOffset>> pockets_;  // By class, ascending. Empty without `carry`.
};

}  // namespace neroli::reference
