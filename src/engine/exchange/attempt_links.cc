#include "engine/exchange/attempt_links.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/probe.h"
#include "runtime/gather/gather_routes.h"

namespace neroli {
namespace {

constexpr int kChecksPerDeliveryTimeout = 5;
// A network can forget the route of an idle link, and then take seconds for its next packet.
constexpr Duration kOpenLinkDuration = std::chrono::seconds(10);
constexpr Duration kLinkRequestInterval = std::chrono::seconds(5);
// Any node has the memory for a frame of this size from a peer that has not heard from it.
constexpr std::uint64_t kMaxFirstFrameBytes = std::uint64_t{1} << 20;

std::uint8_t get_task_size_class(const MemoryPlan& memory) {
  return static_cast<std::uint8_t>(std::bit_width(memory.task_bytes));
}

Frame create_empty_frame(FrameKind kind) { return {{.kind = kind}, {}}; }

}  // namespace

AttemptLinks::AttemptLinks(Environment& environment, const NodeResources& node,
                           std::uint64_t attempt_id, std::shared_ptr<JobCounters> counters,
                           FailureHandler handle_failure)
    : environment_(environment),
      node_(node),
      attempt_id_(attempt_id),
      counters_(std::move(counters)),
      handle_failure_(std::move(handle_failure)),
      watch_(*environment.peer_health, node.tuning.silence_timeout,
             [this](NodeId peer, PeerFailure cause) {
               handle_failure_(create_link_failure(node_.node_id, peer, cause));
             }) {
  watch_.set_extra_timeout(counters_->get_extra_timeout());
}

void AttemptLinks::add_peer(const wire::MemberId& peer) {
  set_boot_id(peer.node_id(), peer.boot_id());
}

// A node that has handed its work over can restart, and join the same attempt again.
AttemptLinks::Link& AttemptLinks::set_boot_id(NodeId peer, BootId boot_id) {
  Link& link = get_link(peer);
  if (link.boot_id != 0 && link.boot_id != boot_id && link.is_idle()) link = Link(node_);
  if (link.boot_id == 0) link.boot_id = boot_id;
  return link;
}

bool AttemptLinks::is_link_open(const wire::MemberId& peer) const {
  const auto entry = links_.find(peer.node_id());
  return entry != links_.end() && entry->second.boot_id == peer.boot_id() &&
         environment_.clock->get_time() < entry->second.open_until;
}

bool AttemptLinks::can_open_link(NodeId peer) const {
  const TimePoint now = environment_.clock->get_time();
  const auto is_other_used_link = [&](const auto& entry) {
    return entry.first != peer && now < entry.second.used_until;
  };
  return std::cmp_less(std::ranges::count_if(links_, is_other_used_link), node_.memory.link_count);
}

void AttemptLinks::request_link(const wire::MemberId& peer) {
  const TimePoint now = environment_.clock->get_time();
  const auto entry = links_.find(peer.node_id());
  if ((entry != links_.end() && now < entry->second.next_request_time) ||
      !can_open_link(peer.node_id()))
    return;
  Link& link = set_boot_id(peer.node_id(), peer.boot_id());
  link.next_request_time = now + kLinkRequestInterval;
  link.used_until = std::max(link.used_until, link.next_request_time);
  send_unnumbered_frame(peer.node_id(), link, FrameKind::kLinkRequest);
}

void AttemptLinks::send_frame(NodeId peer, Frame frame) {
  Link& link = links_.at(peer);
  if (!has_routed_runs(frame.trailer.kind)) {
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

bool AttemptLinks::must_fit_credit(const Link& link, const Frame& frame) const {
  if (link.task_size_class > 0) return link.task_size_class < get_task_size_class(node_.memory);
  return count_unpacked_bytes(frame) > kMaxFirstFrameBytes;
}

void AttemptLinks::transmit_queued_frames(NodeId peer, Link& link) {
  while (!link.queue.empty() && link.sent_bytes < link.send_limit) {
    std::optional<Frame> frame;
    if (Frame& next = link.queue.front(); must_fit_credit(link, next))
      frame = split_frame(next, link.send_limit - link.sent_bytes);
    if (!frame) {
      frame = std::move(link.queue.front());
      link.queue.pop_front();
      --queued_frame_count_;
    }
    frame->trailer.is_credited_unpacked = must_fit_credit(link, *frame) ? 1 : 0;
    link.sent_bytes += count_credit_bytes(*frame);
    link.queued_bytes -= frame->payload.size();
    queued_bytes_ -= frame->payload.size();
    transmit_frame(peer, link, std::move(*frame));
  }
  watch_.set_awaited(peer, link.is_awaited());
}

std::string AttemptLinks::encode_link_frame(Link& link, Frame frame) {
  link.advertised_limit = link.processed_bytes + node_.memory.link_window_bytes;
  link.acknowledged_count = link.direct_frame_count;
  frame.trailer.attempt_id = attempt_id_;
  frame.trailer.sender_boot_id = environment_.boot_id;
  frame.trailer.receiver_boot_id = link.boot_id;
  frame.trailer.acknowledged_count = link.acknowledged_count;
  frame.trailer.delivered_count = link.received_frame_count;
  frame.trailer.credit_limit = link.advertised_limit;
  frame.trailer.task_size_class = get_task_size_class(node_.memory);
  return encode_frame(std::move(frame));
}

void AttemptLinks::send_message(NodeId receiver, Channel channel, std::string message) {
  add_sum(counters_->pending, kByteCounter, message.size());
  add_sum(counters_->pending, kMessageCounter, 1);
  environment_.network->send_message(receiver, channel, std::move(message));
}

void AttemptLinks::send_unnumbered_frame(NodeId peer, Link& link, FrameKind kind) {
  send_message(peer, Channel::kSearchControl, encode_link_frame(link, create_empty_frame(kind)));
}

void AttemptLinks::transmit_frame(NodeId peer, Link& link, Frame frame) {
  end_long_tick();
  frame.trailer.sequence = link.sent_frame_count++;
  // A new or idle link can take seconds to deliver a frame, so that must be hedged soon.
  if (environment_.clock->get_time() >= link.open_until)
    frame.trailer.acknowledgement_mode = AcknowledgementMode::kPrompt;
  const bool is_deferred = frame.trailer.acknowledgement_mode == AcknowledgementMode::kDeferred;
  if (is_deferred) {
    record_probe("engine.defer_acknowledgement");
  } else {
    link.prompt_count = link.sent_frame_count;
  }
  std::string message = encode_link_frame(link, std::move(frame));
  // The ticks of a busy peer can be much slower than those of this member.
  link.hedge_buffer.add_frame(
      message, tick_time_, is_deferred ? 2 * node_.tuning.max_acknowledgement_delay : Duration());
  link.undelivered_bytes =
      std::min(link.undelivered_bytes, node_.memory.link_window_bytes) + message.size();
  watch_.set_awaited(peer, link.is_awaited());
  schedule_delivery_check();
  send_message(peer, Channel::kSearchData, std::move(message));
  hedge_frames(peer, link);
  schedule_acknowledgement_tick();
}

void AttemptLinks::hedge_frames(NodeId peer, Link& link) {
  std::vector<std::string> messages = link.hedge_buffer.take_overdue_frames(tick_time_);
  if (messages.empty()) return;
  // One relay serves a whole stall, so that the copies stay in order.
  const std::optional<NodeId> relay = choose_detour(
      {.node_id = node_.node_id,
       .can_relay =
           [this](NodeId node_id) { return !environment_.peer_health->is_suspected(node_id); },
       .rotation = node_.node_id + link.hedge_buffer.get_stall_count()},
      *environment_.roster, peer);
  if (!relay) return;
  for (std::string& message : messages) {
    add_sum(counters_->pending, kByteCounter, message.size());  // The relay sends it again.
    send_message(*relay, Channel::kSearchData,
                 encode_relayed_frame(std::move(message), {node_.node_id, peer}));
  }
}

void AttemptLinks::schedule_acknowledgement_tick(Duration interval) {
  if (acknowledgement_timer_) return;
  tick_start_time_ = environment_.clock->get_time();
  tick_interval_ = std::max(interval, node_.tuning.acknowledgement_interval);
  acknowledgement_timer_ = environment_.clock->start_timer(tick_interval_, [this] {
    acknowledgement_timer_ = nullptr;
    tick_time_ += tick_interval_;
    Duration next_time = Duration::max();
    for (auto& [peer, link] : links_) {
      if (link.owes_acknowledgement() && tick_time_ >= link.acknowledgement_time)
        send_unnumbered_frame(peer, link, FrameKind::kAcknowledgement);
      if (link.owes_acknowledgement()) next_time = std::min(next_time, link.acknowledgement_time);
      hedge_frames(peer, link);
      next_time = std::min(next_time,
                           link.hedge_buffer.get_next_check_time(tick_time_).value_or(next_time));
    }
    if (next_time < Duration::max()) schedule_acknowledgement_tick(next_time - tick_time_);
  });
}

void AttemptLinks::end_long_tick() {
  if (!acknowledgement_timer_ || tick_interval_ == node_.tuning.acknowledgement_interval) return;
  tick_time_ += std::min(environment_.clock->get_time() - tick_start_time_, tick_interval_);
  acknowledgement_timer_ = nullptr;
  schedule_acknowledgement_tick();
}

void AttemptLinks::set_deferred_acknowledgements(bool are_permitted) {
  early_frame_mode_ = are_permitted && round_duration_ >= node_.tuning.min_deferring_round_duration
                          ? AcknowledgementMode::kDeferred
                          : AcknowledgementMode::kPrompt;
  if (are_permitted) return;
  end_long_tick();
  for (auto& [peer, link] : links_) link.acknowledgement_time = tick_time_;
}

AttemptLinks::Receipt AttemptLinks::receive_frame(NodeId peer, const Frame& frame) {
  end_long_tick();
  const FrameTrailer& trailer = frame.trailer;
  Link& link = set_boot_id(peer, trailer.sender_boot_id);
  const bool has_sequence = has_sequence_number(trailer.kind);
  const bool is_direct = has_sequence && !frame.is_relayed;
  if ((is_direct && trailer.sequence != link.direct_frame_count) ||
      trailer.sender_boot_id != link.boot_id) {
    record_probe("engine.sequence_gap");
    return {.failure = suspect_peer(peer, fmt::format("frame has sequence={}, expected {}",
                                                      trailer.sequence, link.direct_frame_count))};
  }
  // A refused request still counts as an acknowledgement, which its sender does not repeat.
  const bool is_request = trailer.kind == FrameKind::kLinkRequest;
  const bool is_refused = is_request && !can_open_link(peer);
  if (is_request && !is_refused) send_unnumbered_frame(peer, link, FrameKind::kAcknowledgement);
  if (!is_refused) link.used_until = environment_.clock->get_time() + kOpenLinkDuration;
  if (!is_refused && !frame.is_relayed &&
      (trailer.kind == FrameKind::kAcknowledgement ||
       trailer.acknowledged_count > link.confirmed_count))
    link.open_until = link.used_until;
  link.confirmed_count = std::max(link.confirmed_count, trailer.acknowledged_count);
  if (is_direct) {
    const bool is_deferred = trailer.acknowledgement_mode == AcknowledgementMode::kDeferred;
    if (!is_deferred || !link.owes_acknowledgement()) {
      link.acknowledgement_time =
          tick_time_ + (is_deferred ? node_.tuning.max_acknowledgement_delay : Duration());
    }
    ++link.direct_frame_count;
    schedule_acknowledgement_tick();
  }
  const bool is_new = has_sequence && trailer.sequence == link.received_frame_count;
  if (is_new) ++link.received_frame_count;
  if (is_new && frame.is_relayed) record_probe("engine.hedged_frame_arrives_first");
  link.hedge_buffer.acknowledge_frames(trailer.acknowledged_count, tick_time_);
  if (trailer.delivered_count > link.delivered_count) {
    link.delivered_count = trailer.delivered_count;
    delivery_check_count_ = 0;
    if (!link.has_undelivered_frames()) link.undelivered_bytes = 0;
  }
  link.send_limit = std::max(link.send_limit, trailer.credit_limit);
  link.task_size_class = trailer.task_size_class;
  transmit_queued_frames(peer, link);
  return {.is_new = is_new};
}

void AttemptLinks::grant_credit(NodeId peer, std::uint64_t byte_count) {
  // Credit travels with other frames; it gets its own only when the peer has under half a window.
  Link& link = links_.at(peer);
  link.processed_bytes += byte_count;
  if (link.processed_bytes + node_.memory.link_window_bytes / 2 >= link.advertised_limit) {
    transmit_frame(peer, link,
                   {{.kind = FrameKind::kCredit, .acknowledgement_mode = early_frame_mode_}, {}});
  }
}

Duration AttemptLinks::get_mean_delay(NodeId peer) const {
  return links_.at(peer).hedge_buffer.get_mean_delay();
}

std::uint64_t AttemptLinks::get_queued_bytes(NodeId peer) const {
  return links_.at(peer).queued_bytes;
}

bool AttemptLinks::has_undelivered_frames() const {
  return std::ranges::any_of(
      links_, [](const auto& entry) { return entry.second.has_undelivered_frames(); });
}

bool AttemptLinks::owes_acknowledgement() const {
  return std::ranges::any_of(links_,
                             [](const auto& entry) { return entry.second.owes_acknowledgement(); });
}

void AttemptLinks::set_awaited(NodeId peer, bool owes_frame) {
  Link& link = get_link(peer);
  link.owes_frame = owes_frame;
  watch_.set_awaited(peer, link.is_awaited());
}

void AttemptLinks::set_round_duration(Duration duration) {
  round_duration_ = duration;
  watch_.set_extra_timeout(counters_->get_extra_timeout());
}

// The receiver of a probe notices if an earlier frame is lost, or if it has restarted.
void AttemptLinks::send_probe(NodeId peer, Link& link) {
  transmit_frame(peer, link, create_empty_frame(FrameKind::kCredit));
  link.probed_count = link.sent_frame_count;
}

void AttemptLinks::schedule_delivery_check() {
  if (delivery_timer_) return;
  delivery_timer_ = environment_.clock->start_timer(
      node_.tuning.delivery_timeout / kChecksPerDeliveryTimeout, [this] {
        delivery_timer_ = nullptr;
        check_deliveries();
      });
}

void AttemptLinks::check_deliveries() {
  std::optional<NodeId> stalled_peer;
  std::map<NodeId, int>& report_counts = counters_->stall_report_counts;
  std::uint64_t undelivered_bytes = 0;
  for (auto& [peer, link] : links_) {
    if (!link.has_undelivered_frames()) continue;
    // If this node is the cause, it shows sooner if each attempt suspects another peer.
    if (!stalled_peer || report_counts[peer] <= report_counts[*stalled_peer]) stalled_peer = peer;
    undelivered_bytes += link.undelivered_bytes;
    if (delivery_check_count_ > 0) send_probe(peer, link);
  }
  if (!stalled_peer) return;
  schedule_delivery_check();
  const Duration timeout = node_.tuning.delivery_timeout;
  if (timeout * delivery_check_count_++ / kChecksPerDeliveryTimeout >=
      timeout + environment_.peer_health->get_extra_timeout() +
          std::chrono::floor<std::chrono::seconds>(node_.tuning.max_time_per_byte *
                                                   undelivered_bytes)) {
    record_probe("engine.stalled_link");
    ++report_counts[*stalled_peer];
    handle_failure_(suspect_peer(*stalled_peer, "frames have stopped arriving"));
  }
}

void AttemptLinks::handle_disconnect(NodeId peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  entry->second.open_until = TimePoint::min();
  probe_busy_link(peer);
}

void AttemptLinks::probe_busy_link(NodeId peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  if (!link.is_idle() && link.delivered_count >= link.probed_count) send_probe(peer, link);
}

void AttemptLinks::close_links(const wire::Failure& failure) {
  if (is_link_failure(failure)) environment_.peer_health->suspect_peer(failure.suspect_id());
  delivery_timer_ = nullptr;
  acknowledgement_timer_ = nullptr;
  for (const auto& [peer, link] : std::exchange(links_, {})) {
    watch_.set_awaited(peer, false);
    send_failure_frame(*environment_.network, peer, attempt_id_, failure);
  }
}

wire::Failure AttemptLinks::suspect_peer(NodeId peer, const std::string& detail) const {
  return create_failure(wire::FAILURE_CAUSE_LINK, node_.node_id, peer, detail);
}

}  // namespace neroli
