#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/memory_accountant.h"
#include "search/local/role_runs.h"
#include "search/moves/position_space.h"
#include "search/step/depth_stepper.h"

namespace neroli {

inline constexpr std::uint64_t kCommandMergeThresholdBytes = std::uint64_t{32} << 20;

struct LocalSearchLimits {
  std::uint64_t max_positions = std::numeric_limits<std::uint64_t>::max();
  MemoryAccountant memory_accountant = MemoryAccountant();
  std::stop_token stop_token = {};
  // The candidates of a depth can repeat each position hundreds of times. They are merged at this
  // size, and again whenever it has doubled.
  std::uint64_t merge_threshold_bytes = std::numeric_limits<std::uint64_t>::max();
};

enum class LocalSearchState : std::uint8_t {
  kRunning,
  kComplete,
  kPositionLimit,
  kMemoryLimit,
  kStopped
};

// Runs the depth step on the calling thread, in memory, and keeps only the last depths.
// Not thread-safe.
class LocalSearch {
 public:
  // Depth 0 is the puzzle's start.
  LocalSearch(std::shared_ptr<const PositionSpace> space, LocalSearchLimits limits);

  // Completes the search. Unless it then has no goal position or has exceeded a limit, starts a new
  // one whose depth 0 is all goal positions. Returns the count of the first search's positions.
  // Precondition: no depth is complete.
  std::uint64_t restart_from_goals();

  // Completes the next depth. Returns false, and leaves kRunning, if it is empty or over a limit.
  bool complete_next_depth();

  [[nodiscard]] LocalSearchState get_state() const { return state_; }
  [[nodiscard]] const PositionSpace& get_space() const { return *space_; }
  // Returns the sum over the completed depths.
  [[nodiscard]] std::uint64_t get_position_count() const { return position_count_; }

  // These describe the depth that complete_next_depth has just completed. Keys are in any order.
  [[nodiscard]] std::uint64_t get_depth() const { return depth_count_ - 1; }
  [[nodiscard]] bool has_goal() const { return !runs_[kGoalRole].empty(); }
  // The result is not reserved, and can be many times as large as the search's memory.
  [[nodiscard]] std::vector<KeyWord> list_keys() const;
  // Visits the positions of kPreviousRole (all of the depth) or kGoalRole, in constant memory.
  void visit_keys(RunRole role,
                  const std::function<void(std::span<const KeyWord> keys)>& visit) const;
  void visit_positions(RunRole role, const std::function<void(const Position&)>& visit) const;

  // Returns the keys of the greatest depth. Precondition: the state is kComplete.
  [[nodiscard]] std::vector<KeyWord> list_deepest_keys() const;

 private:
  [[nodiscard]] std::vector<KeyWord> decode_role(RunRole role) const;
  StepOutput run_step();
  // Returns the new size of `runs`, which `reservation_` covers. Can leave kRunning.
  std::uint64_t merge_candidate_runs(std::vector<OwnedRun>& runs);
  // Extends `reservation_`, or enters kMemoryLimit and returns false.
  bool reserve_bytes(std::uint64_t byte_count);
  // The same up to the size of all runs between two steps, or shrinks it to that.
  bool update_reservation();

  std::shared_ptr<const PositionSpace> space_;
  LocalSearchLimits limits_;
  std::unique_ptr<DepthStepper> stepper_;
  PartitionMap partition_map_;
  StepInput input_;  // Reused, because most depths of a small puzzle cost less than allocating it.
  RoleRuns runs_;
  std::vector<OwnedRun> goal_runs_;  // Those that restart_from_goals has collected so far.
  std::uint64_t goal_run_bytes_ = 0;
  MemoryReservation reservation_;
  LocalSearchState state_ = LocalSearchState::kRunning;
  std::uint64_t depth_count_ = 0;
  std::uint64_t position_count_ = 0;
};

// Continues `search` up to its first depth with a goal position, and returns that depth. Returns
// std::nullopt if the search ends first, or completes `max_depth` without one.
std::optional<std::uint64_t> find_goal_depth(LocalSearch& search, std::uint64_t max_depth);

}  // namespace neroli
