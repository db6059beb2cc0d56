#pragma once

// Helpers for this module's tests.

#include <gmock/gmock.h>

#include <algorithm>
#include <ostream>
#include <span>
#include <string>
#include <vector>

#include "puzzle/diagnostic.h"
#include "puzzle/position.h"
#include "puzzle/puzzle.h"

namespace neroli {

inline void PrintTo(const Diagnostic& diagnostic, std::ostream* output) {
  *output << format_diagnostic(diagnostic);
}

inline void PrintTo(const TextPosition& position, std::ostream* output) {
  *output << position.line << ':' << position.column;
}

// Returns the labels of each class, concatenated.
inline std::vector<std::string> list_class_labels(const Puzzle& puzzle) {
  std::vector<std::string> class_labels;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::string& labels = class_labels.emplace_back();
    for (const Piece& piece : piece_class.pieces) labels += piece.label;
  }
  return class_labels;
}

// Sorts the anchors of each class.
inline Position sort_anchors(const Puzzle& puzzle, PieceAnchors anchors) {
  std::span<CellIndex> remaining_anchors = anchors;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::ranges::sort(remaining_anchors.first(piece_class.pieces.size()));
    remaining_anchors = remaining_anchors.subspan(piece_class.pieces.size());
  }
  return anchors;
}

// Matches a callable that throws an InputError whose message contains `text`.
inline auto throws_input_error(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace neroli
