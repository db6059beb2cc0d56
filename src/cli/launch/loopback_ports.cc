#include "cli/launch/loopback_ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <random>
#include <system_error>

#include "base/errors.h"

namespace neroli::cli {

LoopbackListener listen_on_loopback(std::uint16_t port) {
  UniqueDescriptor listener(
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

std::uint16_t find_free_port_range(std::size_t port_count) {
  // Browsers and Node.js refuse the "bad ports" of the Fetch standard, whose highest is 10080.
  constexpr std::size_t kMinPort = 10081;
  constexpr std::size_t kFirstEphemeralPort = 32768;
  constexpr int kMaxAttemptCount = 1000;
  std::random_device random;
  std::uniform_int_distribution base_ports(kMinPort, kFirstEphemeralPort - port_count);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const std::size_t base_port = base_ports(random);
    try {
      for (std::size_t port = base_port; port < base_port + port_count; ++port) {
        listen_on_loopback(static_cast<std::uint16_t>(port));
      }
      return static_cast<std::uint16_t>(base_port);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
  throw InputError(fmt::format("found no {} consecutive free ports: pass --base-port", port_count));
}

}  // namespace neroli::cli
