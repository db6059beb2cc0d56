#include "puzzle/formats/native_grids.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/native_keys.h"

namespace neroli {
namespace {

using nlohmann::json;

bool is_row_string(const json& value) {
  return value.is_string() && split_lines(value.get_ref<const std::string&>()).size() == 1;
}

// Returns the cells of `row`, separated by spaces.
std::string join_listed_cells(const std::string& key, int row_number, const json& row) {
  std::vector<std::string> cells;
  for (const json& value : row) {
    const std::string& cell =
        cells.emplace_back(value.is_string() ? value.get<std::string>() : value.dump());
    const auto make_error = [&](std::string_view expected) {
      return PuzzleError({key, row_number, static_cast<int>(cells.size()),
                          fmt::format("expected {}, found {}", expected, quote_text(cell))});
    };
    if ((!value.is_string() && !value.is_number_integer()) || cell.empty() ||
        cell.find_first_of(" \t\r\n") != std::string::npos) {
      throw make_error("one label, or \".\" for an empty cell");
    }
    // Without a separator in any row, the text of the grid has one cell per character.
    if (row.size() == 1 && cell.size() > 1) throw make_error("one character in a row of one cell");
  }
  return fmt::format("{}", fmt::join(cells, " "));
}

// True if `element` of the list `goal` is a whole grid, and false if it is a row.
bool is_grid_element(const json& element, const CellGrid& start) {
  if (element.is_string()) {
    return start.row_count == 1 || split_lines(element.get_ref<const std::string&>()).size() > 1;
  }
  if (!element.is_array()) return false;
  if (start.column_count == 1) return element.size() > 1;
  const auto is_row = [&](const json& value) {
    if (!value.is_string()) return value.is_array();
    return std::ssize(value.get_ref<const std::string&>()) >= start.column_count;
  };
  const auto is_label = [&](const json& value) {
    return value.is_string() && has_cell(start, value.get_ref<const std::string&>());
  };
  return std::ranges::any_of(element, is_row) &&
         (std::ranges::none_of(element, is_label) ||
          (std::ranges::all_of(element, is_row) && !std::ranges::all_of(element, is_label)));
}

}  // namespace

std::string read_grid_value(const std::string& key, const json& value) {
  if (value.is_string()) return value.get<std::string>();
  require_type(key, value, value.is_array(), "a string or a list of rows");
  const bool has_cell_list = std::ranges::any_of(value, &json::is_array);
  std::string text;
  int row_number = 0;
  for (const json& row : value) {
    ++row_number;
    if (row.is_array() && !row.empty()) {
      text += join_listed_cells(key, row_number, row);
    } else if (is_row_string(row)) {
      const std::string_view line = split_lines(row.get_ref<const std::string&>())[0].text;
      const std::vector<std::string_view> cells = split_row_cells(line, has_inner_whitespace(line));
      text += has_cell_list ? fmt::format("{}", fmt::join(cells, " ")) : std::string(line);
    } else {
      throw PuzzleError(
          {key, row_number, std::nullopt, "expected a row: one line of text, or a list of cells"});
    }
    text += '\n';
  }
  return text;
}

bool is_goal_list(const json& goal, const std::string& start) {
  if (!goal.is_array()) return false;
  const CellGrid start_grid = parse_cell_grid("start", start);
  return std::ranges::any_of(
      goal, [&](const json& element) { return is_grid_element(element, start_grid); });
}

std::vector<std::string> read_goal_value(const json& goal, const std::string& start) {
  if (goal.is_array() && goal.empty()) {
    throw PuzzleError("goal", "the list is empty; omit the key to have no goal");
  }
  if (!is_goal_list(goal, start)) return {read_grid_value("goal", goal)};
  std::vector<std::string> goals;
  for (const json& element : goal) {
    goals.push_back(read_grid_value(format_goal_key(goals.size(), goal.size()), element));
  }
  return goals;
}

}  // namespace neroli
