#include "render/piece_colors.h"

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <tuple>

#include "puzzle/position.h"

namespace neroli {
namespace {

// Light enough for dark labels, and none is near the target's red.
constexpr std::array<Color, 20> kPieceColors = {0x8fd18a, 0x79b8ee, 0xf7dc5c, 0xc5a0e8, 0xf9b062,
                                                0x5fcfc4, 0xf7b8d8, 0xc4a484, 0xbcc3cc, 0xcde35e,
                                                0x8f96e8, 0xe3cfa0, 0x4fae78, 0xc6ecfa, 0xdd84c8,
                                                0xb5ad4a, 0xcff2d0, 0x6f9fb0, 0xe9dcfa, 0x9a9088};

using RotatedShape = std::vector<CellOffset>;

// Returns the least of the four rotations of `shape`, with its first cell at {0, 0}.
RotatedShape normalize_rotation(RotatedShape shape) {
  RotatedShape least_shape = shape;
  for (int turn = 1; turn < 4; ++turn) {
    for (CellOffset& cell : shape) cell = {cell.column, -cell.row};
    std::ranges::sort(shape);
    const CellOffset first = shape.front();
    for (CellOffset& cell : shape) cell = {cell.row - first.row, cell.column - first.column};
    least_shape = std::min(least_shape, shape);
  }
  return least_shape;
}

// Returns the shapes of all pieces but red targets, by label.
std::map<std::string, RotatedShape> collect_piece_shapes(const Puzzle& puzzle) {
  const std::optional<std::size_t> target_index = find_target_class(puzzle);
  std::map<std::string, RotatedShape> shapes;
  for (const PieceView& view : list_pieces(puzzle)) {
    if (view.class_index != target_index)
      shapes[view.piece->label] = normalize_rotation(view.piece_class->shape);
  }
  return shapes;
}

bool has_one_shape_per_label(std::span<const Puzzle* const> puzzles) {
  std::map<std::string, RotatedShape> first_shapes;
  for (const Puzzle* puzzle : puzzles) {
    for (const auto& [label, shape] : collect_piece_shapes(*puzzle)) {
      if (first_shapes.try_emplace(label, shape).first->second != shape) return false;
    }
  }
  return true;
}

}  // namespace

std::vector<PieceColors> choose_piece_colors(std::span<const Puzzle* const> puzzles,
                                             bool are_labels_positional) {
  const bool is_label_physical = !are_labels_positional && has_one_shape_per_label(puzzles);
  // The key is a shape, and a label or an ordinal number.
  std::map<std::tuple<RotatedShape, std::string>, std::size_t> color_indices;
  std::vector<PieceColors> pack_colors;
  for (const Puzzle* puzzle : puzzles) {
    PieceColors& colors = pack_colors.emplace_back();
    std::map<RotatedShape, int> piece_counts;
    for (const auto& [label, shape] : collect_piece_shapes(*puzzle)) {
      const std::string name = is_label_physical ? label : std::to_string(piece_counts[shape]++);
      const std::size_t index =
          color_indices.try_emplace({shape, name}, color_indices.size()).first->second;
      colors[label] = kPieceColors.at(index % kPieceColors.size());
    }
    for (const std::size_t class_index : collect_named_classes(*puzzle)) {
      const std::vector<Piece>& pieces = puzzle->classes[class_index].pieces;
      if (!colors.contains(pieces[0].label)) continue;
      for (const Piece& piece : pieces) colors[piece.label] = colors.at(pieces[0].label);
    }
  }
  return pack_colors;
}

}  // namespace neroli
