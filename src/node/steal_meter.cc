#include "node/steal_meter.h"

#include <algorithm>
#include <array>
#include <istream>
#include <string>
#include <utility>

namespace neroli {

std::optional<ProcessorTicks> parse_processor_ticks(std::istream& input) {
  std::string label;
  std::array<std::uint64_t, 8> columns{};
  input >> label;
  for (std::uint64_t& column : columns) input >> column;
  if (!input || label != "cpu") return std::nullopt;
  const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal] = columns;
  return ProcessorTicks{user + nice + system + interrupt + soft_interrupt, steal};
}

void StealMeter::add_sample(ProcessorTicks ticks) {
  // A machine with much steal time keeps it for 30 s or more. See journal/steal-time.md.
  constexpr double kDecay = 0.85;
  const ProcessorTicks last = std::exchange(last_ticks_, ticks).value_or(ticks);
  // The counters can fall when a virtual machine migrates.
  const auto get_increase = [](std::uint64_t count, std::uint64_t last_count) {
    return static_cast<double>(count - std::min(count, last_count));
  };
  busy_ticks_ = (kDecay * busy_ticks_) + get_increase(ticks.busy, last.busy);
  stolen_ticks_ = (kDecay * stolen_ticks_) + get_increase(ticks.stolen, last.stolen);
}

std::uint32_t StealMeter::get_percent() const {
  // One or two stolen ticks of an idle machine are no evidence.
  constexpr double kPriorTicks = 20;
  return static_cast<std::uint32_t>(100 * stolen_ticks_ /
                                    (stolen_ticks_ + busy_ticks_ + kPriorTicks));
}

}  // namespace neroli
