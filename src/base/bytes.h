#pragma once

#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

// Conversions between trivially copyable values and their bytes, in the machine's byte order.

namespace neroli {

template <typename Value>
std::string_view view_bytes(std::span<Value> values) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

template <typename Value>
std::string_view view_value_bytes(const Value& value) {
  return view_bytes(std::span(&value, 1));
}

// Precondition: sizeof(Value) bytes are readable at `bytes`.
template <typename Value>
[[gnu::always_inline]] inline Value load_unaligned(const void* bytes) {
  Value value{};
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

}  // namespace neroli
