// The scalar form of the board encoding, for single keys.

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>

#include "search/moves/board/board_layout.h"

namespace neroli {
namespace {

// Calls visit(bit, field_bit) for each cell that has a bit in `bitmap`.
template <typename Visitor>
void visit_bitmap_cells(const BitmapField& bitmap, const Bitboard& covered_cells, Visitor visit) {
  int field_bit = 0;
  for (std::size_t word = 0; word < Bitboard::kMaxWordCount; ++word) {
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

KeyWord BoardClass::encode_anchor(int anchor_bit) const {
  if (bit_planes) return bit_planes->encode_anchor(anchor_bit);
  return std::ranges::lower_bound(anchor_bits, anchor_bit) - anchor_bits.begin();
}

int BoardClass::decode_anchor(KeyWord value) const {
  return bit_planes ? bit_planes->decode_anchor(value) : anchor_bits[value];
}

std::vector<int> BoardLayout::list_anchor_bits(const BoardClass& board_class,
                                               const Position& position) const {
  std::vector<int> bits;
  if (board_class.are_pieces_distinct) {
    for (const std::size_t index : board_class.piece_indices)
      bits.push_back(bit_by_cell[position[index]]);
    return bits;
  }
  const auto [first_index, count] = board_class.identical_pieces;
  for (const CellIndex cell : std::span(position).subspan(first_index, count)) {
    if (board_class.reachable_anchors.has_bit(bit_by_cell[cell])) bits.push_back(bit_by_cell[cell]);
  }
  return bits;
}

void BoardLayout::write_key(const Position& position, std::span<KeyWord> key) const {
  Bitboard covered_cells;
  for (const BoardClass& board_class : classes) {
    const std::vector<int> bits = list_anchor_bits(board_class, position);
    for (std::size_t index = 0; index < board_class.rank_fields.size(); ++index) {
      board_class.rank_fields[index].write_value(board_class.encode_anchor(bits[index]), key);
    }
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      visit_bitmap_cells(bitmap, is_bit_sliced ? Bitboard{} : covered_cells,
                         [&](int bit, int field_bit) {
                           if (std::ranges::binary_search(bits, bit)) {
                             bitmap.field.write_value(KeyWord{1} << field_bit, key);
                           }
                         });
    }
    cover_cells(board_class, bits, covered_cells);
  }
  auto empty_cell_field = get_empty_cell_fields().begin();
  for (std::size_t rank = 0; empty_cell_field != get_empty_cell_fields().end(); ++rank) {
    if (!covered_cells.has_bit(classes.back().anchor_bits[rank]))
      (empty_cell_field++)->write_value(rank, key);
  }
}

Position BoardLayout::read_position(std::span<const KeyWord> key) const {
  Position position(piece_count);
  Bitboard covered_cells;
  // An analysis decodes every goal position, so this neither allocates nor branches per cell.
  boost::container::small_vector<int, 64> buffer(piece_count + 1, boost::container::default_init);
  for (const BoardClass& board_class : classes) {
    int* end = buffer.data();
    for (const KeyField& field : board_class.rank_fields) {
      *end++ = board_class.decode_anchor(field.read_value(key));
    }
    const int* const max_end = buffer.data() + board_class.piece_indices.size();
    const auto add_bit_if = [&](int bit, bool is_anchor) {
      *end = bit;
      end += static_cast<int>(is_anchor) & static_cast<int>(end < max_end);
    };
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      const KeyWord value = bitmap.field.read_value(key);
      visit_bitmap_cells(
          bitmap, is_bit_sliced ? Bitboard{} : covered_cells,
          [&](int bit, int field_bit) { add_bit_if(bit, ((value >> field_bit) & 1) != 0); });
    }
    if (!board_class.empty_cell_fields.empty()) {
      for (const KeyField& field : board_class.empty_cell_fields) {
        covered_cells.set_bit(board_class.anchor_bits[field.read_value(key)]);
      }
      for (const int bit : board_class.anchor_bits) add_bit_if(bit, !covered_cells.has_bit(bit));
    }
    const std::span<const int> bits(buffer.data(), end);
    for (std::size_t index = 0; index < bits.size(); ++index) {
      position[board_class.piece_indices[index]] = cell_by_bit[bits[index]];
    }
    cover_cells(board_class, bits, covered_cells);
  }
  for (const BoardClass& board_class : classes) {
    const auto [first_index, count] = board_class.identical_pieces;
    if (count > board_class.piece_indices.size())
      std::ranges::sort(std::span(position).subspan(first_index, count));
  }
  return position;
}

}  // namespace neroli
