#include "search/matrices/line_mapper.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <ranges>

namespace neroli {

namespace {

using ItemList = boost::container::static_vector<ItemIndex, kMaxItemCellCount>;
using Cursor = WordGraph::Cursor;

// Walks the old and the new paths together, until they differ no more.
struct LineMapper {
  // Returns the first selected line from `line` on, or UINT32_MAX. Both are among the lines of the
  // block.
  [[nodiscard]] std::uint32_t find_selected_line(std::uint32_t line) const {
    line -= first_strip_line;
    std::uint64_t mask = ~std::uint64_t{0} << (line % 64);
    for (std::uint32_t index = line / 64; index < selected_lines.size(); ++index) {
      if (const std::uint64_t word = selected_lines[index] & mask)
        return first_strip_line + (64 * index) + std::countr_zero(word);
      mask = ~std::uint64_t{0};
    }
    return UINT32_MAX;
  }

  // Follows those of `added` that are nearer to the cut than `item`, and removes them.
  void insert_items(Cursor& target, std::span<const ItemIndex>& added, ItemIndex item) const {
    for (; !added.empty() &&
           (item == kNoItem || (side == kSuffixSide ? added[0] < item : added[0] > item));
         added = added.subspan(1)) {
      target = plan.graph.follow_item(target, side, added[0]);
    }
  }

  static std::uint32_t get_first_line(const Cursor& cursor) {
    return cursor.first_ranks[0] + cursor.first_ranks[1];
  }

  // Maps those paths of the cursors' common node that are in the strip.
  void add_ranges(const Cursor& source, const Cursor& target) {
    parity_change = source.parity ^ target.parity;
    for (std::uint32_t parity = 0; parity <= plan.move_parity; ++parity) {
      const std::uint32_t line_parity = source.parity ^ parity;
      const std::uint32_t rank = source.first_ranks[parity];
      const std::uint32_t first_rank = std::max(rank, strip.first_ranks[line_parity]);
      const std::uint32_t end_rank =
          std::min(rank + plan.graph.get_node(source.node).path_counts[side][parity],
                   strip.end_ranks[line_parity]);
      if (first_rank >= end_rank) continue;
      append_range(map[line_parity],
                   {first_rank - strip.first_ranks[line_parity],
                    target.first_ranks[parity] + first_rank - rank, end_rank - first_rank});
    }
  }

  // The paths of `source` are the lines before `end_line`.
  void map_paths(const Cursor& source, std::uint32_t end_line, Cursor target, CellSet removed_cells,
                 std::span<const ItemIndex> added) {
    const auto edges = plan.graph.list_edges(source.node, side);
    if (!added.empty()) insert_items(target, added, edges.empty() ? kNoItem : edges[0].item);
    if (removed_cells == 0 && added.empty()) {
      add_ranges(source, target);
      next_line = find_selected_line(end_line);
      return;
    }
    // LineSet has loaded the source's paths into the cache, but not the target's.
    for (const WordGraph::Edge& edge : plan.graph.list_edges(target.node, side))
      __builtin_prefetch(plan.graph.list_edges(edge.node, side).data());
    const std::uint32_t first_line = get_first_line(source);
    for (auto edge = edges.begin(); next_line < end_line; ++edge) {
      const std::uint32_t edge_end =
          edge + 1 == edges.end() ? end_line
                                  : first_line + edge[1].first_ranks[0] + edge[1].first_ranks[1];
      if (next_line < edge_end) {
        const CellSet cells = plan.board.get_item(edge->item).cells;
        Cursor next_target = target;
        std::span<const ItemIndex> rest = added;
        if ((cells & removed_cells) == 0) {
          insert_items(next_target, rest, edge->item);
          next_target = plan.graph.follow_item(next_target, side, edge->item);
        }
        map_paths(source.follow_edge(*edge), edge_end, next_target, removed_cells & ~cells, rest);
      }
    }
  }

  const MatrixPlan& plan;
  Side side;
  LineStrip strip;
  std::uint32_t first_strip_line;
  std::span<const std::uint64_t> selected_lines;
  RankMap& map;
  std::uint32_t next_line = find_selected_line(first_strip_line);
  std::uint32_t parity_change = 0;
};

void add_handovers(const MatrixPlan& plan, Side long_side, const Cursor& taken, ItemList& items,
                   std::vector<Handover>& handovers) {
  if (plan.graph.get_node(taken.node).level == plan.cut_level) {
    Cursor given{taken.node};
    for (const ItemIndex item : std::views::reverse(items))
      given = plan.graph.follow_item(given, get_other_side(long_side), item);
    handovers.push_back({taken, given.first_ranks});
    return;
  }
  for (const WordGraph::Edge& edge : plan.graph.list_edges(taken.node, long_side)) {
    items.push_back(edge.item);
    add_handovers(plan, long_side, taken.follow_edge(edge), items, handovers);
    items.pop_back();
  }
}

}  // namespace

std::uint32_t map_lines(const MatrixPlan& plan, const LineSet& lines,
                        std::span<const std::uint64_t> selected_lines, const MovePart& part,
                        WordGraph::NodeIndex joint, RankMap& map) {
  const Side side = lines.get_side();
  const WordGraph::NodeIndex node = lines.get_node();
  ItemList added;
  for (CellSet cells = part.added.empty_cells; cells != 0; cells &= cells - 1)
    added.push_back(plan.board.get_empty_item(cells));
  if (part.added.piece != kNoItem)
    added.insert(std::ranges::lower_bound(added, part.added.piece), part.added.piece);
  if (side == kPrefixSide) std::ranges::reverse(added);
  const CellSet piece_cells =
      part.removed.piece == kNoItem ? 0 : plan.board.get_item(part.removed.piece).cells;
  for (std::vector<RankRange>& ranges : map) ranges.clear();
  LineMapper mapper{plan, side, lines.get_strip(), lines.get_first_line(), selected_lines, map};
  mapper.map_paths({node}, plan.graph.get_node(node).count_paths(side), {joint},
                   piece_cells | part.removed.empty_cells, {added.data(), added.size()});
  return mapper.parity_change;
}

Side get_long_side(const MatrixPlan& plan, WordGraph::NodeIndex joint) {
  return plan.graph.get_node(joint).level > plan.cut_level ? kPrefixSide : kSuffixSide;
}

void list_handovers(const MatrixPlan& plan, WordGraph::NodeIndex joint,
                    std::vector<Handover>& handovers) {
  ItemList items;
  add_handovers(plan, get_long_side(plan, joint), {joint}, items, handovers);
}

}  // namespace neroli
