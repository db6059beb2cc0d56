#include <fmt/core.h>

#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"
#include "puzzle/canonical_form.h"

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

}  // namespace

ExitStatus run_jobs(const Options& options) {
  constexpr std::size_t kNameWidth = 24;
  const JobTable table{.format = options.output_format, .name_width = kNameWidth, .shows_id = true};
  std::string text = table.format_header();
  std::size_t job_count = 0;
  const std::size_t job_limit = options.job_limit == 0 ? SIZE_MAX : options.job_limit;
  connect_to_cluster(options).list_jobs(job_limit, [&](const Json& job) {
    text += table.format_row(job);
    return ++job_count < job_limit;
  });
  fmt::print("{}", text);
  return ExitStatus::kSuccess;
}

ExitStatus run_status(const Options& options) {
  const Json job = connect_to_cluster(options).get_job(options.job_id);
  print_job_state(job, options);
  return job.at("state") == "failed" ? ExitStatus::kFailure : ExitStatus::kSuccess;
}

ExitStatus run_result(const Options& options) {
  client::JobClient client = connect_to_cluster(options);
  client::JobReply reply;
  reply.job = client.get_job(options.job_id);
  if (options.waits) wait_with_progress(client, {&reply, 1}, [](std::size_t) {});
  const Json& job = reply.job;
  if (options.output_format == OutputFormat::kJson) fmt::print("{}", format_json_line(job));
  if (!job.contains("result")) {
    print_error(fmt::format("the job has no result ({}){}", describe_job_state(job),
                            reply.is_pending() ? "; pass --wait to wait for it" : ""));
    return ExitStatus::kFailure;
  }
  if (options.output_format == OutputFormat::kText) {
    Puzzle puzzle = deserialize_puzzle(
        client.get_puzzle(options.job_id).at("canonical_form").get<std::string>());
    puzzle.name = job.at("name");
    fmt::print("{}{}", format_puzzle(puzzle), format_job(puzzle, job));
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_cancel(const Options& options) {
  print_job_state(connect_to_cluster(options).cancel_job(options.job_id), options);
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
