#include "unbounded_puzzle.h"

#include <algorithm>
#include <array>
#include <random>
#include <set>
#include <string>

#include "puzzle/position.h"

namespace neroli {
namespace {

class UnboundedGenerator {
 public:
  explicit UnboundedGenerator(std::uint64_t seed) : random_(seed) {}

  Puzzle generate_puzzle() && {
    constexpr std::array kMaxSides{4, 6, 6, 8, 8, 8, 11, 11, 16, 18};
    const int max_side = draw_chance(3) ? 32 : kMaxSides[random_() % kMaxSides.size()];
    puzzle_.row_count = draw_chance(50) ? max_side : draw_integer(1, max_side);
    puzzle_.column_count = draw_chance(50) ? max_side : draw_integer(2, max_side);
    // On a large, sparse board, one position has 100,000 successors in the piece metric.
    puzzle_.metric = static_cast<Metric>(draw_integer(0, max_side < 16 || draw_chance(25) ? 2 : 1));
    puzzle_.terrain.assign(puzzle_.row_count * puzzle_.column_count, Terrain::kFloor);
    is_covered_.resize(puzzle_.terrain.size());
    is_parking_ = draw_chance(30);
    const int max_class_size = draw_chance(20) ? 1 : draw_integer(2, 4 * max_side);
    const int max_class_count = draw_integer(1, max_class_size == 1 ? 400 : 10);
    for (int index = 0; index < max_class_count || piece_count_ == 0; ++index) {
      add_class(draw_integer(1, max_class_size));
    }
    if (!is_parking_ && draw_chance(25)) fill_board();
    std::ranges::sort(puzzle_.classes, {}, [](const PieceClass& piece_class) {
      return piece_class.pieces.front().start_anchor;
    });
    for (int count = draw_integer(0, 3); count > 0; --count) add_goal();
    for (int count = draw_chance(20) ? draw_integer(5, 40) : 0; count > 0; --count) {
      add_goal();
      // A goal without a placement would hold in most positions.
      if (puzzle_.goals.back().placements.empty()) puzzle_.goals.pop_back();
    }
    return std::move(puzzle_);
  }

 private:
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(random_() % static_cast<unsigned>(maximum - minimum + 1));
  }
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }
  CellIndex draw_cell() { return static_cast<CellIndex>(random_() % is_covered_.size()); }

  PieceClass draw_class() {
    PieceClass piece_class;
    if (is_parking_ || draw_chance(15)) {
      (draw_chance(50) ? piece_class.moves_horizontally : piece_class.moves_vertically) = false;
    }
    std::set<CellOffset> shape{{0, 0}};
    const int radius = draw_chance(80) ? 1 : draw_integer(2, 20);
    for (int index = draw_chance(30) ? 0 : draw_integer(1, 3); index > 0; --index) {
      const CellOffset lane_cell =
          piece_class.moves_horizontally ? CellOffset{0, index} : CellOffset{index, 0};
      const CellOffset any_cell{draw_integer(0, radius), draw_integer(-radius, radius)};
      shape.insert(is_parking_ ? lane_cell : std::max(any_cell, CellOffset{0, 0}));
    }
    piece_class.shape.assign(shape.begin(), shape.end());
    const int allowed_percent = draw_chance(70) ? 100 : draw_integer(60, 95);
    for (std::size_t cell = 0; cell < is_covered_.size(); ++cell) {
      piece_class.is_cell_allowed.push_back(draw_chance(allowed_percent));
    }
    return piece_class;
  }

  void add_class(int max_piece_count) {
    PieceClass piece_class = draw_class();
    for (int attempt = 0; attempt < 3 * max_piece_count; ++attempt) {
      if (piece_count_ == 255 || std::ssize(piece_class.pieces) == max_piece_count) break;
      const CellIndex anchor = draw_cell();
      const auto cells = find_covered_cells(puzzle_, piece_class, anchor);
      const auto is_free = [&](CellIndex cell) {
        return !is_covered_[cell] && piece_class.is_cell_allowed[cell];
      };
      if (!cells || !std::ranges::all_of(*cells, is_free)) continue;
      for (const CellIndex cell : *cells) is_covered_[cell] = true;
      piece_class.pieces.push_back({std::to_string(piece_count_++), anchor});
    }
    std::ranges::sort(piece_class.pieces, {}, &Piece::start_anchor);
    if (!piece_class.pieces.empty()) puzzle_.classes.push_back(std::move(piece_class));
  }

  // Covers all but a few of the empty cells with identical single cells, if the piece limit allows.
  void fill_board() {
    std::vector<CellIndex> cells;
    for (std::size_t cell = 0; cell < is_covered_.size(); ++cell) {
      if (!is_covered_[cell]) cells.push_back(static_cast<CellIndex>(cell));
    }
    for (int count = draw_integer(0, 6); count > 0 && !cells.empty(); --count) {
      cells.erase(cells.begin() + draw_integer(0, static_cast<int>(cells.size()) - 1));
    }
    if (cells.empty() || piece_count_ + cells.size() > 255) return;
    PieceClass& piece_class = puzzle_.classes.emplace_back();
    piece_class.shape = {{0, 0}};
    piece_class.is_cell_allowed.assign(is_covered_.size(), true);
    for (const CellIndex cell : cells)
      piece_class.pieces.push_back({std::to_string(piece_count_++), cell});
  }

  void add_goal() {
    Goal& goal = puzzle_.goals.emplace_back();
    for (int count = draw_integer(0, 2); count > 0; --count) {
      GoalPlacement& placement = goal.placements.emplace_back();
      placement.class_index = random_() % puzzle_.classes.size();
      std::set<CellIndex> anchors{draw_cell(), draw_cell()};
      if (draw_chance(70)) {
        anchors.insert(puzzle_.classes[placement.class_index].pieces.back().start_anchor);
      }
      placement.anchors = AnchorList(std::vector(anchors.begin(), anchors.end()));
    }
    if (draw_chance(50)) goal.empty_cells.push_back(draw_cell());
  }

  std::mt19937_64 random_;
  Puzzle puzzle_;
  std::vector<bool> is_covered_;
  bool is_parking_ = false;
  int piece_count_ = 0;
};

}  // namespace

Puzzle generate_unbounded_puzzle(std::uint64_t seed) {
  return UnboundedGenerator(seed).generate_puzzle();
}

}  // namespace neroli
