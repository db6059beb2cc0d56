#include "cli/commands/pack_checker.h"

#include <fmt/core.h>

#include <utility>

#include "cli/commands/job_support.h"
#include "cli/terminal.h"

namespace neroli::cli {

void PackChecker::check_result(std::size_t input_index, const PuzzleEntry& entry,
                               const client::Json& job) {
  if (!job.contains("result")) return;
  // The stated figures usually apply to the file's own metric and target.
  if (options_.is_strict || (!options_.read_options.metric && !options_.read_options.target))
    compare_stated_figures(entry, job);
  if (!options_.is_strict) return;
  const bool is_unsolvable = job.at("result").at("solvable") == false;
  if (is_unsolvable) report_finding(entry, "the puzzle is unsolvable");
  if (job.contains("analysis")) {
    check_duplicate(entry, job);
  } else if (!is_unsolvable) {
    compare_counts({input_index, entry}, job.at("result"));
  }
}

void PackChecker::compare_counts(const IndexedEntry& entry, const client::Json& result) {
  const auto [first, is_first] = first_entries_.try_emplace(
      std::pair(result.at("reachable_positions"), result.at("goal_positions")), entry);
  if (is_first) return;
  if (auto first_entry = std::exchange(first->second, std::nullopt))
    possible_duplicates_.push_back(std::move(*first_entry));
  possible_duplicates_.push_back(entry);
}

std::optional<std::string> PackChecker::check_duplicate(const PuzzleEntry& entry,
                                                        const client::Json& job) {
  if (!job.contains("analysis")) {
    report_finding(entry, "the analysis for duplicates has failed; run it with --analyze");
    return std::nullopt;
  }
  const auto [original, is_first] =
      originals_.try_emplace(job.at("analysis").at("component_id").get<std::string>(),
                             format_entry_source(entry), entry.name);
  if (is_first) return std::nullopt;
  const auto& [source, name] = original->second;
  report_finding(entry, "the puzzle is a duplicate of " + source);
  return name;
}

void PackChecker::compare_stated_figures(const PuzzleEntry& entry, const client::Json& job) {
  for (const auto& [key, stated] : {std::pair("optimal_moves", entry.stated_moves),
                                    std::pair("reachable_positions", entry.stated_positions)}) {
    if (!stated) continue;
    if (stated->values.empty()) {
      report_finding(entry, fmt::format("the row states {} as {}, which is not a count; write an "
                                        "integer, or \"?\" if it is unknown",
                                        key, quote_text(stated->text)));
      continue;
    }
    const client::Json& found = job.at("result").at(key);
    if (found.is_null() && job.contains("solution_only") &&
        std::string_view(key) != "optimal_moves")
      continue;
    // Databases write 0 moves for an unsolvable puzzle.
    if (stated->can_be(found.is_null() ? 0 : found.get<std::uint64_t>())) continue;
    report_finding(entry, fmt::format("{} is {}, but the row states {}", key, found.dump(),
                                      stated->values.front()));
  }
}

void PackChecker::report_finding(const PuzzleEntry& entry, const std::string& message) {
  const std::string text = fmt::format("{}: {}", format_entry_source(entry), message);
  if (!options_.is_strict) return print_warning(text);
  print_error(text);
  has_error_ = true;
}

}  // namespace neroli::cli
