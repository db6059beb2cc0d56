// Files that have only start grids, without keys.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <limits>
#include <ranges>
#include <utility>

#include "puzzle/formats/grid_bounds.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/outer_line.h"

namespace neroli {
namespace {

using LineBlock = std::span<const TextLine>;

CellGrid read_block_cells(LineBlock lines, const ReadOptions& options) {
  return read_drawing_cells(find_grid_bounds(lines, options).drawing.rows);
}

// Removes a border of "#", or of Fogleman's "x".
void remove_lot_frame(GridDrawing& drawing) {
  CellGrid framed = read_drawing_cells(drawing.rows);
  if (!has_lower_case_labels(framed)) replace_cells(framed, "x", "#");
  remove_wall_frame(framed, drawing);
}

// True if the lines form one grid whose pieces are all connected. Grids of different puzzles reuse
// labels, so together they have disconnected pieces.
bool is_single_grid(LineBlock lines, const ReadOptions& options) {
  try {
    return has_connected_pieces(read_block_cells(lines, options));
  } catch (const PuzzleError&) {
    return false;
  }
}

bool can_be_start_and_goal(LineBlock first, LineBlock second, const ReadOptions& options) {
  const auto format_block = [&](LineBlock block) {
    CellGrid grid = read_block_cells(block, options);
    replace_cells(grid, "x", "#");
    return format_grid_text(grid);
  };
  try {
    resolve_puzzle({.start = format_block(first), .goals = {format_block(second)}});
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

// Writes "." for Fogleman's "o", unless the grid has other lower-case labels, and "#" for his "x".
// A line of either stays a vehicle if it is the target, or if it could be: in the lane of `exit`.
void translate_fogleman_symbols(CellGrid& grid, LotExit exit, const ReadOptions& options,
                                std::vector<Diagnostic>& warnings) {
  const std::vector<std::string> lane = list_lane_vehicles(grid, exit);
  const auto can_be_target = [&](const std::string& label) {
    return options.target ? options.target == label : std::ranges::count(lane, label) > 0;
  };
  if (has_lower_case_labels(grid)) {
    if (options.format == PuzzleFormat::kAuto && can_be_lot(grid) && !can_be_target("x"))
      translate_walls_beside_lower_case(grid, /*is_wall_confirmed=*/false);
    return;
  }
  for (const auto& [label, cells] : collect_labeled_cells(grid, kDrawingSymbols)) {
    if (label != "o" && label != "x") continue;
    if (is_vehicle(cells, grid.column_count)) {
      if (can_be_target(label)) continue;
      warnings.push_back(
          locate_diagnostic(grid, cells[0],
                            fmt::format("each {} is {}; for a vehicle, use another label", label,
                                        label == "o" ? "an empty cell" : "a wall")));
    }
    replace_cells(grid, label, label == "o" ? "." : "#");
  }
}

std::string choose_drawn_target(const CellGrid& grid, const GridDrawing& drawing,
                                const ReadOptions& options) {
  const LotExit exit = drawing.exit.value_or(get_default_exit(grid.row_count));
  const std::vector<std::string> lane = list_lane_vehicles(grid, exit);
  if (!drawing.exit) {
    if (options.target) return *options.target;
    if (lane.size() == 1 && (lane[0] == "A" || lane[0] == "X")) return lane[0];
    throw make_target_error(grid, exit,
                            fmt::format("the grid names no target, and neither A nor X is the only "
                                        "horizontal vehicle in row {}",
                                        exit.lane + 1));
  }
  if (options.target) {
    if (std::ranges::count(lane, *options.target) > 0) return *options.target;
    throw make_target_error(
        grid, exit,
        fmt::format("vehicle {} cannot reach the marked exit", quote_text(*options.target)));
  }
  // Files that mark the exit with K call the target P.
  if (drawing.is_exit_marked_by_k && std::ranges::count(lane, "P") > 0) return "P";
  if (lane.size() == 1 && !(drawing.is_exit_marked_by_k && has_cell(grid, "P"))) return lane[0];
  throw make_target_error(grid, exit, "the marked exit does not identify the target");
}

// Returns the error for a grid whose literal reading is unlikely, but which --format confirms.
PuzzleError make_literal_grid_error(Diagnostic diagnostic) {
  diagnostic.message += ", or pass --format grid";
  diagnostic.option = "format";
  diagnostic.candidates = {"grid"};
  return PuzzleError(std::move(diagnostic));
}

// A row of walls across the exit is more likely a frame than a lot without a solution.
void check_open_exit(const CellGrid& grid, Edge edge, const std::string& target) {
  const auto target_cell = std::ranges::find(grid.cells, target);
  if (target_cell == grid.cells.end()) return;
  const auto cell = static_cast<int>(target_cell - grid.cells.begin());
  const bool is_row = is_side_edge(edge);
  const int lane = is_row ? cell / grid.column_count : cell % grid.column_count;
  const int lane_count = is_row ? grid.row_count : grid.column_count;
  const int lane_length = is_row ? grid.column_count : grid.row_count;
  const int end = edge == Edge::kLeft || edge == Edge::kTop ? 0 : lane_length - 1;
  const auto get_end_cell = [&](int index) {
    return is_row ? (index * grid.column_count) + end : (end * grid.column_count) + index;
  };
  if (lane == 0 || lane == lane_count - 1) return;
  for (const int index : {lane - 1, lane, lane + 1}) {
    if (grid.cells[get_end_cell(index)] != "#") return;
  }
  throw make_literal_grid_error(locate_diagnostic(
      grid, get_end_cell(lane), "walls close the exit; if they are a frame, delete it"));
}

// Walls along most of each side are more likely an irregular frame than cells of the lot.
void check_no_partial_frame(const CellGrid& grid) {
  if (has_partial_frame(grid)) {
    throw make_literal_grid_error(
        {.key = "start",
         .message = "the outer walls can be a frame or cells of the lot; for a frame, close all "
                    "of it except the exit"});
  }
}

// Reads `drawing` as a parking lot. Returns nullopt if it has other pieces than vehicles, unless
// `options` or an exit marker require a lot.
std::optional<ImportedPuzzle> import_drawn_lot(GridDrawing drawing, const ReadOptions& options,
                                               std::vector<TextLine>& start_rows,
                                               Edge stated_exit) {
  const bool is_lot_required = options.kind || options.target || drawing.exit;
  remove_lot_frame(drawing);
  CellGrid grid = read_drawing_cells(drawing.rows);
  const LotExit exit = drawing.exit.value_or(get_default_exit(grid.row_count));
  ImportedPuzzle imported;
  translate_fogleman_symbols(grid, exit, options, imported.warnings);
  const bool has_only_vehicles = std::ranges::all_of(
      collect_labeled_cells(grid, kDrawingSymbols),
      [&](const auto& piece) { return is_vehicle(piece.second, grid.column_count); });
  if (!is_lot_required && !has_only_vehicles) return std::nullopt;
  CellGrid written = grid;
  written.cells.clear();
  for (const RowCells& row : split_drawing_cells(drawing.rows))
    written.cells.insert(written.cells.end(), row.begin(), row.end());
  check_no_vehicle_zero(written);
  if (!is_lot_required && !drawing.exit && grid.row_count != grid.column_count) {
    throw PuzzleError({.message = "the grid can be a parking or a sliding puzzle; pass --kind "
                                  "sliding, or --kind parking with --target LABEL",
                       .option = "kind",
                       .candidates = {"parking", "sliding"}});
  }
  start_rows = drawing.rows;
  imported.definition = {.kind = PuzzleKind::kParking, .start = format_grid_text(grid)};
  const std::string target = choose_drawn_target(grid, drawing, options);
  if (options.format == PuzzleFormat::kAuto) {
    check_open_exit(grid, drawing.exit ? exit.edge : stated_exit, target);
    check_no_partial_frame(grid);
  }
  imported.definition.target = target;
  if (exit.edge != Edge::kRight) imported.definition.exit = exit.edge;
  if (drawing.exit) imported.drawn_exit = exit.edge;
  if (drawing.has_wall_frame) {
    imported.warnings.push_back(
        {.key = "start",
         .message =
             "the outer walls are a frame, so they and any gap in them are not cells of the lot"});
  }
  return imported;
}

// A label that recurs more often means several pieces, or several boards, than one rigid piece.
void check_connected_pieces(const CellGrid& grid) {
  for (const auto& [label, cells] : collect_labeled_cells(grid, kDrawingSymbols)) {
    if (is_shape_connected(compute_shape(cells, grid.column_count))) continue;
    throw make_literal_grid_error(locate_diagnostic(
        grid, cells.back(),
        fmt::format(
            "the separate cells of {} can be several pieces or one; give each piece its own label",
            label)));
  }
}

ImportedPuzzle import_drawn_tray(const CellGrid& grid, const ReadOptions& options) {
  ImportedPuzzle imported{.definition = {.start = format_grid_text(grid)}};
  if (const std::optional<CellGrid> ordered = make_ordered_tiles(grid)) {
    imported.definition.metric = Metric::kStep;
    imported.definition.goals.push_back(format_grid_text(*ordered));
    imported.warnings.push_back(
        {.key = "goal",
         .message = "the goal is the tiles in ascending order, with the empty cell last; for "
                    "another, use the TOML keys start and goal"});
    return imported;
  }
  if (options.kind) return imported;
  if (options.format == PuzzleFormat::kAuto) check_connected_pieces(grid);
  for (const auto& [label, cells] : collect_labeled_cells(grid, kDrawingSymbols)) {
    if (is_vehicle(cells, grid.column_count)) continue;
    imported.warnings.push_back(locate_diagnostic(
        grid, cells[0],
        fmt::format("piece {} is not a vehicle, so the grid is a sliding puzzle without a goal; to "
                    "set one, use the TOML keys start and goal",
                    label)));
    break;
  }
  return imported;
}

// An outer row of only "-" or "_" is more likely a rule or an underline than cells, if the other
// rows write their empty cells differently.
void check_no_rule_row(const GridDrawing& drawing) {
  const auto is_rule = [](const TextLine& row) {
    return row.text.find_first_not_of("-_ \t") == std::string_view::npos;
  };
  const auto has_cell_in = [&](std::string_view symbols) {
    return std::ranges::any_of(drawing.rows, [&](const TextLine& row) {
      return !is_rule(row) && row.text.find_first_of(symbols) != std::string_view::npos;
    });
  };
  if (!has_cell_in(".o0-_")) return;
  for (const TextLine& row : {drawing.rows.front(), drawing.rows.back()}) {
    std::string symbols(row.text);
    std::erase_if(symbols, [](char byte) { return byte == ' ' || byte == '\t'; });
    if (!is_rule(row) || has_cell_in(symbols)) continue;
    throw add_text_position(
        make_literal_grid_error(
            {.message = "the line can be a rule or a row of cells; delete it if it is a rule"}),
        {.line = row.number});
  }
}

void check_no_hyphen_separators(const GridDrawing& drawing) {
  if (!can_have_hyphen_separators(drawing.rows)) return;
  throw add_text_position(
      make_literal_grid_error({.message = "each \"-\" can be a cell or separate two cells; write "
                                          "a space for a separator"}),
      {.line = drawing.rows.front().number});
}

std::ptrdiff_t count_tabs(const char* begin, const char* end) {
  return std::count(begin, end, '\t');
}

// Returns the position of each cell of `drawing` in a spreadsheet, where each tab ends a cell and a
// line of tabs is a row. Returns no position unless tabs separate all cells.
std::vector<CellOffset> list_spreadsheet_positions(LineBlock lines, const GridDrawing& drawing,
                                                   int column_count) {
  std::vector<CellOffset> positions;
  const char* previous_line_end = nullptr;
  for (const TextLine& row : drawing.rows) {
    const std::vector<std::string_view> cells = split_fields(row.text);
    if (cells.size() < 2 || std::cmp_not_equal(cells.size(), column_count)) return {};
    const std::string_view line =
        lines.size() == 1 ? row.text
                          : std::ranges::find(lines, row.number, &TextLine::number)->text;
    CellOffset position{.row = positions.empty() ? 0 : positions.back().row + 1, .column = -1};
    if (previous_line_end != nullptr && lines.size() > 1) {
      const std::string_view gap(previous_line_end, line.begin());
      for (const std::string_view blank :
           split_fields(gap.substr(gap.find_first_of("\r\n")), "\r\n"))
        position.row += count_tabs(blank.begin(), blank.end()) + 1 >= std::ssize(cells) ? 1 : 0;
    }
    previous_line_end = line.end();
    for (const std::string_view cell : cells) {
      const auto column = static_cast<int>(count_tabs(line.begin(), cell.begin()));
      if (std::exchange(position.column, column) == column) return {};
      positions.push_back(position);
    }
  }
  return positions;
}

// True if the cells of `grid` cannot be at `positions`, because that splits a piece, or because the
// tabs compensate for a longer label that fills a tab stop.
bool is_tab_alignment(const CellGrid& grid, std::span<const CellOffset> positions) {
  constexpr std::size_t kMinTabWidth = 4;
  std::size_t max_label_size = 0;
  for (const auto& [label, cells] : collect_labeled_cells(grid, kDrawingSymbols)) {
    max_label_size = std::max(max_label_size, label.size());
    if (label == "o" || label == "x") continue;
    std::vector<CellOffset> shape;
    for (const CellIndex cell : cells) shape.push_back(positions[cell]);
    if (!is_shape_connected(shape) && is_shape_connected(compute_shape(cells, grid.column_count)))
      return true;
  }
  for (std::size_t cell = 1; cell < positions.size(); ++cell) {
    if (cell % grid.column_count != 0 && grid.cells[cell - 1].size() == max_label_size &&
        positions[cell].column > positions[cell - 1].column + 1) {
      return false;
    }
  }
  for (int row = 1; max_label_size >= kMinTabWidth && row < grid.row_count; ++row) {
    if (positions[(row * grid.column_count) - 1].column != positions.back().column) return true;
  }
  return false;
}

// Returns the number of blank cells between the row at `index` and the frame or marker after it.
std::ptrdiff_t count_final_blank_cells(LineBlock lines, const GridDrawing& drawing, int index) {
  if (lines.size() == 1) return 0;
  const TextLine& row = drawing.rows[index];
  const std::string_view rest(row.text.end(),
                              std::ranges::find(lines, row.number, &TextLine::number)->text.end());
  return rest.empty() ? 0 : count_tabs(rest.begin(), trim_whitespace(rest).begin()) - 1;
}

// True if a blank cell is between the row at `index` and the frame or marker before it.
bool has_initial_blank_cell(LineBlock lines, const GridDrawing& drawing, int index) {
  if (lines.size() == 1) return false;
  const TextLine& row = drawing.rows[index];
  const std::string_view line = std::ranges::find(lines, row.number, &TextLine::number)->text;
  return count_tabs(trim_whitespace(line).begin(), trim_whitespace(row.text).begin()) > 1;
}

// `grid` has the tokens of `drawing`, which omit the blank cells of a spreadsheet.
void check_no_blank_cell(LineBlock lines, const GridDrawing& drawing, const CellGrid& grid) {
  std::vector<CellOffset> positions = list_spreadsheet_positions(lines, drawing, grid.column_count);
  if (positions.empty()) return;
  const auto get_row = [&](int row) {
    return std::span(positions).subspan(static_cast<std::size_t>(row) * grid.column_count,
                                        grid.column_count);
  };
  const auto is_exit_row = [&](int row, Edge edge) {
    return drawing.exit && drawing.exit->edge == edge && drawing.exit->lane == row;
  };
  int first_column = std::numeric_limits<int>::max();
  for (int row = 0; row < grid.row_count; ++row) {
    if (!is_exit_row(row, Edge::kLeft))
      first_column = std::min(first_column, get_row(row)[0].column);
  }
  std::optional<int> line_number;
  for (int row = 0; row < grid.row_count; ++row) {
    const std::span<CellOffset> cells = get_row(row);
    // An exit marker can be at any distance from its row, and a left one can shift that row.
    const int shift = is_exit_row(row, Edge::kLeft) ? cells[0].column : first_column;
    for (CellOffset& cell : cells) cell.column -= shift;
    const std::ptrdiff_t final_count = count_final_blank_cells(lines, drawing, row);
    const bool has_final_blank =
        final_count > 0 &&
        (!is_exit_row(row, Edge::kRight) || grid.column_count + final_count == grid.row_count);
    if (line_number) continue;
    if (cells[0].row > row) {
      line_number = drawing.rows[row].number - 1;
    } else if (cells.back().column >= grid.column_count || has_final_blank ||
               (!is_exit_row(row, Edge::kLeft) && has_initial_blank_cell(lines, drawing, row))) {
      line_number = drawing.rows[row].number;
    }
  }
  if (!line_number || is_tab_alignment(grid, positions)) return;
  throw add_text_position(
      make_literal_grid_error({.message = "an extra tab can be a blank cell or alignment; write "
                                          "each empty cell as \".\""}),
      {.line = *line_number});
}

// Returns the columns of `grid` from `begin` to before `end`, as a drawing of them would be read.
CellGrid select_columns(const CellGrid& grid, int begin, int end) {
  CellGrid part{.key = grid.key, .row_count = grid.row_count, .column_count = end - begin};
  for (int cell = 0; cell < std::ssize(grid.cells); ++cell) {
    const int column = cell % grid.column_count;
    if (column >= begin && column < end) part.cells.push_back(grid.cells[cell]);
  }
  return read_drawing_cells(split_lines(format_grid_text(part)));
}

// True if `column` counts up or down, in digits or in letters of a case that no other column has.
bool has_row_labels(const CellGrid& grid, int column) {
  const auto classify_label = [](const std::string& cell) {
    return is_piece_label(cell) ? 1 + (cell[0] >= 'A' ? 1 : 0) + (cell[0] >= 'a' ? 1 : 0) : 0;
  };
  const auto get_value = [&](int row) {
    const std::string& cell = grid.cells[(row * grid.column_count) + column];
    return parse_integer(cell).value_or(cell.size() == 1 ? cell[0] : 0);
  };
  const std::int64_t step = get_value(1) - get_value(0);
  for (int row = 1; row < grid.row_count; ++row) {
    if (std::abs(step) != 1 || get_value(row) - get_value(row - 1) != step) return false;
  }
  return grid.row_count > 2 && std::ranges::count_if(grid.cells, [&](const std::string& cell) {
                                 return cell != "o" && cell != "x" &&
                                        classify_label(cell) == classify_label(grid.cells[column]);
                               }) == grid.row_count;
}

// If each row has a label before it or a comment after it, those are valid cells too.
void check_no_text_column(const CellGrid& grid) {
  if (grid.row_count < 2 || grid.column_count < 3 || make_ordered_tiles(grid)) return;
  const auto is_each_cell = [&](int column, const auto& predicate) {
    return std::ranges::all_of(std::views::iota(0, grid.row_count), [&](int row) {
      return predicate(grid.cells[(row * grid.column_count) + column]);
    });
  };
  const auto is_wall = [](const std::string& cell) { return cell == "#"; };
  const auto is_number = [](const std::string& cell) { return parse_integer(cell).has_value(); };
  const auto is_word = [](const std::string& cell) { return cell.size() > 2; };
  const auto is_whole_board = [&](int begin, int end) {
    const CellGrid part = select_columns(grid, begin, end);
    return make_ordered_tiles(part) || (can_be_lot(part) && part.row_count == part.column_count);
  };
  const int last = grid.column_count - 1;
  const auto can_be_text = [&](int column) {
    if ((column == 0 || column == last) && has_row_labels(grid, column)) return true;
    if (column == 0) return is_each_cell(0, is_number) && is_whole_board(1, last + 1);
    if (column == 1) return false;
    return is_each_cell(column, is_wall)
               ? column < last && is_each_cell(column + 1, is_piece_label)
               : is_each_cell(column, is_word) && is_whole_board(0, column);
  };
  for (int column = 0; column <= last; ++column) {
    if (!can_be_text(column)) continue;
    throw make_literal_grid_error(locate_diagnostic(
        grid, column, "the column can have cells, row numbers or comments; delete the latter"));
  }
}

// True if each row of `grid` has the tiles of a whole square puzzle, after an optional number.
bool has_board_per_row(const CellGrid& grid) {
  const auto side = static_cast<int>(std::sqrt(grid.column_count));
  const int tile_count = side * side;
  if (side < 3 || grid.column_count > tile_count + 1) return false;
  return std::ranges::all_of(std::views::iota(1, grid.row_count + 1), [&](int row) {
    const auto end = grid.cells.begin() + (std::ptrdiff_t{row} * grid.column_count);
    return make_ordered_tiles(
               {.row_count = side, .column_count = side, .cells = {end - tile_count, end}})
        .has_value();
  });
}

// Rejects a grid that is valid only if a symbol or the layout is taken for something it is not.
void check_plausible_grid(const CellGrid& grid, const ReadOptions& options) {
  if (collect_labeled_cells(grid, kDrawingSymbols).empty()) {
    throw PuzzleError("start", "the grid has no piece");
  }
  if (options.format != PuzzleFormat::kAuto || options.kind) return;
  constexpr int kMinFlattenedCellCount = 9;
  if (grid.row_count == 1 && grid.column_count >= kMinFlattenedCellCount) {
    throw make_literal_grid_error(
        {.key = "start",
         .message = "the line can be one row or a whole board; write one row per line"});
  }
  if (has_board_per_row(grid)) {
    throw make_literal_grid_error(
        {.key = "start",
         .message =
             "each line can be a whole board; write only its tiles, with \"/\" between its rows"});
  }
  if (!has_cell(grid, ".")) {
    throw make_literal_grid_error(
        {.key = "start", .message = "no cell is empty; write an empty cell as \".\""});
  }
}

bool is_valid_definition(const PuzzleDefinition& definition) {
  try {
    resolve_puzzle(definition);
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

// True if `value` is valid for the native key `key`, and `definition` has another value. If
// `next_word` continues the phrase, a target or an exit must also give a valid puzzle. Stores such
// a value in `definition`.
bool contradicts_definition(const std::string& key, const std::string& value,
                            const std::string& next_word, const CellGrid& grid,
                            PuzzleDefinition& definition, const ReadOptions& options) {
  const std::string name = boost::to_lower_copy(value);
  try {
    if (key == "kind") return !options.kind && parse_kind(name) != definition.kind;
    if (key == "metric" && !options.metric) {
      const Metric metric = parse_metric(name);
      return metric != resolve_puzzle(definition).puzzle.metric;
    }
    if (definition.kind != PuzzleKind::kParking)
      return key == "goal" && !definition.goals.empty() && next_word != "moves";
    if (key == "exit") {
      const Edge edge = definition.exit.value_or(Edge::kRight);
      definition.exit = parse_edge(name);
      return definition.exit != edge && (next_word.empty() || is_valid_definition(definition) ||
                                         parse_edge(boost::to_lower_copy(next_word)) != edge);
    }
  } catch (const PuzzleError&) {
    return false;
  }
  if (key != "target" || options.target || !has_cell(grid, value) || definition.target == value)
    return false;
  definition.target = value;
  return next_word.empty() || is_valid_definition(definition);
}

// The pieces of a start and of its goal can touch across the blank line, so that `lines`, which end
// with `second`, also form one grid. A square lot whose vehicles that line cuts is not ambiguous.
void check_no_touching_goal(LineBlock lines, LineBlock second, const ReadOptions& options) {
  const CellGrid goal = read_block_cells(second, options);
  if (collect_labeled_cells(goal, ".#-_<>^ox0").empty()) return;
  const CellGrid grid = read_block_cells(lines, options);
  if (options.kind != PuzzleKind::kSliding && grid.row_count == grid.column_count &&
      can_be_lot(grid) && !can_be_lot(goal)) {
    return;
  }
  throw add_text_position(
      make_literal_grid_error(
          {.message = "the rows from here can be a goal or the rest of one grid; for a goal use "
                      "the TOML keys start and goal, for one grid delete the blank line"}),
      {.line = second.front().number});
}

// A drawing without its frame of walls, if it has one.
struct UnframedBoard {
  GridDrawing drawing;
  CellGrid grid;
  std::size_t piece_count = 0;
};

std::optional<UnframedBoard> try_read_board(LineBlock lines, const ReadOptions& options) {
  try {
    GridDrawing drawing = find_grid_bounds(lines, options).drawing;
    remove_lot_frame(drawing);
    CellGrid grid = read_drawing_cells(drawing.rows);
    auto pieces = collect_labeled_cells(grid, kDrawingSymbols);
    for (const char* symbol : {"o", "x"}) pieces.erase(symbol);
    return UnframedBoard{std::move(drawing), std::move(grid), pieces.size()};
  } catch (const PuzzleError&) {
    return std::nullopt;
  }
}

// True if `board` can be a puzzle of a pack, which must be a lot if `is_lot`.
bool is_complete_board(const UnframedBoard& board, bool is_lot) {
  const CellGrid& grid = board.grid;
  if (grid.row_count < 2 || board.piece_count == 0 || !(has_cell(grid, ".") || has_cell(grid, "o")))
    return false;
  if (!is_lot) return true;
  const auto has_horizontal_vehicle = [&](int row) {
    return !list_lane_vehicles(grid, {.edge = Edge::kRight, .lane = row}).empty();
  };
  return can_be_lot(grid) &&
         (board.drawing.exit || grid.row_count == grid.column_count ||
          std::ranges::any_of(std::views::iota(0, grid.row_count), has_horizontal_vehicle));
}

// The grids of a pack also form one grid, `lines`, if they have no common label, or if the pieces
// with a common label touch across the blank line.
void check_no_merged_pack(LineBlock lines, std::span<const LineBlock> blocks,
                          const ReadOptions& options) {
  const std::optional<UnframedBoard> merged = try_read_board(lines, options);
  if (!merged) return;
  const bool is_lot = options.kind != PuzzleKind::kSliding && can_be_lot(merged->grid);
  if (is_lot && merged->grid.row_count == merged->grid.column_count) return;
  std::vector<UnframedBoard> boards;
  std::size_t piece_count = 0;
  for (const LineBlock block : blocks) {
    std::optional<UnframedBoard> board = try_read_board(block, options);
    if (!board) continue;
    piece_count += board->piece_count;
    if (is_complete_board(*board, is_lot)) boards.push_back(std::move(*board));
  }
  if (boards.size() < 2) return;
  const bool has_common_frame =
      merged->drawing.has_wall_frame
          ? !boards[0].drawing.has_wall_frame
          : merged->drawing.rows.back().number != lines.back().number &&
                split_characters(trim_whitespace(lines.back().text)).size() > 1;
  const bool has_cut_piece = piece_count > merged->piece_count;
  if (has_common_frame || (has_cut_piece && boards[0].grid.row_count != boards[1].grid.row_count))
    return;
  throw add_text_position(
      make_literal_grid_error(
          {.message = "the rows from here can be another puzzle or the rest of one grid; for "
                      "several puzzles use a file for each, for one grid delete the blank line"}),
      {.line = blocks[1].front().number});
}

// True if `key` and the next word, `value`, can be a setting: unless a clause ends between them, as
// in "Free the target. B moves first", or `key` ends an idiom. Both are views of `title`.
bool can_be_key_and_value(std::string_view title, std::string_view key, std::string_view value) {
  const std::string_view separator(key.end(), value.begin());
  if (separator.find_first_of(":=") != std::string_view::npos) return true;
  if (separator.find_first_of(".,;") != std::string_view::npos) return false;
  const std::string prefix = fmt::format(" {}", std::string_view(title.begin(), key.end()));
  return std::ranges::none_of(std::array{" no exit", " last exit", " of a kind"},
                              [&](const char* idiom) { return boost::iends_with(prefix, idiom); });
}

// A title or a note such as "exit: left" can be meant as a key, which a bare grid does not have.
void check_no_key_in_text(const TextLine& line, const CellGrid& grid,
                          const PuzzleDefinition& definition, const ReadOptions& options) {
  const std::string_view title = line.text;
  const std::vector<std::string_view> words =
      split_fields(title.substr(0, kMaxNameBytes), " \t#:=,;.()[]\"'");
  // A vertical target is valid only together with its exit.
  PuzzleDefinition with_all_keys = definition;
  for (std::size_t index = 1; index < words.size(); ++index) {
    const std::string key = boost::to_lower_copy(std::string(words[index - 1]));
    if (words.size() > 2 && !can_be_key_and_value(title, words[index - 1], words[index])) continue;
    const bool has_next_word =
        index + 1 < words.size() &&
        trim_whitespace({words[index].end(), words[index + 1].begin()}).empty() &&
        !boost::iequals(words[index + 1], "exit") && !boost::iequals(words[index + 1], "target");
    const std::string next_word(has_next_word ? words[index + 1] : std::string_view());
    const std::string value(words[index]);
    PuzzleDefinition with_one_key = definition;
    if (!contradicts_definition(key, value, next_word, grid, with_one_key, options) &&
        !contradicts_definition(key, value, next_word, grid, with_all_keys, options)) {
      continue;
    }
    throw add_text_position(
        make_literal_grid_error(
            {.message = fmt::format("the line can be a title or note, or set the {0}; to set it, "
                                    "use the TOML keys start and {0}",
                                    key)}),
        {.line = line.number});
  }
}

// True if `block` is only text above or below the grid of the adjacent `other_block`.
bool is_text_of_grid(LineBlock block, LineBlock other_block, const ReadOptions& options) {
  const LineBlock lines(std::min(block.begin(), other_block.begin()),
                        std::max(block.end(), other_block.end()));
  if (lines.size() > std::size_t{2} * kMaxBoardSide || std::ranges::any_of(block, is_joined_board))
    return false;
  if (block.size() == 1 && !has_joined_rows(block[0].text) && other_block.size() > 1) {
    // A line that can also be a row is no puzzle either; its grid gets the error.
    const OuterLine outer = analyze_outer_line(block[0], lines);
    if (outer.has_word || outer.has_only_labels) return true;
  }
  try {
    const std::vector<TextLine> text_lines = find_grid_bounds(lines, options).text_lines;
    return std::ranges::includes(text_lines, block, {}, &TextLine::number, &TextLine::number);
  } catch (const PuzzleError&) {
    return false;
  }
}

// Joins each block of only text to the next block, or the last one to the previous block.
std::vector<LineBlock> join_text_blocks(std::span<const LineBlock> blocks,
                                        const ReadOptions& options) {
  std::vector<LineBlock> grids;
  for (const LineBlock block : blocks | std::views::reverse) {
    const bool is_note = grids.size() == 1 && is_text_of_grid(grids.back(), block, options);
    if (is_note || (!grids.empty() && is_text_of_grid(block, grids.back(), options))) {
      grids.back() = {block.begin(), grids.back().end()};
    } else {
      grids.push_back(block);
    }
  }
  std::ranges::reverse(grids);
  return grids;
}

}  // namespace

bool has_joined_rows(std::string_view line) { return std::ranges::count(line, '/') > 1; }

std::vector<LineBlock> split_grids(LineBlock lines, const ReadOptions& options) {
  const bool has_grid_per_line = std::ranges::all_of(lines, has_joined_rows, &TextLine::text);
  std::vector<LineBlock> blocks;
  std::size_t begin = 0;
  for (std::size_t end = 1; end <= lines.size(); ++end) {
    if (!has_grid_per_line && end < lines.size() && lines[end].number == lines[end - 1].number + 1)
      continue;
    blocks.push_back(lines.subspan(begin, end - begin));
    begin = end;
  }
  if (has_grid_per_line) return blocks;
  const bool is_double_spaced = blocks.size() == lines.size();
  if (is_double_spaced) return {lines};
  blocks = join_text_blocks(blocks, options);
  const bool can_have_goal = options.format == PuzzleFormat::kAuto && blocks.size() == 2 &&
                             can_be_start_and_goal(blocks[0], blocks[1], options);
  if (std::ranges::none_of(lines, is_joined_board) && is_single_grid(lines, options)) {
    if (can_have_goal) check_no_touching_goal(lines, blocks[1], options);
    if (options.format == PuzzleFormat::kAuto && blocks.size() > 1)
      check_no_merged_pack(lines, blocks, options);
    return {lines};
  }
  if (can_have_goal) {
    throw PuzzleError(
        {.message = "the second grid can be a goal or another puzzle; for a goal use the TOML keys "
                    "start and goal, for two puzzles pass --format grid",
         .position = TextPosition{.line = blocks[1].front().number},
         .option = "format",
         .candidates = {"grid"}});
  }
  return blocks;
}

ImportedPuzzle import_grid(LineBlock lines, const ReadOptions& options,
                           std::vector<TextLine>& start_rows, Edge stated_exit) {
  const BoundedGrid bounded = find_grid_bounds(lines, options);
  const GridDrawing& drawing = bounded.drawing;
  start_rows = drawing.rows;
  if (bounded.ambiguity && bounded.ambiguity->option.empty()) throw PuzzleError(*bounded.ambiguity);
  const CellGrid grid = read_drawing_cells(drawing.rows);
  // --format grid cannot remedy an invalid cell.
  check_cell_symbols(grid, kDrawingSymbols);
  check_no_row_in_text(bounded, options);
  if (options.format == PuzzleFormat::kAuto) {
    check_no_blank_cell(bounded.drawing_lines, drawing, grid);
    check_no_hyphen_separators(drawing);
  }
  check_plausible_grid(grid, options);
  if (options.format == PuzzleFormat::kAuto) check_no_text_column(grid);
  if (bounded.ambiguity) throw PuzzleError(*bounded.ambiguity);
  if (options.format == PuzzleFormat::kAuto) check_no_rule_row(drawing);
  std::optional<ImportedPuzzle> imported;
  if (options.kind != PuzzleKind::kSliding)
    imported = import_drawn_lot(drawing, options, start_rows, stated_exit);
  if (!imported) imported = import_drawn_tray(grid, options);
  if (options.format == PuzzleFormat::kAuto) {
    for (const TextLine& line : bounded.text_lines)
      check_no_key_in_text(line, grid, imported->definition, options);
  }
  imported->definition.name = bounded.title;
  return std::move(*imported);
}

}  // namespace neroli
