// Concurrent and interrupted resizes under random faults, with clients that check every reply.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <list>

#include "tests/cluster/test_cluster.h"
#include "tests/simulation/resize_operator.h"

namespace neroli {
namespace {

using simulation::ResizeOperator;

constexpr std::size_t kProcessCount = 24;
constexpr Duration kFaultPeriod = 12s;

class ResizeRun {
 public:
  explicit ResizeRun(std::uint64_t seed)
      : cluster_(1 + (seed % 5), seed, kProcessCount - 1 - (seed % 5)) {
    cluster_.may_bootstrap = false;
    for (const NodeId id : newest_->get_node_ids()) started_ids_.insert(id);
    next_id_ = newest_->get_next_node_id();
    // Slow links keep a record on a bare quorum, and an epoch on few nodes, for long.
    simulator_.get_network().set_message_hook([this](const simulation::Message& message) {
      return simulation::MessageAction{.extra_delay =
                                           link_delays_[{message.sender, message.receiver}]};
    });
  }

  // Returns the first violation, or no text.
  std::string run_scenario() {
    while (simulator_.get_time() < kFaultPeriod && violation_.empty()) {
      // Faults and requests follow a new epoch closely.
      const std::uint32_t epoch = newest_->get_epoch();
      simulator_.run_until([&] { return observe_configurations() > epoch; },
                           random_.draw_duration(0ms, 40ms));
      simulator_.run_for(random_.draw_duration(0ms, 2ms));
      release_recovered_nodes();
      send_request();
      if (random_.draw_boolean(newest_->get_epoch() > epoch ? 0.6 : 0.04)) inject_fault();
      if (random_.draw_boolean(0.02)) start_resize();
      if (random_.draw_boolean(0.005) && !resizes_.empty()) resizes_.pop_front();
    }
    if (violation_.empty()) finish_run();
    return violation_;
  }

 private:
  struct KnownJob {
    std::string id;
    std::chrono::system_clock::time_point submitted_at;
    bool is_complete = false;
  };

  void expect_true(bool condition, const std::string& message) {
    if (!condition && violation_.empty())
      violation_ = fmt::format("{} at {} ms", message, simulator_.get_time() / 1ms);
  }

  // Returns the newest epoch.
  std::uint32_t observe_configurations() {
    for (NodeId id = 0; id < next_id_; ++id) {
      if (!simulator_.is_running(id)) continue;
      const ConfigurationPointer& current = simulator_.get_environment(id).configuration;
      if (std::exchange(last_configurations_[id], current) == current) continue;
      if (started_ids_.insert(id).second) stale_ids_.insert(id);
      const auto& known = configurations_.try_emplace(current->get_epoch(), current).first->second;
      expect_true(*known == *current, "two configurations have one epoch");
      if (current->get_epoch() > newest_->get_epoch()) newest_ = current;
      distribute_joint_file(*current);
    }
    return newest_->get_epoch();
  }

  [[nodiscard]] bool is_responsive(NodeId id) const {
    return simulator_.is_running(id) && !simulator_.is_paused(id);
  }

  void release_recovered_nodes() {
    std::erase_if(stale_ids_, [&](NodeId id) {
      return is_responsive(id) && cluster_.get_service(id).is_healthy();
    });
  }

  // A node that has never been healthy counts as one that has lost its disk.
  [[nodiscard]] bool has_intact_majority(const std::vector<NodeId>& ids, NodeId lost_id) const {
    const auto is_intact = [&](NodeId id) {
      return id != lost_id && started_ids_.contains(id) && !stale_ids_.contains(id);
    };
    return std::ranges::count(ids, lost_id) == 0 ||
           2 * std::ranges::count_if(ids, is_intact) > std::ssize(ids);
  }

  // Removed nodes do not count, although they restart with stale files.
  [[nodiscard]] bool may_lose_disk(NodeId id) const {
    const auto is_safe = [&](const auto& ids) { return has_intact_majority(ids, id); };
    return is_safe(newest_->list_ids_except(NodeChange::kJoins)) &&
           is_safe(newest_->list_ids_except(NodeChange::kLeaves)) &&
           std::ranges::all_of(recent_targets_, is_safe);
  }

  // `cluster resize` ends the joint phase only once a majority of the old nodes has its file. No
  // node gets any other file after its first.
  void distribute_joint_file(const Configuration& configuration) {
    if (configuration.get_phase() != ResizePhase::kJoint ||
        configuration.get_epoch() <= joint_file_epoch_) {
      return;
    }
    joint_file_epoch_ = configuration.get_epoch();
    std::vector<NodeId> old_ids = configuration.list_ids_except(NodeChange::kJoins);
    old_ids.resize((old_ids.size() / 2) + 1);
    for (const NodeId id : old_ids)
      simulator_.set_configuration_file(id, std::make_shared<Configuration>(configuration));
  }

  void inject_fault() {
    const NodeId id = random_.draw_boolean(0.85) ? random_.draw_element(newest_->get_node_ids())
                                                 : random_.draw_element(list_started_ids());
    if (!started_ids_.contains(id)) return;
    const Duration duration = random_.draw_duration(0ms, random_.draw_boolean(0.7) ? 30ms : 1500ms);
    simulation::SimulatedNetwork& network = simulator_.get_network();
    switch (const std::uint64_t kind = random_.draw_integer(0, 7)) {
      case 0:
        simulator_.pause_node(id);
        return simulator_.schedule_action(duration, [this, id] { simulator_.resume_node(id); });
      case 1:
        network.partition_nodes({id, random_.draw_element(newest_->get_node_ids())},
                                random_.draw_boolean(0.5) ? LinkState::kReset : LinkState::kSilent);
        return simulator_.schedule_action(duration, [&network] { network.heal_links(); });
      case 2:
        old_disks_.insert_or_assign(id, cluster_.get_store(id));
        link_delays_.clear();
        for (const NodeId sender : newest_->get_node_ids()) {
          for (const NodeId receiver : newest_->get_node_ids()) {
            if (sender != receiver && random_.draw_boolean(0.3))
              link_delays_[{sender, receiver}] = random_.draw_duration(0ms, 200ms);
          }
        }
        return;
      default:
        simulator_.crash_node(id);
        if (kind >= 4 && may_lose_disk(id)) {
          const bool is_old = kind == 4 && old_disks_.contains(id);
          cluster_.get_store(id) = is_old ? old_disks_.at(id) : MemoryRecordStore();
          stale_ids_.insert(id);
        }
        simulator_.schedule_action(duration, [this, id] { simulator_.start_node(id); });
    }
  }

  [[nodiscard]] std::vector<NodeId> list_started_ids() const {
    return {started_ids_.begin(), started_ids_.end()};
  }

  // The target keeps some intact nodes and adds new ones. Sometimes another operator competes.
  void start_resize() {
    resizes_.remove_if(
        [](const auto& resize) { return resize.is_finished() || !resize.get_error().empty(); });
    if (resizes_.size() >= 2 || (!resizes_.empty() && random_.draw_boolean(0.7))) return;
    std::vector<NodeId> target_ids = newest_->list_ids_except(NodeChange::kLeaves);
    if (newest_->get_phase() == ResizePhase::kStable || random_.draw_boolean(0.3)) {
      const double keep_probability = random_.draw_element(std::array{0.0, 0.6, 1.0});
      std::erase_if(target_ids, [&](NodeId id) {
        return stale_ids_.contains(id) || !random_.draw_boolean(keep_probability);
      });
      for (std::size_t count = random_.draw_integer(0, 3); count > 0 && next_id_ < kProcessCount;
           --count)
        target_ids.push_back(next_id_++);
    }
    if (target_ids.size() >= 3 && newest_->get_phase() == ResizePhase::kStable &&
        random_.draw_boolean(0.3))
      target_ids.resize((target_ids.size() - 1) / 2);
    if (target_ids.empty()) return;
    // An accepted proposal of an interrupted resize can still be chosen in the same epoch.
    if (std::exchange(target_epoch_, newest_->get_epoch()) != newest_->get_epoch() &&
        resizes_.empty())
      recent_targets_ = {newest_->list_ids_except(NodeChange::kLeaves)};
    recent_targets_.push_back(target_ids);
    start_joining_nodes();
    if (random_.draw_boolean(0.5)) submit_jobs_without_nodes(target_ids);
    resizes_.emplace_back(simulator_, newest_, target_ids)
        .set_step_hook([this](const Configuration& configuration) {
          distribute_joint_file(configuration);
          return true;
        });
  }

  // Leaves jobs that a minority of the voters lacks, preferably of `target_ids`. Reads pause, so
  // that no write-back does the work of the transfer.
  void submit_jobs_without_nodes(std::vector<NodeId> target_ids) {
    const std::vector<NodeId>& voter_ids = newest_->get_voter_sets().front();
    std::erase_if(target_ids,
                  [&](NodeId id) { return !std::ranges::binary_search(voter_ids, id); });
    target_ids.resize(std::min(target_ids.size(), (voter_ids.size() - 1) / 2));
    simulator_.get_network().partition_nodes(target_ids, LinkState::kReset);
    read_resume_time_ = simulator_.get_time() + 300ms;
    for (int count = 0; count < 3; ++count) send_request();
    simulator_.run_for(40ms);
    simulator_.get_network().heal_links();
  }

  void start_joining_nodes() {
    for (const NodeId id : newest_->get_node_ids()) {
      if (started_ids_.contains(id) || simulator_.is_running(id)) continue;
      simulator_.set_configuration_file(id, newest_);
      simulator_.start_node(id);
    }
  }

  void check_job(const std::string& key, const Job& job, bool was_complete) {
    KnownJob& known = jobs_.try_emplace(key, KnownJob{job.id, job.submitted_at}).first->second;
    expect_true(known.submitted_at == job.submitted_at, "a job has two submission times");
    expect_true(job.outcome || !was_complete, "a complete job is unfinished again");
    known.is_complete |= job.outcome.has_value();
  }

  // Removed nodes get requests too, as from clients with a stale cluster.toml.
  void send_request() {
    const auto draw_service = [this] {
      const NodeId id = random_.draw_element(random_.draw_boolean(0.8) ? newest_->get_node_ids()
                                                                       : list_started_ids());
      return is_responsive(id) ? &cluster_.get_service(id) : nullptr;
    };
    const std::string key = std::to_string(++key_count_);
    for (std::size_t count = random_.draw_integer(0, 2); count > 0; --count) {
      JobService* const service = draw_service();
      if (service == nullptr) continue;
      service->submit_jobs({{"", "puzzle" + key, key, {}}}, SIZE_MAX,
                           [this, key](const auto& result) {
                             if (const auto* jobs = std::get_if<std::vector<Job>>(&result))
                               check_job(key, jobs->at(0), /*was_complete=*/false);
                           });
    }
    if (simulator_.get_time() < read_resume_time_) return;
    if (JobService* const service = draw_service()) read_jobs(*service, /*max_job_count=*/16);
    if (JobService* const service = draw_service(); service != nullptr && random_.draw_boolean(0.1))
      list_jobs(*service);
  }

  // Reads the newest jobs, which the fewest nodes hold.
  void read_jobs(JobService& service, std::size_t max_job_count) {
    std::vector<std::pair<std::string, KnownJob>> expected_jobs;
    std::vector<std::string> ids;
    for (std::size_t number = key_count_; number > 0 && ids.size() < max_job_count; --number) {
      const auto found = jobs_.find(std::to_string(number));
      if (found == jobs_.end()) continue;
      ids.push_back(expected_jobs.emplace_back(*found).second.id);
    }
    if (ids.empty()) return;
    service.get_jobs(ids, {}, [this, expected_jobs](const auto& result) {
      const auto* jobs = std::get_if<std::vector<std::optional<Job>>>(&result);
      for (std::size_t index = 0; jobs != nullptr && index < jobs->size(); ++index) {
        const auto& [key, expected] = expected_jobs[index];
        expect_true(jobs->at(index).has_value(), "an accepted job is unknown");
        if (jobs->at(index)) check_job(key, *jobs->at(index), expected.is_complete);
      }
    });
  }

  void list_jobs(JobService& service) {
    std::set<std::string> expected_ids;
    for (const auto& [key, job] : jobs_) expected_ids.insert(job.id);
    service.list_jobs({}, "", kMaxPageSize, SIZE_MAX, [this, expected_ids](const auto& result) {
      const auto* page = std::get_if<JobPage>(&result);
      if (page == nullptr || !page->next_cursor.empty()) return;
      std::set<std::string> missing_ids = expected_ids;
      for (const Job& job : page->jobs) missing_ids.erase(job.id);
      expect_true(missing_ids.empty(), "a list omits an accepted job");
    });
  }

  // Without faults, a repetition finishes the change, and every job completes on the new nodes.
  void finish_run() {
    resizes_.clear();
    link_delays_.clear();
    simulator_.run_for(5s);
    observe_configurations();
    start_joining_nodes();
    ResizeOperator resize(simulator_, newest_, newest_->list_ids_except(NodeChange::kLeaves));
    const auto has_ended = [&] { return resize.is_finished() || !resize.get_error().empty(); };
    expect_true(simulator_.run_until(has_ended, 30s), "the resize does not finish");
    if (!resize.get_error().empty()) return finish_run();  // An earlier proposal was chosen.
    observe_configurations();
    start_joining_nodes();
    const auto has_settled = [&] {
      release_recovered_nodes();
      const NodeId id = random_.draw_element(newest_->get_node_ids());
      read_jobs(cluster_.get_service(id), SIZE_MAX);
      simulator_.run_for(500ms);
      return std::ranges::all_of(jobs_, [](const auto& job) { return job.second.is_complete; }) &&
             std::ranges::all_of(cluster_.list_running_nodes(), [&](NodeId node) {
               return newest_->contains(node) == cluster_.get_service(node).is_healthy();
             });
    };
    expect_true(cluster_.wait_until(has_settled, 30s), "a job or a node does not recover");
  }

  TestCluster cluster_;
  simulation::Simulator& simulator_ = cluster_.simulator;
  simulation::Random& random_ = simulator_.get_random();
  ConfigurationPointer newest_ = simulator_.get_environment(0).configuration;
  std::map<std::uint32_t, ConfigurationPointer> configurations_;  // By epoch.
  std::array<ConfigurationPointer, kProcessCount> last_configurations_;
  std::list<ResizeOperator> resizes_;
  std::vector<std::vector<NodeId>> recent_targets_;
  std::uint32_t target_epoch_ = 0;
  std::uint32_t joint_file_epoch_ = 0;
  NodeId next_id_ = 0;
  std::set<NodeId> started_ids_;
  std::set<NodeId> stale_ids_;  // They have lost records, and have not been healthy since.
  std::map<NodeId, MemoryRecordStore> old_disks_;
  std::map<std::pair<NodeId, NodeId>, Duration> link_delays_;
  std::size_t key_count_ = 0;
  Duration read_resume_time_{};
  std::map<std::string, KnownJob> jobs_;  // By key.
  std::string violation_;
};

// NEROLI_RESIZE_SEED selects other seeds, from that one on.
TEST(ResizeFaultTest, RandomSeedsKeepThePromises) {
  constexpr std::uint64_t kSeedCount = 20;
  const char* const variable = std::getenv("NEROLI_RESIZE_SEED");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t first_seed = variable != nullptr ? std::stoull(variable) : 1;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed)
    EXPECT_EQ(ResizeRun(seed).run_scenario(), "") << "seed=" << seed;
}

}  // namespace
}  // namespace neroli
