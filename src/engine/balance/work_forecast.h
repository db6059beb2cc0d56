#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace neroli {

inline constexpr std::size_t kPeriodCount = 4;
inline constexpr float kDepthsPerPeriod = 5;
// The microseconds of work per depth: in the one depth in which a move would transfer its records,
// and then in consecutive periods.
using WorkProfile = std::array<float, kPeriodCount>;

// Extrapolates the work of units. The frontier passes through each unit as a wave, so a unit's
// growth rate returns toward that of the whole frontier.
class WorkForecast {
 public:
  explicit WorkForecast(std::size_t unit_count) : trends_(unit_count) {}

  // `work` has an element per unit.
  void add_depth(std::uint64_t depth, std::span<const float> work);

  // Returns a profile per unit, whose first depth is `lag` depths after the last one that was
  // added.
  [[nodiscard]] std::vector<WorkProfile> predict_work(std::uint32_t lag) const;

 private:
  struct Trend {
    float log_work = 0;
    float slope = 0;  // Of log_work, per depth.
  };

  std::vector<Trend> trends_;
  float mean_slope_ = 0;
  std::uint64_t depth_ = UINT64_MAX;
};

}  // namespace neroli
