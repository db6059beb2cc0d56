#include "engine/exchange/direct_exchange.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/message_codec.h"

namespace neroli {
namespace {

// The content of a routed run with kDirectTotalTag.
struct DirectTotal {
  std::uint64_t sender_slot = 0;
  std::uint64_t byte_count = 0;
};

}  // namespace

DirectExchange::DirectExchange(AttemptLinks& links, const NodeResources& node,
                               const wire::SearchState& state, Slot slot,
                               RelayFunction relay_routed_runs)
    : links_(links),
      node_(node),
      state_(state),
      slot_(slot),
      relay_routed_runs_(std::move(relay_routed_runs)),
      min_frame_size_(std::min(node.tuning.min_direct_frame_size, node.memory.frame_size)) {}

void DirectExchange::send_routed_runs(Slot destination, std::string_view routed_runs) {
  Receiver& receiver = receivers_[destination];
  append_to_frame(routed_runs, receiver.unsent_routed_runs);
  if (receiver.unsent_routed_runs.size() >= node_.memory.frame_size ||
      !links_.is_link_open(get_member(destination)))
    flush_routed_runs(destination, receiver, links_.get_early_frame_mode());
}

void DirectExchange::flush_routed_runs(Slot destination, Receiver& receiver,
                                       AcknowledgementMode mode) {
  const wire::MemberId& member = get_member(destination);
  std::string routed_runs = std::exchange(receiver.unsent_routed_runs, {});
  const bool is_open = links_.is_link_open(member);
  if (is_open && routed_runs.size() >= min_frame_size_) {
    record_probe("engine.direct_frame");
    receiver.sent_bytes += routed_runs.size();
    links_.send_frame(member.node_id(), {{.round = state_.round(),
                                          .routed_run_bytes = receiver.sent_bytes,
                                          .kind = FrameKind::kDirectRuns,
                                          .acknowledgement_mode = mode},
                                         std::move(routed_runs)});
    return;
  }
  relay_routed_runs_(destination, routed_runs);
  receiver.relayed_bytes += routed_runs.size();
  if (!is_open && receiver.relayed_bytes >= min_frame_size_) links_.request_link(member);
}

void DirectExchange::send_totals(AcknowledgementMode mode) {
  for (auto& [destination, receiver] : receivers_) {
    if (!receiver.unsent_routed_runs.empty()) flush_routed_runs(destination, receiver, mode);
    if (receiver.sent_bytes == 0) continue;
    std::string routed_run;
    append_trailer(routed_run, DirectTotal{slot_, receiver.sent_bytes});
    append_trailer(routed_run,
                   RoutedRunTrailer{.size = sizeof(DirectTotal),
                                    .destination = static_cast<std::uint16_t>(destination),
                                    .tag = kDirectTotalTag});
    relay_routed_runs_(destination, routed_run);
  }
}

Slot DirectExchange::receive_frame(NodeId sender_id, const Frame& frame) {
  const auto member = std::ranges::find(state_.members(), sender_id, &wire::MemberId::node_id);
  if (member == state_.members().end())
    throw CorruptDataError(fmt::format("node {} is not a member", sender_id));
  const auto slot = static_cast<Slot>(member - state_.members().begin());
  Sender& sender = senders_[slot];
  uncredited_bytes_[sender_id] += count_credit_bytes(frame);
  count_routed_run_bytes(sender_id, frame, sender.received_bytes);
  update_sender(slot, sender);
  return slot;
}

void DirectExchange::receive_total(std::string_view content) {
  const auto total = take_trailer<DirectTotal>(content);
  if (std::cmp_greater_equal(total.sender_slot, state_.members_size()))
    throw CorruptDataError(fmt::format("a direct total has sender_slot={}", total.sender_slot));
  const auto slot = static_cast<Slot>(total.sender_slot);
  Sender& sender = senders_[slot];
  sender.total_bytes = total.byte_count;
  update_sender(slot, sender);
}

void DirectExchange::update_sender(Slot slot, Sender& sender) {
  if (sender.total_bytes > 0 && sender.received_bytes > sender.total_bytes) {
    throw CorruptDataError(fmt::format("slot={} has sent {} direct bytes, but a total of {}", slot,
                                       sender.received_bytes, sender.total_bytes));
  }
  const bool is_awaited = sender.received_bytes < sender.total_bytes;
  if (std::exchange(sender.is_awaited, is_awaited) == is_awaited) return;
  if (is_awaited) record_probe("engine.await_direct_frame");
  is_awaited ? ++awaited_count_ : --awaited_count_;
  links_.set_awaited(get_member(slot).node_id(), is_awaited);
}

bool DirectExchange::is_awaited(Slot sender) const {
  const auto entry = senders_.find(sender);
  return entry != senders_.end() && entry->second.is_awaited;
}

// A direct frame is never relayed, so its credit cannot fill a send queue.
void DirectExchange::grant_credits() {
  for (const auto& [sender_id, byte_count] : std::exchange(uncredited_bytes_, {}))
    links_.grant_credit(sender_id, byte_count);
}

}  // namespace neroli
