#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "net/network_address.h"

namespace neroli::client {

struct Endpoint {
  NetworkAddress address;
  // The PEM file of the certificates that the server's chain must lead to. Empty: plain HTTP.
  std::filesystem::path trusted_certificate_path;
  std::string cluster_id;  // A node of another cluster refuses each request.
  bool accepts_expired_certificate = false;
};

inline constexpr std::size_t kDefaultMinProgressBytes = std::size_t{128} << 10;

enum class Method : std::uint8_t { kGet, kPost };

// Receives the time for which `endpoint` has neither sent nor accepted a byte. An exception closes
// the connection, and ends the request.
using WaitCallback = std::function<void(const Endpoint& endpoint, std::chrono::milliseconds)>;

struct Request {
  Method method = Method::kGet;
  std::string target;
  std::string json_body;
  WaitCallback on_wait = nullptr;  // Optional. Called before each wait, and every 20 ms of it.
};

struct Response {
  int status = 0;
  std::string body;
};

// No response arrived. The server may or may not have processed the request.
class ConnectionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// No server listens on the endpoint's port.
class ConnectionRefusedError : public ConnectionError {
 public:
  using ConnectionError::ConnectionError;
};

// The timeout expired after the header of the response had arrived, or after a slow upload.
class SlowResponseError : public ConnectionError {
 public:
  using ConnectionError::ConnectionError;
};

// A blocking HTTP/1.1 connection that opens on demand and stays open between requests.
// Not thread-safe.
class HttpConnection {
 public:
  // Throws InputError if endpoint.trusted_certificate_path cannot be loaded.
  HttpConnection(Endpoint endpoint, std::string bearer_token);
  ~HttpConnection();

  // Throws ConnectionError if no complete response arrives within `timeout` of sending. The timeout
  // starts again each time that `min_progress_bytes` of the request have been sent or of the
  // response body have arrived, and at the end of the request.
  // Precondition: `request` is idempotent. It is sent again if the server had closed the idle
  // connection.
  Response send_request(const Request& request, std::chrono::milliseconds timeout,
                        std::size_t min_progress_bytes = kDefaultMinProgressBytes);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace neroli::client
