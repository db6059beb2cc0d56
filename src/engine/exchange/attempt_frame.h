#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

enum class FrameKind : std::uint8_t {
  kRoutedRuns,  // A watermark can follow them: a RoundSummary with only sealed_slots.
  kEndMarker,   // Routed runs, then a RoundSummary. The sender's last frame of its round on this
                // link.
  kJoin,
  kCredit,
  kDirectRuns,  // Routed runs for the receiver, which is not the sender's peer in the round's grid.
  // The remaining kinds have no sequence number, and are not acknowledged.
  kFailure,
  kAcknowledgement,
  kLinkRequest,  // Asks for an acknowledgement, which permits kDirectRuns.
};

// Returns true if frames of `kind` belong to a round's exchange. They need credit.
constexpr bool has_routed_runs(FrameKind kind) {
  return kind == FrameKind::kRoutedRuns || kind == FrameKind::kEndMarker ||
         kind == FrameKind::kDirectRuns;
}
constexpr bool has_sequence_number(FrameKind kind) { return kind < FrameKind::kFailure; }

// When the receiver acknowledges a frame, unless one of its own frames has done so.
enum class AcknowledgementMode : std::uint8_t {
  kPrompt,    // Within acknowledgement_interval.
  kDeferred,  // Within max_acknowledgement_delay.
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
  AcknowledgementMode acknowledgement_mode = AcknowledgementMode::kPrompt;
  std::uint8_t task_size_class = 0;       // The bit width of the sender's MemoryPlan::task_bytes.
  std::uint8_t is_credited_unpacked = 0;  // See count_credit_bytes.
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

// Appends `bytes` to a frame's `payload`, and reserves space for the trailers of encode_frame.
void append_to_frame(std::string_view bytes, std::string& payload);

// Adds the routed runs of `frame` to the link's `byte_count` of the round. Throws CorruptDataError
// if the sender has counted differently.
void count_routed_run_bytes(NodeId sender, const Frame& frame, std::uint64_t& byte_count);

// Returns the size of the payload after decompression. Throws CorruptDataError.
std::uint64_t count_unpacked_bytes(const Frame& frame);
// Returns the credit that `frame` uses: that size with is_credited_unpacked, else the payload's.
std::uint64_t count_credit_bytes(const Frame& frame);

// Moves routed runs of `frame` to a frame that must precede it: those that fit in `max_bytes` when
// they are unpacked, but at least one. Returns std::nullopt if that would leave `frame` no run.
std::optional<Frame> split_frame(Frame& frame, std::uint64_t max_bytes);

// Returns a message of type SearchMessageType::kAttemptFrame.
std::string encode_frame(Frame frame);
// Returns a message of type SearchMessageType::kRelayedFrame. `message` comes from encode_frame.
std::string encode_relayed_frame(std::string message, RelayTrailer route);

// Tells `receiver` that an attempt cannot continue.
void send_failure_frame(Network& network, NodeId receiver, std::uint64_t attempt_id,
                        const wire::Failure& failure);

}  // namespace neroli
