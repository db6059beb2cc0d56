#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "puzzle/definition.h"
#include "search/keys/key.h"
#include "search/labels/label.h"
#include "search/labels/lane.h"

namespace neroli::labels {

// RepresentationChoice::parameters: bit 0 is `is_transposed`, and the others are the bit count.
struct LabelParameters {
  bool is_transposed = false;  // The layout's rows are the puzzle's columns.
  int prefix_bit_count = 0;    // Records that share these top bits of their keys form a bucket.

  [[nodiscard]] std::uint32_t encode_bits() const {
    return (2 * prefix_bit_count) + (is_transposed ? 1 : 0);
  }
  static LabelParameters decode_bits(std::uint32_t bits) {
    return {bits % 2 == 1, static_cast<int>(bits / 2)};
  }
};

// One bit per goal term. A term is a goal with one anchor for each of its placements, so it is a
// conjunction of conditions on single lanes.
using GoalMask = std::uint64_t;

struct KeyedLane : Lane {
  using Lane::Lane;

  std::vector<GoalMask> goal_masks;  // By placement: the terms whose conditions on this lane hold.
  GoalMask later_goals = 0;  // Of a column: the terms that have conditions on later columns.
  int key_shift = 0;
  std::uint32_t key_mask = 0;

  // Returns a row's placement, or a column's component index.
  [[nodiscard]] std::uint32_t get_key_field(auto key) const {
    return static_cast<std::uint32_t>(key >> key_shift) & key_mask;
  }
};

template <typename Value>
using LaneArray = std::array<Value, kMaxBoardSide>;

// A position as the rows' fields of its record's key, and each column's placement.
struct LanePlacements {
  RecordKey row_key = 0;
  LaneArray<PlacementIndex> columns{};
};

// The keys and goals of a lot. The search enumerates the placements of `rows`, and a label holds
// those of `columns` implicitly. A pure function of the constructor's arguments.
struct LabelLayout {
  // Throws RepresentationError if the puzzle is not a lot, or exceeds a limit.
  LabelLayout(const Puzzle& puzzle, LabelParameters parameters);

  bool is_slide = false;
  std::vector<KeyedLane> rows;
  std::vector<KeyedLane> columns;
  int key_bit_count = 0;
  int bucket_shift = 0;  // key >> bucket_shift identifies a bucket.
  int diameter = 0;      // No two positions of one record are further apart.
  GoalMask all_goals = 0;
  std::vector<std::size_t> goal_rows;  // The lanes that some term constrains.
  std::vector<std::size_t> goal_columns;

  [[nodiscard]] KeyWord compute_prefix(auto key) const {
    const std::uint64_t hash = hash_key(key >> bucket_shift);
    return hash_key(hash ^ (hash >> 32)) >> 1;
  }

  // Returns the terms whose conditions on the rows hold.
  [[nodiscard]] GoalMask match_row_goals(auto key) const {
    GoalMask goals = all_goals;
    for (const std::size_t row : goal_rows) {
      goals &= rows[row].goal_masks[rows[row].get_key_field(key)];
    }
    return goals;
  }

  // Returns, for each column, the cells that the rows' cars cover.
  [[nodiscard]] LaneArray<CellMask> list_blocked_cells(RecordKey key) const;
  [[nodiscard]] PartialPosition decode_rows(RecordKey key) const;
  // Precondition: `position` is reachable from the start.
  [[nodiscard]] LanePlacements split_position(const Position& position) const;

 private:
  struct PieceShape {
    bool is_horizontal = false;
    int length = 0;
  };

  void assign_key_fields(int prefix_bit_count);
  void assign_goal_masks(const Puzzle& puzzle);

  bool is_transposed_;
  int board_column_count_;
  std::vector<PieceShape> piece_shapes_;  // By index in a Position.
};

}  // namespace neroli::labels
