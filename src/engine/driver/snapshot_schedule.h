#pragma once

#include "engine/protocol/round_summary.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

using Seconds = std::chrono::duration<double>;

// Returns false if the search is so small that repeating it costs less than a checkpoint's files.
bool is_checkpoint_useful(const wire::SearchState& state, const SearchTuning& tuning);

// Returns false if a checkpoint of matrices after a replay would be large, and would cost more time
// than it is expected to save. The older checkpoint and the logs then protect the search.
bool is_checkpoint_after_replay_repaid(const wire::SearchState& state, const SearchTuning& tuning);

// Returns true if the work of `member_count` of `width` members is worth a checkpoint, so that no
// later failure replays it.
bool is_significant_share(std::size_t member_count, std::size_t width, const SearchTuning& tuning);

// Decides when the members of one attempt write snapshots, which bound the work that a power loss
// of all nodes repeats, and which of them are checkpoints, which bound it for losses of nodes.
class SnapshotSchedule {
 public:
  SnapshotSchedule(const Environment& environment, const SearchTuning& tuning)
      : environment_(environment), tuning_(tuning) {}

  // `state` is the state after the round that `summary` describes.
  void add_round(const wire::SearchState& state, const wire::RoundSummary& summary);

  // Requests what should follow the round that started with `state`.
  void add_directives(const wire::SearchState& state, wire::RoundSummary& directives) const;

 private:
  // Returns the time in which a node receives its workers' parts of a checkpoint.
  [[nodiscard]] Duration estimate_node_copy_time(const wire::SearchState& state) const;
  [[nodiscard]] bool is_node_checkpoint_due(const wire::SearchState& state) const;
  [[nodiscard]] bool needs_third_copy(const wire::SearchState& state) const;
  // Returns true if all members are nodes, and none has a significant share of the work.
  [[nodiscard]] bool is_wide_search(const wire::SearchState& state) const;
  [[nodiscard]] bool awaits_snapshot_size(const wire::SearchState& state) const;
  [[nodiscard]] bool is_snapshot_due(const wire::SearchState& state) const;
  // Returns true if a failure within the search's duration is likely, or would repeat a significant
  // share of its work. `cost_share` is the cost of a copy over the search's time so far.
  [[nodiscard]] bool must_expect_failure(const wire::SearchState& state, double unsaved_share,
                                         double cost_share) const;
  [[nodiscard]] bool is_checkpoint_due(const wire::SearchState& state) const;
  [[nodiscard]] bool is_gap_checkpoint_due(const wire::SearchState& state) const;

  const Environment& environment_;
  const SearchTuning& tuning_;
  TimePoint start_time_ = environment_.clock->get_time();
  std::uint64_t step_count_ = 0;             // Of this attempt, on several members.
  std::uint64_t checkpoint_step_count_ = 0;  // step_count_ at its last checkpoint.
  TimePoint checkpoint_time_ = start_time_;
  std::uint64_t checkpoint_bytes_ = 0;  // snapshot_bytes_ then, or in the first shared round.
  TimePoint snapshot_time_ = start_time_;
  // The members' means in the last round. A step writes about as much as a snapshot holds.
  std::uint64_t snapshot_bytes_ = 0;
  std::uint64_t free_disk_bytes_ = 0;
  std::uint64_t node_free_disk_bytes_ = 0;  // The least of the members that are nodes.
  std::size_t worker_count_ = 0;            // Among the last round's members.
  // Since snapshot_time_.
  Duration write_time_{};  // The mean over the members.
  bool has_spilled_ = false;
  bool has_full_log_ = false;
  // The logs need the pending checkpoint, whose copies advance. A later one would take as long.
  bool is_copying_ = false;
  std::uint64_t gap_count_ = 0;             // The members for which SearchLog::has_gap holds.
  std::uint64_t checkpoint_gap_count_ = 0;  // At the last checkpoint.
};

}  // namespace neroli
