#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "search/moves/board/board_layout.h"
#include "search/moves/reduction.h"

namespace neroli {

// A Reduction in terms of the key field of its piece.
struct WeightTable {
  struct Entrance {
    KeyWord value = 0;
    std::vector<std::uint64_t> anchor_counts = {};  // Its implicit anchors, by delay.
    std::vector<KeyWord> goal_values = {};          // Those that can be part of a goal.
  };

  KeyField field;
  std::vector<Entrance> entrances;
  // By value: its XOR with that of its entrance if it is implicit without a delay, and otherwise 0.
  std::vector<KeyWord> entrance_changes;
};

// Removes the implicit anchors from `layout`, whose other keys stay the same.
WeightTable apply_reduction(const Reduction& reduction, BoardLayout& layout);

// Implements PositionSpace::replace_implicit_keys.
void replace_implicit_keys(const BoardLayout& layout, const WeightTable& table,
                           std::span<KeyWord> keys);

// Returns a generator that also counts the implicit positions, and reports their goals. It must not
// outlive the arguments. Precondition: `table` is from apply_reduction on `layout`.
std::unique_ptr<MoveGenerator> create_weighted_generator(const BoardLayout& layout,
                                                         const WeightTable& table);

}  // namespace neroli
