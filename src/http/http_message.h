#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <stop_token>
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
  // Stops if the client closes its side of the connection while it waits for the response.
  std::stop_token disconnect_token{};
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
  // headers of a further part are ignored, and a status other than 200 closes the connection.
  std::function<void(Responder)> produce_next_part{};
  std::shared_ptr<const void> reservation{};  // Held until `body` is sent or discarded.
  // If set, returns true while another request waits for the memory of `reservation`.
  std::function<bool()> has_waiters{};
};

// A request that the server itself refuses.
class HttpError : public std::runtime_error {
 public:
  HttpError(unsigned status, const std::string& message)
      : runtime_error(message), status_(status) {}
  [[nodiscard]] unsigned get_status() const { return status_; }

 private:
  unsigned status_;
};

struct RequestAdmission {
  std::size_t max_body_size = 0;
  // It is answered at once, and may use the connections that other requests must leave free.
  bool is_monitoring = false;
};
using AdmissionResult = std::variant<RequestAdmission, HttpResponse>;

// Its methods are called on the event thread.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Sees a request before its body is read. A response refuses the request.
  virtual AdmissionResult admit_request(const HttpRequest& request) = 0;
  // Calls `respond` once, at once or later.
  virtual void handle_request(HttpRequest request, Responder respond) = 0;
  // The status of `error` is 400, 413 or 503.
  [[nodiscard]] virtual HttpResponse create_error_response(const HttpError& error) const = 0;
};

// Sets request.path and request.query from a path or an absolute URL. Throws HttpError for a
// malformed target or a repeated name.
void parse_request_target(std::string_view target, HttpRequest& request);

// Percent-encodes the value of a query parameter.
std::string encode_query_value(std::string_view value);

}  // namespace neroli
