#include "api/http_message.h"

#include <fmt/format.h>

#include <boost/url.hpp>
#include <boost/url/src.hpp>  // Compiles Boost.URL, for which Debian 12 has no CMake target.

#include "api/api_error.h"

namespace neroli {

void parse_request_target(std::string_view target, HttpRequest& request) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) {
    throw ApiError(ErrorCode::kInvalidRequest,
                   fmt::format("the request target {} is not a valid URL path; percent-encode "
                               "brackets, quotes, percent signs and non-ASCII characters",
                               quote_text(target)));
  }
  request.path = url->path();
  if (url->encoded_query().empty()) return;
  for (const auto& parameter : url->params(boost::urls::encoding_opts(/*space_as_plus=*/true))) {
    if (!request.query.emplace(parameter.key, parameter.value).second) {
      throw ApiError(ErrorCode::kInvalidRequest,
                     fmt::format("query parameter {} is repeated", quote_text(parameter.key)));
    }
  }
}

}  // namespace neroli
