#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"
#include "search/moves/neighbor_scanner.h"

namespace neroli {

struct Hint {
  // From format_board. A piece with one axis keeps its label. Identical pieces with two axes have
  // their class's labels in the order of their anchors, as in the start.
  std::string board;
  std::optional<std::uint64_t> moves_left;  // Absent if no goal is reachable.
  // A move that leaves moves_left - 1, in card notation and with the labels of `board`.
  std::optional<std::string> next_move;
};

// Returns the cells row by row, separated by spaces only if a label has several characters.
std::string format_board(const Puzzle& puzzle, const PieceAnchors& anchors);

// Not thread-safe.
class HintBuilder {
 public:
  // The arguments must outlive this object.
  HintBuilder(const Puzzle& puzzle, const PositionSpace& space);

  // The move leads to the smallest neighbor among `preferred_keys`, or else among `nearer_keys`.
  // Both are ascending, and one move nearer to a goal.
  Hint build_hint(std::span<const KeyWord> key, std::optional<std::uint64_t> moves_left,
                  std::span<const KeyWord> preferred_keys, std::span<const KeyWord> nearer_keys);

 private:
  const Puzzle& puzzle_;
  const PositionSpace& space_;
  NeighborScanner scanner_;
  ScalarGenerator scalar_generator_;
};

// Visits each reachable position once. Memory is linear in the goal positions and the widest depth.
void visit_hints(const Puzzle& puzzle, const std::function<void(const Hint&)>& visit);

}  // namespace neroli
