#include "net/frame.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <utility>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/errors.h"

namespace neroli {
namespace {

struct WireHeader {
  boost::endian::little_uint16_buf_t version;
  boost::endian::little_uint16_buf_t stream;
  boost::endian::little_uint32_buf_t payload_size;
  boost::endian::little_uint64_buf_t cluster_id;
  boost::endian::little_uint32_buf_t message_size;
  boost::endian::little_uint32_buf_t checksum;
};
static_assert(sizeof(WireHeader) == kFrameHeaderSize);

struct WireHello {
  boost::endian::little_uint32_buf_t sender;
  boost::endian::little_uint32_buf_t receiver;
  boost::endian::little_uint64_buf_t boot_id;
  boost::endian::little_uint64_buf_t dial_count;
  boost::endian::little_uint64_buf_t first_sequence;
};
static_assert(sizeof(WireHello) == 32);

using WireAcknowledgement = boost::endian::little_uint64_buf_t;

std::uint32_t compute_checksum(const WireHeader& header, std::string_view payload) {
  return compute_crc32c(view_value_bytes(header).substr(0, offsetof(WireHeader, checksum))) ^
         compute_crc32c(payload);
}

// Moves up to `max_size` bytes from the front of `source` to `destination`; returns their count.
std::size_t transfer_bytes(std::string_view& source, std::size_t max_size,
                           std::string& destination) {
  const std::size_t size = std::min(max_size, source.size());
  destination.append(source.substr(0, size));
  source.remove_prefix(size);
  return size;
}

}  // namespace

void append_frame(const TransportFrame& frame, std::string& output) {
  WireHeader header{};
  header.version = kProtocolVersion;
  header.stream = static_cast<std::uint16_t>(frame.stream);
  header.payload_size = static_cast<std::uint32_t>(frame.payload.size());
  header.cluster_id = frame.cluster_id;
  header.message_size = static_cast<std::uint32_t>(frame.message_size);
  header.checksum = compute_checksum(header, frame.payload);
  output.append(view_value_bytes(header));
  output.append(frame.payload);
}

void FrameDecoder::decode_bytes(std::string_view bytes, std::vector<DecodedMessage>& messages) {
  while (!bytes.empty()) {
    if (header_.size() < kFrameHeaderSize) {
      transfer_bytes(bytes, kFrameHeaderSize - header_.size(), header_);
      if (header_.size() < kFrameHeaderSize) return;
      begin_frame();
    }
    missing_payload_size_ -=
        transfer_bytes(bytes, missing_payload_size_, partial_messages_[stream_].bytes);
    if (missing_payload_size_ == 0) end_frame(messages);
  }
}

void FrameDecoder::begin_frame() {
  const auto header = load_unaligned<WireHeader>(header_.data());
  if (header.version.value() != kProtocolVersion) {
    throw CorruptDataError(fmt::format("frame has protocol version {}, expected {}",
                                       header.version.value(), kProtocolVersion));
  }
  if (header.cluster_id.value() != cluster_id_) {
    throw CorruptDataError(fmt::format("frame has cluster ID {:016x}, expected {:016x}",
                                       header.cluster_id.value(), cluster_id_));
  }
  stream_ = header.stream.value();
  if (stream_ >= kStreamCount) {
    throw CorruptDataError(fmt::format("frame has unknown stream={}", stream_));
  }
  missing_payload_size_ = payload_size_ = header.payload_size.value();
  const std::size_t message_size = header.message_size.value();
  PartialMessage& message = partial_messages_[stream_];
  if (message.bytes.empty()) message.expected_size = message_size;
  if (message_size > kMaxMessageSize || message_size != message.expected_size ||
      payload_size_ > std::min(kMaxFramePayloadSize, message_size - message.bytes.size()) ||
      (payload_size_ == 0 && message_size != 0)) {
    throw CorruptDataError(
        fmt::format("frame has invalid payload_size={} or message_size={} at message offset {}",
                    payload_size_, message_size, message.bytes.size()));
  }
  message.bytes.reserve(message_size);
}

void FrameDecoder::end_frame(std::vector<DecodedMessage>& messages) {
  const auto header = load_unaligned<WireHeader>(header_.data());
  header_.clear();
  PartialMessage& message = partial_messages_[stream_];
  const std::string_view payload =
      std::string_view(message.bytes).substr(message.bytes.size() - payload_size_);
  if (header.checksum.value() != compute_checksum(header, payload)) {
    throw CorruptDataError(fmt::format("frame of stream={} fails its checksum", stream_));
  }
  if (message.bytes.size() == message.expected_size) {
    messages.push_back({.stream = stream_, .payload = std::exchange(message.bytes, {})});
  }
}

std::string encode_hello(const Hello& hello) {
  WireHello wire_hello{};
  wire_hello.sender = hello.sender;
  wire_hello.receiver = hello.receiver;
  wire_hello.boot_id = hello.boot_id;
  wire_hello.dial_count = hello.dial_count;
  wire_hello.first_sequence = hello.first_sequence;
  return fmt::format("{}{} {}", view_value_bytes(wire_hello), hello.peer_address,
                     hello.http_address);
}

Hello decode_hello(std::string_view bytes) {
  const std::size_t space_index = bytes.find(' ', sizeof(WireHello));
  if (space_index == std::string_view::npos) {
    throw CorruptDataError(fmt::format("hello has {} bytes, and no addresses", bytes.size()));
  }
  const auto wire_hello = load_unaligned<WireHello>(bytes.data());
  return {.sender = wire_hello.sender.value(),
          .receiver = wire_hello.receiver.value(),
          .boot_id = wire_hello.boot_id.value(),
          .dial_count = wire_hello.dial_count.value(),
          .first_sequence = wire_hello.first_sequence.value(),
          .peer_address = std::string(bytes.substr(0, space_index).substr(sizeof(WireHello))),
          .http_address = std::string(bytes.substr(space_index + 1))};
}

std::string encode_acknowledgement(std::uint64_t sequence) {
  return std::string(view_value_bytes(WireAcknowledgement(sequence)));
}

std::uint64_t decode_acknowledgement(std::string_view bytes) {
  if (bytes.size() != sizeof(WireAcknowledgement))
    throw CorruptDataError(fmt::format("acknowledgement has {} bytes", bytes.size()));
  return load_unaligned<WireAcknowledgement>(bytes.data()).value();
}

}  // namespace neroli
