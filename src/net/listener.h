#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "net/network_address.h"

namespace neroli {

using TcpSocket = boost::asio::ip::tcp::socket;

// Accepts TCP connections. Destroy it only after `io_context` has stopped.
class Listener {
 public:
  // Takes over the listening socket `descriptor`, or else binds `address`. A DNS name other than
  // localhost binds every interface, because a machine can resolve its own name to a loopback
  // address. Throws std::runtime_error, not InputError, because the cause can be transient.
  Listener(boost::asio::io_context& io_context, const NetworkAddress& address,
           std::optional<int> descriptor);

  // Passes each connection, with TCP_NODELAY set, to `on_connection`.
  void start_accepting(std::function<void(TcpSocket)> on_connection);

  // Further connections stay in the kernel's backlog until resume_accepting.
  // Precondition: it is called inside `on_connection`.
  void pause_accepting() { is_paused_ = true; }
  // Precondition: the listener is paused, and that call of `on_connection` has returned.
  void resume_accepting();

  [[nodiscard]] int get_descriptor() { return acceptor_.native_handle(); }

 private:
  void accept_connection();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::function<void(TcpSocket)> on_connection_;
  bool is_paused_ = false;
};

}  // namespace neroli
