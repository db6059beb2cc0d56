#include "engine/balance/member_removal.h"

#include <algorithm>
#include <functional>
#include <set>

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
                            PartitionPlan& partition_plan) {
  PartitionPlan& plan = partition_plan;
  if (state.suspension() != wire::SUSPENSION_NONE || plan.input_width != plan.output_width ||
      plan.target_shares.size() != plan.output_width)
    return own_slot;
  // The slots descend, so a removal renumbers none of the remaining ones.
  for (const Slot slot : std::set<Slot, std::greater<>>(summary.drained_slots().begin(),
                                                        summary.drained_slots().end())) {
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
    if (own_slot == slot || own_slot == width) own_slot = own_slot == slot ? width : slot;
  }
  return own_slot;
}

}  // namespace neroli
