#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "search/bounds/interval_graph.h"
#include "search/bounds/lot_landmarks.h"
#include "search/bounds/lower_bound.h"

namespace neroli {

// New cuts of one car, all within one of its intervals.
struct CarCuts {
  std::size_t car_index = 0;
  OffsetSet cuts = 0;
  auto operator<=>(const CarCuts&) const = default;
};

// The first element has cuts. The second has none, or is of another car.
using Refinement = std::array<CarCuts, 2>;

// Refines an IntervalGraph, the parent. Each child node is a parent node with a part of each
// divided interval, so arrays indexed by those replace a hash table, and the parent's edges replace
// move generation for all other cars. The results do not depend on the threads.
class GraphSplit {
 public:
  // Computes the children's distances. `model` and `parent` must outlive this object.
  // Precondition: `parent` has a node, and estimate_bytes is below 2^35.
  GraphSplit(const LotModel& model, const LotLandmarks& landmarks, const IntervalGraph& parent,
             const Refinement& refinement, const ParallelContext& context);

  // Returns an upper bound of the memory of a GraphSplit, without the result of build_graph.
  static std::uint64_t estimate_bytes(const IntervalGraph& parent, const Refinement& refinement);

  // Returns that of the graph that build_graph returns.
  [[nodiscard]] std::size_t get_node_count() const { return node_count_; }

  // Returns nullopt if the graph has over `max_byte_count` bytes.
  [[nodiscard]] std::optional<IntervalGraph> build_graph(std::uint64_t max_byte_count,
                                                         const ParallelContext& context) const;

 private:
  // The intervals of one car after the refinement. The tables are by an interval's first offset.
  struct SplitCar {
    std::size_t car_index = SIZE_MAX;
    int length = 0;
    OffsetSet first_offsets = 0;
    int divided_offset = -1;  // The first one of the divided interval.
    std::uint32_t part_count = 1;
    std::array<std::uint8_t, kMaxLaneLength> last_offsets{};
    std::array<std::uint8_t, kMaxLaneLength> parent_offsets{};
    std::array<std::uint8_t, kMaxLaneLength> slot_offsets{};
    std::vector<OffsetSet> blocked_cells;  // Then by the car that it blocks.
    // By parent node: its own interval, and the cells of its lane that the other cars block.
    std::vector<std::uint8_t> parent_column;
    std::vector<OffsetSet> lane_obstacles;
  };

  struct Child {
    std::uint32_t parent_node = 0;
    std::array<std::uint8_t, 2> first_offsets{};  // By SplitCar.
  };

  struct SlotDistances {
    GraphDistance from_start = kNoGraphDistance;
    GraphDistance to_goal = kNoGraphDistance;
  };

  void prepare_car(std::size_t index, CarCuts car_cuts, const ParallelContext& context);
  void search_graph(const LotLandmarks& landmarks, const ParallelContext& context);
  [[nodiscard]] Child get_child(std::uint32_t slot) const;
  [[nodiscard]] GraphDistance compute_goal_cost(
      Child child, std::span<const LotLandmarks::OffsetMasks> landmark_masks) const;
  [[nodiscard]] Child get_start_child() const;
  [[nodiscard]] std::uint32_t get_slot(Child child) const {
    return (child.parent_node * slots_per_node_) + cars_[0].slot_offsets[child.first_offsets[0]] +
           cars_[1].slot_offsets[child.first_offsets[1]];
  }
  template <typename Visitor>
  void visit_neighbors(Child child, const Visitor& visit) const;
  template <std::size_t kIndex, typename Visitor>
  void visit_split_moves(Child child, const std::array<std::uint32_t, kMaxLaneLength>& parent_nodes,
                         OffsetSet parent_offsets, const Visitor& visit) const;
  template <typename Seeder, typename Claimer>
  int search_layers(int seed_layer_count, const Seeder& seed, const Claimer& claim,
                    const ParallelContext& context);

  const LotModel& model_;
  const IntervalGraph& parent_;
  std::vector<OffsetSet> cuts_;  // By car.
  std::vector<std::size_t> other_cut_cars_;
  std::array<SplitCar, 2> cars_;
  std::uint32_t slots_per_node_ = 1;
  // By a slot's remainder: the first offsets of its parts of the divided intervals.
  std::vector<std::array<std::uint8_t, 2>> part_offsets_{{}};
  std::vector<SlotDistances> distances_;
  std::vector<GraphDistance> goal_costs_;  // By slot.
  std::size_t node_count_ = 0;
  bool is_pruned_ = false;
};

}  // namespace neroli
