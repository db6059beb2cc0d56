// The scalar form of the board encoding, for single keys.

#include <algorithm>
#include <bit>

#include "search/board_layout.h"

namespace neroli {
namespace {

// Calls visit(bit, field_bit) for each cell that has a bit in `bitmap`.
template <typename Visitor>
void visit_bitmap_cells(const BitmapField& bitmap, const Bitboard& covered_cells, Visitor visit) {
  int field_bit = 0;
  for (std::size_t word = bitmap.first_board_word; word <= bitmap.last_board_word; ++word) {
    for (std::uint64_t cells = bitmap.cells.words[word] & ~covered_cells.words[word]; cells != 0;
         cells &= cells - 1) {
      visit(static_cast<int>(word * 64) + std::countr_zero(cells), field_bit++);
    }
  }
}

void cover_cells(const BoardClass& board_class, std::span<const int> anchor_bits,
                 Bitboard& covered_cells) {
  for (const int anchor_bit : anchor_bits) {
    for (const int offset : board_class.shape.offsets) covered_cells.set_bit(anchor_bit + offset);
  }
}

}  // namespace

void BoardLayout::write_key(const Position& position, std::span<KeyWord> key) const {
  Bitboard covered_cells;
  std::vector<int> bits;
  for (const BoardClass& board_class : classes) {
    bits.clear();
    for (const std::size_t index : board_class.piece_indices) {
      bits.push_back(bit_by_cell[position[index]]);
    }
    for (std::size_t index = 0; index < board_class.rank_fields.size(); ++index) {
      const auto rank = std::ranges::lower_bound(board_class.anchor_bits, bits[index]) -
                        board_class.anchor_bits.begin();
      board_class.rank_fields[index].write_value(rank, key);
    }
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      visit_bitmap_cells(bitmap, covered_cells, [&](int bit, int field_bit) {
        if (std::ranges::binary_search(bits, bit)) {
          bitmap.field.write_value(KeyWord{1} << field_bit, key);
        }
      });
    }
    if (!is_board_large()) cover_cells(board_class, bits, covered_cells);
  }
}

Position BoardLayout::read_position(std::span<const KeyWord> key) const {
  Position position(piece_count);
  Bitboard covered_cells;
  std::vector<int> bits;
  for (const BoardClass& board_class : classes) {
    bits.clear();
    for (const KeyField& field : board_class.rank_fields) {
      bits.push_back(board_class.anchor_bits[field.read_value(key)]);
    }
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      const KeyWord value = bitmap.field.read_value(key);
      visit_bitmap_cells(bitmap, covered_cells, [&](int bit, int field_bit) {
        if (((value >> field_bit) & 1) != 0) bits.push_back(bit);
      });
    }
    for (std::size_t index = 0; index < bits.size(); ++index) {
      position[board_class.piece_indices[index]] = cell_by_bit[bits[index]];
    }
    if (!is_board_large()) cover_cells(board_class, bits, covered_cells);
  }
  return position;
}

}  // namespace neroli
