#include "search/matrices/word_graph.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace neroli {

WordGraph::WordGraph(const ItemBoard& board, std::size_t max_node_count,
                     const ProgressHandler& report_progress) {
  const std::vector<Link> links = enumerate_prefixes(board, max_node_count, report_progress);
  node_indices_.reserve(nodes_.size());
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    node_indices_.emplace(suffixes_[index], index);
    if (node.level == levels_.size()) levels_.push_back({.first_node = index});
    ++levels_.back().node_count;
  }
  for (const Side side : kSides) {
    add_edges(board, links, side);
    rank_paths(side);
  }
}

// Fills nodes_ with the prefixes that a word continues, and returns the links between them.
std::vector<WordGraph::Link> WordGraph::enumerate_prefixes(const ItemBoard& board,
                                                           std::size_t max_node_count,
                                                           const ProgressHandler& report_progress) {
  constexpr NodeIndex kReportInterval = 1024;
  struct Prefix {
    PackedSuffix suffix{};
    NodeIndex node = 0;
    std::uint8_t level = 0;
    bool has_suffix = false;
  };
  std::array<Word, kMaxItemCellCount> items_by_cell;
  for (ItemIndex index = 0; index != board.get_items().size(); ++index) {
    items_by_cell[find_first_cell(board.get_item(index).cells)].push_back(index);
  }
  std::vector<Prefix> prefixes{{pack_suffix({board.get_all_counts(), board.get_all_cells()})}};
  std::vector<Link> links;
  NodeMap next_level;
  for (NodeIndex index = 0; prefixes[index].suffix != PackedSuffix{}; ++index) {
    const auto [counts, cells] = unpack_suffix(prefixes[index].suffix);
    const std::uint8_t level = prefixes[index].level;
    if (level == prefixes.back().level) next_level.clear();
    for (const ItemIndex item_index : items_by_cell[find_first_cell(cells)]) {
      const Item& item = board.get_item(item_index);
      if ((item.cells & ~cells) != 0 || (counts & item.count_field) == 0) continue;
      const Prefix next{.suffix = pack_suffix({counts - item.count_unit, cells ^ item.cells}),
                        .level = static_cast<std::uint8_t>(level + 1)};
      const auto [entry, is_new] = next_level.try_emplace(next.suffix, prefixes.size());
      if (is_new) prefixes.push_back(next);
      links.push_back({{index, entry->second}, item_index});
    }
    if (prefixes.size() > max_node_count) {
      throw RepresentationError(
          fmt::format("bit matrices cannot hold a word graph of more than {} nodes",
                      max_node_count),
          max_node_count < kMaxWordGraphNodeCount ? RepresentationLimit::kMemory
                                                  : RepresentationLimit::kPuzzle);
    }
    if (report_progress && (index + 1) % kReportInterval == 0) report_progress(prefixes.size());
  }

  visited_node_count_ = prefixes.size();
  prefixes.back().has_suffix = true;
  for (const Link& link : std::views::reverse(links)) {
    prefixes[link.nodes[kPrefixSide]].has_suffix |= prefixes[link.nodes[kSuffixSide]].has_suffix;
  }
  std::erase_if(links,
                [&](const Link& link) { return !prefixes[link.nodes[kSuffixSide]].has_suffix; });
  nodes_.reserve(std::ranges::count(prefixes, true, &Prefix::has_suffix));
  suffixes_.reserve(nodes_.capacity());
  for (Prefix& prefix : prefixes) {
    prefix.node = nodes_.size();
    if (!prefix.has_suffix) continue;
    nodes_.push_back({.level = prefix.level});
    suffixes_.push_back(prefix.suffix);
  }
  for (Link& link : links) {
    for (NodeIndex& node : link.nodes) node = prefixes[node].node;
  }
  return links;
}

void WordGraph::add_edges(const ItemBoard& board, const std::vector<Link>& links, Side side) {
  for (const Link& link : links) ++nodes_[link.nodes[get_other_side(side)]].first_edges[side];
  std::uint32_t edge_count = 0;
  for (Node& node : nodes_) edge_count += std::exchange(node.first_edges[side], edge_count);
  edges_[side].resize(edge_count);
  for (const Link& link : links) {
    Node& node = nodes_[link.nodes[get_other_side(side)]];
    edges_[side][node.first_edges[side] + node.edge_counts[side]++] = {
        .node = link.nodes[side],
        .item = link.item,
        .parity = board.get_parity(link.item, get_suffix(link.nodes[kSuffixSide]).counts)};
  }
}

void WordGraph::rank_paths(Side side) {
  std::vector<double> totals(nodes_.size());
  for (std::size_t order = 0; order < nodes_.size(); ++order) {
    const std::size_t index = side == kPrefixSide ? order : nodes_.size() - 1 - order;
    Node& node = nodes_[index];
    ByParity& counts = node.path_counts[side];
    totals[index] = counts[0] = order == 0 ? 1 : 0;
    const auto edges =
        std::span(edges_[side]).subspan(node.first_edges[side], node.edge_counts[side]);
    // The links of one prefix are already ascending.
    if (side == kPrefixSide) std::ranges::sort(edges, std::greater(), &Edge::item);
    for (Edge& edge : edges) {
      edge.first_ranks = counts;
      counts[edge.parity] += nodes_[edge.node].path_counts[side][0];
      counts[edge.parity ^ 1] += nodes_[edge.node].path_counts[side][1];
      totals[index] += totals[edge.node];
    }
    Level& level = levels_[node.level];
    level.path_counts[side] += totals[index];
    level.max_path_counts[side] = std::max(level.max_path_counts[side], totals[index]);
  }
}

void WordGraph::append_path(NodeIndex node, Side side, std::uint32_t parity, std::uint32_t rank,
                            Word& word) const {
  for (auto edges = list_edges(node, side); !edges.empty();) {
    const Edge& edge = *std::prev(std::ranges::upper_bound(
        edges, rank, {}, [&](const Edge& other) { return other.first_ranks[parity]; }));
    word.push_back(edge.item);
    rank -= edge.first_ranks[parity];
    parity ^= edge.parity;
    edges = list_edges(edge.node, side);
  }
}

}  // namespace neroli
