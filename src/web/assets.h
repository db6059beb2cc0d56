#pragma once

#include <optional>
#include <string_view>

namespace neroli {

// A file of the web page, embedded in the binary. Both views have static storage duration.
struct WebAsset {
  std::string_view content_type;
  std::string_view body;
};

// The value of the Content-Security-Policy header to send with every asset.
inline constexpr std::string_view kWebContentSecurityPolicy =
    "default-src 'self'; img-src 'self' blob: data:; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'";

// Returns the asset at the URL path `path` (no query string), or nullopt. "/" is the page itself.
// Assets contain no cluster data, so they are served without the API token.
[[nodiscard]] std::optional<WebAsset> find_web_asset(std::string_view path);

}  // namespace neroli
