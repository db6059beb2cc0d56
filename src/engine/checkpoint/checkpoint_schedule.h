#pragma once

#include <cstdint>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"
#include "runtime/environment.h"

namespace neroli {

// Decides when the driver of one attempt requests a checkpoint. It bounds the work that a failure
// repeats, unless that would exceed the bound on the time that checkpoints take.
class CheckpointSchedule {
 public:
  CheckpointSchedule(const SearchTuning& tuning, TimePoint start_time);

  // `state` is the state after the round that `summary` describes.
  void add_round(const wire::SearchState& state, const wire::RoundSummary& summary, TimePoint now);

  // Returns true if the round that started with `state` should be followed by a checkpoint.
  [[nodiscard]] bool is_checkpoint_due(const wire::SearchState& state, TimePoint now) const;

 private:
  const SearchTuning& tuning_;
  TimePoint start_time_;
  TimePoint checkpoint_time_;
  std::uint64_t checkpoint_progress_ = 0;
  std::uint32_t width_ = 1;
  // Means over the members.
  Duration total_cost_{};     // Of this attempt's confirmed checkpoints.
  Duration last_cost_{};      // Of the last of them.
  Duration reported_cost_{};  // Of the pending one, so far.
};

}  // namespace neroli
