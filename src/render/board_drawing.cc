#include "render/board_drawing.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace neroli {
namespace {

constexpr double kFrameWidth = 5;
constexpr double kPieceRadius = 13;  // From a cell's center to the path that a wide stroke rounds.
constexpr double kThinWallWidth = 7;
constexpr Color kGroupColor = 0x1747c9;
constexpr Color kWallColor = 0x4b463e;
constexpr Color kFloorColor = 0xfaf8f3;
constexpr Color kGridColor = 0xe2dccd;
constexpr Color kGateColor = 0xd5cdb8;
constexpr Color kGoalColor = 0xd6400a;

// Both are indexed by Edge.
constexpr std::string_view kEdgeLetters = "RLUD";
constexpr std::array<CellOffset, 4> kEdgeSteps = {{{0, 1}, {0, -1}, {-1, 0}, {1, 0}}};

CellOffset get_letter_step(char letter) { return kEdgeSteps.at(kEdgeLetters.find(letter)); }

// Returns `point` moved `forward` times `step`, and `sideways` at a right angle to it.
Point shift_point(Point point, CellOffset step, double forward, double sideways = 0) {
  return {point.x + forward * step.column - sideways * step.row,
          point.y + forward * step.row + sideways * step.column};
}

// Returns the box that extends `radius` beyond its top left and bottom right points.
Polyline trace_span(Point first, Point last, double radius) {
  return trace_box({first.x - radius, first.y - radius, last.x - first.x + 2 * radius,
                    last.y - first.y + 2 * radius});
}

Polyline trace_arrowhead(Point tip, CellOffset step, double length) {
  return {tip, shift_point(tip, step, -length, 0.8 * length),
          shift_point(tip, step, -length, -0.8 * length)};
}

Polyline trace_cell_edge(Point center, CellOffset step) {
  return {shift_point(center, step, kCellSize / 2, -kCellSize / 2),
          shift_point(center, step, kCellSize / 2, kCellSize / 2)};
}

// Returns the outer edges of `shape`, which is ascending.
std::vector<Polyline> trace_outline(const std::vector<CellOffset>& shape, Point anchor_center) {
  std::vector<Polyline> edges;
  for (const CellOffset cell : shape) {
    for (const CellOffset step : kEdgeSteps) {
      const CellOffset neighbor{cell.row + step.row, cell.column + step.column};
      if (std::ranges::binary_search(shape, neighbor)) continue;
      edges.push_back(trace_cell_edge(shift_point(anchor_center, cell, kCellSize), step));
    }
  }
  return edges;
}

// Returns boxes that cover `shape`: one for each 1x1, 1x2, 2x1 and 2x2 block.
std::vector<Polyline> trace_blocks(const std::vector<CellOffset>& shape, Point anchor_center) {
  const auto contains_cell = [&](int row, int column) {
    return std::ranges::binary_search(shape, CellOffset{row, column});
  };
  std::vector<Polyline> boxes;
  for (const CellOffset first : shape) {
    for (const int row : {first.row, first.row + 1}) {
      for (const int column : {first.column, first.column + 1}) {
        if (contains_cell(first.row, column) && contains_cell(row, first.column) &&
            contains_cell(row, column)) {
          boxes.push_back(trace_span(shift_point(anchor_center, first, kCellSize),
                                     shift_point(anchor_center, {row, column}, kCellSize),
                                     kPieceRadius));
        }
      }
    }
  }
  return boxes;
}

// Returns arrowheads for a class that is restricted to an axis that its shape does not imply.
std::vector<Polyline> trace_axis_marks(PuzzleKind kind, const PieceClass& piece_class,
                                       Point center) {
  const bool is_implied = kind == PuzzleKind::kParking && piece_class.shape.size() > 1;
  if (is_implied || piece_class.moves_horizontally == piece_class.moves_vertically) return {};
  std::vector<Polyline> marks;
  for (const char letter : std::string_view(piece_class.moves_horizontally ? "LR" : "UD")) {
    const CellOffset step = get_letter_step(letter);
    marks.push_back(trace_arrowhead(shift_point(center, step, 16), step, 4));
  }
  return marks;
}

// Returns the mean center of the cells of `shape` that are foremost in the direction `step`.
Point find_front_center(const std::vector<CellOffset>& shape, Point anchor_center,
                        CellOffset step) {
  const auto project_cell = [&](CellOffset cell) {
    return cell.row * step.row + cell.column * step.column;
  };
  const int front = project_cell(std::ranges::max(shape, {}, project_cell));
  CellOffset sum;
  int cell_count = 0;
  for (const CellOffset cell : shape) {
    if (project_cell(cell) != front) continue;
    sum = {sum.row + cell.row, sum.column + cell.column};
    ++cell_count;
  }
  return shift_point(anchor_center, sum, kCellSize / cell_count);
}

// Returns the labels of `pieces` as about a square of text. Beyond 12, the rest is "...".
std::vector<std::string> wrap_labels(std::span<const Piece> pieces) {
  constexpr std::size_t kMaxLabelCount = 12;
  const std::size_t label_count = std::min(pieces.size(), kMaxLabelCount);
  const std::size_t line_count = label_count > 6 ? 3 : 1 + (label_count > 2 ? 1 : 0);
  std::vector<std::string> lines(line_count);
  for (std::size_t index = 0; index < label_count; ++index) {
    std::string& line = lines[index * line_count / label_count];
    const bool is_elided = index + 1 == label_count && pieces.size() > label_count;
    line += (line.empty() ? "" : "/") + (is_elided ? "..." : pieces[index].label);
  }
  return lines;
}

}  // namespace

BoardDrawing::BoardDrawing(Canvas& canvas, const Puzzle& puzzle, PieceColors piece_colors)
    : canvas_(canvas),
      puzzle_(puzzle),
      pieces_(list_pieces(puzzle)),
      class_colors_(choose_class_colors(puzzle)),
      piece_colors_(std::move(piece_colors)),
      exits_(find_board_exits(puzzle)) {}

void BoardDrawing::draw_position(const PieceAnchors& anchors) const {
  draw_terrain();
  for (std::size_t index = 0; index < pieces_.size(); ++index) {
    draw_piece(pieces_[index].class_index, {pieces_[index].piece, 1}, anchors[index]);
  }
  draw_thin_walls();
}

void BoardDrawing::draw_target_destination() const {
  if (!exits_.empty() || !has_single_placement_goal(puzzle_)) return;
  const GoalPlacement& placement = puzzle_.goals[0].placements[0];
  for (const CellIndex anchor : placement.anchors) {
    draw_destination(puzzle_.classes[placement.class_index], anchor);
  }
}

void BoardDrawing::draw_move_arrow(const PieceAnchors& anchors, const Move& move) const {
  constexpr double kHeadLength = 14;
  constexpr double kLabelClearance = 13;
  std::vector<CellOffset> moved_cells;  // From the board's first cell.
  for (std::size_t index = 0; index < pieces_.size(); ++index) {
    const std::string& label = pieces_[index].piece->label;
    if (label != move.piece && std::ranges::find(move.with, label) == move.with.end()) continue;
    for (const CellIndex cell :
         get_covered_cells(puzzle_, *pieces_[index].piece_class, anchors[index])) {
      moved_cells.push_back({cell / puzzle_.column_count, cell % puzzle_.column_count});
    }
  }
  std::ranges::sort(moved_cells);
  if (!move.with.empty()) {
    canvas_.draw_path(trace_outline(moved_cells, get_cell_center(0)),
                      {.stroke = kGroupColor, .stroke_width = 5});
  }
  CellOffset step = get_letter_step(move.path.front());
  Point point = find_front_center(moved_cells, get_cell_center(0), step);
  Polyline shaft = {shift_point(point, step, kLabelClearance)};
  for (const char letter : move.path) {
    step = get_letter_step(letter);
    point = shift_point(point, step, kCellSize);
    shaft.push_back(point);
  }
  canvas_.draw_path({shaft}, {.stroke = kTextColor, .stroke_width = 6});
  canvas_.draw_path({trace_arrowhead(shift_point(point, step, kHeadLength - 2), step, kHeadLength)},
                    {.fill = kTextColor});
}

void BoardDrawing::draw_goal(const Goal& goal) const {
  draw_terrain();
  for (const auto& [class_index, anchors] : goal.placements) {
    if (anchors.empty()) continue;
    const PieceClass& piece_class = puzzle_.classes[class_index];
    // A goal accepts any piece of the class, and a particular one may be unable to reach its cell.
    draw_piece(class_index, piece_class.pieces, anchors.front());
    for (const CellIndex anchor : std::span(anchors).subspan(1)) {
      draw_destination(piece_class, anchor);
    }
  }
  draw_crosses(goal.empty_cells);
  draw_thin_walls();
}

void BoardDrawing::draw_allowed_cells(std::size_t class_index) const {
  draw_terrain();
  const PieceClass& piece_class = puzzle_.classes[class_index];
  std::vector<Polyline> squares;
  std::vector<CellIndex> closed_cells;
  for (std::size_t index = 0; index < puzzle_.terrain.size(); ++index) {
    const auto cell = static_cast<CellIndex>(index);
    if (piece_class.is_cell_allowed[cell]) {
      squares.push_back(
          trace_span(get_cell_center(cell), get_cell_center(cell), kCellSize / 2 - 3));
    } else if (puzzle_.terrain[cell] != Terrain::kWall) {
      closed_cells.push_back(cell);
    }
  }
  canvas_.draw_path(squares, {.fill = get_piece_color(class_index, piece_class.pieces[0].label)});
  draw_crosses(closed_cells);
  draw_thin_walls();
}

void BoardDrawing::draw_stops(std::size_t class_index) const {
  draw_terrain();
  const PieceClass& piece_class = puzzle_.classes[class_index];
  std::vector<Polyline> dots;
  for (std::size_t cell = 0; cell < piece_class.is_stop.size(); ++cell) {
    const Point center = get_cell_center(static_cast<CellIndex>(cell));
    if (piece_class.is_stop[cell]) dots.push_back(trace_span(center, center, 1));
  }
  canvas_.draw_path(dots, {.fill = kTextColor, .stroke = kTextColor, .stroke_width = 20});
  const Color color = get_piece_color(class_index, piece_class.pieces[0].label);
  canvas_.draw_path(dots, {.fill = color, .stroke = color, .stroke_width = 16});
  draw_thin_walls();
}

Color BoardDrawing::get_piece_color(std::size_t class_index, const std::string& label) const {
  const auto entry = piece_colors_.find(label);
  return entry == piece_colors_.end() ? class_colors_[class_index] : entry->second;
}

void BoardDrawing::draw_crosses(const std::vector<CellIndex>& cells) const {
  std::vector<Polyline> crosses;
  for (const CellIndex cell : cells) {
    for (const CellOffset diagonal : {CellOffset{1, 1}, CellOffset{1, -1}}) {
      const Point center = get_cell_center(cell);
      crosses.push_back({shift_point(center, diagonal, -7), shift_point(center, diagonal, 7)});
    }
  }
  canvas_.draw_path(crosses, {.stroke = kMutedTextColor, .stroke_width = 2});
}

Point BoardDrawing::get_cell_center(CellIndex cell) const {
  return shift_point({kCellSize / 2, kCellSize / 2},
                     {cell / puzzle_.column_count, cell % puzzle_.column_count}, kCellSize);
}

void BoardDrawing::draw_terrain() const {
  const Point corner{puzzle_.column_count * kCellSize, puzzle_.row_count * kCellSize};
  canvas_.draw_path({trace_span({}, corner, kFrameWidth)}, {.fill = kWallColor});
  canvas_.draw_path({trace_span({}, corner, 0)}, {.fill = kFloorColor});
  std::vector<Polyline> lines;
  for (int row = 1; row < puzzle_.row_count; ++row) {
    lines.push_back({{0, row * kCellSize}, {corner.x, row * kCellSize}});
  }
  for (int column = 1; column < puzzle_.column_count; ++column) {
    lines.push_back({{column * kCellSize, 0}, {column * kCellSize, corner.y}});
  }
  canvas_.draw_path(lines, {.stroke = kGridColor});
  for (const auto& [terrain, color] :
       {std::pair(Terrain::kGate, kGateColor), std::pair(Terrain::kWall, kWallColor)}) {
    std::vector<Polyline> squares;
    for (std::size_t cell = 0; cell < puzzle_.terrain.size(); ++cell) {
      if (puzzle_.terrain[cell] != terrain) continue;
      const Point center = get_cell_center(static_cast<CellIndex>(cell));
      squares.push_back(trace_span(center, center, kCellSize / 2));
    }
    canvas_.draw_path(squares, {.fill = color, .stroke = color});
  }
  for (const BoardExit& exit : exits_) draw_exit(exit);
}

void BoardDrawing::draw_thin_walls() const {
  std::vector<Polyline> edges;
  for (std::size_t cell = 0; cell < puzzle_.thin_walls.size(); ++cell) {
    const Point center = get_cell_center(static_cast<CellIndex>(cell));
    if ((puzzle_.thin_walls[cell] & kRightThinWall) != 0)
      edges.push_back(trace_cell_edge(center, get_letter_step('R')));
    if ((puzzle_.thin_walls[cell] & kBottomThinWall) != 0)
      edges.push_back(trace_cell_edge(center, get_letter_step('D')));
  }
  canvas_.draw_path(edges, {.stroke = kWallColor, .stroke_width = kThinWallWidth});
}

void BoardDrawing::draw_exit(const BoardExit& exit) const {
  constexpr double kHalfWidth = kCellSize / 2 - 2;
  const CellOffset step = kEdgeSteps.at(static_cast<std::size_t>(exit.edge));
  const Point center = shift_point(get_cell_center(exit.cell), step, kCellSize / 2);
  const Polyline opening = {shift_point(center, step, -1, -kHalfWidth),
                            shift_point(center, step, kFrameWidth + 1, -kHalfWidth),
                            shift_point(center, step, kFrameWidth + 1, kHalfWidth),
                            shift_point(center, step, -1, kHalfWidth)};
  canvas_.draw_path({opening}, {.fill = kFloorColor});
  canvas_.draw_path(
      {trace_arrowhead(shift_point(center, step, kBoardMargin), step, kBoardMargin - 1)},
      {.fill = kGoalColor});
}

void BoardDrawing::draw_piece(std::size_t class_index, std::span<const Piece> pieces,
                              CellIndex anchor) const {
  const PieceClass& piece_class = puzzle_.classes[class_index];
  const ShapeExtent extent = measure_shape_extent(piece_class.shape);
  const bool is_rectangle = extent.uncovered_cell_count == 0;
  const CellOffset diagonal{extent.row_count - 1, extent.column_count - 1};
  const Point first = get_cell_center(anchor);
  const std::vector<Polyline> body =
      is_rectangle ? std::vector<Polyline>{trace_span(
                         first, shift_point(first, diagonal, kCellSize), kPieceRadius)}
                   : trace_blocks(piece_class.shape, first);
  // The outline is the same shape with a wider stroke, under the body.
  const Color color = get_piece_color(class_index, pieces[0].label);
  canvas_.draw_path(body, {.fill = color, .stroke = kMutedTextColor, .stroke_width = 10});
  canvas_.draw_path(body, {.fill = color, .stroke = color, .stroke_width = 8});

  canvas_.draw_path(trace_axis_marks(puzzle_.kind, piece_class, first), {.fill = kTextColor});
  const std::vector<std::string> lines = wrap_labels(pieces);
  const auto line_count = static_cast<double>(lines.size());
  const auto length = static_cast<double>(std::ranges::max(lines, {}, &std::string::size).size());
  const double size = std::min({20.0, (pieces.size() > 1 ? 48 : 36) / length, 28 / line_count});
  double baseline = first.y + (0.85 - line_count / 2) * size;
  for (const std::string& line : lines) {
    canvas_.draw_text({first.x, baseline}, line, {.size = size, .anchor = TextAnchor::kMiddle});
    baseline += size;
  }
}

void BoardDrawing::draw_destination(const PieceClass& piece_class, CellIndex anchor) const {
  canvas_.draw_path(trace_outline(piece_class.shape, get_cell_center(anchor)),
                    {.stroke = kGoalColor, .stroke_width = 3, .dash_length = 8});
}

}  // namespace neroli
