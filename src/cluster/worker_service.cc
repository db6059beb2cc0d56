#include "cluster/worker_service.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "cluster/job_deletion.h"
#include "cluster/scheduling/driver_handover.h"

namespace neroli {
namespace {

constexpr Duration kEndedJobQueryTimeout = std::chrono::seconds(2);
// Each node receives the workers' queries at about this interval, or less often.
constexpr Duration kQueryIntervalPerNode = std::chrono::milliseconds(10);
// Longer than the interval at which a search service asks about the jobs of its files.
constexpr Duration kEndedJobLifetime = std::chrono::minutes(1);

class WorkerService final : public MemberService, private MemberHost {
 public:
  WorkerService(Environment& environment, const MemberServiceFactory& create_members)
      : environment_(environment),
        gatherer_(create_gatherer(environment)),
        membership_(environment, *gatherer_, metrics_,
                    {.is_ready = [] { return false; },
                     .on_view_updated = [] {},
                     .prepare_join = std::bind_front(&WorkerService::prepare_join, this)}),
        members_(create_members(environment, *gatherer_, *this)) {
    gatherer_->set_handler(
        GatherService::kErasure,
        [this](NodeId /*origin*/, const std::string& payload, const auto& reply) {
          erase_jobs(decode_erasure_request(payload), reply);
        });
  }

  void hand_over_searches(std::function<void()> completion) override {
    members_->hand_over_searches(std::move(completion));
  }

  void remove_deleted_jobs(JobIdsCallback callback) override {
    members_->remove_deleted_jobs(std::move(callback));
  }

 private:
  // No deletion reaches an unlisted worker, so it joins only without files of deleted jobs. One
  // that cannot list its files joins, and each later deletion then names it.
  void prepare_join(NodeId node, std::function<void()> send_request) {
    if (std::exchange(is_listing_files_, true)) return;
    members_->remove_deleted_jobs(
        [this, node, send_request = std::move(send_request)](const auto& job_ids) {
          is_listing_files_ = false;
          if (!job_ids || job_ids->empty()) return send_request();
          query_deleted_jobs(node, *job_ids, send_request);
        });
  }

  // Calls `on_none_deleted` if `node` has no tombstone of `job_ids`, and otherwise starts to erase.
  void query_deleted_jobs(NodeId node, const std::set<std::string>& job_ids,
                          const std::function<void()>& on_none_deleted) {
    wire::SchedulerRequest request;
    request.mutable_find_deleted_jobs()->mutable_ids()->Add(job_ids.begin(), job_ids.end());
    gatherer_->gather_replies(
        {GatherService::kScheduler, {node}, request.SerializeAsString(), kEndedJobQueryTimeout},
        [this, on_none_deleted](const GatherReplies& replies) {
          if (replies.empty()) return;
          const auto deleted = parse_message<wire::JobIds>(replies.begin()->second.payload);
          if (deleted.ids().empty()) return on_none_deleted();
          record_probe("deletion_found_by_returning_worker");
          std::vector<JobId> ids;
          for (const std::string& id : deleted.ids())
            ids.push_back(parse_job_id(id).value_or(JobId{}));
          record_deletions(ids);
          members_->remove_deleted_jobs([](const auto& /*job_ids*/) {});
        });
  }

  void record_deletions(const std::vector<JobId>& ids) {
    const TimePoint now = environment_.clock->get_time();
    std::erase_if(deletion_times_,
                  [now](const auto& entry) { return now - entry.second > kEndedJobLifetime; });
    for (const JobId& id : ids) deletion_times_[id] = now;
    deletion_timer_ =
        environment_.clock->start_timer(kEndedJobLifetime, [this] { deletion_times_.clear(); });
  }

  void erase_jobs(const std::vector<Record>& tombstones,
                  const std::function<void(std::string)>& reply) {
    std::vector<JobId> ids(tombstones.size());
    std::ranges::transform(tombstones, ids.begin(), &StoredRecord::id);
    record_deletions(ids);
    wire::ErasureReply message;
    message.set_has_succeeded(true);
    answer_erasure_request(*members_, std::move(message), reply);
  }

  // The entry outlasts the messages of a driver that has not learned of the deletion yet.
  bool is_job_deleted(const std::string& job_id) override {
    return !deletion_times_.empty() &&
           deletion_times_.contains(parse_job_id(job_id).value_or(JobId{}));
  }

  AdmissionQueue& get_admission_queue() override { return *admission_; }

  void replace_driver(const std::string& job_id, NodeId driver_id,
                      std::uint64_t attempt_id) override {
    request_driver_handover(environment_, *gatherer_, membership_, job_id,
                            {.driver_id = driver_id, .attempt_id = attempt_id});
  }

  // A worker has no records, so it asks a node, and a later call returns the answer.
  bool is_job_ended(const std::string& job_id) override {
    if (is_job_deleted(job_id)) return true;
    // A restore can make an ended job unfinished. It stops all nodes, which changes the ballot.
    if (std::exchange(ballot_, membership_.get_ballot()) != membership_.get_ballot())
      job_end_times_.clear();
    const auto entry = job_end_times_.find(job_id);
    if (entry != job_end_times_.end() &&
        environment_.clock->get_time() - entry->second <= kEndedJobLifetime) {
      return true;
    }
    if (queried_ids_.empty()) {
      const std::size_t machines_per_node =
          environment_.roster->get_size() / environment_.get_node_count();
      query_timer_ = environment_.clock->start_timer(machines_per_node * kQueryIntervalPerNode,
                                                     [this] { query_ended_jobs(); });
    }
    queried_ids_.insert(job_id);
    return false;
  }

  void query_ended_jobs() {
    const TimePoint now = environment_.clock->get_time();
    std::erase_if(job_end_times_,
                  [now](const auto& entry) { return now - entry.second > kEndedJobLifetime; });
    wire::SchedulerRequest request;
    for (const std::string& id : std::exchange(queried_ids_, {}))
      request.mutable_find_ended_jobs()->add_ids(id);
    const std::vector<NodeId> node_ids = membership_.list_nodes(NodeState::kReady);
    if (node_ids.empty()) return;
    gatherer_->gather_replies({GatherService::kScheduler,
                               {node_ids[environment_.generate_random() % node_ids.size()]},
                               request.SerializeAsString(),
                               kEndedJobQueryTimeout},
                              [this, now, ballot = ballot_](const GatherReplies& replies) {
                                if (replies.empty() || ballot != ballot_) return;
                                const auto ended =
                                    parse_message<wire::JobIds>(replies.begin()->second.payload);
                                for (const std::string& id : ended.ids()) job_end_times_[id] = now;
                              });
  }

  Environment& environment_;
  JobMetrics metrics_;
  std::unique_ptr<Gatherer> gatherer_;
  Membership membership_;
  std::set<std::string> queried_ids_;
  std::map<std::string, TimePoint> job_end_times_;
  Ballot ballot_;  // Of the coordinator under which job_end_times_ was filled.
  std::unique_ptr<Timer> query_timer_;
  std::map<JobId, TimePoint> deletion_times_;
  std::unique_ptr<Timer> deletion_timer_;
  bool is_listing_files_ = false;
  std::shared_ptr<AdmissionQueue> admission_ = std::make_shared<AdmissionQueue>(environment_);
  std::unique_ptr<MemberService> members_;
};

}  // namespace

std::unique_ptr<MemberService> create_worker_service(Environment& environment,
                                                     const MemberServiceFactory& create_members) {
  return std::make_unique<WorkerService>(environment, create_members);
}

}  // namespace neroli
