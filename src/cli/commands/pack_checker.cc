#include "cli/commands/pack_checker.h"

#include <fmt/core.h>

#include <utility>

#include "cli/commands/job_support.h"
#include "cli/terminal.h"

namespace neroli::cli {

void PackChecker::check_result(const PuzzleEntry& entry, const client::Json& job) {
  if (!job.contains("result")) return;
  // The stated figures usually apply to the file's own metric and target.
  if (options_.is_strict || (!options_.read_options.metric && !options_.read_options.target))
    compare_stated_figures(entry, job);
  if (!options_.is_strict) return;
  if (job.at("result").at("solvable") == false) report_finding(entry, "the puzzle is unsolvable");
  if (!job.contains("analysis")) return;
  const auto [first, is_first] = first_sources_.try_emplace(
      job.at("analysis").at("component_id").get<std::string>(), format_entry_source(entry));
  if (!is_first) report_finding(entry, "the puzzle is a duplicate of " + first->second);
}

void PackChecker::compare_stated_figures(const PuzzleEntry& entry, const client::Json& job) {
  for (const auto& [key, stated] : {std::pair("optimal_moves", entry.stated_moves),
                                    std::pair("reachable_positions", entry.stated_positions)}) {
    const client::Json& found = job.at("result").at(key);
    if (found.is_null() && job.contains("solution_only") &&
        std::string_view(key) != "optimal_moves")
      continue;
    // Databases write 0 moves for an unsolvable puzzle.
    if (!stated || *stated == (found.is_null() ? 0 : found.get<std::uint64_t>())) continue;
    report_finding(entry,
                   fmt::format("{} is {}, but the row states {}", key, found.dump(), *stated));
  }
}

void PackChecker::report_finding(const PuzzleEntry& entry, const std::string& message) {
  const std::string text = fmt::format("{}: {}", format_entry_source(entry), message);
  if (!options_.is_strict) return print_warning(text);
  print_error(text);
  has_error_ = true;
}

}  // namespace neroli::cli
