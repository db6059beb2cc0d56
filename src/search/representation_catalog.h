#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include "base/memory_accountant.h"
#include "puzzle/representation_kind.h"
#include "search/moves/position_space.h"
#include "search/step/representation.h"

namespace neroli {

struct MatrixPlan;

// Identifies a representation of one puzzle.
struct RepresentationChoice {
  RepresentationKind kind = RepresentationKind::kPositions;
  std::uint32_t parameters = 0;  // Defined by the kind, such as the board's orientation.

  // The ID of the default is 0.
  [[nodiscard]] std::uint64_t encode_id() const {
    return (std::uint64_t{parameters} << 8) | (static_cast<std::uint64_t>(kind) - 1);
  }
  static RepresentationChoice decode_id(std::uint64_t id) {
    return {static_cast<RepresentationKind>((id & 0xFF) + 1), static_cast<std::uint32_t>(id >> 8)};
  }
  auto operator<=>(const RepresentationChoice&) const = default;
};

// Positions that also stand for those on the implicit anchors of a Reduction. Their runs are those
// of the default choice, but they can only search from the start.
inline constexpr RepresentationChoice kWeightedPositions{RepresentationKind::kPositions, 1};

// Chooses and creates the representations of one puzzle. A choice is a pure function of the puzzle,
// the memory limit and the arguments: it does not depend on the processor. Only the
// constructor is quick. Thread-safe.
class RepresentationCatalog {
 public:
  RepresentationCatalog(Puzzle puzzle, std::shared_ptr<const PositionSpace> space,
                        MemoryAccountant accountant);

  // Returns the representation of depth 0. Throws RepresentationError if `requested_kind` cannot
  // hold the puzzle.
  RepresentationChoice choose_first(RepresentationKind requested_kind,
                                    std::uint64_t max_position_count, std::size_t machine_count);

  // Returns true if a search of single positions must call choose_next after these depths.
  [[nodiscard]] bool is_choice_due(std::span<const std::uint64_t> histogram,
                                   std::uint64_t position_count, std::size_t machine_count) const;
  // Returns the representation that such a search continues with, which can be the same. The search
  // is assumed to end at `max_position_count` positions, at the latest.
  RepresentationChoice choose_next(std::span<const std::uint64_t> histogram,
                                   std::uint64_t max_position_count, std::size_t machine_count);

  // Returns matrices if their plan is tiny, whether or not they are faster.
  RepresentationChoice choose_small_matrices();

  // The result lives as long as the catalog. Throws RepresentationError.
  const Representation& get_representation(RepresentationChoice choice);

  // Returns the result of create_weighted_space.
  const std::shared_ptr<const PositionSpace>& get_weighted_space();

 private:
  // Returns true if a search must stay unweighted, so that it can convert to matrices.
  bool expects_matrices(std::uint64_t max_position_count, std::size_t machine_count);
  RepresentationChoice keep_matrix_plan(const std::shared_ptr<const MatrixPlan>& plan);
  std::shared_ptr<const MatrixPlan> get_kept_plan();
  std::shared_ptr<const Representation> create_matrices(std::uint32_t orientation);

  Puzzle puzzle_;
  std::shared_ptr<const PositionSpace> space_;
  MemoryAccountant accountant_;  // For tables.
  std::once_flag weighted_space_flag_;
  std::shared_ptr<const PositionSpace> weighted_space_;
  std::mutex mutex_;
  std::map<RepresentationChoice, std::shared_ptr<const Representation>> representations_;
  std::mutex plan_mutex_;
  std::shared_ptr<const MatrixPlan> matrix_plan_;  // The last one that was built.
  MemoryReservation plan_memory_;
  std::atomic<std::uint64_t> failed_position_count_ = 0;  // For propose_matrix_plan.
};

}  // namespace neroli
