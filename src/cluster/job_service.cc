#include "cluster/job_service.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "cluster/job_deletion.h"
#include "cluster/job_import.h"
#include "cluster/job_listing.h"
#include "cluster/job_waiters.h"
#include "cluster/owner_access.h"
#include "cluster/replication/anti_entropy.h"
#include "cluster/replication/catch_up.h"
#include "cluster/replication/record_server.h"
#include "cluster/resizing/resizer.h"
#include "cluster/scheduling/abandoned_claims.h"
#include "cluster/scheduling/admission.h"
#include "cluster/scheduling/queued_jobs.h"
#include "cluster/token_revocations.h"
#include "jobs/configuration_record.h"

namespace neroli {
namespace {

// No job has the ID of zeros, which replaces a malformed one.
std::vector<JobId> parse_job_ids(std::span<const std::string> job_ids) {
  std::vector<JobId> ids;
  ids.reserve(job_ids.size());
  for (const std::string& job_id : job_ids) ids.push_back(parse_job_id(job_id).value_or(JobId{}));
  return ids;
}

class ReplicatedJobService final : public JobService {
 public:
  ReplicatedJobService(Environment& environment, RecordStore& store,
                       const SearchServiceFactory& create_search, RecordValidator validator,
                       std::function<bool()> is_opening_store)
      : environment_(environment),
        gatherer_(create_gatherer(environment)),
        timers_(*environment.clock),
        waiters_(*environment.clock),
        replica_(environment, store, metrics_,
                 {[this](const Record& record) { observe_record(record); },
                  [this](const JobId& id) { waiters_.notify_job_ended(id); },
                  [this] { handle_readiness_change(); }}),
        context_{environment, *gatherer_, timers_, replica_, membership_, metrics_},
        membership_(environment, *gatherer_, metrics_,
                    {[this] { return replica_.is_ready() && !resizer_.is_drained(); },
                     [this] { handle_view_update(); }, std::move(is_opening_store)}),
        record_server_(context_, membership_,
                       [this](const wire::PromiseRequest& request) {
                         return admission_.get_claims().get_promises().answer_request(request);
                       }),
        catch_up_(context_, membership_),
        anti_entropy_(context_, membership_),
        replicator_(context_),
        assignments_(context_, membership_, replicator_),
        holders_(context_, replicator_),
        scheduler_(context_, membership_, replicator_, assignments_, create_search, validator,
                   std::bind_front(&ExternalHolders::handle_allocation, &holders_)),
        admission_(context_, replicator_, assignments_, scheduler_),
        resizer_(context_, membership_, replicator_, admission_.get_claims().get_promises(),
                 scheduler_),
        reader_(context_, replicator_, scheduler_),
        listing_(context_, replicator_, reader_),
        deletion_(context_, replicator_, listing_, holders_, scheduler_.get_members()) {}

  void submit_jobs(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                   ServiceCallback<std::vector<Job>> callback) override {
    const auto send_jobs = [this, callback](const std::vector<Record>& records) {
      std::vector<Job> jobs = convert_to_jobs(records);
      reader_.add_local_progress(jobs);
      callback(std::move(jobs));
    };
    admission_.admit_jobs(
        std::move(submissions), max_result_bytes,
        forward_errors<std::vector<Record>>(callback, [=, this](std::vector<Record> records) {
          reader_.reconcile_records(std::move(records), require_majority(callback, send_jobs));
        }));
  }

  [[nodiscard]] ReplyPart select_reply_part(std::span<const std::string> job_ids,
                                            std::size_t max_bytes) const override {
    return listing_.select_reply_part(parse_job_ids(job_ids), max_bytes);
  }

  [[nodiscard]] bool has_committed_result(const std::string& job_id) const override {
    return replicator_.has_final_record(parse_job_id(job_id).value_or(JobId{}));
  }

  void resolve_job_id(const std::string& prefix, ServiceCallback<std::string> callback) override {
    listing_.resolve_job_id(/*owner=*/"", prefix, callback);
  }

  void get_jobs(std::vector<std::string> job_ids, Duration wait_timeout,
                ServiceCallback<std::vector<std::optional<Job>>> callback) override {
    wait_for_jobs(job_ids, wait_timeout, /*stop_token=*/{},
                  forward_errors<std::monostate>(
                      callback, [this, ids = parse_job_ids(job_ids), callback](std::monostate) {
                        read_jobs(ids, callback);
                      }));
  }

  void wait_for_jobs(const std::vector<std::string>& job_ids, Duration wait_timeout,
                     const std::stop_token& stop_token,
                     ServiceCallback<std::monostate> callback) override {
    if (wait_timeout <= Duration::zero()) return callback(std::monostate());
    const std::vector<JobId> ids = parse_job_ids(job_ids);
    auto wait = [this, ids, wait_timeout, stop_token, callback] {
      std::set<JobId> unfinished_ids;
      for (const JobId& id : ids) {
        if (assignments_.find_assignment(id) != nullptr ||
            replica_.get_stored_version(id).state == RecordState::kSubmitted) {
          unfinished_ids.insert(id);
        }
      }
      waiters_.wait_for_jobs(std::move(unfinished_ids), wait_timeout, stop_token,
                             [callback] { callback(std::monostate()); });
    };
    // The read brings unknown jobs to this replica, and reports a lost majority without the wait.
    std::vector<JobId> ids_to_read;
    const bool was_healthy = is_healthy();
    std::ranges::copy_if(ids, std::back_inserter(ids_to_read), [&](const JobId& id) {
      const RecordState state = replica_.get_stored_version(id).state;
      return state == RecordState::kAbsent || (!was_healthy && !is_final_state(state));
    });
    if (ids_to_read.empty()) return wait();
    replicator_.read_records(ids_to_read,
                             require_majority(callback, [wait](const auto&) { wait(); }));
  }

  void get_job(std::string job_id, Duration wait_timeout, ServiceCallback<Job> callback) override {
    using Jobs = std::vector<std::optional<Job>>;
    get_jobs({std::move(job_id)}, wait_timeout,
             forward_errors<Jobs>(callback, [callback](Jobs jobs) {
               if (!jobs.front())
                 return callback(ServiceError{ServiceErrorCode::kNotFound, "no job has this ID"});
               if (jobs.front()->is_deleted) return callback(create_deleted_error());
               callback(std::move(*jobs.front()));
             }));
  }

  void list_jobs(JobQuery query, std::string cursor, std::size_t page_size, std::size_t max_bytes,
                 ServiceCallback<JobPage> callback) override {
    listing_.list_jobs(std::move(query), cursor, page_size, max_bytes, callback);
  }

  void cancel_jobs(const std::vector<std::string>& job_ids, CancellationScope scope,
                   ServiceCallback<std::vector<std::string>> callback) override {
    std::vector<JobId> ids = parse_job_ids(job_ids);
    // Each element is read and copied, and records can be large.
    std::set<JobId> unique_ids;
    std::erase_if(ids, [&](const JobId& id) {
      return is_ended_state(replica_.get_stored_version(id).state) || !unique_ids.insert(id).second;
    });
    replicator_.read_records(
        ids, require_majority(callback, [=, this](std::vector<Record> records) {
          std::erase_if(records, [](const Record& record) {
            return get_version(record).state != RecordState::kSubmitted;
          });
          if (scope == CancellationScope::kUnfinished) return cancel_records(records, callback);
          hold_queued_jobs(context_, std::move(records), [=, this](const auto& held_records) {
            cancel_records(held_records, callback);
          });
        }));
  }

  void cancel_job(std::string job_id, ServiceCallback<Job> callback) override {
    cancel_jobs({job_id}, CancellationScope::kUnfinished,
                forward_errors<std::vector<std::string>>(callback, [=, this](const auto& /*ids*/) {
                  get_job(job_id, {}, forward_errors<Job>(callback, [=, this](Job job) {
                            // The job can have been accepted between the two reads.
                            job.has_ended() ? callback(std::move(job))
                                            : cancel_job(job_id, callback);
                          }));
                }));
  }

  void delete_jobs(const std::vector<std::string>& job_ids, std::size_t max_bytes,
                   ServiceCallback<Deletion> callback) override {
    deletion_.delete_jobs(parse_job_ids(job_ids), max_bytes, std::move(callback));
  }

  void forget_absent_machines(ServiceCallback<std::monostate> callback) override {
    holders_.forget_absent_machines(callback);
  }

  void export_records(std::string cursor, std::size_t max_bytes,
                      ServiceCallback<RecordPage> callback) override {
    listing_.export_records(/*owner=*/"", cursor, max_bytes, callback);
  }

  JobAccess& get_owner_access(const std::string& owner) override {
    CHECK(!owner.empty() && owner.size() <= kMaxOwnerBytes, "owner={:?} is invalid", owner);
    std::unique_ptr<JobAccess>& access = owner_accesses_[owner];
    if (!access) access = create_owner_access(context_, replicator_, listing_, *this, owner);
    return *access;
  }

  void revoke_tokens(const std::vector<std::string>& token_digests,
                     ServiceCallback<std::monostate> callback) override {
    revocations_.revoke_tokens(token_digests, callback);
  }

  void adopt_revocations(const std::vector<std::string>& token_digests) override {
    revocations_.adopt_revocations(token_digests);
  }

  [[nodiscard]] bool is_token_revoked(const std::string& token_digest) const override {
    return revocations_.is_token_revoked(token_digest);
  }

  void read_revocation(const std::string& token_digest, ServiceCallback<bool> callback) override {
    revocations_.read_revocation(token_digest, callback);
  }

  void import_records(std::vector<Record> records, ServiceCallback<std::size_t> callback) override {
    import_.import_records(std::move(records), std::move(callback));
  }

  void write_records(std::vector<Record> records,
                     ServiceCallback<std::monostate> callback) override {
    replicator_.write_records(
        records, {}, require_majority(callback, [=](const auto&) { callback(std::monostate()); }));
  }

  void hand_over_searches(std::function<void()> completion) override {
    scheduler_.get_members().hand_over_searches(std::move(completion));
  }

  [[nodiscard]] bool is_healthy() const override {
    return replica_.is_ready() && !anti_entropy_.may_be_superseded() &&
           !deletion_.may_have_deleted_files() && membership_.get_coordinator_id() &&
           membership_.get_state(environment_.node_id) != NodeState::kDead &&
           membership_.has_quorum(NodeState::kReady);
  }

  [[nodiscard]] std::optional<ServiceError> find_outage() const override {
    if (membership_.get_coordinator_id() && membership_.has_quorum(NodeState::kReady))
      return std::nullopt;
    return create_unavailable_error(context_);
  }

  [[nodiscard]] ClusterStatus get_cluster_status() const override {
    ClusterStatus status{membership_.get_coordinator_id(), membership_.get_ballot().term, {}};
    status.configuration = environment_.configuration;
    for (NodeId node = 0; node < status.configuration->get_next_node_id(); ++node) {
      const NodeState state = membership_.get_state(node);
      status.nodes.push_back({state != NodeState::kDead, state == NodeState::kReady});
    }
    for (const NodeId id : membership_.list_live_machines()) {
      if (const Worker* worker = environment_.roster->find_worker(id))
        status.workers.push_back(*worker);
    }
    const std::size_t useful_count = membership_.get_useful_machine_count();
    status.useful_worker_count = std::min(
        useful_count - std::min(useful_count, membership_.list_nodes(NodeState::kLive).size()),
        kMaxWorkerCount);
    status.awaited_ids = list_awaited_nodes(context_);
    return status;
  }

  [[nodiscard]] JobMetrics get_metrics() const override { return metrics_; }

  void recover_without_nodes(std::set<NodeId> node_ids, bool may_bootstrap) override {
    catch_up_.recover_without_nodes(std::move(node_ids), may_bootstrap);
  }

  void advance_resize(std::uint32_t epoch, std::vector<ConfiguredNode> target_nodes,
                      ServiceCallback<ResizeStatus> callback) override {
    resizer_.advance_resize(epoch, std::move(target_nodes), callback);
  }

 private:
  void observe_record(const Record& record) {
    if (record->id == kConfigurationRecordId) return resizer_.observe_record(*record);
    if (record->id == kHolderRecordId) return holders_.observe_record(record);
    abandoned_claims_.observe_record(*record);
    scheduler_.observe_record(record, std::nullopt);
  }

  void handle_readiness_change() {
    membership_.announce_readiness();
    catch_up_.update_attempt();
    assignments_.reassign_orphaned_jobs();
    admission_.get_claims().handle_readiness_change();
    deletion_.handle_readiness_change();
  }

  void handle_view_update() {
    resizer_.handle_view_update();
    catch_up_.update_attempt();
    anti_entropy_.handle_view_update();
    membership_.add_capacities(replica_.get_capacities());
    replica_.write_capacities(membership_.get_capacities());
    scheduler_.handle_view_update();
    holders_.handle_view_update();
  }

  // Returns a callback that passes a failure to `callback`, and records to `on_records`.
  template <typename Callback, typename OnRecords>
  RecordsCallback require_majority(Callback callback, OnRecords on_records) {
    return [this, callback = std::move(callback),
            on_records = std::move(on_records)](const std::optional<std::vector<Record>>& records) {
      records ? on_records(*records) : callback(create_unavailable_error(context_));
    };
  }

  void cancel_records(const std::vector<Record>& records,
                      const ServiceCallback<std::vector<std::string>>& callback) {
    const auto write_cancellations = [=, this](const JobReader::ProgressByJobId& progress_by_id) {
      std::vector<Record> cancellations;
      std::vector<std::string> ids;
      for (const Record& record : records) {
        const std::string& id = ids.emplace_back(format_job_id(record->id));
        cancellations.push_back(create_cancellation(
            *record, progress_by_id.contains(id) ? progress_by_id.at(id) : SearchProgress{}));
      }
      replicator_.write_records(cancellations, {},
                                require_majority(callback, [=](const auto&) { callback(ids); }));
    };
    reader_.gather_last_progress(convert_to_jobs(records),
                                 membership_.list_nodes(NodeState::kReady), write_cancellations);
  }

  void read_jobs(const std::vector<JobId>& ids,
                 const ServiceCallback<std::vector<std::optional<Job>>>& callback) {
    const auto send_jobs = [callback, count = ids.size()](const std::vector<Record>& records,
                                                          std::vector<Job> jobs) {
      std::vector<std::optional<Job>> results(count);
      auto next_job = jobs.begin();
      for (std::size_t index = 0; index < count; ++index) {
        if (records[index]) results[index] = std::move(*next_job++);
      }
      callback(std::move(results));
    };
    reader_.read_records(
        ids, /*needs_round=*/false,
        require_majority(callback, [this, send_jobs](const std::vector<Record>& records) {
          reader_.add_progress(convert_to_jobs(records), std::bind_front(send_jobs, records));
        }));
  }

  Environment& environment_;
  JobMetrics metrics_;
  std::unique_ptr<Gatherer> gatherer_;
  TimerSet timers_;
  JobWaiters waiters_;
  Replica replica_;
  RecordContext context_;
  Membership membership_;
  RecordServer record_server_;
  CatchUp catch_up_;
  AntiEntropy anti_entropy_;
  Replicator replicator_;
  Assignments assignments_;
  ExternalHolders holders_;
  Scheduler scheduler_;
  Admission admission_;
  Resizer resizer_;
  JobReader reader_;
  JobListing listing_;
  JobDeletion deletion_;
  TokenRevocations revocations_{context_, replicator_};
  JobImport import_{context_, replicator_, assignments_, admission_.get_claims()};
  AbandonedClaims abandoned_claims_{context_, replicator_, assignments_, admission_.get_claims()};
  std::map<std::string, std::unique_ptr<JobAccess>> owner_accesses_;
};

}  // namespace

std::unique_ptr<JobService> create_job_service(Environment& environment, RecordStore& store,
                                               const SearchServiceFactory& create_search,
                                               RecordValidator validator,
                                               std::function<bool()> is_opening_store) {
  return std::make_unique<ReplicatedJobService>(environment, store, create_search, validator,
                                                std::move(is_opening_store));
}

}  // namespace neroli
