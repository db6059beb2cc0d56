#include "search/matrices/band_builder.h"

#include <algorithm>
#include <utility>

#include "base/bits.h"
#include "search/matrices/commuting_moves.h"
#include "search/matrices/goal_masks.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/product_writer.h"
#include "search/matrices/table_writer.h"

namespace neroli {
namespace {

std::vector<BandIndex> list_target_bands(const CrossingList& list) {
  std::vector<BandIndex> bands;
  for (const CrossingList::Crossing& crossing : list.crossings) {
    const BandIndex band = crossing.target_matrix / kMatricesPerBand;
    const auto next = std::ranges::lower_bound(bands, band);
    if (next == bands.end() || *next != band) bands.insert(next, band);
  }
  return bands;
}

}  // namespace

BandBuilder::BandBuilder(const MatrixPlan& plan, WordPool& pool, std::size_t max_bytes,
                         std::function<void(std::size_t)> charge_bytes)
    : plan_(plan),
      pool_(pool),
      max_bytes_(max_bytes),
      charge_bytes_(std::move(charge_bytes)),
      lines_{LineSet(plan.board, plan.graph, kPrefixSide),
             LineSet(plan.board, plan.graph, kSuffixSide)} {}

void BandBuilder::visit_closed_moves(Side side, const auto& visit, const auto& finish_move) {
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

void BandBuilder::write_neighbors(Side side, TableLimit& limit) {
  const LineSet& lines = lines_[side];
  // A failed build can have left some.
  for (NeighborWriter& writer : neighbor_writers_) writer.clear_moves();
  const auto add_moves = [&](std::uint32_t source, std::uint32_t target, bool is_direct) {
    const std::uint32_t source_rank = lines.get_rank(source);
    const std::uint32_t target_rank = lines.get_rank(target);
    neighbor_writers_[lines.get_parity(source)].add_move(source_rank, target_rank, is_direct);
    neighbor_writers_[lines.get_parity(target)].add_move(target_rank, source_rank, is_direct);
  };
  // A move, its copy in a growing array, and its neighbor in the lists of both sides and the pool.
  constexpr std::size_t kBytesPerMove = 16;
  const auto admit_moves = [&] {
    const std::size_t move_count =
        neighbor_writers_[0].count_moves() + neighbor_writers_[1].count_moves();
    limit.admit_bytes(crossings_.get_byte_count() + (kBytesPerMove * move_count));
  };
  for (const auto& [map, is_direct] : crossings_.inner_maps[side]) {
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
      for (const RankRange& range : crossings_.get_ranges(map, parity)) {
        for (std::uint32_t offset = 0; offset < range.size; ++offset)
          neighbor_writers_[parity].add_move(range.source + offset, range.target + offset,
                                             is_direct);
      }
    }
    admit_moves();
  }
  visit_closed_moves(side, add_moves, admit_moves);
  for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
    NeighborWriter& writer = neighbor_writers_[parity];
    if (writer.count_moves() == 0) continue;
    const auto [words, max_list_size] = writer.write_lists(lines.get_line_counts()[parity]);
    tables_.neighbors[side][parity] = pool_.share_words(words);
    tables_.max_neighbor_count = std::max(tables_.max_neighbor_count, max_list_size);
    if (limit.is_large_band()) writer = {};
  }
}

BandTables BandBuilder::build_tables(BandIndex index) {
  const MatrixBand band = plan_.find_band(index);
  TableLimit limit(max_bytes_, charge_bytes_);
  // Offset 0 means that there is no table.
  tables_ = {.layout = band.get_layout(), .target_bands = {}, .words = std::move(tables_.words)};
  tables_.words.assign(1, 0);
  for (const Side side : kSides) tables_.line_counts[side] = band.strips[side].get_line_counts();
  constexpr std::size_t kBytesPerLine = 32;
  std::size_t line_bytes = 0;
  for (const ByParity& counts : tables_.line_counts)
    line_bytes += kBytesPerLine * (counts[0] + counts[1]);
  limit.admit_part(line_bytes / 2);
  constexpr std::uint64_t kNanosecondsPerLine = 170;
  work_nanoseconds_ +=
      kNanosecondsPerLine *
      (static_cast<std::uint64_t>(MatrixPlan::kLinesPerBlock) + (line_bytes / kBytesPerLine));
  max_line_bytes_ = std::max(max_line_bytes_, line_bytes);
  for (const Side side : kSides) lines_[side].load_strip(band.node, band.strips[side]);
  list_crossings(plan_, band, lines_, limit, crossings_);
  for (const Side side : kSides) write_neighbors(side, limit);
  if (is_pruning_) write_commuting_moves(crossings_, plan_.move_parity, tables_);
  write_goal_masks(plan_.rules.goals, lines_, limit, tables_);
  const std::vector<std::uint32_t> shuffle_words =
      write_products(plan_, crossings_, get_vector_shape(), limit, tables_);
  tables_.target_bands = list_target_bands(crossings_);
  limit.clear_values(crossings_.ranges);
  limit.clear_values(crossings_.maps);
  limit.clear_values(crossings_.crossings);
  if (limit.is_large_band())
    tables_.words.reserve(tables_.words.size() + shuffle_words.size() + kPanelWordCount);
  tables_.shuffles = append_array(tables_, shuffle_words);
  allocate_words(tables_, kPanelWordCount);
  BandTables tables = limit.is_large_band() ? std::exchange(tables_, {}) : tables_;
  tables_.neighbors = {};
  return tables;
}

}  // namespace neroli
