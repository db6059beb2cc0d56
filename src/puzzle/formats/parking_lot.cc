#include "puzzle/formats/parking_lot.h"

#include <fmt/format.h>

#include <algorithm>

namespace neroli {

bool is_vehicle(const std::vector<CellIndex>& cells, int column_count) {
  const std::vector<CellOffset> shape = compute_shape(cells, column_count);
  return shape.size() > 1 && (is_horizontal_line(shape) || is_vertical_line(shape));
}

bool can_be_lot(const CellGrid& grid) {
  return std::ranges::all_of(collect_labeled_cells(grid, kDrawingSymbols), [&](const auto& piece) {
    return piece.first == "o" || piece.first == "x" || is_vehicle(piece.second, grid.column_count);
  });
}

bool has_partial_frame(const CellGrid& grid) {
  const auto is_walled = [&](int first_cell, int stride, int cell_count) {
    int wall_count = 0;
    for (int index = 1; index < cell_count - 1; ++index) {
      wall_count += grid.cells[first_cell + (index * stride)] == "#" ? 1 : 0;
    }
    return 2 * wall_count > cell_count - 2 && wall_count > 1;
  };
  const int width = grid.column_count;
  const int height = grid.row_count;
  return is_walled(0, 1, width) && is_walled((height - 1) * width, 1, width) &&
         is_walled(0, width, height) && is_walled(width - 1, width, height);
}

void translate_foreign_empty_symbols(CellGrid& grid) {
  if (has_cell(grid, ".")) return;
  replace_cells(grid, "-", "_");
  translate_empty_symbols(grid);
  if (!has_cell(grid, ".")) replace_cells(grid, "o", ".");
}

void check_no_vehicle_zero(const CellGrid& grid) {
  constexpr int kMaxUsualPieceCellCount = 4;
  if (has_cell(grid, ".") || has_cell(grid, "-") || has_cell(grid, "_") || !has_cell(grid, "0") ||
      std::ranges::count(grid.cells, "o") <= kMaxUsualPieceCellCount ||
      has_lower_case_labels(grid)) {
    return;
  }
  const std::vector<CellIndex> cells = collect_labeled_cells(grid, "#<>^").at("0");
  if (!is_vehicle(cells, grid.column_count)) return;
  throw PuzzleError(locate_diagnostic(
      grid, cells[0],
      R"(0 can be a vehicle or empty cells; use another label, or write each empty cell as ".")"));
}

bool has_lower_case_labels(const CellGrid& grid) {
  return std::ranges::any_of(grid.cells, [](const std::string& cell) {
    return cell[0] >= 'a' && cell[0] <= 'z' && cell != "o" && cell != "x";
  });
}

void translate_walls_beside_lower_case(CellGrid& grid, bool is_wall_confirmed) {
  if (!has_cell(grid, "x") || has_cell(grid, "#")) return;
  const std::vector<CellIndex> cells = collect_labeled_cells(grid, kDrawingSymbols).at("x");
  if (is_vehicle(cells, grid.column_count) && !is_wall_confirmed) {
    throw PuzzleError(locate_diagnostic(
        grid, cells[0], R"(x can be a vehicle or walls; use another label, or write "#")"));
  }
  replace_cells(grid, "x", "#");
}

std::vector<std::string> list_lane_vehicles(const CellGrid& grid, LotExit exit) {
  const bool is_row = is_side_edge(exit.edge);
  const int stride = is_row ? 1 : grid.column_count;
  const int first_cell = is_row ? exit.lane * grid.column_count : exit.lane;
  std::vector<std::string> labels;
  for (int index = 1; index < (is_row ? grid.column_count : grid.row_count); ++index) {
    const int cell = first_cell + (index * stride);
    const std::string& label = grid.cells[cell];
    if (is_piece_label(label) && label == grid.cells[cell - stride]) labels.push_back(label);
  }
  labels.erase(std::ranges::unique(labels).begin(), labels.end());
  if (exit.edge == Edge::kRight || exit.edge == Edge::kBottom) std::ranges::reverse(labels);
  return labels;
}

PuzzleError make_target_error(const CellGrid& grid, LotExit exit, std::string_view cause) {
  std::vector<std::string> candidates = list_lane_vehicles(grid, exit);
  const int lane_count = is_side_edge(exit.edge) ? grid.row_count : grid.column_count;
  for (int lane = 0; lane < lane_count; ++lane) {
    if (lane == exit.lane) continue;
    std::ranges::move(list_lane_vehicles(grid, {.edge = exit.edge, .lane = lane}),
                      std::back_inserter(candidates));
  }
  const std::string remedy =
      candidates.empty()
          ? fmt::format("no vehicle moves toward the {} edge, so use the TOML keys target and exit",
                        get_edge_name(exit.edge))
          : fmt::format("pass --target with one of {}", fmt::join(candidates, ", "));
  return PuzzleError({.key = "target",
                      .message = fmt::format("{}; {}", cause, remedy),
                      .option = "target",
                      .candidates = std::move(candidates)});
}

void check_conventional_target(const CellGrid& grid, const std::string& label) {
  const LotExit exit = get_default_exit(grid.row_count);
  if (!has_cell(grid, label)) {
    throw make_target_error(grid, exit, fmt::format("the lot has no vehicle {}", label));
  }
  const std::vector<std::string> lane = list_lane_vehicles(grid, exit);
  if (lane.empty() || std::ranges::find(lane, label) != lane.end()) return;
  throw make_target_error(grid, exit,
                          fmt::format("the exit row, row {}, has vehicle {} and not {}",
                                      exit.lane + 1, lane[0], label));
}

}  // namespace neroli
