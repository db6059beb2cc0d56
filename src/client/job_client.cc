#include "client/job_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "http/http_message.h"

namespace neroli::client {
namespace {

using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxBatchItemCount = 1000;
constexpr std::size_t kMaxBatchBytes = std::size_t{3} << 20;  // The server accepts 4 MiB.
constexpr std::chrono::minutes kWaitRetryTimeout{2};
// Added to the response timeout, so that a large request to a slow node is not abandoned.
constexpr milliseconds kTimeoutPerItem{10};
constexpr milliseconds kTimeoutPerMebibyte{1'000};
constexpr milliseconds kPageTimeout{2'000};
constexpr int kStatusNotFound = 404;
constexpr int kStatusUnavailable = 503;

// Paces the retries of batch entries whose outcome is unknown.
class RetryPolicy {
 public:
  explicit RetryPolicy(FailoverClient& cluster) : cluster_(cluster) {}

  void record_progress() {
    last_progress_time_ = Clock::now();
    backoff_ = kInitialBackoff;
  }

  // Throws UnavailableError if there was no progress for the client's retry_timeout.
  void prepare_retry(const std::string& last_error) {
    if (Clock::now() - last_progress_time_ > cluster_.get_retry_timeout()) {
      throw UnavailableError(fmt::format("the cluster is unavailable ({})", last_error));
    }
    cluster_.switch_node();
    std::this_thread::sleep_for(backoff_);
    backoff_ = std::min(2 * backoff_, kMaxBackoff);
  }

 private:
  static constexpr milliseconds kInitialBackoff{2};
  static constexpr milliseconds kMaxBackoff{250};

  FailoverClient& cluster_;
  Clock::time_point last_progress_time_ = Clock::now();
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
  RetryPolicy retry_policy(cluster_);
  std::size_t resolved_count = 0;
  try {
    while (resolved_count < submissions.size()) {
      std::vector<std::size_t> indices;
      std::vector<Json> items;
      for (std::size_t index = 0; index < replies.size() && items.size() < kMaxBatchItemCount;
           ++index) {
        if (!is_retryable_status(replies[index].status)) continue;
        indices.push_back(index);
        items.push_back(submissions[index]);
      }
      std::vector<JobReply> batch =
          send_batch("/v1/batch/submit", "entries", select_batch(items), {});
      std::optional<std::string> retry_reason;
      for (std::size_t index = 0; index < batch.size(); ++index) {
        if (is_retryable_status(batch[index].status)) {
          retry_reason = batch[index].error;
        } else {
          replies[indices[index]] = std::move(batch[index]);
          ++resolved_count;
          has_resolved_submission_ = true;
          retry_policy.record_progress();
        }
      }
      on_progress(resolved_count);
      if (retry_reason) retry_policy.prepare_retry(*retry_reason);
    }
  } catch (const UnavailableError& error) {
    if (!has_resolved_submission_) throw;
    outage_error_ = error.what();
    for (JobReply& reply : replies) {
      if (is_retryable_status(reply.status)) reply.error = error.what();
    }
  }
  return replies;
}

void JobClient::wait_for_jobs(std::span<JobReply> replies, milliseconds poll_interval,
                              const std::function<void()>& on_update) {
  cluster_.extend_retry_timeout(kWaitRetryTimeout);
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
      if (is_retryable_status(batch[index].status)) {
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
  return cluster_.send_request({Method::kGet, get_job_path(job_id), ""});
}

Json JobClient::get_puzzle(const std::string& job_id) {
  return cluster_.send_request({Method::kGet, get_job_path(job_id) + "/puzzle", ""});
}

std::vector<JobReply> JobClient::cancel_jobs(std::span<const Json> job_ids) {
  std::vector<JobReply> replies;
  while (replies.size() < job_ids.size()) {
    std::ranges::move(
        send_batch("/v1/batch/cancel", "ids", select_batch(job_ids.subspan(replies.size())), {}),
        std::back_inserter(replies));
  }
  return replies;
}

void JobClient::list_jobs(const QueryParameters& parameters,
                          const std::function<bool(const Json&)>& on_item) {
  read_pages("/v1/jobs", parameters, "jobs", on_item);
}

void JobClient::export_records(const std::function<bool(const Json&)>& on_item) {
  read_pages("/v1/records", {}, "records", on_item);
}

void JobClient::import_records(std::span<const Json> records, const RefusalHandler& on_refusal) {
  while (!records.empty()) {
    const std::span<const Json> batch = select_batch(records);
    try {
      std::string body = serialize_batch("records", batch);
      const milliseconds extra_timeout =
          (std::ssize(batch) * kTimeoutPerItem) + ((std::ssize(body) >> 20) * kTimeoutPerMebibyte);
      cluster_.send_request({Method::kPost, "/v1/records", std::move(body)}, extra_timeout);
    } catch (const BadRequestError& error) {
      // One record makes a node refuse the whole request.
      if (batch.size() == 1) {
        on_refusal(batch.front(), error.what());
      } else {
        import_records(batch.first(batch.size() / 2), on_refusal);
        import_records(batch.subspan(batch.size() / 2), on_refusal);
      }
    }
    records = records.subspan(batch.size());
  }
}

std::vector<JobReply> JobClient::send_batch(const std::string& path, const std::string& list_key,
                                            std::span<const Json> items, milliseconds server_wait) {
  const std::string target =
      server_wait == milliseconds::zero()
          ? path
          : fmt::format("{}?wait={}", path, std::chrono::duration<double>(server_wait).count());
  Json response = cluster_.send_request({Method::kPost, target, serialize_batch(list_key, items)},
                                        server_wait + (std::ssize(items) * kTimeoutPerItem));
  std::vector<JobReply> replies;
  for (std::size_t index = 0; index < items.size(); ++index) {
    Json& entry = response.at("entries").at(index);
    replies.push_back(
        {.status = entry.at("status"),
         .job = std::move(entry["job"]),
         .error = entry.contains("error") ? entry.at("error").value("message", "") : ""});
  }
  return replies;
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
        {Method::kGet, fmt::format("{}?{}", path, fmt::join(assignments, "&")), ""}, kPageTimeout);
    if (!std::ranges::all_of(page.at(list_key), on_item) || page.at("next_cursor").is_null()) {
      return;
    }
    parameters["cursor"] = page.at("next_cursor");
  }
}

}  // namespace neroli::client
