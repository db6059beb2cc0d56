// Packs in which a puzzle is a name, a board size and one "[LABEL] X Y h|v LENGTH" line per
// vehicle.

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "puzzle/formats/csv_table.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/parking_lot.h"
#include "puzzle/formats/vehicle_list.h"

namespace neroli {
namespace {

using Fields = std::vector<std::string_view>;

constexpr std::size_t kLabeledFieldCount = 5;

Fields split_car_fields(std::string_view line) { return split_fields(line, " \t,;\"()"); }

bool is_orientation(std::string_view field) {
  return find_is_horizontal(std::string(field)).has_value();
}

// Returns the index of the orientation. It is the third of four fields, or any after a label.
std::size_t find_orientation_index(const Fields& fields) {
  if (fields.size() != kLabeledFieldCount) return 2;
  const auto match = std::find_if(fields.begin() + 1, fields.end(), is_orientation);
  return match == fields.end() ? 3 : match - fields.begin();
}

// True also for a mistyped car line, such as "3 1 v2", "3 1v2" or "3 1".
bool resembles_car_line(std::string_view line) {
  const std::vector<std::string_view> fields = split_fields(line, " \t,;()");
  const auto is_number = [](std::string_view field) { return parse_integer(field).has_value(); };
  const std::vector<std::string_view> words = split_fields(line, " \t,;.-()0123456789");
  const auto number_count = std::ranges::count_if(fields, is_number);
  if (number_count >= 3 || (fields.size() >= 2 && is_number(fields[0]) && is_number(fields[1])))
    return true;
  if (number_count == 2 && std::ranges::any_of(fields, is_orientation)) return true;
  return words.size() == 1 && is_orientation(words[0]) &&
         trim_whitespace(line).find_first_of("0123456789") == 0;
}

// The target is X, and the other vehicles get the other letters in order.
std::string make_vehicle_label(std::size_t index) {
  constexpr std::string_view kLabels = "XABCDEFGHIJKLMNOPQRSTUVWYZ";
  return index < kLabels.size() ? std::string(1, kLabels[index]) : fmt::format("V{}", index);
}

// Precondition: `line` has a field.
ListedVehicle parse_car_line(const TextLine& line, std::size_t index, bool has_label) {
  Fields fields = split_car_fields(line.text);
  ListedVehicle vehicle{.label = has_label ? std::string(fields[0]) : make_vehicle_label(index),
                        .position = locate_part(line, fields[0])};
  if (fields.size() != kLabeledFieldCount - (has_label ? 0 : 1) || !is_piece_label(vehicle.label)) {
    throw add_text_position(
        {"", fmt::format("expected {}X Y h|v LENGTH, found {}", has_label ? "LABEL " : "",
                         quote_text(trim_whitespace(line.text)))},
        vehicle.position);
  }
  const auto orientation =
      fields.begin() + static_cast<std::ptrdiff_t>(find_orientation_index(fields));
  vehicle.is_horizontal =
      parse_is_horizontal(std::string(*orientation), locate_part(line, *orientation));
  fields.erase(orientation);
  if (has_label) fields.erase(fields.begin());
  const auto read_field = [&](std::string_view field, const char* name, int minimum) {
    const std::int64_t value = parse_csv_integer(field).value_or(-1);
    if (value >= minimum && value <= kMaxBoardSide) return static_cast<int>(value);
    throw add_text_position({"", fmt::format("{} is {}; expected an integer from {} to {}", name,
                                             quote_text(field), minimum, kMaxBoardSide)},
                            locate_part(line, field));
  };
  vehicle.column = read_field(fields[0], "x", 0);
  vehicle.row = read_field(fields[1], "y", 0);
  // Beside a label, the last number can turn out to be a coordinate.
  vehicle.length = read_field(fields[2], "length", has_label ? 0 : 1);
  return vehicle;
}

// Returns the size that lines[index] states: one number, or "N N" directly above a vehicle.
std::optional<std::int64_t> parse_board_size_line(std::span<const TextLine> lines,
                                                  std::size_t index) {
  const std::string text = boost::replace_all_copy(std::string(lines[index].text), "×", "x");
  const Fields fields = split_fields(text, " \t,;\"xX");
  if (fields.size() == 1 && text.find_first_of("xX") == std::string::npos)
    return parse_csv_integer(fields[0]);
  const bool is_above_vehicle = index + 1 < lines.size() && is_car_line(lines[index + 1].text);
  if (fields.size() != 2 || fields[0] != fields[1] || !is_above_vehicle) return std::nullopt;
  return parse_csv_integer(fields[0]);
}

// Returns the size in a name such as "6", "6 6", "Size 6" or "Lot 6 x 6".
std::optional<std::int64_t> parse_size_in_name_line(const TextLine& line) {
  static const std::regex size_pattern(
      R"(^(\d+)(?:[\s,;]+\1)?$|size\W*(\d+)|(?:^|\D)(\d+)\s*(?:x|×|\*|by)\s*\3(?!\d))",
      std::regex::icase);
  const std::string name(trim_whitespace(line.text).substr(0, kMaxNameBytes));
  std::smatch match;
  if (!std::regex_search(name, match, size_pattern)) return std::nullopt;
  return parse_integer(match.str(1) + match.str(2) + match.str(3));
}

// Returns the number of lines, 0 to 2, with which `lines` state a name and a board size.
std::size_t count_heading_lines(std::span<const TextLine> lines) {
  const bool can_be_name = !is_car_line(lines[0].text) && trim_whitespace(lines[0].text) != ".";
  if (can_be_name && lines.size() > 1 && parse_board_size_line(lines, 1)) return 2;
  return parse_board_size_line(lines, 0) ? 1 : 0;
}

// The line that states list.board_size can also state the number of vehicles, if they also fit a
// board of `other_size` with coordinates that count from at most `max_origin`.
void check_size_is_no_count(VehicleList list, std::optional<std::int64_t> other_size,
                            int max_origin, const TextLine& size_line) {
  if (std::ssize(list.vehicles) != list.board_size || !other_size ||
      *other_size == list.board_size || *other_size < 2 || *other_size > kMaxBoardSide) {
    return;
  }
  list.board_size = static_cast<int>(*other_size);
  for (list.origin = 0; list.origin <= max_origin; ++list.origin) {
    if (!can_draw_vehicles(list)) continue;
    throw add_text_position(
        PuzzleError({.message = "the number can be the board size or the count of vehicles; delete "
                                "it if it is the count, or pass --format car-lines",
                     .option = "format",
                     .candidates = {"car-lines"}}),
        {.line = size_line.number});
  }
}

// Throws if the last line of `heading` can be the number of vehicles, not list.board_size.
void check_size_line(const VehicleList& list, std::span<const TextLine> heading,
                     const std::string& file_stem, const ReadOptions& options) {
  if (options.board_size == list.board_size) return;
  const std::optional<std::int64_t> size_in_name =
      heading.size() == 2 ? parse_size_in_name_line(heading[0]) : std::nullopt;
  for (const std::optional<std::int64_t> stated_size :
       std::initializer_list<std::optional<std::int64_t>>{options.board_size, size_in_name,
                                                          find_size_in_name(file_stem)}) {
    if (stated_size == list.board_size) return;
    check_size_is_no_count(list, stated_size, 1, heading.back());
  }
  // A count that exceeds the true size leaves the last rows and columns empty. One of each is
  // plausible in a lot whose target is in the exit row. Only the usual size is tried from 1.
  constexpr int kUsualBoardSize = 6;
  const int smaller_size = list.board_size - (is_standard_lot(list, 0) ? 2 : 1);
  check_size_is_no_count(list, smaller_size, smaller_size == kUsualBoardSize ? 1 : 0,
                         heading.back());
}

// Returns the readings of the three numbers that put the target of `list` in the exit row of a
// valid lot: the length first or last, the column or the row first, counted from 0 or from 1.
std::vector<VehicleList> list_standard_readings(const VehicleList& list) {
  std::vector<VehicleList> readings;
  for (unsigned variant = 0; variant < 8; ++variant) {
    VehicleList reading = list;
    reading.origin = static_cast<int>(variant & 1U);
    for (ListedVehicle& car : reading.vehicles) {
      if ((variant & 2U) != 0)
        std::tie(car.length, car.column, car.row) = std::tuple(car.column, car.row, car.length);
      if ((variant & 4U) != 0) std::swap(car.column, car.row);
    }
    const int min_length = (variant & 2U) != 0 ? 2 : 1;
    if (std::ranges::min(reading.vehicles, {}, &ListedVehicle::length).length < min_length ||
        !is_standard_lot(reading, reading.origin) || !can_draw_vehicles(reading)) {
      continue;
    }
    const auto is_same_lot = [&](const VehicleList& other) {
      return draw_vehicles(other).cells == draw_vehicles(reading).cells;
    };
    if (std::ranges::none_of(readings, is_same_lot)) readings.push_back(std::move(reading));
  }
  return readings;
}

// Labeled vehicles are a table without its header, so only the lot shows what their numbers mean.
// `list` has the documented reading.
void resolve_labeled_list(VehicleList& list, const ReadOptions& options) {
  const bool is_valid = can_draw_vehicles(list);
  if (find_target_vehicle(list) == nullptr) {
    std::vector<std::string> labels;
    for (const ListedVehicle& vehicle : list.vehicles) {
      if (vehicle.is_horizontal) labels.push_back(vehicle.label);
    }
    throw PuzzleError(
        {.key = "target",
         .message = fmt::format("the lot has no vehicle {}; pass --target with one "
                                "of {}",
                                options.target.value_or("X"), fmt::join(labels, ", ")),
         .option = "target",
         .candidates = labels});
  }
  if (is_valid && options.format != PuzzleFormat::kAuto) return;
  const std::vector<VehicleList> readings = list_standard_readings(list);
  if (readings.size() == 1 && (!is_valid || is_standard_lot(list, list.origin))) {
    list = readings[0];
  } else if (is_valid) {
    throw add_text_position(
        PuzzleError({.message = fmt::format(
                         "the numbers have several readings; add the header of a car list, or pass "
                         "--format car-lines if they are the column, the row and the length, "
                         "counted from {}",
                         list.origin),
                     .option = "format",
                     .candidates = {"car-lines"}}),
        list.vehicles.front().position);
  }
}

// Returns `lines` from the name, the size or else the first vehicle of the first lot. A line of as
// many columns as a vehicle can be a header, so it is not skipped.
std::span<const TextLine> skip_leading_text(std::span<const TextLine> lines) {
  while (!lines.empty() && count_heading_lines(lines) == 0 && !resembles_car_line(lines[0].text) &&
         split_leading_line(lines[0].text).size() < kLabeledFieldCount - 1 &&
         !is_car_line(lines[0].text)) {
    lines = lines.subspan(1);
  }
  return lines;
}

}  // namespace

bool is_car_line(std::string_view line) {
  const Fields fields = split_car_fields(line);
  if (fields.size() != kLabeledFieldCount - 1 && fields.size() != kLabeledFieldCount) return false;
  const auto is_number = [](std::string_view field) {
    return parse_csv_integer(field).has_value();
  };
  return fields[find_orientation_index(fields)].find_first_of("hvHV") == 0 &&
         std::count_if(fields.end() - 4, fields.end(), is_number) == 3;
}

bool begins_with_car_lines(std::span<const TextLine> lines) {
  constexpr std::size_t kMaxLeadingLineCount = 4;
  const std::span<const TextLine> lots = skip_leading_text(lines);
  if (lots.empty() || lines.size() - lots.size() > kMaxLeadingLineCount) return false;
  const std::size_t heading_count = count_heading_lines(lots);
  if (heading_count == 0) return std::ranges::all_of(lots, is_car_line, &TextLine::text);
  // The first lines below the heading can be comments or mistyped vehicles.
  const std::span<const TextLine> rest = lots.subspan(heading_count);
  const auto car_count = std::ranges::count_if(rest, is_car_line, &TextLine::text);
  return car_count > 0 && (is_car_line(rest[0].text) || 2 * car_count > std::ssize(rest));
}

std::vector<std::span<const TextLine>> split_car_lines(std::span<const TextLine> lines) {
  std::vector<std::span<const TextLine>> blocks;
  if (begins_with_car_lines(lines)) lines = skip_leading_text(lines);
  while (!lines.empty()) {
    std::size_t end = count_heading_lines(lines);
    while (end < lines.size() && trim_whitespace(lines[end].text) != "." &&
           (count_heading_lines(lines.subspan(end)) == 0 || resembles_car_line(lines[end].text))) {
      ++end;
    }
    if (end > 0) blocks.push_back(lines.first(end));
    lines = lines.subspan(std::max<std::size_t>(end, 1));
  }
  return blocks;
}

PuzzleDefinition import_car_lines(std::span<const TextLine> lines, const std::string& file_stem,
                                  const ReadOptions& options) {
  const std::size_t heading_count = count_heading_lines(lines);
  std::optional<std::int64_t> size = options.board_size;
  if (heading_count > 0) size = parse_board_size_line(lines, heading_count - 1);
  if (!size) size = find_size_in_name(file_stem);
  if (!size) {
    throw PuzzleError(
        {.message =
             "no line with the board size precedes the vehicles; add one, or pass --board-size 6",
         .option = "board_size"});
  }
  VehicleList list{.board_size = check_board_size(*size), .target = options.target.value_or("X")};
  std::vector<TextLine> cars;
  std::ranges::copy_if(lines.subspan(heading_count), std::back_inserter(cars),
                       [](const TextLine& line) {
                         return !split_car_fields(line.text).empty() && !is_comment_line(line.text);
                       });
  const Fields first_fields = cars.empty() ? Fields{} : split_car_fields(cars[0].text);
  const bool has_labels = first_fields.size() == kLabeledFieldCount;
  for (const TextLine& line : cars)
    list.vehicles.push_back(parse_car_line(line, list.vehicles.size(), has_labels));
  if (has_labels) {
    if (!options.target && find_target_vehicle(list) == nullptr) list.target = "x";
    // The columns of a CSV car list, which has the orientation second, count from 1.
    list.origin = find_orientation_index(first_fields) == 1 ? 1 : 0;
    resolve_labeled_list(list, options);
  }
  if (options.format == PuzzleFormat::kAuto) {
    if (heading_count > 0) check_size_line(list, lines.first(heading_count), file_stem, options);
    infer_origin(list, PuzzleFormat::kCarLines);
    check_axis_order(list, PuzzleFormat::kCarLines);
  }
  PuzzleDefinition definition = define_listed_lot(list);
  const ListedVehicle* const target = find_target_vehicle(list);
  if (target != nullptr && !target->is_horizontal) definition.exit = Edge::kBottom;
  if (target != nullptr && !options.target)
    check_conventional_target(draw_vehicles(list), list.target);
  if (heading_count == 2) {
    const std::string_view name = lines[0].text;
    definition.name =
        replace_invalid_utf8(trim_whitespace(name.substr(0, name.find_last_not_of(",;") + 1)));
  }
  return definition;
}

}  // namespace neroli
