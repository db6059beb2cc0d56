#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <chrono>

#include "cli/launch/temporary_cluster.h"
#include "cli/options.h"
#include "client/job_client.h"

// What several commands share.
namespace neroli::cli {

// Throws InputError unless --config or NEROLI_CONFIG is given.
void require_config_file(const Options& options);

// Returns a client of the cluster that --config or NEROLI_CONFIG names. Throws InputError.
client::JobClient connect_to_cluster(const Options& options);

// A client of the cluster that --config names or, without that option, of a temporary cluster.
// Create it before reading the inputs: forked nodes count the inherited heap toward --memory.
class SolverSession {
 public:
  explicit SolverSession(const Options& options);
  client::JobClient& get_client() { return *client_; }

 private:
  std::optional<TemporaryCluster> cluster_;
  std::optional<client::JobClient> client_;
};

// Returns the puzzle of `job`, with the job's name.
Puzzle fetch_job_puzzle(client::JobClient& client, const client::Json& job);

// Reads options.paths in order, and prints each error and warning to standard error.
void visit_inputs(const Options& options, const EntryVisitor& on_entry);
std::vector<PuzzleEntry> read_inputs(const Options& options);

// Throws InputError if writing `output_path` would replace a file that the command reads, or one
// that a cluster or a node uses, also without options.config_file.
void check_output_is_no_input(const Options& options, const std::filesystem::path& output_path);

// Returns "PATH" or "PATH:LINE".
std::string format_entry_source(const PuzzleEntry& entry);

// Returns the table row of an entry that did not become a job.
client::Json create_error_row(const PuzzleEntry& entry, const char* state,
                              const std::string& error);

// Returns one reply per entry. That of an entry with an error has neither a status nor a job.
// `first_index` is the number of the command's entries that precede `entries`.
std::vector<client::JobReply> submit_entries(client::JobClient& client,
                                             const std::vector<PuzzleEntry>& entries,
                                             const Options& options, std::size_t first_index = 0);

// What a progress line shows of the jobs beyond those that are awaited.
struct PackProgress {
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  std::size_t preceding_count = 0;
  std::size_t following_count = 0;
};

// Waits until no reply is pending, with a progress line on a terminal. Calls `on_ended` with each
// index in ascending order, as soon as that reply and all before it have ended.
void wait_with_progress(client::JobClient& client, std::span<client::JobReply> replies,
                        const std::function<void(std::size_t)>& on_ended,
                        const PackProgress& pack = {});

// Returns the tag of the jobs that compare the cards of the pack `tag`. That one lists each card
// once.
std::string format_duplicate_check_tag(std::string_view tag);

// Visits the jobs that a command's `filter` selects, with the duplicate checks of its tag. The
// newest come first, so that no queued job starts because the command has ended an older one.
void visit_selected_jobs(client::JobClient& client, client::QueryParameters filter,
                         const std::function<void(const client::Json&)>& visit_job);

}  // namespace neroli::cli
