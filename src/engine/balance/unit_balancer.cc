#include "engine/balance/unit_balancer.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// From the depth of a report to the first depth of a new owner that the report has led to.
constexpr std::uint32_t kMoveLag = 3;
constexpr std::uint64_t kFrozenReportCount = 2;

// Precondition: the ascending `first_prefixes` start with 0.
std::size_t find_interval_index(std::span<const KeyWord> first_prefixes, KeyWord prefix) {
  return std::ranges::upper_bound(first_prefixes, prefix) - first_prefixes.begin() - 1;
}

std::size_t count_owners(const PartitionPlan& plan) {
  return plan.target_shares.size() - std::ranges::count(plan.target_shares, 0);
}

}  // namespace

// Under the `piece` metric, a unit's work can double within two depths. In thin depths, the reports
// and the driver's plan would be a large part of a round.
bool is_unit_report_due(const wire::SearchState& state) {
  constexpr std::uint64_t kThinWorkDivisor = 8;
  return state.depth() % 2 == 0 ||
         kThinWorkDivisor * state.work_nanoseconds() >= state.max_work_nanoseconds();
}

std::size_t choose_unit_count(std::size_t member_count) {
  constexpr std::size_t kUnitsPerMember = 96;
  constexpr std::size_t kMinUnitCount = 256;
  constexpr std::size_t kMaxUnitCount = 32'768;  // The driver plans them in about 30 ms.
  return std::clamp(std::bit_floor(kUnitsPerMember * member_count), kMinUnitCount, kMaxUnitCount);
}

std::vector<KeyWord> list_unit_prefixes(const LoadProfile& table_loads, std::size_t unit_count) {
  const std::span<const KeyWord> samples = table_loads.list_samples({});
  std::vector<KeyWord> prefixes{0};
  for (std::size_t index = 1; index < unit_count && !samples.empty(); ++index) {
    const KeyWord prefix = samples[index * samples.size() / unit_count];
    if (prefix > prefixes.back()) prefixes.push_back(prefix);
  }
  return prefixes;
}

void report_unit_work(std::span<const KeyWord> unit_prefixes, std::span<const PrefixWork> work,
                      wire::RoundSummary& summary) {
  for (auto entry = work.begin(); entry != work.end();) {
    const std::size_t index = find_interval_index(unit_prefixes, entry->prefix);
    const KeyWord last =
        index + 1 < unit_prefixes.size() ? unit_prefixes[index + 1] - 1 : kMaxPrefix;
    std::uint64_t nanoseconds = 0;
    for (; entry != work.end() && entry->prefix <= last; ++entry) nanoseconds += entry->nanoseconds;
    summary.add_unit_prefixes(unit_prefixes[index]);
    summary.add_unit_microseconds(nanoseconds / 1000);
  }
}

UnitBalancer::UnitBalancer(const LoadProfile& table_loads, std::size_t unit_count)
    : unit_prefixes_(list_unit_prefixes(table_loads, unit_count)),
      forecast_(unit_prefixes_.size()),
      thaw_counts_(unit_prefixes_.size()) {
  table_costs_.reserve(unit_prefixes_.size());
  for (std::size_t index = 0; index < unit_prefixes_.size(); ++index) {
    table_costs_.push_back(kMicrosecondsPerTableLoad *
                           static_cast<float>(table_loads.get_load(get_interval(index))));
  }
}

PrefixInterval UnitBalancer::get_interval(std::size_t index) const {
  return {unit_prefixes_[index],
          index + 1 < unit_prefixes_.size() ? unit_prefixes_[index + 1] - 1 : kMaxPrefix};
}

void UnitBalancer::add_summary(std::uint64_t depth, const wire::RoundSummary& summary) {
  const int count = std::min(summary.unit_prefixes_size(), summary.unit_microseconds_size());
  if (count == 0) return;
  std::vector<float> work(unit_prefixes_.size());
  for (int index = 0; index < count; ++index) {
    work[find_interval_index(unit_prefixes_, summary.unit_prefixes(index))] +=
        static_cast<float>(summary.unit_microseconds(index));
  }
  forecast_.add_depth(depth, work);
  ++report_count_;
  has_new_report_ = true;
}

bool UnitBalancer::is_plan_due(const PartitionPlan& plan) const {
  return (plan.output_width > 1 && has_new_report_) || count_owners(plan) != owner_count_ ||
         plan.drain_round_count > 0;
}

std::vector<Unit> UnitBalancer::create_units(const PartitionMap& map) const {
  const std::vector<WorkProfile> work = forecast_.predict_work(kMoveLag);
  std::vector<Unit> units;
  units.reserve(work.size());
  for (std::size_t index = 0; index < work.size(); ++index) {
    // One depth shows no trend.
    const bool is_frozen = report_count_ < std::max<std::uint64_t>(thaw_counts_[index], 2);
    units.push_back(
        {map.find_owner(unit_prefixes_[index]), table_costs_[index], work[index], is_frozen});
  }
  return units;
}

wire::IntervalList UnitBalancer::list_moves(std::span<const Unit> units, const PartitionMap& map) {
  wire::IntervalList moves;
  for (std::size_t index = 0; index < units.size(); ++index) {
    const PrefixInterval interval = get_interval(index);
    const Slot owner = units[index].owner;
    const std::size_t range = find_interval_index(map.first_prefixes, interval.first);
    if (map.owners[range] == owner &&
        range == find_interval_index(map.first_prefixes, interval.last))
      continue;
    thaw_counts_[index] = report_count_ + kFrozenReportCount;
    const int last = moves.values_size() - 1;
    if (last >= 0 && moves.values(last) == owner && moves.lasts(last) + 1 == interval.first) {
      moves.set_lasts(last, interval.last);
    } else {
      append_interval(moves, interval, owner);
    }
  }
  return moves;
}

wire::IntervalList UnitBalancer::plan_partition(std::span<const std::uint32_t> target_shares,
                                                bool has_complementary_halves) {
  const PartitionMap empty_map{{0}, {~Slot{0}}};
  std::vector<Unit> units = create_units(empty_map);
  partition_units(units, target_shares, has_complementary_halves);
  return list_moves(units, empty_map);
}

wire::IntervalList UnitBalancer::plan_moves(const PartitionPlan& plan, const SearchTuning& tuning,
                                            bool has_complementary_halves) {
  const PartitionMap& map = *plan.output_map;
  if (owner_count_ == 0) {
    // A conversion that a recovery has resumed keeps the map of single positions.
    std::set<Slot> owners;
    for (const KeyWord prefix : unit_prefixes_) owners.insert(map.find_owner(prefix));
    owner_count_ = owners.size();
  }
  const std::size_t old_count = std::exchange(owner_count_, count_owners(plan));
  has_new_report_ = false;
  if (is_partition_replaced(old_count, owner_count_))
    return plan_partition(plan.target_shares, has_complementary_halves);
  std::vector<Unit> units = create_units(map);
  move_units(units, plan.target_shares, static_cast<float>(tuning.move_repayment_percent) / 100,
             std::max(plan.drain_round_count, 1U));
  wire::IntervalList moves = list_moves(units, map);
  if (!moves.values().empty()) record_probe("engine.move_units");
  return moves;
}

}  // namespace neroli
