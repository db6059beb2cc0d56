// The scalar form of the lane encoding, for single keys.

#include <algorithm>
#include <bit>
#include <utility>

#include "search/moves/lane/lane_layout.h"

namespace neroli {

void LaneLayout::write_key(const Position& position, std::span<KeyWord> key) const {
  // The anchors of a horizontal class are in lane order already; a vertical class's are not.
  Position anchors = position;
  std::size_t first_index = 0;
  for (const std::size_t piece_count : class_piece_counts) {
    const auto [group_index, piece_index] = pieces_by_lane[first_index];
    if (groups[group_index].pieces[piece_index].cell_stride != 1) {
      std::ranges::sort(std::span(anchors).subspan(first_index, piece_count), {},
                        [&](CellIndex cell) { return std::pair(cell % column_count, cell); });
    }
    first_index += piece_count;
  }
  std::vector<std::uint32_t> matching_states(groups.size(), ~std::uint32_t{0});
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    const auto [group_index, piece_index] = pieces_by_lane[index];
    const LaneGroup& group = groups[group_index];
    for (std::size_t state = 0; state < group.state_count; ++state) {
      if (group.pieces[piece_index].anchors[state] != anchors[index]) {
        matching_states[group_index] &= ~(1U << state);
      }
    }
  }
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index].field.write_value(std::countr_zero(matching_states[index]), key);
  }
}

Position LaneLayout::read_position(std::span<const KeyWord> key) const {
  Position position;
  position.reserve(pieces_by_lane.size());
  for (const auto& [group_index, piece_index] : pieces_by_lane) {
    const LaneGroup& group = groups[group_index];
    position.push_back(group.pieces[piece_index].anchors[group.field.read_value(key)]);
  }
  std::size_t first_index = 0;
  for (const std::size_t piece_count : class_piece_counts) {
    std::ranges::sort(std::span(position).subspan(first_index, piece_count));
    first_index += piece_count;
  }
  return position;
}

}  // namespace neroli
