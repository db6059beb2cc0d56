#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <vector>

#include "search/local/role_runs.h"
#include "search/representation_catalog.h"

namespace neroli {

// A RetainedSearch, or its user, has exceeded its memory.
class SearchMemoryError : public std::runtime_error {
 public:
  SearchMemoryError() : std::runtime_error("the search exceeds its memory") {}
};

// Searches from the start in this process, in the fastest representation, and keeps every depth in
// memory for lookups. Its methods throw SearchMemoryError. Not thread-safe.
class RetainedSearch {
 public:
  // `puzzle` and `threads` must outlive this object.
  RetainedSearch(const Puzzle& puzzle, std::shared_ptr<const PositionSpace> space,
                 MemoryAccountant accountant, const ParallelContext& threads,
                 RepresentationKind kind = RepresentationKind::kAuto);

  // Completes the next depth. Returns false if it is empty.
  bool complete_next_depth();
  [[nodiscard]] std::uint64_t get_depth_count() const { return layers_.size(); }
  // Returns the least depth of a goal position, once that depth is complete.
  [[nodiscard]] std::optional<std::uint64_t> get_goal_depth() const { return goal_depth_; }

  // Returns the ascending goal keys of `depth`, and possibly some of smaller depths.
  std::vector<KeyWord> list_goal_keys(std::uint64_t depth);
  // Returns those of the ascending `keys` that have `depth`, in order.
  std::vector<KeyWord> find_keys(std::span<const KeyWord> keys, std::uint64_t depth);

 private:
  struct Layer {
    const Representation* representation = nullptr;
    std::vector<OwnedRun> runs;
  };

  void start_search(RepresentationChoice choice);
  [[nodiscard]] std::vector<PrefixInterval> divide_prefixes() const;
  StepOutput run_task(PrefixInterval interval);
  bool run_step();
  void charge_runs(std::span<const OwnedRun> runs);

  std::shared_ptr<const PositionSpace> space_;
  MemoryAccountant accountant_;
  const ParallelContext& threads_;
  RepresentationCatalog catalog_;
  RepresentationCatalog::Pin pin_ = catalog_.pin_representations();
  bool may_change_representation_;
  RepresentationChoice choice_;
  const Representation* representation_ = nullptr;
  PartitionMap partition_map_;
  RoleRuns runs_;
  std::vector<Layer> layers_;
  std::vector<std::uint64_t> histogram_;  // Only right for single positions.
  std::optional<std::uint64_t> goal_depth_;
  std::uint64_t layer_bytes_ = 0;

  std::mutex mutex_;  // Guards the rest during a step.
  MemoryReservation memory_ = accountant_.charge_bytes(0);
  RoleRuns output_runs_;
  std::vector<std::unique_ptr<DepthStepper>> idle_steppers_;
};

// Runs `work` with a context whose parts run on `thread_count` threads.
void run_with_threads(std::size_t thread_count,
                      const std::function<void(const ParallelContext&)>& work);

}  // namespace neroli
