#include "search/moves/solution_moves.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <iterator>
#include <map>
#include <string>

#include "base/check.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

struct Direction {
  char letter;
  CellOffset offset;
};

// In alphabetical order, so that a breadth-first search finds the alphabetically first path.
constexpr std::array<Direction, 4> kDirections{
    {{'D', {1, 0}}, {'L', {0, -1}}, {'R', {0, 1}}, {'U', {-1, 0}}}};

struct PlacedPiece {
  const PieceClass* piece_class;
  std::string label;
  CellIndex anchor;
};

// Returns which cells `moved_piece` may cover while the other `pieces` stay.
std::vector<bool> find_free_cells(const Puzzle& puzzle, const std::vector<PlacedPiece>& pieces,
                                  const PlacedPiece& moved_piece) {
  std::vector<bool> is_free = moved_piece.piece_class->is_cell_allowed;
  for (const PlacedPiece& piece : pieces) {
    if (&piece == &moved_piece) continue;
    for (const CellOffset& offset : piece.piece_class->shape) {
      is_free[piece.anchor + (offset.row * puzzle.column_count) + offset.column] = false;
    }
  }
  return is_free;
}

std::string find_path(const Puzzle& puzzle, const std::vector<bool>& is_free,
                      const PlacedPiece& piece, CellIndex destination) {
  const PieceClass& piece_class = *piece.piece_class;
  const auto can_place = [&](CellIndex anchor) {
    return std::ranges::all_of(piece_class.shape, [&](CellOffset offset) {
      return is_free[anchor + (offset.row * puzzle.column_count) + offset.column];
    });
  };
  std::vector<CellIndex> queue{piece.anchor};
  std::map<CellIndex, std::string> paths{{piece.anchor, ""}};
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const CellIndex anchor = queue[index];
    for (const auto& [letter, offset] : kDirections) {
      const auto next = step_anchor(puzzle, piece_class, anchor, offset);
      if (next && can_place(*next) && paths.try_emplace(*next, paths.at(anchor) + letter).second) {
        queue.push_back(*next);
      }
    }
  }
  // A legal step or slide is a straight line, and therefore the only shortest path.
  const auto path = paths.find(destination);
  CHECK(path != paths.end(), "piece {} has no path from anchor={} to destination={}", piece.label,
        piece.anchor, destination);
  return path->second;
}

// Moves the one element of `pieces` that is not where `position` has a piece of its class.
Move apply_move(const Puzzle& puzzle, const Position& position, std::vector<PlacedPiece>& pieces) {
  std::size_t first_index = 0;
  for (const PieceClass& piece_class : puzzle.classes) {
    const auto anchors = std::span(position).subspan(first_index, piece_class.pieces.size());
    const auto members = std::span(pieces).subspan(first_index, piece_class.pieces.size());
    first_index += piece_class.pieces.size();
    const auto moved_piece = std::ranges::find_if(members, [&](const PlacedPiece& piece) {
      return !std::ranges::binary_search(anchors, piece.anchor);
    });
    if (moved_piece == members.end()) continue;
    const CellIndex destination = *std::ranges::find_if(anchors, [&](CellIndex anchor) {
      return std::ranges::find(members, anchor, &PlacedPiece::anchor) == members.end();
    });
    Move move{.piece = moved_piece->label,
              .path = find_path(puzzle, find_free_cells(puzzle, pieces, *moved_piece), *moved_piece,
                                destination)};
    moved_piece->anchor = destination;
    return move;
  }
  CHECK(false, "two consecutive positions are equal, piece_count={}", pieces.size());
}

std::vector<PlacedPiece> place_pieces(const Puzzle& puzzle, const Position& position) {
  std::vector<PlacedPiece> pieces;
  for (const PieceClass& piece_class : puzzle.classes) {
    for (const Piece& piece : piece_class.pieces) {
      pieces.push_back({&piece_class, piece.label, position[pieces.size()]});
    }
  }
  return pieces;
}

}  // namespace

Move derive_move(const Puzzle& puzzle, const Position& source, const Position& destination) {
  std::vector<PlacedPiece> pieces = place_pieces(puzzle, source);
  return apply_move(puzzle, destination, pieces);
}

std::vector<Move> derive_solution_moves(const Puzzle& puzzle, std::span<const Position> positions) {
  std::vector<PlacedPiece> pieces = place_pieces(puzzle, positions.front());
  std::vector<Move> moves;
  for (std::size_t index = 1; index < positions.size(); ++index) {
    moves.push_back(apply_move(puzzle, positions[index], pieces));
  }
  return moves;
}

}  // namespace neroli
