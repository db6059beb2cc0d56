#include "engine/search_service.h"

#include <algorithm>
#include <map>
#include <new>
#include <utility>

#include "base/allocation_meter.h"
#include "base/errors.h"
#include "design/forecast/placement_count.h"
#include "engine/driver/planned_stop.h"
#include "engine/running_job.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr Duration kSweepInterval = std::chrono::seconds(1);
constexpr std::uint64_t kSweepsPerFileListing = 10;
// From the end of a search, a stopping node waits this long for the commit of its outcome.
constexpr Duration kOutcomeCommitTimeout = std::chrono::seconds(3);

class NodeMemberService : public MemberService {
 public:
  NodeMemberService(Environment& environment, Gatherer& gatherer, MemberHost& host,
                    const SearchTuning& tuning,
                    std::function<bool(const std::string&)> is_job_removable)
      : host_(host),
        node_(environment, gatherer, host, tuning),
        is_job_removable_(std::move(is_job_removable)) {
    schedule_sweep();
  }

  SearchNode& get_node() { return node_; }

  void hand_over_searches(std::function<void()> completion) override {
    planned_stop_.request_stop(std::move(completion));
  }

  void remove_deleted_jobs(JobIdsCallback callback) override {
    const auto is_deleted = [this](const std::string& job_id) {
      return host_.is_job_deleted(job_id) && is_job_removable_(job_id);
    };
    node_.remove_jobs(is_deleted);
    node_.remove_orphaned_files(is_deleted);
    const Environment& environment = node_.get_environment();
    const auto job_ids = std::make_shared<std::optional<std::set<std::string>>>();
    environment.file_executor->submit_work(
        [job_ids, file_system = environment.file_system] {
          capture_failure([&] { *job_ids = list_file_job_ids(*file_system); });
        },
        [job_ids, callback = std::move(callback)] { callback(std::move(*job_ids)); });
  }

 private:
  void schedule_sweep() {
    sweep_timer_ = node_.get_environment().clock->start_timer(kSweepInterval, [this] {
      node_.remove_jobs(is_job_removable_);
      node_.check_disk();
      node_.check_processor();
      node_.check_readiness();
      if (++sweep_count_ % kSweepsPerFileListing == 0) {
        node_.remove_orphaned_files(is_job_removable_);
      }
      schedule_sweep();
    });
  }

  MemberHost& host_;
  SearchNode node_;
  std::function<bool(const std::string&)> is_job_removable_;
  PlannedStop planned_stop_{node_, std::nullopt};  // Only a worker uses it.
  std::uint64_t sweep_count_ = 0;
  std::unique_ptr<Timer> sweep_timer_;
};

class NodeSearchService : public SearchService {
 public:
  NodeSearchService(Environment& environment, Gatherer& gatherer, SearchHost& host,
                    const SearchTuning& tuning)
      : host_(host),
        members_(environment, gatherer, host, tuning,
                 [this](const std::string& job_id) {
                   return !jobs_.contains(job_id) && host_.is_job_ended(job_id);
                 }),
        exclusions_(
            environment.node_id, tuning.min_exclusion,
            [&environment] { return environment.clock->get_time(); },
            [&host] { return host.list_live_nodes(); }) {
    node_.set_leave_handler([this](const std::string& job_id, NodeId node_id,
                                   Duration stop_duration) {
      wire::LeaveReply reply;
      const std::optional<DriverState> state = host_.get_driver_state(job_id);
      reply.set_is_driver(jobs_.contains(job_id) || host_.is_job_ended(job_id) ||
                          state == DriverState::kOversized || state == DriverState::kHandedOver);
      reply.set_is_needed(state == DriverState::kHandedOver ||
                          handle_leave(job_id, node_id, stop_duration));
      const auto job = jobs_.find(job_id);
      reply.set_has_running_attempt(job != jobs_.end() &&
                                    job->second.get_driver()->has_running_attempt());
      return reply;
    });
    node_.set_readiness_check([&host](NodeId node_id) { return host.is_node_ready(node_id); });
  }

  void start_search(SearchRequest request) override {
    const std::string job_id = request.job_id;
    if (jobs_.contains(job_id)) return;
    // The next driver starts it. A job that this node has taken over must be passed on.
    if (!planned_stop_.admits_new_jobs() && request.earlier_driver_count == 0) return;
    if (const std::optional<NodeId> lost_id = request.lost_driver_id) {
      exclusions_.record_failure(create_link_failure(
          node_.get_resources().node_id, *lost_id,
          node_.has_just_disconnected(*lost_id) ? PeerFailure::kRefusal : PeerFailure::kSilence));
    }
    const auto erase_job = [this, job_id] {
      if (jobs_.at(job_id).has_used_share()) add_commit_deadline(job_id);
      jobs_.erase(job_id);
    };
    const std::shared_ptr<AdmissionClaim> claim = request.claim;
    const PuzzleCache& puzzles = *node_.get_resources().puzzles;
    const std::uint64_t other_bytes = puzzles.get_byte_count();
    jobs_.try_emplace(job_id, node_, host_, exclusions_, std::move(request), erase_job);
    jobs_.at(job_id).start_job();
    if (claim)
      claim->set_puzzle_bytes(std::max(puzzles.get_byte_count(), other_bytes) - other_bytes);
  }

  void stop_search(const std::string& job_id) override {
    if (const auto job = jobs_.extract(job_id)) job.mapped().get_driver()->stop_job();
  }

  void hand_over_searches(std::function<void()> completion) override {
    planned_stop_.request_stop(std::move(completion));
  }

  void remove_deleted_jobs(JobIdsCallback callback) override {
    members_.remove_deleted_jobs(std::move(callback));
  }

  void estimate_positions(std::string canonical_puzzle,
                          std::function<void(std::optional<double>)> completion) override {
    constexpr std::size_t kEffortDivisor = 32;
    Environment& environment = node_.get_environment();
    const auto count = std::make_shared<std::optional<double>>();
    environment.compute_executor->submit_short_work(
        [count, text = std::move(canonical_puzzle), accountant = environment.memory_accountant] {
          const MemoryReservation reservation = accountant.charge_bytes(kEstimateMemoryBytes);
          try {
            const AllocationMeter meter(accountant.get_capacity_bytes() / 4);
            *count = estimate_position_count(deserialize_puzzle(text), kEffortDivisor);
          } catch (const InputError&) {
            count->reset();  // The search reports the error.
          } catch (const std::bad_alloc&) {
            count->reset();  // A puzzle with such tables waits for its turn.
          }
        },
        [count, completion = std::move(completion)] { completion(*count); });
  }

  [[nodiscard]] std::optional<SearchProgress> get_progress(
      const std::string& job_id) const override {
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end()) return std::nullopt;
    return job->second.get_progress();
  }

  [[nodiscard]] std::optional<SearchProgress> find_logged_progress(
      const std::string& job_id) const override {
    return node_.find_logged_progress(job_id);
  }

 private:
  PlannedStop::DrivenJobs describe_driven_jobs() {
    return {.request_handover =
                [this](const std::string& job_id) {
                  return handle_leave(job_id, node_.get_resources().node_id, Duration());
                },
            .find_driver_id = std::bind_front(&SearchHost::find_driver_id, &host_),
            .has_uncommitted_outcome = [this] { return has_uncommitted_outcome(); }};
  }

  // Returns whether this node drives the job, and its search still needs `node_id`.
  bool handle_leave(const std::string& job_id, NodeId node_id, Duration stop_duration) {
    const auto job = jobs_.find(job_id);
    return job != jobs_.end() && job->second.get_driver()->handle_leave(node_id, stop_duration);
  }

  void add_commit_deadline(const std::string& job_id) {
    const TimePoint now = node_.get_environment().clock->get_time();
    std::erase_if(commit_deadlines_, [now](const auto& entry) { return entry.second <= now; });
    commit_deadlines_[job_id] = now + kOutcomeCommitTimeout;
  }

  // The driver has removed its log of such a job, so a successor would have to recover.
  bool has_uncommitted_outcome() {
    const TimePoint now = node_.get_environment().clock->get_time();
    return std::ranges::any_of(commit_deadlines_, [&](const auto& entry) {
      return now < entry.second && host_.get_driver_state(entry.first) == DriverState::kCommitting;
    });
  }

  SearchHost& host_;
  NodeMemberService members_;
  SearchNode& node_ = members_.get_node();
  ExclusionList exclusions_;
  std::map<std::string, RunningJob> jobs_;
  std::map<std::string, TimePoint> commit_deadlines_;  // By recently ended large job.
  PlannedStop planned_stop_{node_, describe_driven_jobs()};
};

}  // namespace

std::unique_ptr<SearchService> create_search_service(Environment& environment, Gatherer& gatherer,
                                                     SearchHost& host, const SearchTuning& tuning) {
  return std::make_unique<NodeSearchService>(environment, gatherer, host, tuning);
}

std::unique_ptr<MemberService> create_member_service(Environment& environment, Gatherer& gatherer,
                                                     MemberHost& host, const SearchTuning& tuning) {
  return std::make_unique<NodeMemberService>(environment, gatherer, host, tuning,
                                             std::bind_front(&MemberHost::is_job_ended, &host));
}

}  // namespace neroli
