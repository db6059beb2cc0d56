#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "base/memory_accountant.h"
#include "http/http_message.h"
#include "net/network_address.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace neroli {

struct HttpServerOptions {
  NetworkAddress address;
  std::optional<int> listener_descriptor;
  std::filesystem::path certificate_file;  // Empty: plain HTTP.
  std::filesystem::path private_key_file;
  std::string certificate_host;  // See select_certificate_chain.
  // At this count, a new connection replaces the one that has waited longest for a request.
  // Requests other than those for monitoring get 503 once they occupy seven eighths of it.
  std::size_t max_connection_count = 1024;
  // A connection that has had no response yet is not replaced at a lower age than this, unless the
  // new one has waited as long for a free connection.
  std::chrono::milliseconds max_accept_delay = std::chrono::seconds(1);
  // Grants the request bodies, which together take at most max_total_body_size, unless there is
  // only one. Otherwise a request gets 503. A total of 512 KiB is charged even past its capacity.
  MemoryAccountant memory_accountant = MemoryAccountant();
  std::size_t max_total_body_size = std::size_t{16} << 20;
  // Limits the time for a whole header, with the idle time before it; for a body; for a response,
  // or for each of its parts.
  std::chrono::milliseconds transfer_timeout = std::chrono::seconds(30);
  // The timeout of a body or a part starts again if this many of its bytes were transferred during
  // it, unless the server refused a request for lack of capacity meanwhile or the part has_waiters.
  std::size_t min_progress_bytes = std::size_t{256} << 10;  // Must be positive.
  // Replaces it for a body, because the parallel requests of an import share one uplink.
  std::size_t min_body_progress_bytes = std::size_t{32} << 10;
  // While it blocks other requests in that way, a body or a part may stand still for this long.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(5);
};

struct HttpCounters {
  std::size_t open_connection_count = 0;
  std::map<unsigned, std::uint64_t> response_counts;  // By status.
};

// An HTTP/1.1 server on the event thread. Destroy it after `io_context` has stopped for good.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
  // `handler` must stay valid while `io_context` runs.
  virtual void start_serving(HttpHandler& handler) = 0;
  [[nodiscard]] virtual const HttpCounters& get_counters() const = 0;
  // New connections use the current contents of the files. Throws InputError and changes nothing
  // if they are invalid.
  virtual void reload_certificate(const std::filesystem::path& certificate_file,
                                  const std::filesystem::path& private_key_file) = 0;
  // Returns std::nullopt for plain HTTP.
  [[nodiscard]] virtual std::optional<std::chrono::sys_seconds> get_certificate_expiry() const = 0;
};

// Binds the address and loads the certificate. Throws InputError, and like Listener.
std::unique_ptr<HttpServer> create_http_server(boost::asio::io_context& io_context,
                                               HttpServerOptions options);

}  // namespace neroli
