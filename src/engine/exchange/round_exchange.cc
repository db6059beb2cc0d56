#include "engine/exchange/round_exchange.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/message_codec.h"
#include "engine/protocol/routed_run.h"
#include "engine/protocol/run_checksum.h"
#include "search/runs/record_run.h"

namespace neroli {

RoundExchange::RoundExchange(AttemptLinks& links, const NodeResources& node,
                             const wire::SearchState& state, ExchangeGrid grid, Slot slot)
    : links_(links),
      node_(node),
      round_(state.round()),
      grid_(std::move(grid)),
      slot_(slot),
      direct_(links, node, state, slot, std::bind_front(&RoundExchange::relay_routed_runs, this)),
      marked_slots_(grid_.get_width()),
      sealed_slots_(grid_.get_width()) {
  if (grid_.get_stage_count() > 1) record_probe("engine.multistage_round");
  for (std::size_t stage = 0; stage < grid_.get_stage_count(); ++stage) {
    for (const Slot peer_slot : grid_.list_group(slot_, stage)) {
      if (peer_slot != slot_) add_peer(state, peer_slot, stage).is_receiver = true;
    }
    std::vector<Slot>& senders = senders_.emplace_back(grid_.list_senders(slot_, stage));
    std::erase(senders, slot_);
    std::ranges::rotate(senders, std::ranges::upper_bound(senders, slot_));
    for (const Slot peer_slot : senders) add_peer(state, peer_slot, stage);
    missing_marker_counts_.push_back(senders.size());
    watch_senders(stage);
  }
  choose_measured_peers();
}

// An awaited peer is pinged while it is silent, which on all links would be half of a long round's
// messages. A failed member is still awaited from the round's start, by its predecessors.
void RoundExchange::watch_senders(std::size_t stage) {
  constexpr std::size_t kWatchedSenderCount = 3;
  std::size_t watched_count = 0;
  for (const Slot slot : senders_[stage]) {
    const Peer& peer = peers_.at(slot);
    if (peer.summary) continue;
    links_.set_awaited(peer.node_id, true);
    if (++watched_count == kWatchedSenderCount) return;
  }
}

// They are spread out, because adjacent slots often have a high load together. A peer that only
// sends acknowledges nothing.
void RoundExchange::choose_measured_peers() {
  std::vector<Slot> receivers;
  for (const auto& [slot, peer] : peers_) {
    if (peer.is_receiver) receivers.push_back(slot);
  }
  std::ranges::rotate(receivers, std::ranges::upper_bound(receivers, slot_));
  const std::size_t count = std::min(node_.tuning.measured_link_count, receivers.size());
  for (std::size_t index = 0; index < count; ++index)
    peers_.at(receivers[index * receivers.size() / count]).is_measured = true;
}

// Only a frame with a prompt acknowledgement is hedged soon. The stall of an early member's frame
// mostly ends before the round does.
AcknowledgementMode RoundExchange::choose_acknowledgement_mode(std::size_t stage) const {
  constexpr std::size_t kSendersPerLateSender = 6;
  return kSendersPerLateSender * missing_marker_counts_[stage] > senders_[stage].size()
             ? links_.get_early_frame_mode()
             : AcknowledgementMode::kPrompt;
}

RoundExchange::Peer& RoundExchange::add_peer(const wire::SearchState& state, Slot peer_slot,
                                             std::size_t stage) {
  const wire::MemberId& member = state.members(static_cast<int>(peer_slot));
  slots_by_node_[member.node_id()] = peer_slot;
  links_.add_peer(member);
  Peer& peer = peers_[peer_slot];
  peer.node_id = member.node_id();
  peer.stage = stage;
  return peer;
}

void RoundExchange::enable_watermarks() {
  // A prefix has many sources, so an earlier watermark would seal few prefixes.
  constexpr std::size_t kReportsPerMissingReport = 8;
  watermark_frame_budget_ = links_.get_round_duration() / node_.tuning.round_time_per_watermark;
  std::size_t marker_count = 0;
  for (const std::size_t count : missing_marker_counts_) {
    watermarks_.emplace_back().max_missing_count =
        (marker_count + kReportsPerMissingReport - 1) / kReportsPerMissingReport;
    marker_count += count;
  }
}

void RoundExchange::seal_slot(Slot slot, std::size_t stage) {
  if (slot >= sealed_slots_.size())
    throw CorruptDataError(fmt::format("round={}: a watermark has slot={}", round_, slot));
  marked_slots_[slot] = true;
  update_seal(slot);
  for (; stage < watermarks_.size(); ++stage) watermarks_[stage].summary.add_sealed_slots(slot);
}

void RoundExchange::update_seal(Slot slot) {
  if (slot < marked_slots_.size() && marked_slots_[slot] && !direct_.is_awaited(slot))
    sealed_slots_[slot] = true;
}

void RoundExchange::send_watermarks() {
  std::size_t missing_count = summary_ ? 0 : 1;
  for (std::size_t stage = 1; stage < watermarks_.size(); ++stage) {
    missing_count += missing_marker_counts_[stage - 1];
    Watermark& watermark = watermarks_[stage];
    if (missing_count == 0 || missing_count > watermark.max_missing_count) continue;
    const std::size_t frame_count = grid_.get_radices()[stage] - 1;
    if (frame_count > watermark_frame_budget_) return;
    watermark_frame_budget_ -= frame_count;
    record_probe("engine.send_watermark");
    send_summary(stage, FrameKind::kRoutedRuns, watermark.summary);
    watermark.summary.Clear();
    watermark.max_missing_count = missing_count / 2;
  }
}

void RoundExchange::send_routed_runs(Slot destination, std::string_view routed_runs) {
  const bool is_peer = grid_.get_next_hop(slot_, destination) == destination;
  const auto append_routed_runs = [&](std::string_view bytes) {
    is_peer ? relay_routed_runs(destination, bytes) : direct_.send_routed_runs(destination, bytes);
  };
  // Each record fits in a message, but several may not.
  static_assert(kMaxSearchRecordBytes + (2 << 20) < kMaxMessageSize);
  if (routed_runs.size() <= kMaxSearchRecordBytes) return append_routed_runs(routed_runs);
  visit_routed_runs(routed_runs, [&](const RoutedRunTrailer& trailer, std::string_view run) {
    append_routed_runs({run.data(), run.size() + sizeof(trailer)});
  });
}

void RoundExchange::relay_routed_runs(Slot destination, std::string_view routed_runs) {
  Peer& peer = peers_.at(grid_.get_next_hop(slot_, destination));
  append_to_frame(routed_runs, peer.unsent_routed_runs);
  peer.sent_routed_run_bytes += routed_runs.size();
  if (peer.unsent_routed_runs.size() >= node_.memory.frame_size)
    send_frame(peer, FrameKind::kRoutedRuns, 0, links_.get_early_frame_mode());
}

void RoundExchange::send_frame(Peer& peer, FrameKind kind, std::size_t summary_size,
                               AcknowledgementMode mode) {
  const FrameTrailer trailer{
      .round = round_,
      .routed_run_bytes = peer.sent_routed_run_bytes,
      .kind = kind,
      .acknowledgement_mode = peer.is_measured ? AcknowledgementMode::kPrompt : mode,
      .summary_size = static_cast<std::uint32_t>(summary_size)};
  links_.send_frame(peer.node_id, {trailer, std::exchange(peer.unsent_routed_runs, {})});
}

// They take the route of a relayed run.
std::map<Slot, wire::RoundSummary> RoundExchange::take_addressed_fields(
    std::size_t stage, wire::RoundSummary& summary) const {
  const auto find_holder = [&](Slot destination) {
    if (destination == slot_) return slot_;
    const Slot hop = grid_.get_next_hop(slot_, destination);
    return peers_.at(hop).stage == stage ? hop : slot_;
  };
  std::map<Slot, wire::RoundSummary> summaries;
  summaries[find_holder(0)] = take_driver_fields(summary);
  for (const std::uint64_t delivery : std::exchange(*summary.mutable_deliveries(), {})) {
    const Slot destination = get_delivery_destination(delivery);
    if (destination >= grid_.get_width()) {
      throw CorruptDataError(
          fmt::format("round={}: a delivery has destination={}", round_, destination));
    }
    summaries[find_holder(destination)].add_deliveries(delivery);
  }
  return summaries;
}

void RoundExchange::send_summary(std::size_t stage, FrameKind kind, wire::RoundSummary& summary) {
  std::map<Slot, wire::RoundSummary> additions = take_addressed_fields(stage, summary);
  const std::string common_bytes = summary.SerializeAsString();
  summary.MergeFrom(additions[slot_]);
  const AcknowledgementMode mode = kind == FrameKind::kEndMarker
                                       ? choose_acknowledgement_mode(stage)
                                       : links_.get_early_frame_mode();
  for (auto& [slot, peer] : peers_) {
    if (peer.stage != stage || !peer.is_receiver) continue;
    std::string bytes = common_bytes;
    // Concatenated messages parse as their merge.
    additions[slot].AppendToString(&bytes);
    append_to_frame(bytes, peer.unsent_routed_runs);
    send_frame(peer, kind, bytes.size(), mode);
  }
}

void RoundExchange::send_report(wire::RoundSummary report) {
  if (!watermarks_.empty()) {
    report.add_sealed_slots(slot_);
    seal_slot(slot_, 0);
  }
  if (!peers_.empty()) {
    direct_.send_totals(choose_acknowledgement_mode(0));
    std::vector<Duration> delays;
    delays.reserve(peers_.size());
    for (const auto& [slot, peer] : peers_) {
      if (peer.is_measured) delays.push_back(links_.get_mean_delay(peer.node_id));
    }
    std::ranges::sort(delays);
    // An acknowledgement can take one interval on any link, which the ticks do not resolve.
    const Duration delay =
        std::max(delays[(delays.size() - 1) / 2], node_.tuning.acknowledgement_interval);
    report.add_link_milliseconds(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
  }
  summary_ = std::move(report);
}

void RoundExchange::receive_direct_frame(NodeId sender, const Frame& frame) {
  const Slot sender_slot = direct_.receive_frame(sender, frame);
  visit_routed_runs(frame.payload, [&](const RoutedRunTrailer& trailer, std::string_view /*run*/) {
    if (trailer.destination != slot_) {
      throw CorruptDataError(fmt::format("round={}: a direct frame of node {} has destination={}",
                                         round_, sender, trailer.destination));
    }
  });
  update_seal(sender_slot);
}

void RoundExchange::receive_frame(NodeId sender, const Frame& frame) {
  if (frame.trailer.round == round_ && frame.trailer.kind == FrameKind::kDirectRuns)
    return receive_direct_frame(sender, frame);
  const auto sender_slot = slots_by_node_.find(sender);
  if (frame.trailer.round != round_ || sender_slot == slots_by_node_.end() ||
      peers_.at(sender_slot->second).summary) {
    throw CorruptDataError(fmt::format("round={}: unexpected frame from node {}", round_, sender));
  }
  Peer& peer = peers_.at(sender_slot->second);
  uncredited_bytes_[sender_slot->second] += count_credit_bytes(frame);

  std::string_view payload = frame.payload;
  const std::string_view summary = take_suffix(payload, frame.trailer.summary_size);
  count_routed_run_bytes(sender, frame, peer.received_routed_run_bytes);
  visit_routed_runs(payload, [&](const RoutedRunTrailer& trailer, std::string_view run) {
    const Slot destination = trailer.destination;
    const bool is_routable = destination == slot_ ||
                             (destination < grid_.get_width() &&
                              peers_.at(grid_.get_next_hop(slot_, destination)).stage > peer.stage);
    if (!is_routable) {
      throw CorruptDataError(fmt::format("round={}: node {} sent destination={}, role={}", round_,
                                         sender, destination, trailer.role));
    }
    if (destination != slot_) {
      relay_routed_runs(destination, {run.data(), run.size() + sizeof(trailer)});
    } else if (trailer.tag == kDirectTotalTag) {
      direct_.receive_total(run);
    }
  });
  auto parsed_summary = parse_engine_message<wire::RoundSummary>(summary);
  for (const Slot slot : parsed_summary.sealed_slots()) seal_slot(slot, peer.stage + 1);
  if (frame.trailer.kind == FrameKind::kEndMarker) {
    peer.summary = std::move(parsed_summary);
    --missing_marker_counts_[peer.stage];
    links_.set_awaited(sender, false);
    watch_senders(peer.stage);
  }
}

void RoundExchange::grant_credits() {
  direct_.grant_credits();
  // A stage waits only for later stages, so the waits cannot form a cycle.
  std::size_t first_open_stage = 0;
  if (links_.get_queued_bytes() > node_.memory.queue_bytes) {
    for (const auto& [slot, peer] : peers_) {
      if (links_.get_queued_bytes(peer.node_id) == 0) continue;
      first_open_stage = std::max(first_open_stage, peer.stage);
    }
  }
  std::erase_if(uncredited_bytes_, [&](const auto& entry) {
    const Peer& peer = peers_.at(entry.first);
    if (peer.stage < first_open_stage) return false;
    links_.grant_credit(peer.node_id, entry.second);
    return true;
  });
}

std::optional<wire::RoundSummary> RoundExchange::advance_stages() {
  send_watermarks();
  if (!summary_) return std::nullopt;
  for (; stage_ < grid_.get_stage_count(); ++stage_) {
    if (!std::exchange(has_sent_stage_markers_, true))
      send_summary(stage_, FrameKind::kEndMarker, *summary_);
    if (missing_marker_counts_[stage_] > 0) return std::nullopt;
    wire::RoundSummary merged;
    for (const Slot slot : grid_.list_senders(slot_, stage_)) {
      if (const auto& summary = slot == slot_ ? summary_ : peers_.at(slot).summary) {
        merge_summary(merged, *summary);
      }
    }
    summary_ = std::move(merged);
    has_sent_stage_markers_ = false;
  }
  // The next round numbers its stages anew, so no frame of this one may still wait for credit.
  if (links_.has_queued_frames() || direct_.has_awaited_senders()) return std::nullopt;
  return summary_;
}

}  // namespace neroli
