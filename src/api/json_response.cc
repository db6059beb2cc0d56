#include "api/json_response.h"

#include <nlohmann/json.hpp>
#include <utility>

namespace neroli {
namespace {

std::size_t count_serialized_bytes(const nlohmann::ordered_json& value) {
  std::size_t byte_count = value.is_binary() ? value.get_binary().size() : 0;
  if (value.is_object()) {
    for (const nlohmann::ordered_json& member : value) byte_count += count_serialized_bytes(member);
  }
  return byte_count;
}

void append_json(const nlohmann::ordered_json& value, std::string& text) {
  if (value.is_binary()) {
    text.append(value.get_binary().begin(), value.get_binary().end());
  } else if (count_serialized_bytes(value) > 0) {
    char separator = '{';
    for (const auto& [key, member] : value.items()) {
      text += std::exchange(separator, ',') + format_json(key) + ':';
      append_json(member, text);
    }
    text += '}';
  } else {
    text += value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
}

}  // namespace

std::string format_json(const nlohmann::ordered_json& value) {
  std::string text;
  // The margin is for the other members, so that a long text is not copied to twice its capacity.
  text.reserve(count_serialized_bytes(value) * 5 / 4);
  append_json(value, text);
  return text;
}

HttpResponse create_json_response(unsigned status, const nlohmann::ordered_json& body) {
  return {.status = status, .content_type = kJsonContentType, .body = format_json(body) + "\n"};
}

}  // namespace neroli
