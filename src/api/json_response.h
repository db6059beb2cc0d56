#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "http/http_message.h"

namespace neroli {

inline constexpr std::string_view kJsonContentType = "application/json";

// Both replace invalid UTF-8. A binary member of an object is JSON text, which they copy: the tree
// of a long list would take about 20 times the memory of its text.
std::string format_json(const nlohmann::ordered_json& value);
HttpResponse create_json_response(unsigned status, const nlohmann::ordered_json& body);

}  // namespace neroli
