// CSV files with one vehicle per line.

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "puzzle/formats/board_table.h"
#include "puzzle/formats/csv_table.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/parking_lot.h"
#include "puzzle/formats/vehicle_list.h"

namespace neroli {
namespace {

const ColumnNames kOrientationColumn{"orientation", "direction"};
const ColumnNames kXyPairColumn{"x,y", "x;y"};
const ColumnNames kLengthColumn{"length", "len", "size"};

int find_board_size(const std::string& file_stem, const ReadOptions& options) {
  if (options.board_size) return check_board_size(*options.board_size);
  if (const auto size = find_size_in_name(file_stem)) return check_board_size(*size);
  throw PuzzleError({.message = "a car list does not state its board size; put it in the file "
                                "name, as in lot-6x6.csv, or pass --board-size 6",
                     .option = "board_size"});
}

int read_number(const CsvField& field, const char* name, int minimum, int board_size) {
  const std::optional<std::int64_t> value = parse_csv_integer(field.text);
  if (value && *value >= minimum && *value <= board_size) return static_cast<int>(*value);
  throw add_text_position(
      {"", fmt::format("{} is {}; expected an integer from 1 to the board size, {}", name,
                       quote_text(field.text), board_size)},
      field.position);
}

enum class CoordinateColumns : std::uint8_t { kColAndRow, kXAndY, kXyPair };

// The indices of the columns. With kXyPair, `column` and `row` are the same index.
struct CarColumns {
  CoordinateColumns coordinates = CoordinateColumns::kColAndRow;
  std::size_t orientation = 0;
  std::size_t label = 0;
  std::size_t length = 0;
  std::size_t column = 0;
  std::size_t row = 0;
};

CarColumns find_car_columns(const CsvTable& table) {
  CarColumns columns{.orientation = table.get_column(kOrientationColumn),
                     .label = table.get_column({"car", "vehicle", "label", "id", "name"}),
                     .length = table.get_column(kLengthColumn)};
  if (!table.find_column({"row"})) {
    if (const auto pair = table.find_column(kXyPairColumn)) {
      columns.coordinates = CoordinateColumns::kXyPair;
      columns.column = columns.row = *pair;
      return columns;
    }
    columns.coordinates = CoordinateColumns::kXAndY;
  }
  columns.column = table.get_column({"col", "column", "x"});
  columns.row = table.get_column({"row", "y"});
  return columns;
}

ListedVehicle read_vehicle(const CsvRecord& record, const CarColumns& columns, int board_size) {
  const CsvField& label = record[columns.label];
  if (!is_piece_label(label.text)) {
    throw add_text_position(
        {"", fmt::format("car is {}; expected ASCII letters and digits", quote_text(label.text))},
        label.position);
  }
  CsvField column = record[columns.column];
  CsvField row = record[columns.row];
  if (columns.coordinates == CoordinateColumns::kXyPair) {
    const std::vector<std::string_view> pair = split_fields(record[columns.row].text, ",; ()");
    if (pair.size() != 2) {
      throw add_text_position(
          {"", fmt::format("x,y is {}; expected two integers", quote_text(row.text))},
          row.position);
    }
    column.text = pair[0];
    row.text = pair[1];
  }
  const CsvField& orientation = record[columns.orientation];
  ListedVehicle vehicle{.label = label.text, .position = record[0].position};
  vehicle.is_horizontal = parse_is_horizontal(orientation.text, orientation.position);
  vehicle.row = read_number(row, "row", 0, board_size);
  vehicle.column = read_number(column, "col", 0, board_size);
  vehicle.length = read_number(record[columns.length], "length", 1, board_size);
  return vehicle;
}

// Returns the label of the one car whose field in a `target` column is neither empty nor false.
// Throws if that field can also be the label of another car.
std::optional<std::string> find_flagged_target(const CsvTable& table, const CarColumns& columns) {
  std::optional<std::size_t> column =
      table.find_column({"target", "istarget", "primary", "isprimary", "isred"});
  // Beside green or blue, red is a component of the car's color.
  if (!column && !table.find_column({"green", "blue"})) column = table.find_column({"red"});
  if (!column) return std::nullopt;
  std::vector<std::string> labels;
  for (const CsvRecord& record : table.get_records()) {
    constexpr std::array<std::string_view, 7> kFalseValues{"", "-", "0", "0.0", "n", "no", "false"};
    if (*column >= record.size()) continue;
    const std::string value = boost::to_lower_copy(record[*column].text);
    if (std::ranges::count(kFalseValues, value) > 0) continue;
    labels.push_back(record[columns.label].text);
    const auto is_named = [&](const CsvRecord& other) {
      return other[columns.label].text == record[*column].text;
    };
    if (value != "1" && value != "y" && !is_named(record) &&
        std::ranges::any_of(table.get_records(), is_named)) {
      throw PuzzleError(
          {.key = "target",
           .message = fmt::format("the target column can mark car {} or name car {}; pass --target",
                                  labels.back(), record[*column].text),
           .position = record[*column].position,
           .option = "target",
           .candidates = {record[*column].text, labels.back()}});
    }
  }
  if (labels.empty()) return std::nullopt;
  if (labels.size() == 1) return labels[0];
  throw PuzzleError(
      {.key = "target",
       .message = fmt::format("the target column marks {} cars; pass --target", labels.size()),
       .option = "target",
       .candidates = labels});
}

std::optional<Metric> find_listed_metric(const CsvTable& table) {
  const std::optional<std::size_t> column = table.find_column({"metric"});
  std::optional<Metric> metric;
  for (const CsvRecord& record : table.get_records()) {
    if (!column || *column >= record.size() || record[*column].text.empty()) continue;
    const Metric stated = parse_metric(boost::to_lower_copy(record[*column].text));
    if (metric.value_or(stated) != stated) {
      throw add_text_position({"", "the metric differs from that of an earlier row"},
                              record[*column].position);
    }
    metric = stated;
  }
  return metric;
}

bool has_zero_coordinate(const VehicleList& list) {
  return std::ranges::any_of(list.vehicles, [](const ListedVehicle& vehicle) {
    return vehicle.row == 0 || vehicle.column == 0;
  });
}

// A y axis can point either way, and the two readings are mirror images with equal counts. It
// points the way that puts the target in the exit row; if both or neither do, up for an x,y pair.
void orient_y_axis(VehicleList& list, CoordinateColumns coordinates) {
  VehicleList mirrored = list;
  for (ListedVehicle& vehicle : mirrored.vehicles) {
    const int height = vehicle.is_horizontal ? 1 : vehicle.length;
    vehicle.row = list.board_size + (2 * list.origin) - vehicle.row - height;
  }
  const bool can_point_up = is_standard_lot(mirrored, list.origin);
  const bool is_undecided = can_point_up == is_standard_lot(list, list.origin);
  if (is_undecided ? coordinates == CoordinateColumns::kXyPair : can_point_up) list = mirrored;
}

// Describes a second reading of x and y that gives another valid lot than `list`. `written` has the
// coordinates of the file.
std::optional<std::string> find_second_reading(const VehicleList& written,
                                               const VehicleList& list) {
  VehicleList by_top_cell = written;
  by_top_cell.origin = list.origin;
  bool has_tall_vehicle = false;
  for (ListedVehicle& vehicle : by_top_cell.vehicles) {
    vehicle.row = list.board_size + (2 * list.origin) - vehicle.row - 1;
    has_tall_vehicle |= !vehicle.is_horizontal && vehicle.length > 1;
  }
  const bool is_less_plausible =
      is_standard_lot(list, list.origin) && !is_standard_lot(by_top_cell, list.origin);
  if (has_tall_vehicle && !is_less_plausible && can_draw_vehicles(by_top_cell)) {
    return "y can run upward and locate the top cell of a vertical car";
  }
  VehicleList from_zero = written;
  from_zero.origin = 0;
  if (list.origin == 1 && can_draw_vehicles(from_zero)) return "x and y can count from 0 or from 1";
  return std::nullopt;
}

// Converts x and y to columns and rows. Unless --format confirms the documented reading, a second
// one is an error; for an x,y pair, whose source defines its meaning, it is a warning.
void convert_xy_coordinates(VehicleList& list, CoordinateColumns coordinates,
                            const ReadOptions& options, std::vector<Diagnostic>& warnings) {
  if (has_zero_coordinate(list)) list.origin = 0;
  const VehicleList written = list;
  orient_y_axis(list, coordinates);
  if (options.format != PuzzleFormat::kAuto) return;
  if (!is_standard_lot(list, list.origin)) {
    check_axis_order(list, PuzzleFormat::kCarCsv);
    check_axis_order(written, PuzzleFormat::kCarCsv);
  }
  infer_origin(list, PuzzleFormat::kCarCsv);
  const std::optional<std::string> reading = find_second_reading(written, list);
  if (!reading || !can_draw_vehicles(list)) return;
  const std::string usual = fmt::format(
      "x and y count from {} and locate the cell with the least coordinates", list.origin);
  if (coordinates == CoordinateColumns::kXyPair) {
    warnings.push_back({.key = "start", .message = usual});
    return;
  }
  throw PuzzleError(
      {.message = fmt::format("{}; use the columns col and row, or pass --format csv if {}",
                              *reading, usual),
       .position = list.vehicles.front().position,
       .option = "format",
       .candidates = {"csv"}});
}

bool is_orientation_value(std::string_view text) {
  return find_is_horizontal(std::string(text)).has_value();
}

// True for a line above `header` that has a car's numbers, unlike a title.
bool is_leading_car_row(std::string_view line, std::string_view header) {
  const std::vector<std::string_view> parts = split_leading_line(line);
  const bool has_orientation = std::ranges::any_of(parts, is_orientation_value);
  const auto is_coordinate = [](std::string_view part) {
    const std::int64_t value = parse_csv_integer(part).value_or(-1);
    return value >= 0 && value <= kMaxBoardSide;
  };
  const auto coordinate_count = std::ranges::count_if(parts, is_coordinate);
  if (has_orientation) return coordinate_count > 0;
  return coordinate_count >= 3 && parts.size() <= split_leading_line(header).size();
}

}  // namespace

bool is_car_list_header(std::string_view line) {
  // A pack of boards can have a column with the orientation of the printed card.
  return line.find_first_of(",;\t") != std::string_view::npos &&
         is_csv_header(line, kOrientationColumn) &&
         (!is_board_table_header(line) || is_csv_header(line, kLengthColumn));
}

ImportedPuzzle import_car_list(std::span<const TextLine> lines, const std::string& file_stem,
                               const ReadOptions& options) {
  const auto header = std::ranges::find_if(lines, is_car_list_header, &TextLine::text);
  const std::size_t header_index = header == lines.end() ? 0 : header - lines.begin();
  const std::size_t required_column_count =
      is_csv_header(lines[header_index].text, kXyPairColumn) ? 4 : 5;  // See CarColumns.
  const CsvTable table(lines.subspan(header_index), kOrientationColumn, is_orientation_value,
                       required_column_count, options.format);
  const CarColumns columns = find_car_columns(table);
  for (const TextLine& line : lines.first(header_index)) {
    if (is_leading_car_row(line.text, lines[header_index].text)) throw make_leading_row_error(line);
  }
  VehicleList list{.board_size = find_board_size(file_stem, options), .origin = 1};
  if (table.find_column({"exit", "goal"})) {
    throw PuzzleError("", "an exit or goal column is not supported; use those TOML keys");
  }
  const std::size_t last_column =
      std::max({columns.orientation, columns.label, columns.length, columns.column, columns.row});
  for (const CsvRecord& record : table.get_records()) {
    list.vehicles.push_back(
        read_vehicle(table.align_record(record, last_column), columns, list.board_size));
  }
  if (list.vehicles.empty()) {
    throw add_text_position({"", "the car list has no car below its header"},
                            {.line = lines[header_index].number});
  }
  const std::optional<std::string> stated_target =
      options.target ? options.target : find_flagged_target(table, columns);
  list.target = stated_target.value_or("X");
  ImportedPuzzle imported;
  if (columns.coordinates != CoordinateColumns::kColAndRow) {
    convert_xy_coordinates(list, columns.coordinates, options, imported.warnings);
  } else if (has_zero_coordinate(list)) {
    // The format defines col and row to count from 1, so only a 0 contradicts that.
    infer_origin(list, PuzzleFormat::kCarCsv);
  }
  if (!stated_target) check_conventional_target(draw_vehicles(list), list.target);
  imported.definition = define_listed_lot(list);
  imported.definition.metric = find_listed_metric(table);
  if (list.origin == 1 && is_standard_lot(list, 0) && options.format == PuzzleFormat::kAuto) {
    imported.warnings.push_back(
        {.key = "start",
         .message = "col and row count from 1, which puts the target above the middle row"});
  }
  return imported;
}

}  // namespace neroli
