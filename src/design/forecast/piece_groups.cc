#include "design/forecast/piece_groups.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "puzzle/cell_grid.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

// Returns the row, or row_count plus the column, that a straight piece cannot leave.
std::optional<int> find_lane(const Puzzle& puzzle, const PieceView& view) {
  const PieceClass& piece_class = *view.piece_class;
  if (!piece_class.moves_vertically && is_horizontal_line(piece_class.shape)) {
    return view.piece->start_anchor / puzzle.column_count;
  }
  if (!piece_class.moves_horizontally && is_vertical_line(piece_class.shape)) {
    return puzzle.row_count + (view.piece->start_anchor % puzzle.column_count);
  }
  return std::nullopt;
}

std::vector<BoardMask> find_reachable_stops(const Puzzle& puzzle) {
  const RuleTable rules(puzzle);
  std::vector<BoardMask> anchors = find_reachable_anchors(puzzle, rules);
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    for (CellIndex anchor = 0; anchor != rules.get_cell_count(); ++anchor) {
      if (!rules.is_stop(rules.get_piece_classes()[index], anchor)) anchors[index].reset(anchor);
    }
  }
  return anchors;
}

// Returns one ID per piece. Identical pieces of one group receive the union of their `anchors`.
std::vector<std::size_t> assign_group_ids(const Puzzle& puzzle, std::vector<BoardMask>& anchors) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  std::vector<std::size_t> group_ids;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    const std::optional<int> lane = find_lane(puzzle, pieces[index]);
    group_ids.push_back(lane ? pieces.size() + *lane : index);
    for (std::size_t other = 0; other < index && !lane; ++other) {
      if (pieces[other].class_index == pieces[index].class_index &&
          (anchors[other] & anchors[index]).any()) {
        anchors[index] |= anchors[other];
        std::ranges::replace(group_ids, other, index);
      }
    }
  }
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    if (group_ids[index] < pieces.size()) anchors[index] = anchors[group_ids[index]];
  }
  return group_ids;
}

// Sets the arrays of `member`, whose anchors are known.
void store_arrays(GroupMember& member, std::vector<double> completion_counts) {
  const std::size_t cell_count = completion_counts.size() - 1;
  std::vector<CellIndex> next_anchors(cell_count + 1, static_cast<CellIndex>(cell_count));
  for (std::size_t cell = cell_count; cell-- > 0;) {
    next_anchors[cell] =
        member.anchors[cell] ? static_cast<CellIndex>(cell) : next_anchors[cell + 1];
  }
  const auto arrays =
      std::make_shared<const std::pair<std::vector<double>, std::vector<CellIndex>>>(
          std::move(completion_counts), std::move(next_anchors));
  member.completion_counts = arrays->first;
  member.next_anchors = arrays->second;
  member.storage = arrays;
}

void count_completions(std::size_t cell_count, PieceGroup& group) {
  for (std::size_t index = group.size() - 1; index-- > 0;) {
    std::vector<double> counts(cell_count + 1);
    std::size_t anchor_distance = 1;  // The least distance to the next member's anchor.
    while (group[index].is_in_lane && (group[index].shape >> anchor_distance).any())
      ++anchor_distance;
    for (std::size_t cell = cell_count; cell-- > 0;) {
      counts[cell] =
          counts[cell + 1] + (group[index].anchors[cell]
                                  ? group[index + 1].completion_counts[cell + anchor_distance]
                                  : 0);
    }
    store_arrays(group[index], std::move(counts));
  }
}

}  // namespace

std::vector<PieceGroup> create_piece_groups(const Puzzle& puzzle) {
  std::vector<BoardMask> anchors = find_reachable_stops(puzzle);
  const std::vector<std::size_t> group_ids = assign_group_ids(puzzle, anchors);
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  std::map<std::size_t, std::map<CellIndex, std::size_t>> piece_indices;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    piece_indices[group_ids[index]][pieces[index].piece->start_anchor] = index;
  }
  GroupMember last_member;
  store_arrays(last_member, std::vector<double>(puzzle.terrain.size() + 1, 1));
  std::vector<PieceGroup> groups;
  for (const auto& [group_id, indices] : piece_indices) {
    PieceGroup& group = groups.emplace_back();
    for (const auto& [start_anchor, index] : indices) {
      group.push_back({create_shape_mask(puzzle, *pieces[index].piece_class),
                       anchors[index],
                       /*is_in_lane=*/group_id >= pieces.size(),
                       {},
                       {},
                       nullptr});
    }
    group.push_back(last_member);
    count_completions(puzzle.terrain.size(), group);
  }
  return groups;
}

}  // namespace neroli
