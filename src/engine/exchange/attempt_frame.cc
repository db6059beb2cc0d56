#include "engine/exchange/attempt_frame.h"

#include <utility>

#include "engine/protocol/message_codec.h"

namespace neroli {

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
