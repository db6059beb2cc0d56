#include "search/representation_catalog.h"
#include <numeric>
#include <utility>
#include "base/errors.h"
#include "search/labels/label_choice.h"
#include "search/labels/label_representation.h"
#include "search/matrices/matrix_choice.h"
#include "search/matrices/matrix_representation.h"
#include "search/positions/position_representation.h"

namespace neroli {
namespace {

// The share of the matrices' moves that leave a machine grows with the machines, until single
// positions are faster. journal/distributed-matrices.md has the measurements.
constexpr std::size_t kMaxMatrixMachineCount = 24;

bool can_matrices_use_machines(const MatrixPlan& plan, double machine_count) {
  constexpr double kPositionsPerMachinePair = 3e6;
  constexpr double kPositionsPerLineAndMachine = 9;
  return plan.graph.count_words() >=
         (machine_count - 1) * std::max(kPositionsPerMachinePair * machine_count,
                                        kPositionsPerLineAndMachine * plan.estimate_size());
}

}  // namespace

RepresentationCatalog::RepresentationCatalog(Puzzle puzzle,
                                             std::shared_ptr<const PositionSpace> space,
                                             MemoryAccountant accountant)
    : puzzle_(std::move(puzzle)), space_(std::move(space)), accountant_(std::move(accountant)) {}

RepresentationChoice RepresentationCatalog::choose_first(RepresentationKind requested_kind,
                                                         std::uint64_t max_position_count,
                                                         std::size_t machine_count) {
  if (requested_kind == RepresentationKind::kLabels) {
    return {requested_kind, labels::choose_label_parameters(puzzle_)};
  }
  if (requested_kind == RepresentationKind::kAuto) {
    const std::optional<std::uint32_t> parameters = labels::propose_label_parameters(puzzle_);
    if (parameters) return {RepresentationKind::kLabels, *parameters};
    if (get_weighted_space() && !expects_matrices(max_position_count, machine_count)) {
      return kWeightedPositions;
    }
  }
  if (requested_kind != RepresentationKind::kMatrices) return {};
  return keep_matrix_plan(
      choose_matrix_plan(puzzle_, get_matrix_plan_limits(accountant_.get_capacity_bytes())));
}

bool RepresentationCatalog::expects_matrices(std::uint64_t max_position_count,
                                             std::size_t machine_count) {
  if (machine_count > kMaxMatrixMachineCount) return false;
  const std::shared_ptr<const MatrixPlan> plan =
      propose_dense_matrix_plan(puzzle_, max_position_count, accountant_.get_capacity_bytes());
  if (!plan || !can_matrices_use_machines(*plan, static_cast<double>(machine_count))) return false;
  keep_matrix_plan(plan);
  return true;
}

bool RepresentationCatalog::is_choice_due(std::span<const std::uint64_t> histogram,
                                          std::uint64_t position_count,
                                          std::size_t machine_count) const {
  return puzzle_.kind == PuzzleKind::kSliding && machine_count <= kMaxMatrixMachineCount &&
         is_matrix_choice_due(histogram, position_count);
}

RepresentationChoice RepresentationCatalog::choose_next(std::span<const std::uint64_t> histogram,
                                                        std::uint64_t max_position_count,
                                                        std::size_t machine_count) {
  if (!can_any_plan_break_even(histogram, max_position_count)) return {};
  const std::uint64_t position_count = std::reduce(histogram.begin(), histogram.end());
  const std::uint64_t memory_bytes = accountant_.get_capacity_bytes();
  std::shared_ptr<const MatrixPlan> plan = get_kept_plan();
  if (!plan)
    plan = propose_matrix_plan(puzzle_, position_count, memory_bytes, failed_position_count_);
  if (!plan) {
    failed_position_count_ = position_count;
    return {};
  }
  const RepresentationChoice choice = keep_matrix_plan(plan);
  if (!can_matrices_use_machines(*plan, static_cast<double>(machine_count))) return {};
  return are_matrices_faster(*plan, histogram, max_position_count, memory_bytes)
             ? choice
             : RepresentationChoice();
}

RepresentationChoice RepresentationCatalog::choose_small_matrices() {
  constexpr std::size_t kMaxSize = 10'000;
  try {
    return keep_matrix_plan(
        choose_matrix_plan(puzzle_, {.node_count = kMaxSize, .move_count = kMaxSize}));
  } catch (const RepresentationError&) {
    return {};
  }
}

RepresentationChoice RepresentationCatalog::keep_matrix_plan(
    const std::shared_ptr<const MatrixPlan>& plan) {
  const std::scoped_lock lock(plan_mutex_);
  matrix_plan_ = plan;
  plan_memory_ = accountant_.charge_bytes(plan->graph.count_nodes() * kGraphBytesPerNode);
  return {RepresentationKind::kMatrices, plan->orientation};
}

std::shared_ptr<const MatrixPlan> RepresentationCatalog::get_kept_plan() {
  const std::scoped_lock lock(plan_mutex_);
  return matrix_plan_;
}

std::shared_ptr<const Representation> RepresentationCatalog::create_matrices(
    Orientation orientation) {
  std::shared_ptr<const MatrixPlan> plan = get_kept_plan();
  if (!plan || plan->orientation != orientation) {
    plan = std::make_shared<MatrixPlan>(puzzle_, orientation,
                                        get_matrix_plan_limits(accountant_.get_capacity_bytes()));
    keep_matrix_plan(plan);
  }
  return create_matrix_representation(std::move(plan), space_, accountant_);
}

const Representation& RepresentationCatalog::get_representation(RepresentationChoice choice) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const Representation>& representation = representations_[choice];
  if (!representation && choice.kind == RepresentationKind::kLabels) {
    representation =
        labels::create_label_representation(puzzle_, choice.parameters, space_, accountant_);
  }
  if (!representation && choice.kind == RepresentationKind::kMatrices) {
    representation = create_matrices(choice.parameters);
  }
  if (!representation) {
    representation = create_position_representation(
        choice == kWeightedPositions ? get_weighted_space() : space_);
  }
  return *representation;
}

const std::shared_ptr<const PositionSpace>& RepresentationCatalog::get_weighted_space() {
  std::call_once(weighted_space_flag_,
                 [this] { weighted_space_ = create_weighted_space(puzzle_); });
  return weighted_space_;
}

}  // namespace neroli
