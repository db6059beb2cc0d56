#include "engine/balance/offer_assignment.h"

#include <algorithm>
#include <limits>

namespace neroli {

OfferAssignment::OfferAssignment(std::vector<std::int64_t> deficits, const ExchangeGrid& grid)
    : deficits_(std::move(deficits)), grid_(grid) {
  for (Slot slot = 0; slot < deficits_.size(); ++slot) queue_.emplace(deficits_[slot], slot);
}

Slot OfferAssignment::assign_offer(Slot owner, std::uint32_t share) {
  // Each hop that a slot saves excuses this part of the offer.
  constexpr std::int64_t kHopDivisor = 4;
  constexpr std::int64_t kMaxSavedHopCount = 2;
  Slot slot = find_max_deficit_slot();
  const std::int64_t best_fit = std::min<std::int64_t>(deficits_[slot], share);
  const auto stage_count = static_cast<std::int64_t>(grid_.get_stage_count());
  Slot neighbor = owner;
  for (std::int64_t saved_hop_count = std::min(stage_count - 1, kMaxSavedHopCount);
       saved_hop_count > 0; --saved_hop_count) {
    neighbor = find_max_deficit_neighbor(neighbor);
    if (get_deficit(neighbor) >= best_fit - share * saved_hop_count / kHopDivisor) {
      slot = neighbor;
      break;
    }
  }
  deficits_[slot] -= share;
  return slot;
}

std::int64_t OfferAssignment::get_deficit(Slot slot) const {
  return slot < deficits_.size() ? deficits_[slot] : std::numeric_limits<std::int64_t>::min();
}

Slot OfferAssignment::find_max_deficit_slot() {
  while (true) {
    const auto [deficit, slot] = queue_.top();
    if (deficit == deficits_[slot]) return slot;
    queue_.pop();
    queue_.emplace(deficits_[slot], slot);
  }
}

Slot OfferAssignment::find_max_deficit_neighbor(Slot center) const {
  Slot best_slot = center;
  for (std::size_t stage = 0; stage < grid_.get_stage_count(); ++stage) {
    for (const Slot slot : grid_.list_group(center, stage)) {
      if (get_deficit(slot) > get_deficit(best_slot)) best_slot = slot;
    }
  }
  return best_slot;
}

}  // namespace neroli
