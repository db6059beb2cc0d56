#include "search/moves/board/bit_planes.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/bits.h"
#include "search/moves/board/board_layout.h"

namespace neroli {
namespace {

// Decoding tests every label, so it is slower than a rank list for fewer pieces.
constexpr std::size_t kMaxLabelsPerPiece = 4;

// Returns the number of the class's edges that join the two sets of anchors.
int count_cut_edges(const BoardClass& board_class, std::uint64_t first, std::uint64_t second) {
  int count = 0;
  for (const StepAxis* axis : {&board_class.horizontal, &board_class.vertical}) {
    count += std::popcount(axis->edges.words[0] & ((first & (second >> axis->distance)) |
                                                   (second & (first >> axis->distance))));
  }
  return count;
}

// Splits `anchors`, in row or in column order, into two parts of at most `max_size` anchors.
// Returns the first part of the split with the least ratio of cut edges to separated pairs.
// Precondition: max_size < popcount(anchors) <= 2 * max_size.
std::uint64_t bisect_anchors(const BoardClass& board_class, int row_stride, std::uint64_t anchors,
                             int max_size) {
  std::vector<int> by_row;
  visit_bits({&anchors, 1}, [&](std::size_t bit) { by_row.push_back(static_cast<int>(bit)); });
  std::vector<int> by_column = by_row;
  std::ranges::sort(by_column, {}, [&](int bit) { return std::pair(bit % row_stride, bit); });
  std::uint64_t best_part = 0;
  int best_edge_count = 1;
  int best_pair_count = 0;
  for (const std::span<const int> bits : {std::span(by_row), std::span(by_column)}) {
    std::uint64_t part = 0;
    for (int size = 1; size <= max_size; ++size) {
      part |= std::uint64_t{1} << bits[size - 1];
      const int other_size = std::popcount(anchors) - size;
      const int edge_count = count_cut_edges(board_class, part, anchors ^ part);
      if (other_size > max_size ||
          edge_count * best_pair_count >= best_edge_count * size * other_size) {
        continue;
      }
      best_part = part;
      best_edge_count = edge_count;
      best_pair_count = size * other_size;
    }
  }
  return best_part;
}

}  // namespace

KeyWord BitPlanes::encode_anchor(int anchor_bit) const {
  KeyWord value = 0;
  for (std::size_t plane = 0; plane < anchors_by_plane.size(); ++plane) {
    value |= ((anchors_by_plane[plane] >> anchor_bit) & 1) << (plane * piece_count);
  }
  return value;
}

int BitPlanes::decode_anchor(KeyWord value) const {
  std::size_t label = 0;
  for (std::size_t plane = 0; plane < anchors_by_plane.size(); ++plane) {
    label |= ((value >> (plane * piece_count)) & 1) << plane;
  }
  return std::countr_zero(anchor_by_label[label]);
}

void plan_bit_planes(BoardClass& board_class, int row_stride) {
  if (!board_class.are_pieces_distinct) return;
  std::vector<KeyField>& fields = board_class.rank_fields;
  const std::size_t plane_count = std::popcount(fields.back().value_mask);
  const std::size_t label_count = std::size_t{1} << plane_count;
  if (plane_count < BitPlanes::kMinPlaneCount || label_count > kMaxLabelsPerPiece * fields.size()) {
    return;
  }
  BitPlanes& planes = board_class.bit_planes.emplace();
  planes.piece_count = static_cast<int>(fields.size());
  planes.lowest_plane = fields.back();
  planes.lowest_plane.value_mask = (KeyWord{1} << planes.piece_count) - 1;
  planes.anchors_by_plane.resize(plane_count);
  // An element has all anchors that share the bits of its label in the planes so far.
  planes.anchor_by_label.resize(label_count);
  planes.anchor_by_label[0] = board_class.reachable_anchors.words[0];
  KeyWord value_mask = 0;
  for (std::size_t plane = plane_count; plane-- > 0;) {
    value_mask |= KeyWord{1} << (plane * planes.piece_count);
    const int max_size = 1 << plane;
    for (std::size_t label = 0; label < label_count; label += std::size_t{2} << plane) {
      std::uint64_t& anchors = planes.anchor_by_label[label];
      if (std::popcount(anchors) <= max_size) continue;
      const std::uint64_t part = bisect_anchors(board_class, row_stride, anchors, max_size);
      anchors ^= part;
      planes.anchor_by_label[label + max_size] = part;
      planes.anchors_by_plane[plane] |= part;
    }
  }
  int shift = planes.lowest_plane.shift + planes.piece_count;
  for (KeyField& field : fields) {
    field.shift = --shift;
    field.value_mask = value_mask;
  }
}

}  // namespace neroli
