#pragma once

// Builds a square parking lot from the coordinates of its vehicles.

#include <optional>
#include <string>
#include <vector>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/puzzle_file.h"

namespace neroli {

struct ListedVehicle {
  std::string label{};
  bool is_horizontal = true;
  int row = 0;  // Of the top-left cell, counted from the list's origin.
  int column = 0;
  int length = 0;
  TextPosition position{};
};

struct VehicleList {
  std::vector<ListedVehicle> vehicles{};
  int board_size = 0;
  int origin = 0;  // The number of the first row and column: 0 or 1.
  std::string target{};
};

// Returns N if `name` has "NxN".
std::optional<std::int64_t> find_size_in_name(const std::string& name);

// The following functions throw PuzzleError.

int check_board_size(std::int64_t size);

// Both parse H, V, horizontal or vertical, in any case.
std::optional<bool> find_is_horizontal(const std::string& text);
bool parse_is_horizontal(const std::string& text, TextPosition position);

// Returns nullptr if no vehicle has the label list.target.
const ListedVehicle* find_target_vehicle(const VehicleList& list);

// True if, counted from `origin`, all vehicles are on the board and the target is in the exit row.
bool is_standard_lot(const VehicleList& list, int origin);

// Replaces list.origin, the convention of `format`, if only the other origin gives
// a standard lot. If the vehicles are on the board either way, it asks for --format instead.
void infer_origin(VehicleList& list, PuzzleFormat format);

// Asks for --format if only exchanging the two coordinates gives a standard lot.
void check_axis_order(const VehicleList& list, PuzzleFormat format);

CellGrid draw_vehicles(const VehicleList& list);

// True if all vehicles are on the board and none overlap.
bool can_draw_vehicles(const VehicleList& list);

PuzzleDefinition define_listed_lot(const VehicleList& list);

}  // namespace neroli
