#include "engine/balance/member_retirement.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {

std::size_t count_usable_members(const wire::SearchState& state) {
  return state.retiring_slot() != 0 ? state.retiring_slot() : state.members_size();
}

Slot advance_retirement(const wire::RoundSummary& summary, wire::SearchState& state,
                        PartitionPlan& partition_plan, Slot slot) {
  auto& members = *state.mutable_members();
  const std::uint32_t width = partition_plan.grid.get_width();
  if (state.retiring_slot() != 0) {
    if (width > state.retiring_slot()) return slot;
    record_probe("engine.retire_member");
    members.DeleteSubrange(static_cast<int>(state.retiring_slot()), 1);
    state.clear_retiring_slot();
    return slot;
  }
  const bool is_width_stable = partition_plan.input_width == partition_plan.output_width &&
                               partition_plan.target_shares.size() == width;
  if (summary.retired_node_ids().empty() || !is_width_stable || width < 3) return slot;
  const auto straggler = static_cast<Slot>(
      std::ranges::find(members, summary.retired_node_ids(0), &wire::MemberId::node_id) -
      members.begin());
  if (straggler == 0 || straggler >= width) return slot;

  const Slot last = width - 1;
  const auto swap_slot = [&](Slot old_slot) {
    if (old_slot == straggler) return last;
    return old_slot == last ? straggler : old_slot;
  };
  for (std::shared_ptr<const PartitionMap>* map :
       {&partition_plan.input_map, &partition_plan.output_map}) {
    auto swapped_map = std::make_shared<PartitionMap>(**map);
    std::ranges::transform(swapped_map->owners, swapped_map->owners.begin(), swap_slot);
    *map = std::move(swapped_map);
  }
  std::swap(partition_plan.target_shares[straggler], partition_plan.target_shares[last]);
  std::swap(partition_plan.incoming_shares[straggler], partition_plan.incoming_shares[last]);
  members.SwapElements(static_cast<int>(straggler), static_cast<int>(last));
  state.set_retiring_slot(last);
  return swap_slot(slot);
}

}  // namespace neroli
