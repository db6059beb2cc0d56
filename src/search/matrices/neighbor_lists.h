#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace neroli {

// For each line of one parity of a strip, the lines of that strip that one move leads to. The
// direct moves come first. It is a view of these arrays, each of which starts at a word:
//
//   32 bits per kGroupSize lines  the offset of the first one's list, in 16-bit units from `words`
//   16 bits per line, and 1 more  the low bits of its offset
//    8 bits per line              its direct moves; omitted if all moves are direct
//   16 bits per neighbor          the lists; a whole panel can be read at any of them
class NeighborLists {
 public:
  static constexpr std::size_t kGroupSize = 16;
  // The product of the pieces and the empty cells, which bounds the distinct neighbors of a line.
  static constexpr std::size_t kMaxListSize = (1 << 16) / kGroupSize;

  NeighborLists(const std::uint32_t* words, std::size_t line_count)
      : words_(words),
        offsets_(reinterpret_cast<const std::uint16_t*>(words + count_groups(line_count))),
        direct_counts_(words + count_groups(line_count) + count_offset_words(line_count)) {}

  // Returns true if the low bits are the whole offsets in arrays of `word_count` words.
  static bool has_short_offsets(std::size_t word_count) { return 2 * word_count < 1 << 16; }
  static std::size_t count_groups(std::size_t line_count) { return (line_count / kGroupSize) + 1; }
  static std::size_t count_offset_words(std::size_t line_count) { return (line_count / 2) + 1; }

  [[nodiscard]] std::span<const std::uint16_t> get_list(std::size_t line) const {
    const std::uint32_t group_offset = words_[line / kGroupSize];
    return {reinterpret_cast<const std::uint16_t*>(words_) + group_offset +
                static_cast<std::uint16_t>(offsets_[line] - group_offset),
            static_cast<std::uint16_t>(offsets_[line + 1] - offsets_[line])};
  }
  // The same, if the arrays have has_short_offsets.
  [[nodiscard]] std::span<const std::uint16_t> get_short_list(std::size_t line) const {
    return {reinterpret_cast<const std::uint16_t*>(words_) + offsets_[line],
            std::size_t{offsets_[line + 1]} - offsets_[line]};
  }
  // Returns at most the number of direct moves.
  [[nodiscard]] std::size_t count_direct_moves(std::size_t line) const {
    return direct_counts_ == words_ + (words_[0] / 2)
               ? get_list(line).size()
               : reinterpret_cast<const std::uint8_t*>(direct_counts_)[line];
  }

 private:
  const std::uint32_t* words_;
  const std::uint16_t* offsets_;
  const std::uint32_t* direct_counts_;
};

// Collects moves, and writes their NeighborLists.
class NeighborWriter {
 public:
  // A direct move sweeps only the cells of its two ends. Only other moves may repeat.
  void add_move(std::uint16_t source, std::uint16_t target, bool is_direct) {
    moves_[is_direct ? 1 : 0].push_back({source, target});
  }

  void clear_moves() {
    for (auto& moves : moves_) moves.clear();
  }

  [[nodiscard]] std::size_t count_moves() const { return moves_[0].size() + moves_[1].size(); }
  [[nodiscard]] std::size_t get_capacity_bytes() const {
    return (moves_[0].capacity() + moves_[1].capacity() + offsets_.capacity() + words_.capacity()) *
           sizeof(std::uint32_t);
  }

  struct Result {
    std::span<const std::uint32_t> words;  // Valid until the next call.
    std::uint32_t max_list_size = 0;
  };
  Result write_lists(std::size_t line_count);

 private:
  // Sets offsets_ to the size of each list, and returns the largest.
  std::uint32_t count_neighbors(std::size_t line_count);

  // The indirect and the direct ones: source and target.
  std::array<std::vector<std::array<std::uint16_t, 2>>, 2> moves_;
  std::vector<std::uint32_t> offsets_;
  std::vector<std::uint32_t> words_;
};

}  // namespace neroli
