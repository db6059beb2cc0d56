#include "search/bounds/board_symmetry.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

namespace neroli {
namespace {

// The three bits of `orientation` flip the rows, flip the columns and transpose the rectangle
// around the floor. Returns nullopt if that changes the floor.
std::optional<std::vector<CellIndex>> map_floor(const AbstractBoard& board, int orientation) {
  const int width = board.puzzle.column_count;
  const int top = board.floor_cells.front() / width;
  const int bottom = board.floor_cells.back() / width;
  const auto [left, right] = std::ranges::minmax(
      board.floor_cells | std::views::transform([&](CellIndex cell) { return cell % width; }));
  const bool transposes = (orientation & 4) != 0;
  if (transposes && bottom - top != right - left) return std::nullopt;
  std::vector<CellIndex> images(board.rules.get_cell_count());
  std::iota(images.begin(), images.end(), 0);
  for (const CellIndex cell : board.floor_cells) {
    int row = (orientation & 1) != 0 ? bottom - (cell / width) : (cell / width) - top;
    int column = (orientation & 2) != 0 ? right - (cell % width) : (cell % width) - left;
    if (transposes) std::swap(row, column);
    images[cell] = static_cast<CellIndex>(((top + row) * width) + left + column);
    if (board.puzzle.terrain[images[cell]] == Terrain::kWall) return std::nullopt;
  }
  return images;
}

bool preserves_moves(const AbstractBoard& board, const PieceKind& kind,
                     const std::vector<CellIndex>& images) {
  const auto has_step = [&](CellIndex source, CellIndex target) {
    return std::ranges::any_of(kStepDirections, [&](Direction direction) {
      return board.rules.take_step(kind.class_index, source, direction) == target;
    });
  };
  const auto preserves_cell = [&](CellIndex cell) {
    return (kind.slot_by_anchor[cell] == kNoSlot) ==
               (kind.slot_by_anchor[images[cell]] == kNoSlot) &&
           std::ranges::all_of(board.neighbors[cell], [&](CellIndex neighbor) {
             return has_step(cell, neighbor) == has_step(images[cell], images[neighbor]);
           });
  };
  return board.rules.get_cell_offsets(kind.class_index).size() == 1 &&
         std::ranges::all_of(board.floor_cells, preserves_cell);
}

}  // namespace

std::vector<BoardSymmetry> list_board_symmetries(const AbstractBoard& board) {
  std::vector<BoardSymmetry> symmetries;
  for (int orientation = 0; orientation < 8; ++orientation) {
    std::optional<std::vector<CellIndex>> images = map_floor(board, orientation);
    if (!images) continue;
    BoardSymmetry& symmetry = symmetries.emplace_back(BoardSymmetry{std::move(*images), {}});
    for (const PieceKind& kind : board.kinds) {
      symmetry.preserves_kind.push_back(orientation == 0 ||
                                        preserves_moves(board, kind, symmetry.images));
    }
  }
  return symmetries;
}

}  // namespace neroli
