#include "api/json_response.h"

#include <nlohmann/json.hpp>

namespace neroli {

std::string format_json(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

HttpResponse create_json_response(unsigned status, const nlohmann::ordered_json& body) {
  return {.status = status, .content_type = kJsonContentType, .body = format_json(body) + "\n"};
}

}  // namespace neroli
