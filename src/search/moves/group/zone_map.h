#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/moves/board/board_layout.h"

namespace neroli {

// A zone is a maximal set of cells that each stop of each piece, and its pocket, contains wholly or
// not at all. In any position it is therefore empty or covered by one piece, and one bit stands for
// it. A zone set is an array of words with one bit per zone.
class ZoneMap {
 public:
  // The word counts of a zone set for which the generator is compiled.
  static constexpr std::array<std::size_t, 6> kWordCounts{1, 2, 3, 4, 8, Bitboard::kMaxWordCount};

  ZoneMap(const RuleTable& rules, const BoardLayout& layout);

  [[nodiscard]] std::size_t get_zone_count() const { return zone_count_; }
  [[nodiscard]] std::size_t get_word_count() const { return word_count_; }

  // Adds the zone of `cell` to `zones`. A cell that no piece can enter has none.
  void add_cell(std::size_t cell, std::span<std::uint64_t> zones) const;

  // Returns the zones of element `index` of an array of zone sets, ascending.
  [[nodiscard]] std::vector<std::uint16_t> list_zones(std::span<const std::uint64_t> sets,
                                                      std::size_t index) const;

  // Returns one zone set per CellIndex: the zones of the cells at `offsets` from it. The set is
  // empty unless the cell is an anchor of `board_class`.
  [[nodiscard]] std::vector<std::uint64_t> map_offsets(const BoardLayout& layout,
                                                       const BoardClass& board_class,
                                                       std::span<const int> offsets) const;

  // Returns one zone set per zone and Direction: those from which a step in it can enter the zone.
  [[nodiscard]] std::vector<std::uint64_t> map_entering_zones(const RuleTable& rules) const;

 private:
  static constexpr int kNoZone = -1;

  // Separates the cells at `offsets` from `anchor` from the other cells of their zones.
  void split_zones(CellIndex anchor, std::span<const int> offsets, std::vector<int>& new_zones);

  std::vector<int> zone_by_cell_;
  std::size_t zone_count_ = 0;
  std::size_t word_count_ = 0;
};

// Returns the anchors on which a piece of `board_class` can stop, and those that it can only pass.
std::vector<CellIndex> list_reachable_anchors(const BoardLayout& layout,
                                              const BoardClass& board_class);

// Returns the index in Puzzle::classes of the pieces of `board_class`.
inline std::size_t get_puzzle_class(const RuleTable& rules, const BoardClass& board_class) {
  return rules.get_piece_classes()[board_class.piece_indices.front()];
}

}  // namespace neroli
