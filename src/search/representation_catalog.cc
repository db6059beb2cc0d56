#include "search/representation_catalog.h"
#include <cmath>
#include <utility>
#include "base/errors.h"
#include "base/probe.h"
#include "search/labels/column_automaton.h"
#include "search/labels/label_choice.h"
#include "search/labels/label_representation.h"
#include "search/matrices/matrix_choice.h"
#include "search/matrices/matrix_representation.h"
#include "search/positions/position_representation.h"

namespace neroli {

MemoryAccountant create_table_budget(const MemoryAccountant& accountant) {
  return MemoryAccountant(accountant.get_capacity_bytes() / 2);
}

// The memory of one matrix plan, in the node's accountant and in the table budget.
class RepresentationCatalog::PlanMemory {
 public:
  explicit PlanMemory(const RepresentationCatalog& catalog)
      : accountant_(catalog.accountant_), budget_(catalog.table_budget_) {}

  // Returns the limits of a construction that charges this object as it grows. It fails when all
  // tables exceed `budget_count` budgets.
  MatrixPlanLimits create_limits(const std::stop_token& stop_token, double budget_count = 1) {
    MatrixPlanLimits limits = get_matrix_plan_limits(accountant_.get_capacity_bytes());
    limits.report_progress = [this, stop_token, budget_count](std::size_t node_count) {
      if (stop_token.stop_requested()) throw TaskStoppedError();
      set_node_count(node_count);
      budget_.restore_headroom();
      if (static_cast<double>(budget_.get_reserved_bytes()) >
          budget_count * static_cast<double>(budget_.get_capacity_bytes())) {
        record_probe("search.table_budget_exhausted");
        was_refused_ = true;
        throw RepresentationError("other jobs are using the memory for the plans of bit matrices",
                                  RepresentationLimit::kTableBudget);
      }
      accountant_.restore_headroom();
    };
    return limits;
  }

  void set_node_count(std::size_t node_count) {
    node_memory_.set_byte_count(node_count * kGraphBytesPerNode);
    budget_memory_.set_byte_count(node_count * kGraphBytesPerNode);
  }
  [[nodiscard]] std::uint64_t get_byte_count() const { return node_memory_.get_byte_count(); }
  [[nodiscard]] bool was_refused() const { return was_refused_; }

 private:
  MemoryAccountant accountant_;
  MemoryAccountant budget_;
  MemoryReservation node_memory_ = accountant_.charge_bytes(0);
  MemoryReservation budget_memory_ = budget_.charge_bytes(0);
  bool was_refused_ = false;
};

RepresentationCatalog::RepresentationCatalog(const Puzzle& puzzle,
                                             std::shared_ptr<const PositionSpace> space,
                                             MemoryAccountant accountant,
                                             MemoryAccountant table_budget, FileSystem* file_system)
    : puzzle_(puzzle),
      space_(std::move(space)),
      accountant_(std::move(accountant)),
      table_budget_(std::move(table_budget)),
      file_system_(file_system) {
  const auto evict = [this](std::uint64_t /*byte_count*/) { evict_representations(); };
  evictors_ = {accountant_.add_evictor(evict), table_budget_.add_evictor(evict)};
}

RepresentationCatalog::Pin RepresentationCatalog::pin_representations() {
  const std::scoped_lock lock(pins_->mutex);
  ++pins_->count;
  return {pins_.get(), [pins = pins_](void* /*pointer*/) {
            const std::scoped_lock release_lock(pins->mutex);
            --pins->count;
          }};
}

// Without a pin, no other thread accesses representations_. They are destroyed after the unlock.
void RepresentationCatalog::evict_representations() {
  std::unique_lock lock(pins_->mutex);
  if (pins_->count > 0) return;
  std::unique_lock plan_lock(plan_mutex_);
  growing_table_memory_.set_byte_count(0);
  const std::shared_ptr<PlanMemory> memory = std::move(plan_memory_);
  const std::shared_ptr<const MatrixPlan> plan = std::move(matrix_plan_);
  const auto representations = std::exchange(representations_, {});
  plan_lock.unlock();
  lock.unlock();
  if (!representations.empty()) record_probe("search.evict_representations");
}

void RepresentationCatalog::charge_growing_tables(const Representation& representation) {
  const std::size_t byte_count = representation.get_growing_table_bytes();
  if (const std::scoped_lock lock(plan_mutex_);
      byte_count > growing_table_memory_.get_byte_count()) {
    growing_table_memory_.set_byte_count(byte_count);
  } else {
    return;
  }
  table_budget_.restore_headroom();
}

std::uint64_t RepresentationCatalog::compute_min_capacity_bytes() {
  const std::scoped_lock lock(plan_mutex_);
  return std::min(accountant_.get_capacity_bytes(),
                  std::max(labels::kCapacityPerTableByte * growing_table_memory_.get_byte_count(),
                           matrix_plan_ ? compute_min_memory_bytes(*matrix_plan_) : 0));
}

bool RepresentationCatalog::exceeds_table_budget() {
  constexpr std::uint64_t kMinSignificantBytes = 256 << 10;
  if (table_budget_.get_reserved_bytes() <= table_budget_.get_capacity_bytes()) return false;
  const std::scoped_lock lock(plan_mutex_);
  return growing_table_memory_.get_byte_count() +
             (plan_memory_ ? plan_memory_->get_byte_count() : 0) >=
         kMinSignificantBytes;
}

RepresentationChoice RepresentationCatalog::choose_first(RepresentationKind requested_kind,
                                                         std::uint64_t max_position_count,
                                                         std::size_t machine_count,
                                                         const std::stop_token& stop_token) {
  if (requested_kind == RepresentationKind::kLabels) {
    return {requested_kind,
            labels::choose_label_parameters(puzzle_, accountant_.get_capacity_bytes())};
  }
  if (requested_kind == RepresentationKind::kAuto) {
    const std::optional<std::uint32_t> parameters =
        labels::propose_label_parameters(puzzle_, accountant_.get_capacity_bytes());
    if (parameters) return {RepresentationKind::kLabels, *parameters};
    if (get_weighted_space() && !expects_matrices(max_position_count, machine_count, stop_token)) {
      return kWeightedPositions;
    }
  }
  if (requested_kind != RepresentationKind::kMatrices) return {};
  // Another job with this puzzle may pin the plan, which would then count twice.
  if (const auto plan = get_kept_plan()) return {requested_kind, plan->parameters};
  const auto memory = std::make_shared<PlanMemory>(*this);
  return keep_matrix_plan(
      choose_matrix_plan(puzzle_, memory->create_limits(stop_token, has_share_ ? 2 : 1)), memory);
}

// Spilling costs matrices about as much as it costs single positions.
std::uint64_t RepresentationCatalog::get_table_capacity_bytes() const {
  return file_system_ == nullptr ? accountant_.get_capacity_bytes() : UINT64_MAX;
}

bool RepresentationCatalog::expects_matrices(std::uint64_t max_position_count,
                                             std::size_t machine_count,
                                             const std::stop_token& stop_token) {
  const auto memory = std::make_shared<PlanMemory>(*this);
  const std::shared_ptr<const MatrixPlan> plan = propose_dense_matrix_plan(
      puzzle_, max_position_count, get_table_capacity_bytes(), memory->create_limits(stop_token));
  if (!plan || !can_matrices_use_machines(*plan, machine_count)) return false;
  keep_matrix_plan(plan, memory);
  return true;
}

bool RepresentationCatalog::is_choice_due(std::span<const std::uint64_t> histogram,
                                          std::uint64_t position_count) const {
  return puzzle_.kind == PuzzleKind::kSliding && is_matrix_choice_due(histogram, position_count);
}

RepresentationChoice RepresentationCatalog::choose_next(std::span<const std::uint64_t> histogram,
                                                        std::uint64_t max_position_count,
                                                        std::size_t machine_count, bool awaits_goal,
                                                        const std::stop_token& stop_token) {
  const std::uint64_t budget = compute_plan_budget(histogram, max_position_count);
  if (budget == 0) return {};
  std::shared_ptr<const MatrixPlan> plan = get_kept_plan();
  if (!plan) {
    const auto memory = std::make_shared<PlanMemory>(*this);
    plan = propose_matrix_plan(puzzle_, budget, memory->create_limits(stop_token),
                               failed_position_count_);
    if (!plan) {
      if (!memory->was_refused() && budget > failed_position_count_)
        failed_position_count_ = budget;
      return {};
    }
    keep_matrix_plan(plan, memory);
  }
  if (!can_matrices_use_machines(*plan, machine_count)) return {};
  if (compute_min_memory_bytes(*plan) > member_capacity_bytes_ ||
      (awaits_goal && should_await_goal(*plan, histogram)))
    return {};
  return are_matrices_faster(*plan, histogram, max_position_count, get_table_capacity_bytes())
             ? RepresentationChoice{RepresentationKind::kMatrices, plan->parameters}
             : RepresentationChoice();
}

RepresentationChoice RepresentationCatalog::choose_small_matrices() {
  constexpr std::size_t kMaxSize = 10'000;
  try {
    return keep_matrix_plan(
        choose_matrix_plan(puzzle_, {.node_count = kMaxSize, .move_count = kMaxSize}),
        std::make_shared<PlanMemory>(*this));
  } catch (const RepresentationError&) {
    return {};
  }
}

RepresentationChoice RepresentationCatalog::shrink_bands(RepresentationChoice choice) {
  if (choice.kind != RepresentationKind::kMatrices) return choice;
  return {choice.kind, get_kept_plan()->compute_small_band_parameters()};
}

RepresentationChoice RepresentationCatalog::keep_matrix_plan(
    const std::shared_ptr<const MatrixPlan>& plan, const std::shared_ptr<PlanMemory>& memory) {
  memory->set_node_count(plan->graph.count_nodes());
  const std::scoped_lock lock(plan_mutex_);
  matrix_plan_ = plan;
  plan_memory_ = memory;
  return {RepresentationKind::kMatrices, plan->parameters};
}

std::shared_ptr<const MatrixPlan> RepresentationCatalog::get_kept_plan() {
  const std::scoped_lock lock(plan_mutex_);
  return matrix_plan_;
}

std::shared_ptr<const Representation> RepresentationCatalog::create_matrices(
    std::uint32_t parameters, const std::stop_token& stop_token) {
  std::shared_ptr<const MatrixPlan> plan = get_kept_plan();
  if (!plan || plan->parameters != parameters) {
    const auto memory = std::make_shared<PlanMemory>(*this);
    plan = std::make_shared<MatrixPlan>(
        puzzle_, parameters, memory->create_limits(stop_token, /*budget_count=*/INFINITY));
    keep_matrix_plan(plan, memory);
  }
  return create_matrix_representation(std::move(plan), space_, accountant_, file_system_);
}

const Representation& RepresentationCatalog::get_representation(RepresentationChoice choice,
                                                                const std::stop_token& stop_token) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const Representation>& representation = representations_[choice];
  if (!representation && choice.kind == RepresentationKind::kLabels) {
    representation =
        labels::create_label_representation(puzzle_, choice.parameters, space_, accountant_);
  }
  if (!representation && choice.kind == RepresentationKind::kMatrices) {
    representation = create_matrices(choice.parameters, stop_token);
  }
  if (!representation) {
    representation = create_position_representation(
        choice == kWeightedPositions ? get_weighted_space() : space_);
  }
  return *representation;
}

std::vector<OwnedRun> RepresentationCatalog::split_run(RepresentationChoice choice, const Run& run,
                                                       const PartitionMap& partition_map) {
  return choice.kind == RepresentationKind::kMatrices
             ? split_record_run(run, partition_map)
             : get_representation(choice, {}).split_run(run, partition_map);
}

const std::shared_ptr<const PositionSpace>& RepresentationCatalog::get_weighted_space() {
  std::call_once(weighted_space_flag_,
                 [this] { weighted_space_ = create_weighted_space(puzzle_); });
  return weighted_space_;
}

}  // namespace neroli
