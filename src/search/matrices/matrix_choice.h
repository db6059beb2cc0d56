#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "search/matrices/matrix_plan.h"

namespace neroli {

// Returns the limits of a plan on a node whose tables and runs can take `memory_bytes`.
MatrixPlanLimits get_matrix_plan_limits(std::uint64_t memory_bytes);

// Returns the plan of the best orientation that a short search finds. If `is_optional`, it stops at
// a plan that single positions are faster than. Throws RepresentationError.
std::shared_ptr<const MatrixPlan> choose_matrix_plan(const Puzzle& puzzle,
                                                     const MatrixPlanLimits& limits,
                                                     bool is_optional = false);

// A search of single positions reconsiders matrices whenever its count has doubled. Both arguments
// describe its complete depths of single positions.
bool is_matrix_choice_due(std::span<const std::uint64_t> histogram, std::uint64_t position_count);

// Returns the `position_count` for propose_matrix_plan: at most that of `histogram`, and 0 if
// are_matrices_faster is false for every plan.
std::uint64_t compute_plan_budget(std::span<const std::uint64_t> histogram,
                                  std::uint64_t max_position_count);

// Returns nullptr if a plan would cost too much beside the search of `position_count`
// positions. `failed_position_count` is that of an earlier call that returned nullptr, or 0.
std::shared_ptr<const MatrixPlan> propose_matrix_plan(const Puzzle& puzzle,
                                                      std::uint64_t position_count,
                                                      MatrixPlanLimits limits,
                                                      std::uint64_t failed_position_count = 0);

// Returns a plan only if its matrices are likely to be faster than even weighted positions.
std::shared_ptr<const MatrixPlan> propose_dense_matrix_plan(const Puzzle& puzzle,
                                                            std::uint64_t max_position_count,
                                                            std::uint64_t memory_bytes,
                                                            const MatrixPlanLimits& limits);

// Returns the least `memory_bytes` whose limits admit `plan`.
std::uint64_t compute_min_memory_bytes(const MatrixPlan& plan);

// Returns true if a search without a goal position should postpone its conversion: the tables would
// take several times as long as the search so far, and waiting hardly delays the final result.
bool should_await_goal(const MatrixPlan& plan, std::span<const std::uint64_t> histogram);

// Returns false if single positions are faster on so many machines, even if all are reachable.
bool can_matrices_use_machines(const MatrixPlan& plan, std::size_t machine_count);

// Returns true if the rest of the search is likely to repay the plan's tables. The search is
// assumed to end at `max_position_count` positions, at the latest.
bool are_matrices_faster(const MatrixPlan& plan, std::span<const std::uint64_t> histogram,
                         std::uint64_t max_position_count, std::uint64_t memory_bytes);

}  // namespace neroli
