#include "net/network_address.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <cctype>
#include <charconv>

#include "base/errors.h"

namespace neroli {

NetworkAddress parse_network_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) {
    throw InputError(fmt::format("address {:?} is not of the form host:port", text));
  }
  std::string_view host = text.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  NetworkAddress address{.host = std::string(host)};
  if (!is_valid_host(address.host) || is_bracketed != (host.find(':') != std::string_view::npos)) {
    throw InputError(fmt::format(
        "address {:?} needs a DNS name, an IPv4 address or a bracketed IPv6 address", text));
  }
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + colon_index + 1, text_end, address.port);
  if (error != std::errc() || end != text_end || address.port == 0) {
    throw InputError(fmt::format("address {:?} needs a port from 1 to 65535", text));
  }
  return address;
}

std::string format_network_address(const NetworkAddress& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_valid_host(const std::string& host) {
  constexpr std::size_t kMaxHostLength = 253;
  if (host.empty() || host.size() > kMaxHostLength || host.front() == '-') return false;
  const bool has_colon = host.find(':') != std::string::npos;
  if (has_colon && !is_ip_literal(host)) return false;
  return std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' ||
           character == '_' || character == ':';
  });
}

bool is_ip_literal(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

bool is_loopback_host(const std::string& host) {
  const std::string literal = replace_localhost(host);
  return is_ip_literal(literal) && boost::asio::ip::make_address(literal).is_loopback();
}

std::string replace_localhost(const std::string& host) {
  return host == "localhost" ? "127.0.0.1" : host;
}

}  // namespace neroli
