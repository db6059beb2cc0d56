#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <map>
#include "client/failover_client.h"

namespace neroli::client {

// Returns true for a job that is queued or running, and false for null.
bool is_pending_job(const Json& job);

// The cluster's answer about one job of a batch.
struct JobReply {
  int status = 0;     // The HTTP status of this entry; is_retryable_status means "unknown".
  Json job;           // Null unless the status is 2xx.
  std::string error;  // Empty if the status is 2xx.
  bool exceeds_node_memory = false;  // Only a node with more memory can answer.

  [[nodiscard]] bool is_pending() const { return is_pending_job(job); }
};

using MachineIds = std::set<std::uint32_t>;

struct DeletionReply {
  std::vector<JobReply> entries;  // A job has only "id" and "state".
  MachineIds unconfirmed_node_ids;
  MachineIds unconfirmed_worker_ids;
};

// An empty value is not sent.
using QueryParameters = std::map<std::string, std::string>;

// The job API of docs/openapi.yaml. Unless stated otherwise, a method throws like
// FailoverClient::send_request. Not thread-safe.
class JobClient {
 public:
  explicit JobClient(ClusterAccess access);

  // Submits in batches and returns one reply per submission, in order. Retries each entry until it
  // is accepted or refused, or no entry was resolved for retry_timeout. If the cluster becomes
  // unavailable after this client's first batch, the remaining replies have status 503, as have
  // those of later calls.
  // Precondition: each submission has an "idempotency_key".
  // Calls `on_progress` with the number of resolved entries after each batch.
  std::vector<JobReply> submit_jobs(std::span<const Json> submissions,
                                    const std::function<void(std::size_t)>& on_progress);

  // Updates `replies` until none is pending. Calls `on_update` first, and then at least once per
  // `poll_interval` while the cluster answers. Tolerates outages of at least two minutes. A
  // job that no node has the memory to report gets status 503.
  void wait_for_jobs(std::span<JobReply> replies, std::chrono::milliseconds poll_interval,
                     const std::function<void()>& on_update);

  // Both take an ID or a unique prefix, and throw InputError unless it is hexadecimal.
  Json get_job(const std::string& job_id);
  Json get_puzzle(const std::string& job_id);

  // Returns one reply per ID or unique prefix, in order. Retries like submit_jobs. With
  // `spares_started`, it cancels only the jobs that wait for their first machines.
  std::vector<JobReply> cancel_jobs(std::span<const Json> job_ids, bool spares_started = false);

  // Retries likewise. Without IDs, the reply covers all deleted jobs.
  DeletionReply delete_jobs(std::span<const Json> job_ids);

  // States that no removed node and no absent worker has a file any more.
  void forget_absent_machines();

  // Both pass each item to `on_item`, until it returns false or no item remains.
  void list_jobs(const QueryParameters& parameters,
                 const std::function<bool(const Json&)>& on_item);
  void export_records(const std::function<bool(const Json&)>& on_item);

  // `records` are strings from export_records. Calls `on_refusal` for each that the cluster
  // refuses, with the cause, and imports the others. Returns how many of their jobs are deleted.
  using RefusalHandler = std::function<void(const Json& record, const std::string& cause)>;
  std::size_t import_records(std::span<const Json> records, const RefusalHandler& on_refusal);

 private:
  // Returns one reply per item, and throws like FailoverClient::send_request.
  using BatchSender = std::function<std::vector<JobReply>(std::span<const Json> items)>;

  // Sends each entry whose reply is retryable, until none is. Throws UnavailableError only if this
  // client has resolved no entry; otherwise it returns that error, which the remaining replies
  // have.
  std::string resolve_entries(
      const BatchSender& send_items, std::span<const Json> entries, std::vector<JobReply>& replies,
      const std::function<void(std::size_t)>& on_progress = [](std::size_t) {});
  // Posts {list_key: items} and returns one reply per item.
  std::vector<JobReply> send_batch(const std::string& path, const std::string& list_key,
                                   std::span<const Json> items,
                                   std::chrono::milliseconds server_wait = {});
  void read_pages(const std::string& path, QueryParameters parameters, const std::string& list_key,
                  const std::function<bool(const Json&)>& on_item);

  FailoverClient cluster_;
  bool has_resolved_entry_ = false;
  std::string outage_error_;  // Why submissions have stopped; empty if they have not.
};

}  // namespace neroli::client
