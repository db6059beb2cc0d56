#include "search/matrices/item_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <map>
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

std::vector<ItemMove> list_item_moves(const ItemBoard& board, Metric metric, ItemIndex source,
                                      std::size_t max_path_count) {
  struct Path {
    ItemIndex end = 0;
    CellSet swept_cells = 0;
    DirectionSet next_directions = 0;
  };
  const CellSet source_cells = board.get_item(source).cells;
  std::map<ItemIndex, std::vector<CellSet>> sweeps_by_target;
  std::vector<Path> paths{{source, source_cells, kAllDirections}};
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (index > max_path_count) {
      throw RepresentationError(
          fmt::format("bit matrices cannot hold the many paths through {} empty cells",
                      board.get_empty_count()));
    }
    const Path path = paths[index];
    for (const Direction direction : kStepDirections) {
      if (((path.next_directions >> direction) & 1) == 0) continue;
      const ItemIndex target = board.get_item(path.end).steps[direction];
      if (target == kNoItem || target == source) continue;
      const CellSet swept_cells = path.swept_cells | board.get_item(target).cells;
      if (std::popcount(swept_cells ^ source_cells) > board.get_empty_count() ||
          !insert_minimal_set(sweeps_by_target[target], swept_cells)) {
        continue;
      }
      if (const DirectionSet next_directions = get_next_directions(metric, direction))
        paths.push_back({target, swept_cells, next_directions});
    }
  }
  const auto get_first_cells = [&](ItemIndex piece, CellSet swept_cells) {
    const CellSet cells = board.get_item(piece).cells;
    return swept_cells ^ (cells & (cells - 1));
  };
  std::vector<ItemMove> moves;
  for (const auto& [target, sweeps] : sweeps_by_target) {
    for (const CellSet swept_cells : sweeps) {
      moves.push_back({swept_cells,
                       get_first_cells(source, swept_cells) | get_first_cells(target, swept_cells),
                       source, target});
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
  for (ItemIndex source = 0; source != moves.size(); ++source) {
    moves[source] = list_item_moves(board, puzzle.metric, source,
                                    max_move_count - std::min(move_count, max_move_count));
    move_count += moves[source].size();
  }
  for (const Goal& goal : puzzle.goals) {
    for (Word& word : list_goal_words(puzzle, board, goal)) goals.push_back(std::move(word));
  }
}

}  // namespace neroli
