#include "search/matrices/crossing_list.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <tuple>

#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

using NodeIndex = WordGraph::NodeIndex;

class CrossingFinder {
 public:
  CrossingFinder(const MatrixPlan& plan, const MatrixBand& band,
                 const std::array<LineSet, 2>& lines, CrossingList& list)
      : plan_(plan), band_(band), lines_(lines), list_(list) {}

  // The move's piece starts on `source_side`.
  void add_move(const ItemMove& move, Side source_side) {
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
    std::array<std::size_t, 2> groups{};
    MatrixIndex parity_bits = 0;
    for (const Side side : kSides) {
      const MappedPart mapped = map_part(side, parts[side], joint, handovers);
      groups[side] = mapped.first_group;
      parity_bits += mapped.parity_change * get_parity_bit(side);
    }
    const bool is_inner_move = lines_[source_side].is_inner_move(move);
    const bool is_exclusive = std::ranges::count(plan_.exclusive_moves, move.swept_cells) > 0;
    for (const Handover& handover : handovers) {
      const auto column_maps = list_maps(groups[kSuffixSide]++);
      for (const std::uint32_t row_map : list_maps(groups[kPrefixSide]++)) {
        for (const std::uint32_t column_map : column_maps) {
          const std::array maps{row_map, column_map};
          const BandIndex target = plan_.get_node_block(handover.taken.node)
                                       .get_band_index(list_.maps[row_map].target_strip,
                                                       list_.maps[column_map].target_strip);
          if (is_inner_move && target == band_.index) {
            list_.inner_maps[source_side].push_back({maps[source_side], move.is_direct});
          } else {
            list_.crossings.push_back(
                {(target * kMatricesPerBand) +
                     (parity_bits ^ (handover.taken.parity * (kMatricesPerBand - 1))),
                 maps, is_exclusive});
          }
        }
      }
    }
  }

 private:
  using RangeSpans = std::array<std::span<RankRange>, 2>;  // By the source's parity.

  struct MappedPart {
    std::uint32_t first_group = 0;  // That of the first handover.
    std::uint32_t parity_change = 0;
  };

  // A group has the maps of one part for one handover, one per target strip.
  [[nodiscard]] std::ranges::iota_view<std::uint32_t, std::uint32_t> list_maps(
      std::size_t group) const {
    return {first_maps_[group], first_maps_[group + 1]};
  }

  [[nodiscard]] NodeIndex find_joint(const MovePart& column_part) const {
    WordGraph::Suffix suffix = plan_.graph.get_suffix(band_.node);
    // The empty cells have the lowest field.
    const auto toggle_pattern = [&](const ItemPattern& pattern) {
      const Item piece = pattern.piece == kNoItem ? Item{} : plan_.board.get_item(pattern.piece);
      suffix.cells ^= pattern.empty_cells | piece.cells;
      return piece.count_unit + count_cells(pattern.empty_cells);
    };
    suffix.counts -= toggle_pattern(column_part.removed);
    suffix.counts += toggle_pattern(column_part.added);
    return plan_.graph.find_node(suffix);
  }

  // Many moves share a part.
  MappedPart map_part(Side side, const MovePart& part, NodeIndex joint,
                      std::span<const Handover> handovers) {
    const auto [entry, is_new] = mapped_parts_[side].try_emplace(
        {part.removed.empty_cells, part.added.empty_cells, part.removed.piece, part.added.piece});
    if (!is_new) return entry->second;
    const std::uint32_t parity_change =
        map_lines(plan_, lines_[side], selected_lines_[side], part, joint, joint_map_);
    entry->second = {static_cast<std::uint32_t>(first_maps_.size() - 1), parity_change};
    const bool is_long_side = side == get_long_side(plan_, joint);
    RangeSpans ranges{joint_map_[0], joint_map_[1]};
    for (const Handover& handover : handovers) {
      const std::uint32_t target_change = parity_change ^ handover.taken.parity;
      ByParity offsets{};
      for (const std::uint32_t parity : {0, 1}) {
        offsets[parity] = is_long_side ? -handover.taken.first_ranks[parity ^ target_change]
                                       : handover.given_ranks[parity ^ parity_change];
      }
      // Each handover has some lines of the long side, and all lines of the short side.
      if (!is_long_side) {
        if (handovers.size() > 1) copied_map_ = joint_map_;
        RankMap& map = handovers.size() > 1 ? copied_map_ : joint_map_;
        ranges = {map[0], map[1]};
      }
      add_maps(handover.taken.node, side, target_change, offsets, ranges);
      first_maps_.push_back(list_.maps.size());
    }
    return entry->second;
  }

  // Takes the front of `ranges` whose targets, plus `offsets`, are ranks of `node`.
  void add_maps(NodeIndex node, Side side, std::uint32_t parity_change, const ByParity& offsets,
                RangeSpans& ranges) {
    constexpr std::uint32_t kNoStrip = ~0U;
    const MatrixBlock& block = plan_.get_node_block(node);
    const ByParity& line_counts = plan_.graph.get_node(node).path_counts[side];
    for (;;) {
      CrossingList::LineMap map{.target_strip = kNoStrip};
      for (const std::uint32_t parity : {0, 1}) {
        if (ranges[parity].empty()) continue;
        const std::uint32_t rank = ranges[parity][0].target + offsets[parity];
        if (rank >= line_counts[parity ^ parity_change]) continue;
        map.target_strip =
            std::min(map.target_strip, plan_.find_strip(block, side, parity ^ parity_change, rank));
      }
      if (map.target_strip == kNoStrip) return;
      const LineStrip strip = plan_.get_strip(block, side, map.target_strip);
      map.target_pitch = MatrixLayout::compute_pitch(strip.get_line_counts());
      for (const std::uint32_t parity : {0, 1}) {
        map.firsts[parity] = list_.ranges.size();
        take_ranges(ranges[parity], strip.first_ranks[parity ^ parity_change] - offsets[parity],
                    strip.get_line_counts()[parity ^ parity_change]);
        map.sizes[parity] = list_.ranges.size() - map.firsts[parity];
      }
      list_.maps.push_back(map);
    }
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
  const MatrixBand& band_;
  const std::array<LineSet, 2>& lines_;
  CrossingList& list_;
  boost::unordered_flat_map<NodeIndex, std::vector<Handover>> handovers_by_joint_;
  std::array<
      boost::unordered_flat_map<std::tuple<CellSet, CellSet, ItemIndex, ItemIndex>, MappedPart>, 2>
      mapped_parts_;
  std::vector<std::uint32_t> first_maps_{0};  // By group, and one more.
  std::array<LineSet::Bitmap, 2> selected_lines_;
  RankMap joint_map_;
  RankMap copied_map_;
};

}  // namespace

void list_crossings(const MatrixPlan& plan, const MatrixBand& band,
                    const std::array<LineSet, 2>& lines, TableLimit& limit, CrossingList& list) {
  list.ranges.clear();
  list.maps.clear();
  list.crossings.clear();
  CrossingFinder finder(plan, band, lines, list);
  const CellSet empty_cells =
      lines[kPrefixSide].get_empty_cells() | lines[kSuffixSide].get_empty_cells();
  for (const Side side : kSides) {
    list.inner_maps[side].clear();
    for (const ItemIndex source : lines[side].get_items()) {
      const CellSet usable_cells = empty_cells | plan.board.get_item(source).cells;
      for (const ItemMove& move : plan.rules.moves[source]) {
        if ((move.swept_cells & ~usable_cells) == 0 && !lines[side].is_closed_move(move))
          finder.add_move(move, side);
      }
      limit.admit_bytes(2 * list.get_byte_count());  // A growing array is copied.
    }
  }
}

}  // namespace neroli
