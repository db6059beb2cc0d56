#include "puzzle/labeled_moves.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "puzzle/definition.h"
#include "puzzle/diagnostic.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

bool is_single_move(Metric metric, std::string_view path) {
  if (path.empty()) return false;
  if (metric == Metric::kStep) return path.size() == 1;
  return metric == Metric::kPiece || path.find_first_not_of(path[0]) == std::string_view::npos;
}

}  // namespace

std::vector<PieceAnchors> replay_moves(const Puzzle& puzzle, std::span<const Move> moves) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  ScalarGenerator generator(puzzle);
  std::vector<PieceAnchors> history{get_start_position(puzzle)};
  for (const Move& move : moves) {
    const auto make_error = [&](std::string_view cause) {
      return InputError(fmt::format("move {} (piece {}, path {}): {}", history.size(),
                                    quote_text(move.piece), quote_text(move.path), cause));
    };
    const auto match = std::ranges::find_if(
        pieces, [&](const PieceView& view) { return view.piece->label == move.piece; });
    if (match == pieces.end()) throw make_error("the puzzle has no such piece");
    if (!is_single_move(puzzle.metric, move.path)) {
      throw make_error(
          fmt::format("the path is not one move in the {} metric", get_metric_name(puzzle.metric)));
    }
    const auto piece_index = static_cast<std::size_t>(match - pieces.begin());
    PieceAnchors anchors = history.back();
    for (std::size_t index = 0; index < move.path.size(); ++index) {
      const std::vector<PieceStep> steps = generator.list_steps(anchors);
      const auto step = std::ranges::find_if(steps, [&](const PieceStep& candidate) {
        return candidate.piece_index == piece_index &&
               kDirectionLetters[candidate.direction] == move.path[index];
      });
      if (step == steps.end()) throw make_error(fmt::format("step {} is illegal", index + 1));
      anchors[piece_index] = step->destination;
    }
    if (!generator.get_rules().is_stop(match->class_index, anchors[piece_index]))
      throw make_error("the piece may not stop at the end of the path");
    history.push_back(std::move(anchors));
  }
  return history;
}

Move derive_move(const Puzzle& puzzle, ScalarGenerator& generator, PieceAnchors& anchors,
                 const Position& destination) {
  std::size_t first_index = 0;
  for (const PieceClass& piece_class : puzzle.classes) {
    const std::size_t piece_count = piece_class.pieces.size();
    const auto sources = std::span(anchors).subspan(first_index, piece_count);
    const auto targets = std::span(destination).subspan(first_index, piece_count);
    for (std::size_t index = 0; index < piece_count; ++index) {
      if (std::ranges::binary_search(targets, sources[index])) continue;
      const CellIndex target = *std::ranges::find_if(
          targets, [&](CellIndex anchor) { return std::ranges::count(sources, anchor) == 0; });
      const std::string& label = piece_class.pieces[index].label;
      std::optional<std::string> path = generator.find_path(anchors, first_index + index, target);
      CHECK(path.has_value(), "piece {} has no move from anchor={} to anchor={}", label,
            sources[index], target);
      sources[index] = target;
      return {.piece = label, .path = std::move(*path)};
    }
    first_index += piece_count;
  }
  CHECK(false, "two consecutive positions are equal, piece_count={}", anchors.size());
}

std::vector<Move> derive_solution_moves(const Puzzle& puzzle, std::span<const Position> positions) {
  ScalarGenerator generator(puzzle);
  PieceAnchors anchors = positions.front();
  std::vector<Move> moves;
  for (const Position& position : positions.subspan(1))
    moves.push_back(derive_move(puzzle, generator, anchors, position));
  return moves;
}

}  // namespace neroli
