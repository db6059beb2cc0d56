#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "net/network_address.h"

namespace neroli {

// A loopback port that the system gives to no other socket. It refuses connections until a server
// binds it with SO_REUSEADDR.
class ReservedPort {
 public:
  ReservedPort() {
    socket_.set_option(boost::asio::socket_base::reuse_address(true));
    socket_.bind({boost::asio::ip::address_v4::loopback(), 0});
  }

  [[nodiscard]] boost::asio::ip::tcp::endpoint get_endpoint() const {
    return socket_.local_endpoint();
  }
  [[nodiscard]] NetworkAddress get_address() const {
    return {.host = "127.0.0.1", .port = get_endpoint().port()};
  }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_{io_context_, boost::asio::ip::tcp::v4()};
};

// A client whose reads never block, so that one thread can also run the server.
class RawClient {
 public:
  explicit RawClient(const ReservedPort& port) { socket_.connect(port.get_endpoint()); }

  // Returns the count of bytes that the kernel took.
  std::size_t send_bytes(std::string_view bytes) {
    const ssize_t size =
        ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    return size < 0 ? 0 : static_cast<std::size_t>(size);
  }

  // Returns everything that has arrived so far.
  const std::string& receive_bytes() {
    std::array<char, 4096> buffer{};
    ssize_t size = 0;
    while ((size = ::recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT)) >
           0) {
      received_bytes_.append(buffer.data(), static_cast<std::size_t>(size));
    }
    is_closed_ = is_closed_ || size == 0 || errno != EAGAIN;
    return received_bytes_;
  }

  bool is_closed() {
    receive_bytes();
    return is_closed_;
  }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_{io_context_};
  std::string received_bytes_;
  bool is_closed_ = false;
};

// Calls `step` until `condition` holds. Returns false after 30 seconds.
[[nodiscard]] bool run_until(const auto& step, const auto& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    step();
  }
  return true;
}

// Runs the handlers that are ready, or else waits briefly for one.
inline void run_handlers(boost::asio::io_context& io_context) {
  io_context.restart();
  if (io_context.poll() == 0) io_context.run_one_for(std::chrono::microseconds(100));
}

}  // namespace neroli
