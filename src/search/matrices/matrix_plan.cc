#include "search/matrices/matrix_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/errors.h"

namespace neroli {

namespace {

// About 10^14 legal positions.
constexpr std::size_t kMaxBandCount = 1 << 24;

// Returns the number of items by which a move can lengthen or shorten a prefix.
std::uint32_t compute_max_level_change(const ItemBoard& board) {
  int max_area = 0;
  for (const Item& item : board.get_items()) max_area = std::max(max_area, count_cells(item.cells));
  return std::min(max_area, board.get_empty_count());
}

std::uint32_t choose_cut_level(const ItemBoard& board, const WordGraph& graph) {
  const std::vector<WordGraph::Level>& levels = graph.get_levels();
  std::vector<std::uint32_t> indices(levels.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {},
                           [&](std::uint32_t index) { return levels[index].count_lines(); });
  // The tables rank the lines of every level that a move can bring the cut's cells to.
  const std::uint32_t level_change = compute_max_level_change(board);
  for (const std::uint32_t index : indices) {
    const std::size_t last_index = std::min<std::size_t>(index + level_change, levels.size() - 1);
    const std::size_t first_index = index - std::min(index, level_change);
    if (std::max(levels[last_index].max_path_counts[kPrefixSide],
                 levels[first_index].max_path_counts[kSuffixSide]) < UINT32_MAX)
      return index;
  }
  throw RepresentationError("bit matrices cannot hold so many arrangements of half of the board");
}

// Returns the count units of the pieces, ascending by the distance of their start from the cut.
std::vector<ItemCounts> list_units_by_distance(const Puzzle& puzzle, const MatrixPlan& plan) {
  std::vector<std::pair<int, ItemCounts>> entries;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    const Item& item = plan.board.get_item(
        plan.board.find_item(index, puzzle.classes[index].pieces.front().start_anchor));
    const int offset = find_first_cell(item.cells) - static_cast<int>(plan.cut_level);
    entries.emplace_back(std::abs((4 * offset) + 1), item.count_unit);
  }
  std::ranges::sort(entries);
  const auto units = std::views::values(entries);
  return {units.begin(), units.end()};
}

// A block of numbered tiles is a bit per tile, and a crossing changes one bit. In the order of a
// Gray code, an interval of blocks thus keeps the most crossings. Its blocks agree in the first
// `units`, whose sides say least about the depth, so all intervals peak at similar depths. The
// second half has the complements of the first, so two intervals that are half the order apart peak
// on opposite sides of the mean.
std::uint64_t rank_tile_block(std::span<const ItemCounts> units, ItemCounts counts) {
  const bool is_second_half = (counts & units.front()) != 0;
  std::uint64_t rank = is_second_half ? 1 : 0;
  bool bit = false;
  for (const ItemCounts unit : units.subspan(1)) {
    bit ^= ((counts & unit) != 0) != is_second_half;
    rank = (2 * rank) + (bit ? 1 : 0);
  }
  return rank;
}

// Most crossings only exchange a one-cell piece with an empty cell, which keeps the outline of the
// cut. Their counts are therefore least significant.
std::vector<WordGraph::NodeIndex> order_cut_nodes(const Puzzle& puzzle, const MatrixPlan& plan) {
  std::vector<WordGraph::NodeIndex> nodes(plan.get_cut().node_count);
  std::iota(nodes.begin(), nodes.end(), plan.get_cut().first_node);
  if (plan.board.has_permutation_parity() && !puzzle.classes.empty()) {
    const std::vector<ItemCounts> units = list_units_by_distance(puzzle, plan);
    std::ranges::stable_sort(nodes, {}, [&](WordGraph::NodeIndex node) {
      return rank_tile_block(units, plan.graph.get_suffix(node).counts);
    });
    return nodes;
  }
  ItemCounts large_fields = 0;
  for (const Item& item : plan.board.get_items())
    large_fields |= count_cells(item.cells) > 1 ? item.count_field : 0;
  std::ranges::sort(nodes, {}, [&](WordGraph::NodeIndex node) {
    const auto [counts, cells] = plan.graph.get_suffix(node);
    return std::tuple(counts & large_fields, cells, counts);
  });
  return nodes;
}

// If one-cell pieces leave one cell empty, moves on disjoint cells need different empty cells. The
// level of the cut is then a cell's index.
std::vector<CellSet> list_exclusive_moves(const MatrixPlan& plan) {
  const std::size_t word_length = plan.graph.get_levels().size() - 1;
  if (plan.board.get_empty_count() != 1 ||
      std::cmp_not_equal(word_length, count_cells(plan.board.get_all_cells())))
    return {};
  const auto is_in_prefix = [&](ItemIndex item) {
    return std::cmp_less(find_first_cell(plan.board.get_item(item).cells), plan.cut_level);
  };
  std::vector<CellSet> exclusive_moves;
  CellSet used_cells = 0;
  for (const ItemMove& move : std::views::join(plan.rules.moves)) {
    if (!is_in_prefix(move.source) || is_in_prefix(move.target) ||
        (move.swept_cells & used_cells) != 0)
      continue;
    used_cells |= exclusive_moves.emplace_back(move.swept_cells);
  }
  return exclusive_moves;
}

// Prefers the side with fewer panels. Inner moves of the other side need two transpositions, unless
// it has no empty cell, and so no such move.
Side choose_stored_side(const std::array<ByParity, 2>& line_counts,
                        std::array<int, 2> empty_counts) {
  // Rows are measurably denser than columns of the same length.
  constexpr std::array<std::uint64_t, 2> kPanelCosts{3, 4};
  const auto estimate_cost = [&](Side side) {
    const std::uint64_t bit_count = std::ranges::max(line_counts[get_other_side(side)]);
    return (bit_count + kPanelBitCount - 1) / kPanelBitCount * std::ranges::max(line_counts[side]) *
           kPanelCosts[side] * (empty_counts[side] == 0 ? 2 : 1);
  };
  return std::ranges::min(kSides, {}, estimate_cost);
}

// The matrices of the smaller area stay in the cache, which saves up to a tenth of the time. The
// largest designs keep the larger one, because their bands and tables take too much memory.
std::uint32_t choose_max_area(const WordGraph& graph) {
  constexpr double kMinLargeWordCount = 4e12;
  return graph.count_words() < kMinLargeWordCount ? kMaxMatrixArea / 2 : kMaxMatrixArea;
}

void require_band_count(double band_count, const MatrixPlanLimits& limits) {
  if (band_count > kMaxBandCount) {
    throw RepresentationError(
        fmt::format("bit matrices cannot hold more than {} bands", kMaxBandCount));
  }
  if (band_count > static_cast<double>(limits.band_count)) {
    throw RepresentationError(
        fmt::format("bit matrices cannot hold more than {} bands at this --memory",
                    limits.band_count),
        RepresentationLimit::kMemory);
  }
}

}  // namespace

MatrixPlan::MatrixPlan(const Puzzle& puzzle, MatrixParameters parameters,
                       const MatrixPlanLimits& limits)
    : parameters(parameters),
      board(puzzle, parameters % kOrientationCount),
      rules(puzzle, board, limits.move_count),
      graph(board, limits.node_count, limits.report_progress),
      move_parity(puzzle.metric == Metric::kStep || board.has_permutation_parity() ? 1 : 0),
      cut_level(choose_cut_level(board, graph)),
      blocks_by_node(get_cut().node_count) {
  exclusive_moves = list_exclusive_moves(*this);
  const std::uint32_t max_area = choose_max_area(graph) >> (parameters / kOrientationCount);
  require_band_count(graph.count_words() / kMatricesPerBand / max_area, limits);
  blocks.reserve(get_cut().node_count);
  for (const WordGraph::NodeIndex node : order_cut_nodes(puzzle, *this)) {
    const int suffix_empty_count = board.count_empty_items(graph.get_suffix(node).counts);
    const std::array empty_counts{board.get_empty_count() - suffix_empty_count, suffix_empty_count};
    MatrixBlock block{
        .node = node,
        .first_band = band_count,
        .first_boundary = static_cast<std::uint32_t>(boundaries.size()),
        .stored_side = choose_stored_side(graph.get_node(node).path_counts, empty_counts)};
    const Side mobile_side =
        std::ranges::max(kSides, {}, [&](Side side) { return empty_counts[side]; });
    block.strip_counts = divide_block(graph, node, max_area, mobile_side, boundaries);
    const auto [row_strip_count, column_strip_count] = block.strip_counts;
    require_band_count(band_count + (static_cast<double>(row_strip_count) * column_strip_count),
                       limits);
    band_count += row_strip_count * column_strip_count;
    blocks_by_node[node - get_cut().first_node] = blocks.emplace_back(block);
  }
}

MatrixParameters MatrixPlan::compute_small_band_parameters() const {
  constexpr double kBandsPerBlock = 4;
  const double area = graph.count_words() / get_cut().node_count / kBandsPerBlock;
  const double max_area = choose_max_area(graph);
  const auto halving_count =
      static_cast<std::uint32_t>(std::log2(max_area / std::clamp<double>(area, 1, max_area)));
  return (parameters % kOrientationCount) + (kOrientationCount * halving_count);
}

void MatrixPlan::require_band(std::uint64_t index) const {
  if (index >= band_count) throw CorruptDataError(fmt::format("band={} does not exist", index));
}

MatrixBand MatrixPlan::find_band(std::uint64_t index) const {
  require_band(index);
  const MatrixBlock& block =
      *std::prev(std::ranges::upper_bound(blocks, index, {}, &MatrixBlock::first_band));
  const BandIndex offset = index - block.first_band;
  return {static_cast<BandIndex>(index),
          block.node,
          {get_strip(block, kPrefixSide, offset / block.strip_counts[kSuffixSide]),
           get_strip(block, kSuffixSide, offset % block.strip_counts[kSuffixSide])},
          block.stored_side};
}

LineStrip MatrixPlan::get_strip(const MatrixBlock& block, Side side, std::uint32_t index) const {
  const std::span<const ByParity> ranks = list_boundaries(block, side);
  return {index == 0 ? ByParity{} : ranks[index - 1],
          index == ranks.size() ? graph.get_node(block.node).path_counts[side] : ranks[index]};
}

std::uint32_t MatrixPlan::find_strip(const MatrixBlock& block, Side side, std::uint32_t parity,
                                     std::uint32_t rank) const {
  const std::span<const ByParity> ranks = list_boundaries(block, side);
  return std::ranges::upper_bound(ranks, rank, {},
                                  [&](const ByParity& boundary) { return boundary[parity]; }) -
         ranks.begin();
}

MatrixBit MatrixPlan::encode_position(const Position& position) const {
  Word word;
  board.append_word(position, word);
  std::vector<MatrixBit> bits;
  encode_words(word, bits);
  return bits.front();
}

// Each step of a path misses the cache twice, so all paths take their steps together.
void MatrixPlan::encode_words(std::span<const ItemIndex> words,
                              std::vector<MatrixBit>& bits) const {
  struct Walk {
    std::span<const ItemIndex> word;
    WordGraph::Suffix suffix;
    WordGraph::NodeIndex node = 0;
    std::array<WordGraph::Cursor, 2> lines;
  };
  const std::size_t word_length = graph.get_levels().size() - 1;
  std::vector<Walk> walks(words.size() / word_length);
  for (std::size_t index = 0; index < walks.size(); ++index) {
    Walk& walk = walks[index];
    walk.word = words.subspan(index * word_length, word_length);
    for (const ItemIndex item : walk.word.subspan(cut_level)) {
      walk.suffix.counts += board.get_item(item).count_unit;
      walk.suffix.cells |= board.get_item(item).cells;
    }
  }
  for (Walk& walk : walks) {
    walk.node = graph.find_node(walk.suffix);
    walk.lines.fill({walk.node});
  }
  for (const Side side : kSides) {
    const std::size_t length = side == kPrefixSide ? cut_level : word_length - cut_level;
    for (std::size_t step = 0; step < length; ++step) {
      const std::size_t index = side == kPrefixSide ? cut_level - 1 - step : cut_level + step;
      for (const Walk& walk : walks)
        __builtin_prefetch(graph.list_edges(walk.lines[side].node, side).data());
      for (Walk& walk : walks) {
        walk.lines[side] = graph.follow_item(walk.lines[side], side, walk.word[index]);
        __builtin_prefetch(&graph.get_node(walk.lines[side].node));
      }
    }
  }
  for (const Walk& walk : walks) bits.push_back(find_bit(get_node_block(walk.node), walk.lines));
}

MatrixBit MatrixPlan::find_bit(const MatrixBlock& block,
                               const std::array<WordGraph::Cursor, 2>& lines) const {
  const auto& [row, column] = lines;
  std::array<std::uint32_t, 2> strip_indices{};
  std::array<std::uint32_t, 2> ranks{};
  MatrixBand band;
  for (const Side side : kSides) {
    const WordGraph::Cursor& line = lines[side];
    strip_indices[side] = find_strip(block, side, line.parity, line.first_ranks[0]);
    band.strips[side] = get_strip(block, side, strip_indices[side]);
    ranks[side] = line.first_ranks[0] - band.strips[side].first_ranks[line.parity];
  }
  const std::uint32_t bit = ranks[get_other_side(block.stored_side)];
  const std::uint32_t panel_index =
      band.get_layout().get_panel_index(block.stored_side, bit / kPanelBitCount) +
      ranks[block.stored_side];
  return {(block.get_band_index(strip_indices[kPrefixSide], strip_indices[kSuffixSide]) *
           kMatricesPerBand) +
              (row.parity * get_parity_bit(kPrefixSide)) + column.parity,
          (panel_index * kPanelBitCount) + (bit % kPanelBitCount)};
}

Position MatrixPlan::decode_position(MatrixBit bit) const {
  const MatrixBand band = find_band(bit.matrix / kMatricesPerBand);
  const MatrixLayout layout = band.get_layout();
  const std::uint32_t pitch = layout.pitches[band.stored_side];
  // An index of the other side gives a rank beyond the band.
  const std::uint16_t panel_index =
      (bit.address / kPanelBitCount) - layout.get_panel_index(band.stored_side, 0);
  std::array ranks{panel_index % pitch,
                   (panel_index / pitch * kPanelBitCount) + (bit.address % kPanelBitCount)};
  if (band.stored_side == kSuffixSide) std::ranges::reverse(ranks);
  Word word;
  word.reserve(graph.get_levels().size());
  for (const Side side : kSides) {
    const std::uint32_t parity = get_side_parity(bit.matrix, side);
    if (ranks[side] >= band.strips[side].get_line_counts()[parity]) {
      throw CorruptDataError(fmt::format("matrix={} has no address={}", bit.matrix, bit.address));
    }
    graph.append_path(band.node, side, parity, band.strips[side].first_ranks[parity] + ranks[side],
                      word);
  }
  return board.decode_word(std::move(word));
}

}  // namespace neroli
