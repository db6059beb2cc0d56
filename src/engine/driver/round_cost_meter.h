#pragma once

#include <cstdint>
#include <deque>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

// Measures what the exchange and the slowest members add to a round, relative to the processor time
// of a position. Only the driver has one, and its result reaches the members in its report.
// Performs no I/O. See journal/measured-width.md.
class RoundCostMeter {
 public:
  // `tuning` must outlive this object.
  explicit RoundCostMeter(const SearchTuning& tuning) : tuning_(tuning) {}

  // `state` is the state before a round, which has ended with `summary` after `elapsed`.
  void add_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                 Duration elapsed);

  // Returns the value for SearchState.round_cost_percent, or 0 while it is unknown.
  [[nodiscard]] std::uint32_t get_percent() const;

 private:
  const SearchTuning& tuning_;
  std::deque<double> percents_;  // Of the last measured rounds.
  bool lacks_storage_ = false;
};

}  // namespace neroli
