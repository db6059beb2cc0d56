#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "search/bounds/abstract_board.h"
#include "search/bounds/placement_ranker.h"

namespace neroli {

// The most floor cells of a board whose patterns track a region, so that a byte numbers those.
inline constexpr std::size_t kMaxRegionBoardSize = 255;

struct PatternClass {
  std::size_t piece_count = 0;
  // By goal: the anchors of each of its placements for this class.
  std::vector<std::vector<std::vector<CellIndex>>> goal_anchors;
  auto operator<=>(const PatternClass&) const = default;
};

// Classes of one kind.
struct PatternSection {
  std::size_t kind_index = 0;
  std::vector<PatternClass> classes;
  auto operator<=>(const PatternSection&) const = default;

  [[nodiscard]] std::size_t count_pieces() const;
};

// An abstraction that keeps some classes, deletes the others, and counts only its own moves. It
// does not name the puzzle's classes, so groups with the same goal cells have equal patterns.
struct Pattern {
  std::vector<PatternSection> sections;
  std::vector<std::vector<CellIndex>> goal_empty_cells;  // By goal.
  // Whether it also keeps the region of the board's only empty cell: the connected floor around it.
  bool tracks_region = false;
  auto operator<=>(const Pattern&) const = default;

  // Returns the kind of each piece, section by section.
  [[nodiscard]] std::vector<std::size_t> list_piece_kinds() const;
  [[nodiscard]] std::vector<Section> list_sections(const AbstractBoard& board) const;
};

// Returns the conditions of `goals` on one class.
PatternClass create_pattern_class(const AbstractBoard& board, std::span<const Goal> goals,
                                  std::size_t class_index);

}  // namespace neroli
