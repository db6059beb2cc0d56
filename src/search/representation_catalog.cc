#include "search/representation_catalog.h"
#include <fmt/core.h>
#include <utility>
#include "base/errors.h"
#include "search/labels/label_choice.h"
#include "search/labels/label_representation.h"
#include "search/matrices/matrix_representation.h"
#include "search/positions/position_representation.h"

namespace neroli {

RepresentationCatalog::RepresentationCatalog(Puzzle puzzle,
                                             std::shared_ptr<const PositionSpace> space,
                                             MemoryAccountant accountant)
    : puzzle_(std::move(puzzle)), space_(std::move(space)), accountant_(std::move(accountant)) {}

RepresentationChoice RepresentationCatalog::choose_first(RepresentationKind requested_kind) {
  if (requested_kind == RepresentationKind::kLabels) {
    return {requested_kind, labels::choose_label_parameters(puzzle_)};
  }
  if (requested_kind == RepresentationKind::kAuto) {
    const std::optional<std::uint32_t> parameters = labels::propose_label_parameters(puzzle_);
    if (parameters) return {RepresentationKind::kLabels, *parameters};
  }
  if (requested_kind == RepresentationKind::kMatrices) return {requested_kind, 0};
  if (requested_kind <= RepresentationKind::kPositions) return {};
  throw RepresentationError(
      fmt::format("representation={} is not available", get_representation_name(requested_kind)));
}

bool RepresentationCatalog::is_choice_due(std::span<const std::uint64_t> /*histogram*/,
                                          std::uint64_t /*position_count*/) const {
  return false;
}

RepresentationChoice RepresentationCatalog::choose_next(
    std::span<const std::uint64_t> /*histogram*/) {
  return {};
}

const Representation& RepresentationCatalog::get_representation(RepresentationChoice choice) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const Representation>& representation = representations_[choice];
  if (!representation && choice.kind == RepresentationKind::kLabels) {
    representation =
        labels::create_label_representation(puzzle_, choice.parameters, space_, accountant_);
  }
  if (!representation && choice.kind == RepresentationKind::kMatrices) {
    representation = create_matrix_representation(
        std::make_shared<MatrixPlan>(puzzle_, choice.parameters, MatrixPlanLimits{1000000, 200000}),
        space_, accountant_);
  }
  if (!representation) representation = create_position_representation(space_);
  return *representation;
}

}  // namespace neroli
