#include "search/matrices/item_board.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "puzzle/position.h"

namespace neroli {

namespace {

constexpr RuleSet kMatrixRules = kBlockedStepsRule | kStopsRule;

std::vector<CellIndex> list_reachable_stops(const Puzzle& puzzle, const RuleTable& rules,
                                            std::size_t class_index) {
  std::vector<CellIndex> anchors;
  std::vector<bool> is_listed(puzzle.terrain.size());
  const auto add_anchor = [&](CellIndex anchor) {
    if (!is_listed[anchor]) anchors.push_back(anchor);
    is_listed[anchor] = true;
  };
  for (const Piece& piece : puzzle.classes[class_index].pieces) add_anchor(piece.start_anchor);
  for (std::size_t index = 0; index < anchors.size();) {
    const CellIndex anchor = anchors[index++];
    for (const Direction direction : kStepDirections) {
      if (const auto next = rules.take_step(class_index, anchor, direction)) add_anchor(*next);
    }
  }
  std::erase_if(anchors, [&](CellIndex anchor) { return !rules.is_stop(class_index, anchor); });
  return anchors;
}

// Returns the bit of each cell of the puzzle, or 0 if none of `placements` covers it.
std::vector<CellSet> number_cells(const Puzzle& puzzle, const std::vector<Item>& placements,
                                  Orientation orientation) {
  std::set<std::tuple<int, int, CellIndex>> ordered_cells;
  for (const Item& item : placements) {
    for (const CellIndex cell :
         get_covered_cells(puzzle, puzzle.classes[item.class_index], item.anchor)) {
      const int column = cell % puzzle.column_count * ((orientation & 1) != 0 ? -1 : 1);
      const int row = cell / puzzle.column_count * ((orientation & 2) != 0 ? -1 : 1);
      ordered_cells.insert((orientation & 4) != 0 ? std::tuple(column, row, cell)
                                                  : std::tuple(row, column, cell));
    }
    if (ordered_cells.size() > kMaxItemCellCount) {
      throw RepresentationError(fmt::format(
          "bit matrices cannot hold pieces that can cover more than {} cells", kMaxItemCellCount));
    }
  }
  std::vector<CellSet> bits(puzzle.terrain.size());
  CellSet bit = 1;
  for (const auto& [major, minor, cell] : ordered_cells) bits[cell] = std::exchange(bit, bit << 1);
  return bits;
}

}  // namespace

ItemBoard::ItemBoard(const Puzzle& puzzle, Orientation orientation)
    : rules_(puzzle), class_count_(puzzle.classes.size()) {
  if (!rules_.is_supported_by(kMatrixRules))
    throw RepresentationError("bit matrices do not support carry or metric=push");
  for (std::uint16_t class_index = 0; class_index != class_count_; ++class_index) {
    const PieceClass& piece_class = puzzle.classes[class_index];
    piece_classes_.insert(piece_classes_.end(), piece_class.pieces.size(), class_index);
    empty_count_ -= static_cast<int>(piece_class.pieces.size() * piece_class.shape.size());
    for (const CellIndex anchor : list_reachable_stops(puzzle, rules_, class_index)) {
      items_.push_back({.class_index = class_index, .anchor = anchor});
    }
  }
  cell_bits_ = number_cells(puzzle, items_, orientation);
  for (Item& item : items_) {
    item.cells = compute_cells(item.class_index, item.anchor);
    if (rules_.is_bipartite()) {
      item.parity = ((item.anchor / puzzle.column_count) + (item.anchor % puzzle.column_count)) % 2;
    }
  }
  for (CellIndex cell = 0; cell != cell_bits_.size(); ++cell) {
    if (cell_bits_[cell] == 0) continue;
    items_.push_back({.cells = cell_bits_[cell],
                      .class_index = static_cast<std::uint16_t>(class_count_),
                      .anchor = cell});
    all_cells_ |= cell_bits_[cell];
    ++empty_count_;
  }
  std::ranges::stable_sort(items_, {},
                           [](const Item& item) { return find_first_cell(item.cells); });
  assign_count_fields(puzzle);
  index_items();
}

CellSet ItemBoard::compute_cells(std::size_t class_index, CellIndex anchor) const {
  CellSet cells = 0;
  for (const int offset : rules_.get_cell_offsets(class_index))
    cells |= cell_bits_[anchor + offset];
  return cells;
}

void ItemBoard::assign_count_fields(const Puzzle& puzzle) {
  std::vector<std::tuple<std::size_t, int, std::size_t>> fields{{0, -empty_count_, class_count_}};
  for (std::size_t index = 0; index < class_count_; ++index) {
    const PieceClass& piece_class = puzzle.classes[index];
    fields.emplace_back(piece_class.shape.size(), -std::ssize(piece_class.pieces), index);
  }
  std::ranges::sort(fields);
  ItemCounts unit = 1;
  int bit_count = 0;
  for (const auto& [area, negative_count, class_index] : fields) {
    const auto count = static_cast<unsigned>(-negative_count);
    bit_count += static_cast<int>(std::bit_width(count));
    if (bit_count > std::numeric_limits<ItemCounts>::digits)
      throw RepresentationError("bit matrices cannot hold so many classes of pieces");
    const ItemCounts next_unit = unit << std::bit_width(count);
    for (Item& item : items_) {
      if (item.class_index != class_index) continue;
      item.count_unit = unit;
      item.count_field = next_unit - unit;
    }
    all_counts_ += count * std::exchange(unit, next_unit);
  }
}

void ItemBoard::index_items() {
  items_by_anchor_.assign(class_count_ + 1, std::vector(rules_.get_cell_count(), kNoItem));
  for (ItemIndex index = 0; index != items_.size(); ++index) {
    const Item& item = items_[index];
    items_by_anchor_[item.class_index][item.anchor] = index;
    if (!is_piece(item)) empty_items_[find_first_cell(item.cells)] = index;
  }
  for (Item& item : items_) {
    if (!is_piece(item)) continue;
    for (const Direction direction : kStepDirections) {
      auto next = rules_.take_step(item.class_index, item.anchor, direction);
      while (next && !rules_.is_stop(item.class_index, *next))
        next = rules_.take_step(item.class_index, *next, direction);
      if (next) item.steps[direction] = find_item(item.class_index, *next);
    }
  }
}

void ItemBoard::append_word(const Position& position, std::vector<ItemIndex>& items) const {
  std::array items_by_first_cell = empty_items_;
  CellSet first_cells = all_cells_;
  for (std::size_t piece = 0; piece < position.size(); ++piece) {
    const ItemIndex index = find_item(piece_classes_[piece], position[piece]);
    const CellSet cells = items_[index].cells;
    items_by_first_cell[find_first_cell(cells)] = index;
    first_cells ^= cells & (cells - 1);
  }
  const std::size_t offset = items.size();
  items.resize(offset + count_cells(first_cells));
  ItemIndex* item = &items[offset];
  for (const int first_cell : {0, 64}) {
    for (auto bits = static_cast<std::uint64_t>(first_cells >> first_cell); bits != 0;
         bits &= bits - 1)
      *item++ = items_by_first_cell[first_cell + std::countr_zero(bits)];
  }
}

Position ItemBoard::decode_word(Word word) const {
  std::ranges::sort(word, {}, [&](ItemIndex index) {
    return std::pair(items_[index].class_index, items_[index].anchor);
  });
  Position position(piece_classes_.size());
  for (std::size_t piece = 0; piece < position.size(); ++piece)
    position[piece] = items_[word[piece]].anchor;
  return position;
}

}  // namespace neroli
