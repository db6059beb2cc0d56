#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "http/http_message.h"

namespace neroli {

inline constexpr std::string_view kJsonContentType = "application/json";

// Both replace invalid UTF-8.
std::string format_json(const nlohmann::ordered_json& value);
HttpResponse create_json_response(unsigned status, const nlohmann::ordered_json& body);

}  // namespace neroli
