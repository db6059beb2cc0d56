#include "http/http_message.h"

#include <fmt/format.h>

#include <boost/url.hpp>
#include <boost/url/src.hpp>  // Compiles Boost.URL, for which Debian 12 has no CMake target.

namespace neroli {

void parse_request_target(std::string_view target, HttpRequest& request) {
  const auto url = target.starts_with('/') ? boost::urls::parse_origin_form(target)
                                           : boost::urls::parse_absolute_uri(target);
  if (!url || (url->has_scheme() && !url->has_authority())) {
    throw HttpError(400,
                    fmt::format("the request target {:?} is not a valid URL path; percent-encode "
                                "brackets, quotes, percent signs and non-ASCII characters",
                                target));
  }
  request.path = url->encoded_path().empty() ? "/" : url->path();
  if (url->encoded_query().empty()) return;
  for (const auto& parameter : url->params(boost::urls::encoding_opts(/*space_as_plus=*/true))) {
    if (!request.query.emplace(parameter.key, parameter.value).second) {
      throw HttpError(400, fmt::format("query parameter {:?} is repeated", parameter.key));
    }
  }
}

std::string encode_query_value(std::string_view value) {
  return boost::urls::encode(value, boost::urls::unreserved_chars);
}

}  // namespace neroli
