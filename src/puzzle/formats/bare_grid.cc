// Files that have only start grids, without keys.

#include <fmt/format.h>

#include <algorithm>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

using LabeledCells = std::map<std::string, std::vector<CellIndex>>;

std::string join_lines(std::span<const TextLine> lines) {
  std::string text;
  for (const TextLine& line : lines) text.append(line.text).push_back('\n');
  return text;
}

// True if the lines form one grid whose pieces are all connected. Grids of different puzzles reuse
// labels, so together they have disconnected pieces.
bool is_single_grid(std::span<const TextLine> lines) {
  try {
    CellGrid grid = parse_cell_grid("start", join_lines(lines));
    translate_fogleman_symbols(grid);
    return std::ranges::all_of(collect_labeled_cells(grid, ".#-"), [&](const auto& piece) {
      return is_shape_connected(compute_shape(piece.second, grid.column_count));
    });
  } catch (const PuzzleError&) {
    return false;
  }
}

bool can_be_start_and_goal(std::span<const TextLine> first, std::span<const TextLine> second) {
  try {
    resolve_puzzle({.start = join_lines(first), .goals = {join_lines(second)}});
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

bool is_vehicle(const std::vector<CellIndex>& cells, int column_count) {
  const std::vector<CellOffset> shape = compute_shape(cells, column_count);
  return shape.size() > 1 && (is_horizontal_line(shape) || is_vertical_line(shape));
}

// The rule of ThinkFun lines: on a 6x6 board, a horizontal X in row 3 is the target.
bool has_thinkfun_target(const CellGrid& grid, const LabeledCells& pieces) {
  const auto target = pieces.find("X");
  return grid.row_count == 6 && grid.column_count == 6 && target != pieces.end() &&
         std::ranges::all_of(target->second, [](CellIndex cell) { return cell / 6 == 2; });
}

// Returns the grid with Fogleman's "o" and "x" translated, unless it has other lower-case labels.
CellGrid convert_to_parking_grid(CellGrid grid) {
  const auto is_lower_case_label = [](const std::string& cell) {
    return cell[0] >= 'a' && cell[0] <= 'z' && cell != "o" && cell != "x";
  };
  if (std::ranges::none_of(grid.cells, is_lower_case_label)) translate_fogleman_symbols(grid);
  return grid;
}

}  // namespace

std::vector<std::span<const TextLine>> split_grids(std::span<const TextLine> lines,
                                                   const ReadOptions& options) {
  std::vector<std::span<const TextLine>> blocks;
  std::size_t begin = 0;
  for (std::size_t end = 1; end <= lines.size(); ++end) {
    if (end < lines.size() && lines[end].number == lines[end - 1].number + 1) continue;
    blocks.push_back(lines.subspan(begin, end - begin));
    begin = end;
  }
  const bool is_double_spaced = blocks.size() == lines.size();
  if (is_double_spaced || is_single_grid(lines)) return {lines};
  if (options.format == PuzzleFormat::kAuto && blocks.size() == 2 &&
      can_be_start_and_goal(blocks[0], blocks[1])) {
    throw PuzzleError("",
                      "the second grid can be a goal or another puzzle; for a goal use the TOML "
                      "keys start and goal, for two puzzles pass --format grid");
  }
  return blocks;
}

ImportedPuzzle import_grid(std::span<const TextLine> lines, const ReadOptions& options) {
  const std::string text = join_lines(lines);
  const CellGrid grid = convert_to_parking_grid(parse_cell_grid("start", text));
  const LabeledCells pieces = collect_labeled_cells(grid, ".#-");
  const auto other_piece = std::ranges::find_if(
      pieces, [&](const auto& piece) { return !is_vehicle(piece.second, grid.column_count); });
  const bool has_only_vehicles = other_piece == pieces.end();
  if (!options.kind && !options.target && has_only_vehicles && !pieces.empty() &&
      (grid.row_count != grid.column_count || !(pieces.contains("A") || pieces.contains("X")))) {
    throw PuzzleError("",
                      "the grid can be a parking or a sliding puzzle; pass --kind sliding, or "
                      "--kind parking with --target LABEL");
  }

  ImportedPuzzle imported{.format = PuzzleFormat::kGrid};
  PuzzleDefinition& definition = imported.definition;
  definition.kind =
      options.kind.value_or(has_only_vehicles ? PuzzleKind::kParking : PuzzleKind::kSliding);
  if (definition.kind == PuzzleKind::kParking) {
    definition.start = format_grid_text(grid);
    if (has_thinkfun_target(grid, pieces)) definition.target.emplace("X");
    return imported;
  }
  definition.start = text;
  if (!options.kind) {
    imported.warnings.push_back(locate_diagnostic(
        grid, other_piece->second[0],
        fmt::format("piece {} is not a vehicle, so the grid is a sliding puzzle without a goal; "
                    "to set one, use the TOML keys start and goal",
                    other_piece->first)));
  }
  return imported;
}

}  // namespace neroli
