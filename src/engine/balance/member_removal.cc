#include "engine/balance/member_removal.h"

#include <algorithm>
#include <numeric>

#include "base/probe.h"

namespace neroli {
namespace {

bool owns_range(const PartitionPlan& plan, Slot slot) {
  return std::ranges::count(plan.input_map->owners, slot) +
             std::ranges::count(plan.output_map->owners, slot) >
         0;
}

// The last slot replaces `slot`.
void remove_slot(Slot slot, PartitionPlan& plan) {
  const Slot last_slot = plan.input_width = --plan.output_width;
  for (std::shared_ptr<const PartitionMap>* map : {&plan.input_map, &plan.output_map}) {
    auto renumbered = std::make_shared<PartitionMap>(**map);
    std::ranges::replace(renumbered->owners, last_slot, slot);
    *map = std::move(renumbered);
  }
  for (std::vector<std::uint32_t>* shares : {&plan.target_shares, &plan.incoming_shares}) {
    (*shares)[slot] = shares->back();
    shares->pop_back();
  }
}

}  // namespace

Slot remove_drained_members(const wire::RoundSummary& summary, const PartitionPlanInput& input,
                            const SearchTuning& tuning, Slot own_slot, wire::SearchState& state,
                            PartitionPlan& plan, SlotSet& draining_slots) {
  if (state.suspension() != wire::SUSPENSION_NONE || plan.input_width != plan.output_width ||
      plan.target_shares.size() != plan.output_width)
    return own_slot;
  for (const Slot slot : SlotSet(summary.drained_slots().begin(), summary.drained_slots().end())) {
    if (slot >= plan.input_width || plan.input_width <= kMinWidthAfterRemoval ||
        owns_range(plan, slot))
      continue;
    record_probe("engine.remove_member");
    remove_slot(slot, plan);
    const Slot width = plan.input_width;
    auto& members = *state.mutable_members();
    members.SwapElements(static_cast<int>(slot), static_cast<int>(width));
    members.erase(members.begin() + width);
    state.set_width(width);
    plan.grid = choose_exchange_grid(width, input.bytes_per_member, input.node_count, tuning);
    draining_slots.erase(slot);
    if (draining_slots.erase(width) > 0) draining_slots.insert(slot);
    if (own_slot == slot || own_slot == width) own_slot = own_slot == slot ? width : slot;
  }
  return own_slot;
}

std::vector<const wire::MemberId*> list_peers_after_removal(const wire::SearchState& state,
                                                            const SlotSet& draining_slots,
                                                            Slot own_slot, std::size_t node_count,
                                                            const SearchTuning& tuning) {
  std::vector<Slot> old_slots(state.width());
  std::iota(old_slots.begin(), old_slots.end(), 0);
  for (const Slot slot : draining_slots) {
    if (slot == 0 || slot >= old_slots.size()) continue;
    old_slots[slot] = old_slots.back();
    old_slots.pop_back();
  }
  const Slot new_slot = std::ranges::find(old_slots, own_slot) - old_slots.begin();
  std::vector<const wire::MemberId*> peers;
  if (new_slot == old_slots.size()) return peers;
  const ExchangeGrid grid =
      choose_exchange_grid(old_slots.size(), state.bytes_per_member(), node_count, tuning);
  for (std::size_t stage = 0; stage < grid.get_stage_count(); ++stage) {
    for (const Slot slot : grid.list_group(new_slot, stage)) {
      if (slot != new_slot) peers.push_back(&state.members(static_cast<int>(old_slots[slot])));
    }
  }
  return peers;
}

}  // namespace neroli
