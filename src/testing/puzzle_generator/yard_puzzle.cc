#include "testing/puzzle_generator/yard_puzzle.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <random>

#include "puzzle/cell_grid.h"
#include "puzzle/position.h"
#include "puzzle/resolver.h"
#include "puzzle/scalar_generator.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

class YardGenerator {
 public:
  explicit YardGenerator(std::uint64_t seed) : random_(seed) {}

  Puzzle generate_candidate() {
    const CellGrid grid = draw_start();
    PuzzleDefinition definition{.metric = static_cast<Metric>(draw_below(3)),
                                .start = format_grid_text(grid)};
    std::vector<std::string> labels;
    std::ranges::copy_if(grid.cells, std::back_inserter(labels),
                         [](const std::string& cell) { return cell >= "a"; });
    // Goals name the other pieces too, so masks close the yard to them, not gates.
    CellGrid mask = grid;
    for (std::size_t cell = 0; cell < mask.cells.size(); ++cell) {
      mask.cells[cell] = is_in_tray_[cell] ? '+' : '.';
    }
    for (const std::string& label : labels) definition.allowed[label] = format_grid_text(mask);
    const Puzzle puzzle = resolve_puzzle(definition).puzzle;
    for (int count = draw_below(5) == 0 ? draw_below(12) : 1; count > 0; --count) {
      definition.goals.push_back(draw_goal(puzzle, grid));
    }
    return resolve_puzzle(definition).puzzle;
  }

 private:
  int draw_below(int limit) { return static_cast<int>(random_() % static_cast<unsigned>(limit)); }

  // The tray is a small rectangle anywhere on the board. The rest is yards and walls.
  CellGrid draw_start() {
    CellGrid grid;
    const CellOffset size{2 + draw_below(2), 2 + draw_below(3)};
    const int margin_limit = draw_below(5) == 0 ? 12 : 5;
    grid.row_count = size.row + draw_below(margin_limit);
    grid.column_count = size.column + 1 + draw_below(margin_limit);
    const CellOffset first{draw_below(grid.row_count - size.row + 1),
                           draw_below(grid.column_count - size.column + 1)};
    const int wall_percent = draw_below(30);
    const int border_percent = 50 + draw_below(45);
    is_in_tray_.clear();
    for (int row = -first.row; row < grid.row_count - first.row; ++row) {
      for (int column = -first.column; column < grid.column_count - first.column; ++column) {
        const int distance =
            std::max({-row, -column, row - size.row + 1, column - size.column + 1});
        is_in_tray_.push_back(distance <= 0);
        const bool is_wall =
            distance > 0 && draw_below(100) < (distance == 1 ? border_percent : wall_percent);
        grid.cells.emplace_back(is_wall ? "#" : ".");
      }
    }
    for (const bool needs_tray = draw_below(8) > 0; !place_piece("X", needs_tray, grid);) {
    }
    char label = 'a';
    for (int attempt = 0, count = 1 + draw_below(6); attempt < 200 && label < 'a' + count;
         ++attempt) {
      if (place_piece({label}, /*needs_tray=*/true, grid)) ++label;
    }
    return grid;
  }

  // Tries a single cell or a domino on a random cell.
  bool place_piece(const std::string& label, bool needs_tray, CellGrid& grid) {
    const int cell_count = grid.row_count * grid.column_count;
    const int first = draw_below(cell_count);
    const int second = first + std::array{0, 0, 0, 1, grid.column_count}[draw_below(5)];
    if (second >= cell_count || (second == first + 1 && second % grid.column_count == 0))
      return false;
    for (const int cell : {first, second}) {
      if (grid.cells[cell] != "." || (needs_tray && !is_in_tray_[cell])) return false;
    }
    grid.cells[first] = grid.cells[second] = label;
    return true;
  }

  std::string draw_goal(const Puzzle& puzzle, CellGrid grid) {
    ScalarGenerator generator(puzzle);
    PieceAnchors anchors = get_start_position(puzzle);
    for (int count = draw_below(300); count > 0; --count) {
      const std::vector<PieceStep> steps = generator.list_steps(anchors);
      if (steps.empty()) break;
      const PieceStep step = steps[random_() % steps.size()];
      anchors[step.piece_index] = step.destination;
    }
    std::ranges::fill(grid.cells, std::string("."));
    const bool names_target = draw_below(6) > 0;
    if (!names_target || draw_below(4) == 0) grid.cells[random_() % grid.cells.size()] = '_';
    const std::vector<PieceView> pieces = list_pieces(puzzle);
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      const std::string& label = pieces[index].piece->label;
      if (label == "X" ? !names_target : label > "b" || draw_below(2) == 0) continue;
      for (const CellIndex cell :
           get_covered_cells(puzzle, *pieces[index].piece_class, anchors[index])) {
        grid.cells[cell] = label;
      }
    }
    return format_grid_text(grid);
  }

  std::mt19937_64 random_;
  std::vector<bool> is_in_tray_;  // By cell.
};

}  // namespace

Puzzle generate_yard_puzzle(std::uint64_t seed,
                            const std::function<bool(const Puzzle&)>& is_accepted) {
  constexpr std::uint64_t kMinPositionCount = 50;
  for (YardGenerator generator(seed);;) {
    Puzzle puzzle = generator.generate_candidate();
    if (!is_accepted(puzzle)) continue;
    const auto result =
        try_solve_reference(puzzle, kMaxRandomPositionCount / (seed % 10 == 0 ? 1 : 8));
    if (result && result->reachable_positions >= kMinPositionCount &&
        result->optimal_moves.value_or(seed % 2) >= seed % 8) {
      return puzzle;
    }
  }
}

}  // namespace neroli
