#include "puzzle/solution.h"

#include <algorithm>
#include <string_view>

#include "puzzle/position.h"

namespace neroli {
namespace {

// True if `text` is `label`, followed by one or more segments such as "D2".
bool is_card_move_of(std::string_view text, std::string_view label) {
  while (text.size() > label.size() && text.starts_with(label)) {
    const std::size_t index = text.find_last_not_of("0123456789");
    if (index == std::string_view::npos || index + 1 == text.size() || text[index + 1] == '0' ||
        std::string_view("UDLR").find(text[index]) == std::string_view::npos) {
      return false;
    }
    text = text.substr(0, index);
    if (text == label) return true;
  }
  return false;
}

}  // namespace

std::vector<std::string> find_unmoved_pieces(const Puzzle& puzzle, std::span<const Move> moves) {
  std::vector<PieceView> pieces = list_pieces(puzzle);
  std::ranges::sort(pieces, {}, [](const PieceView& view) { return view.piece->start_anchor; });
  std::vector<std::string> labels;
  for (const PieceView& view : pieces) {
    const std::string& label = view.piece->label;
    const auto moves_piece = [&](const Move& move) {
      return move.piece == label || std::ranges::count(move.with, label) > 0;
    };
    if (std::ranges::none_of(moves, moves_piece)) labels.push_back(label);
  }
  return labels;
}

std::string format_card_move(const Puzzle& puzzle, const Move& move) {
  std::string text = move.piece;
  for (const std::string& label : move.with) text.append("+").append(label);
  if (!move.with.empty()) text += ':';
  for (std::size_t begin = 0; begin < move.path.size();) {
    const std::size_t end =
        std::min(move.path.find_first_not_of(move.path[begin], begin), move.path.size());
    text += move.path[begin];
    text += std::to_string(end - begin);
    begin = end;
  }
  if (!move.with.empty()) return text;
  for (const PieceClass& piece_class : puzzle.classes) {
    for (const Piece& piece : piece_class.pieces) {
      if (piece.label != move.piece && is_card_move_of(text, piece.label)) {
        return text.insert(move.piece.size(), 1, ':');
      }
    }
  }
  return text;
}

}  // namespace neroli
