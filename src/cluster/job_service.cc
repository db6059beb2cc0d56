#include "cluster/job_service.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "cluster/job_deletion.h"
#include "cluster/job_listing.h"
#include "cluster/job_waiters.h"
#include "cluster/owner_access.h"
#include "cluster/replication/anti_entropy.h"
#include "cluster/replication/catch_up.h"
#include "cluster/replication/record_server.h"
#include "cluster/resizing/resizer.h"
#include "cluster/scheduling/admission.h"
#include "cluster/token_revocations.h"
#include "jobs/configuration_record.h"
#include "jobs/record_import.h"

namespace neroli {
namespace {

constexpr Duration kImportCheckTimeout = std::chrono::seconds(3);
constexpr Duration kImportCheckRetryDelay = std::chrono::milliseconds(100);

// No job has the ID of zeros, which replaces a malformed one.
std::vector<JobId> parse_job_ids(std::span<const std::string> job_ids) {
  std::vector<JobId> ids;
  ids.reserve(job_ids.size());
  for (const std::string& job_id : job_ids) ids.push_back(parse_job_id(job_id).value_or(JobId{}));
  return ids;
}

// Skips null records.
std::map<JobId, Record> index_records(const std::vector<Record>& records) {
  std::map<JobId, Record> records_by_id;
  for (const Record& record : records) {
    if (record) records_by_id[record->id] = record;
  }
  return records_by_id;
}

// Returns the records that an import of `records` writes. `stored_records` has this cluster's
// records of their jobs, and nulls. Throws InputError.
std::vector<Record> plan_import(const std::vector<Record>& records,
                                const std::vector<Record>& stored_records) {
  std::map<JobId, Record> records_by_id = index_records(stored_records);
  std::vector<Record> new_records;
  for (const Record& record : records) {
    Record& current = records_by_id[record->id];
    const Record& solution = records_by_id[compute_solution_record_id(record->id)];
    if (Record merged = merge_imported_record(record, current, solution)) {
      current = new_records.emplace_back(std::move(merged));
    }
  }
  return new_records;
}

// Returns the jobs in `stored_records` that have failed or are cancelled, and get a result from
// `new_records`. Throws InputError if a new solution record has another puzzle than its job.
wire::ImportCheck create_import_check(const std::vector<Record>& new_records,
                                      const std::vector<Record>& stored_records) {
  std::map<JobId, Record> records_by_id = index_records(stored_records);
  wire::ImportCheck check;
  for (const Record& record : new_records) {
    if (!is_result_state(record->version.state)) continue;
    const Record& job = records_by_id[get_owning_job_id(*record)];
    if (!job || is_final_state(job->version.state)) continue;
    if (record->summary.is_solution_record) {
      check_imported_solution(*record, *job);
    } else {
      check.add_job_ids(encode_job_id(job->id));
    }
  }
  return check;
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
        record_server_(context_, membership_),
        catch_up_(context_, membership_),
        anti_entropy_(context_, membership_),
        replicator_(context_),
        assignments_(context_, membership_, replicator_),
        scheduler_(context_, membership_, replicator_, assignments_, create_search, validator),
        admission_(context_, replicator_, assignments_, scheduler_),
        resizer_(context_, membership_, replicator_, admission_.get_claims().get_promises(),
                 scheduler_),
        reader_(context_, replicator_, scheduler_),
        listing_(context_, replicator_, reader_),
        deletion_(context_, replicator_, listing_, scheduler_.get_members()) {}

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
    const JobId id = parse_job_id(job_id).value_or(JobId{});
    const RecordVersion version = replica_.get_stored_version(id);
    return is_final_state(version.state) && replica_.get_index().is_committed(id, version);
  }

  void resolve_job_id(const std::string& prefix, ServiceCallback<std::string> callback) override {
    listing_.resolve_job_id(/*owner=*/"", prefix, callback);
  }

  void get_jobs(std::vector<std::string> job_ids, Duration wait_timeout,
                ServiceCallback<std::vector<std::optional<Job>>> callback) override {
    wait_for_jobs(job_ids, wait_timeout,
                  forward_errors<std::monostate>(
                      callback, [this, ids = parse_job_ids(job_ids), callback](std::monostate) {
                        read_jobs(ids, callback);
                      }));
  }

  void wait_for_jobs(const std::vector<std::string>& job_ids, Duration wait_timeout,
                     ServiceCallback<std::monostate> callback) override {
    if (wait_timeout <= Duration::zero()) return callback(std::monostate());
    const std::vector<JobId> ids = parse_job_ids(job_ids);
    auto wait = [this, ids, wait_timeout, callback] {
      std::set<JobId> unfinished_ids;
      for (const JobId& id : ids) {
        if (assignments_.find_assignment(id) != nullptr ||
            replica_.get_stored_version(id).state == RecordState::kSubmitted) {
          unfinished_ids.insert(id);
        }
      }
      waiters_.wait_for_jobs(std::move(unfinished_ids), wait_timeout,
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

  void cancel_jobs(const std::vector<std::string>& job_ids,
                   ServiceCallback<std::vector<std::string>> callback) override {
    std::vector<JobId> ids = parse_job_ids(job_ids);
    // Each element is read and copied, and records can be large.
    std::set<JobId> unique_ids;
    std::erase_if(ids, [&](const JobId& id) {
      return is_ended_state(replica_.get_stored_version(id).state) || !unique_ids.insert(id).second;
    });
    replicator_.read_records(
        ids, require_majority(callback, [this, callback](const std::vector<Record>& records) {
          cancel_records(records, callback);
        }));
  }

  void cancel_job(std::string job_id, ServiceCallback<Job> callback) override {
    cancel_jobs({job_id},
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
    std::vector<Proposal> reads;
    std::vector<JobId> job_ids;
    for (const Record& record : records) {
      reads.push_back({record->id, nullptr});
      if (record->summary.is_solution_record) {
        reads.push_back({get_owning_job_id(*record), nullptr});
        continue;
      }
      job_ids.push_back(record->id);
      if (record->version.state == RecordState::kComplete &&
          !is_final_state(replica_.get_stored_version(record->id).state)) {
        reads.push_back(create_solution_read(record->id));
      }
    }
    const auto on_written = forward_errors<std::monostate>(callback, [=, this](std::monostate) {
      callback(job_ids.size() - std::ranges::count_if(
                                    job_ids, std::bind_front(&Replica::is_job_deleted, &replica_)));
    });
    check_and_import(records, reads, environment_.clock->get_time() + kImportCheckTimeout,
                     on_written);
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
    record->id == kConfigurationRecordId ? resizer_.observe_record(*record)
                                         : scheduler_.observe_record(record, std::nullopt);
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
  }

  // Returns a callback that passes a failure to `callback`, and records to `on_records`.
  template <typename Callback, typename OnRecords>
  RecordsCallback require_majority(Callback callback, OnRecords on_records) {
    return [this, callback = std::move(callback),
            on_records = std::move(on_records)](const std::optional<std::vector<Record>>& records) {
      records ? on_records(*records) : callback(create_unavailable_error(context_));
    };
  }

  template <typename Callback>
  void reject_argument(const Callback& callback, std::string message) {
    timers_.run_after({},
                      [callback, error = ServiceError{ServiceErrorCode::kInvalidArgument,
                                                      std::move(message)}] { callback(error); });
  }

  // A failed or cancelled job can have a searched result that no majority holds yet.
  // That would replace the imported one, so every node must confirm that it has none.
  void check_and_import(const std::vector<Record>& records, const std::vector<Proposal>& reads,
                        TimePoint deadline, const ServiceCallback<std::monostate>& callback) {
    const auto check_nodes = [=, this](const std::vector<Record>& stored_records) {
      wire::SchedulerRequest request;
      try {
        *request.mutable_import_check() =
            create_import_check(plan_import(records, stored_records), stored_records);
      } catch (const InputError& error) {
        return reject_argument(callback, error.what());
      }
      if (request.import_check().job_ids().empty())
        return claim_and_import(records, stored_records, callback);
      const JobId job_id = decode_job_id(request.import_check().job_ids(0));
      const auto handle_replies = [=, this](const GatherReplies& replies) {
        std::vector<NodeId> node_ids = list_all_nodes(environment_);
        std::erase_if(node_ids, [&](NodeId node) {
          return replies.contains(node) &&
                 parse_message<wire::ImportCheckReply>(replies.at(node).payload).is_accepted();
        });
        if (node_ids.empty()) return claim_and_import(records, stored_records, callback);
        if (environment_.clock->get_time() < deadline) {
          return timers_.run_after(kImportCheckRetryDelay, [=, this] {
            check_and_import(records, reads, deadline, callback);
          });
        }
        for (const NodeId node : node_ids)
          import_refusal_times_[node] = environment_.clock->get_time();
        reject_import(job_id, node_ids.front(), callback);
      };
      if (const std::optional<NodeId> dead_id = find_dead_node())
        return reject_import(job_id, *dead_id, callback);
      // A client bisects a refused request. Only its first request waits for an unready node.
      const TimePoint now = environment_.clock->get_time();
      for (auto& [node, refusal_time] : import_refusal_times_) {
        if (membership_.get_state(node) != NodeState::kReady &&
            now < refusal_time + kImportCheckTimeout) {
          refusal_time = now;
          return reject_import(job_id, node, callback);
        }
      }
      gatherer_->gather_replies({GatherService::kScheduler, list_all_nodes(environment_),
                                 request.SerializeAsString(), kImportCheckTimeout},
                                handle_replies);
    };
    replicator_.commit_proposals(reads, {}, require_majority(callback, check_nodes));
  }

  [[nodiscard]] std::optional<NodeId> find_dead_node() const {
    for (const NodeId node : list_all_nodes(environment_)) {
      if (membership_.get_state(node) == NodeState::kDead) return node;
    }
    return std::nullopt;
  }

  void reject_import(const JobId& job_id, NodeId node,
                     const ServiceCallback<std::monostate>& callback) {
    reject_argument(callback,
                    fmt::format("job {} has failed or is cancelled in this cluster, and node {} "
                                "may hold its result; repeat the import when all nodes are ready",
                                format_job_id(job_id), node));
  }

  // Without the claim, a concurrent submission of a new job would get a second record.
  void claim_and_import(const std::vector<Record>& records,
                        const std::vector<Record>& stored_records,
                        const ServiceCallback<std::monostate>& callback) {
    std::set<JobId> known_ids;
    for (const Record& record : stored_records) {
      if (record) known_ids.insert(record->id);
    }
    std::vector<Record> new_records;
    for (const Record& record : records) {
      if (!record->summary.is_solution_record && known_ids.insert(record->id).second)
        new_records.push_back(merge_imported_record(record, nullptr, nullptr));
    }
    const auto write_changes = [=, this](std::vector<Record> selected_records) {
      std::vector<Record> known_records = stored_records;
      known_records.insert(known_records.end(), selected_records.begin(), selected_records.end());
      try {
        std::ranges::move(plan_import(records, known_records),
                          std::back_inserter(selected_records));
      } catch (const InputError& error) {
        return reject_argument(callback, error.what());
      }
      // A search can have ended since the read.
      const auto check_committed = [=, this](const std::vector<Record>& committed_records) {
        try {
          plan_import(records, committed_records);
        } catch (const InputError& error) {
          return reject_argument(callback, error.what());
        }
        callback(std::monostate());
      };
      replicator_.write_records(selected_records, {}, require_majority(callback, check_committed));
    };
    assignments_.assign_first_drivers(
        std::move(new_records), [=, this](std::vector<Record> assigned_records) {
          admission_.get_claims().claim_records(std::move(assigned_records),
                                                require_majority(callback, write_changes));
        });
  }

  void cancel_records(std::vector<Record> records,
                      const ServiceCallback<std::vector<std::string>>& callback) {
    std::erase_if(records, [](const Record& record) {
      return get_version(record).state != RecordState::kSubmitted;
    });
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
        ids, require_majority(callback, [this, send_jobs](const std::vector<Record>& records) {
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
  Scheduler scheduler_;
  Admission admission_;
  Resizer resizer_;
  JobReader reader_;
  JobListing listing_;
  JobDeletion deletion_;
  TokenRevocations revocations_{context_, replicator_};
  std::map<std::string, std::unique_ptr<JobAccess>> owner_accesses_;
  std::map<NodeId, TimePoint> import_refusal_times_;  // The latest refusal that each node caused.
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
