#include "design/hints/hint_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "puzzle/solution.h"
#include "search/keys/key_array.h"
#include "search/keys/key_sorter.h"
#include "search/local/local_search.h"

namespace neroli {
namespace {

// Returns the smallest neighbor of `key` among the ascending `candidates`, which must have one.
Position find_neighbor(const PositionSpace& space, MoveGenerator& generator,
                       std::span<const KeyWord> key, std::span<const KeyWord> candidates) {
  std::vector<KeyWord> neighbors;
  const std::span<const KeyWord> successors = generator.expand_keys(key).successors;
  for (std::size_t offset = 0; offset < successors.size(); offset += key.size()) {
    const auto successor = successors.subspan(offset, key.size());
    const auto rest =
        candidates.subspan(count_words_below(candidates, key.size(), successor.data()));
    if (!rest.empty() && are_keys_equal(rest.data(), successor.data(), key.size())) {
      neighbors.insert(neighbors.end(), successor.begin(), successor.end());
    }
  }
  CHECK(!neighbors.empty(), "none of {} successors is nearer to a goal",
        successors.size() / key.size());
  return space.decode_key(space.find_smallest_position(neighbors));
}

}  // namespace

std::string format_board(const Puzzle& puzzle, const PieceAnchors& anchors) {
  std::vector<std::string_view> labels(puzzle.terrain.size());
  bool has_long_label = false;
  auto anchor = anchors.begin();
  for (const PieceClass& piece_class : puzzle.classes) {
    for (const Piece& piece : piece_class.pieces) {
      for (const CellOffset offset : piece_class.shape) {
        labels[*anchor + (offset.row * puzzle.column_count) + offset.column] = piece.label;
      }
      has_long_label = has_long_label || piece.label.size() > 1;
      ++anchor;
    }
  }
  std::string board;
  for (std::size_t cell = 0; cell < labels.size(); ++cell) {
    if (has_long_label && cell > 0) board += ' ';
    if (labels[cell].empty()) board += get_terrain_symbol(puzzle.terrain[cell]);
    board += labels[cell];
  }
  return board;
}

void visit_hints(const Puzzle& puzzle, const std::function<void(const Hint&)>& visit) {
  const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
  const std::unique_ptr<MoveGenerator> generator = space->create_move_generator();
  ScalarGenerator scalar_generator(puzzle);
  const std::size_t word_count = space->get_key_word_count();
  LocalSearch search(space, {.merge_threshold_bytes = kCommandMergeThresholdBytes});
  std::vector<KeyWord> goal_keys = collect_goal_keys(search);
  const bool is_solvable = !goal_keys.empty();
  search.restart_search(is_solvable ? std::move(goal_keys) : space->get_start_key());
  for (std::vector<KeyWord> nearer_keys; search.complete_next_depth();) {
    std::vector<KeyWord> keys = search.list_keys();
    sort_unique_keys(keys, word_count);
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      const auto key = std::span(keys).subspan(offset, word_count);
      PieceAnchors anchors = assign_labels(puzzle, space->decode_key(key));
      Hint hint{format_board(puzzle, anchors), std::nullopt, std::nullopt};
      if (is_solvable) hint.moves_left = search.get_depth();
      if (hint.moves_left > 0U) {
        hint.next_move = format_card_move(
            puzzle, derive_move(puzzle, scalar_generator, anchors,
                                find_neighbor(*space, *generator, key, nearer_keys)));
      }
      visit(hint);
    }
    nearer_keys = std::move(keys);
  }
}

}  // namespace neroli
