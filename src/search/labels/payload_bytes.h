#pragma once

#include <fmt/core.h>

#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "base/errors.h"

// Payloads contain the little-endian bytes of values, without alignment.

namespace neroli::labels {

template <typename Value>
std::string_view view_bytes(std::span<const Value> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

template <typename Value>
void append_values(std::string& output, std::span<const Value> values) {
  output += view_bytes(values);
}

template <typename Value>
void append_value(std::string& output, const Value& value) {
  append_values(output, std::span(&value, 1));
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
  Value value;
  std::memcpy(&value, bytes.data() + (index * sizeof(Value)), sizeof(Value));
  return value;
}

template <typename Value>
Value take_value(std::string_view& input) {
  return load_value<Value>(take_bytes(input, sizeof(Value)), 0);
}

}  // namespace neroli::labels
