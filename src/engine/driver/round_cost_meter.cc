#include "engine/driver/round_cost_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "engine/algorithm/search_state.h"
#include "engine/balance/round_width.h"
#include "engine/balance/straggler_detector.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// Their median ignores single events, such as a new link or the choice of matrices.
constexpr std::size_t kMeasuredRoundCount = 9;

}  // namespace

// The model of a round is work_time + overhead, where the first falls with 1 / width, and the
// second grows with sqrt(width). At the fastest width, overhead is twice work_time.
void RoundCostMeter::add_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                               Duration elapsed) {
  // The imbalance and the sent bytes make a position take this multiple of its task's time.
  constexpr double kWorkFactor = 1.5;
  lacks_storage_ = has_spilled(state) || !summary.storage_bytes().empty();
  const auto& thread_counts = summary.thread_counts();
  const std::uint64_t task_microseconds = get_sum(summary.counters(), kTaskMicrosecondCounter);
  const std::uint64_t frontier_size = get_frontier_size(state);
  if (state.action() != wire::ROUND_ACTION_STEP || state.table_load() > 0 ||
      thread_counts.size() < 2 || task_microseconds == 0 ||
      frontier_size < tuning_.min_measured_frontier_size)
    return;
  const double thread_count = std::reduce(thread_counts.begin(), thread_counts.end());
  const double work_time = kWorkFactor * static_cast<double>(task_microseconds) / thread_count;
  const double overhead = std::chrono::duration<double, std::micro>(elapsed).count() - work_time;
  // The positions per thread for which this width, and then the reference width, is the fastest.
  const double balanced_count =
      static_cast<double>(frontier_size) / thread_count * overhead / (2 * work_time);
  const double reference_count =
      balanced_count * kReferenceWidthRoot / std::sqrt(thread_counts.size());
  percents_.push_back(100 * reference_count / static_cast<double>(tuning_.positions_per_thread));
  if (percents_.size() > kMeasuredRoundCount) percents_.pop_front();
}

std::uint32_t RoundCostMeter::get_percent() const {
  // The search needs the members' memory, and their waits for disks are no overhead.
  if (lacks_storage_) return 100;
  if (percents_.size() < kMeasuredRoundCount) return 0;
  std::vector<double> percents(percents_.begin(), percents_.end());
  const auto median = percents.begin() + (kMeasuredRoundCount / 2);
  std::ranges::nth_element(percents, median);
  return static_cast<std::uint32_t>(
      std::clamp<double>(*median, 100, tuning_.max_round_cost_percent));
}

}  // namespace neroli
