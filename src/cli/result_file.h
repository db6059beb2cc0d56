#pragma once

#include <optional>
#include <string>

#include "design/analysis/result_comparison.h"
#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// Files that hold a job object or a result object.
namespace neroli::cli {

// False for a puzzle file or a directory. A pipe cannot be read twice, and counts as a result.
bool is_result_file(const std::string& path);

struct VerifiedResult {
  PuzzleResult result;
  // Absent if the job's puzzle_digest identifies the puzzle.
  std::optional<ResultComparison> comparison;
};

// Reads a job or a result object, and prints what is wrong with it. Returns std::nullopt unless it
// has a result that passes verify_result, and that neither the job's puzzle_digest nor
// compare_with_local_search attributes to another puzzle. Throws InputError if it is neither kind
// of object.
std::optional<VerifiedResult> read_verified_result(const Puzzle& puzzle, const std::string& path);

}  // namespace neroli::cli
