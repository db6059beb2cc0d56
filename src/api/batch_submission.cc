#include "api/batch_submission.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <span>
#include <utility>

#include "api/batch_reply.h"

namespace neroli {
namespace {

// Pending callbacks keep the object alive.
class BatchSubmission : public std::enable_shared_from_this<BatchSubmission> {
 public:
  BatchSubmission(ApiCallPointer call, std::vector<BatchEntry> requests, Duration timeout)
      : call_(std::move(call)), timeout_(timeout), entries_(requests.size()) {
    std::size_t byte_count = 0;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (const auto* error = std::get_if<ApiError>(&requests[index])) {
        entries_[index].error = std::make_shared<const ApiError>(*error);
      } else {
        submissions_.push_back(std::get<JobSubmission>(std::move(requests[index])));
        byte_count += sizeof(JobSubmission) + submissions_.back().canonical_puzzle.size();
      }
    }
    for (JobSubmission& submission : submissions_) {
      submission.is_in_pack = submissions_.size() > kMaxSingleBatchSize;
      submission.submitted_by = call_->principal.name;
    }
    submission_memory_ = call_->reply_budget.get_accountant().charge_bytes(byte_count);
  }

  void start_step() {
    if (submissions_.empty()) {
      return needs_read_ ? read_batch(call_, std::move(entries_), timeout_)
                         : send_batch_reply(*call_, std::move(entries_));
    }
    const auto self = shared_from_this();
    ReplyBudget& budget = call_->reply_budget;
    const std::size_t result_bytes = std::exchange(required_result_bytes_, 0);
    const std::size_t byte_count = std::max(entries_.size() == 1 ? 0 : budget.get_max_part_bytes(),
                                            kResultCopyCount * result_bytes);
    const auto run_step = [self, byte_count](const Responder& release, std::size_t) {
      self->run_step(byte_count / kResultCopyCount, release);
    };
    const auto end_step = [self](HttpResponse response) {
      response.reservation.reset();
      self->start_step();
    };
    const auto refuse_step = [self, result_bytes](const ApiError& error) {
      // Only the first submission needs the memory for a large result.
      std::vector<std::size_t> indices(result_bytes > 0 ? 1 : self->submissions_.size());
      std::iota(indices.begin(), indices.end(), 0);
      self->refuse_submissions(indices, error);
      self->start_step();
    };
    budget.reserve_bytes({budget.limit_job_bytes(byte_count), run_step, end_step, refuse_step});
  }

 private:
  void run_step(std::size_t max_result_bytes, const Responder& end_step) {
    call_->service.submit_jobs(
        submissions_, std::max(max_result_bytes, kMaxUnreservedResultBytes),
        [self = shared_from_this(), end_step](ServiceResult<std::vector<Job>> result) {
          if (const auto* error = std::get_if<ServiceError>(&result)) {
            self->handle_error(*error);
          } else {
            self->add_jobs(std::get<std::vector<Job>>(std::move(result)));
          }
          end_step({});
        });
  }

  void handle_error(const ServiceError& error) {
    if (!error.refused_indices.empty()) {
      refuse_submissions(error.refused_indices, convert_service_error(error));
    } else if (error.required_result_bytes > 0) {
      required_result_bytes_ = error.required_result_bytes;
    } else {
      set_missing_errors(std::span(entries_).subspan(next_entry_index_), error);
      submissions_.clear();
    }
  }

  void refuse_submissions(const std::vector<std::size_t>& indices, const ApiError& error) {
    const auto api_error = std::make_shared<const ApiError>(error);
    std::vector<JobSubmission> submissions = std::exchange(submissions_, {});
    std::size_t entry_index = next_entry_index_;
    for (std::size_t index = 0; index < submissions.size(); ++index, ++entry_index) {
      while (entries_.at(entry_index).error) ++entry_index;
      if (std::ranges::binary_search(indices, index)) {
        entries_[entry_index].error = api_error;
      } else {
        submissions_.push_back(std::move(submissions[index]));
      }
    }
  }

  // The step's reservation ends before the response has one, so the response reads results again.
  void add_jobs(std::vector<Job> jobs) {
    submissions_.erase(submissions_.begin(), submissions_.begin() + std::ssize(jobs));
    for (Job& job : jobs) {
      while (entries_.at(next_entry_index_).error) ++next_entry_index_;
      const bool keeps_job = !job.outcome && !job.proven_solution;
      needs_read_ |= !keeps_job || (!job.has_ended() && timeout_ > Duration::zero());
      BatchReplyEntry& entry = entries_[next_entry_index_++];
      entry = {.job_id = job.id, .is_submission = true};
      if (keeps_job) entry.accepted_job = std::make_shared<const Job>(std::move(job));
    }
  }

  ApiCallPointer call_;
  Duration timeout_;
  std::vector<BatchReplyEntry> entries_;
  std::vector<JobSubmission> submissions_;  // Those that no step has accepted yet.
  MemoryReservation submission_memory_;
  std::size_t next_entry_index_ = 0;
  std::size_t required_result_bytes_ = 0;  // For the next step, after an error of the last one.
  bool needs_read_ = false;
};

}  // namespace

void submit_batch(const ApiCallPointer& call, std::vector<BatchEntry> requests, Duration timeout) {
  std::make_shared<BatchSubmission>(call, std::move(requests), timeout)->start_step();
}

}  // namespace neroli
