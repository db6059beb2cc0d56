#include "design/hints/hint_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "puzzle/solution.h"
#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"
#include "search/local/local_search.h"

namespace neroli {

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

HintBuilder::HintBuilder(const Puzzle& puzzle, const PositionSpace& space)
    : puzzle_(puzzle), space_(space), scanner_(space), scalar_generator_(puzzle) {}

Hint HintBuilder::build_hint(std::span<const KeyWord> key, std::optional<std::uint64_t> moves_left,
                             std::span<const KeyWord> preferred_keys,
                             std::span<const KeyWord> nearer_keys) {
  PieceAnchors anchors = assign_labels(puzzle_, space_.decode_key(key));
  Hint hint{format_board(puzzle_, anchors), moves_left, std::nullopt};
  if (moves_left.value_or(0) == 0) return hint;
  std::vector<KeyWord> neighbors;
  for (const std::span<const KeyWord> candidates : {preferred_keys, nearer_keys}) {
    if (!neighbors.empty() || candidates.empty()) continue;
    scanner_.visit_neighbors(key, [&](std::span<const KeyWord> successors) {
      for (; !successors.empty(); successors = successors.subspan(key.size())) {
        if (find_key_index(candidates, successors.first(key.size())))
          append_keys(neighbors, successors.first(key.size()));
      }
    });
  }
  CHECK(!neighbors.empty(), "no successor is nearer to a goal, moves_left={}", *moves_left);
  const Position destination = space_.decode_key(space_.find_smallest_position(neighbors));
  hint.next_move =
      format_card_move(puzzle_, derive_move(puzzle_, scalar_generator_, anchors, destination));
  return hint;
}

void visit_hints(const Puzzle& puzzle, const std::function<void(const Hint&)>& visit) {
  const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
  HintBuilder builder(puzzle, *space);
  const std::size_t word_count = space->get_key_word_count();
  const LocalSearchLimits limits{.merge_threshold_bytes = kCommandMergeThresholdBytes};
  LocalSearch search(space, limits);
  search.restart_from_goals();
  const bool is_solvable = search.get_state() == LocalSearchState::kRunning;
  if (!is_solvable) search = LocalSearch(space, limits);
  for (std::vector<KeyWord> nearer_keys; search.complete_next_depth();) {
    std::vector<KeyWord> keys = search.list_keys();
    sort_unique_keys(keys, word_count);
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      visit(builder.build_hint(std::span(keys).subspan(offset, word_count),
                               is_solvable ? std::optional(search.get_depth()) : std::nullopt, {},
                               nearer_keys));
    }
    nearer_keys = std::move(keys);
  }
}

}  // namespace neroli
