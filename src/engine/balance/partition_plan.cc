#include "engine/balance/partition_plan.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/balance/offer_assignment.h"
#include "engine/balance/round_width.h"
#include "engine/balance/storage_limits.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

// An owner beyond every width: the range joins the range before it.
constexpr Slot kPrecedingOwner = ~Slot{0};

struct Assignment {
  PrefixInterval interval;
  std::uint32_t value = 0;  // The share of an offer, then the slot that receives it.
};

std::vector<Assignment> list_assignments(const wire::IntervalList& list) {
  std::vector<Assignment> assignments;
  assignments.reserve(list.values_size());
  for (int index = 0; index < list.values_size(); ++index) {
    assignments.push_back({{list.firsts(index), list.lasts(index)}, list.values(index)});
  }
  return assignments;
}

// Returns `map` with the disjoint `assignments` applied. A range whose owner is not below `width`
// joins the range before it.
std::shared_ptr<const PartitionMap> apply_assignments(const PartitionMap& map,
                                                      std::vector<Assignment> assignments,
                                                      std::uint32_t width) {
  std::ranges::sort(assignments, {}, [](const Assignment& entry) { return entry.interval.first; });
  auto result = std::make_shared<PartitionMap>();
  const auto append_range = [&](KeyWord first, Slot owner) {
    if (owner >= width || owner == result->owners.back()) return;
    if (first == 0) {
      result->owners.back() = owner;
    } else {
      result->first_prefixes.push_back(first);
      result->owners.push_back(owner);
    }
  };
  std::size_t index = 0;
  const auto copy_ranges = [&](KeyWord first, KeyWord last) {
    while (index + 1 < map.owners.size() && map.first_prefixes[index + 1] <= first) ++index;
    append_range(first, map.owners[index]);
    while (index + 1 < map.owners.size() && map.first_prefixes[index + 1] <= last) {
      ++index;
      append_range(map.first_prefixes[index], map.owners[index]);
    }
  };
  KeyWord next_prefix = 0;
  for (const auto& [interval, owner] : assignments) {
    if (interval.first > next_prefix) copy_ranges(next_prefix, interval.first - 1);
    append_range(interval.first, owner);
    if (interval.last == kMaxPrefix) return result;
    next_prefix = interval.last + 1;
  }
  copy_ranges(next_prefix, kMaxPrefix);
  return result;
}

std::uint64_t compute_total_share(const wire::RoundSummary& summary) {
  std::uint64_t total_share = 0;
  for (const std::uint32_t share : summary.retained_shares()) total_share += share;
  for (const std::uint32_t share : summary.offers().values()) total_share += share;
  return total_share == 0 ? kWholeShare : total_share;
}

// Sets next.output_map and next.incoming_shares.
void assign_offers(const PartitionPlan& partition_plan, const wire::RoundSummary& summary,
                   PartitionPlan& next) {
  if (!summary.has_offers() && next.output_width >= next.input_width) return;

  std::vector<std::int64_t> deficits(next.output_width);
  for (Slot slot = 0; slot < next.output_width; ++slot) {
    const auto index = static_cast<int>(slot);
    const std::int64_t share =
        index < summary.retained_shares_size() ? summary.retained_shares(index) : 0;
    const std::int64_t target_share =
        partition_plan.target_shares[slot] * next.total_share / kWholeShare;
    deficits[slot] = partition_plan.target_shares[slot] == 0
                         ? std::numeric_limits<std::int32_t>::min()
                         : target_share - share;
  }
  OfferAssignment assignment(std::move(deficits), next.grid);
  const PartitionMap& map = *next.input_map;
  std::vector<Assignment> offers = list_assignments(summary.offers());
  std::ranges::stable_sort(offers, std::greater<>(), &Assignment::value);
  for (auto& [interval, value] : offers) {
    if (value == 0) {
      value = kPrecedingOwner;
      continue;
    }
    const auto range = std::ranges::upper_bound(map.first_prefixes, interval.first);
    const Slot owner = map.owners[range - map.first_prefixes.begin() - 1];
    const Slot slot = assignment.assign_offer(owner, value);
    if (slot != owner) next.incoming_shares[slot] += value;
    value = slot;
  }
  record_probe("engine.rebalance");
  next.output_map = apply_assignments(map, std::move(offers), next.output_width);
}

// Returns a map that gives each slot one range, with its part of `shares` of the samples.
std::shared_ptr<const PartitionMap> divide_samples(const wire::RoundSummary& summary,
                                                   std::span<const std::uint32_t> shares) {
  std::vector<KeyWord> samples(summary.reversion_samples().begin(),
                               summary.reversion_samples().end());
  std::ranges::sort(samples);
  const std::uint64_t total_share = std::accumulate(shares.begin(), shares.end(), std::uint64_t{0});
  auto map = std::make_shared<PartitionMap>();
  std::uint64_t earlier_share = 0;
  for (Slot slot = 0; slot < shares.size(); earlier_share += shares[slot++]) {
    if (shares[slot] == 0) continue;
    const std::size_t index = earlier_share * samples.size() / total_share;
    if (earlier_share == 0) {
      map->owners.front() = slot;
    } else if (index > 0 && samples[index] > samples[index - 1] &&
               samples[index - 1] >= map->first_prefixes.back()) {
      map->first_prefixes.push_back(find_aligned_prefix(samples[index - 1], samples[index]));
      map->owners.push_back(slot);
    }
  }
  return map;
}

// A member that has not yet reported counts as one like the driver, at the median speed.
std::vector<std::uint32_t> compute_target_shares(std::uint32_t width,
                                                 const wire::RoundSummary& summary,
                                                 const PartitionPlanInput& input,
                                                 const SearchTuning& tuning) {
  const std::uint64_t median = find_median(summary.thread_speeds());
  const std::uint64_t max_speed_percent =
      input.has_tables ? tuning.max_table_speed_percent : tuning.max_speed_percent;
  std::vector<std::uint64_t> capacities(width, median * input.thread_count);
  for (int slot = 0; slot < std::min(summary.thread_speeds_size(), static_cast<int>(width));
       ++slot) {
    const std::uint64_t speed =
        summary.thread_speeds(slot) == 0 ? median : summary.thread_speeds(slot);
    capacities[slot] =
        std::min(speed, median * max_speed_percent / 100) * summary.thread_counts(slot);
  }

  if (summary.is_driver_idle() && width > 1) capacities[0] = 0;
  std::uint64_t total = std::reduce(capacities.begin(), capacities.end());
  for (const Slot slot : summary.draining_slots()) {
    if (slot < width && capacities[slot] < total) total -= std::exchange(capacities[slot], 0);
  }
  std::vector<std::uint32_t> shares(width);
  for (Slot slot = 0; slot < width; ++slot) {
    shares[slot] = static_cast<std::uint32_t>(capacities[slot] * kWholeShare / total);
  }
  limit_shares_by_storage(summary, shares);
  return shares;
}

std::uint32_t choose_permitted_width(std::uint32_t width, const wire::RoundSummary& summary,
                                     PartitionPlanInput input, const SearchTuning& tuning) {
  if (summary.max_width() > 0) {
    input.member_count = std::min<std::size_t>(input.member_count, summary.max_width());
  }
  const std::uint32_t min_width = summary.is_driver_idle() && input.member_count > 1 ? 2 : 1;
  return std::max(choose_width(width, input, tuning), min_width);
}

}  // namespace

PartitionPlan advance_partition_plan(const PartitionPlan& partition_plan,
                                     const wire::RoundSummary& summary,
                                     const PartitionPlanInput& input, const SearchTuning& tuning) {
  if (input.member_count == 1) return partition_plan;
  PartitionPlan next;
  next.input_map = partition_plan.output_map;
  next.input_width = partition_plan.output_width;
  next.output_width = static_cast<std::uint32_t>(partition_plan.target_shares.size());
  next.drain_round_count = summary.drain_round_count();
  next.total_share = compute_total_share(summary);
  next.target_shares = compute_target_shares(
      choose_permitted_width(next.output_width, summary, input, tuning), summary, input, tuning);
  // A reversion moves every position in any case.
  if (input.is_reversion)
    next.output_width = std::min<std::uint32_t>(next.output_width, next.target_shares.size());
  next.grid = choose_exchange_grid(std::max(next.input_width, next.output_width),
                                   input.bytes_per_member, input.node_count, tuning);
  next.output_map = next.input_map;
  next.incoming_shares.assign(next.output_width, 0);
  if (input.is_reversion) {
    next.output_map =
        divide_samples(summary, std::span(next.target_shares).first(next.output_width));
  } else if (summary.moves().values().empty()) {
    assign_offers(partition_plan, summary, next);
  } else {
    next.output_map =
        apply_assignments(*next.input_map, list_assignments(summary.moves()), next.output_width);
  }
  return next;
}

PartitionPlan create_even_partition_plan(std::uint32_t width, std::uint64_t bytes_per_member,
                                         std::size_t node_count, const SearchTuning& tuning) {
  PartitionPlan partition_plan;
  partition_plan.input_width = width;
  partition_plan.output_width = width;
  partition_plan.target_shares.assign(width, kWholeShare / width);
  partition_plan.incoming_shares.assign(width, 0);
  partition_plan.grid = choose_exchange_grid(width, bytes_per_member, node_count, tuning);
  return partition_plan;
}

std::vector<PrefixInterval> list_owned_intervals(const PartitionMap& map, Slot slot) {
  std::vector<PrefixInterval> intervals;
  for (std::size_t index = 0; index < map.owners.size(); ++index) {
    if (map.owners[index] != slot) continue;
    const bool is_last = index + 1 == map.owners.size();
    intervals.push_back(
        {map.first_prefixes[index], is_last ? kMaxPrefix : map.first_prefixes[index + 1] - 1});
  }
  return intervals;
}

wire::PartitionPlanRecord encode_partition_plan(const PartitionPlan& partition_plan) {
  const auto copy_field = [](const auto& values, auto* field) {
    field->Add(values.begin(), values.end());
  };
  wire::PartitionPlanRecord record;
  copy_field(partition_plan.output_map->first_prefixes, record.mutable_first_prefixes());
  copy_field(partition_plan.output_map->owners, record.mutable_owners());
  record.set_total_share(partition_plan.total_share);
  record.set_input_width(partition_plan.input_width);
  record.set_output_width(partition_plan.output_width);
  copy_field(partition_plan.target_shares, record.mutable_target_shares());
  copy_field(partition_plan.incoming_shares, record.mutable_incoming_shares());
  copy_field(partition_plan.grid.get_radices(), record.mutable_radices());
  return record;
}

PartitionPlan decode_partition_plan(const wire::PartitionPlanRecord& record) {
  const auto copy_field = [](const auto& field) { return std::vector(field.begin(), field.end()); };
  PartitionPlan partition_plan;
  partition_plan.output_map = std::make_shared<PartitionMap>(
      PartitionMap{copy_field(record.first_prefixes()), copy_field(record.owners())});
  partition_plan.total_share = record.total_share();
  partition_plan.input_width = record.input_width();
  partition_plan.output_width = record.output_width();
  partition_plan.target_shares = copy_field(record.target_shares());
  partition_plan.incoming_shares = copy_field(record.incoming_shares());
  partition_plan.grid = ExchangeGrid(copy_field(record.radices()),
                                     std::max(record.input_width(), record.output_width()));
  return partition_plan;
}

}  // namespace neroli
