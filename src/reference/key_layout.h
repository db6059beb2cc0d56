#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli::reference {

// Packs a Position losslessly into 64-bit words: one bit field per piece, which holds the index of
// its anchor among the anchors that its class can reach. Fields are assigned from the most
// significant bit of word 0, so keys and Positions have the same lexicographic order.
class KeyLayout {
 public:
  explicit KeyLayout(const Puzzle& puzzle);

  [[nodiscard]] std::size_t get_word_count() const { return fields_.back().word_index + 1; }

  // Precondition: `words` has at least get_word_count() elements, all zero.
  void pack_position(const Position& position, std::span<std::uint64_t> words) const;
  void unpack_position(std::span<const std::uint64_t> words, Position& position) const;

 private:
  struct Field {
    std::size_t word_index = 0;
    int shift = 0;
    std::uint64_t mask = 0;
    std::vector<CellIndex> anchors;     // By field value.
    std::vector<std::uint16_t> values;  // By anchor.
  };

  std::vector<Field> fields_;
};

}  // namespace neroli::reference
