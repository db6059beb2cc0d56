#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>
#include "base/memory_accountant.h"
#include "puzzle/representation_kind.h"
#include "search/moves/position_space.h"
#include "search/step/representation.h"

namespace neroli {

class FileSystem;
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

// Returns the budget that all catalogs of `accountant` share for matrix plans and label tables.
MemoryAccountant create_table_budget(const MemoryAccountant& accountant);

// Chooses and creates the representations of one puzzle. A choice depends on the puzzle, the
// arguments and the available memory, but not on the processor. Thread-safe.
//
// The methods with a stop token can take long, and throw TaskStoppedError. Their caller must hold a
// pin: without any, the representations are evicted when memory is short.
class RepresentationCatalog {
 public:
  using Pin = std::shared_ptr<void>;

  // `puzzle` must outlive the catalog, and so must any `file_system`, to which tables then spill.
  RepresentationCatalog(const Puzzle& puzzle, std::shared_ptr<const PositionSpace> space,
                        MemoryAccountant accountant, MemoryAccountant table_budget,
                        FileSystem* file_system = nullptr);

  // The result may outlive the catalog.
  [[nodiscard]] Pin pin_representations();

  // Returns the representation of depth 0. Throws RepresentationError if `requested_kind` cannot
  // hold the puzzle.
  RepresentationChoice choose_first(RepresentationKind requested_kind,
                                    std::uint64_t max_position_count, std::size_t machine_count,
                                    const std::stop_token& stop_token);

  // Returns true if a search of single positions must call choose_next after these depths.
  [[nodiscard]] bool is_choice_due(std::span<const std::uint64_t> histogram,
                                   std::uint64_t position_count) const;
  // Returns the representation that such a search continues with, which can be the same. The search
  // is assumed to end at `max_position_count` positions, at the latest. While it `awaits_goal`, it
  // avoids tables that would delay the solution.
  RepresentationChoice choose_next(std::span<const std::uint64_t> histogram,
                                   std::uint64_t max_position_count, std::size_t machine_count,
                                   bool awaits_goal, const std::stop_token& stop_token);
  // Makes choose_next fit a member whose accountant has `capacity_bytes`.
  void set_member_capacity(std::uint64_t capacity_bytes) {
    member_capacity_bytes_ = capacity_bytes;
  }
  [[nodiscard]] std::uint64_t get_member_capacity() const { return member_capacity_bytes_; }
  // With a share, the plan of forced matrices may bring the tables to twice their budget.
  void set_has_share(bool has_share) { has_share_ = has_share; }
  // Returns the least capacity with which a member can hold the tables so far. Never blocks.
  [[nodiscard]] std::uint64_t compute_min_capacity_bytes();

  // Returns matrices if their plan is tiny, whether or not they are faster.
  RepresentationChoice choose_small_matrices();

  // Returns `choice` with several bands per block. Precondition: it is the last that was returned.
  RepresentationChoice shrink_bands(RepresentationChoice choice);

  // The result lives as long as any pin. Throws RepresentationError.
  const Representation& get_representation(RepresentationChoice choice,
                                           const std::stop_token& stop_token);

  // Equals Representation::split_run, but builds no matrix plan, so a node that cannot hold the
  // plan can still send its runs on. The caller must hold a pin.
  std::vector<OwnedRun> split_run(RepresentationChoice choice, const Run& run,
                                  const PartitionMap& partition_map);

  // Counts the tables that a step of `representation` has added toward the budget.
  void charge_growing_tables(const Representation& representation);
  // Returns true if the budget is exceeded, and this catalog holds a significant part. Never
  // blocks.
  [[nodiscard]] bool exceeds_table_budget();

  // Returns the result of create_weighted_space.
  const std::shared_ptr<const PositionSpace>& get_weighted_space();

 private:
  class PlanMemory;
  struct PinCount {
    std::mutex mutex;
    std::size_t count = 0;
  };

  [[nodiscard]] std::uint64_t get_table_capacity_bytes() const;
  // Returns true if a search must stay unweighted, so that it can convert to matrices.
  bool expects_matrices(std::uint64_t max_position_count, std::size_t machine_count,
                        const std::stop_token& stop_token);
  RepresentationChoice keep_matrix_plan(const std::shared_ptr<const MatrixPlan>& plan,
                                        const std::shared_ptr<PlanMemory>& memory);
  std::shared_ptr<const MatrixPlan> get_kept_plan();
  std::shared_ptr<const Representation> create_matrices(std::uint32_t parameters,
                                                        const std::stop_token& stop_token);
  void evict_representations();

  const Puzzle& puzzle_;
  std::shared_ptr<const PositionSpace> space_;
  MemoryAccountant accountant_;  // For tables.
  MemoryAccountant table_budget_;
  FileSystem* file_system_;
  std::shared_ptr<PinCount> pins_ = std::make_shared<PinCount>();
  std::once_flag weighted_space_flag_;
  std::shared_ptr<const PositionSpace> weighted_space_;
  std::mutex mutex_;
  std::map<RepresentationChoice, std::shared_ptr<const Representation>> representations_;
  std::mutex plan_mutex_;
  std::shared_ptr<const MatrixPlan> matrix_plan_;  // The last one that was built.
  std::shared_ptr<PlanMemory> plan_memory_;
  MemoryReservation growing_table_memory_ = table_budget_.charge_bytes(0);
  std::atomic<std::uint64_t> failed_position_count_ = 0;  // For propose_matrix_plan.
  std::atomic<std::uint64_t> member_capacity_bytes_ = UINT64_MAX;
  std::atomic<bool> has_share_ = false;
  std::array<MemoryAccountant::EvictorHandle, 2> evictors_;
};

}  // namespace neroli
