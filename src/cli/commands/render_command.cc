#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <cstdlib>
#include <filesystem>
#include <set>
#include <utility>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/puzzle_report.h"
#include "cli/result_file.h"
#include "cli/terminal.h"
#include "puzzle/result_json.h"
#include "render/booklet.h"
#include "render/svg.h"

namespace neroli::cli {
namespace {

// Moves RESULT of `render FILE RESULT` from `paths` to `result_path`.
Options separate_result_path(Options options) {
  if (options.paths.size() != 2 || !is_result_file(options.paths.back())) return options;
  if (options.draws_start_only) throw InputError("--start-only excludes a result file");
  options.result_path = options.paths.back();
  options.paths.pop_back();
  return options;
}

// True if each argument is hexadecimal and names no file.
bool are_job_ids(const std::vector<std::string>& arguments) {
  return std::ranges::all_of(arguments, [](const std::string& argument) {
    std::error_code error;
    return !argument.empty() && boost::all(argument, boost::is_xdigit()) &&
           !std::filesystem::exists(argument, error);
  });
}

// Checks the options of `render ID...`, and applies NEROLI_CONFIG, as other commands with IDs do.
Options resolve_job_options(Options options) {
  const char* const config_variable = secure_getenv("NEROLI_CONFIG");
  if (options.config_file.empty() && config_variable != nullptr)
    options.config_file = config_variable;
  if (options.config_file.empty()) {
    throw InputError(
        fmt::format("{}: no such file; for a job ID, pass --config or set NEROLI_CONFIG",
                    options.paths.front()));
  }
  const ReadOptions& read = options.read_options;
  if (read.format != PuzzleFormat::kAuto || read.metric || read.target || read.kind ||
      read.board_size) {
    throw InputError("--format, --metric, --target, --kind and --board-size exclude job IDs");
  }
  return options;
}

// Returns an entry for each of `job_ids`, whose path is a prefix of the ID, and appends its job to
// `replies`.
std::vector<PuzzleEntry> fetch_job_entries(client::JobClient& client,
                                           const std::vector<std::string>& job_ids,
                                           std::vector<client::JobReply>& replies) {
  constexpr std::size_t kIdPrefixLength = 12;
  std::vector<PuzzleEntry> entries;
  for (const std::string& job_id : job_ids) {
    const client::Json& job = replies.emplace_back().job = client.get_job(job_id);
    entries.push_back({.path = job.at("id").get<std::string>().substr(0, kIdPrefixLength),
                       .parsed = ParsedPuzzle{{}, fetch_job_puzzle(client, job), {}}});
  }
  return entries;
}

// Sets the result of each card whose job completes, and prints the cause for each other one.
void wait_for_results(SolverSession& session, const std::vector<PuzzleEntry>& entries,
                      std::vector<client::JobReply> replies, std::vector<BookletCard>& cards) {
  wait_with_progress(session.get_client(), replies, [&](std::size_t index) {
    const client::JobReply& reply = replies[index];
    if (reply.job.contains("result")) {
      cards[index].result = decode_result(reply.job.at("result"));
    } else {
      print_error(fmt::format("{}: {}", format_entry_source(entries[index]),
                              reply.job.is_null() ? reply.error : describe_job_state(reply.job)));
    }
  });
}

// Sets the result of the only card from options.result_path, or prints why not. An image states
// its figures as facts, so a job must confirm those that read_verified_result leaves unchecked.
void load_card_result(const std::vector<PuzzleEntry>& entries, Options options,
                      std::vector<BookletCard>& cards) {
  if (cards.size() > 1) throw InputError("a result file applies to one puzzle, not to a pack");
  std::optional<VerifiedResult> verified =
      read_verified_result(cards[0].puzzle, options.result_path);
  if (!verified) return;
  if (verified->comparison && !verified->comparison->is_complete()) {
    print_warning(
        fmt::format("{}: solving the puzzle again, because the file has no puzzle_digest; "
                    "the output of `result ID --json` or `solve --json` needs no search",
                    options.result_path));
    options.is_solution_only = !verified->result.has_counts();
    SolverSession session(options);
    wait_for_results(session, entries, submit_entries(session.get_client(), entries, options),
                     cards);
    const std::optional<PuzzleResult> searched = std::exchange(cards[0].result, std::nullopt);
    if (!searched) return;
    if (const auto mismatch = find_result_mismatch(verified->result, *searched)) {
      print_error(fmt::format("{}: {}", options.result_path, *mismatch));
      return;
    }
  }
  cards[0].result = std::move(verified->result);
}

void write_output_file(const std::filesystem::path& path, std::string_view contents) {
  replace_file(path, contents);
  fmt::print("{}\n", escape_for_terminal(path.string()));
}

// Returns "STEM", "STEM-LINE" for a row of a pack, or "STEM-INDEX" for an element of a JSON array,
// with a suffix if it is in `used_stems`.
std::string choose_image_stem(const PuzzleEntry& entry, bool is_only_entry,
                              std::set<std::string>& used_stems) {
  std::string base = std::filesystem::path(entry.path).stem();
  if (entry.line_number && !is_only_entry) base += fmt::format("-{}", *entry.line_number);
  if (const std::size_t bracket = entry.path.rfind('[');
      !entry.line_number && !is_only_entry && entry.format == PuzzleFormat::kJson &&
      bracket != std::string::npos && entry.path.ends_with(']')) {
    base =
        fmt::format("{}-{}", std::filesystem::path(entry.path.substr(0, bracket)).stem().string(),
                    entry.path.substr(bracket + 1, entry.path.size() - bracket - 2));
  }
  std::string stem = base;
  for (int number = 2; !used_stems.insert(stem).second; ++number) {
    stem = fmt::format("{}.{}", base, number);
  }
  return stem;
}

// Returns an empty string unless `path` is a readable regular file.
std::string read_existing_image(const std::string& path) {
  std::error_code error;
  try {
    return std::filesystem::is_regular_file(path, error) ? read_file(path) : "";
  } catch (const InputError&) {
    return "";
  }
}

void remove_rendered_image(const std::string& path) {
  if (!is_rendered_svg(read_existing_image(path))) return;
  std::error_code error;
  std::filesystem::remove(path, error);
  if (error) throw InputError(fmt::format("cannot remove {}: {}", path, error.message()));
}

// The paths of the start, the solution and the histogram.
using ImagePaths = std::array<std::string, 3>;

// Returns the paths for each entry. Throws InputError if one leads to an input.
std::vector<ImagePaths> choose_image_paths(const std::vector<PuzzleEntry>& entries,
                                           const Options& options) {
  std::vector<ImagePaths> paths;
  std::set<std::string> used_stems;
  for (const PuzzleEntry& entry : entries) {
    const std::string prefix = std::filesystem::path(options.output_path) /
                               choose_image_stem(entry, entries.size() == 1, used_stems);
    paths.push_back({prefix + "-start.svg", prefix + "-solution.svg", prefix + "-histogram.svg"});
    for (const std::string& path : paths.back()) {
      // The check lists each input directory, so it skips the files that cannot be inputs.
      std::error_code error;
      if (std::filesystem::exists(path, error) && !is_rendered_svg(read_existing_image(path)))
        check_output_is_no_input(options, path);
    }
  }
  return paths;
}

void write_card_images(const BookletCard& card, const ImagePaths& paths) {
  const Puzzle& puzzle = card.puzzle;
  const std::optional<PuzzleResult>& result = card.result;
  const auto& [start_path, solution_path, histogram_path] = paths;
  const std::string start_image = render_start_svg(puzzle);
  const bool has_solution = result && result->solution;
  const bool has_histogram = result && !result->depth_histogram.empty();
  // An image of an earlier version of the puzzle would pass for this one's.
  if (result || read_existing_image(start_path) != start_image) {
    if (!has_solution) remove_rendered_image(solution_path);
    if (!has_histogram) remove_rendered_image(histogram_path);
  }
  write_output_file(start_path, start_image);
  if (has_solution)
    write_output_file(solution_path, render_solution_svg(puzzle, *result->solution));
  if (has_histogram) write_output_file(histogram_path, render_histogram_svg(puzzle, *result));
}

void write_booklet_file(const std::vector<BookletCard>& cards, const Options& options) {
  const PdfDocument booklet = render_booklet(cards, options.booklet);
  write_output_file(options.booklet_path, booklet.bytes);
  if (booklet.missing_characters.empty()) return;
  print_warning(
      fmt::format(R"(the booklet has "?" for {}: pass a --font that has these characters)",
                  booklet.missing_characters));
}

}  // namespace

ExitStatus run_render(const Options& parsed_options) {
  const bool has_job_ids = are_job_ids(parsed_options.paths);
  const Options options =
      has_job_ids ? resolve_job_options(parsed_options) : separate_result_path(parsed_options);
  if (options.draws_start_only && options.booklet.card_back == CardBack::kSolution)
    throw InputError("--start-only excludes --backs solution");
  std::optional<SolverSession> session;
  if (has_job_ids || (options.result_path.empty() && !options.draws_start_only))
    session.emplace(options);
  std::vector<client::JobReply> replies;
  const std::vector<PuzzleEntry> entries =
      has_job_ids ? fetch_job_entries(session->get_client(), options.paths, replies)
                  : read_inputs(options);
  std::vector<BookletCard> cards;
  for (const PuzzleEntry& entry : entries) {
    if (!entry.parsed) return ExitStatus::kBadInput;
    cards.push_back({.puzzle = entry.parsed->puzzle,
                     .tier = entry.tier,
                     .has_positional_labels = entry.format == PuzzleFormat::kHuarongDao});
  }
  if (!options.booklet_path.empty()) check_booklet(cards, options.booklet);
  check_output_is_no_input(options, options.booklet_path);
  // A bad directory must be reported before the search, which can take minutes.
  const std::filesystem::path output_directory = options.output_path;
  for (const auto& directory : {output_directory, options.booklet_path.parent_path()}) {
    if (!directory.empty()) create_output_directory(directory);
  }
  std::vector<ImagePaths> image_paths;
  if (options.booklet_path.empty() || !output_directory.empty())
    image_paths = choose_image_paths(entries, options);

  if (!options.result_path.empty()) {
    load_card_result(entries, options, cards);
  } else if (!options.draws_start_only) {
    if (!has_job_ids) replies = submit_entries(session->get_client(), entries, options);
    wait_for_results(*session, entries, std::move(replies), cards);
    session.reset();
  }
  const auto lacks_result = [](const BookletCard& card) { return !card.result; };
  if (!options.draws_start_only && std::ranges::any_of(cards, lacks_result)) {
    return ExitStatus::kFailure;
  }

  if (!options.booklet_path.empty()) write_booklet_file(cards, options);
  for (std::size_t index = 0; index < image_paths.size(); ++index)
    write_card_images(cards[index], image_paths[index]);
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
