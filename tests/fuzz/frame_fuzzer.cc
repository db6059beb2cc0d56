// Checks that the frame decoder survives any bytes, that its output does not depend on how they are
// split, and that messages pass through the send queue and the decoder unchanged.

#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "net/frame.h"
#include "net/send_queue.h"

namespace neroli {
namespace {

constexpr std::uint64_t kClusterId = 1;

struct Decoding {
  std::vector<DecodedMessage> messages;
  std::string error;
  bool operator==(const Decoding&) const = default;
};

Decoding decode_chunks(std::string_view bytes, std::size_t chunk_size) {
  Decoding decoding;
  FrameDecoder decoder(kClusterId);
  try {
    for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
      decoder.decode_bytes(bytes.substr(offset, chunk_size), decoding.messages);
    }
  } catch (const CorruptDataError& error) {
    decoding.error = error.what();
  }
  return decoding;
}

std::size_t take_byte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  return byte;
}

std::string_view take_payload(std::string_view& input) {
  const std::size_t size = take_byte(input) % 32;
  const std::string_view payload = input.substr(0, size);
  input.remove_prefix(payload.size());
  return payload;
}

void check_chunking(std::string_view bytes) {
  CHECK(decode_chunks(bytes, bytes.size()) == decode_chunks(bytes, 7), "chunk size has an effect");
}

// Random bytes never pass the checksum, so this builds valid checksums around arbitrary fields.
std::string build_frames(std::string_view input) {
  std::string bytes;
  while (!input.empty()) {
    append_frame({.cluster_id = kClusterId,
                  .stream = take_byte(input) % (kStreamCount + 1),
                  .message_size = take_byte(input) % 64,
                  .payload = take_payload(input)},
                 bytes);
  }
  return bytes;
}

std::map<std::size_t, std::vector<std::string>> group_by_stream(
    const std::vector<DecodedMessage>& messages) {
  std::map<std::size_t, std::vector<std::string>> groups;
  for (const DecodedMessage& message : messages) groups[message.stream].push_back(message.payload);
  return groups;
}

void check_round_trip(std::string_view input) {
  SendQueue queue;
  std::vector<DecodedMessage> expected_messages;
  std::string bytes;
  while (!input.empty() || queue.get_byte_count() > 0) {
    if (!input.empty()) {
      expected_messages.push_back(
          {.stream = take_byte(input) % kStreamCount, .payload = std::string(take_payload(input))});
      queue.push_message(expected_messages.back().stream, expected_messages.back().payload);
    }
    std::string batch;
    queue.pop_frames(kClusterId, 1 + take_byte(input), batch);
    bytes += batch;
  }
  const Decoding decoding = decode_chunks(bytes, 11);
  CHECK(decoding.error.empty() &&
            group_by_stream(decoding.messages) == group_by_stream(expected_messages),
        "round trip failed: {}", decoding.error);
}

}  // namespace
}  // namespace neroli

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  neroli::check_chunking(input);
  neroli::check_chunking(neroli::build_frames(input));
  neroli::check_round_trip(input);
  return 0;
}
