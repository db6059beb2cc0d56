#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/terminal.h"
#include "jobs/job_service.h"

namespace neroli::cli {
namespace {

using client::Json;

// Prints the outcome of each job, and collects the machines that have not confirmed.
class DeletionReport {
 public:
  explicit DeletionReport(const Options& options)
      : prints_json_(options.output_format == OutputFormat::kJson) {}

  void add_reply(std::span<const Json> job_ids, const client::DeletionReply& reply) {
    node_ids_.insert(reply.unconfirmed_node_ids.begin(), reply.unconfirmed_node_ids.end());
    worker_ids_.insert(reply.unconfirmed_worker_ids.begin(), reply.unconfirmed_worker_ids.end());
    for (std::size_t index = 0; index < job_ids.size(); ++index) {
      const client::JobReply& entry = reply.entries[index];
      if (entry.job.is_null()) {
        print_error(fmt::format("{}: {}", job_ids[index].get<std::string>(), entry.error));
        exit_status_ = std::max(exit_status_, client::is_retryable_status(entry.status)
                                                  ? ExitStatus::kUnavailable
                                                  : ExitStatus::kBadInput);
      } else if (prints_json_) {
        print_json_line(entry.job);
      } else {
        fmt::print("{}: deleted\n", escape_for_terminal(entry.job.at("id").get<std::string>()));
      }
    }
  }

  void print_json_line(Json object) const {
    object["unconfirmed_nodes"] = node_ids_;
    object["unconfirmed_workers"] = worker_ids_;
    if (prints_json_) fmt::print("{}", format_json_line(object));
  }

  [[nodiscard]] ExitStatus print_summary() const {
    std::vector<std::string> names;
    for (const NodeId id : node_ids_) names.push_back(fmt::format("node {}", id));
    for (const NodeId id : worker_ids_) names.push_back(fmt::format("worker {}", id));
    if (names.empty()) return exit_status_;
    print_error(
        fmt::format("the deletion is permanent, but not confirmed by {}, whose files may still "
                    "hold the jobs; repeat the command once the cluster reaches every machine and "
                    "no node has *.corrupt* files. If machines have left for good, erase the data "
                    "directories of all departed nodes and workers, and add --forget-absent",
                    fmt::join(names, ", ")));
    return std::max(exit_status_, ExitStatus::kFailure);
  }

 private:
  bool prints_json_;
  std::set<NodeId> node_ids_;
  std::set<NodeId> worker_ids_;
  ExitStatus exit_status_ = ExitStatus::kSuccess;
};

std::vector<Json> list_tagged_jobs(client::JobClient& client, const std::string& tag) {
  std::vector<Json> job_ids;
  visit_selected_jobs(client, {{"tag", tag}},
                      [&](const Json& job) { job_ids.push_back(job.at("id")); });
  if (job_ids.empty()) print_warning("no job has this tag");
  return job_ids;
}

}  // namespace

ExitStatus run_delete(const Options& options) {
  const bool has_tag = !options.tag.empty();
  if (!has_tag && options.job_ids.empty() && !options.forgets_absent_machines)
    throw InputError("pass job IDs or --tag (see --help)");
  client::JobClient client = connect_to_cluster(options);
  if (options.forgets_absent_machines) client.forget_absent_machines();
  const std::vector<Json> job_ids =
      has_tag ? list_tagged_jobs(client, options.tag)
              : std::vector<Json>(options.job_ids.begin(), options.job_ids.end());
  DeletionReport report(options);
  if (!job_ids.empty()) report.add_reply(job_ids, client.delete_jobs(job_ids));
  // The jobs that an earlier command has deleted no longer have the tag.
  if (options.job_ids.empty()) report.add_reply({}, client.delete_jobs({}));
  if (job_ids.empty()) report.print_json_line(Json::object());
  return report.print_summary();
}

}  // namespace neroli::cli
