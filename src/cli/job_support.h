#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "cli/exit_status.h"
#include "cli/options.h"
#include "client/job_client.h"

// What several commands share.
namespace neroli::cli {

// Returns a client of the cluster that --config or NEROLI_CONFIG names. Throws InputError.
client::JobClient connect_to_cluster(const Options& options);

// Reads options.paths in order, and prints each error and warning to standard error.
std::vector<PuzzleEntry> read_inputs(const Options& options);

// Returns "PATH" or "PATH:LINE".
std::string format_entry_source(const PuzzleEntry& entry);

// Returns the table row of an entry that did not become a job.
client::Json create_error_row(const PuzzleEntry& entry, const char* state,
                              const std::string& error);

// Waits until no reply is pending, with a progress line on a terminal. Calls `on_ended` with each
// index in ascending order, as soon as that reply and all before it have ended.
void wait_with_progress(client::JobClient& client, std::span<client::JobReply> replies,
                        const std::function<void(std::size_t)>& on_ended);

}  // namespace neroli::cli
