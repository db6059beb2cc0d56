#include "puzzle/resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "puzzle/cell_grid.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"
#include "puzzle/warnings.h"

namespace neroli {
namespace {

// A piece of the start grid, before it is assigned to a class.
struct DeclaredPiece {
  std::string label{};
  std::vector<CellIndex> cells{};
  std::vector<CellOffset> shape{};
  bool moves_horizontally = true;
  bool moves_vertically = true;
  std::vector<bool> mask{};                  // False on walls and outside `allowed`.
  std::vector<bool> is_stop{};               // As in PieceClass.
  std::optional<std::size_t> group_index{};  // Index into `interchangeable`.
  bool is_named_by_goal = false;
  std::size_t class_index = 0;
};

bool have_same_rules(const DeclaredPiece& left, const DeclaredPiece& right) {
  return std::tie(left.shape, left.moves_horizontally, left.moves_vertically, left.mask,
                  left.is_stop) == std::tie(right.shape, right.moves_horizontally,
                                            right.moves_vertically, right.mask, right.is_stop);
}

// Precondition: the pieces do not have the same rules.
const char* describe_difference(const DeclaredPiece& left, const DeclaredPiece& right) {
  if (left.shape != right.shape) return "shapes";
  if (left.mask != right.mask) return "allowed masks";
  return left.is_stop == right.is_stop ? "axes" : "stops";
}

// Returns one character per cell. Throws PuzzleError for a cell that is not one of `symbols`.
std::string read_grid_symbols(const CellGrid& grid, std::string_view symbols) {
  std::string text;
  for (const std::string& cell : grid.cells) {
    if (cell.size() != 1 || symbols.find(cell) == std::string_view::npos) {
      throw PuzzleError(locate_diagnostic(
          grid, text.size(),
          fmt::format("{} is not one of {}", quote_text(cell), fmt::join(symbols, " "))));
    }
    text += cell;
  }
  return text;
}

// Sorts and deduplicates `goals`, so that equal puzzles have equal canonical forms.
void normalize_goals(std::vector<Goal>& goals) {
  const auto is_placement_less = [](const GoalPlacement& left, const GoalPlacement& right) {
    return std::tie(left.class_index, left.anchors) < std::tie(right.class_index, right.anchors);
  };
  for (Goal& goal : goals) std::ranges::sort(goal.placements, is_placement_less);
  std::ranges::sort(goals, [&](const Goal& left, const Goal& right) {
    if (left.placements == right.placements) return left.empty_cells < right.empty_cells;
    return std::ranges::lexicographical_compare(left.placements, right.placements,
                                                is_placement_less);
  });
  goals.erase(std::unique(goals.begin(), goals.end()), goals.end());
}

class Resolver {
 public:
  explicit Resolver(const PuzzleDefinition& definition)
      : definition_(definition),
        start_(parse_cell_grid("start", definition.start)),
        is_zero_empty_(translate_empty_symbols(start_)) {}

  Puzzle build_puzzle() && {
    const bool is_parking = definition_.kind == PuzzleKind::kParking;
    puzzle_.name = definition_.name;
    puzzle_.kind = definition_.kind;
    puzzle_.metric = definition_.metric.value_or(is_parking ? Metric::kSlide : Metric::kPiece);
    read_start();
    restrict_axes();
    if (is_parking) restrict_vehicle_axes();
    read_masks();
    read_thin_walls();
    read_stops();
    read_groups();
    if (is_parking && definition_.goals.empty()) {
      read_target();
    } else {
      read_goal_grids();
    }
    assign_classes();
    puzzle_.can_carry = definition_.carry;
    check_carry(puzzle_);
    // Until here, a placement's class_index is an index into pieces_.
    for (Goal& goal : puzzle_.goals) {
      for (GoalPlacement& placement : goal.placements) {
        placement.class_index = pieces_[placement.class_index].class_index;
      }
    }
    normalize_goals(puzzle_.goals);
    return std::move(puzzle_);
  }

 private:
  [[nodiscard]] std::optional<std::size_t> find_piece_index(std::string_view label) const {
    const auto match = std::ranges::find(pieces_, label, &DeclaredPiece::label);
    if (match == pieces_.end()) return std::nullopt;
    return match - pieces_.begin();
  }

  [[nodiscard]] std::size_t get_piece_index(const char* key, std::string_view label) const {
    if (const auto index = find_piece_index(label)) return *index;
    throw PuzzleError(key, fmt::format("piece {} is absent from start", quote_text(label)));
  }

  [[nodiscard]] CellGrid parse_board_grid(const std::string& key, std::string_view text) const {
    CellGrid grid = parse_cell_grid(key, text);
    if (grid.row_count == start_.row_count && grid.column_count == start_.column_count) return grid;
    const bool has_same_width = grid.column_count == start_.column_count;
    throw PuzzleError(
        {key, has_same_width ? std::min(grid.row_count, start_.row_count) + 1 : 1,
         has_same_width ? 1 : std::min(grid.column_count, start_.column_count) + 1,
         fmt::format("the grid has {} rows and {} columns, but start has {} and {}", grid.row_count,
                     grid.column_count, start_.row_count, start_.column_count)});
  }

  void read_start() {
    puzzle_.row_count = start_.row_count;
    puzzle_.column_count = start_.column_count;
    std::vector<bool> is_open;
    for (const std::string& cell : start_.cells) {
      puzzle_.terrain.push_back(parse_terrain_symbol(cell[0]));
      is_open.push_back(puzzle_.terrain.back() != Terrain::kWall);
    }
    for (const auto& [label, cells] : collect_labeled_cells(start_, ".#-")) {
      pieces_.push_back({.label = label,
                         .cells = cells,
                         .shape = compute_shape(cells, start_.column_count),
                         .mask = is_open});
    }
    std::ranges::sort(pieces_, {}, [](const DeclaredPiece& piece) { return piece.cells[0]; });
    if (pieces_.empty()) throw PuzzleError("start", "the grid has no piece");
    if (pieces_.size() > kMaxPieceCount) {
      throw PuzzleError(locate_diagnostic(
          start_, pieces_[kMaxPieceCount].cells[0],
          fmt::format("the grid has {} pieces, the limit is {}", pieces_.size(), kMaxPieceCount)));
    }
  }

  void restrict_axes() {
    for (const std::string& label : definition_.horizontal) {
      pieces_[get_piece_index("horizontal", label)].moves_vertically = false;
    }
    for (const std::string& label : definition_.vertical) {
      DeclaredPiece& piece = pieces_[get_piece_index("vertical", label)];
      if (!piece.moves_vertically) {
        throw PuzzleError("vertical", fmt::format("piece {} is also in horizontal", label));
      }
      piece.moves_horizontally = false;
    }
  }

  void restrict_vehicle_axes() {
    for (DeclaredPiece& piece : pieces_) {
      const auto make_error = [&](std::string_view cause) {
        return PuzzleError(locate_diagnostic(
            start_, piece.cells[0], fmt::format("parking piece {} {}", piece.label, cause)));
      };
      const bool is_row = is_horizontal_line(piece.shape);
      const bool is_column = is_vertical_line(piece.shape);
      if (!is_row && !is_column) {
        throw make_error(
            "is not one straight line of adjacent cells; for other shapes, set kind = \"sliding\" "
            "and a goal, and list the cars in horizontal and vertical");
      }
      piece.moves_horizontally = piece.moves_horizontally && is_row;
      piece.moves_vertically = piece.moves_vertically && is_column;
      if (piece.moves_horizontally && piece.moves_vertically) {
        throw make_error("has one cell: list it in horizontal or vertical");
      }
      if (!piece.moves_horizontally && !piece.moves_vertically) {
        throw make_error(is_row ? "is horizontal, but is listed in vertical"
                                : "is vertical, but is listed in horizontal");
      }
    }
  }

  void read_masks() {
    for (const auto& [label, text] : definition_.allowed) {
      DeclaredPiece& piece = pieces_[get_piece_index("allowed", label)];
      const CellGrid grid = parse_board_grid("allowed." + label, text);
      for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
        if (grid.cells[cell] != "+") piece.mask[cell] = false;
      }
      for (const CellIndex cell : piece.cells) {
        if (piece.mask[cell]) continue;
        throw PuzzleError(locate_diagnostic(
            grid, cell, fmt::format("piece {} starts on this cell, which is not \"+\"", label)));
      }
    }
  }

  void read_thin_walls() {
    if (!definition_.thin_walls) return;
    const CellGrid grid = parse_board_grid("thin_walls", *definition_.thin_walls);
    puzzle_.thin_walls = parse_thin_walls(puzzle_, read_grid_symbols(grid, kThinWallSymbols));
    for (const DeclaredPiece& piece : pieces_) {
      if (const auto cell = find_spanned_wall(puzzle_, piece.shape, piece.cells[0])) {
        throw PuzzleError(locate_diagnostic(
            grid, *cell, fmt::format("piece {} spans this thin wall in start", piece.label)));
      }
    }
  }

  void read_stops() {
    if (!definition_.stops.empty() && puzzle_.metric == Metric::kStep) {
      throw PuzzleError(
          "stops",
          "this key cannot be combined with metric = \"step\", in which a piece stops "
          "on every cell; use slide, piece or push");
    }
    for (const auto& [label, text] : definition_.stops) {
      DeclaredPiece& piece = pieces_[get_piece_index("stops", label)];
      const CellGrid grid = parse_board_grid("stops." + label, text);
      piece.is_stop = parse_stops(puzzle_, read_grid_symbols(grid, "+."));
      if (grid.cells[piece.cells[0]] == "+") continue;
      throw PuzzleError(locate_diagnostic(
          grid, piece.cells[0],
          fmt::format("piece {} starts with its first cell here, which is not \"+\"", label)));
    }
  }

  // Returns the error if a goal cannot have `piece` on `anchor`. `grid` gives its key.
  [[nodiscard]] std::optional<Diagnostic> find_goal_violation(const CellGrid& grid,
                                                              const DeclaredPiece& piece,
                                                              CellIndex anchor) const {
    if (const auto cell = find_spanned_wall(puzzle_, piece.shape, anchor)) {
      return locate_diagnostic(
          grid, *cell,
          fmt::format("in the goal, piece {} spans a wall of thin_walls", piece.label));
    }
    if (piece.is_stop.empty() || piece.is_stop[anchor]) return std::nullopt;
    return locate_diagnostic(
        grid, anchor,
        fmt::format("in the goal, the first cell of piece {0} is not on a \"+\" of stops.{0}",
                    piece.label));
  }

  void read_groups() {
    constexpr const char* kKey = "interchangeable";
    for (std::size_t index = 0; index < definition_.interchangeable.size(); ++index) {
      const std::vector<std::string>& labels = definition_.interchangeable[index];
      for (const std::string& label : labels) {
        DeclaredPiece& piece = pieces_[get_piece_index(kKey, label)];
        if (piece.group_index) {
          throw PuzzleError(kKey, fmt::format("piece {} is listed more than once", label));
        }
        piece.group_index = index;
        const DeclaredPiece& first = pieces_[get_piece_index(kKey, labels[0])];
        if (have_same_rules(first, piece)) continue;
        throw PuzzleError(kKey, fmt::format("pieces {} and {} have different {}", labels[0], label,
                                            describe_difference(first, piece)));
      }
    }
  }

  // Returns the indices of the piece and of the pieces that are interchangeable with it.
  [[nodiscard]] std::vector<std::size_t> list_group_members(std::size_t piece_index) const {
    const std::optional<std::size_t> group_index = pieces_[piece_index].group_index;
    if (!group_index) return {piece_index};
    std::vector<std::size_t> members;
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      if (pieces_[index].group_index == group_index) members.push_back(index);
    }
    return members;
  }

  void mark_named_by_goal(std::size_t piece_index) {
    if (pieces_[piece_index].is_named_by_goal) return;
    for (const std::size_t member : list_group_members(piece_index)) {
      pieces_[member].is_named_by_goal = true;
    }
  }

  [[nodiscard]] std::string choose_target_label() const {
    if (definition_.target) return *definition_.target;
    const bool has_a = find_piece_index("A").has_value();
    if (has_a == find_piece_index("X").has_value()) {
      const Edge edge = definition_.exit.value_or(Edge::kRight);
      std::vector<std::string> candidates;
      for (const DeclaredPiece& piece : pieces_) {
        if (piece.moves_horizontally == is_side_edge(edge)) candidates.push_back(piece.label);
      }
      throw PuzzleError(
          {.key = "target",
           .message = fmt::format(
               "start has {}: set target to the label of the piece that must reach the exit",
               has_a ? "both A and X" : "neither A nor X"),
           .option = "target",
           .candidates = std::move(candidates)});
    }
    return has_a ? "A" : "X";
  }

  // Returns the anchor at which `piece` touches `edge` in its own lane.
  [[nodiscard]] CellIndex compute_exit_anchor(const DeclaredPiece& piece, Edge edge) const {
    const int length = static_cast<int>(piece.cells.size());
    int row = piece.cells[0] / start_.column_count;
    int column = piece.cells[0] % start_.column_count;
    if (piece.moves_horizontally) {
      column = edge == Edge::kLeft ? 0 : start_.column_count - length;
    } else {
      row = edge == Edge::kTop ? 0 : start_.row_count - length;
    }
    return static_cast<CellIndex>((row * start_.column_count) + column);
  }

  void read_target() {
    const std::size_t index = get_piece_index("target", choose_target_label());
    const DeclaredPiece& target = pieces_[index];
    const Edge edge = definition_.exit.value_or(Edge::kRight);
    if (target.moves_horizontally != is_side_edge(edge)) {
      throw PuzzleError(locate_diagnostic(
          start_, target.cells[0],
          fmt::format("target {} moves {} and cannot reach exit = \"{}\"", target.label,
                      target.moves_horizontally ? "horizontally" : "vertically",
                      get_edge_name(edge))));
    }
    mark_named_by_goal(index);
    std::vector<CellIndex> anchors;
    for (const std::size_t member : list_group_members(index)) {
      const CellIndex anchor = compute_exit_anchor(pieces_[member], edge);
      if (!find_goal_violation(start_, target, anchor)) anchors.push_back(anchor);
    }
    if (anchors.empty()) {
      const CellIndex anchor = compute_exit_anchor(target, edge);
      const bool spans_wall = find_spanned_wall(puzzle_, target.shape, anchor).has_value();
      const CellGrid grid{.key = spans_wall ? "thin_walls" : "stops." + target.label,
                          .column_count = start_.column_count};
      throw PuzzleError(find_goal_violation(grid, target, anchor).value());
    }
    std::ranges::sort(anchors);
    anchors.erase(std::unique(anchors.begin(), anchors.end()), anchors.end());
    puzzle_.goals.emplace_back().placements.push_back(
        {.class_index = index, .anchors = AnchorList(anchors)});
  }

  GoalPlacement read_placement(const CellGrid& grid, const std::string& label,
                               const std::vector<CellIndex>& cells) {
    const auto make_error = [&](CellIndex cell, std::string_view cause) {
      return PuzzleError(locate_diagnostic(grid, cell, fmt::format("piece {} {}", label, cause)));
    };
    const std::optional<std::size_t> index = find_piece_index(label);
    if (!index) throw make_error(cells[0], "is absent from start");
    if (compute_shape(cells, grid.column_count) != pieces_[*index].shape) {
      throw make_error(cells[0], "has a different shape in start");
    }
    for (const CellIndex cell : cells) {
      if (puzzle_.terrain[cell] == Terrain::kWall) throw make_error(cell, "lies on a wall");
    }
    if (auto violation = find_goal_violation(grid, pieces_[*index], cells[0]))
      throw PuzzleError(std::move(*violation));
    mark_named_by_goal(*index);
    return {.class_index = *index, .anchors = {cells[0]}};
  }

  void read_goal_grids() {
    if (definition_.target || definition_.exit) {
      throw PuzzleError(definition_.target ? "target" : "exit",
                        "this key applies only with kind = \"parking\" and without goal");
    }
    for (const std::string& text : definition_.goals) {
      CellGrid grid =
          parse_board_grid(format_goal_key(puzzle_.goals.size(), definition_.goals.size()), text);
      // A printed position, such as the hardest start, has "." where its design had "0".
      if (is_zero_empty_ || (!has_cell(start_, "0") && !has_cell(start_, "O")))
        replace_cells(grid, "0", has_cell(grid, ".") ? "_" : ".");
      Goal& goal = puzzle_.goals.emplace_back();
      for (const auto& [label, cells] : collect_labeled_cells(grid, ".#-_")) {
        goal.placements.push_back(read_placement(grid, label, cells));
      }
      for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
        if (grid.cells[cell] == "_" && puzzle_.terrain[cell] != Terrain::kWall) {
          goal.empty_cells.push_back(static_cast<CellIndex>(cell));
        }
      }
    }
  }

  [[nodiscard]] bool are_identical(const DeclaredPiece& left, const DeclaredPiece& right) const {
    if (left.group_index || right.group_index) return left.group_index == right.group_index;
    return !definition_.distinct && !left.is_named_by_goal && !right.is_named_by_goal &&
           have_same_rules(left, right);
  }

  [[nodiscard]] PieceClass make_class(const DeclaredPiece& piece) const {
    std::vector<bool> is_cell_allowed = piece.mask;
    for (std::size_t cell = 0; cell < is_cell_allowed.size() && !piece.is_named_by_goal; ++cell) {
      if (puzzle_.terrain[cell] == Terrain::kGate) is_cell_allowed[cell] = false;
    }
    return {.shape = piece.shape,
            .moves_horizontally = piece.moves_horizontally,
            .moves_vertically = piece.moves_vertically,
            .is_cell_allowed = std::move(is_cell_allowed),
            .pieces = {},
            .is_stop = piece.is_stop};
  }

  void assign_classes() {
    for (auto piece = pieces_.begin(); piece != pieces_.end(); ++piece) {
      const auto identical = std::find_if(pieces_.begin(), piece, [&](const DeclaredPiece& other) {
        return are_identical(other, *piece);
      });
      piece->class_index = identical == piece ? puzzle_.classes.size() : identical->class_index;
      if (identical == piece) puzzle_.classes.push_back(make_class(*piece));
      puzzle_.classes[piece->class_index].pieces.push_back(
          {.label = piece->label, .start_anchor = piece->cells[0]});
    }
  }

  const PuzzleDefinition& definition_;
  CellGrid start_;
  bool is_zero_empty_;                 // True if `start` writes its empty cells as "0".
  std::vector<DeclaredPiece> pieces_;  // Ascending by anchor.
  Puzzle puzzle_;
};

}  // namespace

ParsedPuzzle resolve_puzzle(PuzzleDefinition definition) {
  if (definition.name.size() > kMaxNameBytes) {
    throw PuzzleError("name", fmt::format("the name has {} bytes, the limit is {}",
                                          definition.name.size(), kMaxNameBytes));
  }
  Puzzle puzzle = Resolver(definition).build_puzzle();
  std::vector<Diagnostic> warnings = collect_warnings(definition, puzzle);
  return {.definition = std::move(definition),
          .puzzle = std::move(puzzle),
          .warnings = std::move(warnings)};
}

}  // namespace neroli
