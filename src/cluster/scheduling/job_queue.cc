#include "cluster/scheduling/job_queue.h"

namespace neroli {
namespace {

SizeClass classify_size(std::optional<double> position_count) {
  // Such a search rarely waits for a share.
  constexpr double kMaxSmallCount = 1 << 19;
  // An estimate can be far too high.
  constexpr double kMaxMediumCount = 1 << 26;
  if (!position_count || *position_count > kMaxMediumCount) return SizeClass::kLarge;
  return *position_count > kMaxSmallCount ? SizeClass::kMedium : SizeClass::kSmall;
}

}  // namespace

void JobQueue::add_job(const JobRank& rank) {
  size_classes_.emplace(rank, std::nullopt);
  unestimated_jobs_.emplace(rank.submitted_at_us, rank);
}

void JobQueue::remove_job(const JobRank& rank) {
  const auto job = size_classes_.extract(rank);
  if (job && job.mapped()) estimated_jobs_.erase({*job.mapped(), rank});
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
  estimated_jobs_.emplace(size_class, rank);
}

std::optional<JobRank> JobQueue::find_smallest_job() const {
  if (estimated_jobs_.empty() || estimated_jobs_.begin()->first == SizeClass::kLarge)
    return std::nullopt;
  return estimated_jobs_.begin()->second;
}

}  // namespace neroli
