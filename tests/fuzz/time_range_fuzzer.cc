#include <cstddef>
#include <cstdint>

#include "api/time_range.h"
#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto range = neroli::parse_time_range({reinterpret_cast<const char*>(data), size})) {
    const std::chrono::microseconds length = range->last - range->first;
    CHECK(length.count() >= 0 && length < std::chrono::days(1), "length={} us is out of range",
          length.count());
  }
  return 0;
}
