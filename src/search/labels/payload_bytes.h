#pragma once

#include <fmt/core.h>

#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/errors.h"

// Payloads contain the little-endian bytes of values, without alignment.

namespace neroli::labels {

template <typename Value>
void append_values(std::string& output, std::span<const Value> values) {
  output += view_bytes(values);
}

template <typename Value>
void append_value(std::string& output, const Value& value) {
  output += view_value_bytes(value);
}

// Removes the result from the front of `input`. Throws CorruptDataError.
inline std::string_view take_bytes(std::string_view& input, std::size_t byte_count) {
  if (byte_count > input.size()) {
    throw CorruptDataError(
        fmt::format("a label payload has {} bytes left, expected {}", input.size(), byte_count));
  }
  const std::string_view bytes = input.substr(0, byte_count);
  input.remove_prefix(byte_count);
  return bytes;
}

// Precondition: `bytes` contains more than `index` values.
template <typename Value>
Value load_value(std::string_view bytes, std::size_t index) {
  return load_unaligned<Value>(bytes.data() + (index * sizeof(Value)));
}

template <typename Value>
Value take_value(std::string_view& input) {
  return load_value<Value>(take_bytes(input, sizeof(Value)), 0);
}

}  // namespace neroli::labels
