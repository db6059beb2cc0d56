#include "engine/balance/unit_moves.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

namespace neroli {
namespace {

// journal/band-migration.md has the replays of traces behind these constants.
//
// A member that takes 1 + x times as long as the mean wastes x^2 times this much of its time, and
// x^3 times kOutlierWeight more if x is positive: a round lasts as long as its slowest member.
constexpr float kImbalanceWeight = 6;
constexpr float kOutlierWeight = 10;
// The weight of each depth, relative to the depth before it.
constexpr float kDiscount = 0.82F;
// The transfer of a unit's records, in depths of its work. Each end pays half.
constexpr float kTransferDepthCount = 8;
// The traffic with a unit at distance 1, relative to a unit's work. It falls with the distance.
constexpr float kNeighborTraffic = 1.3F;
constexpr std::size_t kMaxNeighborDistance = 8;
// A member's moves can delay it by this part of its time for one depth.
constexpr float kMoveBudget = 0.3F;

WorkProfile add_work(WorkProfile sum, const WorkProfile& addend, float factor) {
  for (std::size_t period = 0; period < kPeriodCount; ++period)
    sum[period] += factor * addend[period];
  return sum;
}

// Lowers the discounted sum of the members' waiting, traffic and moves, one unit at a time.
class UnitMover {
 public:
  UnitMover(std::span<Unit> units, std::span<const std::uint32_t> shares, float repayment_factor)
      : units_(units), members_(shares.size()), repayment_factor_(repayment_factor) {
    for (std::size_t period = 0; period < kPeriodCount; ++period) {
      discounts_[period] =
          kDepthsPerPeriod * std::pow(kDiscount, static_cast<float>(period) * kDepthsPerPeriod);
    }
    const auto share_sum = std::accumulate(shares.begin(), shares.end(), 0.0F);
    for (Slot slot = 0; slot < shares.size(); ++slot) {
      members_[slot].share = static_cast<float>(shares[slot]) / share_sum;
      if (shares[slot] > 0) slots_by_load_.push_back(slot);
    }
    for (const Unit& unit : units) {
      total_work_ = add_work(total_work_, unit.work, 1);
      if (can_own_units(unit.owner)) add_unit(unit, 1);
    }
    select_lightest_slots();
  }

  // A draining slot loses every n-th unit. Neighbors have similar work.
  void move_orphaned_units(std::uint32_t drain_round_count) {
    std::size_t orphan_count = 0;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      Unit& unit = units_[index];
      if (can_own_units(unit.owner)) continue;
      unit.is_frozen = true;
      if (unit.owner >= members_.size() || orphan_count++ % drain_round_count == 0)
        assign_unit(index, find_best_move(index).target);
    }
  }

  void move_profitable_units() {
    std::vector<std::pair<float, std::size_t>> candidates;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      if (units_[index].is_frozen) continue;
      if (const float gain = find_best_move(index).gain; gain > 0)
        candidates.emplace_back(gain / estimate_move_cost(units_[index]), index);
    }
    std::ranges::sort(candidates, std::greater<>());
    for (const std::size_t index : std::views::values(candidates)) {
      if (const Move move = find_best_move(index); move.gain > 0) assign_unit(index, move.target);
    }
  }

 private:
  static constexpr std::size_t kLightSlotCount = 8;

  struct Member {
    float share = 0;
    WorkProfile work{};
    float relative_load = 0;
    float move_cost = 0;  // Of the moves so far.
  };

  struct Move {
    float gain = -std::numeric_limits<float>::infinity();
    Slot target = 0;
  };

  static float estimate_move_cost(const Unit& unit) {
    return unit.table_cost + (kTransferDepthCount * unit.work[0]);
  }

  [[nodiscard]] bool can_own_units(Slot slot) const {
    return slot < members_.size() && members_[slot].share > 0;
  }

  [[nodiscard]] bool has_budget(Slot slot) const {
    const Member& member = members_[slot];
    return member.move_cost <=
           kMoveBudget * std::max(member.share * total_work_[0], member.work[0]);
  }

  [[nodiscard]] float discount_work(const WorkProfile& work) const {
    return std::inner_product(work.begin(), work.end(), discounts_.begin(), 0.0F);
  }

  [[nodiscard]] float estimate_waiting(float share, const WorkProfile& work) const {
    float cost = 0;
    for (std::size_t period = 0; period < kPeriodCount; ++period) {
      const float target = share * total_work_[period];
      const float excess = (work[period] / target) - 1;
      cost += discounts_[period] * target * excess * excess *
              (1 + (kOutlierWeight * std::max(excess, 0.0F)));
    }
    return kImbalanceWeight * cost;
  }

  // Returns the waiting that is added if `slot` gains `factor` times the unit's work.
  [[nodiscard]] float estimate_added_waiting(Slot slot, const Unit& unit, float factor) const {
    const Member& member = members_[slot];
    return estimate_waiting(member.share, add_work(member.work, unit.work, factor)) -
           estimate_waiting(member.share, member.work);
  }

  // Sets savings_ to the traffic that the unit avoids at each owner that is worth considering.
  void list_targets(std::size_t index) {
    savings_.clear();
    for (const Slot slot : slots_by_load_ | std::views::take(kLightSlotCount)) savings_[slot] = 0;
    const float traffic = kNeighborTraffic * discount_work(units_[index].work);
    for (std::size_t distance = 1; distance <= kMaxNeighborDistance; ++distance) {
      for (const std::size_t neighbor : {index - distance, index + distance}) {
        if (neighbor < units_.size() && can_own_units(units_[neighbor].owner))
          savings_[units_[neighbor].owner] += traffic / static_cast<float>(distance);
      }
    }
  }

  Move find_best_move(std::size_t index) {
    const Unit& unit = units_[index];
    const bool is_optional = can_own_units(unit.owner);
    Move best;
    if (is_optional && !has_budget(unit.owner)) return best;
    list_targets(index);
    const float removal_cost = is_optional ? estimate_added_waiting(unit.owner, unit, -1) +
                                                 savings_[unit.owner] +
                                                 (repayment_factor_ * estimate_move_cost(unit))
                                           : 0;
    for (const auto& [slot, saving] : savings_) {
      if (slot == unit.owner || (is_optional && !has_budget(slot))) continue;
      const float gain = saving - removal_cost - estimate_added_waiting(slot, unit, 1);
      if (gain > best.gain) best = {gain, slot};
    }
    return best;
  }

  void add_unit(const Unit& unit, float factor) {
    Member& member = members_[unit.owner];
    member.work = add_work(member.work, unit.work, factor);
    member.relative_load = discount_work(member.work) / member.share;
  }

  void assign_unit(std::size_t index, Slot target) {
    Unit& unit = units_[index];
    const float sender_cost = kTransferDepthCount / 2 * unit.work[0];
    if (can_own_units(unit.owner)) {
      add_unit(unit, -1);
      members_[unit.owner].move_cost += sender_cost;
    }
    unit.owner = target;
    unit.is_frozen = true;
    add_unit(unit, 1);
    members_[target].move_cost += estimate_move_cost(unit) - sender_cost;
    select_lightest_slots();
  }

  void select_lightest_slots() {
    std::ranges::partial_sort(
        slots_by_load_,
        std::ranges::next(slots_by_load_.begin(), kLightSlotCount, slots_by_load_.end()), {},
        [&](Slot slot) { return members_[slot].relative_load; });
  }

  std::span<Unit> units_;
  std::vector<Member> members_;  // By slot.
  float repayment_factor_;
  WorkProfile discounts_{};
  WorkProfile total_work_{};
  std::vector<Slot> slots_by_load_;  // Only the first kLightSlotCount are in order.
  boost::container::flat_map<Slot, float> savings_;
};

}  // namespace

void partition_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                     bool has_complementary_halves) {
  // Neighbors reach their peak together, so a slot with distant intervals needs fewer moves. Each
  // further interval adds traffic. The more slots there are, the more the busiest one exceeds the
  // mean, and the more of a unit's neighbors are remote in any case. Complementary halves
  // balance each other.
  const double intervals_per_slot =
      has_complementary_halves
          ? 2
          : std::max(2.0, std::round(0.7 * std::cbrt(static_cast<double>(shares.size()))));
  const auto get_weight = [](const Unit& unit) { return double{unit.table_cost + unit.work[0]}; };
  double total_weight = 0;
  for (const Unit& unit : units) total_weight += get_weight(unit);
  std::vector<double> share_ends(shares.size());
  std::inclusive_scan(shares.begin(), shares.end(), share_ends.begin(), std::plus<>(), 0.0);
  double weight = 0;
  for (Unit& unit : units) {
    const double center = (weight + (get_weight(unit) / 2)) / total_weight;
    const double share = std::fmod(intervals_per_slot * center, 1) * share_ends.back();
    unit.owner = std::ranges::upper_bound(share_ends, share) - share_ends.begin();
    weight += get_weight(unit);
  }
}

void move_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                float repayment_factor, std::uint32_t drain_round_count) {
  UnitMover mover(units, shares, repayment_factor);
  mover.move_orphaned_units(drain_round_count);
  mover.move_profitable_units();
}

}  // namespace neroli
