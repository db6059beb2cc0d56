#pragma once

#include <cstddef>
#include <cstdint>

#include "engine/balance/load_profile.h"

namespace neroli {

// Predicts the positions of depth d + 2 in a member's intervals, at the end of the round that
// expands depth d. A range that the member offers then has its new owner from that depth on.
class LoadForecast {
 public:
  struct Prediction {
    double position_count = 0;
    double growth = 1;  // The factor per depth.
  };

  // `runs` are the member's input of the next round, and `admitted_runs` those of its runs of depth
  // d that were candidates. `growth` is the whole frontier's last factor per depth.
  LoadForecast(const RunTable& runs, const RunList& admitted_runs, double growth,
               std::size_t max_sample_count);
  // Predicts the positions of `goal_runs`, which start the second search.
  LoadForecast(const RunList& goal_runs, std::size_t max_sample_count);

  [[nodiscard]] Prediction predict_positions(const PrefixInterval& interval) const;
  // Returns the front part of `interval` with about half of its positions, or all of it if it
  // cannot be cut.
  [[nodiscard]] PrefixInterval halve_interval(const PrefixInterval& interval) const;

 private:
  LoadProfile current_;  // Depth d.
  LoadProfile next_;     // Depth d + 1, assuming that it admits as many candidates as depth d.
  double growth_;
};

}  // namespace neroli
