#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

// Takes members out of a running attempt. The balancer moves their ranges during ordinary rounds,
// and all members then remove them; see member_removal.h and spec/drain.pml. It belongs to the
// attempt's driver, and performs no I/O. Each `state` is the one after the driver's last round.
class MemberDrain {
 public:
  explicit MemberDrain(const SearchTuning& tuning) : tuning_(tuning) {}

  // A straggler has no deadline until it is added again for a stop. Its ranges move in one round,
  // because each round with them waits for it, and its log stays available.
  void add_member(NodeId node_id, bool is_straggler, TimePoint now);
  // Forgets a removed member, which can then exit, or join again.
  void release_member(NodeId node_id) { leavers_.erase(node_id); }

  void add_round(const wire::SearchState& state, Duration elapsed, TimePoint now);
  void add_directives(const wire::SearchState& state, wire::RoundSummary& directives);

  [[nodiscard]] bool contains(NodeId node_id) const { return leavers_.contains(node_id); }
  [[nodiscard]] bool is_draining() const { return round_count_ > 0; }
  // Returns true if `node_id` has been stopping for too long. Precondition: contains(node_id).
  [[nodiscard]] bool is_overdue(NodeId node_id, TimePoint now) const {
    return now >= leavers_.at(node_id).deadline.value_or(TimePoint::max());
  }
  // Returns true if the members that are not yet removed need a handover instead.
  [[nodiscard]] bool needs_handover(const wire::SearchState& state, TimePoint now) const;
  [[nodiscard]] std::vector<NodeId> list_removed_ids() const;
  // Returns the last step in which a removed member has taken part.
  [[nodiscard]] std::uint64_t get_removal_step() const { return removal_step_; }

  // Machines that have left, by a drain or a handover, keep their logs available until a checkpoint
  // of `step` or later has its copies. See spec/release.pml.
  void await_checkpoint(std::uint64_t step) { awaited_checkpoint_step_ = step; }
  // Keeps the SnapshotSchedule from replacing the awaited checkpoint, and so removing it, before
  // the next rounds can have confirmed it.
  void keep_pending_checkpoint(const wire::SearchState& state);
  // Ends that wait, unless it is for a later step. No member is copying the checkpoint of `step`.
  void record_end_of_copies(std::uint64_t step);
  // Returns true while such a machine must stay. After a signal, it has less time than in a resize.
  [[nodiscard]] bool awaits_checkpoint(const wire::SearchState& state, bool is_resize,
                                       Duration stop_duration) const;

 private:
  struct Leaver {
    std::optional<TimePoint> deadline;  // Only if it stops.
    bool is_removed = false;
  };

  void record_removal(Leaver& leaver, const wire::SearchState& state);
  [[nodiscard]] std::vector<std::uint32_t> list_slots(const wire::SearchState& state) const;
  // Returns the number of rounds that can move ranges within timeout_.
  [[nodiscard]] std::int64_t count_available_rounds() const;

  const SearchTuning& tuning_;
  std::map<NodeId, Leaver> leavers_;  // At most one per machine.
  std::uint32_t round_count_ = 0;     // For the next directive; 0 if no member is draining.
  std::uint64_t removal_step_ = 0;
  std::size_t lost_log_count_ = 0;  // Of the members that have stopped since the last checkpoint.
  bool requests_checkpoint_ = false;
  std::uint64_t awaited_checkpoint_step_ = 0;  // 0 if there is none.
  std::uint64_t keep_end_step_ = 0;            // See keep_pending_checkpoint.
  Duration timeout_{};                         // Of a stop at the current width.
  Duration round_time_{};                      // A moving average.
  std::optional<TimePoint> round_end_time_;
};

}  // namespace neroli
