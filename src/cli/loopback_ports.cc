#include "cli/loopback_ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <limits>
#include <system_error>

#include "base/errors.h"

namespace neroli::cli {

LoopbackListener listen_on_loopback(std::uint16_t port) {
  FileDescriptor listener(
      check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int reuses_address = port != 0 ? 1 : 0;
  check_system_call(
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof reuses_address),
      "setsockopt");
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof address;
  check_system_call(bind(listener.get(), generic_address, address_size), "bind");
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  check_system_call(getsockname(listener.get(), generic_address, &address_size), "getsockname");
  return {.socket = std::move(listener), .port = ntohs(address.sin_port)};
}

std::uint16_t find_free_port_range(std::uint16_t first_port, std::size_t port_count) {
  std::size_t base_port = first_port;
  for (std::size_t port = first_port; port <= std::numeric_limits<std::uint16_t>::max(); ++port) {
    try {
      listen_on_loopback(static_cast<std::uint16_t>(port));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
      base_port = port + 1;
    }
    if (port + 1 - base_port == port_count) return static_cast<std::uint16_t>(base_port);
  }
  throw InputError(fmt::format("no {} consecutive loopback ports are free", port_count));
}

}  // namespace neroli::cli
