#include "tests/cluster/test_cluster.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "jobs/job_record.h"

namespace neroli {

PuzzleResult compute_scripted_result(const std::string& puzzle) {
  const std::uint64_t count = 2 + compute_record_digest(puzzle) % 1'000'000;
  return {count, 0, {1, count - 1}, false, std::nullopt, std::nullopt};
}

std::vector<JobSubmission> create_pack(const std::string& prefix, std::size_t job_count) {
  std::vector<JobSubmission> submissions(job_count);
  for (std::size_t index = 0; index < job_count; ++index) {
    submissions[index].canonical_puzzle = prefix + std::to_string(index);
  }
  return submissions;
}

void ScriptedSearch::start_search(SearchRequest request) {
  Search& search = searches_[request.job_id];
  search.puzzle = request.canonical_puzzle;
  if (!search.puzzle.starts_with("held")) {
    search.timer =
        environment_.clock->start_timer(2ms, [this, id = request.job_id] { complete_search(id); });
  }
  log_.push_back({environment_.node_id, std::move(request)});
}

std::optional<SearchProgress> ScriptedSearch::get_progress(const std::string& job_id) const {
  if (!searches_.contains(job_id)) return std::nullopt;
  return SearchProgress{{kScriptedProgress}, kScriptedProgress, 1, waiting_reason};
}

void ScriptedSearch::complete_search(const std::string& job_id) {
  host_.complete_search(job_id, {compute_scripted_result(searches_.at(job_id).puzzle), {}, {}});
  searches_.erase(job_id);
}

TestCluster::TestCluster(std::size_t node_count, std::uint64_t seed, std::size_t spare_node_count)
    : stores_(node_count + spare_node_count),
      record_executors_(node_count + spare_node_count),
      search_services_(node_count + spare_node_count),
      simulator({.seed = seed,
                 .node_count = node_count + spare_node_count,
                 .spare_node_count = spare_node_count},
                [this](Environment& environment) { return start_service(environment); }) {
  spdlog::set_level(spdlog::level::off);
  wait_until_healthy();
}

std::shared_ptr<JobService> TestCluster::start_service(Environment& environment) {
  environment.may_bootstrap = may_bootstrap;
  environment.min_ready_epoch = marker_epochs[environment.node_id];
  auto& executor = record_executors_[environment.node_id];
  executor = std::make_unique<simulation::SuspendableExecutor>(*environment.record_executor);
  environment.record_executor = executor.get();
  return create_job_service(
      environment, stores_[environment.node_id],
      [&](Environment&, Gatherer&, SearchHost& host) {
        auto search = std::make_unique<ScriptedSearch>(environment, host, searches);
        search_services_[environment.node_id] = search.get();
        return search;
      },
      /*validator=*/
      [](const StoredRecord& record) {
        if (parse_fields(record).canonical_puzzle().ends_with("invalid"))
          throw InputError("scripted");
      },
      [this, node = environment.node_id] { return opening_node_ids.contains(node); });
}

ServiceResult<std::vector<Job>> TestCluster::submit_jobs(NodeId node,
                                                         std::vector<JobSubmission> submissions) {
  return call_service<std::vector<Job>>(node, &JobService::submit_jobs, std::move(submissions),
                                        SIZE_MAX);
}

ServiceResult<Job> TestCluster::get_job(NodeId node, const std::string& id, Duration wait_timeout) {
  return call_service<Job>(node, &JobService::get_job, id, wait_timeout);
}

ServiceResult<Job> TestCluster::cancel_job(NodeId node, const std::string& id) {
  return call_service<Job>(node, &JobService::cancel_job, id);
}

Job TestCluster::submit_job(NodeId node, const std::string& puzzle) {
  return get_value(submit_jobs(node, {{"", puzzle, "", {}}})).at(0);
}

Job TestCluster::solve_job(NodeId node, const std::string& puzzle) {
  return get_value(get_job(node, submit_job(node, puzzle).id, 30s));
}

void TestCluster::solve_pack(NodeId node, const std::vector<JobSubmission>& submissions) {
  std::vector<std::string> ids;
  for (const Job& job : get_value(submit_jobs(node, submissions))) ids.push_back(job.id);
  const auto jobs = get_value(
      call_service<std::vector<std::optional<Job>>>(node, &JobService::get_jobs, ids, 30s));
  for (std::size_t index = 0; index < submissions.size(); ++index) {
    if (jobs.at(index).value().outcome.value().result !=
        compute_scripted_result(submissions[index].canonical_puzzle)) {
      throw std::runtime_error("wrong result at index=" + std::to_string(index));
    }
  }
}

bool TestCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = simulator.get_time() + timeout;
  while (!predicate()) {
    if (simulator.get_time() >= deadline) return false;
    simulator.run_for(10ms);
  }
  return true;
}

void TestCluster::wait_until_healthy() {
  const std::vector<NodeId> nodes = list_running_nodes();
  const auto is_healthy = [&](NodeId node) {
    const ClusterStatus status = get_service(node).get_cluster_status();
    return get_service(node).is_healthy() && std::ranges::all_of(nodes, [&](NodeId other) {
             return other < status.nodes.size() && status.nodes[other].is_ready;
           });
  };
  if (!wait_until([&] { return std::ranges::all_of(nodes, is_healthy); }, 15s)) {
    throw std::runtime_error("the running nodes are not healthy after 15 s");
  }
}

void TestCluster::wait_for_search_count(std::size_t search_count) {
  if (!wait_until([&] { return searches.size() >= search_count; }, 15s)) {
    throw std::runtime_error("too few searches have started after 15 s");
  }
}

void TestCluster::set_store_hung(NodeId node, bool is_hung) {
  is_hung ? record_executors_.at(node)->suspend_work() : record_executors_.at(node)->resume_work();
}

void TestCluster::wipe_node(NodeId node) {
  simulator.crash_node(node);
  stores_[node] = {};
  simulator.start_node(node);
}

std::vector<NodeId> TestCluster::list_running_nodes() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < stores_.size(); ++node) {
    if (simulator.is_running(node)) nodes.push_back(node);
  }
  return nodes;
}

NodeId TestCluster::get_coordinator_id() {
  return get_service(list_running_nodes().front()).get_cluster_status().coordinator_id.value();
}

RecordState TestCluster::get_stored_state(NodeId node, const std::string& id) {
  return stores_[node].read_record(parse_job_id(id).value()).value_or(StoredRecord{}).version.state;
}

std::size_t TestCluster::count_holders(const std::string& id, RecordState min_state) {
  std::size_t holder_count = 0;
  for (NodeId node = 0; node < stores_.size(); ++node) {
    if (get_stored_state(node, id) >= min_state) ++holder_count;
  }
  return holder_count;
}

}  // namespace neroli
