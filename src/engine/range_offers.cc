#include "engine/range_offers.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace neroli {

namespace {

constexpr std::size_t kTrendSampleCount = 1024;

}  // namespace

LoadForecast::LoadForecast(const LoadProfile& profile, const RunTable& runs, const SumList& digests,
                           const SearchTuning& tuning)
    : profile_(profile),
      previous_(runs, {0, 1, 0, 0, 0}, kTrendSampleCount),
      older_(runs, {1, 0, 0, 0, 0}, kTrendSampleCount),
      total_load_(compute_total_load(digests)) {
  const std::uint64_t previous_count = get_digest(digests, kPreviousRole).count;
  const std::uint64_t older_count = get_digest(digests, kOlderRole).count;
  if (previous_count == 0 || older_count == 0) return;
  const double trend_load = static_cast<double>(total_load_) * tuning.trend_percent / 100;
  previous_scale_ = trend_load / static_cast<double>(previous_count);
  older_scale_ = trend_load / static_cast<double>(older_count);
}

std::uint64_t LoadForecast::predict_load(const PrefixInterval& interval) const {
  const auto load = static_cast<double>(profile_.get_load(interval));
  const double trend = static_cast<double>(previous_.get_load(interval)) * previous_scale_ -
                       static_cast<double>(older_.get_load(interval)) * older_scale_;
  return static_cast<std::uint64_t>(std::ceil(std::clamp(load + trend, load / 4, load * 4)));
}

PrefixInterval LoadForecast::cut_interval(const PrefixInterval& interval,
                                          std::uint64_t load) const {
  const double ratio = static_cast<double>(profile_.get_load(interval)) /
                       static_cast<double>(std::max<std::uint64_t>(predict_load(interval), 1));
  return profile_.cut_interval(interval,
                               static_cast<std::uint64_t>(static_cast<double>(load) * ratio));
}

void offer_ranges(const Layout& layout, Slot slot, std::span<const PrefixInterval> intervals,
                  const LoadForecast& forecast, const SearchTuning& tuning,
                  wire::RoundSummary& summary) {
  const std::uint64_t total_load = forecast.get_total_load();
  const double load_per_share = static_cast<double>(std::max(total_load, 1UL)) / kWholeShare;
  const auto get_slot_load = [&](const std::vector<std::uint32_t>& shares) -> std::uint64_t {
    return slot < shares.size() ? static_cast<std::uint64_t>(shares[slot] * load_per_share) : 0;
  };
  const auto convert_to_share = [&](std::uint64_t load) {
    return static_cast<std::uint32_t>(static_cast<double>(load) / load_per_share);
  };

  std::vector<std::pair<std::uint64_t, PrefixInterval>> ranges;
  std::uint64_t retained_load = get_slot_load(layout.incoming_shares);
  for (const PrefixInterval& interval : intervals) {
    retained_load += ranges.emplace_back(forecast.predict_load(interval), interval).first;
  }
  std::ranges::stable_sort(ranges, {}, [](const auto& range) { return range.first; });

  // Merging the lightest ranges bounds the size of the map. An offer of no share is such a merge.
  while (ranges.size() > tuning.max_ranges_per_member) {
    record_probe("engine.merge_ranges");
    append_interval(*summary.mutable_offers(), ranges.front().second, 0);
    retained_load -= ranges.front().first;
    ranges.erase(ranges.begin());
  }

  // The heaviest ranges are cut first: the more ranges share a member's load, the less it drifts.
  const std::uint64_t target_load = get_slot_load(layout.target_shares);
  if (retained_load * 100 > target_load * (100 + tuning.imbalance_tolerance_percent)) {
    const std::uint64_t max_offer_load =
        total_load / layout.target_shares.size() / tuning.ranges_per_member + 1;
    const auto compare_loads = [](const auto& left, const auto& right) {
      return left.first < right.first;
    };
    std::ranges::make_heap(ranges, compare_loads);
    const std::uint64_t final_load = target_load + std::min(target_load / 64, max_offer_load / 4);
    while (retained_load > final_load && !ranges.empty() && ranges.front().first > 0) {
      std::ranges::pop_heap(ranges, compare_loads);
      auto& [range_load, range] = ranges.back();
      const PrefixInterval part =
          forecast.cut_interval(range, std::min(retained_load - target_load, max_offer_load));
      const std::uint64_t load = forecast.predict_load(part);
      append_interval(*summary.mutable_offers(), part, std::max(convert_to_share(load), 1U));
      retained_load -= range_load;
      if (part == range) {
        ranges.pop_back();
      } else {
        range.first = part.last + 1;
        range_load = forecast.predict_load(range);
        retained_load += range_load;
        std::ranges::push_heap(ranges, compare_loads);
      }
    }
  }
  summary.add_retained_shares(convert_to_share(retained_load));
}

}  // namespace neroli
