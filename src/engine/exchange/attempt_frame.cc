#include "engine/exchange/attempt_frame.h"

#include <utility>

#include "base/probe.h"
#include "engine/protocol/message_codec.h"

namespace neroli {

void append_to_frame(std::string_view bytes, std::string& payload) {
  payload.reserve(payload.size() + bytes.size() + sizeof(FrameTrailer) + sizeof(SearchMessageType));
  payload += bytes;
}

// The digests would reveal a missing routed run only after the input has become a snapshot.
void count_routed_run_bytes(NodeId sender, const Frame& frame, std::uint64_t& byte_count) {
  byte_count += frame.payload.size() - frame.trailer.summary_size;
  if (byte_count == frame.trailer.routed_run_bytes) return;
  record_probe("engine.missing_routed_run");
  throw CorruptDataError(fmt::format("round={}: {} of {} routed run bytes of node {} have arrived",
                                     frame.trailer.round, byte_count,
                                     frame.trailer.routed_run_bytes, sender));
}

std::string encode_frame(Frame frame) {
  append_trailer(frame.payload, frame.trailer);
  append_trailer(frame.payload, SearchMessageType::kAttemptFrame);
  return std::move(frame.payload);
}

std::string encode_relayed_frame(std::string message, RelayTrailer route) {
  append_trailer(message, route);
  append_trailer(message, SearchMessageType::kRelayedFrame);
  return message;
}

void send_failure_frame(Network& network, NodeId receiver, std::uint64_t attempt_id,
                        const wire::Failure& failure) {
  const FrameTrailer trailer{.attempt_id = attempt_id, .kind = FrameKind::kFailure};
  network.send_message(receiver, Channel::kSearchControl,
                       encode_frame({trailer, failure.SerializeAsString()}));
}

}  // namespace neroli
