// What an AttemptMember sends before it leaves, and what it still needs from others that leave.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/balance/member_removal.h"
#include "engine/member/attempt_member.h"
#include "engine/protocol/search_history.h"
#include "engine/replay/evacuation.h"
#include "engine/replay/replay_plan.h"

namespace neroli {

// A leaving node is about to take the only copy of these entries.
void AttemptMember::hand_over_entries() {
  const Slot slot = replay_->get_slot();
  const int member_count = replay_->get_member_count();
  if (std::cmp_less(slot, member_count)) return;
  const Slot first_holder = get_first_working_slot(replay_->get_plan());
  const Slot holder_count = member_count - first_holder;
  Slot turn = slot;
  Slot holder = first_holder + (turn % holder_count);
  round_->exchange->send_routed_runs(
      holder,
      round_->log->hand_over_trace_entries(replay_->get_state(), replay_->get_plan(), holder));
  for (const EntryPointer& entry :
       list_evacuated_entries(replay_->get_plan(), slot, log_.list_entries())) {
    record_probe("engine.evacuate_entry");
    holder = first_holder + (++turn % holder_count);
    round_->exchange->send_routed_runs(holder, round_->log->copy_entry(entry, holder));
  }
}

EntryList AttemptMember::list_unsent_trace_entries() const {
  const wire::SearchState& state = table_->get_state();
  EntryList entries;
  if (!state.solution_keys().empty()) return entries;
  for (const wire::TraceLayer& layer : state.trace_layers()) {
    for (EntryPointer& entry :
         log_.list_trace_entries(get_history_id(state, layer.step()), layer.step())) {
      if (!entry->header.covered().empty() &&
          !sent_trace_keys_.contains(get_entry_key(entry->header)))
        entries.push_back(std::move(entry));
    }
  }
  return entries;
}

// A member is drained only in a round after its last copy. When the driver ends that round, and may
// start a trace without the member, every receiver has then added the copies to its log.
void AttemptMember::advance_drain() {
  const PartitionPlan& plan = table_->get_partition_plan();
  const Slot slot = table_->get_slot();
  const auto width = std::min<std::size_t>(plan.output_width, plan.target_shares.size());
  std::vector<Slot> holders;
  for (Slot other = 0; other < width; ++other) {
    if (other != slot && plan.target_shares[other] > 0) holders.push_back(other);
  }
  const EntryList entries = list_unsent_trace_entries();
  for (std::size_t index = 0; index < entries.size() && !holders.empty();
       index += plan.drain_round_count) {
    record_probe("engine.drain_trace_entry");
    const Slot holder = holders[(slot + sent_trace_keys_.size()) % holders.size()];
    round_->exchange->send_routed_runs(holder, round_->log->copy_entry(entries[index], holder));
    sent_trace_keys_.insert(get_entry_key(entries[index]->header));
  }

  const std::optional<LogEntry>& new_entry = round_->plan.trace_entry;
  if (slot >= width || plan.target_shares[slot] > 0 || plan.drain_round_count > 1 ||
      !entries.empty() || (new_entry && !new_entry->header.covered().empty()) ||
      std::ranges::count(plan.output_map->owners, slot) > 0)
    return;
  record_probe("engine.finish_drain");
  wire::RoundSummary& report = table_->get_report();
  // A driver keeps its slot until the attempt ends.
  if (slot == 0) return report.set_requests_suspension(true);
  report.add_drained_slots(slot);
  // The others would confirm the pending checkpoint without this member's part.
  const std::uint64_t checkpoint_step = table_->get_state().pending_checkpoint_step();
  const bool keeps_log = environment_.clock->get_time() < counters_.retired_until;
  if (checkpoint_step != 0 && !keeps_log && !job_->copy_sender->has_copies(checkpoint_step))
    report.set_requests_checkpoint(true);
}

// The first packet on an unused link can take seconds.
void AttemptMember::request_future_links() {
  for (const wire::MemberId* peer :
       list_peers_after_removal(table_->get_state(), table_->get_draining_slots(),
                                table_->get_slot(), node_.node_count, node_.tuning)) {
    if (!links_.is_link_open(*peer)) links_.request_link(*peer);
  }
}

// A task can also wait for the hung disk of the only node, which no watchdog ends.
bool AttemptMember::is_progressing() const {
  constexpr int kTimeoutsPerTask = 6;
  const Duration max_idle_time = has_task() ? kTimeoutsPerTask * node_.tuning.handover_timeout
                                            : node_.tuning.interruption_delay;
  return phase_ != Phase::kFailed &&
         environment_.clock->get_time() - activity_time_ < max_idle_time;
}

bool AttemptMember::needs_draining_nodes(const wire::QueryActivity& query) {
  // The disconnect would otherwise do this, when the leaver can no longer answer.
  for (const NodeId node_id : query.leaving_node_ids()) {
    if (!links_.is_awaited(node_id)) links_.probe_busy_link(node_id);
  }
  const auto is_awaited = [this](NodeId node_id) { return links_.is_awaited(node_id); };
  bool is_copying = false;
  if (std::uint64_t step = query.replacing_checkpoint_step(); step != 0) {
    // A later checkpoint can have replaced that one, and cancelled its copies.
    for (const EntryPointer& entry : log_.list_protected_entries()) {
      if (entry->header.is_checkpoint()) step = std::max(step, entry->header.step());
    }
    is_copying = is_before_step_end(step - 1) || job_->copy_sender->is_copying(step);
  }
  return phase_ != Phase::kFailed &&
         (replay_ || is_copying || is_before_step_end(query.leaving_step()) ||
          std::ranges::any_of(query.leaving_node_ids(), is_awaited));
}

}  // namespace neroli
