#pragma once

#include <cstdint>
#include <vector>

#include "search/labels/label_layout.h"

namespace neroli::labels {

// A move of a row's car from one offset to another.
struct RowMove {
  std::uint8_t car_rank = 0;  // The movable cars are ranked from 1, by row and then by offset.
  std::uint8_t row = 0;
  CellMask freed_columns = 0;    // Vacated or passed.
  CellMask vacated_columns = 0;  // Covered before the move, and not after it.
  CellMask return_columns = 0;   // A move that ends by entering one covers a vacated cell again.
  CellMask next_column = 0;      // In the `step` metric: the column that a further step enters.
};

// A one-cell step of a car from one placement of its row.
struct RowStep {
  std::uint32_t next_step = 0;    // The step that continues the slide.
  CellMask further_columns = 0;   // Those beyond the entered column.
  CellMask covering_columns = 0;  // A move that ends by entering one covers the entered column.
  std::uint32_t sleep_bits = 0;   // Of both directions of the car.
  std::int16_t placement_delta = 0;
  std::uint16_t null_move = 0;  // From the car's offset to itself. Each step adds `direction`.
  std::int8_t direction = 0;
  std::uint8_t row = 0;
  std::uint8_t entered_column = 0;
  std::uint8_t vacated_column = 0;
  std::uint8_t row_shift = 0;  // The key_shift of the three lanes that the step changes.
  std::uint8_t entered_shift = 0;
  std::uint8_t vacated_shift = 0;
};

// Returns the bit of a car and a direction in a label's sleep set. Cars beyond the 16th have none,
// which only costs candidates.
constexpr std::uint32_t get_sleep_bit(std::uint32_t car_rank, bool is_ascending) {
  return car_rank <= 16 ? (is_ascending ? 2U : 1U) << (2 * (car_rank - 1)) : 0;
}

struct RowMoves {
  // In ascending order of car rank, origin and destination. Element 0 stands for no move.
  std::vector<RowMove> moves{RowMove{}};
  // By row, placement, car and direction, descending first. Illegal steps have the defaults.
  std::vector<RowStep> steps;
  std::vector<std::uint32_t> first_steps;  // By row.
  // The greatest sum of the diameters of the columns that one move frees.
  int max_freed_diameter = 0;
};

// Throws RepresentationError if a label cannot index the moves.
RowMoves build_row_moves(const LabelLayout& layout);

}  // namespace neroli::labels
