#include "engine/member/round_log.h"

#include <utility>

#include "base/probe.h"
#include "engine/protocol/search_history.h"

namespace neroli {

RoundLog::RoundLog(SearchLog& log, const NodeResources& node, const RoundTable& table,
                   RoundPlan& plan)
    : log_(log),
      node_(node),
      slot_(table.get_slot()),
      slot_count_(table.get_grid().get_width()),
      plan_(plan),
      output_writer_(plan.output_header ? log.begin_output() : nullptr) {}

std::string RoundLog::copy_entry(const EntryPointer& entry, Slot destination) {
  const RoutedRunTag tag = get_copy_tag(slot_, slot_count_, copy_count_++);
  add_transfer_tasks({.content = entry->content,
                      .owners = std::make_shared<PartitionMap>(PartitionMap{{0}, {destination}}),
                      .entry = entry,
                      .tag = tag},
                     node_.memory, plan_.tasks);
  wire::EntryHeader header = entry->header;
  header.set_is_copy(true);
  header.set_sender_id(node_.node_id);
  std::string routed_run = header.SerializeAsString();
  append_trailer(routed_run,
                 RoutedRunTrailer{static_cast<std::uint32_t>(routed_run.size()),
                                  static_cast<std::uint16_t>(destination), kHeaderRole, tag});
  return routed_run;
}

std::string RoundLog::hand_over_trace_entries(const wire::SearchState& state,
                                              const wire::ReplayPlan& plan, Slot destination) {
  std::string routed_runs;
  for (const wire::TraceHandover& handover : plan.trace_handovers()) {
    const IntervalSet intervals = IntervalDeltaCoder().decode_next(handover.intervals());
    for (const EntryPointer& entry :
         log_.list_trace_entries(get_history_id(state, handover.step()), handover.step())) {
      if (!have_overlap(decode_intervals(entry->header.covered()), intervals)) continue;
      record_probe("engine.hand_over_trace_entry");
      routed_runs += copy_entry(entry, destination);
    }
  }
  return routed_runs;
}

void RoundLog::add_output(Slot destination, std::string routed_runs) {
  if (output_writer_) output_writer_->add_routed_runs(destination, std::move(routed_runs));
}

void RoundLog::add_output_checksum(Slot destination, std::uint64_t checksum) {
  if (!output_writer_) return;
  wire::EntryHeader& header = *plan_.output_header;
  header.set_content_checksum(header.content_checksum() + checksum);
  if (destination != kNoOwner)
    add_sum(*header.mutable_destination_checksums(), static_cast<int>(destination), checksum);
}

void RoundLog::publish_entries(const wire::SearchState& state) {
  if (output_writer_) {
    wire::EntryHeader& header = *plan_.output_header;
    header.set_history_id(get_entry_history_id(state, header.kind(), header.step()));
    log_.finish_output(*output_writer_, header);
  }
  if (plan_.trace_entry)
    log_.save_entry(std::move(*plan_.trace_entry), /*may_defer=*/state.members_size() == 1);
  for (auto& [tag, copy] : received_copies_) log_.save_entry(std::move(copy));
}

}  // namespace neroli
