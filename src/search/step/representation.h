#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>
#include "search/runs/record_run.h"
#include "search/step/depth_stepper.h"

namespace neroli {

struct MergedRuns {
  std::vector<OwnedRun> runs;
  KeyDigest input_digest;  // Of the input inside the intervals, with its duplicates.
};

// Calls the visitor for each run of a set whose bounds satisfy the filter. A run can be on a disk,
// and is valid only during its call.
using RunFilter = std::function<bool(const PrefixInterval&)>;
using RunVisitor = std::function<void(const Run&)>;
using RunSource = std::function<void(const RunFilter&, const RunVisitor&)>;
using NeighborVisitor =
    std::function<void(KeyWord prefix, std::span<const std::uint32_t> neighbors)>;
using KeyVisitor = std::function<void(std::span<const KeyWord> keys)>;

// Defines the records that partition one puzzle's positions. The engine moves, spills and recovers
// runs of records by their prefixes alone. Single positions cross this interface as keys of the
// puzzle's PositionSpace.
//
// The records are a pure function of the puzzle and the RepresentationChoice. Every method is
// thread-safe, can take long, and can throw CorruptDataError or RepresentationError, and
// TaskStoppedError within a StopScope. The defaults are for the runs of record_run.h.
class Representation {
 public:
  virtual ~Representation() = default;

  // The stepper must not outlive this object. Precondition: scratch_byte_limit >= 2 MiB.
  [[nodiscard]] virtual std::unique_ptr<DepthStepper> create_stepper(
      std::size_t scratch_byte_limit) const = 0;

  // Returns the runs that stand for the ascending `keys` in `role`. A search starts with one
  // candidate. One that changes its representation converts all its keys, in any number of calls.
  [[nodiscard]] virtual std::vector<OwnedRun> encode_keys(
      RunRole role, std::span<const KeyWord> keys, const PartitionMap& partition_map) const = 0;

  // Passes the first of every `stride` positions of `run` to `visit`, in any order. Only a
  // representation that a search can leave overrides it. Precondition: `run` is of a complete
  // depth.
  virtual void visit_keys(const Run& /*run*/, std::uint64_t /*stride*/,
                          const KeyVisitor& /*visit*/) const {}

  // Returns those of the ascending `keys` that have `depth` by the runs of `source`, in any order.
  // Precondition: those were in kPreviousRole after step `depth`.
  [[nodiscard]] virtual std::vector<KeyWord> find_keys(std::span<const KeyWord> keys,
                                                       std::uint64_t depth,
                                                       const RunSource& source) const = 0;

  // Passes the goal positions that have `depth` by `run` to `visit`, in any order and number of
  // times. It can add goals of smaller depths, and a weighted search adds those of every delay.
  // Precondition: `run` was in kPreviousRole after step `depth`.
  virtual void visit_goal_keys(const Run& run, std::uint64_t depth,
                               const KeyVisitor& visit) const = 0;

  // Returns a lower bound of the distinct positions that visit_goal_keys passes. A representation
  // overrides it if a run can stand for far more positions than it has bits.
  [[nodiscard]] virtual std::uint64_t count_min_goals(const Run& /*run*/,
                                                      std::uint64_t /*depth*/) const {
    return 0;
  }

  // Returns the smallest of the positions that have `depth` by `run`, or an empty key if there is
  // none. Precondition: `run` was in kPreviousRole after step `depth`.
  [[nodiscard]] virtual Key find_smallest_key(const Run& run, std::uint64_t depth) const = 0;

  [[nodiscard]] virtual std::vector<OwnedRun> split_run(const Run& run,
                                                        const PartitionMap& partition_map) const {
    return split_record_run(run, partition_map);
  }

  // Returns, by prefix from 0, the cost of the tables that its owner must build, as a number of
  // keys. A representation without such tables returns none.
  [[nodiscard]] virtual std::vector<std::uint32_t> list_table_loads() const { return {}; }
  // Returns true if prefixes that are half of that load apart peak on opposite sides of the mean.
  [[nodiscard]] virtual bool has_complementary_halves() const { return false; }

  // Visits, in ascending order, the prefixes of `intervals` whose tables exist. The ascending
  // neighbors of a prefix include all others whose steps can write a candidate for it.
  virtual void visit_neighbors(std::span<const PrefixInterval> /*intervals*/,
                               const NeighborVisitor& /*visit*/) const {}

  // Returns the size of the tables that its steps add to, and that cannot be evicted on their own.
  [[nodiscard]] virtual std::size_t get_growing_table_bytes() const { return 0; }

  // Returns the union of the candidates inside input.intervals, or std::nullopt if that would not
  // be smaller than they are.
  [[nodiscard]] virtual std::optional<MergedRuns> merge_candidates(
      const StepInput& /*input*/) const {
    return std::nullopt;
  }
  // Returns the bytes that merge_candidates or a step holds for each of its input slices.
  [[nodiscard]] virtual std::size_t get_slice_scratch_size() const { return sizeof(RecordView); }

  // Returns the runs of `source`, which are in kAcceptedRole, without the positions of
  // `removed_runs`. Only a representation whose steps write that role overrides it.
  [[nodiscard]] virtual std::vector<OwnedRun> subtract_runs(
      const RunSource& /*source*/, std::span<const OwnedRun> /*removed_runs*/,
      const PartitionMap& /*partition_map*/) const {
    return {};
  }
};

}  // namespace neroli
