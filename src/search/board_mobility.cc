#include "search/board_mobility.h"

#include <algorithm>
#include <random>

namespace neroli {
namespace {

// Each attempt draws a piece and a direction.
constexpr std::size_t kAttemptCount = 1 << 15;

struct WalkPiece {
  std::size_t class_index;
  std::size_t index_in_class;
};

}  // namespace

void sample_mobility(const Position& start, BoardLayout& layout) {
  std::vector<std::uint32_t> step_counts(layout.classes.size());
  std::vector<std::vector<int>> anchors;  // By class.
  std::vector<WalkPiece> pieces;
  std::vector<std::uint8_t> is_covered(layout.cell_by_bit.size());
  const auto cover_cells = [&](const OffsetSet& cells, int bit, bool value) {
    for (const int offset : cells.offsets) is_covered[bit + offset] = value ? 1 : 0;
  };
  for (const BoardClass& board_class : layout.classes) {
    anchors.push_back(layout.list_anchor_bits(board_class, start));
    for (std::size_t index = 0; index < anchors.back().size(); ++index) {
      pieces.push_back({anchors.size() - 1, index});
      cover_cells(board_class.shape, anchors.back()[index], true);
    }
  }
  std::mt19937 random;
  for (std::size_t attempt = 0; attempt < kAttemptCount; ++attempt) {
    const std::uint64_t draw = random();
    const auto [class_index, index_in_class] = pieces[(draw * pieces.size()) >> 32];
    const BoardClass& board_class = layout.classes[class_index];
    const StepAxis& axis = (draw & 1) == 0 ? board_class.horizontal : board_class.vertical;
    const bool is_forward = (draw & 2) == 0;
    int& anchor = anchors[class_index][index_in_class];
    const int edge = is_forward ? anchor : anchor - axis.distance;
    const OffsetSet& entered = is_forward ? axis.forward_cells : axis.backward_cells;
    if (edge < 0 || !axis.edges.has_bit(edge) ||
        std::ranges::any_of(
            entered.offsets, [&](int offset) { return is_covered[edge + offset] != 0; })) {
      continue;
    }
    cover_cells(entered, edge, true);
    cover_cells(is_forward ? axis.backward_cells : axis.forward_cells, edge, false);
    ++step_counts[class_index];
    anchor = is_forward ? anchor + axis.distance : edge;
  }
  for (std::size_t index = 0; index < layout.classes.size(); ++index) {
    layout.classes[index].mobility = step_counts[index] / anchors[index].size();
  }
}

}  // namespace neroli
