#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/rule_table.h"

namespace neroli {

// An index into a Position.
using PieceIndex = std::uint8_t;
inline constexpr PieceIndex kNoOccupant = UINT8_MAX;
static_assert(kMaxPieceCount <= kNoOccupant);

// Pieces that one move may translate rigidly.
struct MoveGroup {
  std::span<const PieceIndex> members;  // The carrier or pusher, then the others in any order.
  DirectionSet first_directions = kAllDirections;
  // True if a member with a smaller anchor pushes the same pieces: they interlock.
  bool is_duplicate = false;
};

// Finds the groups of one position at a time. Allocates only while its arrays grow to their
// greatest size. Not thread-safe.
class GroupFinder {
 public:
  // Returns each single piece, by index, and then the carried or pushed groups. A pushed group is
  // omitted if `rules` forbid its first step. `occupants` has the piece on each cell, or
  // kNoOccupant. The result is valid until the next call.
  std::span<const MoveGroup> find_groups(const RuleTable& rules, std::span<const CellIndex> anchors,
                                         std::span<const PieceIndex> occupants);

 private:
  struct Board {
    const RuleTable& rules;
    std::span<const CellIndex> anchors;
    std::span<const PieceIndex> occupants;
  };

  void add_carried_groups(const Board& board, PieceIndex carrier);
  void add_pushed_group(const Board& board, PieceIndex pusher, Direction direction);
  // Sets candidates_ to `pusher` and the pieces that it pushes. Returns false if one has no step.
  bool collect_pushed_pieces(const Board& board, PieceIndex pusher, Direction direction);
  // Sets pushers_ to the candidates that push `piece`, directly or not, itself included.
  void collect_pushers(PieceIndex piece);
  // Ends the group whose members are the elements of members_ after those of the previous group.
  void end_group(DirectionSet first_directions, bool is_duplicate);

  struct Contact {
    PieceIndex pusher = 0;
    PieceIndex pushed = 0;
  };

  std::vector<MoveGroup> groups_;
  std::vector<PieceIndex> members_;  // Of all groups, concatenated.
  std::vector<std::size_t> group_ends_;
  std::vector<PieceIndex> candidates_;  // In a pocket, or pushed.
  std::vector<Contact> contacts_;       // Between the candidates.
  std::vector<PieceIndex> pushers_;
  std::array<std::uint16_t, kNoOccupant + 1> pocket_cell_counts_{};  // All 0 between calls.
};

}  // namespace neroli
