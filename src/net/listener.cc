#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/ip/v6_only.hpp>
#include <stdexcept>

namespace neroli {
namespace {

namespace ip = boost::asio::ip;

constexpr std::chrono::milliseconds kAcceptRetryDelay{200};

ip::tcp::endpoint find_bind_endpoint(boost::asio::io_context& io_context,
                                     const NetworkAddress& address) {
  const std::string host = replace_localhost(address.host);
  if (is_ip_literal(host)) return {ip::make_address(host), address.port};
  const auto entries = ip::tcp::resolver(io_context).resolve(host, "");
  // Debian resolves a machine's own name to 127.0.1.1, whichever family its peers get.
  const bool has_ipv4 = std::any_of(entries.begin(), entries.end(), [](const auto& entry) {
    return entry.endpoint().address().is_v4() && !entry.endpoint().address().is_loopback();
  });
  boost::system::error_code error;
  const bool uses_ipv4 =
      has_ipv4 || ip::tcp::socket(io_context).open(ip::tcp::v6(), error).failed();
  return {uses_ipv4 ? ip::tcp::v4() : ip::tcp::v6(), address.port};
}

}  // namespace

Listener::Listener(boost::asio::io_context& io_context, const NetworkAddress& address,
                   std::optional<int> descriptor)
    : acceptor_(io_context), retry_timer_(io_context) {
  try {
    const ip::tcp::endpoint endpoint = find_bind_endpoint(io_context, address);
    if (descriptor) {
      acceptor_.assign(endpoint.protocol(), *descriptor);
    } else {
      acceptor_.open(endpoint.protocol());
      acceptor_.set_option(ip::tcp::acceptor::reuse_address(true));
      if (endpoint.address().is_v6()) acceptor_.set_option(ip::v6_only(false));
      acceptor_.bind(endpoint);
      acceptor_.listen();
    }
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}: {}", format_network_address(address),
                                         error.code().message()));
  }
}

void Listener::start_accepting(std::function<void(TcpSocket)> on_connection) {
  on_connection_ = std::move(on_connection);
  accept_connection();
}

void Listener::resume_accepting() {
  is_paused_ = false;
  accept_connection();
}

void Listener::accept_connection() {
  acceptor_.async_accept([this](boost::system::error_code error, TcpSocket socket) {
    if (error == boost::asio::error::operation_aborted) return;
    if (error) {
      // Typically the descriptor limit. The connection stays pending, so retrying at once spins.
      spdlog::warn("cannot accept a connection: {}", error.message());
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait([this](boost::system::error_code) { accept_connection(); });
      return;
    }
    if (!socket.set_option(ip::tcp::no_delay(true), error)) on_connection_(std::move(socket));
    if (!is_paused_) accept_connection();
  });
}

}  // namespace neroli
