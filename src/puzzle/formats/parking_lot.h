#pragma once

// Conventions of parking lots that several formats share: symbols and the choice of the target.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/cell_grid.h"
#include "puzzle/definition.h"

namespace neroli {

// The arrows can mark the exit in a frame of walls.
inline constexpr std::string_view kDrawingSymbols = ".#-<>^";

struct LotExit {
  Edge edge = Edge::kRight;
  int lane = 0;  // The row of a left or right exit, otherwise the column; from 0.
};

// The exit of a lot that marks none: the right end of the middle row, the third of six.
constexpr LotExit get_default_exit(int row_count) { return {.lane = (row_count - 1) / 2}; }

// True if the ascending `cells` are one straight line of at least two cells.
bool is_vehicle(const std::vector<CellIndex>& cells, int column_count);

// True if each label of `grid`, other than Fogleman's "o" and "x", is a vehicle.
bool can_be_lot(const CellGrid& grid);

// True if walls cover most of each side of `grid`, its corners aside.
bool has_partial_frame(const CellGrid& grid);

// In a grid without ".", writes "." for "-" and "_", or else for "0", or else for "o".
void translate_foreign_empty_symbols(CellGrid& grid);
// Throws if the untranslated `grid` can be a lot with a vehicle "0" and with "o" for empty cells.
void check_no_vehicle_zero(const CellGrid& grid);

// True if a label other than "o" and "x" is in lower case. Those two can then be labels too,
// and are otherwise Fogleman's symbols for an empty cell and a wall.
bool has_lower_case_labels(const CellGrid& grid);

// Writes "#" for each "x" of a lot that has other lower-case labels and no "#". Throws PuzzleError
// if they can be a vehicle, unless `is_wall_confirmed`.
void translate_walls_beside_lower_case(CellGrid& grid, bool is_wall_confirmed);

// Returns the labels of the vehicles that move along the lane of `exit`, the nearest to it first.
std::vector<std::string> list_lane_vehicles(const CellGrid& grid, LotExit exit);

// Returns the error that asks for --target. Its candidates are the vehicles that move along the
// axis of `exit`, those in its lane first.
PuzzleError make_target_error(const CellGrid& grid, LotExit exit, std::string_view cause);

// Checks `label`, the target by the convention of a format. Throws make_target_error if that
// vehicle is absent, or if it is outside the exit row while another one is in it.
void check_conventional_target(const CellGrid& grid, const std::string& label);

}  // namespace neroli
