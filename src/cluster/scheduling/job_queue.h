#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cluster/scheduling/job_rank.h"

namespace neroli {

// By the estimated number of a job's positions.
enum class SizeClass : std::uint8_t { kSmall, kMedium, kLarge };

// The jobs that wait for a search slot, by their ranks and by their sizes. Performs no I/O.
class JobQueue {
 public:
  void add_job(const JobRank& rank);
  // Does nothing if the job is not queued.
  void remove_job(const JobRank& rank);
  [[nodiscard]] std::size_t get_size() const { return size_classes_.size(); }
  [[nodiscard]] bool is_empty() const { return size_classes_.empty(); }
  // Precondition: the queue is not empty.
  [[nodiscard]] JobRank get_first_job() const { return size_classes_.begin()->first; }

  // Returns the last submitted of the jobs that have no estimate.
  [[nodiscard]] std::optional<JobRank> find_unestimated_job() const;
  // Does nothing if the job is not queued. A puzzle without a count is large.
  void set_estimate(const JobRank& rank, std::optional<double> position_count);
  // Precondition: the job is queued.
  [[nodiscard]] std::optional<SizeClass> get_size_class(const JobRank& rank) const {
    return size_classes_.at(rank);
  }
  // Returns the first job of the least size class, unless that is kLarge.
  [[nodiscard]] std::optional<JobRank> find_smallest_job() const;

 private:
  std::map<JobRank, std::optional<SizeClass>> size_classes_;
  std::set<std::pair<std::int64_t, JobRank>> unestimated_jobs_;  // By submitted_at_us.
  std::set<std::pair<SizeClass, JobRank>> estimated_jobs_;
};

}  // namespace neroli
