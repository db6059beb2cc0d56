#include "engine/attempt_links.h"

#include <fmt/core.h>

#include <utility>

#include "base/probe.h"
#include "engine/message_codec.h"

namespace neroli {
namespace {

bool needs_credit(FrameKind kind) {
  return kind == FrameKind::kParcels || kind == FrameKind::kEndMarker;
}

Frame create_empty_frame(FrameKind kind) { return {{.kind = kind}, {}}; }

std::string encode_frame(Frame frame) {
  append_trailer(frame.payload, frame.trailer);
  append_trailer(frame.payload, SearchMessageType::kAttemptFrame);
  return std::move(frame.payload);
}

}  // namespace

void send_failure_frame(Network& network, NodeId receiver, std::uint64_t attempt_id,
                        const wire::Failure& failure) {
  const FrameTrailer trailer{.attempt_id = attempt_id, .kind = FrameKind::kFailure};
  network.send_message(receiver, Channel::kSearchControl,
                       encode_frame({trailer, failure.SerializeAsString()}));
}

AttemptLinks::AttemptLinks(Environment& environment, const NodeResources& node,
                           std::uint64_t attempt_id, std::shared_ptr<JobCounters> counters)
    : environment_(environment),
      node_(node),
      attempt_id_(attempt_id),
      counters_(std::move(counters)) {}

void AttemptLinks::add_peer(const wire::MemberId& peer) {
  links_[peer.node_id()].boot_id = peer.boot_id();
}

void AttemptLinks::send_frame(NodeId peer, Frame frame) {
  Link& link = links_.at(peer);
  if (!needs_credit(frame.trailer.kind)) {
    transmit_frame(peer, link, std::move(frame));
    return;
  }
  link.queued_bytes += frame.payload.size();
  queued_bytes_ += frame.payload.size();
  ++queued_frame_count_;
  link.queue.push_back(std::move(frame));
  transmit_queued_frames(peer, link);
  if (!link.queue.empty()) record_probe("engine.wait_for_credit");
}

void AttemptLinks::transmit_queued_frames(NodeId peer, Link& link) {
  for (; !link.queue.empty() && link.sent_bytes < link.send_limit; link.queue.pop_front()) {
    const std::size_t size = link.queue.front().payload.size();
    link.sent_bytes += size;
    link.queued_bytes -= size;
    queued_bytes_ -= size;
    --queued_frame_count_;
    transmit_frame(peer, link, std::move(link.queue.front()));
  }
}

void AttemptLinks::transmit_frame(NodeId peer, Link& link, Frame frame) {
  link.advertised_limit = link.processed_bytes + node_.memory.link_window_bytes;
  frame.trailer.attempt_id = attempt_id_;
  frame.trailer.sender_boot_id = environment_.boot_id;
  frame.trailer.receiver_boot_id = link.boot_id;
  frame.trailer.sequence = link.sent_frame_count++;
  frame.trailer.credit_limit = link.advertised_limit;
  std::string message = encode_frame(std::move(frame));
  add_sum(counters_->pending, kByteCounter, message.size());
  add_sum(counters_->pending, kMessageCounter, 1);
  environment_.network->send_message(peer, Channel::kSearchData, std::move(message));
}

std::optional<wire::Failure> AttemptLinks::receive_frame(NodeId peer, const Frame& frame) {
  Link& link = links_[peer];
  if (link.boot_id == 0) link.boot_id = frame.trailer.sender_boot_id;
  if (frame.trailer.sequence != link.received_frame_count ||
      frame.trailer.sender_boot_id != link.boot_id) {
    record_probe("engine.sequence_gap");
    return suspect_peer(peer, fmt::format("frame has sequence={}, expected {}",
                                          frame.trailer.sequence, link.received_frame_count));
  }
  ++link.received_frame_count;
  link.silent_tick_count = 0;
  link.is_ping_unanswered = false;
  link.send_limit = frame.trailer.credit_limit;
  transmit_queued_frames(peer, link);
  if (frame.trailer.kind == FrameKind::kPing) {
    transmit_frame(peer, link, create_empty_frame(FrameKind::kCredit));
  }
  return std::nullopt;
}

void AttemptLinks::grant_credit(NodeId peer, std::uint64_t byte_count) {
  // Credit travels with other frames; it gets its own only when the peer has under half a window.
  Link& link = links_.at(peer);
  link.processed_bytes += byte_count;
  if (link.processed_bytes + node_.memory.link_window_bytes / 2 >= link.advertised_limit) {
    transmit_frame(peer, link, create_empty_frame(FrameKind::kCredit));
  }
}

std::uint64_t AttemptLinks::get_queued_bytes(NodeId peer) const {
  return links_.at(peer).queued_bytes;
}

void AttemptLinks::send_ping(NodeId peer, Link& link) {
  link.is_ping_unanswered = true;
  transmit_frame(peer, link, create_empty_frame(FrameKind::kPing));
}

std::optional<wire::Failure> AttemptLinks::handle_tick() {
  for (auto& [peer, link] : links_) {
    link.silent_tick_count = link.is_awaited() ? link.silent_tick_count + 1 : 0;
    if (link.silent_tick_count > node_.tuning.max_silent_tick_count) {
      record_probe("engine.silent_peer");
      return suspect_peer(peer, "no answer to a ping");
    }
    if (link.silent_tick_count == 2) send_ping(peer, link);
  }
  return std::nullopt;
}

std::optional<wire::Failure> AttemptLinks::handle_disconnect(NodeId peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || !entry->second.is_awaited()) return std::nullopt;
  if (entry->second.is_ping_unanswered) return suspect_peer(peer, "the connection failed");
  send_ping(peer, entry->second);
  return std::nullopt;
}

void AttemptLinks::close_links(const wire::Failure& failure) {
  for (const auto& [peer, link] : std::exchange(links_, {})) {
    send_failure_frame(*environment_.network, peer, attempt_id_, failure);
  }
}

wire::Failure AttemptLinks::suspect_peer(NodeId peer, const std::string& detail) const {
  return create_failure(wire::FAILURE_CAUSE_LINK, node_.node_id, peer, detail);
}

}  // namespace neroli
