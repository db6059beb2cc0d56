#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/errors.h"
#include "puzzle/component_hash.h"
#include "search/bounds/lower_bound.h"
#include "search/runs/payload_pool.h"
#include "search/runs/run.h"
#include "search/runs/run_role.h"
#include "search/step/candidate_sample.h"

namespace neroli {

// Everything that is known about some prefix intervals before step `depth`.
struct StepInput {
  std::uint64_t depth = 0;
  std::vector<PrefixInterval> intervals = {};  // Ascending and disjoint.
  // Slices may overlap each other, and may contain records outside the intervals, which are
  // ignored.
  RoleArray<std::vector<RunSlice>> slices = {};
  const PartitionMap* partition_map = nullptr;  // The owners of the output.
  PayloadPool* payload_pool = nullptr;          // If not null, it has buffers for the output.
  // If false, the step spends no time on making its candidates for other owners smaller.
  bool shrinks_sent_records = true;
  bool has_parity = false;  // True only if no move connects two positions of one depth.
  // The step has no slices, and only builds the tables of its intervals. See list_table_loads.
  bool prepares_tables = false;
  bool find_smallest_goal = false;
  // False if neither find_keys nor find_smallest_key will read this depth. Equal in a replay.
  bool is_depth_queried = true;
  bool collect_goals = false;       // Write the goal positions in kGoalRole.
  bool collect_sample = false;      // Fill StepOutput::sample_keys.
  bool samples_candidates = false;  // Fill PrefixWork::candidates.
  // If not null, it receives each goal position that the step counts, or each position.
  ComponentHasher* hasher = nullptr;
  bool hashes_all_positions = false;
  // A step whose output exceeds the limit passes lists of it to the function, which empties them.
  std::uint64_t output_byte_limit = std::numeric_limits<std::uint64_t>::max();
  std::function<void(RunRole, std::vector<OwnedRun>&)> drain_runs = nullptr;
  bool drains_positions = false;  // Single positions also drain their depth and its goals.
  // A step calls this after every few milliseconds of work, with the positions that it has counted
  // since, and any of their successors as keys of the PositionSpace. It throws to end the step.
  std::function<void(std::uint64_t position_count, std::span<const KeyWord> successor_keys)>
      report_progress = [](std::uint64_t, std::span<const KeyWord>) {};
  // A step that counts positions late then adds any that it holds uncounted to that progress.
  bool has_position_limit = false;
  // The search ends with the depth of its first goal position, so that progress must not include
  // a position of a greater depth than the step's.
  bool ends_at_goal = false;
  // With find_smallest_goal, the step may report any goal among its successors, with goal_delay 1.
  bool tests_successors = false;
  bool is_last_depth = false;  // No step reads the successors, so the step may omit them.
  // If not null, the step drops each successor whose depth plus bound exceeds move_limit. Only
  // unweighted single positions support it.
  const LowerBound* bound = nullptr;
  std::uint64_t move_limit = 0;
  std::stop_token stop_token = {};  // After a stop request, the caller discards the output.

  // For long work that has no progress to report.
  void throw_if_stopped() const {
    if (stop_token.stop_requested()) throw TaskStoppedError();
  }
};

// The time that a reference processor takes for one prefix, estimated from counts.
struct PrefixWork {
  KeyWord prefix = 0;
  std::uint64_t nanoseconds = 0;
  CandidateSample candidates = {};  // Those that it has written, for any owner.
  std::uint64_t record_bytes = 0;   // Of its last two depths, which a new owner would need.
};

struct StepOutput {
  // By the role that they have in the next step, which also receives the input runs that have a
  // get_next_role.
  RoleArray<std::vector<OwnedRun>> runs;
  RoleArray<KeyDigest> read_digests;  // Of the input that was inside the intervals.

  // Element i counts positions of depth first_counted_depth + i. All steps together count each
  // position once, and each goal position once in `goal_count`.
  std::uint64_t first_counted_depth = 0;
  std::vector<std::uint64_t> position_counts;
  std::uint64_t goal_count = 0;
  std::vector<std::uint64_t> component_sums;  // The owner of StepInput::hasher sets them.
  // Later steps can still count positions of this many depths, up to the step's own.
  std::uint64_t unfinished_depth_count = 0;
  // Their number. Only with has_position_limit and ends_at_goal.
  std::uint64_t uncounted_position_count = 0;

  std::uint64_t expanded_record_count = 0;
  // Records that a later step must expand or count. The search ends with the first depth that has
  // neither expanded nor pending records.
  std::uint64_t pending_record_count = 0;
  std::uint64_t successor_count = 0;
  // Only of a representation with table loads: the ascending prefixes that the step has visited,
  // and the same estimate for the tables that it has built.
  std::vector<PrefixWork> prefix_work;
  std::uint64_t table_nanoseconds = 0;
  // The least depth plus finite bound of the dropped successors, which can include known positions.
  std::optional<std::uint64_t> min_pruned_length;

  // Keys of the PositionSpace: the smallest goal position of the step's depth plus `goal_delay`,
  // which is the least that it has counted, and a few positions near its depth.
  std::uint32_t goal_delay = 0;
  std::optional<Key> smallest_goal;
  std::vector<KeyWord> sample_keys;
};

inline constexpr std::size_t kMaxSampleKeyCount = 16;

// Completes one depth of the transposition table, and expands it. Owns scratch memory, so only one
// thread may use it at a time, but keeps nothing of a search between two steps.
class DepthStepper {
 public:
  virtual ~DepthStepper() = default;

  // However the prefixes are divided into steps, and whatever the order and repetition of the
  // candidates, the next step's kPreviousRole has the same digest. Throws CorruptDataError or
  // RepresentationError.
  virtual StepOutput run_step(const StepInput& input) = 0;

  // Returns the scratch memory beyond its limit, which it has charged, and holds until destruction.
  [[nodiscard]] virtual std::uint64_t get_excess_bytes() const { return 0; }
};

}  // namespace neroli
