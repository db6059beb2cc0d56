#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "puzzle/puzzle.h"
#include "puzzle/rule_table.h"

namespace neroli::labels {

// One bit per cell of a lane. The cells of a row are columns, and those of a column are rows.
using CellMask = std::uint32_t;

constexpr CellMask make_cell_mask(int first_cell, int cell_count) {
  return static_cast<CellMask>(((std::uint64_t{1} << cell_count) - 1) << first_cell);
}

// An offset is the index of a car's first cell in its lane. Walls, gates, masks and gridlocked cars
// only narrow the interval of offsets.
struct Car {
  int class_index = 0;
  int length = 0;
  int start_offset = 0;
  int min_offset = 0;
  int max_offset = 0;
  int first_lane_cell = 0;  // The anchor is first_lane_cell + offset * cell_stride.
  int cell_stride = 0;
  CellMask stop_offsets = ~CellMask{0};  // Includes min_offset and max_offset.

  [[nodiscard]] bool is_stop(int offset) const { return ((stop_offsets >> offset) & 1) != 0; }
};

// The cars of one lane, in ascending order of their offsets. No move changes that order.
using LaneCars = std::vector<Car>;

// A puzzle whose pieces are all confined to lanes.
struct Lot {
  bool is_slide = false;  // The `piece` metric equals `slide`, because a car cannot turn.
  std::vector<LaneCars> rows;
  std::vector<LaneCars> columns;
};

// A blocked step ends a car's interval of offsets.
inline constexpr RuleSet kLabelRules = kBlockedStepsRule | kStopsRule;

// Returns std::nullopt if some piece is not confined to a lane, or the rules exceed kLabelRules.
std::optional<Lot> describe_lot(const Puzzle& puzzle);

// The offsets of a car's interval that a placement may give it.
enum class OffsetFilter : std::uint8_t { kStops, kAll };

// Returns the number of ways to give each car an offset, without overlaps.
std::uint64_t count_placements(std::span<const Car> cars,
                               OffsetFilter filter = OffsetFilter::kStops);

// Throws RepresentationError, which names `quantity`, if `value` exceeds `limit`.
void enforce_limit(std::string_view quantity, std::uint64_t value, std::uint64_t limit,
                   RepresentationLimit kind = RepresentationLimit::kPuzzle);

}  // namespace neroli::labels
