#pragma once

#include <cstdint>
#include <span>

#include "engine/engine.pb.h"
#include "engine/layout.h"
#include "engine/load_profile.h"

namespace neroli {

// Predicts the load of a member's intervals for the depth at which an offer takes effect.
class LoadForecast {
 public:
  // `profile` describes `runs`, and must outlive this object. `digests` are all members' runs.
  LoadForecast(const LoadProfile& profile, const RunTable& runs, const SumList& digests,
               const SearchTuning& tuning);

  [[nodiscard]] std::uint64_t get_total_load() const { return total_load_; }
  // Returns the interval's load, on the scale of get_total_load.
  [[nodiscard]] std::uint64_t predict_load(const PrefixInterval& interval) const;
  // Returns the front part of `interval` whose predicted load is about `load`.
  [[nodiscard]] PrefixInterval cut_interval(const PrefixInterval& interval,
                                            std::uint64_t load) const;

 private:
  const LoadProfile& profile_;
  LoadProfile previous_;
  LoadProfile older_;
  std::uint64_t total_load_;
  double previous_scale_ = 0;
  double older_scale_ = 0;
};

// Adds to `summary` the ranges that `slot` gives up to approach its target, and the share that it
// retains. `intervals` are the ranges that it owns under both maps of `layout`.
void offer_ranges(const Layout& layout, Slot slot, std::span<const PrefixInterval> intervals,
                  const LoadForecast& forecast, const SearchTuning& tuning,
                  wire::RoundSummary& summary);

}  // namespace neroli
