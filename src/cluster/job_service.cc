#include "cluster/job_service.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <utility>

#include "cluster/job_waiters.h"
#include "cluster/replication/anti_entropy.h"
#include "cluster/replication/catch_up.h"
#include "cluster/replication/record_server.h"
#include "cluster/scheduling/admission.h"

namespace neroli {
namespace {

std::string format_cursor(const ListKey& key) {
  return fmt::format("{}.{}", key.submitted_at_us, format_job_id(key.id));
}

std::optional<ListKey> parse_cursor(std::string_view cursor) {
  ListKey key{std::numeric_limits<std::int64_t>::max(), {}};
  if (cursor.empty()) return key;
  std::from_chars(cursor.data(), cursor.data() + cursor.size(), key.submitted_at_us);
  key.id = parse_job_id(cursor.substr(cursor.find('.') + 1)).value_or(JobId{});
  return format_cursor(key) == cursor ? std::optional(key) : std::nullopt;
}

// No job has the ID of zeros, which replaces a malformed one.
std::vector<JobId> parse_job_ids(const std::vector<std::string>& job_ids) {
  std::vector<JobId> ids;
  ids.reserve(job_ids.size());
  for (const std::string& job_id : job_ids) ids.push_back(parse_job_id(job_id).value_or(JobId{}));
  return ids;
}

// Skips null records.
std::vector<Job> convert_to_jobs(const std::vector<Record>& records) {
  std::vector<Job> jobs;
  for (const Record& record : records) {
    if (record) jobs.push_back(convert_to_job(*record));
  }
  return jobs;
}

// Returns a callback that passes an error to `callback`, and a value to `on_value`.
template <typename Value, typename Callback, typename OnValue>
ServiceCallback<Value> forward_errors(Callback callback, OnValue on_value) {
  return [callback = std::move(callback),
          on_value = std::move(on_value)](ServiceResult<Value> result) {
    if (const auto* error = std::get_if<ServiceError>(&result)) return callback(*error);
    on_value(std::get<Value>(std::move(result)));
  };
}

class ReplicatedJobService final : public JobService {
 public:
  ReplicatedJobService(Environment& environment, RecordStore& store,
                       const SearchServiceFactory& create_search, RecordValidator validator)
      : environment_(environment),
        gatherer_(create_gatherer(environment)),
        timers_(*environment.clock),
        waiters_(*environment.clock),
        replica_(environment, store, metrics_,
                 {[this](const Record& record) { scheduler_.observe_record(record, std::nullopt); },
                  [this](const JobId& id) { waiters_.notify_job_ended(id); },
                  [this] { handle_readiness_change(); }}),
        context_{environment, *gatherer_, timers_, replica_, metrics_},
        membership_(environment, *gatherer_, metrics_,
                    {[this] { return replica_.is_ready(); }, [this] { handle_view_update(); }}),
        record_server_(context_, membership_),
        catch_up_(context_, membership_),
        anti_entropy_(context_, membership_),
        replicator_(context_),
        assignments_(context_, membership_, replicator_),
        scheduler_(context_, membership_, replicator_, assignments_, create_search),
        admission_(context_, membership_, replicator_, assignments_, scheduler_, validator) {}

  void submit_jobs(std::vector<JobSubmission> submissions,
                   ServiceCallback<std::vector<Job>> callback) override {
    admission_.admit_jobs(std::move(submissions), /*max_result_bytes=*/SIZE_MAX,
                          forward_errors<std::vector<Record>>(
                              callback, [this, callback](const std::vector<Record>& records) {
                                std::vector<Job> jobs = convert_to_jobs(records);
                                scheduler_.add_local_progress(jobs);
                                callback(std::move(jobs));
                              }));
  }

  void submit_job_prefix(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                         ServiceCallback<std::vector<Record>> callback) override {
    admission_.admit_jobs(std::move(submissions), max_result_bytes, std::move(callback));
  }

  [[nodiscard]] std::size_t estimate_reply_bytes(const std::string& job_id) const override {
    return estimate_job_bytes(parse_job_id(job_id).value_or(JobId{}));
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
      return state == RecordState::kAbsent || (!was_healthy && state < RecordState::kComplete);
    });
    if (ids_to_read.empty()) return wait();
    replicator_.read_records(ids_to_read,
                             require_majority(callback, [wait](const auto&) { wait(); }));
  }

  void get_job(std::string job_id, Duration wait_timeout, ServiceCallback<Job> callback) override {
    using Jobs = std::vector<std::optional<Job>>;
    get_jobs({std::move(job_id)}, wait_timeout,
             forward_errors<Jobs>(callback, [callback](Jobs jobs) {
               if (jobs.front()) return callback(std::move(*jobs.front()));
               callback(ServiceError{ServiceErrorCode::kNotFound, "no job has this ID"});
             }));
  }

  void list_jobs(std::string cursor, std::size_t page_size, std::size_t max_bytes,
                 ServiceCallback<JobPage> callback) override {
    read_page(KeyOrder::kByTime, cursor, std::clamp<std::size_t>(page_size, 1, kMaxPageSize),
              max_bytes, forward_errors<Page>(callback, [this, callback](const Page& page) {
                scheduler_.add_progress(
                    convert_to_jobs(page.list_records_in_range()),
                    [callback, cursor = page.next_cursor](std::vector<Job> jobs) {
                      callback(JobPage{std::move(jobs), cursor});
                    });
              }));
  }

  void cancel_job(std::string job_id, ServiceCallback<Job> callback) override {
    const auto send_job = [callback](const std::vector<Record>& records) {
      if (records.front()) return callback(convert_to_job(*records.front()));
      callback(ServiceError{ServiceErrorCode::kNotFound, "no job has this ID"});
    };
    replicator_.read_records(
        {parse_job_id(job_id).value_or(JobId{})},
        require_majority(callback, [this, callback, send_job](const std::vector<Record>& records) {
          if (get_version(records.front()).state != RecordState::kSubmitted)
            return send_job(records);
          replicator_.write_records(
              {encode_record(parse_fields(*records.front()), RecordState::kCancelled)}, {},
              require_majority(callback, send_job));
        }));
  }

  void export_records(std::string cursor, std::size_t max_bytes,
                      ServiceCallback<RecordPage> callback) override {
    read_page(KeyOrder::kById, cursor, kMaxPageSize, max_bytes,
              forward_errors<Page>(callback, [callback](const Page& page) {
                RecordPage exported{{}, page.next_cursor};
                for (const Record& record : page.records) {
                  if (record) exported.records.push_back(format_exported_record(*record));
                }
                callback(std::move(exported));
              }));
  }

  void import_records(std::vector<Record> records, ServiceCallback<std::size_t> callback) override {
    std::vector<Record> changed_records;
    std::vector<JobId> changed_ids;
    for (const Record& record : records) {
      const RecordVersion version = replica_.get_stored_version(record->id);
      if (version.state == RecordState::kAbsent || version == record->version) continue;
      changed_records.push_back(record);
      changed_ids.push_back(record->id);
    }
    const auto write_records = [=, this](const std::vector<Record>& stored) {
      for (std::size_t index = 0; index < stored.size(); ++index) {
        if (!stored[index] || have_same_submission(*stored[index], *changed_records[index]))
          continue;
        return reject_argument(callback, fmt::format("job {} exists with another puzzle or options",
                                                     format_job_id(stored[index]->id)));
      }
      replicator_.write_records(
          records, {}, require_majority(callback, [callback](const std::vector<Record>& committed) {
            callback(committed.size());
          }));
    };
    replicator_.read_records(changed_ids, require_majority(callback, write_records));
  }

  [[nodiscard]] bool is_healthy() const override {
    return replica_.is_ready() && !anti_entropy_.may_be_superseded() &&
           membership_.get_coordinator_id() &&
           membership_.get_state(environment_.node_id) != NodeState::kDead &&
           membership_.list_nodes(NodeState::kReady).size() >= get_majority_size(environment_);
  }

  [[nodiscard]] ClusterStatus get_cluster_status() const override {
    ClusterStatus status{membership_.get_coordinator_id(), membership_.get_ballot().term, {}};
    for (const NodeId node : list_all_nodes(environment_)) {
      const NodeState state = membership_.get_state(node);
      status.nodes.push_back({state != NodeState::kDead, state == NodeState::kReady});
    }
    return status;
  }

  [[nodiscard]] JobMetrics get_metrics() const override { return metrics_; }

 private:
  struct Page {
    std::vector<Record> records;
    std::string next_cursor;
    ListKey bound;                    // Exclusive upper bound.
    std::optional<ListKey> last_key;  // Inclusive lower bound; absent on the last page.

    // Omits a record that only a node's stale submission time has placed on this page.
    [[nodiscard]] std::vector<Record> list_records_in_range() const {
      std::vector<Record> selected = records;
      std::erase_if(selected, [this](const Record& record) {
        if (!record) return true;
        const ListKey key{record->submitted_at_us, record->id};
        return key >= bound || key < last_key;
      });
      return selected;
    }
  };

  void handle_readiness_change() {
    membership_.announce_readiness();
    catch_up_.update_attempt();
    assignments_.reassign_orphaned_jobs();
  }

  void handle_view_update() {
    catch_up_.update_attempt();
    anti_entropy_.handle_view_update();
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

  void read_jobs(const std::vector<JobId>& ids,
                 const ServiceCallback<std::vector<std::optional<Job>>>& callback) {
    replicator_.read_records(
        ids, require_majority(callback, [this, callback](const std::vector<Record>& records) {
          scheduler_.add_progress(convert_to_jobs(records),
                                  [records, callback](std::vector<Job> jobs) {
                                    std::vector<std::optional<Job>> results(records.size());
                                    auto next_job = jobs.begin();
                                    for (std::size_t index = 0; index < records.size(); ++index) {
                                      if (records[index]) results[index] = std::move(*next_job++);
                                    }
                                    callback(std::move(results));
                                  });
        }));
  }

  // A long solution takes about 6 times its stored size in a Job, and 3.5 times as JSON, and both
  // have spare capacity.
  [[nodiscard]] std::size_t estimate_job_bytes(const JobId& id) const {
    constexpr std::size_t kFixedBytes = 2048;
    const bool has_result = replica_.get_stored_version(id).state == RecordState::kComplete;
    return kFixedBytes + replica_.get_index().get_record_size(id) * (has_result ? 16 : 8);
  }

  // Returns how many of the first `max_count` keys fit into `max_bytes`; one key always fits.
  [[nodiscard]] std::size_t count_page_keys(const std::vector<ListKey>& keys, std::size_t max_count,
                                            std::size_t max_bytes) const {
    std::size_t key_count = 0;
    for (std::size_t byte_count = 0; key_count < std::min(keys.size(), max_count); ++key_count) {
      byte_count += estimate_job_bytes(keys[key_count].id);
      if (key_count > 0 && byte_count > max_bytes) break;
    }
    return key_count;
  }

  void read_page(KeyOrder order, const std::string& cursor, std::size_t page_size,
                 std::size_t max_bytes, const ServiceCallback<Page>& callback) {
    const std::optional<ListKey> bound = parse_cursor(cursor);
    if (!bound) return reject_argument(callback, "cursor is not the next_cursor of a page");
    replicator_.list_keys_before(
        order, *bound, page_size + 1,
        [this, page_size, max_bytes, callback,
         bound = *bound](std::optional<std::vector<ListKey>> keys) {
          if (!keys) return callback(create_unavailable_error(context_));
          Page page;
          page.bound = bound;
          const std::size_t key_count = count_page_keys(*keys, page_size, max_bytes);
          if (keys->size() > key_count) {
            keys->resize(key_count);
            page.last_key = keys->back();
            page.next_cursor = format_cursor(keys->back());
          }
          // After a fault, nodes can hold two submissions of one job, with different times.
          std::vector<JobId> ids;
          for (const ListKey& key : *keys) {
            if (std::ranges::find(ids, key.id) == ids.end()) ids.push_back(key.id);
          }
          replicator_.read_records(
              ids, require_majority(callback, [callback, page](const std::vector<Record>& records) {
                Page result = page;
                result.records = records;
                callback(std::move(result));
              }));
        });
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
};

}  // namespace

std::unique_ptr<JobService> create_job_service(Environment& environment, RecordStore& store,
                                               const SearchServiceFactory& create_search,
                                               RecordValidator validator) {
  return std::make_unique<ReplicatedJobService>(environment, store, create_search, validator);
}

}  // namespace neroli
