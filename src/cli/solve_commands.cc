#include <fmt/core.h>

#include <algorithm>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "cli/cluster_access.h"
#include "cli/commands.h"
#include "cli/job_support.h"
#include "cli/puzzle_report.h"
#include "cli/temporary_cluster.h"
#include "cli/terminal.h"
#include "puzzle/native_format.h"

namespace neroli::cli {
namespace {

using client::JobReply;
using client::Json;

constexpr std::size_t kMaxNameWidth = 40;

// Returns one reply per entry. That of an entry with an error has neither a status nor a job.
std::vector<JobReply> submit_entries(client::JobClient& client,
                                     const std::vector<PuzzleEntry>& entries,
                                     const Options& options) {
  const std::string key = options.idempotency_key.empty()
                              ? to_string(boost::uuids::random_generator()())
                              : options.idempotency_key;
  std::vector<Json> submissions;
  std::vector<std::size_t> entry_indices;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].error) continue;
    Json puzzle = encode_definition(entries[index].parsed->definition);
    puzzle["name"] = entries[index].name;
    // The index keeps equal puzzles with different names apart.
    submissions.push_back(
        {{"puzzle", std::move(puzzle)},
         {"idempotency_key", entries.size() == 1 ? key : fmt::format("{}:{}", key, index)},
         {"max_positions", options.max_positions},
         {"hardest_start", options.finds_hardest_start},
         {"force", options.forces_search}});
    entry_indices.push_back(index);
  }
  std::vector<JobReply> submitted = client.submit_jobs(submissions);
  std::vector<JobReply> replies(entries.size());
  for (std::size_t index = 0; index < submitted.size(); ++index) {
    replies[entry_indices[index]] = std::move(submitted[index]);
  }
  return replies;
}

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

bool has_valid_entry(const std::vector<PuzzleEntry>& entries) {
  return std::ranges::any_of(entries, [](const PuzzleEntry& entry) { return !entry.error; });
}

ExitStatus solve_entries(client::JobClient client, const std::vector<PuzzleEntry>& entries,
                         const Options& options) {
  std::vector<JobReply> replies = submit_entries(client, entries, options);
  OutcomePrinter printer(entries, options, /*shows_id=*/false);
  wait_with_progress(client, replies, [&](std::size_t index) {
    printer.print_outcome(entries[index], replies[index]);
  });
  return printer.get_exit_status();
}

}  // namespace

ExitStatus run_solve(const Options& options) {
  const std::vector<PuzzleEntry> entries = read_inputs(options);
  if (!has_valid_entry(entries)) return ExitStatus::kBadInput;
  if (!options.config_file.empty()) {
    return solve_entries(connect_to_cluster(options), entries, options);
  }
  const TemporaryCluster cluster(options.node_count, options.resources);
  client::ClusterAccess access = create_cluster_access(cluster.get_config());
  // The supervisor reports a cluster that has stopped, so one that does not answer is only busy.
  access.retry_timeout = std::chrono::hours(24);
  return solve_entries(client::JobClient(std::move(access)), entries, options);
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
