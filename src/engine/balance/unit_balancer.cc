#include "engine/balance/unit_balancer.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// From the depth of a report to the one that transfers the units that the report has moved.
constexpr std::uint32_t kMoveLag = 2;
// However few bytes they have, candidates for other members are pruned, and become separate
// records.
constexpr float kSendingWorkRatio = 0.8F;
constexpr int kSamplesPerEntry = CandidateSample::kTargetCount;
constexpr std::uint64_t kFrozenReportCount = 2;

// Precondition: the ascending `first_prefixes` start with 0.
std::size_t find_interval_index(std::span<const KeyWord> first_prefixes, KeyWord prefix) {
  return std::ranges::upper_bound(first_prefixes, prefix) - first_prefixes.begin() - 1;
}

float estimate_microseconds(std::uint64_t byte_count) {
  return static_cast<float>(kNanosecondsPerByte * byte_count) / 1000;
}

std::size_t count_owners(const PartitionPlan& plan) {
  return plan.target_shares.size() - std::ranges::count(plan.target_shares, 0);
}

}  // namespace

// Under the `piece` metric, a unit's work can double within two depths. In short depths, the
// reports and the driver's plan would be a large part of a round.
bool is_unit_report_due(const wire::SearchState& state) {
  constexpr std::uint64_t kMaxInterval = 8;
  constexpr std::uint64_t kMicrosecondsPerUnit = 10;  // Between two reports: ten times the plan.
  if (state.round_microseconds() == 0) return true;
  const std::uint64_t interval =
      1 +
      (kMicrosecondsPerUnit * choose_unit_count(state.members_size()) / state.round_microseconds());
  return state.depth() % std::bit_ceil(std::min(interval, kMaxInterval)) == 0;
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
  CandidateSampler sampler(work.empty() ? 0 : work.front().nanoseconds);
  for (auto entry = work.begin(); entry != work.end();) {
    const std::size_t index = find_interval_index(unit_prefixes, entry->prefix);
    const KeyWord last =
        index + 1 < unit_prefixes.size() ? unit_prefixes[index + 1] - 1 : kMaxPrefix;
    std::uint64_t nanoseconds = 0;
    std::uint64_t record_bytes = 0;
    CandidateSample candidates;
    for (; entry != work.end() && entry->prefix <= last; ++entry) {
      nanoseconds += entry->nanoseconds;
      record_bytes += entry->record_bytes;
      sampler.merge_sample(candidates, entry->candidates);
    }
    summary.add_unit_prefixes(unit_prefixes[index]);
    summary.add_unit_microseconds(nanoseconds / 1000);
    summary.add_unit_record_bytes(record_bytes);
    summary.add_unit_candidate_bytes(candidates.byte_count);
    for (const KeyWord prefix : candidates.target_prefixes)
      summary.add_unit_neighbors(find_interval_index(unit_prefixes, prefix));
  }
}

UnitBalancer::UnitBalancer(const LoadProfile& table_loads, std::size_t unit_count)
    : unit_prefixes_(list_unit_prefixes(table_loads, unit_count)),
      forecast_(unit_prefixes_.size()),
      thaw_counts_(unit_prefixes_.size()) {
  units_.reserve(unit_prefixes_.size());
  for (std::size_t index = 0; index < unit_prefixes_.size(); ++index) {
    units_.push_back({.neighbors = UnitNeighbors(index, unit_prefixes_.size()),
                      .table_cost = kMicrosecondsPerTableLoad *
                                    static_cast<float>(table_loads.get_load(get_interval(index)))});
  }
}

PrefixInterval UnitBalancer::get_interval(std::size_t index) const {
  return {unit_prefixes_[index],
          index + 1 < unit_prefixes_.size() ? unit_prefixes_[index + 1] - 1 : kMaxPrefix};
}

void UnitBalancer::add_summary(std::uint64_t depth, const wire::RoundSummary& summary) {
  const int count = summary.unit_prefixes_size();
  if (count == 0 || summary.unit_microseconds_size() != count ||
      summary.unit_record_bytes_size() != count || summary.unit_candidate_bytes_size() != count ||
      summary.unit_neighbors_size() != kSamplesPerEntry * count)
    return;
  report_depth_ = depth;
  *report_.mutable_unit_prefixes() = summary.unit_prefixes();
  *report_.mutable_unit_microseconds() = summary.unit_microseconds();
  *report_.mutable_unit_record_bytes() = summary.unit_record_bytes();
  *report_.mutable_unit_candidate_bytes() = summary.unit_candidate_bytes();
  *report_.mutable_unit_neighbors() = summary.unit_neighbors();
}

void UnitBalancer::apply_report() {
  if (report_.unit_prefixes().empty()) return;
  std::vector<float> work(units_.size());
  std::vector<float> traffic(units_.size());
  std::vector<float> transfers(units_.size());
  for (int entry = 0; entry < report_.unit_prefixes_size(); ++entry) {
    const std::size_t index = find_interval_index(unit_prefixes_, report_.unit_prefixes(entry));
    const auto search_work = static_cast<float>(report_.unit_microseconds(entry));
    const std::uint64_t byte_count = report_.unit_candidate_bytes(entry);
    // A unit receives about as many candidates as it sends.
    const float entry_traffic =
        (kSendingWorkRatio * search_work) + estimate_microseconds(2 * byte_count);
    traffic[index] += entry_traffic;
    work[index] += entry_traffic + search_work;
    transfers[index] += estimate_microseconds(report_.unit_record_bytes(entry));
    units_[index].transfer_ratio = transfers[index] / (work[index] + 1);
    if (byte_count == 0) continue;
    units_[index].traffic_share = traffic[index] / work[index];
    for (int sample = 0; sample < kSamplesPerEntry; ++sample) {
      // A lookahead can have counted other units.
      const std::uint32_t neighbor = report_.unit_neighbors((kSamplesPerEntry * entry) + sample);
      if (neighbor < units_.size()) units_[index].neighbors.add_sample(neighbor);
    }
  }
  forecast_.add_depth(report_depth_, work);
  ++report_count_;
  report_.Clear();
}

bool UnitBalancer::is_plan_due(const PartitionPlan& plan) const {
  return (plan.output_width > 1 && !report_.unit_prefixes().empty()) ||
         count_owners(plan) != owner_count_ || plan.drain_round_count > 0;
}

void UnitBalancer::update_units(const PartitionMap& map) {
  const std::vector<WorkProfile> work = forecast_.predict_work(kMoveLag);
  for (std::size_t index = 0; index < units_.size(); ++index) {
    Unit& unit = units_[index];
    unit.owner = map.find_owner(unit_prefixes_[index]);
    unit.work = work[index];
    // One depth shows no trend.
    unit.is_frozen = report_count_ < std::max<std::uint64_t>(thaw_counts_[index], 2);
  }
}

wire::IntervalList UnitBalancer::list_moves(const PartitionMap& map) {
  wire::IntervalList moves;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const PrefixInterval interval = get_interval(index);
    const Slot owner = units_[index].owner;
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
  update_units(empty_map);
  partition_units(units_, target_shares, has_complementary_halves);
  return list_moves(empty_map);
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
  apply_report();
  if (is_partition_replaced(old_count, owner_count_))
    return plan_partition(plan.target_shares, has_complementary_halves);
  update_units(map);
  move_units(units_, plan.target_shares, static_cast<float>(tuning.move_repayment_percent) / 100,
             std::max(plan.drain_round_count, 1U));
  wire::IntervalList moves = list_moves(map);
  if (!moves.values().empty()) record_probe("engine.move_units");
  return moves;
}

}  // namespace neroli
