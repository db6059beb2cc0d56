#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

// In the alphabetical order of their letters, which selects the canonical path of a move.
enum Direction : std::uint8_t { kDown, kLeft, kRight, kUp };
inline constexpr std::array<Direction, 4> kStepDirections{kDown, kLeft, kRight, kUp};
inline constexpr std::string_view kDirectionLetters = "DLRU";

// Bit i stands for Direction i.
using DirectionSet = std::uint8_t;
inline constexpr DirectionSet kAllDirections = 0xF;

// Returns the directions in which a move can continue after a step in `direction`.
DirectionSet get_next_directions(Metric metric, Direction direction);

// The rules that not all code supports, one bit each. Every generator, reduction and representation
// declares a RuleSet, and is used only if RuleTable::is_supported_by accepts it.
using RuleSet = std::uint8_t;
// Shapes, axes and allowed cells, under the metrics step, slide and piece.
inline constexpr RuleSet kBasicRules = 0;
// Thin walls: some step between two sets of allowed cells is illegal, although the class moves
// along its axis.
inline constexpr RuleSet kBlockedStepsRule = 1;
// A piece can pass some anchor on which no move may end.
inline constexpr RuleSet kStopsRule = 2;
// A move can translate several pieces: a piece and some in its pocket, or those that it pushes.
inline constexpr RuleSet kCarryRule = 4;
inline constexpr RuleSet kPushRule = 8;
inline constexpr RuleSet kGroupRules = kCarryRule | kPushRule;

// The steps and stops of each class and anchor, on a board without other pieces. All move
// generation except the reference solver's derives from it. Every step has its reverse.
class RuleTable {
 public:
  explicit RuleTable(const Puzzle& puzzle);

  // Removes a step and its reverse. Precondition: take_step has a result for these arguments.
  void remove_step(std::size_t class_index, CellIndex anchor, Direction direction);
  // Precondition: no piece of the class starts on `anchor`, so that every move stays reversible.
  void remove_stop(std::size_t class_index, CellIndex anchor);

  // Returns the anchor after the step, or nullopt if the step is illegal.
  [[nodiscard]] std::optional<CellIndex> take_step(std::size_t class_index, CellIndex anchor,
                                                   Direction direction) const {
    if (((get_entry(class_index, anchor).steps >> direction) & 1) == 0) return std::nullopt;
    return static_cast<CellIndex>(anchor + step_distances_[direction]);
  }

  // Returns true if a move may end on `anchor`.
  [[nodiscard]] bool is_stop(std::size_t class_index, CellIndex anchor) const {
    return get_entry(class_index, anchor).is_stop;
  }

  // Returns the cells of the class's shape, as differences from the anchor's CellIndex.
  [[nodiscard]] const std::vector<int>& get_cell_offsets(std::size_t class_index) const {
    return cell_offsets_[class_index];
  }

  // The same for the class's pocket. Empty without `carry`, or if no other piece is small enough.
  [[nodiscard]] const std::vector<int>& get_pocket_offsets(std::size_t class_index) const {
    return pockets_[class_index].offsets;
  }

  // Returns the change of an anchor's CellIndex in one step.
  [[nodiscard]] int get_step_distance(Direction direction) const {
    return step_distances_[direction];
  }

  // Returns the class of each element of a Position.
  [[nodiscard]] const std::vector<std::size_t>& get_piece_classes() const { return piece_classes_; }
  [[nodiscard]] std::size_t get_cell_count() const { return cell_count_; }
  [[nodiscard]] Metric get_metric() const { return metric_; }

  [[nodiscard]] bool is_supported_by(RuleSet supported_rules) const {
    return (used_rules_ & ~supported_rules) == 0;
  }

  // Returns true if the puzzle needs any of `rules`.
  [[nodiscard]] bool uses_rule(RuleSet rules) const { return (used_rules_ & rules) != 0; }

  // Returns true if every move changes the parity of the sum of all anchors' rows and columns.
  [[nodiscard]] bool is_bipartite() const {
    return metric_ == Metric::kStep && !uses_rule(kGroupRules);
  }

  // Returns an upper bound of the moves of any position.
  [[nodiscard]] std::size_t compute_max_move_count() const;

 private:
  struct Entry {
    DirectionSet steps = 0;
    bool is_stop = false;
  };

  struct Pocket {
    std::vector<int> offsets;
    std::size_t max_piece_count = 0;
  };

  [[nodiscard]] const Entry& get_entry(std::size_t class_index, CellIndex anchor) const {
    return entries_[(class_index * cell_count_) + anchor];
  }
  Entry& get_entry(std::size_t class_index, CellIndex anchor) {
    return entries_[(class_index * cell_count_) + anchor];
  }
  void add_entries(const Puzzle& puzzle, std::size_t class_index);
  void add_pocket(const Puzzle& puzzle, std::size_t class_index);
  void toggle_step(std::size_t class_index, CellIndex anchor, Direction direction);

  Metric metric_;
  std::size_t cell_count_;
  std::size_t empty_cell_count_;
  std::array<int, 4> step_distances_;  // By Direction.
  std::vector<std::size_t> piece_classes_;
  std::vector<std::vector<int>> cell_offsets_;  // By class.
  std::vector<Pocket> pockets_;                 // By class.
  std::vector<Entry> entries_;                  // By class, then by anchor.
  RuleSet used_rules_ = kBasicRules;
};

}  // namespace neroli
