#include "testing/puzzle_generator/random_puzzle.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>

#include "puzzle/cell_grid.h"
#include "puzzle/position.h"
#include "puzzle/resolver.h"
#include "puzzle/rule_keys.h"
#include "puzzle/scalar_generator.h"
#include "reference/solver.h"

namespace neroli {
namespace {

using Shape = std::vector<CellOffset>;

// Rectangles first, then the four L-trominoes, a T, an S, a U and two disconnected shapes.
std::vector<Shape> list_sliding_shapes() {
  return {{{0, 0}},
          {{0, 0}, {0, 1}},
          {{0, 0}, {1, 0}},
          {{0, 0}, {0, 1}, {1, 0}, {1, 1}},
          {{0, 0}, {0, 1}, {0, 2}},
          {{0, 0}, {1, 0}, {2, 0}},
          {{0, 0}, {0, 1}, {1, 0}},
          {{0, 0}, {0, 1}, {1, 1}},
          {{0, 0}, {1, 0}, {1, 1}},
          {{0, 0}, {1, -1}, {1, 0}},
          {{0, 0}, {1, -1}, {1, 0}, {1, 1}},
          {{0, 0}, {0, 1}, {1, -1}, {1, 0}},
          {{0, 0}, {0, 2}, {1, 0}, {1, 1}, {1, 2}},
          {{0, 0}, {0, 2}},
          {{0, 0}, {1, -1}}};
}

// Small shapes first, then those with pockets, of which the disconnected ones can interlock.
std::vector<Shape> list_pocket_shapes() {
  return {{{0, 0}},
          {{0, 0}, {0, 1}},
          {{0, 0}, {1, 0}},
          {{0, 0}, {0, 2}},
          {{0, 0}, {2, 0}},
          {{0, 0}, {0, 3}},
          {{0, 0}, {1, -1}, {1, 1}},
          {{0, 0}, {0, 1}, {2, 0}, {2, 1}},
          {{0, 0}, {0, 2}, {1, 0}, {1, 1}, {1, 2}},
          {{0, 0}, {0, 1}, {1, 0}, {2, 0}, {2, 1}}};
}

struct LotFamily {
  std::array<int, 4> bounds;  // Minimum and maximum row count, then column count.
  int min_covered_percent;
  int max_covered_percent;
};

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : random_(seed) {}

  PuzzleDefinition generate_definition(BoardSize size) && {
    draw_rules(draw_chance(28));
    draw_dimensions(size);
    fill_board(size);
    return complete_definition();
  }

  // The bits of `keys` select thin walls and stops.
  PuzzleDefinition generate_lot(const LotFamily& family, unsigned keys) && {
    has_rule_keys_ = keys != 0;
    draw_rules(/*is_parking=*/true);
    if ((keys & 2) != 0 && definition_.metric == Metric::kStep) definition_.metric = Metric::kSlide;
    draw_grid(family.bounds);
    scatter_cars(draw_integer(family.min_covered_percent, family.max_covered_percent));
    if ((keys & 1) != 0) draw_thin_walls();
    if ((keys & 2) != 0) draw_stops();
    return complete_definition();
  }

  // Each bit of `keys` selects a rule: thin walls, stops, `carry`, and in its place the push
  // metric.
  PuzzleDefinition generate_rule_definition(unsigned keys) && {
    has_rule_keys_ = true;
    const bool has_stops = (keys & 2) != 0;
    definition_.carry = (keys & 12) == 4;
    draw_rules(!definition_.carry && draw_chance(25));
    if (has_stops && definition_.metric == Metric::kStep) definition_.metric = Metric::kSlide;
    if ((keys & 8) != 0) definition_.metric = Metric::kPush;
    if (definition_.carry || draw_chance(40)) shapes_ = list_pocket_shapes();
    if (!definition_.carry && draw_chance(40)) {
      const BoardSize size = draw_chance(80) ? BoardSize::kSmall : BoardSize::kMedium;
      draw_dimensions(size);
      fill_board(size);
    } else {
      irregular_percent_ = definition_.carry ? 70 : 30;
      draw_grid({2, 5, 4, 6});
      scatter_cars(draw_integer(30, 75));
    }
    if ((keys & 1) != 0) draw_thin_walls();
    if (has_stops) draw_stops();
    return complete_definition();
  }

 private:
  void draw_thin_walls() {
    const int wall_percent = draw_integer(4, 25);
    CellGrid walls = grid_;
    for (std::size_t cell = 0; cell < walls.cells.size(); ++cell) {
      const auto draw_wall = [&](std::size_t neighbor) {
        const bool is_inside_piece = neighbor < grid_.cells.size() &&
                                     is_piece_label(grid_.cells[cell]) &&
                                     grid_.cells[neighbor] == grid_.cells[cell];
        return !is_inside_piece && draw_chance(wall_percent);
      };
      const ThinWallSet right_wall = draw_wall(cell + 1) ? kRightThinWall : 0;
      const ThinWallSet bottom_wall = draw_wall(cell + grid_.column_count) ? kBottomThinWall : 0;
      walls.cells[cell] = kThinWallSymbols[right_wall | bottom_wall];
    }
    definition_.thin_walls = format_grid_text(walls);
  }

  // Several pieces share a mask, so that they can be identical.
  void draw_stops() {
    for (int mask_count = draw_integer(1, 2); mask_count > 0; --mask_count) {
      CellGrid mask = grid_;
      for (std::string& cell : mask.cells) cell = draw_chance(60) ? '+' : '.';
      std::vector<std::string> labels;
      for (std::size_t index = 0; index < labels_.size(); ++index) {
        if (!draw_chance(40)) continue;
        labels.push_back(labels_[index]);
        mask.cells[piece_cells_[index].front()] = '+';
      }
      for (const std::string& label : labels) definition_.stops[label] = format_grid_text(mask);
    }
  }

  void fill_pocket(int anchor, const Shape& shape) {
    for (const CellOffset offset : compute_pocket(shape)) {
      if (!draw_chance(70)) continue;
      try_place_piece(anchor + (offset.row * grid_.column_count) + offset.column,
                      shapes_[draw_chance(70) ? 0 : 1], /*has_token_labels=*/true);
    }
  }

  void draw_rules(bool is_parking) {
    is_parking_ = is_parking;
    if (is_parking_) definition_.kind = PuzzleKind::kParking;
    if (draw_chance(85)) definition_.metric = static_cast<Metric>(draw_integer(0, 2));
    definition_.distinct = draw_chance(15);
  }

  PuzzleDefinition complete_definition() {
    definition_.start = format_grid_text(grid_);
    draw_axes();
    draw_masks();
    draw_groups();
    if (is_parking_ && !has_rule_keys_ && draw_chance(65)) {
      draw_target();
    } else if (is_parking_ || draw_chance(90)) {
      draw_goals();
    }
    return std::move(definition_);
  }

  // Unlike the standard distributions, the engine's output is the same on every platform.
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(random_() % static_cast<unsigned>(maximum - minimum + 1));
  }
  std::size_t draw_index(std::size_t size) { return random_() % size; }
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }

  void draw_dimensions(BoardSize size) {
    // Minimum and maximum row count, then column count.
    std::array<int, 4> bounds{3, 6, 3, 6};
    if (size == BoardSize::kSmall && draw_chance(8)) bounds = {1, 2, 4, 6};
    if (size == BoardSize::kMedium) bounds = {6, 10, 6, 10};
    if (size == BoardSize::kLarge) {
      bounds = draw_chance(40) ? std::array{4, 6, 24, 32} : std::array{11, 15, 11, 15};
    }
    draw_grid(bounds);
  }

  void draw_grid(const std::array<int, 4>& bounds) {
    grid_.row_count = draw_integer(bounds[0], bounds[1]);
    grid_.column_count = draw_integer(bounds[2], bounds[3]);
    if (grid_.row_count > 1 && draw_chance(50)) std::swap(grid_.row_count, grid_.column_count);
    grid_.cells.assign(static_cast<std::size_t>(grid_.row_count) * grid_.column_count, ".");
  }

  Shape draw_shape() {
    if (!is_parking_) {
      return shapes_[draw_index(draw_chance(irregular_percent_) ? shapes_.size() : 3)];
    }
    const bool is_horizontal = draw_chance(50);
    const int length = draw_chance(70) ? 2 : draw_integer(1, 4);
    Shape shape;
    for (int index = 0; index < length; ++index) {
      shape.push_back(is_horizontal ? CellOffset{0, index} : CellOffset{index, 0});
    }
    return shape;
  }

  bool try_place_piece(int anchor, const Shape& shape, bool has_token_labels) {
    std::vector<CellIndex> cells;
    for (const CellOffset offset : shape) {
      const int row = (anchor / grid_.column_count) + offset.row;
      const int column = (anchor % grid_.column_count) + offset.column;
      if (row >= grid_.row_count || column < 0 || column >= grid_.column_count) return false;
      cells.push_back(static_cast<CellIndex>((row * grid_.column_count) + column));
      if (grid_.cells[cells.back()] != ".") return false;
    }
    const std::size_t index = labels_.size();
    labels_.push_back(has_token_labels ? fmt::format("p{}", index)
                                       : std::string(1, static_cast<char>('A' + index)));
    for (const CellIndex cell : cells) grid_.cells[cell] = labels_.back();
    piece_cells_.push_back(std::move(cells));
    return true;
  }

  // Tiles the board with pieces and walls, around a few empty cells. The empty cells of a large
  // board are close together, so that pieces move while the position count stays small.
  void fill_board(BoardSize size) {
    const int cell_count = static_cast<int>(grid_.cells.size());
    const bool is_small = size == BoardSize::kSmall;
    const bool has_token_labels = !is_small || cell_count > 26 || draw_chance(15);
    const int wall_percent = draw_chance(50) ? 0 : draw_integer(3, 12);
    irregular_percent_ = is_small ? draw_integer(0, 60) : draw_integer(60, 90);
    int empty_count = is_parking_ ? draw_integer(2, 2 + (std::min(cell_count, 50) / 4))
                                  : draw_integer(1, is_small ? 4 : 3);
    empty_count = std::min(empty_count, cell_count - 2);
    const int gate_percent = draw_chance(25) ? 35 : 0;
    int cell = draw_integer(0, cell_count - 1);
    for (; empty_count > 0; --empty_count) {
      grid_.cells[cell] = draw_chance(gate_percent) ? '-' : '_';
      const int stride = draw_chance(50) ? 1 : grid_.column_count;
      cell = draw_chance(is_parking_ ? 70 : 25) ? draw_integer(0, cell_count - 1)
                                                : (cell + stride) % cell_count;
    }
    for (cell = 0; cell < cell_count; ++cell) {
      if (grid_.cells[cell] == "." && !labels_.empty() && draw_chance(wall_percent)) {
        grid_.cells[cell] = '#';
      }
      for (int attempt = 0; grid_.cells[cell] == "."; ++attempt) {
        try_place_piece(cell, attempt < 4 ? draw_shape() : shapes_[0], has_token_labels);
      }
    }
    std::ranges::replace(grid_.cells, std::string("_"), std::string("."));
  }

  void scatter_cars(int covered_percent) {
    for (const char* terrain : {"#", "-"}) {
      for (int count = draw_chance(35) ? draw_integer(1, 3) : 0; count > 0; --count) {
        grid_.cells[draw_index(grid_.cells.size())] = terrain;
      }
    }
    const auto empty_count = std::ssize(grid_.cells) * (100 - covered_percent) / 100;
    while (labels_.empty() || std::ranges::count(grid_.cells, ".") > empty_count) {
      std::size_t anchor = draw_index(grid_.cells.size());
      while (grid_.cells[anchor] != ".") anchor = draw_index(grid_.cells.size());
      const Shape shape = draw_shape();
      if (try_place_piece(static_cast<int>(anchor), shape, /*has_token_labels=*/true))
        fill_pocket(static_cast<int>(anchor), shape);
    }
  }

  void draw_axes() {
    const int restricted_percent = draw_chance(25) ? 25 : 0;
    for (std::size_t index = 0; index < labels_.size(); ++index) {
      if (is_parking_ ? piece_cells_[index].size() == 1 : draw_chance(restricted_percent)) {
        (draw_chance(50) ? definition_.horizontal : definition_.vertical).push_back(labels_[index]);
      }
    }
  }

  void draw_masks() {
    if (!draw_chance(20)) return;
    CellGrid mask = grid_;
    for (std::string& cell : mask.cells) cell = draw_chance(80) ? '+' : '.';
    std::vector<std::size_t> indices;
    for (int count = draw_integer(1, 3); count > 0; --count) {
      indices.push_back(draw_index(labels_.size()));
      for (const CellIndex cell : piece_cells_[indices.back()]) mask.cells[cell] = '+';
    }
    for (const std::size_t index : indices) {
      definition_.allowed[labels_[index]] = format_grid_text(mask);
    }
  }

  // Returns the puzzle so far, with a goal that names no piece.
  [[nodiscard]] Puzzle resolve_draft(bool is_distinct) const {
    PuzzleDefinition draft = definition_;
    draft.distinct = is_distinct;
    draft.goals = {format_grid_text(make_empty_goal())};
    return resolve_puzzle(std::move(draft)).puzzle;
  }

  [[nodiscard]] CellGrid make_empty_goal() const {
    return make_empty_grid("goal", grid_.row_count, grid_.column_count);
  }

  void draw_groups() {
    if (!draw_chance(25)) return;
    for (const PieceClass& piece_class : resolve_draft(/*is_distinct=*/false).classes) {
      std::vector<std::string> group;
      for (const Piece& piece : piece_class.pieces) {
        if (draw_chance(60)) group.push_back(piece.label);
      }
      if (group.size() > 1) definition_.interchangeable.push_back(std::move(group));
    }
  }

  // Returns the anchors after a random walk. Gates are open, as they are for a piece of the goal.
  PieceAnchors walk_randomly(Puzzle puzzle) {
    for (PieceClass& piece_class : puzzle.classes) {
      for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
        if (puzzle.terrain[cell] == Terrain::kGate) piece_class.is_cell_allowed[cell] = true;
      }
    }
    ScalarGenerator generator(puzzle);
    PieceAnchors anchors = get_start_position(puzzle);
    for (int count = draw_integer(10, 150); count > 0; --count) {
      if (has_rule_keys_) {
        const std::span<const GroupMove> moves = generator.find_moves(anchors);
        if (moves.empty()) break;
        const GroupMove move = moves[draw_index(moves.size())];
        for (const PieceIndex member : move.members) anchors[member] += move.distance;
        continue;
      }
      const std::vector<PieceStep> steps = generator.list_steps(anchors);
      if (steps.empty()) break;
      const PieceStep step = steps[draw_index(steps.size())];
      anchors[step.piece_index] = step.destination;
    }
    return anchors;
  }

  void draw_target() {
    const Puzzle puzzle = resolve_draft(/*is_distinct=*/true);
    const std::vector<PieceView> pieces = list_pieces(puzzle);
    const std::vector<PieceStep> steps =
        ScalarGenerator(puzzle).list_steps(get_start_position(puzzle));
    const PieceView target =
        pieces[steps.empty() ? 0 : steps[draw_index(steps.size())].piece_index];
    definition_.target = target.piece->label;
    if (!target.piece_class->moves_horizontally) {
      definition_.exit = draw_chance(50) ? Edge::kTop : Edge::kBottom;
    } else if (draw_chance(70)) {
      definition_.exit = draw_chance(50) ? Edge::kLeft : Edge::kRight;
    }
  }

  // Most goals describe a part of a reachable position; an arbitrary empty cell makes some of them
  // unreachable.
  void draw_goals() {
    const Puzzle puzzle = resolve_draft(/*is_distinct=*/true);
    const std::vector<PieceView> pieces = list_pieces(puzzle);
    for (int count = draw_chance(75) ? 1 : draw_integer(2, 3); count > 0; --count) {
      const PieceAnchors anchors = walk_randomly(puzzle);
      CellGrid goal = make_empty_goal();
      std::vector<bool> is_covered(goal.cells.size());
      int remaining_count = draw_chance(8) ? 0 : draw_integer(1, 3);
      const bool has_empty_cells = remaining_count == 0 || draw_chance(20);
      const std::size_t first_index = draw_index(pieces.size());
      for (std::size_t offset = 0; offset < pieces.size(); ++offset) {
        const std::size_t index = (first_index + offset) % pieces.size();
        const bool is_named =
            anchors[index] != pieces[index].piece->start_anchor && remaining_count-- > 0;
        for (const CellIndex cell :
             get_covered_cells(puzzle, *pieces[index].piece_class, anchors[index])) {
          is_covered[cell] = true;
          if (is_named) goal.cells[cell] = pieces[index].piece->label;
        }
      }
      for (std::size_t cell = 0; cell < goal.cells.size() && has_empty_cells; ++cell) {
        if (!is_covered[cell] && draw_chance(60)) goal.cells[cell] = '_';
      }
      std::string& cell = goal.cells[draw_index(goal.cells.size())];
      if (cell == "." && draw_chance(15)) cell = '_';
      definition_.goals.push_back(format_grid_text(goal));
    }
  }

  std::mt19937_64 random_;
  std::vector<Shape> shapes_ = list_sliding_shapes();
  PuzzleDefinition definition_;
  bool is_parking_ = false;
  bool has_rule_keys_ = false;
  int irregular_percent_ = 0;
  CellGrid grid_;
  std::vector<std::string> labels_;
  std::vector<std::vector<CellIndex>> piece_cells_;
};

struct SizeBounds {
  std::uint64_t min_positions;
  std::uint64_t max_positions;
  std::uint64_t min_moves;
};

PuzzleDefinition draw_until_accepted(std::uint64_t seed, const SizeBounds& bounds,
                                     const std::function<PuzzleDefinition()>& draw_definition) {
  while (true) {
    ParsedPuzzle candidate = resolve_puzzle(draw_definition());
    const auto result = try_solve_reference(candidate.puzzle, bounds.max_positions);
    if (result && result->reachable_positions >= bounds.min_positions &&
        result->optimal_moves.value_or(bounds.min_moves) >= bounds.min_moves) {
      candidate.definition.name = fmt::format("random-{}", seed);
      return std::move(candidate.definition);
    }
  }
}

Puzzle draw_random_lot(std::uint64_t seed, unsigned keys) {
  constexpr std::array<LotFamily, 7> kFamilies{{{{4, 6, 4, 6}, 35, 65},
                                                {{5, 6, 5, 7}, 50, 75},
                                                {{3, 5, 6, 9}, 35, 70},
                                                {{6, 8, 6, 8}, 68, 85},
                                                {{1, 3, 10, 32}, 15, 50},
                                                {{9, 15, 9, 15}, 90, 96},
                                                {{3, 4, 20, 32}, 85, 94}}};
  std::mt19937_64 random(seed);
  const std::uint64_t max_positions = random() % 3 == 0 ? kMaxRandomPositionCount : 2000;
  const std::uint64_t min_positions = random() % 12 == 0 ? 1 : max_positions / 20;
  const LotFamily& family = kFamilies[seed % kFamilies.size()];
  const auto draw_lot = [&] { return Generator(random()).generate_lot(family, keys); };
  return resolve_puzzle(
             draw_until_accepted(seed, {min_positions, max_positions, random() % 4}, draw_lot))
      .puzzle;
}

}  // namespace

PuzzleDefinition generate_random_definition(std::uint64_t seed, BoardSize size) {
  constexpr std::array<std::uint64_t, 8> kMinMoves{0, 0, 0, 1, 1, 3, 5, 9};
  std::mt19937_64 random(seed);
  // A rejected candidate costs a search up to max_positions, so most seeds use a low limit.
  const std::uint64_t max_positions =
      random() % 10 == 0 && size != BoardSize::kLarge ? kMaxRandomPositionCount : 2000;
  const std::uint64_t min_positions = random() % 12 == 0 ? 1 : max_positions / 100;
  const std::uint64_t min_moves =
      size == BoardSize::kSmall ? kMinMoves[random() % kMinMoves.size()] : 0;
  return draw_until_accepted(seed, {min_positions, max_positions, min_moves},
                             [&] { return Generator(random()).generate_definition(size); });
}

PuzzleDefinition generate_random_rule_definition(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto keys = static_cast<unsigned>(1 + (seed % 11));
  const std::uint64_t min_positions = random() % 12 == 0 ? 1 : 30;
  return draw_until_accepted(seed, {min_positions, 2000, random() % 4},
                             [&] { return Generator(random()).generate_rule_definition(keys); });
}

Puzzle generate_random_rule_puzzle(std::uint64_t seed) {
  return resolve_puzzle(generate_random_rule_definition(seed)).puzzle;
}

Puzzle generate_random_lot(std::uint64_t seed) { return draw_random_lot(seed, 0); }

Puzzle generate_random_rule_lot(std::uint64_t seed) {
  return draw_random_lot(seed, 1 + (seed % 3));
}

PuzzleDefinition generate_random_definition(std::uint64_t seed) {
  constexpr std::array kSizes{BoardSize::kSmall, BoardSize::kMedium, BoardSize::kSmall,
                              BoardSize::kLarge, BoardSize::kSmall,  BoardSize::kMedium,
                              BoardSize::kSmall};
  return generate_random_definition(seed, kSizes[seed % kSizes.size()]);
}

Puzzle generate_random_puzzle(std::uint64_t seed, BoardSize size) {
  return resolve_puzzle(generate_random_definition(seed, size)).puzzle;
}

Puzzle generate_random_puzzle(std::uint64_t seed) {
  return resolve_puzzle(generate_random_definition(seed)).puzzle;
}

}  // namespace neroli
