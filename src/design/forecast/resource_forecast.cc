#include "design/forecast/resource_forecast.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/count.h"
#include "design/forecast/placement_count.h"
#include "puzzle/result_json.h"

// journal/forecast.md has the measurements behind the constants.

namespace neroli {
namespace {

// A step holds its input, its output and the tables.
constexpr double kMemoryBytesPerOutputByte = 2.5;
constexpr double kCheckpointBytesPerMemoryByte = 1;
constexpr double kMinSearchMemoryBytes = 64 << 20;

// Per reachable position.
struct PositionCost {
  double memory_bytes = 0;
  double cpu_nanoseconds = 0;
};

PositionCost choose_position_cost(const Puzzle& puzzle) {
  constexpr PositionCost kLabelCost{.memory_bytes = 0.03, .cpu_nanoseconds = 1};
  constexpr PositionCost kMatrixCost{.memory_bytes = 0.2, .cpu_nanoseconds = 15};
  constexpr PositionCost kGroupCost{.memory_bytes = 0.5, .cpu_nanoseconds = 300};
  if (puzzle.can_carry || puzzle.metric == Metric::kPush) return kGroupCost;
  return puzzle.kind == PuzzleKind::kParking ? kLabelCost : kMatrixCost;
}

}  // namespace

nlohmann::ordered_json forecast_search(const Puzzle& puzzle) {
  const std::optional<double> position_count = estimate_position_count(puzzle);
  const auto encode_total = [&](double cost, double fixed_cost = 0) {
    return encode_estimated_count(
        position_count ? std::optional(fixed_cost + (cost * *position_count)) : std::nullopt);
  };
  const PositionCost cost = choose_position_cost(puzzle);
  return {{"estimated_positions", encode_total(1)},
          {"estimated_memory_bytes", encode_total(cost.memory_bytes, kMinSearchMemoryBytes)},
          {"estimated_disk_bytes", encode_total(kCheckpointBytesPerMemoryByte * cost.memory_bytes)},
          {"estimated_cpu_seconds", encode_total(cost.cpu_nanoseconds / 1e9, /*fixed_cost=*/0.5)}};
}

StorageSize estimate_peak_storage(double output_bytes, const StorageSize& capacity) {
  const double memory_bytes = kMemoryBytesPerOutputByte * output_bytes;
  return {.memory_bytes = memory_bytes,
          .disk_bytes = std::max(0.0, memory_bytes - capacity.memory_bytes) +
                        (kCheckpointBytesPerMemoryByte * memory_bytes)};
}

std::string format_capacity_warning(const StorageSize& peak, const StorageSize& capacity) {
  if (peak.memory_bytes <= capacity.memory_bytes + capacity.disk_bytes) return "";
  return fmt::format(
      "counting all positions is forecast to need about {} of memory and disk together, but the "
      "job's machines have {} and {}; add machines, or use solution_only",
      format_byte_count(peak.memory_bytes), format_byte_count(capacity.memory_bytes),
      format_byte_count(capacity.disk_bytes));
}

}  // namespace neroli
