#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/board_layout.h"

// The tables of the move generator for large boards, in board_piece_generator.cc.
namespace neroli {

using AnchorRank = std::uint16_t;

inline constexpr std::size_t kDirectionCount = 4;

// The covered cells of one position, after a word of ones. Words are read at any byte offset, up to
// the end of the padding.
inline constexpr std::size_t kFirstCellByte = 8;
using CellBytes = std::array<std::uint8_t, kFirstCellByte + sizeof(Bitboard) + 16>;
static_assert(std::endian::native == std::endian::little);

// A rectangle of cells. From the least significant byte: 64 - top, 64 - left, 64 + bottom and
// 64 + right. The default covers every board.
struct CellBox {
  std::uint32_t bytes = 0x60606060;

  [[nodiscard]] CellBox add_border() const { return {bytes + 0x01010101}; }
  [[nodiscard]] CellBox join_box(CellBox other) const {
    // The top bit of each byte of the difference tells which of the two bytes is greater.
    const std::uint32_t is_greater =
        ((((bytes | 0x80808080) - other.bytes) >> 7) & 0x01010101) * 0xFF;
    return {(bytes & is_greater) | (other.bytes & ~is_greater)};
  }
  // Each byte of the sum is 128 plus the distance by which one side passes the opposite one.
  [[nodiscard]] bool has_overlap(CellBox other) const {
    return (~(bytes + std::rotl(other.bytes, 16)) & 0x80808080) == 0;
  }
  bool operator==(const CellBox&) const = default;
};

struct alignas(32) AnchorEntry {
  const std::uint64_t* shape_words = nullptr;
  CellBox box{};
  std::uint16_t byte_offset = 0;  // Of the first word under the piece, in CellBytes.
  // By direction (right, left, down, up): the anchor after a step, and one bit of CellBytes that
  // the step enters. Where no step is possible, both refer to the word of ones.
  std::array<AnchorRank, kDirectionCount> neighbors{};
  std::array<std::uint16_t, kDirectionCount> entered_bits{};
};

// Refers to `board_class`, and to its own shape_words, so it is not copied.
struct PieceTables {
  PieceTables(const BoardClass& board_class, int row_stride);
  PieceTables(PieceTables&&) = default;

  const BoardClass* board_class;
  std::size_t shape_word_count;
  std::vector<std::uint64_t> shape_words;  // By the anchor's bit in its byte.
  std::vector<AnchorEntry> anchors;        // By rank, then one that is never free.
  std::vector<KeyField> bitmap_bits;       // By rank, for a bitmap class.
};

}  // namespace neroli
