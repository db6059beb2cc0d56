#pragma once

#include <vector>

#include "puzzle/definition.h"
#include "puzzle/diagnostic.h"
#include "puzzle/puzzle.h"

namespace neroli {

// Returns what is legal but suspicious in `puzzle`, which was resolved from `definition`.
std::vector<Diagnostic> collect_warnings(const PuzzleDefinition& definition, const Puzzle& puzzle);

}  // namespace neroli
