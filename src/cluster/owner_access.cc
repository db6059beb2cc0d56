#include "cluster/owner_access.h"

#include <utility>

#include "cluster/scheduling/admission.h"

namespace neroli {
namespace {

class OwnerAccess final : public JobAccess {
 public:
  OwnerAccess(RecordContext context, Replicator& replicator, JobListing& listing,
              JobAccess& all_jobs, std::string owner)
      : context_(context),
        replicator_(replicator),
        listing_(listing),
        all_jobs_(all_jobs),
        owner_(std::move(owner)) {}

  void submit_jobs(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                   ServiceCallback<std::vector<Job>> callback) override {
    for (JobSubmission& submission : submissions) submission.owner = owner_;
    all_jobs_.submit_jobs(std::move(submissions), max_result_bytes,
                          redact_reply(std::move(callback)));
  }

  void wait_for_jobs(const std::vector<std::string>& job_ids, Duration wait_timeout,
                     const std::stop_token& stop_token,
                     ServiceCallback<std::monostate> callback) override {
    if (wait_timeout <= Duration::zero()) return callback(std::monostate());
    mask_foreign_ids(job_ids, callback, [=, this](const JobIds& own_ids) {
      all_jobs_.wait_for_jobs(own_ids, wait_timeout, stop_token, callback);
    });
  }

  [[nodiscard]] ReplyPart select_reply_part(std::span<const std::string> job_ids,
                                            std::size_t max_bytes) const override {
    JobIds own_ids;
    for (const std::string& job_id : job_ids)
      own_ids.push_back(has_own_record(job_id) ? job_id : "");
    return all_jobs_.select_reply_part(own_ids, max_bytes);
  }

  [[nodiscard]] bool has_committed_result(const std::string& job_id) const override {
    return has_own_record(job_id) && all_jobs_.has_committed_result(job_id);
  }

  void resolve_job_id(const std::string& prefix, ServiceCallback<std::string> callback) override {
    listing_.resolve_job_id(owner_, prefix, callback);
  }

  void get_jobs(std::vector<std::string> job_ids, Duration wait_timeout,
                ServiceCallback<std::vector<std::optional<Job>>> callback) override {
    mask_foreign_ids(std::move(job_ids), callback, [=, this](JobIds own_ids) {
      all_jobs_.get_jobs(std::move(own_ids), wait_timeout, redact_reply(callback));
    });
  }

  void get_job(std::string job_id, Duration wait_timeout, ServiceCallback<Job> callback) override {
    mask_foreign_ids({std::move(job_id)}, callback, [=, this](const JobIds& own_ids) {
      all_jobs_.get_job(own_ids.front(), wait_timeout, redact_reply(callback));
    });
  }

  void list_jobs(JobQuery query, std::string cursor, std::size_t page_size, std::size_t max_bytes,
                 ServiceCallback<JobPage> callback) override {
    query.owner = owner_;
    all_jobs_.list_jobs(std::move(query), std::move(cursor), page_size, max_bytes,
                        redact_reply(std::move(callback)));
  }

  void cancel_jobs(const std::vector<std::string>& job_ids, CancellationScope scope,
                   ServiceCallback<std::vector<std::string>> callback) override {
    mask_foreign_ids(job_ids, callback, [=, this](const JobIds& own_ids) {
      all_jobs_.cancel_jobs(own_ids, scope, callback);
    });
  }

  void cancel_job(std::string job_id, ServiceCallback<Job> callback) override {
    mask_foreign_ids({std::move(job_id)}, callback, [=, this](const JobIds& own_ids) {
      all_jobs_.cancel_job(own_ids.front(), callback);
    });
  }

  void delete_jobs(const std::vector<std::string>& job_ids, std::size_t max_bytes,
                   ServiceCallback<Deletion> callback) override {
    mask_foreign_ids(job_ids, callback, [=, this](const JobIds& own_ids) {
      all_jobs_.delete_jobs(own_ids, max_bytes, callback);
    });
  }

  void export_records(std::string cursor, std::size_t max_bytes,
                      ServiceCallback<RecordPage> callback) override {
    listing_.export_records(owner_, cursor, max_bytes, callback);
  }

 private:
  using JobIds = std::vector<std::string>;

  // The owner is part of the ID, so any record of a job tells it, committed or not.
  [[nodiscard]] bool has_own_record(std::string_view job_id) const {
    const std::optional<JobId> id = parse_job_id(job_id);
    return id && context_.replica.get_index().get_owner(*id) == owner_;
  }

  // Passes `job_ids` to `on_ids`, with an empty text, which no job has, for each that is not the
  // owner's; or an error to `callback`. `on_ids` can run inside the call.
  template <typename Callback>
  void mask_foreign_ids(JobIds job_ids, const Callback& callback,
                        std::function<void(JobIds)> on_ids) {
    std::vector<std::size_t> indices;
    std::vector<JobId> read_ids;
    for (std::size_t index = 0; index < job_ids.size(); ++index) {
      if (has_own_record(job_ids[index])) continue;
      const JobId id = parse_job_id(job_ids[index]).value_or(JobId{});
      const bool is_foreign = context_.replica.get_stored_version(id).state != RecordState::kAbsent;
      indices.push_back(index);
      read_ids.push_back(is_foreign ? JobId{} : id);
    }
    if (indices.empty()) return on_ids(std::move(job_ids));
    replicator_.read_records(read_ids, [this, indices, callback, job_ids = std::move(job_ids),
                                        on_ids = std::move(on_ids)](const auto& records) mutable {
      if (!records) return callback(create_unavailable_error(context_));
      for (std::size_t index = 0; index < indices.size(); ++index) {
        const Record& record = (*records)[index];
        if (!record || record->summary.owner != owner_) job_ids[indices[index]].clear();
      }
      on_ids(std::move(job_ids));
    });
  }

  // Returns a callback that removes what a reply says about other owners' jobs.
  template <typename Value>
  [[nodiscard]] ServiceCallback<Value> redact_reply(ServiceCallback<Value> callback) const {
    return [this, callback = std::move(callback)](ServiceResult<Value> result) {
      std::visit([this](auto& value) { this->redact_value(value); }, result);
      callback(std::move(result));
    };
  }

  // The reason can have the ID of a job that this one waits for.
  void redact_value(Job& job) const {
    constexpr std::size_t kIdLength = 2 * sizeof(JobId);
    std::string& reason = job.waiting_reason;
    for (std::size_t begin = 0; begin + kIdLength <= reason.size(); ++begin) {
      const std::string_view job_id = std::string_view(reason).substr(begin, kIdLength);
      if (job_id.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
          !has_own_record(job_id))
        reason.replace(begin, kIdLength, "one of another owner");
    }
  }
  void redact_value(std::optional<Job>& job) const {
    if (job) redact_value(*job);
  }
  template <typename Element>
  void redact_value(std::vector<Element>& jobs) const {
    for (Element& job : jobs) redact_value(job);
  }
  void redact_value(JobPage& page) const { redact_value(page.jobs); }
  static void redact_value(ServiceError& error) {
    if (error.code == ServiceErrorCode::kQueueFull)
      error.message = "the cluster's queue of unfinished jobs is full";
  }

  RecordContext context_;
  Replicator& replicator_;
  JobListing& listing_;
  JobAccess& all_jobs_;
  std::string owner_;
};

}  // namespace

std::unique_ptr<JobAccess> create_owner_access(RecordContext context, Replicator& replicator,
                                               JobListing& listing, JobAccess& all_jobs,
                                               std::string owner) {
  return std::make_unique<OwnerAccess>(context, replicator, listing, all_jobs, std::move(owner));
}

}  // namespace neroli
