#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/matrices/item_rules.h"
#include "search/matrices/line_strips.h"

namespace neroli {

// The items that one end of a move has on one side of a cut.
struct ItemPattern {
  CellSet empty_cells = 0;
  ItemIndex piece = kNoItem;
};

// The rows or the columns of one band, with a bitmap per item of the lines that have it. Lines of
// both parities are numbered together, in the order of their ranks.
//
// A closed move keeps that order: it maps the i-th line that allows it to the i-th that allows its
// reverse.
class LineSet {
 public:
  using Bitmap = std::vector<std::uint64_t>;

  // `board` and `graph` must outlive the set.
  LineSet(const ItemBoard& board, const WordGraph& graph, Side side)
      : board_(board), graph_(graph), side_(side) {}

  // Does nothing if the set already has those lines.
  void load_strip(WordGraph::NodeIndex node, const LineStrip& strip);

  [[nodiscard]] Side get_side() const { return side_; }
  [[nodiscard]] WordGraph::NodeIndex get_node() const { return node_; }
  [[nodiscard]] const LineStrip& get_strip() const { return strip_; }
  // Returns the index of line 0 among the lines of the block.
  [[nodiscard]] std::uint32_t get_first_line() const {
    return strip_.first_ranks[0] + strip_.first_ranks[1];
  }

  [[nodiscard]] std::uint32_t get_parity(std::uint32_t line) const { return ranks_[line] % 2; }
  [[nodiscard]] std::uint32_t get_rank(std::uint32_t line) const { return ranks_[line] / 2; }
  [[nodiscard]] const ByParity& get_line_counts() const { return line_counts_; }

  [[nodiscard]] bool is_inner_move(const ItemMove& move) const {
    return (move.first_cells & ~first_cells_) == 0;
  }
  // Returns true only for an inner move that leads no line into or out of the strip.
  [[nodiscard]] bool is_closed_move(const ItemMove& move) const {
    return (move.first_cells & ~closed_cells_) == 0;
  }
  [[nodiscard]] bool is_on_side(ItemIndex item) const {
    const CellSet cells = board_.get_item(item).cells;
    return (cells & -cells & first_cells_) != 0;
  }
  // Returns the items, and the empty cells, that any line has.
  [[nodiscard]] const Word& get_items() const { return items_; }
  [[nodiscard]] CellSet get_empty_cells() const { return empty_cells_; }

  // Returns this side's part of a piece on `piece` with nothing else on `swept_cells`.
  [[nodiscard]] ItemPattern get_pattern(ItemIndex piece, CellSet swept_cells) const {
    return {(swept_cells ^ board_.get_item(piece).cells) & first_cells_,
            is_on_side(piece) ? piece : kNoItem};
  }

  // Sets `lines` to those that have all items of `pattern`. Returns false if there is none.
  bool select_lines(const ItemPattern& pattern, Bitmap& lines) const;
  // Keeps those of `lines` that have `item`. Returns false, with `lines` undefined, if none is
  // left.
  bool intersect_lines(ItemIndex item, Bitmap& lines) const;

 private:
  static constexpr std::uint32_t kNoBitmap = ~0U;

  // The lines that share their items up to `node`.
  struct LineGroup {
    WordGraph::NodeIndex node = 0;
    std::uint32_t parity = 0;
    std::int64_t end_line = 0;  // Relative to the strip, and possibly beyond it.
  };

  void extend_groups();
  void open_edges(const LineGroup& group);
  void mark_item(ItemIndex item, std::uint32_t first_line, std::uint32_t end_line);

  const ItemBoard& board_;
  const WordGraph& graph_;
  Side side_;
  WordGraph::NodeIndex node_ = 0;
  LineStrip strip_;
  CellSet first_cells_ = 0;  // Where the items of this side can start.
  // The first cells, without those of the items that decide whether a line is in the strip.
  CellSet closed_cells_ = 0;
  CellSet empty_cells_ = 0;
  ByParity line_counts_{};
  std::vector<std::uint32_t> ranks_;  // By line: 2 * rank + parity.
  std::size_t word_count_ = 0;        // Of a bitmap.
  Word items_;
  std::vector<std::uint32_t> bitmap_offsets_;  // By item.
  Bitmap bitmaps_;
  std::vector<LineGroup> groups_;      // Ascending.
  std::int64_t first_group_line_ = 0;  // Negative if that group starts before the strip.
  std::vector<LineGroup> next_groups_;
};

}  // namespace neroli
