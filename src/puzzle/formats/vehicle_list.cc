#include "puzzle/formats/vehicle_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <regex>

#include "puzzle/formats/parking_lot.h"

namespace neroli {
namespace {

bool are_vehicles_on_board(const VehicleList& list, int origin) {
  return std::ranges::all_of(list.vehicles, [&](const ListedVehicle& vehicle) {
    const int last = (vehicle.is_horizontal ? vehicle.column : vehicle.row) + vehicle.length - 1;
    return std::min(vehicle.row, vehicle.column) >= origin &&
           std::max({vehicle.row, vehicle.column, last}) < origin + list.board_size;
  });
}

PuzzleError make_coordinate_error(const VehicleList& list, PuzzleFormat format,
                                  std::string_view condition, std::string_view remedy) {
  const std::string name(get_format_name(format));
  return PuzzleError(
      {.message = fmt::format(
           "the target is in the exit row only if {}; {}, or pass --format {} if they are right",
           condition, remedy, name),
       .position = list.vehicles.front().position,
       .option = "format",
       .candidates = {name}});
}

}  // namespace

std::optional<std::int64_t> find_size_in_name(const std::string& name) {
  static const std::regex size_pattern(R"((?:^|\D)(\d{1,2})[xX]\1(?!\d))");
  std::smatch match;
  if (!std::regex_search(name, match, size_pattern)) return std::nullopt;
  return parse_integer(match.str(1));
}

int check_board_size(std::int64_t size) {
  if (size >= 2 && size <= kMaxBoardSide) return static_cast<int>(size);
  throw PuzzleError("", fmt::format("the board size is {}; expected 2 to {}", size, kMaxBoardSide));
}

std::optional<bool> find_is_horizontal(const std::string& text) {
  const std::string orientation = boost::to_lower_copy(text);
  if (orientation == "h" || orientation == "horizontal") return true;
  if (orientation == "v" || orientation == "vertical") return false;
  return std::nullopt;
}

bool parse_is_horizontal(const std::string& text, TextPosition position) {
  if (const std::optional<bool> is_horizontal = find_is_horizontal(text)) return *is_horizontal;
  throw add_text_position({"", fmt::format("orientation is {}; expected H or V", quote_text(text))},
                          position);
}

const ListedVehicle* find_target_vehicle(const VehicleList& list) {
  const auto match = std::ranges::find(list.vehicles, list.target, &ListedVehicle::label);
  return match == list.vehicles.end() ? nullptr : &*match;
}

bool is_standard_lot(const VehicleList& list, int origin) {
  const ListedVehicle* const target = find_target_vehicle(list);
  return target != nullptr && target->is_horizontal &&
         target->row - origin == get_default_exit(list.board_size).lane &&
         are_vehicles_on_board(list, origin);
}

void infer_origin(VehicleList& list, PuzzleFormat format) {
  const int other_origin = 1 - list.origin;
  if (!is_standard_lot(list, other_origin)) return;
  if (are_vehicles_on_board(list, list.origin)) {
    throw make_coordinate_error(list, format,
                                fmt::format("coordinates count from {}", other_origin),
                                fmt::format("renumber them from {}", list.origin));
  }
  list.origin = other_origin;
}

void check_axis_order(const VehicleList& list, PuzzleFormat format) {
  const auto is_standard = [](const VehicleList& reading) {
    return is_standard_lot(reading, 0) || is_standard_lot(reading, 1);
  };
  VehicleList transposed = list;
  for (ListedVehicle& vehicle : transposed.vehicles) std::swap(vehicle.row, vehicle.column);
  if (is_standard(list) || !is_standard(transposed)) return;
  throw make_coordinate_error(list, format, "x is the row and y the column", "exchange them");
}

CellGrid draw_vehicles(const VehicleList& list) {
  CellGrid grid = make_empty_grid("start", list.board_size, list.board_size);
  for (const ListedVehicle& vehicle : list.vehicles) {
    try {
      if (has_cell(grid, vehicle.label)) {
        throw PuzzleError("", fmt::format("car {} is listed more than once", vehicle.label));
      }
      if (vehicle.length < 1) {
        throw PuzzleError("", fmt::format("car {} has the length 0", vehicle.label));
      }
      if (std::min(vehicle.row, vehicle.column) < list.origin) {
        throw PuzzleError(
            "", fmt::format("car {} begins off the board, whose coordinates count from {}",
                            vehicle.label, list.origin));
      }
      for (int index = 0; index < vehicle.length; ++index) {
        draw_cell(grid, vehicle.row - list.origin + (vehicle.is_horizontal ? 0 : index),
                  vehicle.column - list.origin + (vehicle.is_horizontal ? index : 0),
                  vehicle.label);
      }
    } catch (const PuzzleError& error) {
      throw add_text_position(error, vehicle.position);
    }
  }
  return grid;
}

bool can_draw_vehicles(const VehicleList& list) {
  try {
    draw_vehicles(list);
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

PuzzleDefinition define_listed_lot(const VehicleList& list) {
  PuzzleDefinition definition{.kind = PuzzleKind::kParking, .target = list.target};
  definition.start = format_grid_text(draw_vehicles(list));
  for (const ListedVehicle& vehicle : list.vehicles) {
    if (vehicle.length > 1) continue;
    (vehicle.is_horizontal ? definition.horizontal : definition.vertical).push_back(vehicle.label);
  }
  return definition;
}

}  // namespace neroli
