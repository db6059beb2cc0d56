#include "puzzle/solution.h"

#include <algorithm>

#include "puzzle/position.h"

namespace neroli {

std::vector<std::string> find_unmoved_pieces(const Puzzle& puzzle, std::span<const Move> moves) {
  std::vector<PieceView> pieces = list_pieces(puzzle);
  std::ranges::sort(pieces, {}, [](const PieceView& view) { return view.piece->start_anchor; });
  std::vector<std::string> labels;
  for (const PieceView& view : pieces) {
    if (std::ranges::find(moves, view.piece->label, &Move::piece) == moves.end()) {
      labels.push_back(view.piece->label);
    }
  }
  return labels;
}

std::string format_card_move(const Move& move) {
  std::string text = move.piece;
  for (std::size_t begin = 0; begin < move.path.size();) {
    const std::size_t end =
        std::min(move.path.find_first_not_of(move.path[begin], begin), move.path.size());
    text += move.path[begin];
    text += std::to_string(end - begin);
    begin = end;
  }
  return text;
}

}  // namespace neroli
