#include "engine/balance/range_offers.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// Only a frontier of a few positions can grow past this, which keeps a share within 32 bits.
constexpr double kMaxShare = 256.0 * kWholeShare;

// A range of the member, or a part of one.
struct Segment {
  PrefixInterval interval;
  std::uint32_t share = 0;  // Positive.
  double growth = 1;
  bool starts_range = true;
  bool ends_range = true;
};

// Growing segments move first: their retained depths are small for the load that they move, and
// their forecasts err most, which matters less when they are spread over many members. Each cut
// that a move needs adds a range to the map.
double compute_priority(const Segment& segment) {
  constexpr double kBoundaryFactor = 1.3;
  return segment.growth * (segment.starts_range ? kBoundaryFactor : 1) *
         (segment.ends_range ? kBoundaryFactor : 1);
}

std::uint64_t sum_shares(std::span<const Segment> segments) {
  std::uint64_t sum = 0;
  for (const Segment& segment : segments) sum += segment.share;
  return sum;
}

class SegmentFactory {
 public:
  SegmentFactory(const LoadForecast& forecast, double whole_position_count)
      : forecast_(forecast), share_per_position_(kWholeShare / whole_position_count) {}

  [[nodiscard]] Segment create_segment(const PrefixInterval& interval) const {
    const auto [position_count, growth] = forecast_.predict_positions(interval);
    const double share = std::clamp(position_count * share_per_position_, 1.0, kMaxShare);
    return {interval, static_cast<std::uint32_t>(share), growth};
  }

  // Halves the segments until they have at most `max_share`. The sum of the shares changes, because
  // each part continues its own growth.
  void divide_segments(std::vector<Segment>& segments, std::uint64_t max_share) const {
    for (std::size_t index = 0; index < segments.size(); ++index) {
      while (segments[index].share > max_share) {
        const Segment whole = segments[index];
        const PrefixInterval front = forecast_.halve_interval(whole.interval);
        if (front == whole.interval) break;
        segments[index] = create_segment(front);
        segments[index].starts_range = whole.starts_range;
        segments[index].ends_range = false;
        Segment& back =
            segments.emplace_back(create_segment({front.last + 1, whole.interval.last}));
        back.starts_range = false;
        back.ends_range = whole.ends_range;
      }
    }
  }

 private:
  const LoadForecast& forecast_;
  double share_per_position_;
};

// Bounds the size of the map. An offer of no share merges a range into its predecessor.
void merge_lightest_ranges(std::vector<Segment>& ranges, std::size_t max_range_count,
                           wire::RoundSummary& summary) {
  std::ranges::stable_sort(ranges, std::greater<>(), &Segment::share);
  for (; ranges.size() > max_range_count; ranges.pop_back()) {
    record_probe("engine.merge_ranges");
    append_interval(*summary.mutable_offers(), ranges.back().interval, 0);
  }
}

// Offers segments of at least `min_share` that have about `excess` together, and returns their sum.
std::uint64_t offer_segments(std::vector<Segment> segments, std::uint64_t excess,
                             std::uint64_t min_share, wire::RoundSummary& summary) {
  std::ranges::sort(segments, {}, [](const Segment& segment) { return segment.interval.first; });
  std::ranges::stable_sort(segments, std::greater<>(), compute_priority);
  std::uint64_t offered_share = 0;
  for (const Segment& segment : segments) {
    if (segment.share < min_share || offered_share + segment.share / 2 >= excess) continue;
    append_interval(*summary.mutable_offers(), segment.interval, segment.share);
    offered_share += segment.share;
  }
  return offered_share;
}

}  // namespace

void offer_ranges(const PartitionPlan& partition_plan, Slot slot,
                  std::span<const PrefixInterval> intervals, const LoadForecast& forecast,
                  double whole_position_count, const SearchTuning& tuning,
                  wire::RoundSummary& summary) {
  const SegmentFactory factory(forecast, whole_position_count);
  std::vector<Segment> segments;
  for (const PrefixInterval& interval : intervals) {
    segments.push_back(factory.create_segment(interval));
  }
  merge_lightest_ranges(segments, tuning.max_ranges_per_member, summary);

  const auto get_slot_share = [&](const std::vector<std::uint32_t>& shares) -> std::uint64_t {
    return slot < shares.size() ? shares[slot] : 0;
  };
  const auto compute_own_share = [&] {
    return get_slot_share(partition_plan.incoming_shares) + sum_shares(segments);
  };
  // The sum of all members' forecasts is not known yet, but changes little between rounds.
  const auto estimate_total_share = [&] {
    return slot == 0 && partition_plan.output_width == 1 ? compute_own_share()
                                                         : partition_plan.total_share;
  };
  factory.divide_segments(segments, estimate_total_share() / partition_plan.target_shares.size() /
                                        tuning.segments_per_member);

  std::uint64_t target_share =
      get_slot_share(partition_plan.target_shares) * estimate_total_share() / kWholeShare;
  std::uint64_t retained_share = compute_own_share();
  if (const std::uint32_t round_count = partition_plan.drain_round_count;
      round_count > 0 && target_share == 0 && slot < partition_plan.target_shares.size())
    target_share = retained_share - (retained_share / round_count);
  if (retained_share * 100 > target_share * (100 + tuning.imbalance_tolerance_percent)) {
    retained_share -= offer_segments(std::move(segments), retained_share - target_share,
                                     target_share / tuning.segments_per_member / 6, summary);
  }
  summary.add_retained_shares(std::min<std::uint64_t>(retained_share, kMaxShare));
}

}  // namespace neroli
