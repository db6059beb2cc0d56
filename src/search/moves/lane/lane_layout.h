#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/moves/goal_tree.h"
#include "search/moves/key_packing.h"

namespace neroli {

// One byte shuffle looks up a table of this many bytes.
inline constexpr std::size_t kMaxStateCount = 16;

// One byte per state of a group.
struct alignas(kMaxStateCount) StateTable {
  std::array<std::uint8_t, kMaxStateCount> bytes{};
};

// One set of states per state: [0] has the bits of states 0-7, and [1] those of states 8-15.
using StateSetTable = std::array<StateTable, 2>;

inline unsigned read_state_set(const StateSetTable& table, std::size_t state) {
  return table[0].bytes[state] | (table[1].bytes[state] << 8U);
}

// A cell that the pieces of more than one group can cover.
struct SharedCell {
  StateTable is_covered;             // 0xFF in the states in which this group covers the cell.
  StateSetTable entering_moves;      // The moves that enter the cell.
  std::size_t index = 0;             // Under LaneLayout::shared_cell_count.
  bool is_in_earlier_group = false;  // A more significant group can cover the cell too.
};

struct LanePiece {
  std::size_t class_index = 0;
  int lane = 0;  // The row of a horizontal piece, or row_count plus the column of a vertical one.
  int length = 0;
  int cell_stride = 0;  // The difference between the indices of its consecutive cells.
  std::array<CellIndex, kMaxStateCount> anchors{};  // By state.
};

// Consecutive pieces of one lane. A state is one joint placement of them, and one key field.
struct LaneGroup {
  KeyField field;
  std::size_t state_count = 0;
  std::vector<LanePiece> pieces;
  StateSetTable moves;  // The states that are one move away on a board without other groups.
  std::vector<SharedCell> shared_cells;
};

// Holds if the table is 0xFF at the group's state.
struct StateCondition {
  std::size_t group_index = 0;
  StateTable table;
};

// Holds if each clause has a condition that holds.
using LaneGoal = std::vector<std::vector<StateCondition>>;

// The key encoding for puzzles whose pieces are straight and move only along their own axis, so
// that they keep their lane and their order in it (docs/keys.md), and the tables of its generator.
struct LaneLayout {
  std::size_t key_word_count = 1;
  PrefixHash prefix_hash;
  std::size_t shared_cell_count = 0;
  std::vector<LaneGroup> groups;  // In key order: the most significant first.
  GoalTree goal_tree;
  std::vector<LaneGoal> goal_conditions;  // Those of goal_tree.
  // By index in a Position: the group and the piece, in the order of class, lane and lane offset.
  std::vector<std::pair<std::size_t, std::size_t>> pieces_by_lane;
  std::vector<std::size_t> class_piece_counts;
  int column_count = 0;

  // These two use keys without the prefix hash. Precondition: `key` is 0 before write_key.
  void write_key(const Position& position, std::span<KeyWord> key) const;
  [[nodiscard]] Position read_position(std::span<const KeyWord> key) const;
};

// A blocked step ends a piece's interval of anchors, and a state has only stops.
inline constexpr RuleSet kLaneGeneratorRules = kBlockedStepsRule | kStopsRule;

// Returns nothing if `rules` exceed kLaneGeneratorRules, or if some piece is not confined to a lane
// or has over kMaxStateCount stops.
std::optional<LaneLayout> plan_lane_layout(const Puzzle& puzzle, const RuleTable& rules,
                                           int word_bit_limit);

// The generator must not outlive `layout`.
std::unique_ptr<MoveGenerator> create_generator(const LaneLayout& layout);

}  // namespace neroli
