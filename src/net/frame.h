#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// A message travels as one or more frames, so that other streams can overtake it. The header is
// little-endian (docs/wire-protocol.md):
//   bytes  0-1   protocol version
//   bytes  2-3   stream: a Channel, kHelloStream or kAcknowledgementStream
//   bytes  4-7   size of this frame's payload
//   bytes  8-15  cluster ID
//   bytes 16-19  size of the whole message
//   bytes 20-23  CRC32C of bytes 0-19, XOR the CRC32C of the payload
inline constexpr std::uint16_t kProtocolVersion = 9;
inline constexpr std::size_t kFrameHeaderSize = 24;
inline constexpr std::size_t kMaxFramePayloadSize = std::size_t{256} << 10;
inline constexpr auto kDataStream = static_cast<std::size_t>(Channel::kSearchData);
inline constexpr std::size_t kHelloStream = kChannelCount;
inline constexpr std::size_t kAcknowledgementStream = kHelloStream + 1;
inline constexpr std::size_t kStreamCount = kAcknowledgementStream + 1;

struct TransportFrame {
  std::uint64_t cluster_id = 0;
  std::size_t stream = 0;
  std::size_t message_size = 0;
  std::string_view payload;
};

void append_frame(const TransportFrame& frame, std::string& output);

struct DecodedMessage {
  std::size_t stream = 0;
  std::string payload;
  bool operator==(const DecodedMessage&) const = default;
};

// Reassembles the messages of one connection. It holds at most one partial message per stream.
class FrameDecoder {
 public:
  explicit FrameDecoder(std::uint64_t cluster_id) : cluster_id_(cluster_id) {}

  // Consumes any number of bytes and appends each message that they complete to `messages`. Throws
  // CorruptDataError, after which the decoder must not be used.
  void decode_bytes(std::string_view bytes, std::vector<DecodedMessage>& messages);

 private:
  struct PartialMessage {
    std::string bytes;
    std::size_t expected_size = 0;
  };

  void begin_frame();
  void end_frame(std::vector<DecodedMessage>& messages);

  std::uint64_t cluster_id_;
  std::string header_;  // Of the current frame; the fields below are valid once it is whole.
  std::size_t stream_ = 0;
  std::size_t payload_size_ = 0;
  std::size_t missing_payload_size_ = 0;
  std::array<PartialMessage, kStreamCount> partial_messages_;
};

// The first message of each end of a connection.
struct Hello {
  NodeId sender = 0;
  NodeId receiver = 0;
  BootId boot_id = 0;
  std::uint64_t dial_count = 0;  // How often this boot of `sender` has dialed `receiver`.
  // The number of the first message of kDataStream that `sender` sends on this connection.
  std::uint64_t first_sequence = 0;
  // By the sender's own cluster.toml. Neither has a space, and a worker's are empty.
  std::string peer_address{};
  std::string http_address{};
  bool operator==(const Hello&) const = default;
};

std::string encode_hello(const Hello& hello);
// Throws CorruptDataError.
Hello decode_hello(std::string_view bytes);

// An acknowledgement has the number of the next message of kDataStream on its connection.
std::string encode_acknowledgement(std::uint64_t sequence);
// Throws CorruptDataError.
std::uint64_t decode_acknowledgement(std::string_view bytes);

}  // namespace neroli
