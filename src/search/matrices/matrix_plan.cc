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

// The accumulators take 320 bytes per panel.
const std::uint32_t kMaxBandPanelCount = getenv("BAND") ? atoi(getenv("BAND")) : 4096;

std::uint32_t choose_cut_level(const WordGraph& graph) {
  const auto estimate_cost = [](const WordGraph::Level& level) {
    if (level.max_path_counts[kPrefixSide] > kMaxPanelCount ||
        level.max_path_counts[kSuffixSide] >= kMaxLineCount)
      return HUGE_VAL;
    return level.path_counts[kPrefixSide] + level.path_counts[kSuffixSide];
  };
  const auto level = std::ranges::min_element(graph.get_levels(), {}, estimate_cost);
  if (std::isinf(estimate_cost(*level))) {
    throw RepresentationError(
        fmt::format("bit matrices cannot hold a half of the board with {} arrangements or more",
                    kMaxLineCount));
  }
  return level - graph.get_levels().begin() + (getenv("DL") ? atoi(getenv("DL")) : 0);
}

BandLayout choose_band_layout(std::uint32_t row_count, std::uint32_t column_count) {
  const std::uint32_t panel_count = (column_count + kPanelBitCount - 1) / kPanelBitCount;
  const std::uint32_t max_panel_count = std::max(kMaxBandPanelCount / row_count, 1U);
  if (panel_count <= max_panel_count)
    return {.panel_count = static_cast<std::uint16_t>(panel_count)};
  const std::uint32_t shift = std::bit_width(max_panel_count) - 1;
  return {static_cast<std::uint16_t>(1 << shift), static_cast<std::uint8_t>(kPanelShift + shift)};
}

}  // namespace

MatrixPlan::MatrixPlan(const Puzzle& puzzle, Orientation orientation,
                       const MatrixPlanLimits& limits)
    : board(puzzle, orientation),
      rules(puzzle, board, limits.move_count),
      graph(board, limits.node_count),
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
    const MatrixBlock block{node,
                            static_cast<MatrixIndex>(blocks_by_band.size() * kMatricesPerBand),
                            choose_band_layout(std::ranges::max(row_counts), column_count)};
    blocks_by_band.insert(blocks_by_band.end(), ((column_count - 1) >> block.layout.band_shift) + 1,
                          blocks.size());
    blocks_by_node[node - get_cut().first_node] = blocks.emplace_back(block);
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
  return block.layout.locate_bit(block.first_matrix + (row.parity * kOddRowsBit) + column.parity,
                                 row.first_ranks[0], column.first_ranks[0]);
}

Position MatrixPlan::decode_position(MatrixBit bit) const {
  const auto& [node, first_matrix, layout] = blocks[find_block(bit.matrix / kMatricesPerBand)];
  const std::uint32_t row_size = layout.panel_count * kPanelBitCount;
  const std::uint32_t band = (bit.matrix - first_matrix) / kMatricesPerBand;
  const std::array ranks{bit.address / row_size,
                         (band << layout.band_shift) + (bit.address % row_size)};
  const std::array parities{bit.matrix / kOddRowsBit % 2, bit.matrix % 2};
  Word word;
  word.reserve(graph.get_levels().size());
  for (const Side side : kSides) {
    if (ranks[side] >= graph.get_node(node).path_counts[side][parities[side]]) {
      throw CorruptDataError(fmt::format("matrix={} has no address={}", bit.matrix, bit.address));
    }
    graph.append_path(node, side, parities[side], ranks[side], word);
  }
  return board.decode_word(std::move(word));
}

}  // namespace neroli
