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

void BlockBuilder::visit_closed_moves(Side side, const auto& visit, const auto& finish_move) {
  const LineSet& lines = lines_[side];
  LineSet::Bitmap& sources = bitmaps_[0];
  LineSet::Bitmap& targets = bitmaps_[1];
  for (const ItemIndex item : lines.get_items()) {
    const CellSet usable_cells = lines.get_empty_cells() | plan_.board.get_item(item).cells;
    for (const ItemMove& move : plan_.rules.moves[item]) {
      if (move.target < move.source || (move.swept_cells & ~usable_cells) != 0 ||
          !lines.is_closed_move(move) ||
          !lines.select_lines(lines.get_pattern(move.source, move.swept_cells), sources)) {
        continue;
      }
      lines.select_lines(lines.get_pattern(move.target, move.swept_cells), targets);
      target_lines_.clear();
      visit_bits(targets, [&](std::uint32_t line) { target_lines_.push_back(line); });
      const std::uint32_t* target = target_lines_.data();
      visit_bits(sources, [&](std::uint32_t line) { visit(line, *target++, move.is_direct); });
      finish_move();
    }
  }
}

void BlockBuilder::write_neighbors(Side side, TableLimit& limit) {
  const LineSet& lines = lines_[side];
  const auto add_edges = [&](std::uint32_t source, std::uint32_t target, bool is_direct) {
    const std::uint32_t source_rank = lines.get_rank(source);
    const std::uint32_t target_rank = lines.get_rank(target);
    edges_[lines.get_parity(source)][is_direct ? 1 : 0].push_back({source_rank, target_rank});
    edges_[lines.get_parity(target)][is_direct ? 1 : 0].push_back({target_rank, source_rank});
  };
  for (const auto& [map, is_direct] : crossings_.inner_maps[side]) {
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
      for (const RankRange& range : crossings_.get_ranges(map, parity)) {
        for (std::uint32_t offset = 0; offset < range.size; ++offset)
          edges_[parity][is_direct ? 1 : 0].push_back(
              {range.source + offset, range.target + offset});
      }
    }
  }
  visit_closed_moves(side, add_edges, [&] {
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
      neighbors_[--offsets_[source] - first_offset] = target;
    tables_.neighbors[side][parity] = append_array(tables_, offsets_);
    limit.clear_values(edges);
    append_array(tables_, neighbors_);
    limit.clear_values(neighbors_);
  }
}

BlockTables BlockBuilder::build_tables(BandIndex index) {
  const MatrixBand band = plan_.find_band(index);
  TableLimit limit(max_bytes_, charge_bytes_);
  // Offset 0 means that there is no table.
  tables_ = {.layout = band.get_layout(), .words = std::move(tables_.words)};
  tables_.words.assign(1, 0);
  for (const Side side : kSides) tables_.line_counts[side] = band.strips[side].get_line_counts();
  constexpr std::size_t kBytesPerLine = 32;
  std::size_t line_bytes = 0;
  for (const LineStrip& strip : band.strips)
    line_bytes += kBytesPerLine * (strip.get_line_counts()[0] + strip.get_line_counts()[1]);
  limit.admit_part(line_bytes / 2);
  max_line_bytes_ = std::max(max_line_bytes_, line_bytes);
  for (const Side side : kSides) lines_[side].load_strip(band.node, band.strips[side]);
  list_crossings(plan_, band, lines_, limit, crossings_);
  for (const Side side : kSides) write_neighbors(side, limit);
  write_goal_masks(plan_.rules.goals, lines_, limit, tables_);
  const std::vector<std::uint32_t> shuffle_words =
      write_products(plan_, crossings_, get_vector_shape(), limit, tables_);
  limit.clear_values(crossings_.ranges);
  limit.clear_values(crossings_.maps);
  limit.clear_values(crossings_.crossings);
  if (limit.is_large_band())
    tables_.words.reserve(tables_.words.size() + shuffle_words.size() + kPanelWordCount);
  tables_.shuffles = append_array(tables_, shuffle_words);
  allocate_words(tables_, kPanelWordCount);
  return limit.is_large_band() ? std::exchange(tables_, {}) : tables_;
}

}  // namespace neroli
