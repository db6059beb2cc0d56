#include "cli/result_file.h"

#include <fmt/core.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/result_json.h"
#include "reference/verifier.h"

namespace neroli::cli {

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

std::optional<PuzzleResult> read_verified_result(const Puzzle& puzzle, const std::string& path) {
  const std::string text = read_file(path);
  std::optional<PuzzleResult> result;
  std::vector<std::string> violations;
  try {
    const nlohmann::ordered_json object = parse_json_text(text);
    const std::string state = object.contains("state") ? object.at("state").dump() : "";
    if (!state.empty() && state != R"("complete")") {
      violations.push_back(fmt::format("the job's state is {}", state));
    } else {
      result = decode_result(object.contains("result") ? object.at("result") : object);
      violations = verify_result(puzzle, *result);
      if (!state.empty() && !result->has_counts() && !object.contains("solution_only")) {
        violations.emplace_back("the counts are null, but the job does not have solution_only");
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  for (const std::string& violation : violations) {
    print_error(fmt::format("{}: {}", path, violation));
  }
  return violations.empty() ? result : std::nullopt;
}

}  // namespace neroli::cli
