#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "engine/exchange/attempt_frame.h"
#include "engine/exchange/hedge_buffer.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/job_counters.h"
#include "runtime/environment.h"
#include "runtime/peer_health.h"

namespace neroli {

// One member's links to the other members of an attempt: sequence numbers, credit flow control,
// hedging of stalled links and failure detection. A frame that its link loses, duplicates or
// reorders is a failure; a hedged copy only saves time.
class AttemptLinks {
 public:
  using FailureHandler = std::function<void(const wire::Failure&)>;

  // Runs `handle_failure` if an awaited peer is down, or if frames stop arriving.
  AttemptLinks(Environment& environment, const NodeResources& node, std::uint64_t attempt_id,
               std::shared_ptr<JobCounters> counters, FailureHandler handle_failure);

  void add_peer(const wire::MemberId& peer);

  // Returns true if the link to `peer` has recently worked in both directions. Only such a link may
  // carry kDirectRuns, so that a link that is cut, or slow to connect, delays no round.
  [[nodiscard]] bool is_link_open(const wire::MemberId& peer) const;
  // Asks `peer` to open the link, unless this member has just done so or has too many open links.
  void request_link(const wire::MemberId& peer);

  // Frames with routed runs wait, in order, for credit; the others leave at once. A frame can hold
  // a whole task's output, so a peer with smaller tasks gets it in parts that fit its credit.
  void send_frame(NodeId peer, Frame frame);
  struct Receipt {
    bool is_new = false;  // The frame is the next one of its link, and has not arrived before.
    std::optional<wire::Failure> failure = std::nullopt;
  };
  // Checks the sequence number, and takes the credit and the acknowledgement.
  Receipt receive_frame(NodeId peer, const Frame& frame);
  // Lets `peer` send `byte_count` more payload bytes.
  void grant_credit(NodeId peer, std::uint64_t byte_count);

  // `are_permitted` requires that every member takes part in the next round. Without it, the
  // deferred acknowledgements leave within acknowledgement_interval.
  void set_deferred_acknowledgements(bool are_permitted);
  // Returns the mode for a frame that does not yet delay its round: kDeferred if that is permitted,
  // and the last round was long.
  [[nodiscard]] AcknowledgementMode get_early_frame_mode() const { return early_frame_mode_; }
  [[nodiscard]] Duration get_round_duration() const { return round_duration_; }

  // Returns the mean time until `peer` acknowledges a frame.
  [[nodiscard]] Duration get_mean_delay(NodeId peer) const;
  [[nodiscard]] std::uint64_t get_queued_bytes(NodeId peer) const;
  [[nodiscard]] std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool has_undelivered_frames() const;
  [[nodiscard]] bool is_awaited(NodeId peer) const {
    return links_.contains(peer) && links_.at(peer).is_awaited();
  }
  [[nodiscard]] bool owes_acknowledgement() const;
  [[nodiscard]] bool has_queued_frames() const { return queued_frame_count_ > 0; }

  // A peer is awaited while it owes a frame, credit or a prompt acknowledgement.
  void set_awaited(NodeId peer, bool owes_frame);

  // Also applies the current JobCounters::get_extra_timeout().
  void set_round_duration(Duration duration);

  void handle_disconnect(NodeId peer);
  // Unless the link is idle, makes `peer` awaited until it has acknowledged every frame.
  void probe_busy_link(NodeId peer);

  // Sends `failure` to every peer, and drops all queued frames.
  void close_links(const wire::Failure& failure);

 private:
  static constexpr std::uint64_t kInitialCredit = 1;

  struct Link {
    explicit Link(const NodeResources& node)
        : hedge_buffer(node.memory.hedge_bytes, node.tuning.min_hedge_timeout) {}

    BootId boot_id = 0;
    std::uint8_t task_size_class = 0;  // The peer's, or 0 until one of its frames has arrived.
    std::uint64_t sent_frame_count = 0;
    std::uint64_t received_frame_count = 0;
    std::uint64_t direct_frame_count = 0;  // Those received without a relay, duplicates included.
    std::uint64_t acknowledged_count = 0;  // The last direct_frame_count that was sent.
    Duration acknowledgement_time{};       // The tick_time_ at which an owed one is due.
    std::uint64_t confirmed_count = 0;     // The last acknowledged_count that was received.
    TimePoint used_until = TimePoint::min();  // It counts toward MemoryPlan::link_count.
    TimePoint open_until = TimePoint::min();
    TimePoint next_request_time = TimePoint::min();
    HedgeBuffer hedge_buffer;
    std::uint64_t sent_bytes = 0;
    std::uint64_t send_limit = kInitialCredit;  // A frame may start, not end, below it.
    std::uint64_t processed_bytes = 0;
    std::uint64_t advertised_limit = kInitialCredit;
    std::deque<Frame> queue;
    std::uint64_t queued_bytes = 0;
    bool owes_frame = false;
    std::uint64_t delivered_count = 0;    // The sent frames that are known to have arrived.
    std::uint64_t prompt_count = 0;       // sent_frame_count after the last frame with kPrompt.
    std::uint64_t probed_count = 0;       // sent_frame_count after the last send_probe.
    std::uint64_t undelivered_bytes = 0;  // An upper bound.

    [[nodiscard]] bool has_undelivered_frames() const { return delivered_count < sent_frame_count; }
    [[nodiscard]] bool owes_acknowledgement() const {
      return acknowledged_count < direct_frame_count;
    }
    [[nodiscard]] bool is_awaited() const {
      return owes_frame || !queue.empty() || delivered_count < prompt_count;
    }
    [[nodiscard]] bool is_idle() const { return !is_awaited() && !has_undelivered_frames(); }
  };

  Link& get_link(NodeId peer) { return links_.try_emplace(peer, node_).first->second; }
  Link& set_boot_id(NodeId peer, BootId boot_id);
  std::string encode_link_frame(Link& link, Frame frame);
  void send_message(NodeId receiver, Channel channel, std::string message);
  void send_unnumbered_frame(NodeId peer, Link& link, FrameKind kind);
  [[nodiscard]] bool can_open_link(NodeId peer) const;
  void hedge_frames(NodeId peer, Link& link);
  // A tick is longer than acknowledgement_interval only while all frames are deferred.
  void schedule_acknowledgement_tick(Duration interval = {});
  // Brings tick_time_ up to date, to within acknowledgement_interval.
  void end_long_tick();
  void transmit_frame(NodeId peer, Link& link, Frame frame);
  [[nodiscard]] bool must_fit_credit(const Link& link, const Frame& frame) const;
  void transmit_queued_frames(NodeId peer, Link& link);
  void send_probe(NodeId peer, Link& link);
  void schedule_delivery_check();
  void check_deliveries();
  [[nodiscard]] wire::Failure suspect_peer(NodeId peer, const std::string& detail) const;

  Environment& environment_;
  const NodeResources& node_;
  std::uint64_t attempt_id_;
  std::shared_ptr<JobCounters> counters_;
  FailureHandler handle_failure_;
  PeerWatch watch_;
  std::map<NodeId, Link> links_;
  std::unique_ptr<Timer> delivery_timer_;
  int delivery_check_count_ = 0;  // Since the last delivery on any link.
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t queued_frame_count_ = 0;
  Duration round_duration_{};  // Of the last round.
  AcknowledgementMode early_frame_mode_ = AcknowledgementMode::kPrompt;
  std::unique_ptr<Timer> acknowledgement_timer_;
  TimePoint tick_start_time_;
  Duration tick_interval_{};
  Duration tick_time_{};  // Advances only with that timer, so a pause of this node is one tick.
};

}  // namespace neroli
