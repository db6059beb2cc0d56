#pragma once

#include <cstdint>
#include <iosfwd>
#include <optional>

#include "runtime/environment.h"

namespace neroli {

// The sums of all processors, in clock ticks.
struct ProcessorTicks {
  std::uint64_t busy = 0;
  std::uint64_t stolen = 0;  // The hypervisor has withheld these from a runnable processor.
};

// Reads the first line of /proc/stat. Returns std::nullopt if it is malformed.
std::optional<ProcessorTicks> parse_processor_ticks(std::istream& input);

// Averages a machine's steal time over the last few samples. The wake-ups of an idle node suffice
// to show it.
class StealMeter {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds(1);

  void add_sample(ProcessorTicks ticks);
  // Returns the value for Environment::steal_percent.
  [[nodiscard]] std::uint32_t get_percent() const;

 private:
  std::optional<ProcessorTicks> last_ticks_;
  double busy_ticks_ = 0;
  double stolen_ticks_ = 0;
};

}  // namespace neroli
