#pragma once

#include <vector>

#include "puzzle/definition.h"
#include "puzzle/diagnostic.h"
#include "puzzle/puzzle.h"

namespace neroli {

struct ParsedPuzzle {
  PuzzleDefinition definition;  // format_native_json(definition) is the body of POST /v1/jobs.
  Puzzle puzzle;
  std::vector<Diagnostic> warnings;
};

// Validates `definition`, applies the defaults and groups identical pieces into classes.
// To override the metric, set definition.metric first. Throws PuzzleError.
//
// In the result, goals are distinct and sorted. Each goal anchor keeps its piece on the board, but
// the piece need not be allowed there: such a goal is unreachable.
ParsedPuzzle resolve_puzzle(PuzzleDefinition definition);

}  // namespace neroli
