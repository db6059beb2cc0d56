#pragma once

#include <cstddef>
#include <cstdint>

#include "engine/protocol/search_tuning.h"
#include "runtime/environment.h"

namespace neroli {

// The speed that one of a member's threads can be relied on to reach, including the time that it
// loses to other processes and to slow links.
class SpeedEstimate {
 public:
  // Forgets the rounds of any other representation, whose loads have other units.
  void set_representation(std::uint64_t representation_id) {
    if (representation_id != representation_id_) *this = {};
    representation_id_ = representation_id;
  }
  // `thread_time` is the sum over the threads.
  void add_round(std::uint64_t load, Duration thread_time, std::size_t thread_count,
                 const SearchTuning& tuning, bool is_small_share = false);

  // Returns the load per 10 microseconds, or 0 before the first measurement.
  [[nodiscard]] std::uint32_t get_speed() const;

 private:
  std::uint64_t representation_id_ = 0;
  double mean_cost_ = 0;     // Nanoseconds per unit of load.
  double deviation_ = 0.1;   // The mean distance of a round's cost from mean_cost_, relative to it.
  double outlier_cost_ = 0;  // The last round's cost if it exceeded the bound, or 0.
};

}  // namespace neroli
