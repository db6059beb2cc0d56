#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/matrices/cell_set.h"

namespace neroli {

// Bit 0 mirrors the columns, bit 1 the rows, and bit 2 reads the board column by column.
using Orientation = std::uint32_t;
inline constexpr Orientation kOrientationCount = 8;

// Items are numbered in ascending order of their first cells.
using ItemIndex = std::uint16_t;
inline constexpr ItemIndex kNoItem = 0xFFFF;
// The items of a position, ascending.
using Word = std::vector<ItemIndex>;

// A count per class and one for the empty cells, in bit fields. Larger pieces have higher bits.
using ItemCounts = std::uint64_t;

// A piece of some class on some cells, or one empty cell.
struct Item {
  CellSet cells = 0;
  ItemCounts count_unit = 0;
  ItemCounts count_field = 0;
  std::uint16_t class_index = 0;  // Past the puzzle's classes for an empty cell.
  CellIndex anchor = 0;           // On the puzzle's board.
  // Under the step metric, a move changes this bit of its piece. Otherwise it is 0.
  std::uint8_t parity = 0;
  std::array<ItemIndex, 4> steps{kNoItem, kNoItem, kNoItem,
                                 kNoItem};  // By Direction: the next stop.
};

// A puzzle as an exact cover of cells by items. Each class has only the stops that its pieces
// can reach on an otherwise empty board. Immutable.
class ItemBoard {
 public:
  // Throws RepresentationError if the pieces can cover more than kMaxItemCellCount cells, or if
  // the puzzle has a rule that matrices do not support.
  ItemBoard(const Puzzle& puzzle, Orientation orientation);

  [[nodiscard]] const std::vector<Item>& get_items() const { return items_; }
  [[nodiscard]] const Item& get_item(ItemIndex index) const { return items_[index]; }
  [[nodiscard]] const RuleTable& get_rules() const { return rules_; }
  // Returns the cells of any legal placement, without those that no piece can stop on.
  [[nodiscard]] CellSet compute_cells(std::size_t class_index, CellIndex anchor) const;
  [[nodiscard]] CellSet get_all_cells() const { return all_cells_; }
  [[nodiscard]] ItemCounts get_all_counts() const { return all_counts_; }
  [[nodiscard]] int get_empty_count() const { return empty_count_; }
  [[nodiscard]] bool is_piece(const Item& item) const { return item.class_index < class_count_; }

  // The empty cells have the lowest field.
  [[nodiscard]] int count_empty_items(ItemCounts counts) const {
    return static_cast<int>(counts % std::bit_ceil(empty_count_ + ItemCounts{1}));
  }
  // Returns true for numbered tiles: distinct squares and one empty cell. A word's parity is then
  // that of its permutation, which separates the unreachable half of the words from the other.
  [[nodiscard]] bool has_permutation_parity() const {
    return empty_count_ == 1 && std::popcount(all_counts_) == count_cells(all_cells_);
  }
  // Returns what `item` adds to the parity of a word in which the items of `later_counts` follow
  // it.
  [[nodiscard]] std::uint8_t get_parity(ItemIndex item, ItemCounts later_counts) const {
    return has_permutation_parity()
               ? std::popcount(later_counts & (items_[item].count_unit - 1)) % 2
               : items_[item].parity;
  }

  // Returns the item that leaves the lowest of `cells` empty.
  [[nodiscard]] ItemIndex get_empty_item(CellSet cells) const {
    return empty_items_[find_first_cell(cells)];
  }
  // Returns kNoItem if there is none. The class count as `class_index` selects an empty cell.
  [[nodiscard]] ItemIndex find_item(std::size_t class_index, CellIndex anchor) const {
    return items_by_anchor_[class_index][anchor];
  }

  // Appends the word of `position` to `items`. Precondition: `position` is reachable.
  void append_word(const Position& position, std::vector<ItemIndex>& items) const;
  // `word` can be in any order.
  [[nodiscard]] Position decode_word(Word word) const;

 private:
  void assign_count_fields(const Puzzle& puzzle);
  void index_items();

  RuleTable rules_;
  std::size_t class_count_;
  std::vector<CellSet> cell_bits_;            // By CellIndex.
  std::vector<std::uint16_t> piece_classes_;  // By index in a Position.
  std::vector<Item> items_;
  std::vector<std::vector<ItemIndex>> items_by_anchor_;
  std::array<ItemIndex, kMaxItemCellCount> empty_items_{};
  CellSet all_cells_ = 0;
  ItemCounts all_counts_ = 0;
  int empty_count_ = 0;
};

}  // namespace neroli
