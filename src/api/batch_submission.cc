#include "api/batch_submission.h"

#include <memory>
#include <utility>

#include "api/batch_reply.h"

namespace neroli {
namespace {

// A step holds each result about this many times: as read, as written, in the store and in
// messages.
constexpr std::size_t kResultCopyCount = 6;

// Pending callbacks keep the object alive.
class BatchSubmission : public std::enable_shared_from_this<BatchSubmission> {
 public:
  BatchSubmission(ApiCallPointer call, std::vector<BatchEntry> requests, Duration timeout)
      : call_(std::move(call)), timeout_(timeout), entries_(requests.size()) {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (const auto* error = std::get_if<ApiError>(&requests[index])) {
        entries_[index].error = std::make_shared<const ApiError>(*error);
      } else {
        submissions_.push_back(std::get<JobSubmission>(std::move(requests[index])));
      }
    }
  }

  void start_step() {
    if (submissions_.empty()) {
      return needs_read_ ? read_batch(call_, std::move(entries_), timeout_)
                         : send_batch_reply(*call_, std::move(entries_));
    }
    // A step has no response of its own: it only occupies the budget until it ends.
    const auto self = shared_from_this();
    const Responder end_step = [self](const HttpResponse& /*response*/) { self->start_step(); };
    if (entries_.size() == 1) return run_step(end_step);  // One job does not wait for the budget.
    call_->reply_budget.reserve_bytes(call_->reply_budget.get_max_part_bytes(), end_step,
                                      std::bind_front(&BatchSubmission::run_step, self));
  }

 private:
  void run_step(const Responder& end_step) {
    call_->service.submit_job_prefix(
        submissions_, call_->reply_budget.get_max_part_bytes() / kResultCopyCount,
        [self = shared_from_this(), end_step](const ServiceResult<std::vector<Record>>& result) {
          if (const auto* error = std::get_if<ServiceError>(&result)) {
            set_missing_errors(std::span(self->entries_).subspan(self->next_entry_index_), *error);
            self->submissions_.clear();
          } else {
            self->add_records(std::get<std::vector<Record>>(result));
          }
          end_step({});
        });
  }

  // Only the last step keeps its results. The response reads the others again.
  void add_records(const std::vector<Record>& records) {
    submissions_.erase(submissions_.begin(), submissions_.begin() + std::ssize(records));
    for (const Record& record : records) {
      while (entries_.at(next_entry_index_).error) ++next_entry_index_;
      const RecordState state = record->version.state;
      const bool keeps_record = state != RecordState::kComplete || submissions_.empty();
      entries_[next_entry_index_++] = {.job_id = format_job_id(record->id),
                                       .is_submission = true,
                                       .accepted_record = keeps_record ? record : nullptr};
      needs_read_ |=
          !keeps_record || (state == RecordState::kSubmitted && timeout_ > Duration::zero());
    }
  }

  ApiCallPointer call_;
  Duration timeout_;
  std::vector<BatchReplyEntry> entries_;
  std::vector<JobSubmission> submissions_;  // Those that no step has accepted yet.
  std::size_t next_entry_index_ = 0;
  bool needs_read_ = false;
};

}  // namespace

void submit_batch(const ApiCallPointer& call, std::vector<BatchEntry> requests, Duration timeout) {
  std::make_shared<BatchSubmission>(call, std::move(requests), timeout)->start_step();
}

}  // namespace neroli
