#include "search/matrices/line_set.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace neroli {

void LineSet::load_strip(WordGraph::NodeIndex node, const LineStrip& strip) {
  if (node == node_ && strip == strip_) return;
  node_ = node;
  strip_ = strip;
  const CellSet suffix_cells = graph_.get_suffix(node).cells;
  const CellSet cells_before_cut = (suffix_cells & -suffix_cells) - 1;
  first_cells_ = side_ == kPrefixSide ? cells_before_cut : ~cells_before_cut;
  closed_cells_ = first_cells_;
  empty_cells_ = 0;
  ranks_.resize(strip.get_line_counts()[0] + strip.get_line_counts()[1]);
  word_count_ = (ranks_.size() + 63) / 64;
  items_.clear();
  bitmap_offsets_.assign(board_.get_items().size(), kNoBitmap);
  bitmaps_.clear();
  first_group_line_ = -std::int64_t{get_first_line()};
  groups_.assign(1, {node, 0, first_group_line_ + graph_.get_node(node).count_paths(side_)});
  while (!graph_.list_edges(groups_[0].node, side_).empty()) extend_groups();
  line_counts_ = {};
  for (std::uint32_t* rank = ranks_.data(); const LineGroup& line : groups_)
    *rank++ = (2 * line_counts_[line.parity]++) + line.parity;
}

// A breadth-first traversal lets the cache misses of one level overlap.
void LineSet::extend_groups() {
  for (const LineGroup& group : groups_)
    __builtin_prefetch(graph_.list_edges(group.node, side_).data());
  const std::int64_t line_count = std::ssize(ranks_);
  if (first_group_line_ < 0) open_edges(groups_.front());
  if (groups_.back().end_line > line_count) open_edges(groups_.back());
  next_groups_.clear();
  std::int64_t line = first_group_line_;
  for (const LineGroup group : groups_) {
    const auto edges = graph_.list_edges(group.node, side_);
    const std::int64_t first_line = line;
    for (auto edge = edges.begin(); edge != edges.end() && line < line_count; ++edge) {
      const std::int64_t end_line =
          edge + 1 == edges.end() ? group.end_line
                                  : first_line + edge[1].first_ranks[0] + edge[1].first_ranks[1];
      if (end_line <= 0) [[unlikely]] {
        first_group_line_ = line = end_line;
        continue;
      }
      __builtin_prefetch(&graph_.get_node(edge->node));
      mark_item(edge->item, std::max<std::int64_t>(std::exchange(line, end_line), 0),
                std::min(end_line, line_count));
      next_groups_.emplace_back() = {edge->node, group.parity ^ edge->parity, end_line};
    }
  }
  groups_.swap(next_groups_);
}

// A line of the strip and one outside it diverge at a group that has both. A move between them
// removes or adds the item of one of its edges.
void LineSet::open_edges(const LineGroup& group) {
  for (const WordGraph::Edge& edge : graph_.list_edges(group.node, side_)) {
    const CellSet cells = board_.get_item(edge.item).cells;
    closed_cells_ &= ~(cells & -cells);
  }
}

inline void LineSet::mark_item(ItemIndex item, std::uint32_t first_line, std::uint32_t end_line) {
  if (bitmap_offsets_[item] == kNoBitmap) [[unlikely]] {
    bitmap_offsets_[item] = bitmaps_.size();
    bitmaps_.resize(bitmaps_.size() + word_count_);
    items_.push_back(item);
    if (!board_.is_piece(board_.get_item(item))) empty_cells_ |= board_.get_item(item).cells;
  }
  std::uint64_t* const words = &bitmaps_[bitmap_offsets_[item]];
  std::uint64_t mask = ~std::uint64_t{0} << (first_line % 64);
  const std::uint32_t last_index = (end_line - 1) / 64;
  for (std::uint32_t index = first_line / 64; index < last_index; ++index) {
    words[index] |= mask;
    mask = ~std::uint64_t{0};
  }
  words[last_index] |= mask & (~std::uint64_t{0} >> (-end_line % 64));
}

bool LineSet::select_lines(const ItemPattern& pattern, Bitmap& lines) const {
  lines.assign(word_count_, ~std::uint64_t{0});
  lines.back() >>= -ranks_.size() % 64;
  if (pattern.piece != kNoItem && !intersect_lines(pattern.piece, lines)) return false;
  for (CellSet cells = pattern.empty_cells; cells != 0; cells &= cells - 1) {
    if (!intersect_lines(board_.get_empty_item(cells), lines)) return false;
  }
  return true;
}

bool LineSet::intersect_lines(ItemIndex item, Bitmap& lines) const {
  if (bitmap_offsets_[item] == kNoBitmap) return false;
  const std::uint64_t* item_word = &bitmaps_[bitmap_offsets_[item]];
  std::uint64_t all_bits = 0;
  for (std::uint64_t& word : lines) all_bits |= word &= *item_word++;
  return all_bits != 0;
}

}  // namespace neroli
