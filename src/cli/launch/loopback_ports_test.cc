#include "cli/launch/loopback_ports.h"

#include <gtest/gtest.h>

namespace neroli::cli {
namespace {

// A range that began at 10,000 would pass with a probability below 10^-7.
TEST(LoopbackPortsTest, SelectsNoPortThatBrowsersBlock) {
  constexpr std::uint16_t kMaxBlockedPort = 10080;
  for (int index = 0; index < 5000; ++index) ASSERT_GT(find_free_port_range(1), kMaxBlockedPort);
}

}  // namespace
}  // namespace neroli::cli
