#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cluster/scheduling/job_rank.h"

namespace neroli {

// The greatest estimated number of positions of each size class. A search of the first rarely
// waits for a share. The others exist because an estimate can be far too high.
inline constexpr std::array<double, 4> kSizeClassLimits{1 << 19, 1 << 21, 1 << 23, 1 << 26};
// An index of kSizeClassLimits, or its size for a job that exceeds all limits.
using SizeClass = std::uint8_t;

// The jobs that wait for a search slot, by their ranks and by their sizes. Performs no I/O.
class JobQueue {
 public:
  void add_job(const JobRank& rank);
  // Does nothing if the job is not queued.
  void remove_job(const JobRank& rank);
  [[nodiscard]] bool contains_job(const JobRank& rank) const {
    return size_classes_.contains(rank);
  }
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
  [[nodiscard]] std::optional<JobRank> find_first_job(SizeClass size_class) const;

 private:
  std::map<JobRank, std::optional<SizeClass>> size_classes_;
  std::set<std::pair<std::int64_t, JobRank>> unestimated_jobs_;  // By submitted_at_us.
  std::array<std::set<JobRank>, kSizeClassLimits.size() + 1> estimated_jobs_;  // By SizeClass.
};

}  // namespace neroli
