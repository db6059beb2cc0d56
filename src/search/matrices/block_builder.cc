#include "search/matrices/block_builder.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <numeric>
#include <utility>

#include "base/bits.h"
#include "search/matrices/goal_masks.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/product_writer.h"
#include "search/matrices/table_writer.h"

namespace neroli {

BlockBuilder::BlockBuilder(const MatrixPlan& plan, std::size_t max_bytes,
                           std::function<void(std::size_t)> charge_bytes)
    : plan_(plan),
      max_bytes_(max_bytes),
      charge_bytes_(std::move(charge_bytes)),
      lines_{LineSet(plan.board, plan.graph, kPrefixSide),
             LineSet(plan.board, plan.graph, kSuffixSide)} {}

void BlockBuilder::visit_inner_moves(Side side, const auto& visit, const auto& finish_move) {
  const LineSet& lines = lines_[side];
  LineSet::Bitmap& sources = bitmaps_[0];
  LineSet::Bitmap& targets = bitmaps_[1];
  for (const ItemIndex item : lines.get_items()) {
    const CellSet usable_cells = lines.get_empty_cells() | plan_.board.get_item(item).cells;
    for (const ItemMove& move : plan_.rules.moves[item]) {
      if (move.target < move.source || (move.swept_cells & ~usable_cells) != 0 ||
          !lines.is_inner_move(move) ||
          !lines.select_lines(lines.get_pattern(move.source, move.swept_cells), sources)) {
        continue;
      }
      lines.select_lines(lines.get_pattern(move.target, move.swept_cells), targets);
      target_lines_.clear();
      visit_bits(targets, [&](std::uint32_t line) { target_lines_.push_back(line); });
      const std::uint32_t* target = target_lines_.data();
      const bool is_direct = move.swept_cells == (plan_.board.get_item(item).cells |
                                                  plan_.board.get_item(move.target).cells);
      visit_bits(sources, [&](std::uint32_t line) { visit(line, *target++, is_direct); });
      finish_move();
    }
  }
}

void BlockBuilder::write_neighbors(Side side, std::uint32_t band_size, TableLimit& limit) {
  const LineSet& lines = lines_[side];
  const auto add_edges = [&](std::uint32_t source, std::uint32_t target, bool is_direct) {
    const std::uint32_t source_rank = lines.get_rank(source);
    const std::uint32_t target_rank = lines.get_rank(target);
    if ((source_rank ^ target_rank) >= band_size) return;
    edges_[lines.get_parity(source)][is_direct ? 1 : 0].push_back({source_rank, target_rank});
    edges_[lines.get_parity(target)][is_direct ? 1 : 0].push_back({target_rank, source_rank});
  };
  visit_inner_moves(side, add_edges, [&] {
    std::size_t byte_count = 0;
    for (const auto& [edges, direct_edges] : edges_)
      byte_count += std::span(edges).size_bytes() + std::span(direct_edges).size_bytes();
    limit.admit_part(byte_count);
  });
  for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
    auto& [edges, direct_edges] = edges_[parity];
    if (edges.empty() && direct_edges.empty()) continue;
    // A count that wraps around only prunes less.
    direct_counts_.assign(lines.get_line_counts()[parity], 0);
    for (const auto& [source, target] : direct_edges) ++direct_counts_[source];
    tables_.direct_counts[side][parity] = append_array(tables_, direct_counts_);
    edges.insert(edges.end(), direct_edges.begin(), direct_edges.end());
    limit.clear_values(direct_edges);
    // Each line's offset starts at the end of its list, and moves to the start.
    offsets_.assign(lines.get_line_counts()[parity] + 1, 0);
    for (const auto& [source, target] : edges) ++offsets_[source];
    tables_.max_neighbor_count = std::max(tables_.max_neighbor_count, std::ranges::max(offsets_));
    const std::uint32_t first_offset = 2 * (tables_.words.size() + offsets_.size());
    std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin(), std::plus(),
                        first_offset);
    neighbors_.resize(edges.size());
    for (const auto& [source, target] : edges)
      neighbors_[--offsets_[source] - first_offset] = target & (band_size - 1);
    tables_.neighbors[side][parity] = append_array(tables_, offsets_);
    limit.clear_values(edges);
    append_array(tables_, neighbors_);
    limit.clear_values(neighbors_);
  }
}

void BlockBuilder::add_column_crossings(const MatrixBlock& block) {
  const LineSet& columns = lines_[kSuffixSide];
  const auto store_map = [&](RankMap& map) {
    CrossingList::LineMap stored;
    for (const std::uint32_t parity : {0, 1}) {
      stored.firsts[parity] = crossings_.ranges.size();
      stored.sizes[parity] = map[parity].size();
      std::ranges::copy(std::exchange(map[parity], {}), std::back_inserter(crossings_.ranges));
    }
    return stored;
  };
  std::array<RankMap, 2> maps;  // A move and its reverse.
  for (const std::uint32_t parity : {0, 1})
    append_range(maps[0][parity], {0, 0, tables_.line_counts[kPrefixSide][parity]});
  const CrossingList::LineMap same_rows = store_map(maps[0]);
  const auto add_columns = [&](std::uint32_t source, std::uint32_t target, bool /*is_direct*/) {
    if ((columns.get_rank(source) ^ columns.get_rank(target)) < block.layout.get_band_size())
      return;
    append_range(maps[0][columns.get_parity(source)],
                 {columns.get_rank(source), columns.get_rank(target), 1});
    append_range(maps[1][columns.get_parity(target)],
                 {columns.get_rank(target), columns.get_rank(source), 1});
  };
  visit_inner_moves(kSuffixSide, add_columns, [&] {
    if (maps[0][0].empty() && maps[0][1].empty()) return;
    for (RankMap& map : maps)
      crossings_.crossings.push_back(
          {&block, plan_.move_parity * get_parity_bit(kSuffixSide), {same_rows, store_map(map)}});
  });
}

BlockTables BlockBuilder::build_tables(const MatrixBlock& block) {
  TableLimit limit(max_bytes_, charge_bytes_);
  // Offset 0 means that there is no table.
  tables_ = {.words = std::move(tables_.words)};
  tables_.words.assign(1, 0);
  constexpr std::size_t kBytesPerLine = 32;
  const WordGraph::Node& node = plan_.graph.get_node(block.node);
  const std::size_t line_bytes =
      kBytesPerLine * (node.count_paths(kPrefixSide) + node.count_paths(kSuffixSide));
  limit.admit_part(line_bytes / 2);
  max_line_bytes_ = std::max(max_line_bytes_, line_bytes);
  for (const Side side : kSides) {
    lines_[side].load_node(block.node);
    tables_.line_counts[side] = lines_[side].get_line_counts();
  }
  write_neighbors(kPrefixSide, kMaxBlockColumnCount, limit);
  write_neighbors(kSuffixSide, block.layout.get_band_size(), limit);
  write_goal_masks(plan_.rules.goals, lines_, limit, tables_);
  list_crossings(plan_, block.node, lines_, limit, crossings_);
  if (block.layout.has_bands()) add_column_crossings(block);
  const std::vector<std::uint32_t> shuffle_words =
      write_products(plan_, block, crossings_, get_vector_shape(), limit, tables_);
  limit.clear_values(crossings_.ranges);
  limit.clear_values(crossings_.crossings);
  if (limit.is_large_block())
    tables_.words.reserve(tables_.words.size() + shuffle_words.size() + kPanelWordCount);
  tables_.shuffles = append_array(tables_, shuffle_words);
  allocate_words(tables_, kPanelWordCount);
  return limit.is_large_block() ? std::exchange(tables_, {}) : tables_;
}

}  // namespace neroli
