#include <fmt/core.h>

#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"

namespace neroli::cli {
namespace {

using client::JobReply;
using client::Json;

constexpr std::size_t kMaxNameWidth = 40;

// Prints the outcome of each entry, and accumulates the exit status.
class OutcomePrinter {
 public:
  OutcomePrinter(const std::vector<PuzzleEntry>& entries, const Options& options, bool shows_id)
      : table_{.format = options.output_format, .shows_id = shows_id},
        uses_table_(entries.size() > 1 || options.output_format != OutputFormat::kText) {
    for (const PuzzleEntry& entry : entries) {
      table_.name_width = std::clamp(entry.name.size(), table_.name_width, kMaxNameWidth);
    }
    if (uses_table_) fmt::print("{}", table_.format_header());
  }

  void print_outcome(const PuzzleEntry& entry, JobReply& reply) {
    const Json row = create_row(entry, reply);
    if (uses_table_) {
      fmt::print("{}", table_.format_row(row));
    } else if (!reply.job.is_null() && table_.shows_id) {
      fmt::print("{}\n", row.at("id").get<std::string>());
    } else if (row.contains("result")) {
      const Puzzle& puzzle = entry.parsed->puzzle;
      fmt::print("{}{}", format_puzzle(puzzle), format_job(puzzle, row));
    }
  }

  [[nodiscard]] ExitStatus get_exit_status() const { return exit_status_; }

 private:
  Json create_row(const PuzzleEntry& entry, JobReply& reply) {
    if (entry.error) {
      exit_status_ = std::max(exit_status_, ExitStatus::kBadInput);
      return create_error_row(entry, "invalid", format_diagnostic(*entry.error));
    }
    if (reply.job.is_null()) {
      const bool is_unknown = client::is_retryable_status(reply.status);
      report_error(entry, reply.error,
                   is_unknown ? ExitStatus::kUnavailable : ExitStatus::kBadInput);
      return create_error_row(entry, is_unknown ? "unknown" : "invalid", reply.error);
    }
    if (!reply.is_pending() && !reply.job.contains("result")) {
      report_error(entry, describe_job_state(reply.job), ExitStatus::kFailure);
    }
    if (table_.format == OutputFormat::kCsv) reply.job["source"] = format_entry_source(entry);
    return reply.job;
  }

  void report_error(const PuzzleEntry& entry, const std::string& message, ExitStatus status) {
    print_error(fmt::format("{}: {}", format_entry_source(entry), message));
    exit_status_ = std::max(exit_status_, status);
  }

  JobTable table_;
  bool uses_table_;
  ExitStatus exit_status_ = ExitStatus::kSuccess;
};

// Warns if a database row states other figures than the search found.
void compare_stated_figures(const PuzzleEntry& entry, const Json& job) {
  if (!job.contains("result")) return;
  for (const auto& [key, stated] : {std::pair("optimal_moves", entry.stated_moves),
                                    std::pair("reachable_positions", entry.stated_positions)}) {
    const Json& found = job.at("result").at(key);
    // Databases write 0 moves for an unsolvable puzzle.
    if (!stated || *stated == (found.is_null() ? 0 : found.get<std::uint64_t>())) continue;
    print_warning(fmt::format("{}: {} is {}, but the row states {}", format_entry_source(entry),
                              key, found.dump(), *stated));
  }
}

bool has_valid_entry(const std::vector<PuzzleEntry>& entries) {
  return std::ranges::any_of(entries, [](const PuzzleEntry& entry) { return !entry.error; });
}

}  // namespace

ExitStatus run_solve(const Options& options) {
  const std::vector<PuzzleEntry> entries = read_inputs(options);
  if (!has_valid_entry(entries)) return ExitStatus::kBadInput;
  SolverSession session(options);
  std::vector<JobReply> replies = submit_entries(session.get_client(), entries, options);
  OutcomePrinter printer(entries, options, /*shows_id=*/false);
  wait_with_progress(session.get_client(), replies, [&](std::size_t index) {
    printer.print_outcome(entries[index], replies[index]);
    if (!options.read_options.metric && !options.read_options.target) {
      compare_stated_figures(entries[index], replies[index].job);
    }
  });
  return printer.get_exit_status();
}

ExitStatus run_submit(const Options& options) {
  const std::vector<PuzzleEntry> entries = read_inputs(options);
  if (!has_valid_entry(entries)) return ExitStatus::kBadInput;
  client::JobClient client = connect_to_cluster(options);
  std::vector<JobReply> replies = submit_entries(client, entries, options);
  OutcomePrinter printer(entries, options, /*shows_id=*/true);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    printer.print_outcome(entries[index], replies[index]);
  }
  return printer.get_exit_status();
}

}  // namespace neroli::cli
