#pragma once

#include <boost/asio/ssl.hpp>
#include <optional>
#include <utility>

#include "net/listener.h"

namespace neroli {

// An Asio stream with or without TLS, so that Beast's templates are instantiated only once.
class HttpStream {
 public:
  using executor_type = TcpSocket::executor_type;

  // `tls_context` is null for plain HTTP.
  HttpStream(TcpSocket socket, boost::asio::ssl::context* tls_context)
      : socket_(std::move(socket)) {
    if (tls_context != nullptr) tls_stream_.emplace(socket_, *tls_context);
  }

  executor_type get_executor() { return socket_.get_executor(); }
  TcpSocket& get_socket() { return socket_; }

  // Without TLS, `handler` runs inside the call.
  template <typename Handler>
  void perform_handshake(Handler handler) {
    if (tls_stream_) {
      tls_stream_->async_handshake(boost::asio::ssl::stream_base::server, std::move(handler));
    } else {
      handler(boost::system::error_code());
    }
  }

  // Exchanges TLS close_notify alerts. Without TLS, `handler` runs inside the call.
  template <typename Handler>
  void perform_shutdown(Handler handler) {
    if (tls_stream_) {
      tls_stream_->async_shutdown(std::move(handler));
    } else {
      handler(boost::system::error_code());
    }
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) {
      tls_stream_->async_read_some(buffers, std::forward<Handler>(handler));
    } else {
      socket_.async_read_some(buffers, std::forward<Handler>(handler));
    }
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) {
      tls_stream_->async_write_some(buffers, std::forward<Handler>(handler));
    } else {
      socket_.async_write_some(buffers, std::forward<Handler>(handler));
    }
  }

 private:
  TcpSocket socket_;
  std::optional<boost::asio::ssl::stream<TcpSocket&>> tls_stream_;
};

}  // namespace neroli
