#include "engine/balance/unit_moves.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

namespace neroli {
namespace {

// journal/traffic-aware-balance.md has the replays of traces behind these constants.
//
// A member that takes 1 + x times as long as the mean makes the others wait for x^2 +
// kOutlierWeight
// * x^3 times this much of its time: a round lasts as long as its slowest member.
constexpr WorkProfile kImbalanceWeights{1.5F, 5, 5, 5};
constexpr float kOutlierWeight = 15;
// The depths of each period, less a discount for the forecast's uncertainty. The first one has
// the cost of moves, with a margin.
constexpr WorkProfile kPeriodWeights{1.5F, kDepthsPerPeriod, 0.45F * kDepthsPerPeriod,
                                     0.2F * kDepthsPerPeriod};

WorkProfile add_work(WorkProfile sum, const WorkProfile& addend, float factor) {
  for (std::size_t period = 0; period < kPeriodCount; ++period)
    sum[period] += factor * addend[period];
  return sum;
}

// Lowers the weighted sum of the members' work and of the waiting for them, one unit at a time. A
// member's work includes its traffic with other members, and its moves.
class UnitMover {
 public:
  UnitMover(std::span<Unit> units, std::span<const std::uint32_t> shares, float repayment_factor)
      : units_(units), members_(shares.size()), repayment_factor_(repayment_factor) {
    owners_.reserve(units.size());
    for (const Unit& unit : units) owners_.push_back(unit.owner);
    for (const Unit& unit : units) {
      float local_weight = 0;
      for (const auto [neighbor, weight] : unit.neighbors.list_edges())
        local_weight += owners_[neighbor] == unit.owner ? weight : 0;
      const float factor = 1 - get_traffic_share(unit, local_weight);
      total_work_ = add_work(total_work_, unit.work, factor);
      if (unit.owner < members_.size())
        members_[unit.owner].work = add_work(members_[unit.owner].work, unit.work, factor);
    }
    const auto share_sum = std::accumulate(shares.begin(), shares.end(), 0.0F);
    for (Slot slot = 0; slot < shares.size(); ++slot) {
      if (shares[slot] == 0) continue;
      members_[slot].share = static_cast<float>(shares[slot]) / share_sum;
      set_work(slot, members_[slot].work);
      slots_by_load_.push_back(slot);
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
        apply_move(index, find_best_move(index));
    }
  }

  void move_profitable_units() {
    std::vector<std::pair<float, std::size_t>> candidates;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      const Unit& unit = units_[index];
      if (unit.is_frozen) continue;
      if (const float gain = find_best_move(index).gain; gain > 0) {
        candidates.emplace_back(gain / (unit.table_cost + (2 * unit.transfer_ratio * unit.work[0])),
                                index);
      }
    }
    std::ranges::sort(candidates, std::greater<>());
    for (const std::size_t index : std::views::values(candidates)) {
      if (const Move move = find_best_move(index); move.gain > 0) apply_move(index, move);
    }
  }

 private:
  static constexpr std::size_t kLightSlotCount = 2;

  struct Member {
    float share = 0;
    WorkProfile work{};
    float cost = 0;         // See estimate_cost.
    float edge_weight = 0;  // 0 outside find_best_move.
  };

  struct Move {
    float gain = -std::numeric_limits<float>::infinity();
    Slot target = 0;
    WorkProfile source_work{};  // After the move, like target_work.
    WorkProfile target_work{};
  };

  // Returns the part of the unit's work that is due to edges of `edge_weight`.
  static float get_traffic_share(const Unit& unit, float edge_weight) {
    return unit.traffic_share * edge_weight / unit.neighbors.get_total_weight();
  }

  [[nodiscard]] bool can_own_units(Slot slot) const {
    return slot < members_.size() && members_[slot].share > 0;
  }

  // Returns the time that `slot` spends on `work`, plus the waiting that it causes.
  [[nodiscard]] float estimate_cost(Slot slot, const WorkProfile& work) const {
    float cost = 0;
    for (std::size_t period = 0; period < kPeriodCount; ++period) {
      const float target = members_[slot].share * total_work_[period];
      const float excess = std::max((work[period] / target) - 1, 0.0F);
      cost +=
          kPeriodWeights[period] * (work[period] + (kImbalanceWeights[period] * target * excess *
                                                    excess * (1 + (kOutlierWeight * excess))));
    }
    return cost;
  }

  // Sets targets_ to the owners that are worth considering for a unit, and each owner's edge_weight
  // to that of its edges with the unit. Returns the weight of the unit's edge with itself.
  float list_targets(std::size_t index) {
    const auto light_slots = slots_by_load_ | std::views::take(kLightSlotCount);
    targets_.assign(light_slots.begin(), light_slots.end());
    float inner_weight = 0;
    for (const auto [neighbor, weight] : units_[index].neighbors.list_edges()) {
      const Slot owner = owners_[neighbor];
      if (neighbor == index) {
        inner_weight = weight;
      } else if (can_own_units(owner)) {
        if (members_[owner].edge_weight == 0) targets_.push_back(owner);
        members_[owner].edge_weight += weight;
      }
    }
    return inner_weight;
  }

  Move find_best_move(std::size_t index) {
    const Unit& unit = units_[index];
    const float inner_weight = list_targets(index);
    // An edge inside a member saves traffic at both of its ends. The first period precedes the
    // change of owners, and has the move's own cost instead.
    const auto change_work = [&](Slot slot, float sign, float move_cost) {
      const Member& member = members_[slot];
      const float factor = 1 - get_traffic_share(unit, inner_weight + (2 * member.edge_weight));
      WorkProfile work = add_work(member.work, unit.work, sign * factor);
      work[0] = member.work[0] + move_cost;
      return work;
    };
    Move best;
    float source_gain = 0;
    float target_cost = 0;  // An orphan moves in any case.
    if (can_own_units(unit.owner)) {
      const float transfer_cost = unit.transfer_ratio * unit.work[0];
      target_cost = transfer_cost + (repayment_factor_ * unit.table_cost);
      best.source_work = change_work(unit.owner, -1, transfer_cost);
      source_gain = members_[unit.owner].cost - estimate_cost(unit.owner, best.source_work);
    }
    for (const Slot slot : targets_) {
      if (slot == unit.owner) continue;
      const WorkProfile work = change_work(slot, 1, target_cost);
      const float gain = source_gain + members_[slot].cost - estimate_cost(slot, work);
      if (gain > best.gain) best = {gain, slot, best.source_work, work};
    }
    for (const Slot slot : targets_) members_[slot].edge_weight = 0;
    return best;
  }

  void set_work(Slot slot, const WorkProfile& work) {
    members_[slot].work = work;
    members_[slot].cost = estimate_cost(slot, work);
  }

  void apply_move(std::size_t index, const Move& move) {
    Unit& unit = units_[index];
    if (can_own_units(unit.owner)) set_work(unit.owner, move.source_work);
    set_work(move.target, move.target_work);
    unit.owner = owners_[index] = move.target;
    select_lightest_slots();
  }

  void select_lightest_slots() {
    std::ranges::partial_sort(
        slots_by_load_,
        std::ranges::next(slots_by_load_.begin(), kLightSlotCount, slots_by_load_.end()), {},
        [&](Slot slot) { return members_[slot].cost / members_[slot].share; });
  }

  std::span<Unit> units_;
  std::vector<Slot> owners_;     // Those of units_, whose random reads would miss the cache.
  std::vector<Member> members_;  // By slot.
  float repayment_factor_;
  WorkProfile total_work_{};
  std::vector<Slot> slots_by_load_;  // Only the first kLightSlotCount are in order.
  std::vector<Slot> targets_;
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
