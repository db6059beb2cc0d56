#pragma once

#include "engine/protocol/round_summary.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

// Decides when the members of one attempt write snapshots, which bound the work that a power loss
// of all nodes repeats, and when repeated failures or a full log make one of them a checkpoint.
class SnapshotSchedule {
 public:
  SnapshotSchedule(const SearchTuning& tuning, TimePoint start_time)
      : tuning_(tuning), snapshot_time_(start_time) {}

  // `state` is the state after the round that `summary` describes.
  void add_round(const wire::SearchState& state, const wire::RoundSummary& summary, TimePoint now);

  // Requests what should follow the round that started with `state`.
  void add_directives(const wire::SearchState& state, TimePoint now,
                      wire::RoundSummary& directives) const;

 private:
  const SearchTuning& tuning_;
  std::uint64_t step_count_ = 0;             // Of this attempt, on several members.
  std::uint64_t checkpoint_step_count_ = 0;  // step_count_ at its last checkpoint.
  TimePoint snapshot_time_;
  // Since that time.
  Duration write_time_{};  // The mean over the members.
  bool has_spilled_ = false;
  bool has_full_log_ = false;
};

}  // namespace neroli
