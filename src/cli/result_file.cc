#include "cli/result_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "api/job_json.h"
#include "base/errors.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/result_json.h"
#include "reference/verifier.h"

namespace neroli::cli {
namespace {

// A solution of a finer metric also replays under a coarser one, but is not optimal there.
std::optional<std::string> find_metric_mismatch(const Puzzle& puzzle,
                                                const nlohmann::ordered_json& object,
                                                const PuzzleResult& result) {
  const std::string metric(get_metric_name(puzzle.metric));
  if (object.contains("metric") && object.at("metric") != metric) {
    return fmt::format("the job's metric is {}, but the puzzle's is {}; pass that as --metric",
                       object.at("metric").dump(), metric);
  }
  if (!result.solution || puzzle.metric == Metric::kStep) return std::nullopt;
  const auto move = std::ranges::adjacent_find(*result.solution, [&](const Move& left,
                                                                     const Move& right) {
    return left.piece == right.piece && left.with == right.with &&
           (puzzle.metric == Metric::kPiece || left.path.substr(0, 1) == right.path.substr(0, 1));
  });
  if (move == result.solution->end()) return std::nullopt;
  const auto number = move - result.solution->begin() + 1;
  return fmt::format("moves {} and {} are one move in the {} metric; pass the result's --metric",
                     number, number + 1, metric);
}

// The moves of an earlier version of a design can be legal in `puzzle` without being optimal.
std::optional<std::string> find_digest_mismatch(const Puzzle& puzzle,
                                                const nlohmann::ordered_json& object) {
  const std::string digest = format_puzzle_digest(puzzle);
  if (object.at("puzzle_digest") == digest) return std::nullopt;
  return fmt::format(
      R"(the job solved another puzzle: its puzzle_digest is {}, not "{}"; solve this one again)",
      object.at("puzzle_digest").dump(), digest);
}

}  // namespace

bool is_result_file(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!is_regular_file(status)) return is_fifo(status);
  try {
    const nlohmann::json object = parse_json_text(read_file(path));
    return object.contains("state") || object.contains("result") || object.contains("solvable");
  } catch (const InputError&) {
    return false;
  }
}

std::optional<VerifiedResult> read_verified_result(const Puzzle& puzzle, const std::string& path) {
  const std::string text = read_file(path);
  PuzzleResult result;
  std::optional<ResultComparison> comparison;
  std::vector<std::string> violations;
  try {
    const nlohmann::ordered_json object = parse_json_text(text);
    const std::string state = object.contains("state") ? object.at("state").dump() : "";
    if (!state.empty() && state != R"("complete")") {
      violations.push_back(fmt::format("the job's state is {}", state));
    } else {
      result = decode_result(object.contains("result") ? object.at("result") : object);
      violations = verify_result(puzzle, result);
      if (const auto cause = find_metric_mismatch(puzzle, object, result))
        violations.push_back(*cause);
      if (!state.empty() && !result.has_counts() && !object.contains("solution_only")) {
        violations.emplace_back("the counts are null, but the job does not have solution_only");
      }
      if (violations.empty()) {
        if (!object.contains("puzzle_digest"))
          comparison = compare_with_local_search(puzzle, result);
        if (const auto cause =
                comparison ? comparison->mismatch : find_digest_mismatch(puzzle, object))
          violations.push_back(*cause);
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  for (const std::string& violation : violations) {
    print_error(fmt::format("{}: {}", path, violation));
  }
  if (!violations.empty()) return std::nullopt;
  return VerifiedResult{std::move(result), std::move(comparison)};
}

}  // namespace neroli::cli
