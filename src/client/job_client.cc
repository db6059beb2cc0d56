#include "client/job_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "http/http_message.h"

namespace neroli::client {
namespace {

using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxBatchItemCount = 1000;
// A node schedules the entries of a smaller submission as single jobs, not as a pack.
constexpr std::size_t kMinPackItemCount = 9;
constexpr std::size_t kMaxBatchBytes = std::size_t{3} << 20;  // The server accepts 4 MiB.
constexpr std::chrono::minutes kWaitRetryTimeout{2};
// Added to the response timeout, so that a large request to a slow node is not abandoned.
constexpr milliseconds kTimeoutPerItem{10};
// A proxy that buffers an import hides the progress of its upload. This allows 0.27 Mbit/s.
constexpr milliseconds kTimeoutPerKibibyte{30};
// A node waits up to three times 3 s for the confirmations.
constexpr milliseconds kErasureTimeout{9'000};
constexpr milliseconds kPageTimeout{2'000};
constexpr milliseconds kQueuePollInterval{50};
constexpr int kStatusBadRequest = 400;
constexpr int kStatusNotFound = 404;
constexpr int kStatusQueueFull = 429;
constexpr int kStatusUnavailable = 503;

// Paces the retries of batch entries whose outcome is unknown.
class RetryPolicy {
 public:
  explicit RetryPolicy(FailoverClient& cluster) : cluster_(cluster) {}

  void record_progress() {
    failure_count_ = 0;
    first_switch_count_ = cluster_.get_switch_count();
    backoff_ = kInitialBackoff;
  }

  // Returns true if `reply` is final for entry `index`, because no node has the memory.
  bool is_refused_by_all_nodes(std::size_t index, const JobReply& reply) {
    return reply.exceeds_node_memory &&
           ++refusal_counts_[index] >= cluster_.get_attempts_per_pass();
  }

  // Throws UnavailableError once a pass over the nodes has failed, and the failures have lasted for
  // the client's retry_timeout. The time before the first one can be that of a blocked output.
  void prepare_retry(const std::string& last_error) {
    const Clock::time_point previous_time = std::exchange(failure_time_, Clock::now());
    outage_duration_ =
        failure_count_++ == 0
            ? Clock::duration::zero()
            : outage_duration_ +
                  std::min<Clock::duration>(failure_time_ - previous_time, kMaxFailureInterval);
    cluster_.switch_node();
    // The pass includes the nodes that have not answered at all.
    if (cluster_.get_switch_count() - first_switch_count_ >= cluster_.get_attempts_per_pass() &&
        outage_duration_ > cluster_.get_retry_timeout()) {
      throw UnavailableError(fmt::format("the cluster is unavailable ({})", last_error));
    }
    std::this_thread::sleep_for(backoff_);
    backoff_ = std::min(2 * backoff_, kMaxBackoff);
  }

 private:
  static constexpr milliseconds kInitialBackoff{2};
  static constexpr milliseconds kMaxBackoff{250};
  // A longer interval can be a pause of this process.
  static constexpr milliseconds kMaxFailureInterval{15'000};

  FailoverClient& cluster_;
  std::map<std::size_t, std::size_t> refusal_counts_;  // By the index of the entry.
  std::size_t failure_count_ = 0;
  std::size_t first_switch_count_ = cluster_.get_switch_count();
  Clock::time_point failure_time_;
  Clock::duration outage_duration_{};
  milliseconds backoff_ = kInitialBackoff;
};

// Returns the longest prefix of `items` that fits into one request, and at least one item.
std::span<const Json> select_batch(std::span<const Json> items) {
  std::size_t item_count = 0;
  std::size_t byte_count = 0;
  while (item_count < std::min(items.size(), kMaxBatchItemCount)) {
    byte_count += items[item_count].dump().size() + 1;
    if (item_count > 0 && byte_count > kMaxBatchBytes) break;
    ++item_count;
  }
  return items.first(item_count);
}

std::string serialize_batch(const std::string& list_key, std::span<const Json> items) {
  return Json{{list_key, Json::array_t(items.begin(), items.end())}}.dump();
}

std::string get_job_path(const std::string& job_id) {
  if (job_id.empty() || job_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw InputError(fmt::format("job ID \"{}\" is not lowercase hexadecimal", job_id));
  }
  return "/v1/jobs/" + job_id;
}

bool has_string_member(const Json& body, const std::string& key) {
  return body.contains(key) && body.at(key).is_string();
}

bool has_array_member(const Json& body, const std::string& key) {
  return body.contains(key) && body.at(key).is_array();
}

bool is_job_object(const Json& body) {
  return has_string_member(body, "id") && has_string_member(body, "name") &&
         has_string_member(body, "state");
}

bool is_batch_reply(const Json& body, std::size_t entry_count, bool (*is_job)(const Json&)) {
  const auto is_entry = [is_job](const Json& entry) {
    return entry.contains("status") && entry.at("status").is_number_integer() &&
           (entry.contains("job") ? is_job(entry.at("job"))
                                  : entry.contains("error") && entry.at("error").is_object());
  };
  return has_array_member(body, "entries") && body.at("entries").size() == entry_count &&
         std::ranges::all_of(body.at("entries"), is_entry);
}

std::vector<JobReply> take_batch_entries(Json& body) {
  std::vector<JobReply> replies;
  for (Json& entry : body.at("entries")) {
    const Json error = entry.value("error", Json::object());
    replies.push_back({.status = entry.at("status"),
                       .job = std::move(entry["job"]),
                       .error = error.value("message", ""),
                       .exceeds_node_memory = error.value("code", "") == "insufficient_memory"});
  }
  return replies;
}

}  // namespace

bool is_pending_job(const Json& job) {
  return !job.is_null() && (job.at("state") == "queued" || job.at("state") == "running");
}

JobClient::JobClient(ClusterAccess access) : cluster_(std::move(access)) {}

std::vector<JobReply> JobClient::submit_jobs(std::span<const Json> submissions,
                                             const std::function<void(std::size_t)>& on_progress) {
  std::vector<JobReply> replies(submissions.size(),
                                JobReply{kStatusUnavailable, nullptr, outage_error_});
  if (!outage_error_.empty()) return replies;
  outage_error_ = resolve_entries(
      [this](auto items) { return send_batch("/v1/batch/submit", "entries", items); }, submissions,
      replies, on_progress);
  return replies;
}

std::string JobClient::resolve_entries(const BatchSender& send_items, std::span<const Json> entries,
                                       std::vector<JobReply>& replies,
                                       const std::function<void(std::size_t)>& on_progress) {
  replies.assign(entries.size(), JobReply{kStatusUnavailable, nullptr, ""});
  RetryPolicy retry_policy(cluster_);
  std::size_t resolved_count = 0;
  std::size_t max_item_count = kMaxBatchItemCount;
  try {
    while (resolved_count < entries.size()) {
      std::vector<std::size_t> indices;
      std::vector<Json> items;
      for (std::size_t index = 0; index < replies.size() && items.size() < max_item_count;
           ++index) {
        if (!is_retryable_status(replies[index].status) || replies[index].exceeds_node_memory)
          continue;
        indices.push_back(index);
        items.push_back(entries[index]);
      }
      std::span<const Json> batch_items = select_batch(items);
      const std::size_t unresolved_count = entries.size() - resolved_count;
      if (batch_items.size() < unresolved_count && unresolved_count >= 2 * kMinPackItemCount) {
        batch_items =
            batch_items.first(std::min(batch_items.size(), unresolved_count - kMinPackItemCount));
      }
      std::vector<JobReply> batch;
      try {
        batch = send_items(batch_items);
      } catch (const BadRequestError& error) {
        if (batch_items.size() == 1) batch.push_back({kStatusBadRequest, nullptr, error.what()});
      }
      const auto is_queue_full = [](const JobReply& reply) {
        return reply.status == kStatusQueueFull;
      };
      // A node refuses a request whole if it exceeds a limit, although a part of it may fit.
      if (batch_items.size() > 1 && std::ranges::all_of(batch, is_queue_full)) {
        max_item_count = batch_items.size() / 2;
        continue;
      }
      std::optional<JobReply> failure;
      for (std::size_t index = 0; index < batch.size(); ++index) {
        if (is_retryable_status(batch[index].status) &&
            !retry_policy.is_refused_by_all_nodes(indices[index], batch[index])) {
          failure = std::move(batch[index]);
        } else {
          replies[indices[index]] = std::move(batch[index]);
          ++resolved_count;
          has_resolved_entry_ = true;
          retry_policy.record_progress();
        }
      }
      on_progress(resolved_count);
      if (!failure) {
        max_item_count = std::min(kMaxBatchItemCount, max_item_count + 1 + (max_item_count / 4));
      } else if (is_queue_full(*failure) && cluster_.owns_queue() && has_resolved_entry_) {
        retry_policy.record_progress();
        std::this_thread::sleep_for(kQueuePollInterval);
      } else {
        retry_policy.prepare_retry(failure->error);
      }
    }
  } catch (const UnavailableError& error) {
    for (JobReply& reply : replies) {
      if (is_retryable_status(reply.status)) reply.error = error.what();
    }
    if (!has_resolved_entry_) throw;
    return error.what();
  }
  return "";
}

void JobClient::wait_for_jobs(std::span<JobReply> replies, milliseconds poll_interval,
                              const std::function<void()>& on_update) {
  // A submission that has given up has already waited for a part of the outage.
  cluster_.extend_retry_timeout(kWaitRetryTimeout - (outage_error_.empty()
                                                         ? milliseconds::zero()
                                                         : cluster_.get_retry_timeout()));
  RetryPolicy retry_policy(cluster_);
  while (true) {
    on_update();
    std::vector<JobReply*> pending_replies;
    std::vector<Json> job_ids;
    for (JobReply& reply : replies) {
      if (!reply.is_pending() || job_ids.size() == kMaxBatchItemCount) continue;
      pending_replies.push_back(&reply);
      job_ids.push_back(reply.job.at("id"));
    }
    if (job_ids.empty()) return;

    std::vector<JobReply> batch = send_batch("/v1/batch/get", "ids", job_ids, poll_interval);
    std::optional<std::string> retry_reason;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (is_retryable_status(batch[index].status) &&
          !retry_policy.is_refused_by_all_nodes(pending_replies[index] - replies.data(),
                                                batch[index])) {
        retry_reason = batch[index].error;
        continue;
      }
      if (batch[index].status == kStatusNotFound) {
        throw std::runtime_error(
            fmt::format("the cluster has no record of accepted job {}", job_ids[index].dump()));
      }
      *pending_replies[index] = std::move(batch[index]);
      if (!pending_replies[index]->is_pending()) retry_policy.record_progress();
    }
    if (retry_reason) {
      retry_policy.prepare_retry(*retry_reason);
    } else {
      retry_policy.record_progress();
    }
  }
}

Json JobClient::get_job(const std::string& job_id) {
  return cluster_.send_request({Method::kGet, get_job_path(job_id), ""}, [&](const Json& body) {
    return is_job_object(body) && body.at("id").get<std::string>().starts_with(job_id);
  });
}

Json JobClient::get_puzzle(const std::string& job_id) {
  return cluster_.send_request(
      {Method::kGet, get_job_path(job_id) + "/puzzle", ""},
      [](const Json& body) { return has_string_member(body, "canonical_form"); });
}

std::vector<JobReply> JobClient::cancel_jobs(std::span<const Json> job_ids, bool spares_started) {
  const std::string path = spares_started ? "/v1/batch/cancel?state=queued" : "/v1/batch/cancel";
  std::vector<JobReply> replies;
  resolve_entries([&](auto items) { return send_batch(path, "ids", items); }, job_ids, replies);
  return replies;
}

void JobClient::forget_absent_machines() {
  cluster_.send_request({Method::kPost, "/v1/cluster/forget-absent", ""},
                        [](const Json& body) { return has_string_member(body, "status"); });
}

DeletionReply JobClient::delete_jobs(std::span<const Json> job_ids) {
  DeletionReply reply;
  const auto send_deletions = [&](std::span<const Json> items) {
    const auto is_valid_reply = [&](const Json& body) {
      return is_batch_reply(body, items.size(),
                            [](const Json& job) { return has_string_member(job, "id"); }) &&
             has_array_member(body, "unconfirmed_nodes") &&
             has_array_member(body, "unconfirmed_workers");
    };
    Json response = cluster_.send_request(
        {Method::kPost, "/v1/batch/delete", serialize_batch("ids", items)}, is_valid_reply,
        kErasureTimeout + (std::ssize(items) * kTimeoutPerItem));
    std::vector<JobReply> entries = take_batch_entries(response);
    // The lists of a node that has deleted none of the jobs describe only its own links.
    if (items.empty() || !std::ranges::all_of(entries, is_retryable_status, &JobReply::status)) {
      reply.unconfirmed_node_ids.merge(response.at("unconfirmed_nodes").get<MachineIds>());
      reply.unconfirmed_worker_ids.merge(response.at("unconfirmed_workers").get<MachineIds>());
    }
    return entries;
  };
  if (job_ids.empty()) send_deletions({});
  resolve_entries(send_deletions, job_ids, reply.entries);
  return reply;
}

void JobClient::list_jobs(const QueryParameters& parameters,
                          const std::function<bool(const Json&)>& on_item) {
  const auto sort = parameters.find("sort");
  if (sort == parameters.end() ||
      (sort->second != "optimal_moves" && sort->second != "reachable_positions"))
    return read_pages("/v1/jobs", parameters, "jobs", on_item);
  // Only the cursors of these orders expire. The list then starts again, without the visited jobs.
  std::set<std::string> visited_ids;
  while (true) {
    const std::size_t visited_count = visited_ids.size();
    try {
      return read_pages("/v1/jobs", parameters, "jobs", [&](const Json& job) {
        return !visited_ids.insert(job.at("id").get<std::string>()).second || on_item(job);
      });
    } catch (const BadRequestError&) {
      if (visited_ids.size() == visited_count) throw;
    }
  }
}

void JobClient::export_records(const std::function<bool(const Json&)>& on_item) {
  bool has_record = false;
  try {
    read_pages("/v1/records", {{"include", "revocations"}}, "records", [&](const Json& record) {
      has_record = true;
      return on_item(record);
    });
  } catch (const BadRequestError&) {
    if (has_record) throw;
    // A node of 0.5.0 or earlier refuses the parameter `include`.
    read_pages("/v1/records", {}, "records", on_item);
  }
}

std::size_t JobClient::import_records(std::span<const Json> records,
                                      const RefusalHandler& on_refusal) {
  std::size_t deleted_count = 0;
  while (!records.empty()) {
    const std::span<const Json> batch = select_batch(records);
    try {
      std::string body = serialize_batch("records", batch);
      const milliseconds extra_timeout =
          (std::ssize(batch) * kTimeoutPerItem) + ((std::ssize(body) >> 10) * kTimeoutPerKibibyte);
      const Json response = cluster_.send_request(
          {Method::kPost, "/v1/records", std::move(body)},
          [](const Json& reply) { return reply.contains("imported_count"); }, extra_timeout,
          /*is_splittable=*/batch.size() > 1);
      deleted_count += response.value("deleted_count", std::size_t{0});
    } catch (const BadRequestError& error) {
      // One record makes a node refuse the whole request.
      if (batch.size() == 1) {
        on_refusal(batch.front(), error.what());
      } else {
        deleted_count += import_records(batch.first(batch.size() / 2), on_refusal);
        deleted_count += import_records(batch.subspan(batch.size() / 2), on_refusal);
      }
    }
    records = records.subspan(batch.size());
  }
  return deleted_count;
}

std::vector<JobReply> JobClient::send_batch(const std::string& path, const std::string& list_key,
                                            std::span<const Json> items, milliseconds server_wait) {
  const std::string target =
      server_wait == milliseconds::zero()
          ? path
          : fmt::format("{}?wait={}", path, std::chrono::duration<double>(server_wait).count());
  const auto is_valid_reply = [&](const Json& body) {
    return is_batch_reply(body, items.size(), is_job_object);
  };
  Json response = cluster_.send_request(
      {Method::kPost, target, serialize_batch(list_key, items)}, is_valid_reply,
      server_wait + (std::ssize(items) * kTimeoutPerItem),
      /*is_splittable=*/items.size() > 1 && server_wait == milliseconds::zero());
  return take_batch_entries(response);
}

void JobClient::read_pages(const std::string& path, QueryParameters parameters,
                           const std::string& list_key,
                           const std::function<bool(const Json&)>& on_item) {
  while (true) {
    std::vector<std::string> assignments;
    for (const auto& [name, value] : parameters) {
      if (!value.empty()) assignments.push_back(name + "=" + encode_query_value(value));
    }
    const Json page = cluster_.send_request(
        {Method::kGet, fmt::format("{}?{}", path, fmt::join(assignments, "&")), ""},
        [&](const Json& body) {
          return has_array_member(body, list_key) && body.contains("next_cursor");
        },
        kPageTimeout);
    if (!std::ranges::all_of(page.at(list_key), on_item) || page.at("next_cursor").is_null()) {
      return;
    }
    parameters["cursor"] = page.at("next_cursor");
  }
}

}  // namespace neroli::client
