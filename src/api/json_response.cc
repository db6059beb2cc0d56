#include "api/json_response.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

namespace neroli {
namespace {

bool has_serialized_member(const nlohmann::ordered_json& object) {
  return std::any_of(object.begin(), object.end(), [](const nlohmann::ordered_json& member) {
    return member.is_binary() || (member.is_object() && has_serialized_member(member));
  });
}

void append_json(const nlohmann::ordered_json& value, std::string& text) {
  if (value.is_binary()) {
    text.append(value.get_binary().begin(), value.get_binary().end());
  } else if (value.is_object() && has_serialized_member(value)) {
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
  append_json(value, text);
  return text;
}

HttpResponse create_json_response(unsigned status, const nlohmann::ordered_json& body) {
  return {.status = status, .content_type = kJsonContentType, .body = format_json(body) + "\n"};
}

}  // namespace neroli
