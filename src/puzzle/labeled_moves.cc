#include "puzzle/labeled_moves.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "puzzle/diagnostic.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

const std::string& get_piece_label(const Puzzle& puzzle, const RuleTable& rules,
                                   PieceIndex piece_index) {
  const std::vector<std::size_t>& classes = rules.get_piece_classes();
  const auto first_index =
      std::ranges::lower_bound(classes, classes[piece_index]) - classes.begin();
  return puzzle.classes[classes[piece_index]].pieces[piece_index - first_index].label;
}

}  // namespace

void visit_move_positions(const Puzzle& puzzle, std::span<const Move> moves,
                          const std::function<void(const PieceAnchors&)>& on_position) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  ScalarGenerator generator(puzzle);
  PieceAnchors anchors = get_start_position(puzzle);
  on_position(anchors);
  for (const Move& move : moves) {
    const auto make_error = [&](std::string_view cause) {
      return InputError(fmt::format("move {} (piece {}, path {}): {}", &move - moves.data() + 1,
                                    quote_text(move.piece), quote_text(move.path), cause));
    };
    std::vector<PieceIndex> members;
    const auto add_member = [&](const std::string& label) {
      const auto match = std::ranges::find_if(
          pieces, [&](const PieceView& view) { return view.piece->label == label; });
      if (match == pieces.end())
        throw make_error("the puzzle has no such piece: " + quote_text(label));
      members.push_back(static_cast<PieceIndex>(match - pieces.begin()));
    };
    add_member(move.piece);
    std::ranges::for_each(move.with, add_member);
    if (const auto cause = generator.follow_path(anchors, members, move.path))
      throw make_error(*cause);
    on_position(anchors);
  }
}

std::vector<PieceAnchors> replay_moves(const Puzzle& puzzle, std::span<const Move> moves) {
  std::vector<PieceAnchors> history;
  visit_move_positions(puzzle, moves,
                       [&](const PieceAnchors& anchors) { history.push_back(anchors); });
  return history;
}

Move derive_move(const Puzzle& puzzle, ScalarGenerator& generator, PieceAnchors& anchors,
                 const Position& destination) {
  std::optional<ScalarGenerator::TracedMove> traced = generator.find_move_to(anchors, destination);
  CHECK(traced.has_value(), "no move connects two consecutive positions, piece_count={}",
        anchors.size());
  const auto [members, distance] = traced->move;
  Move move{.piece = get_piece_label(puzzle, generator.get_rules(), members.front()),
            .path = std::move(traced->path)};
  std::vector<PieceIndex> others(members.begin() + 1, members.end());
  std::ranges::sort(others, {}, [&](PieceIndex index) { return anchors[index]; });
  for (const PieceIndex index : others)
    move.with.push_back(get_piece_label(puzzle, generator.get_rules(), index));
  for (const PieceIndex index : members) anchors[index] += distance;
  return move;
}

}  // namespace neroli
