#include "search/matrices/position_locator.h"

namespace neroli {
namespace {

// With their lines, these take a few hundred kilobytes.
constexpr std::size_t kCachedItemCount = 1 << 16;

std::string_view view_item_bytes(std::span<const ItemIndex> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

}  // namespace

PositionLocator::PositionLocator(const MatrixPlan& plan) : plan_(plan) {
  cached_items_.reserve(kCachedItemCount);
}

PositionLocator::Line PositionLocator::rank_line(Side side,
                                                 std::span<const ItemIndex> items) const {
  const ItemBoard& board = plan_.board;
  WordGraph::Suffix suffix;
  for (const ItemIndex item : items) {
    suffix.counts += board.get_item(item).count_unit;
    suffix.cells |= board.get_item(item).cells;
  }
  if (side == kPrefixSide)
    suffix = {board.get_all_counts() - suffix.counts, board.get_all_cells() ^ suffix.cells};
  const MatrixBlock& block = plan_.get_node_block(plan_.graph.find_node(suffix));
  WordGraph::Cursor cursor{block.node};
  for (std::size_t index = 0; index < items.size(); ++index) {
    cursor = plan_.graph.follow_item(cursor, side,
                                     items[side == kPrefixSide ? items.size() - 1 - index : index]);
  }
  const std::uint32_t strip_index =
      plan_.find_strip(block, side, cursor.parity, cursor.first_ranks[0]);
  const LineStrip strip = plan_.get_strip(block, side, strip_index);
  return {&block, strip_index,
          static_cast<std::uint16_t>(cursor.first_ranks[0] - strip.first_ranks[cursor.parity]),
          MatrixLayout::compute_pitch(strip.get_line_counts()), cursor.parity};
}

PositionLocator::Line PositionLocator::find_line(Side side, std::span<const ItemIndex> items) {
  if (const auto entry = lines_[side].find(view_item_bytes(items)); entry != lines_[side].end())
    return entry->second;
  if (cached_items_.size() + items.size() > kCachedItemCount) {
    for (auto& lines : lines_) lines.clear();
    cached_items_.clear();
  }
  cached_items_.insert(cached_items_.end(), items.begin(), items.end());
  return lines_[side][view_item_bytes(std::span(cached_items_).last(items.size()))] =
             rank_line(side, items);
}

MatrixBit PositionLocator::locate_position(const Position& position) {
  plan_.board.encode_word(position, word_);
  const std::array lines{find_line(kPrefixSide, std::span(word_).first(plan_.cut_level)),
                         find_line(kSuffixSide, std::span(word_).subspan(plan_.cut_level))};
  const auto& [row, column] = lines;
  const Side stored_side = row.block->stored_side;
  const std::uint32_t bit = lines[get_other_side(stored_side)].rank;
  const std::uint32_t panel_index =
      MatrixLayout{{row.pitch, column.pitch}}.get_panel_index(stored_side, bit / kPanelBitCount) +
      lines[stored_side].rank;
  return {(row.block->get_band_index(row.strip_index, column.strip_index) * kMatricesPerBand) +
              (row.parity * get_parity_bit(kPrefixSide)) + column.parity,
          (panel_index * kPanelBitCount) + (bit % kPanelBitCount)};
}

}  // namespace neroli
