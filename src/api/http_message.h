#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace neroli {

struct HttpRequest {
  std::string method;  // HEAD arrives as GET.
  std::string path;    // Decoded, as are the names and values of `query`.
  std::map<std::string, std::string> query;
  std::string authorization;
  std::string media_type;  // Lowercase and without parameters.
  std::optional<std::string> idempotency_key;
  std::string cluster_id;  // The cluster that the client expects. Empty: any.
  std::string body;
};

struct HttpResponse;
using Responder = std::function<void(HttpResponse)>;

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type{};  // Has static storage duration.
  // A view has static storage duration, so that slow readers of the page cost no copy.
  std::variant<std::string, std::string_view> body{};
  std::map<std::string, std::string> headers{};
  bool is_public = false;  // The request needed no token.
  // If set, `body` is a nonempty part of the body, and this is called once that part is sent. The
  // status and headers of a further part are ignored.
  std::function<void(Responder)> produce_next_part{};
  std::shared_ptr<const void> reservation{};  // Held until `body` is sent or discarded.
};

// Its methods are called on the event thread.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Sees a request before its body is read, and returns the most bytes that the body may have.
  // Refuses the request by throwing ApiError.
  virtual std::size_t admit_request(const HttpRequest& request) = 0;
  // Calls `respond` once, at once or later.
  virtual void handle_request(HttpRequest request, Responder respond) = 0;
};

// Sets request.path and request.query. Throws ApiError for a malformed target or a repeated name.
void parse_request_target(std::string_view target, HttpRequest& request);

}  // namespace neroli
