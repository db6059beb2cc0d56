#include "puzzle/position.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "puzzle/cell_grid.h"

namespace neroli {
namespace {

std::optional<CellIndex> offset_cell(const Puzzle& puzzle, CellIndex cell, CellOffset offset) {
  const int row = (cell / puzzle.column_count) + offset.row;
  const int column = (cell % puzzle.column_count) + offset.column;
  if (row < 0 || row >= puzzle.row_count || column < 0 || column >= puzzle.column_count) {
    return std::nullopt;
  }
  return static_cast<CellIndex>((row * puzzle.column_count) + column);
}

// Returns the index of the piece on each cell.
std::vector<std::optional<std::size_t>> map_cells_to_pieces(const Puzzle& puzzle,
                                                            const PieceAnchors& anchors) {
  std::vector<std::optional<std::size_t>> occupants(puzzle.terrain.size());
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    for (const CellOffset offset : pieces[index].piece_class->shape) {
      const std::optional<CellIndex> cell = offset_cell(puzzle, anchors.at(index), offset);
      CHECK(cell.has_value(), "the piece at anchor={} is off the board", anchors[index]);
      occupants[*cell] = index;
    }
  }
  return occupants;
}

CellGrid draw_terrain(const Puzzle& puzzle) {
  CellGrid grid{.row_count = puzzle.row_count, .column_count = puzzle.column_count};
  for (const Terrain terrain : puzzle.terrain) {
    grid.cells.emplace_back(1, get_terrain_symbol(terrain));
  }
  return grid;
}

}  // namespace

char get_terrain_symbol(Terrain terrain) {
  if (terrain == Terrain::kFloor) return '.';
  return terrain == Terrain::kWall ? '#' : '-';
}

Terrain parse_terrain_symbol(char symbol) {
  if (symbol == '#') return Terrain::kWall;
  return symbol == '-' ? Terrain::kGate : Terrain::kFloor;
}

std::vector<PieceView> list_pieces(const Puzzle& puzzle) {
  std::vector<PieceView> pieces;
  pieces.reserve(puzzle.classes.size());
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    const PieceClass& piece_class = puzzle.classes[class_index];
    for (const Piece& piece : piece_class.pieces) {
      pieces.push_back({.piece = &piece, .piece_class = &piece_class, .class_index = class_index});
    }
  }
  return pieces;
}

Position get_start_position(const Puzzle& puzzle) {
  Position position;
  for (const PieceView& view : list_pieces(puzzle)) position.push_back(view.piece->start_anchor);
  return position;
}

PieceAnchors assign_labels(const Puzzle& puzzle, Position position) {
  const auto get_column_order = [&](CellIndex anchor) {
    return std::pair(anchor % puzzle.column_count, anchor);
  };
  std::span<CellIndex> remaining_anchors = position;
  for (const PieceClass& piece_class : puzzle.classes) {
    const std::vector<Piece>& pieces = piece_class.pieces;
    const std::span<CellIndex> anchors = remaining_anchors.first(pieces.size());
    remaining_anchors = remaining_anchors.subspan(pieces.size());
    if (piece_class.moves_horizontally) continue;
    std::vector<CellIndex> sorted_anchors(anchors.begin(), anchors.end());
    std::ranges::sort(sorted_anchors, {}, get_column_order);
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      anchors[index] = sorted_anchors[std::ranges::count_if(pieces, [&](const Piece& other) {
        return get_column_order(other.start_anchor) < get_column_order(pieces[index].start_anchor);
      })];
    }
  }
  return position;
}

std::optional<std::vector<CellIndex>> find_covered_cells(const Puzzle& puzzle,
                                                         const PieceClass& piece_class,
                                                         CellIndex anchor) {
  std::vector<CellIndex> cells;
  cells.reserve(piece_class.shape.size());
  for (const CellOffset offset : piece_class.shape) {
    const std::optional<CellIndex> cell = offset_cell(puzzle, anchor, offset);
    if (!cell) return std::nullopt;
    cells.push_back(*cell);
  }
  return cells;
}

std::vector<CellIndex> get_covered_cells(const Puzzle& puzzle, const PieceClass& piece_class,
                                         CellIndex anchor) {
  auto cells = find_covered_cells(puzzle, piece_class, anchor);
  CHECK(cells.has_value(), "the piece at anchor={} is off the board", anchor);
  return std::move(*cells);
}

std::size_t count_empty_cells(const Puzzle& puzzle) {
  std::size_t count = puzzle.terrain.size() - std::ranges::count(puzzle.terrain, Terrain::kWall);
  for (const PieceClass& piece_class : puzzle.classes) {
    count -= piece_class.shape.size() * piece_class.pieces.size();
  }
  return count;
}

bool is_goal_position(const Puzzle& puzzle, const PieceAnchors& anchors) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  const auto occupants = map_cells_to_pieces(puzzle, anchors);
  const auto is_placed = [&](const GoalPlacement& placement) {
    return std::ranges::any_of(placement.anchors, [&](CellIndex anchor) {
      const std::optional<std::size_t> occupant = occupants[anchor];
      return occupant && anchors[*occupant] == anchor &&
             pieces[*occupant].class_index == placement.class_index;
    });
  };
  const auto is_empty = [&](CellIndex cell) { return !occupants[cell].has_value(); };
  return std::ranges::any_of(puzzle.goals, [&](const Goal& goal) {
    return std::ranges::all_of(goal.placements, is_placed) &&
           std::ranges::all_of(goal.empty_cells, is_empty);
  });
}

std::vector<std::string> format_position_rows(const Puzzle& puzzle, const PieceAnchors& anchors) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  const auto occupants = map_cells_to_pieces(puzzle, anchors);
  CellGrid grid = draw_terrain(puzzle);
  for (std::size_t cell = 0; cell < occupants.size(); ++cell) {
    if (const auto occupant = occupants[cell]) grid.cells[cell] = pieces[*occupant].piece->label;
  }
  return format_grid_rows(grid);
}

bool covers_gate(const Puzzle& puzzle, const PieceAnchors& anchors) {
  const auto occupants = map_cells_to_pieces(puzzle, anchors);
  for (std::size_t cell = 0; cell < occupants.size(); ++cell) {
    if (occupants[cell] && puzzle.terrain[cell] == Terrain::kGate) return true;
  }
  return false;
}

std::map<std::string, std::string> format_allowed_masks(const Puzzle& puzzle,
                                                        const PieceAnchors& anchors) {
  const auto occupants = map_cells_to_pieces(puzzle, anchors);
  std::vector<bool> is_named(puzzle.classes.size());
  for (const Goal& goal : puzzle.goals) {
    for (const GoalPlacement& placement : goal.placements) is_named[placement.class_index] = true;
  }
  std::map<std::string, std::string> masks;
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    const PieceClass& piece_class = puzzle.classes[class_index];
    std::string mask;
    bool is_implied = true;
    for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
      const Terrain terrain = occupants[cell] ? Terrain::kFloor : puzzle.terrain[cell];
      const bool is_open =
          terrain == Terrain::kFloor || (terrain == Terrain::kGate && is_named[class_index]);
      is_implied = is_implied && is_open == piece_class.is_cell_allowed[cell];
      mask += piece_class.is_cell_allowed[cell] ? '+' : '.';
      if ((cell + 1) % puzzle.column_count == 0) mask += '\n';
    }
    if (is_implied) continue;
    for (const Piece& piece : piece_class.pieces) masks[piece.label] = mask;
  }
  return masks;
}

bool are_rules_equal(const PieceClass& left, const PieceClass& right) {
  return std::tie(left.shape, left.moves_horizontally, left.moves_vertically, left.is_cell_allowed,
                  left.is_stop) == std::tie(right.shape, right.moves_horizontally,
                                            right.moves_vertically, right.is_cell_allowed,
                                            right.is_stop);
}

std::vector<std::vector<std::string>> list_class_groups(const Puzzle& puzzle) {
  const auto has_equal_class = [&](const PieceClass& piece_class) {
    return std::ranges::any_of(puzzle.classes, [&](const PieceClass& other) {
      return &other != &piece_class && are_rules_equal(other, piece_class);
    });
  };
  std::vector<std::vector<std::string>> groups;
  if (std::ranges::none_of(puzzle.classes, has_equal_class)) return groups;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::vector<std::string>& labels = groups.emplace_back();
    for (const Piece& piece : piece_class.pieces) labels.push_back(piece.label);
  }
  return groups;
}

std::vector<std::string> format_goal_rows(const Puzzle& puzzle, const Goal& goal) {
  CellGrid grid = draw_terrain(puzzle);
  for (const CellIndex cell : goal.empty_cells) grid.cells[cell] = '_';
  std::vector<std::size_t> placed_counts(puzzle.classes.size());
  for (const GoalPlacement& placement : goal.placements) {
    const PieceClass& piece_class = puzzle.classes[placement.class_index];
    const Piece& piece = piece_class.pieces.at(placed_counts[placement.class_index]++);
    for (const CellIndex cell : get_covered_cells(puzzle, piece_class, placement.anchors[0])) {
      grid.cells[cell] = piece.label;
    }
  }
  return format_grid_rows(grid);
}

}  // namespace neroli
