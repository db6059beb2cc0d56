#include "engine/exchange/attempt_frame.h"

#include <utility>

#include "base/probe.h"
#include "engine/protocol/message_codec.h"
#include "engine/protocol/routed_run.h"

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

std::uint64_t count_unpacked_bytes(const Frame& frame) {
  std::string_view routed_runs = frame.payload;
  std::uint64_t byte_count = take_suffix(routed_runs, frame.trailer.summary_size).size();
  visit_routed_runs(routed_runs, [&](const RoutedRunTrailer& trailer, std::string_view content) {
    byte_count += count_unpacked_bytes(trailer, content);
  });
  return byte_count;
}

std::uint64_t count_credit_bytes(const Frame& frame) {
  return frame.trailer.is_credited_unpacked != 0 ? count_unpacked_bytes(frame)
                                                 : frame.payload.size();
}

std::optional<Frame> split_frame(Frame& frame, std::uint64_t max_bytes) {
  std::string_view routed_runs = frame.payload;
  take_suffix(routed_runs, frame.trailer.summary_size);
  const std::string_view taken_runs = take_routed_runs(routed_runs, max_bytes);
  if (routed_runs.empty()) return std::nullopt;
  record_probe("engine.split_frame");
  Frame part{frame.trailer, {}};
  if (part.trailer.kind == FrameKind::kEndMarker) part.trailer.kind = FrameKind::kRoutedRuns;
  part.trailer.routed_run_bytes -= routed_runs.size();
  part.trailer.summary_size = 0;
  append_to_frame(taken_runs, part.payload);
  frame.payload.erase(routed_runs.size(), taken_runs.size());
  return part;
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
