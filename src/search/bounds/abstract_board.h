#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "puzzle/rule_table.h"

namespace neroli {

// The rules that an AbstractBoard follows, and so all tables that are built on one.
inline constexpr RuleSet kAbstractBoardRules = kBlockedStepsRule | kStopsRule;

// Returns false for other rules, without a goal, and for so many goals that testing each on every
// placement of a table would take longer than its search.
bool can_build_tables(const Puzzle& puzzle, const RuleTable& rules);

// The index of an anchor in PieceKind::anchors.
using Slot = std::int16_t;
inline constexpr Slot kNoSlot = -1;

// The classes that have one shape, and the same steps and stops from the same anchors.
struct PieceKind {
  std::size_t class_index = 0;       // The first of them.
  std::vector<CellIndex> anchors;    // The stops that they reach on an empty board, ascending.
  std::vector<Slot> slot_by_anchor;  // kNoSlot for the other cells.
};

// What the abstractions of one puzzle share. Immutable. The puzzle must outlive it.
struct AbstractBoard {
  AbstractBoard(const Puzzle& source_puzzle, RuleTable source_rules);

  [[nodiscard]] const std::vector<int>& get_cell_offsets(std::size_t kind_index) const {
    return rules.get_cell_offsets(kinds[kind_index].class_index);
  }
  [[nodiscard]] std::size_t count_pieces(std::size_t class_index) const {
    return puzzle.classes[class_index].pieces.size();
  }

  // Sets the element of `values` for each cell of a piece.
  void fill_cells(std::size_t kind_index, CellIndex anchor, std::uint8_t value,
                  std::span<std::uint8_t> values) const {
    for (const int offset : get_cell_offsets(kind_index)) values[anchor + offset] = value;
  }

  const Puzzle& puzzle;
  RuleTable rules;
  std::size_t empty_cell_count;
  std::vector<CellIndex> floor_cells;             // All but the walls, ascending.
  std::vector<std::vector<CellIndex>> neighbors;  // By cell: the adjacent floor cells.
  std::vector<PieceKind> kinds;
  // These three are by class. A class is named if any goal places it.
  std::vector<std::size_t> kind_indices;
  std::vector<std::size_t> first_piece_indices;  // In a Position.
  std::vector<bool> is_class_named;
};

// Finds the moves of one piece among obstacles. Not thread-safe. The board must outlive it.
class DestinationFinder {
 public:
  explicit DestinationFinder(const AbstractBoard& board)
      : board_(board), is_visited_(board.rules.get_cell_count()) {}

  // Returns the slots, valid until the next call, to which one move can take a piece from `origin`
  // without entering a cell whose element of `is_blocked` is not 0. The piece's own cells must not
  // be blocked. Every move has its reverse.
  std::span<const Slot> find_destinations(std::size_t kind_index, CellIndex origin,
                                          std::span<const std::uint8_t> is_blocked);

 private:
  struct PathEnd {
    CellIndex anchor = 0;
    std::uint16_t step_count = 0;
    DirectionSet next_directions = kAllDirections;
  };

  const AbstractBoard& board_;
  std::vector<std::uint8_t> is_visited_;  // By anchor; all 0 between calls.
  std::vector<PathEnd> queue_;
  std::vector<Slot> destinations_;
};

}  // namespace neroli
