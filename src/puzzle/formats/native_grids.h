#pragma once

// A grid of the native format is a string or a list of rows, each a string or a list of cells.
// These functions convert either form to text with one line per row, and throw PuzzleError.

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace neroli {

std::string read_grid_value(const std::string& key, const nlohmann::json& value);

// True if the value of `goal` is a list of grids, and false if it is one grid. The size and the
// labels of the grid `start` tell a list of grids from a list of rows.
bool is_goal_list(const nlohmann::json& goal, const std::string& start);

std::vector<std::string> read_goal_value(const nlohmann::json& goal, const std::string& start);

}  // namespace neroli
