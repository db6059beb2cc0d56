#include "search/labels/lot.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>

#include "base/errors.h"
#include "puzzle/definition.h"
#include "search/moves/lane/confined_piece.h"

namespace neroli::labels {
namespace {

// Sets each interval to the least and the greatest stop that the lane's other cars leave room for.
void assign_intervals(LaneCars& cars) {
  int first_free_cell = 0;
  for (Car& car : cars) {
    car.min_offset = std::countr_zero(car.stop_offsets & ~make_cell_mask(0, first_free_cell));
    first_free_cell = car.min_offset + car.length;
  }
  int end_cell = kMaxBoardSide;
  for (Car& car : cars | std::views::reverse) {
    const CellMask offsets = car.stop_offsets & make_cell_mask(0, end_cell - car.length + 1);
    end_cell = car.max_offset = static_cast<int>(std::bit_width(offsets)) - 1;
  }
}

}  // namespace

std::optional<Lot> describe_lot(const Puzzle& puzzle) {
  const RuleTable rules(puzzle);
  if (!rules.is_supported_by(kLabelRules)) return std::nullopt;
  const std::vector<ConfinedPiece> pieces = list_confined_pieces(puzzle, rules);
  if (pieces.empty()) return std::nullopt;
  Lot lot{puzzle.metric != Metric::kStep, std::vector<LaneCars>(puzzle.row_count),
          std::vector<LaneCars>(puzzle.column_count)};
  for (const ConfinedPiece& confined : pieces) {
    const LanePiece& piece = confined.piece;
    const auto get_offset = [&](int anchor) {
      return (anchor - confined.first_lane_cell) / piece.cell_stride;
    };
    LaneCars& cars = piece.lane < puzzle.row_count ? lot.rows[piece.lane]
                                                   : lot.columns[piece.lane - puzzle.row_count];
    CellMask stop_offsets = 0;
    for (int anchor = confined.first_anchor; anchor <= confined.last_anchor;
         anchor += piece.cell_stride) {
      if (rules.is_stop(piece.class_index, anchor))
        stop_offsets |= CellMask{1} << get_offset(anchor);
    }
    cars.push_back({.class_index = static_cast<int>(piece.class_index),
                    .length = piece.length,
                    .start_offset = get_offset(confined.start_anchor),
                    .first_lane_cell = confined.first_lane_cell,
                    .cell_stride = piece.cell_stride,
                    .stop_offsets = stop_offsets});
  }
  for (auto* lanes : {&lot.rows, &lot.columns}) std::ranges::for_each(*lanes, assign_intervals);
  return lot;
}

std::uint64_t count_placements(std::span<const Car> cars, OffsetFilter filter) {
  // Element i counts the placements of the cars so far that end before cell i.
  std::array<std::uint32_t, kMaxBoardSide + 1> counts{};
  counts.fill(1);
  for (const Car& car : cars) {
    std::array<std::uint32_t, kMaxBoardSide + 1> next_counts{};
    std::uint32_t sum = 0;
    for (int offset = car.min_offset; offset + car.length <= kMaxBoardSide; ++offset) {
      if (offset <= car.max_offset && (filter == OffsetFilter::kAll || car.is_stop(offset)))
        sum += counts[offset];
      next_counts[offset + car.length] = sum;
    }
    counts = next_counts;
  }
  return counts.back();
}

void enforce_limit(std::string_view quantity, std::uint64_t value, std::uint64_t limit,
                   RepresentationLimit kind) {
  if (value <= limit) return;
  throw RepresentationError(
      fmt::format("representation=labels allows {} {}, but the puzzle needs {}", limit, quantity,
                  value),
      kind);
}

}  // namespace neroli::labels
