#include "tests/simulation/large_job.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <optional>
#include <stdexcept>
#include "tests/simulation/simulated_time_sink.h"

namespace neroli::simulation {
namespace {

constexpr Duration kPollInterval = 10ms;

// Runs the simulation until `call` has passed a result to its callback.
template <typename Value, typename Call>
ServiceResult<Value> wait_for_result(Simulator& simulator, Duration timeout, Call call) {
  const auto result = std::make_shared<std::optional<ServiceResult<Value>>>();
  call([result](ServiceResult<Value> value) { *result = std::move(value); });
  simulator.run_until([&] { return result->has_value(); }, timeout);
  if (!*result) throw std::runtime_error("the job service does not answer");
  return std::move(**result);
}

}  // namespace

Scenario create_large_job_scenario(std::size_t node_count, std::uint64_t seed) {
  Scenario scenario;
  scenario.options = {.seed = seed, .node_count = node_count, .max_thread_count = 1};
  scenario.options.connection_timeout = {20s, 30s, 0, 30s};
  scenario.tuning.positions_per_thread = 1;
  scenario.tuning.min_task_key_count = 16;
  return scenario;
}

Scenario create_long_job_scenario(std::size_t node_count, std::uint64_t seed) {
  Scenario scenario = create_large_job_scenario(node_count, seed);
  scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
  return scenario;
}

const SolvedPuzzle& get_large_job_puzzle() { return get_workload("small-huarong-dao-piece"); }

LargeJob::LargeJob(const Scenario& scenario, const SolvedPuzzle& puzzle, LargeJobTimeouts timeouts)
    : cluster(scenario), puzzle_(puzzle), wait_timeout_(timeouts.wait_timeout) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): a simulation has one thread.
  spdlog::set_level(std::getenv("NEROLI_TEST_LOG") != nullptr ? spdlog::level::info
                                                              : spdlog::level::off);
  spdlog::default_logger()->sinks() = {std::make_shared<SimulatedTimeSink>(cluster.simulator)};
  cluster.simulator.run_for(5s);
  for (NodeId node_id = 0; node_id < cluster.get_node_count() - scenario.options.spare_node_count;
       ++node_id) {
    const auto is_healthy = [&] { return cluster.get_service(node_id).is_healthy(); };
    if (!cluster.simulator.run_until(is_healthy,
                                     timeouts.health_timeout - cluster.simulator.get_time())) {
      throw std::runtime_error(fmt::format("node {} is not healthy after health_timeout={} s",
                                           node_id, timeouts.health_timeout / 1s));
    }
  }
}

LargeJob::~LargeJob() { spdlog::set_level(spdlog::level::off); }

std::string LargeJob::submit_job(NodeId node_id, const JobOptions& options, JobPriority priority) {
  const auto result = wait_for_result<std::vector<Job>>(
      cluster.simulator, wait_timeout_, [&](const auto& callback) {
        cluster.get_service(node_id).submit_jobs(
            {{puzzle_.name, puzzle_.canonical_puzzle, "", options, "", priority}}, SIZE_MAX,
            callback);
      });
  job_id_ = std::get<std::vector<Job>>(result).at(0).id;
  return job_id_;
}

Job LargeJob::wait_for_job(NodeId node_id, const std::function<bool(const Job&)>& predicate) {
  Simulator& simulator = cluster.simulator;
  const Duration deadline = simulator.get_time() + wait_timeout_;
  std::size_t depth = 0;
  for (; simulator.get_time() < deadline; simulator.run_for(kPollInterval)) {
    const ServiceResult<Job> result = wait_for_result<Job>(
        simulator, wait_timeout_,
        [&](const auto& callback) { cluster.get_service(node_id).get_job(job_id_, {}, callback); });
    const Job* job = std::get_if<Job>(&result);
    if (job != nullptr && predicate(*job)) return *job;
    if (job != nullptr && job->progress) depth = job->progress->depth_histogram.size();
  }
  throw std::runtime_error(
      fmt::format("the job does not reach the expected state, at depth={}", depth));
}

Job LargeJob::wait_for_depth(NodeId node_id, std::size_t depth) {
  return wait_for_job(node_id, [depth](const Job& job) {
    return job.has_ended() || (job.progress && job.progress->depth_histogram.size() > depth);
  });
}

Job LargeJob::wait_for_end(NodeId node_id) { return wait_for_job(node_id, &Job::has_ended); }

NodeId LargeJob::get_coordinator_id() {
  return cluster.get_service(0).get_cluster_status().coordinator_id.value();
}

RunningJob::RunningJob(const Scenario& scenario, std::size_t depth)
    : LargeJob(scenario, get_large_job_puzzle()) {
  submit_job(0);
  wait_for_depth(0, depth);
  earlier_probe_counts_ = get_probe_counts();
}

SearchStatistics RunningJob::verify_result(NodeId node_id) {
  const Job job = wait_for_end(node_id);
  if (!job.outcome || job.outcome->result != get_large_job_puzzle().result) {
    throw std::runtime_error("the job has failed, or its result differs from the reference");
  }
  return job.outcome->statistics;
}

std::uint64_t RunningJob::count_probes(const std::string& name) {
  return get_probe_counts()[name] - earlier_probe_counts_[name];
}

}  // namespace neroli::simulation
