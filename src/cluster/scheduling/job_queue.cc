#include "cluster/scheduling/job_queue.h"

#include <algorithm>

namespace neroli {
namespace {

SizeClass classify_size(std::optional<double> position_count) {
  if (!position_count) return kSizeClassLimits.size();
  return std::ranges::lower_bound(kSizeClassLimits, *position_count) - kSizeClassLimits.begin();
}

}  // namespace

void JobQueue::add_job(const JobRank& rank) {
  size_classes_.emplace(rank, std::nullopt);
  unestimated_jobs_.emplace(rank.submitted_at_us, rank);
}

void JobQueue::remove_job(const JobRank& rank) {
  const auto job = size_classes_.extract(rank);
  if (job && job.mapped()) estimated_jobs_.at(*job.mapped()).erase(rank);
  unestimated_jobs_.erase({rank.submitted_at_us, rank});
}

std::optional<JobRank> JobQueue::find_unestimated_job() const {
  if (unestimated_jobs_.empty()) return std::nullopt;
  return unestimated_jobs_.rbegin()->second;
}

void JobQueue::set_estimate(const JobRank& rank, std::optional<double> position_count) {
  if (unestimated_jobs_.erase({rank.submitted_at_us, rank}) == 0) return;
  const SizeClass size_class = classify_size(position_count);
  size_classes_.at(rank) = size_class;
  estimated_jobs_.at(size_class).insert(rank);
}

std::optional<JobRank> JobQueue::find_first_job(SizeClass size_class) const {
  const std::set<JobRank>& ranks = estimated_jobs_.at(size_class);
  return ranks.empty() ? std::nullopt : std::optional(*ranks.begin());
}

}  // namespace neroli
