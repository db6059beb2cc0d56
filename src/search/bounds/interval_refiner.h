#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "search/bounds/graph_split.h"

namespace neroli {

// Refines the abstraction of a lot for ascending move limits, until the graph of a limit has a
// solution of the lot itself (docs/lower-bounds.md). Its steps are a pure function of the model: a
// budget only decides where they pause.
class IntervalRefiner {
 public:
  enum class Outcome : std::uint8_t {
    kUnknown,     // The budget does not suffice.
    kRefuted,     // No solution is within the limit.
    kUnsolvable,  // The abstraction has no solution of any length.
    kSolved,      // get_graph() has all optimal solutions, and they are within the limit.
  };

  // `model` must outlive this object.
  explicit IntervalRefiner(const LotModel& model);

  // The result depends only on `move_limit` and `budget`, and not on earlier calls. Throws
  // TaskStoppedError, after which a later call can continue.
  Outcome decide_limit(std::uint32_t move_limit, BoundCost budget, const ParallelContext& context);

  // After kSolved, the graph never changes.
  [[nodiscard]] const IntervalGraph& get_graph() const { return graph_; }

 private:
  // These return false, with the state unchanged, if the step needs over `max_byte_count` bytes.
  bool run_step(std::uint64_t max_byte_count, const ParallelContext& context);
  bool apply_best_refinement(const std::vector<Refinement>& refinements,
                             std::uint64_t max_byte_count, const ParallelContext& context);
  void finish_limit(Outcome outcome);

  const LotModel& model_;
  LotLandmarks landmarks_;
  IntervalGraph graph_;
  // Each limit applies those of the earlier limits first, because each graph prunes the next.
  std::vector<Refinement> refinements_;
  std::size_t applied_count_ = 0;
  BoundCost cost_;                      // Of all steps so far.
  std::vector<BoundCost> limit_costs_;  // The value of cost_ at the end of each limit.
  Outcome last_outcome_ = Outcome::kRefuted;
  std::optional<std::size_t> solved_node_count_;  // Of the first graph with a real solution.
};

}  // namespace neroli
