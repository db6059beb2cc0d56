#include <fmt/format.h>

#include <filesystem>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"
#include "puzzle/description.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/result_json.h"
#include "reference/solver.h"
#include "reference/verifier.h"
#include "render/svg.h"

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

// Reads a job or a result object, and prints what is wrong with it. Returns std::nullopt unless it
// has a result that passes verify_result. Throws InputError if it is neither kind of object.
std::optional<PuzzleResult> read_verified_result(const Puzzle& puzzle, const std::string& path) {
  const std::string text = read_file(path);
  std::optional<PuzzleResult> result;
  std::vector<std::string> violations;
  try {
    const Json object = parse_json_text(text);
    const bool is_job = object.contains("state");
    if (is_job && object.at("state") != "complete") {
      violations.push_back(fmt::format("the job's state is {}", object.at("state").dump()));
    } else {
      result = decode_result(object.contains("result") ? object.at("result") : object);
      violations = verify_result(puzzle, *result);
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  for (const std::string& violation : violations) {
    print_error(fmt::format("{}: {}", path, violation));
  }
  return violations.empty() ? result : std::nullopt;
}

// Returns std::nullopt, and prints the cause, if the job does not complete.
std::optional<PuzzleResult> solve_puzzle(const ParsedPuzzle& parsed, const Options& options) {
  SolverSession session(options);
  std::vector<client::JobReply> replies = submit_entries(
      session.get_client(), {PuzzleEntry{.name = parsed.puzzle.name, .parsed = parsed}}, options);
  wait_with_progress(session.get_client(), replies, [](std::size_t) {});
  const client::JobReply& reply = replies.front();
  if (reply.job.contains("result")) return decode_result(reply.job.at("result"));
  print_error(reply.job.is_null() ? reply.error : describe_job_state(reply.job));
  return std::nullopt;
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
      fmt::print("{}", format_json_line(description));
    } else {
      fmt::print("{}{}Read as {} from {}\n", std::exchange(separator, "\n"),
                 format_puzzle(entry.parsed->puzzle), get_format_name(entry.format),
                 escape_for_terminal(format_entry_source(entry)));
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
  const auto result = read_verified_result(read_puzzle(options).puzzle, options.result_path);
  if (!result) return ExitStatus::kFailure;
  if (result->solution) {
    fmt::print("OK: {} legal moves reach the goal, and the figures are consistent.\n",
               result->solution->size());
  } else {
    fmt::print("OK: the figures are consistent; there is no solution to replay.\n");
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_render(const Options& options) {
  const ParsedPuzzle parsed = read_puzzle(options);
  const Puzzle& puzzle = parsed.puzzle;
  // A bad directory must be reported before the search, which can take minutes.
  const std::filesystem::path output_directory = options.output_path;
  if (!output_directory.empty()) create_output_directory(output_directory);
  std::vector<std::pair<std::string, std::string>> images = {{"start", render_start_svg(puzzle)}};
  if (!options.draws_start_only) {
    const auto result = options.result_path.empty()
                            ? solve_puzzle(parsed, options)
                            : read_verified_result(puzzle, options.result_path);
    if (!result) return ExitStatus::kFailure;
    if (result->solution) {
      images.emplace_back("solution", render_solution_svg(puzzle, *result->solution));
    }
    images.emplace_back("histogram", render_histogram_svg(puzzle, *result));
  }
  const std::string stem = std::filesystem::path(options.path).stem();
  for (const auto& [name, svg] : images) {
    const std::filesystem::path path = output_directory / fmt::format("{}-{}.svg", stem, name);
    replace_file(path, svg);
    fmt::print("{}\n", escape_for_terminal(path.string()));
  }
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
