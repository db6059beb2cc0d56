#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "engine/attempt_context.h"
#include "engine/job_counters.h"
#include "runtime/environment.h"

namespace neroli {

enum class FrameKind : std::uint32_t {
  kParcels,
  kEndMarker,  // Parcels, then a RoundSummary. The sender's last frame of its round on this link.
  kJoin,
  kPing,
  kCredit,  // Also answers kPing.
  kFailure,
};

struct FrameTrailer {
  std::uint64_t attempt_id = 0;
  BootId sender_boot_id = 0;
  BootId receiver_boot_id = 0;
  std::uint64_t sequence = 0;      // The number of earlier frames on this link, in this attempt.
  std::uint64_t credit_limit = 0;  // The payload bytes that the receiver may send in total.
  std::uint64_t round = 0;
  FrameKind kind = FrameKind::kCredit;
  std::uint32_t summary_size = 0;
};
static_assert(sizeof(FrameTrailer) == 56);

struct Frame {
  FrameTrailer trailer;
  std::string payload;
};

// Tells `receiver` that an attempt cannot continue.
void send_failure_frame(Network& network, NodeId receiver, std::uint64_t attempt_id,
                        const wire::Failure& failure);

// One member's links to the other members of an attempt: sequence numbers, credit flow control and
// failure detection. A lost, duplicated or reordered frame is a failure; nothing is retransmitted.
class AttemptLinks {
 public:
  AttemptLinks(Environment& environment, const NodeResources& node, std::uint64_t attempt_id,
               std::shared_ptr<JobCounters> counters);

  void add_peer(const wire::MemberId& peer);

  // kParcels and kEndMarker frames wait, in order, for credit; the others leave at once.
  void send_frame(NodeId peer, Frame frame);
  // Checks the sequence number, takes the credit and answers a ping. Returns a failure on a gap.
  std::optional<wire::Failure> receive_frame(NodeId peer, const Frame& frame);
  // Lets `peer` send `byte_count` more payload bytes.
  void grant_credit(NodeId peer, std::uint64_t byte_count);

  [[nodiscard]] std::uint64_t get_queued_bytes(NodeId peer) const;
  [[nodiscard]] std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool has_queued_frames() const { return queued_frame_count_ > 0; }

  // A peer is awaited while it owes a frame or credit. Each tick pings the silent awaited peers.
  // Counting ticks instead of time keeps a pause of this node from looking like a peer's silence.
  void set_awaited(NodeId peer, bool is_awaited) { links_[peer].owes_frame = is_awaited; }
  std::optional<wire::Failure> handle_tick();
  std::optional<wire::Failure> handle_disconnect(NodeId peer);

  // Sends `failure` to every peer, and drops all queued frames.
  void close_links(const wire::Failure& failure);

 private:
  static constexpr std::uint64_t kInitialCredit = 1;

  struct Link {
    BootId boot_id = 0;
    std::uint64_t sent_frame_count = 0;
    std::uint64_t received_frame_count = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t send_limit = kInitialCredit;  // A frame may start, not end, below it.
    std::uint64_t processed_bytes = 0;
    std::uint64_t advertised_limit = kInitialCredit;
    std::deque<Frame> queue;
    std::uint64_t queued_bytes = 0;
    bool owes_frame = false;
    bool is_ping_unanswered = false;
    std::uint32_t silent_tick_count = 0;

    [[nodiscard]] bool is_awaited() const { return owes_frame || !queue.empty(); }
  };

  void transmit_frame(NodeId peer, Link& link, Frame frame);
  void transmit_queued_frames(NodeId peer, Link& link);
  void send_ping(NodeId peer, Link& link);
  [[nodiscard]] wire::Failure suspect_peer(NodeId peer, const std::string& detail) const;

  Environment& environment_;
  const NodeResources& node_;
  std::uint64_t attempt_id_;
  std::shared_ptr<JobCounters> counters_;
  std::map<NodeId, Link> links_;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t queued_frame_count_ = 0;
};

}  // namespace neroli
