#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <variant>
#include <vector>

#include <span>
#include "jobs/job.h"
#include "jobs/job_query.h"
#include "jobs/job_record.h"
#include "jobs/record_store.h"
#include "jobs/search_outcome.h"
#include "runtime/roster.h"

namespace neroli {

// Limits on the jobs that are queued or running in the whole cluster.
inline constexpr std::size_t kMaxQueuedJobCount = 50'000;
inline constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;
inline constexpr std::size_t kMaxPageSize = 500;

enum class ServiceErrorCode : std::uint8_t {
  kInvalidArgument,     // HTTP 400.
  kNotFound,            // HTTP 404: a majority has no record of the job.
  kQueueFull,           // HTTP 429.
  kUnavailable,         // HTTP 503: no majority answered. A write may still take effect.
  kDeleted,             // HTTP 410.
  kInsufficientMemory,  // HTTP 503: a node could not hold further jobs.
};

struct ServiceError {
  ServiceErrorCode code = ServiceErrorCode::kUnavailable;
  std::string message;
  // Each says how a refused submit_jobs can succeed at once, unless it is empty or 0.
  std::vector<std::size_t> refused_indices{};  // Ascending. There is room for the others.
  std::size_t required_result_bytes = 0;       // The max_result_bytes that the first one needs.
};

inline ServiceError create_deleted_error() {
  return {ServiceErrorCode::kDeleted,
          "the job is deleted; its puzzle needs another idempotency key"};
}

template <typename Value>
using ServiceResult = std::variant<Value, ServiceError>;
template <typename Value>
using ServiceCallback = std::function<void(ServiceResult<Value>)>;

// Returns a callback that passes an error to `callback`, and a value to `on_value`.
template <typename Value, typename Callback, typename OnValue>
ServiceCallback<Value> forward_errors(Callback callback, OnValue on_value) {
  return [callback = std::move(callback),
          on_value = std::move(on_value)](ServiceResult<Value>&& result) {
    if (const auto* error = std::get_if<ServiceError>(&result)) return callback(*error);
    on_value(std::get<Value>(std::move(result)));
  };
}

struct JobPage {
  std::vector<Job> jobs;    // Newest first.
  std::string next_cursor;  // Empty on the last page.
};

struct RecordPage {
  std::vector<std::string> records;  // Each is one line of ASCII text with a checksum.
  std::string next_cursor;           // Empty on the last page.
};

enum class CancellationScope : std::uint8_t {
  kUnfinished,
  // Only the jobs that wait for their first machines, as their drivers confirm. Clients also see a
  // job as queued while its driver is silent, or while its search is paused or recovers.
  kQueued,
};

struct Deletion {
  std::vector<bool> is_deleted;  // One per requested ID; false for an unknown job.
  // The machines whose files may still hold the jobs, also removed or absent ones. Both are
  // ascending.
  std::vector<NodeId> unconfirmed_node_ids{};
  std::vector<NodeId> unconfirmed_worker_ids{};
};

// Consecutive jobs of a reply.
struct ReplyPart {
  std::size_t job_count = 0;
  // The memory to read them and to encode them as JSON, estimated from this node's replica.
  std::size_t byte_count = 0;
  std::size_t puzzle_bytes = 0;  // About the size of their canonical puzzles.
};

struct NodeStatus {
  bool is_live = false;
  bool is_ready = false;  // Live, caught up and able to store records.
};

// This node's view of the cluster.
struct ClusterStatus {
  std::optional<NodeId> coordinator_id;
  std::uint64_t term = 0;
  std::vector<NodeStatus> nodes;  // Indexed by NodeId. A removed node is not live.
  ConfigurationPointer configuration{};
  std::vector<Worker> workers{};  // The live ones.
  // How many workers, beside the live nodes, would shorten the current large jobs.
  std::size_t useful_worker_count = 0;
  std::vector<NodeId> awaited_ids{};  // The absent nodes, while the others cannot start alone.
};

struct ResizeStatus {
  ConfigurationPointer configuration;
  std::vector<NodeId> awaited_ids{};  // If any, the step was not taken, and waits for these nodes.
};

struct JobMetrics {
  // Gauges, from this node's replica.
  std::uint64_t record_count = 0;
  std::uint64_t unfinished_job_count = 0;  // Queued or running anywhere.
  std::uint64_t quarantined_job_count = 0;
  std::uint64_t running_search_count = 0;    // Driven by this node.
  bool has_empty_majority = false;           // The catch-up waits for the operator because of it.
  std::vector<NodeId> missing_source_ids{};  // Those that the last attempt of the catch-up lacked.
  // Counters of this node since its start.
  std::uint64_t jobs_submitted = 0;
  std::uint64_t results_reused = 0;
  std::uint64_t searches_started = 0;
  std::uint64_t searches_completed = 0;
  std::uint64_t searches_failed = 0;
  std::uint64_t jobs_reassigned = 0;
  std::uint64_t elections_won = 0;
  std::uint64_t replication_rounds = 0;
  std::uint64_t store_errors = 0;
  std::uint64_t catch_up_record_count = 0;  // Fetched from other nodes while it was not caught up.
};

// A node serves a client token for this long after a majority has shown no revocation of it.
inline constexpr Duration kTokenLeaseDuration = std::chrono::seconds(1);

// The operations on the jobs that one client can reach. Every method is called on the event thread.
// Every callback runs there exactly once, never inside the call, unless the node stops first.
class JobAccess {
 public:
  virtual ~JobAccess() = default;

  // Returns the jobs in input order once a majority has synced all of them. A batch that would
  // exceed a queue limit is refused as a whole, with refused_indices.
  // Each job that exists or repeats a stored result copies that, so only the prefix whose
  // results fit into `max_result_bytes` is submitted and returned. An empty one is an error.
  virtual void submit_jobs(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                           ServiceCallback<std::vector<Job>> callback) = 0;

  // Succeeds as soon as all the known jobs have ended, `wait_timeout` has passed, or the event
  // thread stops `stop_token`. Unlike the other methods, it can run `callback` inside the call.
  virtual void wait_for_jobs(const std::vector<std::string>& job_ids, Duration wait_timeout,
                             const std::stop_token& stop_token,
                             ServiceCallback<std::monostate> callback) = 0;

  // Returns the longest prefix of `job_ids` that fits into `max_bytes`, but at least one job.
  [[nodiscard]] virtual ReplyPart select_reply_part(std::span<const std::string> job_ids,
                                                    std::size_t max_bytes) const = 0;

  // Returns true if this node can report the job without a majority.
  [[nodiscard]] virtual bool has_committed_result(const std::string& job_id) const = 0;

  // Returns the ID of the only job that starts with `prefix`. Unlike the other methods, it runs
  // `callback` inside the call if `prefix` is a whole ID or is not hexadecimal, with that text.
  virtual void resolve_job_id(const std::string& prefix, ServiceCallback<std::string> callback) = 0;

  // Returns the jobs in input order, with std::nullopt for an unknown or malformed ID, as soon as
  // all of them have ended or `wait_timeout` has passed.
  virtual void get_jobs(std::vector<std::string> job_ids, Duration wait_timeout,
                        ServiceCallback<std::vector<std::optional<Job>>> callback) = 0;
  // Unlike get_jobs, it reports a deleted job as an error.
  virtual void get_job(std::string job_id, Duration wait_timeout,
                       ServiceCallback<Job> callback) = 0;

  // `cursor` is empty or a previous next_cursor. `page_size` is clamped to 1..kMaxPageSize.
  // A page is at most a ReplyPart of `max_bytes`. Only the last page can be empty.
  virtual void list_jobs(JobQuery query, std::string cursor, std::size_t page_size,
                         std::size_t max_bytes, ServiceCallback<JobPage> callback) = 0;

  // Cancels those of the jobs that are in `scope`, and returns their IDs.
  virtual void cancel_jobs(const std::vector<std::string>& job_ids, CancellationScope scope,
                           ServiceCallback<std::vector<std::string>> callback) = 0;
  // Returns the job after the cancellation. A job that has ended is returned unchanged.
  virtual void cancel_job(std::string job_id, ServiceCallback<Job> callback) = 0;

  // Commits the tombstones of the jobs, which it reads in ReplyParts of `max_bytes`, and waits
  // until every machine has erased the rest or is silent. Without IDs, it waits so for all deleted
  // jobs.
  virtual void delete_jobs(const std::vector<std::string>& job_ids, std::size_t max_bytes,
                           ServiceCallback<Deletion> callback) = 0;

  // The pages together hold every job that was accepted before the first call.
  virtual void export_records(std::string cursor, std::size_t max_bytes,
                              ServiceCallback<RecordPage> callback) = 0;
};

// The job interface of one node, which reaches every job. Its methods have the same contract.
// Destroy the service only after the event loop and the executors have stopped.
class JobService : public JobAccess {
 public:
  // Returns an access for which only the jobs of `owner` exist. It lives as long as the service.
  // Precondition: `owner` has 1 to kMaxOwnerBytes bytes.
  virtual JobAccess& get_owner_access(const std::string& owner) = 0;

  // Adds the records of any cluster by merge_imported_record, and returns the count of their jobs
  // that are not deleted. Idempotent. Unfinished jobs are searched again. Refuses all if one
  // contradicts a stored job. Precondition: validate_record accepts each record.
  virtual void import_records(std::vector<Record> records,
                              ServiceCallback<std::size_t> callback) = 0;
  // The last step of an import: merges `records` on a majority as a driver's, without any check.
  virtual void write_records(std::vector<Record> records,
                             ServiceCallback<std::monostate> callback) = 0;

  // Stores on a majority that no removed node and no absent worker has a file any more, so that
  // later deletions do not name them.
  virtual void forget_absent_machines(ServiceCallback<std::monostate> callback) = 0;

  // Stores on a majority that the tokens with these digests are revoked forever. Idempotent.
  virtual void revoke_tokens(const std::vector<std::string>& token_digests,
                             ServiceCallback<std::monostate> callback) = 0;
  // Applies these revocations on this node at once, and stores them as soon as it has a majority.
  virtual void adopt_revocations(const std::vector<std::string>& token_digests) = 0;
  // Returns true if this node knows of a revocation.
  [[nodiscard]] virtual bool is_token_revoked(const std::string& token_digest) const = 0;
  // Passes true for a revoked token. False means that no revocation was committed
  // kTokenLeaseDuration before the call. It can run `callback` inside the call.
  virtual void read_revocation(const std::string& token_digest, ServiceCallback<bool> callback) = 0;

  // Returns true if this node has caught up and follows a coordinator that has a ready majority.
  [[nodiscard]] virtual bool is_healthy() const = 0;
  // Returns the error of a request that needs a majority, if this node sees none.
  [[nodiscard]] virtual std::optional<ServiceError> find_outage() const = 0;
  [[nodiscard]] virtual ClusterStatus get_cluster_status() const = 0;
  [[nodiscard]] virtual JobMetrics get_metrics() const = 0;
  // Lets a catch-up that is due now finish without the absent `node_ids`, whatever the other stores
  // lack. With `may_bootstrap`, all of them may be empty. It has no effect on later catch-ups.
  virtual void recover_without_nodes(std::set<NodeId> node_ids, bool may_bootstrap) = 0;

  // If the cluster is in `epoch`, tries to take one step toward a stable configuration of
  // `target_nodes`. In any case, passes a configuration that is committed and was the newest one
  // after the call began. The caller repeats the call until that is its target.
  virtual void advance_resize(std::uint32_t epoch, std::vector<ConfiguredNode> target_nodes,
                              ServiceCallback<ResizeStatus> callback) = 0;

  // See SearchService::hand_over_searches.
  virtual void hand_over_searches(std::function<void()> completion) = 0;
};

}  // namespace neroli
