#include <fmt/format.h>

#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/puzzle_report.h"
#include "cli/result_file.h"
#include "cli/terminal.h"
#include "design/forecast/resource_forecast.h"
#include "puzzle/description.h"
#include "puzzle/result_json.h"
#include "reference/solver.h"

namespace neroli::cli {
namespace {

using client::Json;

ParsedPuzzle read_puzzle(const Options& options) {
  ParsedPuzzle parsed = read_single_puzzle(options.path, options.read_options);
  for (const Diagnostic& warning : parsed.warnings) {
    print_warning(fmt::format("{}: {}", options.path, format_diagnostic(warning)));
  }
  return parsed;
}

std::string describe_search_coverage(const VerifiedResult& verified) {
  const std::optional<ResultComparison>& comparison = verified.comparison;
  if (!comparison) return "The job solved this puzzle, so its search was not repeated.";
  if (comparison->is_complete()) return "A search of this puzzle confirms the figures.";
  std::vector<std::string_view> figures;
  if (comparison->is_optimum_unchecked)
    figures.emplace_back(verified.result.solution ? "optimal_moves" : "solvable");
  if (comparison->are_counts_unchecked) figures.emplace_back("the counts");
  return fmt::format(
      "Not checked: {}. The puzzle is too large to search here, and without puzzle_digest the "
      "result can be that of another version; verify the output of `result ID --json` or "
      "`solve --json`.",
      fmt::join(figures, " and "));
}

}  // namespace

ExitStatus run_check(const Options& options) {
  ExitStatus exit_status = ExitStatus::kSuccess;
  const bool prints_json = options.output_format == OutputFormat::kJson;
  std::string_view separator;
  for (const PuzzleEntry& entry : read_inputs(options)) {
    if (entry.error) {
      exit_status = ExitStatus::kBadInput;
      if (!prints_json) continue;
      fmt::print("{}", format_json_line(
                           create_error_row(entry, "invalid", format_diagnostic(*entry.error))));
    } else if (prints_json) {
      Json description = describe_puzzle(entry.parsed->puzzle, entry.parsed->warnings);
      description["source"] = format_entry_source(entry);
      description["format"] = get_format_name(entry.format);
      description.update(forecast_search(entry.parsed->puzzle));
      fmt::print("{}", format_json_line(description));
    } else {
      fmt::print("{}{}{}Read as {} from {}\n", std::exchange(separator, "\n"),
                 format_puzzle(entry.parsed->puzzle),
                 format_forecast(forecast_search(entry.parsed->puzzle)),
                 get_format_name(entry.format), escape_for_terminal(format_entry_source(entry)));
    }
  }
  return exit_status;
}

ExitStatus run_reference(const Options& options) {
  const Puzzle puzzle = read_puzzle(options).puzzle;
  const PuzzleResult result = solve_reference(
      puzzle, {.thread_count = static_cast<int>(options.resources.thread_count),
               .report_progress = [](std::uint64_t depth, std::uint64_t position_count) {
                 show_progress(fmt::format("depth {}, {} positions so far", depth,
                                           format_count(position_count)));
               }});
  clear_progress();
  fmt::print("{}", options.output_format == OutputFormat::kJson
                       ? format_json_line(encode_result(result))
                       : format_puzzle(puzzle) + format_result(puzzle, result));
  return ExitStatus::kSuccess;
}

ExitStatus run_verify(const Options& options) {
  const auto verified = read_verified_result(read_puzzle(options).puzzle, options.result_path);
  if (!verified) return ExitStatus::kFailure;
  if (const auto& solution = verified->result.solution) {
    fmt::print("OK: {} legal moves reach the goal, and the figures are consistent.\n",
               solution->size());
  } else {
    fmt::print("OK: the figures are consistent; there is no solution to replay.\n");
  }
  fmt::print("{}\n", describe_search_coverage(*verified));
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
