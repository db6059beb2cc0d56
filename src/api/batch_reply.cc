#include "api/batch_reply.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "api/job_json.h"

namespace neroli {
namespace {

nlohmann::ordered_json encode_error_entry(const ApiError& error) {
  return {{"status", error.get_status()}, {"error", error.encode_json()}};
}

nlohmann::ordered_json encode_reply_entry(const BatchReplyEntry& entry,
                                          const std::optional<Job>& job) {
  try {
    if (job) return {{"status", entry.is_submission ? 202 : 200}, {"job", encode_job(*job)}};
    if (entry.accepted_record) {
      return {{"status", 202}, {"job", encode_job(convert_to_job(*entry.accepted_record))}};
    }
  } catch (const std::exception& exception) {
    return encode_error_entry(convert_exception(exception));
  }
  return encode_error_entry(entry.error ? *entry.error
                                        : ApiError(ErrorCode::kNotFound, "no job has this ID"));
}

// Produces one part at a time. Pending callbacks keep the object alive.
class BatchReply : public std::enable_shared_from_this<BatchReply> {
 public:
  BatchReply(const ApiCall& call, std::vector<BatchReplyEntry> entries, bool reads_jobs)
      : service_(call.service),
        executor_(entries.size() > 1 ? call.bulk_executor : call.executor),
        budget_(call.reply_budget),
        entries_(std::move(entries)),
        reads_jobs_(reads_jobs) {}

  void produce_part(Responder respond) {
    const std::size_t byte_count = select_part(budget_.get_max_part_bytes());
    if (entries_.size() <= 1) return read_part(respond);  // One job does not wait for the budget.
    budget_.reserve_bytes(byte_count, std::move(respond),
                          [self = shared_from_this(), byte_count](const Responder& send_part) {
                            self->select_part(byte_count);  // Jobs can end during the wait.
                            self->read_part(send_part);
                          });
  }

  void stop_reading(const ServiceError& error) {
    reads_jobs_ = false;
    set_missing_errors(entries_, error);
  }

 private:
  using Jobs = std::vector<std::optional<Job>>;

  // Sets part_end_ to cover at most `max_bytes`, but at least one entry. Returns the part's bytes.
  std::size_t select_part(std::size_t max_bytes) {
    std::size_t byte_count = 0;
    for (part_end_ = part_begin_; part_end_ < entries_.size(); ++part_end_) {
      const std::size_t entry_bytes = service_.estimate_reply_bytes(entries_[part_end_].job_id);
      if (part_end_ > part_begin_ && byte_count + entry_bytes > max_bytes) break;
      byte_count += entry_bytes;
    }
    return byte_count;
  }

  void read_part(const Responder& send_part) {
    if (!reads_jobs_) return encode_part(Jobs(part_end_ - part_begin_), send_part);
    std::vector<std::string> job_ids;
    for (std::size_t index = part_begin_; index < part_end_; ++index) {
      job_ids.push_back(entries_[index].job_id);
    }
    service_.get_jobs(std::move(job_ids), {},
                      [self = shared_from_this(), send_part](ServiceResult<Jobs> result) {
                        if (auto* const jobs = std::get_if<Jobs>(&result)) {
                          return self->encode_part(std::move(*jobs), send_part);
                        }
                        self->stop_reading(std::get<ServiceError>(result));
                        self->read_part(send_part);
                      });
  }

  void encode_part(Jobs jobs, const Responder& send_part) {
    const auto text = std::make_shared<std::string>();
    executor_.submit_work(
        [self = shared_from_this(), text, jobs = std::move(jobs)]() mutable {
          *text = self->format_part(std::exchange(jobs, {}));
        },
        [self = shared_from_this(), text, send_part] {
          HttpResponse part{.content_type = kJsonContentType, .body = std::move(*text)};
          self->part_begin_ = self->part_end_;
          if (self->part_begin_ < self->entries_.size()) {
            part.produce_next_part = std::bind_front(&BatchReply::produce_part, self);
          }
          send_part(std::move(part));
        });
  }

  [[nodiscard]] std::string format_part(const Jobs& jobs) const {
    std::string text = part_begin_ == 0 ? R"({"entries":[)" : "";
    for (std::size_t index = part_begin_; index < part_end_; ++index) {
      if (index > 0) text += ',';
      text += format_json(encode_reply_entry(entries_[index], jobs[index - part_begin_]));
    }
    if (part_end_ == entries_.size()) text += "]}\n";
    return text;
  }

  JobService& service_;
  Executor& executor_;
  ReplyBudget& budget_;
  std::vector<BatchReplyEntry> entries_;
  bool reads_jobs_;
  std::size_t part_begin_ = 0;
  std::size_t part_end_ = 0;
};

}  // namespace

void set_missing_errors(std::span<BatchReplyEntry> entries, const ServiceError& error) {
  const auto shared_error = std::make_shared<const ApiError>(convert_service_error(error));
  for (BatchReplyEntry& entry : entries) {
    if (!entry.error) entry.error = shared_error;
  }
}

void send_batch_reply(const ApiCall& call, std::vector<BatchReplyEntry> entries) {
  std::make_shared<BatchReply>(call, std::move(entries), /*reads_jobs=*/false)
      ->produce_part(call.respond);
}

void read_batch(const ApiCallPointer& call, std::vector<BatchReplyEntry> entries,
                Duration timeout) {
  std::vector<std::string> job_ids;
  for (const BatchReplyEntry& entry : entries) {
    if (!entry.error) job_ids.push_back(entry.job_id);
  }
  const auto reply = std::make_shared<BatchReply>(*call, std::move(entries), /*reads_jobs=*/true);
  call->service.wait_for_jobs(job_ids, timeout, [reply, respond = call->respond](auto result) {
    if (const auto* error = std::get_if<ServiceError>(&result)) reply->stop_reading(*error);
    reply->produce_part(respond);
  });
}

}  // namespace neroli
