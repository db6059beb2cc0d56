#include "search/matrices/crossing_list.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>

#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

using NodeIndex = WordGraph::NodeIndex;

class CrossingFinder {
 public:
  CrossingFinder(const MatrixPlan& plan, NodeIndex node, const std::array<LineSet, 2>& lines,
                 CrossingList& list)
      : plan_(plan), node_(node), lines_(lines), list_(list) {}

  void add_move(const ItemMove& move) {
    std::array<MovePart, 2> parts;
    for (const Side side : kSides) {
      const LineSet& lines = lines_[side];
      parts[side] = {lines.get_pattern(move.source, move.swept_cells),
                     lines.get_pattern(move.target, move.swept_cells)};
      if (!lines.select_lines(parts[side].removed, selected_lines_[side])) return;
    }
    const NodeIndex joint = find_joint(parts[kSuffixSide]);
    const auto [entry, is_new] = handovers_by_joint_.try_emplace(joint);
    std::vector<Handover>& handovers = entry->second;
    if (is_new) list_handovers(plan_, joint, handovers);
    std::array<std::size_t, 2> first_maps{};
    MatrixIndex parity_bits = 0;
    for (const Side side : kSides) {
      first_maps[side] = map_part(side, parts[side], joint, handovers);
      parity_bits += get_parity_change(plan_.board, parts[side]) * get_parity_bit(side);
    }
    for (const Handover& handover : handovers) {
      const std::array maps{maps_[first_maps[kPrefixSide]++], maps_[first_maps[kSuffixSide]++]};
      if (maps[kPrefixSide].sizes == ByParity{} || maps[kSuffixSide].sizes == ByParity{}) continue;
      list_.crossings.push_back({&plan_.get_node_block(handover.taken.node),
                                 parity_bits ^ (handover.taken.parity * (kMatricesPerBand - 1)),
                                 maps});
    }
  }

 private:
  [[nodiscard]] NodeIndex find_joint(const MovePart& column_part) const {
    ItemCounts counts = plan_.graph.get_node(node_).counts;
    CellSet cells = plan_.graph.get_node(node_).cells;
    // The empty cells have the lowest field.
    const auto toggle_pattern = [&](const ItemPattern& pattern) {
      const Item piece = pattern.piece == kNoItem ? Item{} : plan_.board.get_item(pattern.piece);
      cells ^= pattern.empty_cells | piece.cells;
      return piece.count_unit + std::popcount(pattern.empty_cells);
    };
    counts -= toggle_pattern(column_part.removed);
    counts += toggle_pattern(column_part.added);
    return plan_.graph.find_node(counts, cells);
  }

  // Returns the index in maps_ of the part's map for the first handover. Many moves share a part.
  std::size_t map_part(Side side, const MovePart& part, NodeIndex joint,
                       std::span<const Handover> handovers) {
    const auto [entry, is_new] = first_maps_[side].try_emplace(
        {part.removed.empty_cells, part.added.empty_cells, part.removed.piece, part.added.piece},
        maps_.size());
    if (!is_new) return entry->second;
    map_lines(plan_, side, selected_lines_[side], part, node_, joint, joint_map_);
    maps_.resize(maps_.size() + handovers.size());
    const bool is_long_side = side == get_long_side(plan_, joint);
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
      const std::uint32_t joint_parity = parity ^ get_parity_change(plan_.board, part);
      std::span<RankRange> ranges = joint_map_[parity];
      CrossingList::LineMap* map = &maps_[entry->second];
      for (const Handover& handover : handovers) {
        map->firsts[parity] = list_.ranges.size();
        if (is_long_side) {
          const std::uint32_t target_parity = joint_parity ^ handover.taken.parity;
          take_ranges(ranges, handover.taken.first_ranks[target_parity],
                      plan_.graph.get_node(handover.taken.node).path_counts[side][target_parity]);
        } else {
          for (const RankRange& range : ranges)
            list_.ranges.push_back(
                {range.source, range.target + handover.given_ranks[joint_parity], range.size});
        }
        map->sizes[parity] = list_.ranges.size() - map->firsts[parity];
        ++map;
      }
    }
    return entry->second;
  }

  // Moves the front of `ranges`, up to the target first_rank + rank_count, to the list.
  void take_ranges(std::span<RankRange>& ranges, std::uint32_t first_rank,
                   std::uint32_t rank_count) {
    while (!ranges.empty() && ranges[0].target - first_rank < rank_count) {
      RankRange front = ranges[0].take_front(first_rank + rank_count - ranges[0].target);
      front.target -= first_rank;
      list_.ranges.push_back(front);
      if (ranges[0].size == 0) ranges = ranges.subspan(1);
    }
  }

  const MatrixPlan& plan_;
  NodeIndex node_;
  const std::array<LineSet, 2>& lines_;
  CrossingList& list_;
  boost::unordered_flat_map<NodeIndex, std::vector<Handover>> handovers_by_joint_;
  std::array<
      boost::unordered_flat_map<std::tuple<CellSet, CellSet, ItemIndex, ItemIndex>, std::size_t>, 2>
      first_maps_;
  std::vector<CrossingList::LineMap> maps_;
  std::array<LineSet::Bitmap, 2> selected_lines_;
  RankMap joint_map_;
};

}  // namespace

void list_crossings(const MatrixPlan& plan, NodeIndex node, const std::array<LineSet, 2>& lines,
                    TableLimit& limit, CrossingList& list) {
  list.ranges.clear();
  list.crossings.clear();
  CrossingFinder finder(plan, node, lines, list);
  const CellSet empty_cells =
      lines[kPrefixSide].get_empty_cells() | lines[kSuffixSide].get_empty_cells();
  for (const LineSet& source_lines : lines) {
    for (const ItemIndex source : source_lines.get_items()) {
      const CellSet usable_cells = empty_cells | plan.board.get_item(source).cells;
      for (const ItemMove& move : plan.rules.moves[source]) {
        if ((move.swept_cells & ~usable_cells) == 0 && !source_lines.is_inner_move(move))
          finder.add_move(move);
      }
      limit.admit_bytes(2 * list.get_byte_count());  // A growing array is copied.
    }
  }
}

}  // namespace neroli
