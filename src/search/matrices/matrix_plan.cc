#include "search/matrices/matrix_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/errors.h"

namespace neroli {

namespace {

std::uint32_t choose_cut_level(const WordGraph& graph) {
  const std::vector<WordGraph::Level>& levels = graph.get_levels();
  std::vector<std::uint32_t> indices(levels.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {},
                           [&](std::uint32_t index) { return levels[index].count_lines(); });
  const auto can_hold_block = [&](WordGraph::NodeIndex node) {
    const auto& [row_counts, column_counts] = graph.get_node(node).path_counts;
    return MatrixLayout::can_hold(std::ranges::max(row_counts), std::ranges::max(column_counts));
  };
  for (const std::uint32_t index : indices) {
    const WordGraph::Level& level = levels[index];
    if (level.max_path_count < kMaxBlockColumnCount &&
        std::ranges::all_of(std::views::iota(level.first_node, level.first_node + level.node_count),
                            can_hold_block))
      return index;
  }
  throw RepresentationError("bit matrices cannot hold so many arrangements of half of the board");
}

}  // namespace

MatrixPlan::MatrixPlan(const Puzzle& puzzle, Orientation orientation,
                       const MatrixPlanLimits& limits)
    : orientation(orientation),
      board(puzzle, orientation),
      rules(puzzle, board, limits.move_count),
      graph(board, limits.node_count, limits.report_progress),
      move_parity(puzzle.metric == Metric::kStep ? 1 : 0),
      cut_level(choose_cut_level(graph)),
      blocks_by_node(get_cut().node_count) {
  std::vector<WordGraph::NodeIndex> nodes(get_cut().node_count);
  std::iota(nodes.begin(), nodes.end(), get_cut().first_node);
  std::ranges::sort(nodes, {}, [&](WordGraph::NodeIndex index) {
    return std::pair(graph.get_node(index).counts, graph.get_node(index).cells);
  });
  for (const WordGraph::NodeIndex node : nodes) {
    const auto& [row_counts, column_counts] = graph.get_node(node).path_counts;
    const std::uint32_t column_count = std::ranges::max(column_counts);
    const MatrixBlock block{
        node, static_cast<MatrixIndex>(blocks_by_band.size() * kMatricesPerBand),
        MatrixLayout(std::ranges::max(row_counts), column_count, limits.matrix_panel_count)};
    blocks_by_band.insert(blocks_by_band.end(), ((column_count - 1) >> block.layout.band_shift) + 1,
                          blocks.size());
    blocks_by_node[node - get_cut().first_node] = blocks.emplace_back(block);
    if (blocks_by_band.size() > limits.band_count)
      throw RepresentationError(
          fmt::format("bit matrices cannot hold more than {} bands at this --memory",
                      limits.band_count),
          RepresentationLimit::kMemory);
  }
}

std::uint32_t MatrixPlan::find_block(std::uint64_t band) const {
  if (band >= blocks_by_band.size())
    throw CorruptDataError(fmt::format("band={} does not exist", band));
  return blocks_by_band[band];
}

MatrixBit MatrixPlan::encode_position(const Position& position) const {
  const Word word = board.encode_word(position);
  const auto suffix = std::span(word).subspan(cut_level);
  ItemCounts counts = 0;
  CellSet cells = 0;
  for (const ItemIndex item : suffix) {
    counts += board.get_item(item).count_unit;
    cells |= board.get_item(item).cells;
  }
  WordGraph::Cursor row{graph.find_node(counts, cells)};
  WordGraph::Cursor column = row;
  const MatrixBlock& block = get_node_block(row.node);
  for (const ItemIndex item : std::views::reverse(std::span(word).first(cut_level)))
    row = graph.follow_item(row, kPrefixSide, item);
  for (const ItemIndex item : suffix) column = graph.follow_item(column, kSuffixSide, item);
  const std::uint32_t band = column.first_ranks[0] >> block.layout.band_shift;
  const std::uint32_t bit = column.first_ranks[0] & (block.layout.get_band_size() - 1);
  const std::uint32_t panel_index =
      block.layout.get_panel_index(kPrefixSide, bit / kPanelBitCount) + row.first_ranks[0];
  return {block.first_matrix + (band * kMatricesPerBand) +
              (row.parity * get_parity_bit(kPrefixSide)) + column.parity,
          (panel_index * kPanelBitCount) + (bit % kPanelBitCount)};
}

Position MatrixPlan::decode_position(MatrixBit bit) const {
  const auto& [node, first_matrix, layout] = blocks[find_block(bit.matrix / kMatricesPerBand)];
  const std::uint32_t panel_index = bit.address / kPanelBitCount;
  const std::uint32_t first_column = (bit.matrix - first_matrix) / kMatricesPerBand
                                     << layout.band_shift;
  const std::array ranks{panel_index % layout.pitches[kPrefixSide],
                         first_column +
                             (panel_index / layout.pitches[kPrefixSide] * kPanelBitCount) +
                             (bit.address % kPanelBitCount)};
  Word word;
  word.reserve(graph.get_levels().size());
  for (const Side side : kSides) {
    if (ranks[side] >= graph.get_node(node).path_counts[side][get_side_parity(bit.matrix, side)]) {
      throw CorruptDataError(fmt::format("matrix={} has no address={}", bit.matrix, bit.address));
    }
    graph.append_path(node, side, get_side_parity(bit.matrix, side), ranks[side], word);
  }
  return board.decode_word(std::move(word));
}

}  // namespace neroli
