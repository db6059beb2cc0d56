#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"
#include "jobs/job_service.h"

namespace neroli::cli {
namespace {

using client::Json;

void print_job_state(const Json& job, const Options& options) {
  if (options.output_format == OutputFormat::kJson) {
    fmt::print("{}", format_json_line(job));
    return;
  }
  fmt::print("{}\n", escape_for_terminal(fmt::format("{}: {}", job.at("name").get<std::string>(),
                                                     describe_job_state(job))));
}

std::vector<Json> list_cancellable_jobs(client::JobClient& client, client::QueryParameters filter) {
  if (std::ranges::all_of(filter, [](const auto& item) { return item.second.empty(); })) {
    throw InputError("pass job IDs, --tag, --name or --state (see --help)");
  }
  if (filter["state"].empty()) filter["state"] = "queued,running";
  // A node takes an empty list for all states.
  if (filter["state"].find_first_not_of(',') == std::string::npos) {
    throw InputError(fmt::format("--state \"{}\" names no state", filter["state"]));
  }
  std::vector<Json> job_ids;
  visit_selected_jobs(client, std::move(filter), [&](const Json& job) {
    if (client::is_pending_job(job)) job_ids.push_back(job.at("id"));
  });
  if (job_ids.empty()) print_warning("no queued or running job matches");
  return job_ids;
}

}  // namespace

ExitStatus run_jobs(const Options& options) {
  constexpr std::size_t kNameWidth = 24;
  JobTable table{.format = options.output_format, .name_width = kNameWidth, .shows_id = true};
  std::string header = table.format_header();  // Is not printed if the first request fails.
  std::size_t job_count = 0;
  const std::size_t job_limit = options.job_limit == 0 ? SIZE_MAX : options.job_limit;
  client::QueryParameters parameters = options.job_filter;
  parameters["limit"] = std::to_string(std::min(job_limit, kMaxPageSize));
  connect_to_cluster(options).list_jobs(parameters, [&](const Json& job) {
    fmt::print("{}{}", std::exchange(header, {}), table.format_row(job));
    return ++job_count < job_limit;
  });
  fmt::print("{}", header);
  return ExitStatus::kSuccess;
}

ExitStatus run_status(const Options& options) {
  const Json job = connect_to_cluster(options).get_job(options.job_id);
  print_job_state(job, options);
  if (options.output_format == OutputFormat::kText) fmt::print("{}", format_partial_answer(job));
  return job.contains("result") ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

ExitStatus run_result(const Options& options) {
  client::JobClient client = connect_to_cluster(options);
  client::JobReply reply;
  reply.job = client.get_job(options.job_id);
  if (options.waits) wait_with_progress(client, {&reply, 1}, [](std::size_t) {});
  if (reply.status == client::kStatusDeleted) throw client::DeletedJobError(reply.error);
  if (reply.job.is_null()) throw client::UnavailableError(reply.error);
  const Json& job = reply.job;
  if (options.output_format == OutputFormat::kJson) fmt::print("{}", format_json_line(job));
  if (!job.contains("result")) {
    if (options.output_format == OutputFormat::kText) fmt::print("{}", format_partial_answer(job));
    print_error(fmt::format("the job has no result ({}){}", describe_job_state(job),
                            reply.is_pending() ? "; pass --wait to wait for it" : ""));
    return ExitStatus::kFailure;
  }
  if (options.output_format == OutputFormat::kText) {
    const Puzzle puzzle = fetch_job_puzzle(client, job);
    fmt::print("{}{}", format_puzzle(puzzle), format_job(puzzle, job));
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_cancel(const Options& options) {
  client::JobClient client = connect_to_cluster(options);
  const std::vector<Json> job_ids =
      options.job_ids.empty() ? list_cancellable_jobs(client, options.job_filter)
                              : std::vector<Json>(options.job_ids.begin(), options.job_ids.end());
  // The list is only a snapshot, and shows a job as queued whenever its search does not advance.
  const auto states = options.job_filter.find("state");
  const bool spares_started = states != options.job_filter.end() && !states->second.empty() &&
                              states->second.find("running") == std::string::npos;
  const std::vector<client::JobReply> replies = client.cancel_jobs(job_ids, spares_started);
  ExitStatus exit_status = ExitStatus::kSuccess;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const client::JobReply& reply = replies[index];
    if (!reply.job.is_null()) {
      print_job_state(reply.job, options);
      if (reply.job.at("state") != "queued") continue;
      print_error(fmt::format(
          "{} is not cancelled, because its search may have started; pass its ID to cancel it",
          job_ids[index].get<std::string>()));
      exit_status = std::max(exit_status, ExitStatus::kFailure);
      continue;
    }
    print_error(fmt::format("{}: {}", job_ids[index].get<std::string>(), reply.error));
    exit_status =
        std::max(exit_status, client::is_retryable_status(reply.status) ? ExitStatus::kUnavailable
                                                                        : ExitStatus::kBadInput);
  }
  return exit_status;
}

}  // namespace neroli::cli
