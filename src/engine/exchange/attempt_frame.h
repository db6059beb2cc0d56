#pragma once

#include <cstdint>
#include <string>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

enum class FrameKind : std::uint32_t {
  kRoutedRuns,  // A watermark can follow them: a RoundSummary with only sealed_slots.
  kEndMarker,   // Routed runs, then a RoundSummary. The sender's last frame of its round on this
                // link.
  kJoin,
  kCredit,
  // The remaining kinds have no sequence number, and are not acknowledged.
  kFailure,
  kAcknowledgement,
};

struct FrameTrailer {
  std::uint64_t attempt_id = 0;
  BootId sender_boot_id = 0;
  BootId receiver_boot_id = 0;
  std::uint64_t sequence = 0;  // The number of earlier frames on this link, in this attempt.
  // The receiver's frames that have reached the sender without a relay.
  std::uint64_t acknowledged_count = 0;
  std::uint64_t delivered_count = 0;  // The same, by any route.
  std::uint64_t credit_limit = 0;     // The payload bytes that the receiver may send in total.
  std::uint64_t round = 0;
  std::uint64_t routed_run_bytes =
      0;  // Those of the round on this link, up to and including this frame.
  FrameKind kind = FrameKind::kCredit;
  std::uint32_t summary_size = 0;
};
static_assert(sizeof(FrameTrailer) == 80);

struct Frame {
  FrameTrailer trailer;
  std::string payload;
  bool is_relayed = false;  // A copy that a third node has forwarded.
};

// Follows the message of a frame that travels through a third node.
struct RelayTrailer {
  NodeId origin = 0;
  NodeId destination = 0;
};

// Returns a message of type SearchMessageType::kAttemptFrame.
std::string encode_frame(Frame frame);
// Returns a message of type SearchMessageType::kRelayedFrame. `message` comes from encode_frame.
std::string encode_relayed_frame(std::string message, RelayTrailer route);

// Tells `receiver` that an attempt cannot continue.
void send_failure_frame(Network& network, NodeId receiver, std::uint64_t attempt_id,
                        const wire::Failure& failure);

}  // namespace neroli
