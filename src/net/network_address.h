#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace neroli {

struct NetworkAddress {
  std::string host;  // A DNS name, or an IPv4 or IPv6 literal without brackets.
  std::uint16_t port = 0;
  auto operator<=>(const NetworkAddress&) const = default;
};

// Parses "host:port" or "[ipv6]:port". Throws InputError.
NetworkAddress parse_network_address(std::string_view text);

// The inverse of parse_network_address.
std::string format_network_address(const NetworkAddress& address);

// Returns true for a syntactically valid DNS name or IP literal.
bool is_valid_host(const std::string& host);

bool is_ip_literal(const std::string& host);

// Returns true for "localhost", 127.0.0.0/8 and ::1. Resolves no name.
bool is_loopback_host(const std::string& host);

// Returns "127.0.0.1" for "localhost", and any other host unchanged. A resolver could map
// "localhost" to another machine, which would then receive plain HTTP.
std::string replace_localhost(const std::string& host);

}  // namespace neroli
