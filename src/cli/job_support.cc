#include "cli/job_support.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <iterator>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"

namespace neroli::cli {

using std::chrono::milliseconds;

client::JobClient connect_to_cluster(const Options& options) {
  if (options.config_file.empty()) {
    throw InputError("no cluster is given: pass --config DIR/cluster.toml or set NEROLI_CONFIG");
  }
  client::ClusterAccess access = create_cluster_access(load_cluster_config(options.config_file));
  access.retry_timeout = std::chrono::duration_cast<milliseconds>(
      std::chrono::duration<double>(options.retry_timeout_seconds));
  return client::JobClient(std::move(access));
}

std::vector<PuzzleEntry> read_inputs(const Options& options) {
  std::vector<PuzzleEntry> entries;
  for (const std::string& path : options.paths) {
    std::ranges::move(read_puzzle_entries(path, options.read_options), std::back_inserter(entries));
  }
  for (const PuzzleEntry& entry : entries) {
    if (entry.error) {
      print_error(format_entry_diagnostic(entry, *entry.error));
      continue;
    }
    for (const Diagnostic& warning : entry.parsed->warnings) {
      print_warning(format_entry_diagnostic(entry, warning));
    }
  }
  return entries;
}

std::string format_entry_source(const PuzzleEntry& entry) {
  return entry.line_number ? fmt::format("{}:{}", entry.path, *entry.line_number) : entry.path;
}

client::Json create_error_row(const PuzzleEntry& entry, const char* state,
                              const std::string& error) {
  return {{"name", entry.name},
          {"source", format_entry_source(entry)},
          {"state", state},
          {"error", error}};
}

void wait_with_progress(client::JobClient& client, std::span<client::JobReply> replies,
                        const std::function<void(std::size_t)>& on_ended) {
  const auto start_time = std::chrono::steady_clock::now();
  std::size_t ended_count = 0;
  const auto on_update = [&] {
    for (; ended_count < replies.size() && !replies[ended_count].is_pending(); ++ended_count) {
      clear_progress();
      on_ended(ended_count);
    }
    std::fflush(stdout);
    if (ended_count == replies.size()) return;
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    const client::Json& job = replies[ended_count].job;
    show_progress(fmt::format(
        "{:.1f} s  {}{}  {}", elapsed.count(),
        replies.size() > 1 ? fmt::format("{}/{}  ", ended_count + 1, replies.size()) : "",
        describe_job_state(job), job.at("name").get<std::string>()));
  };
  client.wait_for_jobs(replies, milliseconds(is_progress_visible() ? 250 : 2000), on_update);
}

}  // namespace neroli::cli
