// Packs in which a puzzle is a name, a board size and one "X Y h|v LENGTH" line per vehicle.

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "puzzle/formats/importers.h"
#include "puzzle/formats/parking_lot.h"
#include "puzzle/formats/vehicle_list.h"

namespace neroli {
namespace {

bool is_car_line(std::string_view line) {
  const std::vector<std::string_view> fields = split_fields(line);
  return fields.size() == 4 && parse_integer(fields[0]) && parse_integer(fields[1]) &&
         fields[2].find_first_of("hvHV") == 0 && parse_integer(fields[3]);
}

// True also for a mistyped car line, such as "3 1 v2", "3 1v2", "3,1,v,2", "3 1" or "B 3 1 v 2".
bool resembles_car_line(std::string_view line) {
  const std::vector<std::string_view> fields = split_fields(line, " \t,;()");
  const auto is_number = [](std::string_view field) { return parse_integer(field).has_value(); };
  const std::vector<std::string_view> words = split_fields(line, " \t,;.-()0123456789");
  const auto is_orientation = [](std::string_view word) {
    return find_is_horizontal(std::string(word)).has_value();
  };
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

ListedVehicle parse_car_line(const TextLine& line, std::size_t index) {
  const std::vector<std::string_view> fields = split_fields(line.text);
  ListedVehicle vehicle{.label = make_vehicle_label(index),
                        .position = locate_part(line, fields[0])};
  if (fields.size() != 4) {
    throw add_text_position({"", fmt::format("expected X Y h|v LENGTH, found {}",
                                             quote_text(trim_whitespace(line.text)))},
                            vehicle.position);
  }
  const auto read_field = [&](std::string_view field, const char* name, int minimum) {
    const std::int64_t value = parse_integer(field).value_or(-1);
    if (value >= minimum && value <= kMaxBoardSide) return static_cast<int>(value);
    throw add_text_position({"", fmt::format("{} is {}; expected an integer from {} to {}", name,
                                             quote_text(field), minimum, kMaxBoardSide)},
                            locate_part(line, field));
  };
  vehicle.column = read_field(fields[0], "x", 0);
  vehicle.row = read_field(fields[1], "y", 0);
  vehicle.is_horizontal = parse_is_horizontal(std::string(fields[2]), locate_part(line, fields[2]));
  vehicle.length = read_field(fields[3], "length", 1);
  return vehicle;
}

std::optional<std::int64_t> parse_board_size_line(const TextLine& line) {
  return parse_integer(trim_whitespace(line.text));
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
  if (can_be_name && lines.size() > 1 && parse_board_size_line(lines[1])) return 2;
  return parse_board_size_line(lines[0]) ? 1 : 0;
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

}  // namespace

bool begins_with_car_lines(std::span<const TextLine> lines) {
  const std::size_t heading_count = count_heading_lines(lines);
  if (heading_count == 0) return std::ranges::all_of(lines, is_car_line, &TextLine::text);
  return heading_count < lines.size() && is_car_line(lines[heading_count].text);
}

std::vector<std::span<const TextLine>> split_car_lines(std::span<const TextLine> lines) {
  std::vector<std::span<const TextLine>> blocks;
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
  if (heading_count > 0) size = parse_board_size_line(lines[heading_count - 1]);
  if (!size) {
    throw PuzzleError(
        {.message =
             "no line with the board size precedes the vehicles; add one, or pass --board-size 6",
         .option = "board_size"});
  }
  VehicleList list{.board_size = check_board_size(*size), .target = options.target.value_or("X")};
  for (const TextLine& line : lines.subspan(heading_count)) {
    list.vehicles.push_back(parse_car_line(line, list.vehicles.size()));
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
  if (heading_count == 2) definition.name = replace_invalid_utf8(trim_whitespace(lines[0].text));
  return definition;
}

}  // namespace neroli
