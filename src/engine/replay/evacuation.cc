#include "engine/replay/evacuation.h"

#include <utility>

#include "engine/replay/replay_sources.h"

namespace neroli {

void convert_to_evacuation(wire::ReplayPlan& plan) {
  wire::ReplayPlan evacuated_plan = plan;
  plan.clear_steps();
  plan.clear_source_count();
  plan.add_steps()->set_step(evacuated_plan.steps(0).step());
  *plan.mutable_evacuated_plan() = std::move(evacuated_plan);
}

EntryList list_evacuated_entries(const wire::ReplayPlan& plan, Slot slot,
                                 const EntryList& entries) {
  EntryList evacuated_entries;
  for (const auto& sources : find_replay_sources(plan.evacuated_plan(), slot, entries)) {
    for (const ReplaySource& source : sources) evacuated_entries.push_back(source.entry);
  }
  return evacuated_entries;
}

}  // namespace neroli
