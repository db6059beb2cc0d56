#include "engine/member/round_log.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/search_history.h"
#include "runtime/grid.h"
#include "runtime/roster.h"

namespace neroli {

Slot choose_replica_slot(const wire::SearchState& state, Slot slot, std::uint32_t width,
                         const Environment& environment) {
  const auto get_machine = [&](Slot other) {
    return get_machine_name(environment, state.members(static_cast<int>(other)).node_id());
  };
  for (const Slot span :
       {static_cast<Slot>(get_grid_column_count(environment.roster->get_size())), width}) {
    const Slot first = slot - slot % span;
    const Slot size = std::min(span, width - first);
    for (Slot distance = 1; distance < size; ++distance) {
      const Slot other = first + (slot - first + distance) % size;
      if (get_machine(other) != get_machine(slot)) return other;
    }
  }
  return (slot + 1) % width;
}

RoundLog::RoundLog(SearchLog& log, const MemoryPlan& memory, Slot slot, RoundPlan& plan)
    : log_(log),
      memory_(memory),
      slot_(slot),
      plan_(plan),
      output_writer_(plan.output_header ? log.begin_output() : nullptr) {}

std::string RoundLog::copy_entry(const EntryPointer& entry, Slot destination) {
  const ParcelTag tag = (slot_ + 1) * kFirstCopyTag + copy_count_++;
  add_transfer_tasks({.content = entry->content,
                      .owners = std::make_shared<PartitionMap>(PartitionMap{{0}, {destination}}),
                      .entry = entry,
                      .tag = tag},
                     memory_, plan_.tasks);
  sent_entries_.emplace_back(entry, destination);
  std::string parcel = entry->header.SerializeAsString();
  append_trailer(parcel, ParcelTrailer{static_cast<std::uint32_t>(parcel.size()),
                                       static_cast<std::uint16_t>(destination), kHeaderRole, tag});
  return parcel;
}

std::string RoundLog::copy_unreplicated_entries(const wire::SearchState& state, int member_count,
                                                Slot destination, bool only_repairs) {
  std::set<BootId> boot_ids;
  for (int slot = 0; slot < member_count; ++slot) boot_ids.insert(state.members(slot).boot_id());
  const bool stays = std::cmp_less(slot_, member_count);
  std::string parcels;
  for (const EntryPointer& entry : log_.list_saved_entries()) {
    const wire::EntryHeader& header = entry->header;
    if (header.kind() == wire::ENTRY_KIND_OUTPUT || !is_in_history(header, state)) continue;
    const BootId holder_id = log_.get_copy_holder(header);
    const bool needs_copy =
        header.kind() == wire::ENTRY_KIND_TRACE
            ? stays && state.solution_keys().empty() && (holder_id != 0 || !only_repairs)
            : holder_id != 0 && header.step() >= state.checkpoint_step();
    if (!needs_copy || boot_ids.contains(holder_id)) continue;
    record_probe(holder_id == 0 ? "engine.copy_trace_entry" : "engine.repair_checkpoint");
    parcels += copy_entry(entry, destination);
  }
  return parcels;
}

std::string RoundLog::hand_over_trace_entries(const wire::SearchState& state,
                                              const wire::ReplayPlan& plan, Slot destination) {
  std::string parcels;
  for (const wire::TraceHandover& handover : plan.trace_handovers()) {
    const IntervalSet intervals = IntervalDeltaCoder().decode_next(handover.intervals());
    for (const EntryPointer& entry :
         log_.list_trace_entries(get_history_id(state, handover.step()), handover.step())) {
      if (!have_overlap(decode_intervals(entry->header.covered()), intervals)) continue;
      record_probe("engine.hand_over_trace_entry");
      parcels += copy_entry(entry, destination);
    }
  }
  return parcels;
}

void RoundLog::add_output(Slot destination, std::string parcels) {
  if (output_writer_) output_writer_->add_parcels(destination, std::move(parcels));
}

void RoundLog::publish_entries(const wire::SearchState& state) {
  if (plan_.output_header) log_.finish_output(*output_writer_, *plan_.output_header);
  if (plan_.trace_entry)
    log_.save_entry(std::move(*plan_.trace_entry), /*may_defer=*/state.members_size() == 1);
  for (const auto& [entry, slot] : sent_entries_) {
    log_.get_copy_holder(entry->header) = state.members(static_cast<int>(slot)).boot_id();
  }
  for (auto& [tag, copy] : received_copies_) {
    copy.header.set_is_copy(true);
    log_.get_copy_holder(copy.header) =
        state.members().at(static_cast<int>(tag / kFirstCopyTag - 1)).boot_id();
    log_.save_entry(std::move(copy));
  }
}

}  // namespace neroli
