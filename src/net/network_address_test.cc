#include "net/network_address.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace neroli {
namespace {

TEST(NetworkAddressTest, RoundTrips) {
  for (const char* text : {"127.0.0.1:1", "node-7.example:65535", "[::1]:7400"}) {
    EXPECT_EQ(format_network_address(parse_network_address(text)), text);
  }
  EXPECT_EQ(parse_network_address("[::1]:7400"), (NetworkAddress{"::1", 7400}));
}

TEST(NetworkAddressTest, RejectsMalformedText) {
  for (const char* text :
       {"", "host", ":80", "host:", "host:0", "host:65536", "host:-1", "host:80x", "::1:80",
        "[host]:80", "[:::]:80", "a b:80", "a,b:80", "-host:80"}) {
    EXPECT_THROW(parse_network_address(text), InputError) << text;
  }
}

TEST(NetworkAddressTest, RecognizesOnlyLoopbackHosts) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.9.9", "::1"}) {
    EXPECT_TRUE(is_loopback_host(host)) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1", "127.example", "localhost.example"}) {
    EXPECT_FALSE(is_loopback_host(host)) << host;
  }
}

}  // namespace
}  // namespace neroli
