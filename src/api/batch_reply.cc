#include "api/batch_reply.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "api/job_json.h"

namespace neroli {
namespace {

std::string format_entry_of_error(const ApiError& error) {
  return format_json({{"status", error.get_status()}, {"error", error.encode_json()}});
}

void append_reply_entry(const BatchReplyEntry& entry, const std::optional<Job>& job,
                        std::string& text) {
  if (!job && !entry.accepted_job) {
    text += format_error_entry(entry);
    return;
  }
  const std::size_t entry_offset = text.size();
  try {
    text += entry.is_submission || !job ? R"({"status":202,"job":)" : R"({"status":200,"job":)";
    append_job(job ? *job : *entry.accepted_job, text);
    text += '}';
  } catch (const std::exception& exception) {
    text.resize(entry_offset);
    text += format_entry_of_error(convert_exception(exception));
  }
}

std::size_t count_entry_bytes(const std::vector<BatchReplyEntry>& entries) {
  constexpr std::size_t kBytesPerEntry = 400;  // With its ID's copies in a wait.
  std::size_t byte_count = kBytesPerEntry * entries.size();
  for (const BatchReplyEntry& entry : entries) {
    if (entry.accepted_job) byte_count += sizeof(Job) + entry.accepted_job->canonical_puzzle.size();
  }
  return byte_count;
}

// Resolves one prefix at a time, because each takes a round of all nodes.
void resolve_entries(JobAccess& service,
                     const std::shared_ptr<std::vector<BatchReplyEntry>>& entries,
                     std::size_t index,
                     const std::function<void(std::vector<BatchReplyEntry>)>& callback) {
  while (index < entries->size() &&
         ((*entries)[index].error || (*entries)[index].job_id.size() >= 2 * sizeof(JobId))) {
    ++index;
  }
  if (index == entries->size()) return callback(std::move(*entries));
  service.resolve_job_id(
      (*entries)[index].job_id, [=, &service](const ServiceResult<std::string>& result) {
        const auto* const error = std::get_if<ServiceError>(&result);
        (*entries)[index].job_id = error == nullptr ? std::get<std::string>(result) : "";
        if (error != nullptr) set_missing_errors(std::span(*entries).subspan(index, 1), *error);
        // Each further prefix would wait for a timeout of its own.
        for (std::size_t next = index + 1;
             error != nullptr && error->code == ServiceErrorCode::kUnavailable &&
             next < entries->size();
             ++next) {
          BatchReplyEntry& entry = (*entries)[next];
          if (entry.job_id.size() < 2 * sizeof(JobId)) entry = {.error = (*entries)[index].error};
        }
        resolve_entries(service, entries, index + 1, callback);
      });
}

// Produces one part at a time. Pending callbacks keep the object alive.
class BatchReply : public std::enable_shared_from_this<BatchReply> {
 public:
  BatchReply(const ApiCall& call, std::vector<BatchReplyEntry> entries, bool reads_jobs)
      : service_(call.service),
        executor_(entries.size() > 1 ? call.bulk_executor : call.executor),
        budget_(call.reply_budget),
        entries_(std::move(entries)),
        reads_jobs_(reads_jobs),
        entry_memory_(budget_.get_accountant().charge_bytes(count_entry_bytes(entries_))) {}

  void produce_part(const Responder& respond) {
    const std::size_t byte_count =
        budget_.limit_job_bytes(select_part(budget_.select_part_bytes()));
    // A refused reservation fails only the entries of this part.
    const auto self = shared_from_this();
    const auto refuse_part = [self, respond](const ApiError& refusal) {
      const auto error = std::make_shared<const ApiError>(refusal);
      for (std::size_t index = self->part_begin_; index < self->part_end_; ++index) {
        if (!self->entries_[index].error) self->entries_[index].error = error;
      }
      self->encode_part(Jobs(self->part_end_ - self->part_begin_), respond);
    };
    const auto read_part = [self](const Responder& release, std::size_t granted_bytes) {
      self->select_part(granted_bytes);  // Jobs can end during the wait.
      self->read_part(release);
    };
    budget_.reserve_bytes({byte_count, read_part, respond, refuse_part});
  }

  // After the first error, only the jobs that need no majority are read.
  void stop_reading(const ServiceError& error) {
    if (std::exchange(has_failed_read_, true)) reads_jobs_ = false;
    set_missing_errors(entries_, error);
  }

 private:
  using Jobs = std::vector<std::optional<Job>>;

  // Sets part_end_ to cover at most `max_bytes`, but at least one entry. Returns the part's bytes.
  std::size_t select_part(std::size_t max_bytes) {
    const ReplyPart part = service_.select_reply_part(
        list_job_ids(std::span(entries_).subspan(part_begin_)), max_bytes);
    part_end_ = part_begin_ + part.job_count;
    return part.byte_count;
  }

  void read_part(const Responder& send_part) {
    std::vector<std::size_t> indices;
    std::vector<std::string> job_ids;
    for (std::size_t index = part_begin_; reads_jobs_ && index < part_end_; ++index) {
      if (has_failed_read_ && !service_.has_committed_result(entries_[index].job_id)) continue;
      indices.push_back(index - part_begin_);
      job_ids.push_back(entries_[index].job_id);
    }
    if (job_ids.empty()) return encode_part(Jobs(part_end_ - part_begin_), send_part);
    service_.get_jobs(std::move(job_ids), {},
                      [self = shared_from_this(), indices, send_part](ServiceResult<Jobs> result) {
                        if (auto* const jobs = std::get_if<Jobs>(&result)) {
                          Jobs part_jobs(self->part_end_ - self->part_begin_);
                          for (std::size_t index = 0; index < indices.size(); ++index)
                            part_jobs[indices[index]] = std::move((*jobs)[index]);
                          return self->encode_part(std::move(part_jobs), send_part);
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

  [[nodiscard]] std::string format_part(Jobs jobs) const {
    std::string text = part_begin_ == 0 ? R"({"entries":[)" : "";
    for (std::size_t index = part_begin_; index < part_end_; ++index) {
      if (index > 0) text += ',';
      append_reply_entry(entries_[index], std::exchange(jobs[index - part_begin_], {}), text);
    }
    if (part_end_ == entries_.size()) text += "]}\n";
    return text;
  }

  JobAccess& service_;
  Executor& executor_;
  ReplyBudget& budget_;
  std::vector<BatchReplyEntry> entries_;
  bool reads_jobs_;
  bool has_failed_read_ = false;
  MemoryReservation entry_memory_;
  std::size_t part_begin_ = 0;
  std::size_t part_end_ = 0;
};

}  // namespace

std::vector<std::string> list_job_ids(std::span<const BatchReplyEntry> entries) {
  std::vector<std::string> job_ids(entries.size());
  std::ranges::transform(entries, job_ids.begin(), &BatchReplyEntry::job_id);
  return job_ids;
}

void resolve_batch(JobAccess& service, const std::vector<std::string>& prefixes,
                   const std::function<void(std::vector<BatchReplyEntry>)>& callback) {
  const auto entries = std::make_shared<std::vector<BatchReplyEntry>>();
  for (const std::string& prefix : prefixes) entries->push_back({.job_id = prefix});
  resolve_entries(service, entries, 0, callback);
}

std::string format_error_entry(const BatchReplyEntry& entry) {
  return format_entry_of_error(entry.error ? *entry.error
                                           : ApiError(ErrorCode::kNotFound, "no job has this ID"));
}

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
  const std::vector<std::string> job_ids = list_job_ids(entries);
  const auto reply = std::make_shared<BatchReply>(*call, std::move(entries), /*reads_jobs=*/true);
  call->service.wait_for_jobs(job_ids, timeout, call->request->disconnect_token,
                              [reply, respond = call->respond](auto result) {
                                if (const auto* error = std::get_if<ServiceError>(&result))
                                  reply->stop_reading(*error);
                                reply->produce_part(respond);
                              });
}

}  // namespace neroli
