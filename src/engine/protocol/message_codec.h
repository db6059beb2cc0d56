#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"
#include "base/errors.h"

namespace neroli {

// The last byte of every message on Channel::kSearchData and Channel::kSearchControl.
enum class SearchMessageType : std::uint8_t {
  kAttemptFrame,
  kRelayedFrame,
  kCopyPart,
  kCopyReply,
};

// Fixed-size fields follow a message's payload, so that neither end copies the payload.
template <typename Trailer>
void append_trailer(std::string& message, const Trailer& trailer) {
  static_assert(std::has_unique_object_representations_v<Trailer>);
  message += view_value_bytes(trailer);
}

// Removes and returns the last `size` bytes of `message`. Throws CorruptDataError.
inline std::string_view take_suffix(std::string_view& message, std::size_t size) {
  if (message.size() < size) {
    throw CorruptDataError(fmt::format("message has {} bytes, expected {}", message.size(), size));
  }
  const std::string_view suffix = message.substr(message.size() - size);
  message.remove_suffix(size);
  return suffix;
}

template <typename Trailer>
Trailer take_trailer(std::string_view& message) {
  return load_unaligned<Trailer>(take_suffix(message, sizeof(Trailer)).data());
}

template <typename Trailer>
Trailer take_trailer(std::string& message) {
  std::string_view remainder = message;
  const auto trailer = take_trailer<Trailer>(remainder);
  message.resize(remainder.size());
  return trailer;
}

// Throws CorruptDataError.
template <typename Message>
Message parse_engine_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw CorruptDataError(fmt::format("malformed {}", message.GetTypeName()));
  }
  return message;
}

}  // namespace neroli
