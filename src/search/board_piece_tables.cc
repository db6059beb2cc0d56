#include "search/board_piece_tables.h"

#include <algorithm>

namespace neroli {
namespace {

void add_steps(const BoardClass& board_class, int bit, AnchorEntry& entry) {
  const std::vector<int>& bits = board_class.anchor_bits;
  for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
    const StepAxis& axis = direction < 2 ? board_class.horizontal : board_class.vertical;
    const bool is_forward = direction % 2 == 0;
    const int edge = is_forward ? bit : bit - axis.distance;
    entry.neighbors[direction] = bits.size();
    if (edge < 0 || !axis.edges.has_bit(edge)) continue;
    const int next = is_forward ? bit + axis.distance : edge;
    const OffsetSet& entered = is_forward ? axis.forward_cells : axis.backward_cells;
    entry.neighbors[direction] = std::ranges::lower_bound(bits, next) - bits.begin();
    entry.entered_bits[direction] = (8 * kFirstCellByte) + edge + entered.offsets.front();
  }
}

// Returns the greatest offsets of the shape's cells from its anchor: up, left, down and right.
std::array<int, 4> measure_shape(const BoardClass& board_class, int row_stride) {
  const int anchor = board_class.anchor_bits.front();
  std::array<int, 4> extents{};
  for (const int offset : board_class.shape.offsets) {
    const int column = ((anchor + offset) % row_stride) - (anchor % row_stride);
    extents[1] = std::max(extents[1], -column);
    extents[2] = (offset - column) / row_stride;
    extents[3] = std::max(extents[3], column);
  }
  return extents;
}

CellBox create_box(const std::array<int, 4>& extents, int row, int column) {
  const std::array<int, 4> sides{-row, -column, row, column};
  CellBox box{0};
  for (std::size_t side = 0; side < sides.size(); ++side) {
    box.bytes |= static_cast<std::uint32_t>(64 + sides[side] + extents[side]) << (8 * side);
  }
  return box;
}

}  // namespace

PieceTables::PieceTables(const BoardClass& board_class, int row_stride)
    : board_class(&board_class),
      shape_word_count(((board_class.shape.offsets.back() + 7) / 64) + 1),
      shape_words(8 * shape_word_count) {
  for (std::size_t anchor = 0; anchor < 8; ++anchor) {
    for (const int offset : board_class.shape.offsets) {
      const std::size_t bit = anchor + offset;
      shape_words[(anchor * shape_word_count) + (bit / 64)] |= std::uint64_t{1} << (bit % 64);
    }
  }
  const std::array<int, 4> extents = measure_shape(board_class, row_stride);
  for (const int bit : board_class.anchor_bits) {
    anchors.push_back({.shape_words = &shape_words[bit % 8 * shape_word_count],
                       .box = create_box(extents, bit / row_stride, bit % row_stride),
                       .byte_offset = static_cast<std::uint16_t>(kFirstCellByte + (bit / 8))});
    add_steps(board_class, bit, anchors.back());
  }
  anchors.push_back({.shape_words = shape_words.data()});
  for (const BitmapField& bitmap : board_class.bitmap_fields) {
    for (int bit = 0; bit < std::popcount(bitmap.field.value_mask); ++bit) {
      bitmap_bits.push_back({bitmap.field.word_index, bitmap.field.shift + bit, 1});
    }
  }
}

}  // namespace neroli
