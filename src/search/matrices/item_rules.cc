#include "search/matrices/item_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include "base/errors.h"

namespace neroli {

namespace {

// Keeps the minimal sets of `cell_sets` and `cells`. Returns false if `cells` is not a new one.
bool insert_minimal_set(std::vector<CellSet>& cell_sets, CellSet cells) {
  if (std::ranges::any_of(cell_sets, [&](CellSet known) { return (known & ~cells) == 0; }))
    return false;
  std::erase_if(cell_sets, [&](CellSet known) { return (cells & ~known) == 0; });
  cell_sets.push_back(cells);
  return true;
}

// The cells that the pieces of all classes but one can cover. A gate makes it less than the board.
struct CoveredRegion {
  std::size_t excluded_class = 0;
  CellSet cells = 0;
  int max_empty_count = 0;
};

// Returns the regions that lack some cell.
std::vector<CoveredRegion> list_regions(const Puzzle& puzzle, const ItemBoard& board) {
  std::vector<CoveredRegion> regions;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    CellSet cells = 0;
    for (const Item& item : board.get_items()) {
      if (board.is_piece(item) && item.class_index != index) cells |= item.cells;
    }
    const PieceClass& piece_class = puzzle.classes[index];
    const auto class_area = static_cast<int>(piece_class.pieces.size() * piece_class.shape.size());
    if (const int missing_count = count_cells(board.get_all_cells() ^ cells); missing_count > 0)
      regions.push_back({index, cells, board.get_empty_count() + class_area - missing_count});
  }
  return regions;
}

// Returns false only if no position has the piece `source` alone on `swept_cells`.
bool can_sweep_cells(const ItemBoard& board, std::span<const CoveredRegion> regions,
                     const Item& source, CellSet swept_cells) {
  const CellSet empty_cells = swept_cells ^ source.cells;
  return count_cells(empty_cells) <= board.get_empty_count() &&
         std::ranges::all_of(regions, [&](const CoveredRegion& region) {
           return count_cells(empty_cells & region.cells) <= region.max_empty_count;
         });
}

// Returns the cells on which another piece can obstruct one of `class_index`.
CellSet find_shared_cells(const Puzzle& puzzle, const ItemBoard& board,
                          std::span<const CoveredRegion> regions, std::size_t class_index) {
  const auto region = std::ranges::find(regions, class_index, &CoveredRegion::excluded_class);
  return region != regions.end() && puzzle.classes[class_index].pieces.size() == 1
             ? region->cells
             : board.get_all_cells();
}

std::vector<ItemMove> list_item_moves(const Puzzle& puzzle, const ItemBoard& board,
                                      std::span<const CoveredRegion> regions, ItemIndex source,
                                      std::size_t max_path_count) {
  struct Path {
    CellIndex end = 0;
    CellSet swept_cells = 0;
    DirectionSet next_directions = 0;
  };
  const Item& item = board.get_item(source);
  if (!board.is_piece(item)) return {};
  const CellSet shared_cells = find_shared_cells(puzzle, board, regions, item.class_index);
  std::map<CellIndex, std::vector<CellSet>> sweeps_by_anchor;
  std::vector<Path> paths{{item.anchor, item.cells, kAllDirections}};
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (index > max_path_count) {
      throw RepresentationError(
          fmt::format("bit matrices cannot hold the many paths through {} empty cells",
                      board.get_empty_count()));
    }
    const Path path = paths[index];
    for (const Direction direction : kStepDirections) {
      if (((path.next_directions >> direction) & 1) == 0) continue;
      const auto end = board.get_rules().take_step(item.class_index, path.end, direction);
      if (!end || end == item.anchor) continue;
      const CellSet swept_cells = (path.swept_cells & shared_cells) | item.cells |
                                  board.compute_cells(item.class_index, *end);
      if (!can_sweep_cells(board, regions, item, swept_cells) ||
          !insert_minimal_set(sweeps_by_anchor[*end], swept_cells)) {
        continue;
      }
      if (const DirectionSet next_directions = get_next_directions(puzzle.metric, direction))
        paths.push_back({*end, swept_cells, next_directions});
    }
  }
  const auto get_first_cells = [&](ItemIndex piece, CellSet swept_cells) {
    const CellSet cells = board.get_item(piece).cells;
    return swept_cells ^ (cells & (cells - 1));
  };
  std::map<ItemIndex, std::vector<CellSet>> sweeps_by_target;
  for (auto& [anchor, sweeps] : sweeps_by_anchor) {
    const ItemIndex target = board.find_item(item.class_index, anchor);
    if (target != kNoItem) sweeps_by_target.emplace(target, std::move(sweeps));
  }
  std::vector<ItemMove> moves;
  for (const auto& [target, sweeps] : sweeps_by_target) {
    for (const CellSet swept_cells : sweeps) {
      moves.push_back({swept_cells,
                       get_first_cells(source, swept_cells) | get_first_cells(target, swept_cells),
                       source, target, swept_cells == (item.cells | board.get_item(target).cells)});
    }
  }
  return moves;
}

// Returns one word for each choice among the anchors of the goal's placements.
std::vector<Word> list_goal_words(const Puzzle& puzzle, const ItemBoard& board, const Goal& goal) {
  std::vector<Word> words(1);
  for (const CellIndex cell : goal.empty_cells) {
    const ItemIndex item = board.find_item(puzzle.classes.size(), cell);
    if (item != kNoItem) words.front().push_back(item);
  }
  for (const GoalPlacement& placement : goal.placements) {
    for (const Word& word : std::exchange(words, {})) {
      for (const CellIndex anchor : placement.anchors) {
        const ItemIndex item = board.find_item(placement.class_index, anchor);
        if (item != kNoItem) words.emplace_back(word).push_back(item);
      }
    }
  }
  return words;
}

}  // namespace

ItemRules::ItemRules(const Puzzle& puzzle, const ItemBoard& board, std::size_t max_move_count)
    : moves(board.get_items().size()) {
  const std::vector<CoveredRegion> regions = list_regions(puzzle, board);
  for (ItemIndex source = 0; source != moves.size(); ++source) {
    moves[source] = list_item_moves(puzzle, board, regions, source,
                                    max_move_count - std::min(move_count, max_move_count));
    move_count += moves[source].size();
  }
  for (const Goal& goal : puzzle.goals) {
    for (Word& word : list_goal_words(puzzle, board, goal)) goals.push_back(std::move(word));
  }
}

}  // namespace neroli
