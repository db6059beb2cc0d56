#pragma once

#include <string>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

namespace neroli {

// Replays the solution and checks that the result's fields are consistent with each other and with
// `puzzle`. Returns one message per violation; none if the result passes. It does not search, so
// it proves neither the counts nor optimality.
std::vector<std::string> verify_result(const Puzzle& puzzle, const PuzzleResult& result);

}  // namespace neroli
