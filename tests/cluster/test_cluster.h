#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "cluster/job_service.h"
#include "testing/simulation/simulator.h"
#include "tests/cluster/memory_record_store.h"
#include "tests/simulation/suspendable_executor.h"

namespace neroli {

using simulation::LinkState;
using namespace std::chrono_literals;

inline constexpr std::uint64_t kScriptedProgress = 42;

struct StartedSearch {
  NodeId node_id = 0;
  SearchRequest request;
};

PuzzleResult compute_scripted_result(const std::string& puzzle);

// Returns `job_count` submissions of distinct puzzles that start with `prefix`.
std::vector<JobSubmission> create_pack(const std::string& prefix, std::size_t job_count);

// Completes a search after 2 ms, or at complete_search if its puzzle starts with "held".
class ScriptedSearch final : public SearchService {
 public:
  ScriptedSearch(Environment& environment, SearchHost& host, std::vector<StartedSearch>& log)
      : environment_(environment), host_(host), log_(log) {}

  void start_search(SearchRequest request) override;
  void hand_over_searches(std::function<void()> completion) override { completion(); }
  void remove_deleted_jobs(JobIdsCallback callback) override {
    environment_.file_executor->submit_work([] {}, std::bind_front(callback, file_job_ids));
  }
  void stop_search(const std::string& job_id) override { searches_.erase(job_id); }
  [[nodiscard]] std::optional<SearchProgress> get_progress(
      const std::string& job_id) const override;
  [[nodiscard]] std::optional<SearchProgress> find_logged_progress(
      const std::string& /*job_id*/) const override {
    return logged_progress;
  }
  // The estimate is the number that follows "positions=" in `canonical_puzzle`, if any.
  void estimate_positions(std::string canonical_puzzle,
                          std::function<void(std::optional<double>)> completion) override {
    constexpr std::string_view kPrefix = "positions=";
    std::optional<double> count;
    if (const std::size_t index = canonical_puzzle.find(kPrefix); index != std::string::npos)
      count = std::stod(canonical_puzzle.substr(index + kPrefix.size()));
    environment_.compute_executor->submit_work([] {}, std::bind_front(completion, count));
  }
  void complete_search(const std::string& job_id);
  SearchHost& get_host() { return host_; }

  std::optional<SearchProgress> logged_progress;  // Of every job.
  std::string waiting_reason;                     // Of every search.
  std::set<std::string> file_job_ids;             // The jobs whose files cannot be removed.

 private:
  struct Search {
    std::string puzzle;
    std::unique_ptr<Timer> timer;
  };

  Environment& environment_;
  SearchHost& host_;
  std::vector<StartedSearch>& log_;
  std::map<std::string, Search> searches_;
};

// Throws if `result` is an error.
template <typename Value>
Value get_value(ServiceResult<Value> result) {
  if (auto* error = std::get_if<ServiceError>(&result)) throw std::runtime_error(error->message);
  return std::get<Value>(std::move(result));
}

template <typename Value>
std::optional<ServiceErrorCode> get_error(const ServiceResult<Value>& result) {
  const auto* error = std::get_if<ServiceError>(&result);
  return error ? std::optional(error->code) : std::nullopt;
}

// The job services of a simulated cluster, with scripted searches and a blocking client. A method
// that waits throws std::runtime_error at its timeout.
class TestCluster {
 public:
  // Returns once every node is healthy.
  explicit TestCluster(std::size_t node_count, std::uint64_t seed = 1,
                       std::size_t spare_node_count = 0);

  JobService& get_service(NodeId node) { return simulator.get_software<JobService>(node); }
  ScriptedSearch& get_search(NodeId node) { return *search_services_.at(node); }
  SearchHost& get_host(NodeId node) { return get_search(node).get_host(); }
  MemoryRecordStore& get_store(NodeId node) { return stores_.at(node); }

  // Calls an asynchronous method of JobService and runs the simulation until it has answered.
  template <typename Value, typename Method, typename... Arguments>
  ServiceResult<Value> call_service(NodeId node, const Method& method, Arguments&&... arguments) {
    const auto result = std::make_shared<std::optional<ServiceResult<Value>>>();
    std::invoke(method, get_service(node), std::forward<Arguments>(arguments)...,
                [result](ServiceResult<Value> value) { result->emplace(std::move(value)); });
    if (*result) throw std::runtime_error("the callback ran inside the call");
    if (!simulator.run_until([&] { return result->has_value(); }, 60s)) {
      throw std::runtime_error("the callback did not run within 60 s");
    }
    return std::move(**result);
  }

  ServiceResult<std::vector<Job>> submit_jobs(NodeId node, std::vector<JobSubmission> submissions);
  ServiceResult<Job> get_job(NodeId node, const std::string& id, Duration wait_timeout = {});
  ServiceResult<Job> cancel_job(NodeId node, const std::string& id);
  Job submit_job(NodeId node, const std::string& puzzle);
  Job solve_job(NodeId node, const std::string& puzzle);
  // Throws unless every job completes with the result of its own puzzle.
  void solve_pack(NodeId node, const std::vector<JobSubmission>& submissions);

  // Evaluates `predicate` every 10 ms. Returns false at the timeout.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout);
  void wait_until_healthy();
  void wait_for_search_count(std::size_t search_count);

  // While a store is hung, no new operation on it starts. A restart of the node ends the hang.
  void set_store_hung(NodeId node, bool is_hung);
  // Restarts the node with an empty store.
  void wipe_node(NodeId node);
  [[nodiscard]] std::vector<NodeId> list_running_nodes() const;
  NodeId get_coordinator_id();
  RecordState get_stored_state(NodeId node, const std::string& id);
  // Counts the stores whose record of the job has at least `min_state`.
  std::size_t count_holders(const std::string& id, RecordState min_state);

 private:
  std::shared_ptr<JobService> start_service(Environment& environment);

  std::vector<MemoryRecordStore> stores_;
  std::vector<std::unique_ptr<simulation::SuspendableExecutor>> record_executors_;
  std::vector<ScriptedSearch*> search_services_;

 public:
  std::set<NodeId> opening_node_ids;              // These report that they still open their store.
  bool may_bootstrap = true;                      // For the processes that start from now on.
  std::map<NodeId, std::uint32_t> marker_epochs;  // Likewise.
  std::vector<StartedSearch> searches;            // Of all nodes, in the order of their starts.
  simulation::Simulator simulator;                // Last, because its nodes use the other members.
};

}  // namespace neroli
