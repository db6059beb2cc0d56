#include "search/labels/lot.h"

#include <fmt/core.h>

#include <array>

#include "base/errors.h"
#include "puzzle/definition.h"
#include "search/moves/lane/confined_piece.h"

namespace neroli::labels {

std::optional<Lot> describe_lot(const Puzzle& puzzle) {
  const std::vector<ConfinedPiece> pieces = list_confined_pieces(puzzle);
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
    cars.push_back({.class_index = static_cast<int>(piece.class_index),
                    .length = piece.length,
                    .start_offset = get_offset(confined.start_anchor),
                    .min_offset = get_offset(confined.first_anchor),
                    .max_offset = get_offset(confined.last_anchor),
                    .first_lane_cell = confined.first_lane_cell,
                    .cell_stride = piece.cell_stride});
  }
  return lot;
}

std::uint64_t count_placements(std::span<const Car> cars) {
  // Element i counts the placements of the cars so far that end before cell i.
  std::array<std::uint32_t, kMaxBoardSide + 1> counts{};
  counts.fill(1);
  for (const Car& car : cars) {
    std::array<std::uint32_t, kMaxBoardSide + 1> next_counts{};
    std::uint32_t sum = 0;
    for (int offset = car.min_offset; offset + car.length <= kMaxBoardSide; ++offset) {
      if (offset <= car.max_offset) sum += counts[offset];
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
