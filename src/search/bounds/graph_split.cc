#include "search/bounds/graph_split.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <utility>

namespace neroli {
namespace {

constexpr std::size_t kLayerPartSize = 8192;
constexpr std::size_t kColumnPartSize = 32768;

// Calls run_range(part_index, first, end) for the ranges of `part_size` indices below `count`.
template <typename RangeFunction>
void run_index_ranges(std::size_t count, std::size_t part_size, const ParallelContext& context,
                      const RangeFunction& run_range) {
  const auto run_part = [&](std::size_t index) {
    context.throw_if_stopped();
    run_range(index, index * part_size, std::min(count, (index + 1) * part_size));
  };
  if (count <= part_size) return run_part(0);
  context.run_parts((count + part_size - 1) / part_size, run_part);
}

// Calls visit(index) for each mark from `first` to `end`, which are multiples of 8, and clears it.
template <typename Visitor>
void take_marks(std::uint8_t* marks, std::size_t first, std::size_t end, const Visitor& visit) {
  static_assert(std::endian::native == std::endian::little);
  for (std::size_t index = first; index < end; index += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, marks + index, sizeof(word));
    if (word == 0) continue;
    std::memset(marks + index, 0, sizeof(word));
    for (; word != 0; word &= word - 1) visit(index + (std::countr_zero(word) / 8));
  }
}

std::uint32_t count_interval_parts(CarCuts car_cuts) { return std::popcount(car_cuts.cuts) + 1; }

}  // namespace

GraphSplit::GraphSplit(const LotModel& model, const LotLandmarks& landmarks,
                       const IntervalGraph& parent, const Refinement& refinement,
                       const ParallelContext& context)
    : model_(model), parent_(parent), cuts_(parent.cuts) {
  for (std::size_t index = 0; index < cars_.size(); ++index)
    prepare_car(index, refinement[index], context);
  for (std::size_t index = 0; index < cuts_.size(); ++index) {
    if (cuts_[index] != 0 && index != cars_[0].car_index && index != cars_[1].car_index)
      other_cut_cars_.push_back(index);
  }
  search_graph(landmarks, context);
}

std::uint64_t GraphSplit::estimate_bytes(const IntervalGraph& parent,
                                         const Refinement& refinement) {
  // The last term covers the marks and goals of a search, and later the slots' nodes and the
  // reverse.
  constexpr std::uint64_t kSlotBytes =
      sizeof(SlotDistances) + sizeof(GraphDistance) + (3 * sizeof(std::uint32_t));
  constexpr std::uint64_t kCarBytes = sizeof(std::uint8_t) + sizeof(OffsetSet);
  return (parent.get_node_count() *
          ((2 * kCarBytes) + (kSlotBytes * count_interval_parts(refinement[0]) *
                              count_interval_parts(refinement[1])))) +
         (parent.cuts.size() *
          (sizeof(LotLandmarks::OffsetMasks) + (2 * sizeof(OffsetSet) * kMaxLaneLength)));
}

void GraphSplit::prepare_car(std::size_t index, CarCuts car_cuts, const ParallelContext& context) {
  SplitCar& split = cars_[index];
  const std::size_t car_count = model_.cars.size();
  const std::size_t node_count = parent_.get_node_count();
  split.blocked_cells.resize(kMaxLaneLength * car_count);
  split.parent_column.resize(node_count);
  if (car_cuts.cuts == 0) return;
  const LotCar& car = model_.cars[car_cuts.car_index];
  const OffsetSet parent_cuts = parent_.cuts[car_cuts.car_index];
  split.car_index = car_cuts.car_index;
  cuts_[split.car_index] |= car_cuts.cuts;
  split.length = car.length;
  split.first_offsets = parent_cuts | car_cuts.cuts | (OffsetSet{1} << car.range.first);
  split.divided_offset = car.find_interval(parent_cuts, std::countr_zero(car_cuts.cuts)).first;
  split.part_count = count_interval_parts(car_cuts);
  const auto earlier_part_offsets = std::exchange(part_offsets_, {});
  for (OffsetSet offsets = split.first_offsets; offsets != 0; offsets &= offsets - 1) {
    const int offset = std::countr_zero(offsets);
    const OffsetInterval interval = car.find_interval(split.first_offsets, offset);
    split.last_offsets[offset] = interval.last;
    split.parent_offsets[offset] = car.find_interval(parent_cuts, offset).first;
    if (split.parent_offsets[offset] == split.divided_offset) {
      split.slot_offsets[offset] = part_offsets_.size();
      for (const auto& part : earlier_part_offsets)
        part_offsets_.emplace_back(part)[index] = offset;
    }
    for (std::size_t mover = 0; mover < car_count; ++mover) {
      if (mover == split.car_index) continue;
      split.blocked_cells[(offset * car_count) + mover] =
          model_.get_blocked_cells(mover, split.car_index, interval);
    }
  }
  slots_per_node_ *= split.part_count;

  if (parent_cuts != 0) split.parent_column = parent_.first_offsets[split.car_index];
  if (parent_cuts == 0) std::ranges::fill(split.parent_column, car.range.first);
  struct Blocker {
    const std::uint8_t* column;
    std::array<OffsetSet, kMaxLaneLength> cells;  // By first offset.
  };
  std::vector<Blocker> blockers;
  OffsetSet fixed_obstacles = 0;
  for (std::size_t other = 0; other < car_count; ++other) {
    if (other == split.car_index) continue;
    const LotCar& other_car = model_.cars[other];
    fixed_obstacles |= model_.get_blocked_cells(split.car_index, other, other_car.range);
    if (parent_.cuts[other] == 0) continue;
    Blocker blocker{parent_.first_offsets[other].data(), {}};
    for (int offset = other_car.range.first; offset <= other_car.range.last; ++offset) {
      blocker.cells[offset] = model_.get_blocked_cells(
          split.car_index, other, other_car.find_interval(parent_.cuts[other], offset));
    }
    if (std::ranges::max(blocker.cells) != 0) blockers.push_back(blocker);
  }
  split.lane_obstacles.assign(node_count, fixed_obstacles);
  run_index_ranges(node_count, kColumnPartSize, context,
                   [&](std::size_t /*part_index*/, std::size_t first, std::size_t end) {
                     for (const Blocker& blocker : blockers) {
                       for (std::size_t node = first; node < end; ++node)
                         split.lane_obstacles[node] |= blocker.cells[blocker.column[node]];
                     }
                   });
}

// `parent_offsets` has the parent's intervals that the car has or can move to, and `parent_nodes`
// the node for each.
template <std::size_t kIndex, typename Visitor>
void GraphSplit::visit_split_moves(Child child,
                                   const std::array<std::uint32_t, kMaxLaneLength>& parent_nodes,
                                   OffsetSet parent_offsets, const Visitor& visit) const {
  const SplitCar& split = cars_[kIndex];
  const OffsetSet obstacles =
      split.lane_obstacles[child.parent_node] |
      cars_[1 - kIndex]
          .blocked_cells[(child.first_offsets[1 - kIndex] * model_.cars.size()) + split.car_index];
  // Returns true if the move can continue to the next interval.
  const auto visit_interval = [&](int offset, int lower_offset, int upper_offset) {
    const int last_cell = upper_offset + split.length - 1;
    if ((get_offset_range(lower_offset, last_cell) & obstacles) != 0) return false;
    if (const int parent_offset = split.parent_offsets[offset];
        ((parent_offsets >> parent_offset) & 1) != 0) {
      Child neighbor{parent_nodes[parent_offset], child.first_offsets};
      neighbor.first_offsets[kIndex] = offset;
      visit(get_slot(neighbor), IntervalEdge{0, static_cast<std::uint16_t>(split.car_index),
                                             static_cast<std::uint8_t>(lower_offset),
                                             static_cast<std::uint8_t>(last_cell)});
    }
    return !model_.has_single_steps;
  };
  const int first = child.first_offsets[kIndex];
  for (OffsetSet upper = split.first_offsets & ~get_offset_range(0, first); upper != 0;
       upper &= upper - 1) {
    const int offset = std::countr_zero(upper);
    if (!visit_interval(offset, split.last_offsets[first], offset)) break;
  }
  for (OffsetSet lower = split.first_offsets & ((OffsetSet{1} << first) - 1); lower != 0;) {
    const int offset = static_cast<int>(std::bit_width(lower)) - 1;
    if (!visit_interval(offset, split.last_offsets[offset], first)) break;
    lower ^= OffsetSet{1} << offset;
  }
}

// Calls visit(a neighbor's slot, the edge without its node).
template <typename Visitor>
void GraphSplit::visit_neighbors(Child child, const Visitor& visit) const {
  std::array<std::array<std::uint32_t, kMaxLaneLength>, 2> parent_nodes;
  std::array<OffsetSet, 2> parent_offsets{};
  const auto add_parent_node = [&](std::size_t index, std::uint32_t node) {
    const int offset = cars_[index].parent_column[node];
    parent_nodes[index][offset] = node;
    parent_offsets[index] |= OffsetSet{1} << offset;
  };
  const std::size_t car_count = model_.cars.size();
  const OffsetSet* first_obstacles = &cars_[0].blocked_cells[child.first_offsets[0] * car_count];
  const OffsetSet* second_obstacles = &cars_[1].blocked_cells[child.first_offsets[1] * car_count];
  const std::size_t first_car = cars_[0].car_index;
  const std::size_t second_car = cars_[1].car_index;
  const std::uint32_t slots_per_node = slots_per_node_;
  const std::uint32_t slot_offset = get_slot({0, child.first_offsets});
  for (const IntervalEdge edge : parent_.get_edges(child.parent_node)) {
    if (edge.car_index == first_car || edge.car_index == second_car) {
      add_parent_node(edge.car_index == first_car ? 0 : 1, edge.node);
    } else if (((first_obstacles[edge.car_index] | second_obstacles[edge.car_index]) &
                get_offset_range(edge.first_cell, edge.last_cell)) == 0) {
      visit((edge.node * slots_per_node) + slot_offset, edge);
    }
  }
  add_parent_node(0, child.parent_node);
  visit_split_moves<0>(child, parent_nodes[0], parent_offsets[0], visit);
  if (cars_[1].part_count == 1) return;
  add_parent_node(1, child.parent_node);
  visit_split_moves<1>(child, parent_nodes[1], parent_offsets[1], visit);
}

// A breadth-first search that visits each layer in the order of its slots, for locality. A slot's
// part calls claim(slot, layer) if a neighbor is in the previous layer, or if seed(part_index,
// layer, marks) sets its mark to 1. If that returns true, it is in this layer. Returns the layer
// count.
template <typename Seeder, typename Claimer>
int GraphSplit::search_layers(int seed_layer_count, const Seeder& seed, const Claimer& claim,
                              const ParallelContext& context) {
  std::vector<std::uint8_t> marks((distances_.size() + 7) / 8 * 8);
  std::vector<std::uint8_t> next_marks(marks.size());
  for (int layer = 0;; ++layer) {
    std::atomic<std::size_t> layer_size = 0;
    const auto expand_part = [&](std::size_t part_index, std::size_t first, std::size_t end) {
      if (layer < seed_layer_count) seed(part_index, layer, marks);
      const auto mark_slot = [output = next_marks.data()](std::uint32_t slot, IntervalEdge) {
        std::atomic_ref(output[slot]).store(1, std::memory_order_relaxed);
      };
      std::array<std::uint32_t, kLayerPartSize> slots;
      std::size_t slot_count = 0;
      take_marks(marks.data(), first, end, [&](std::uint32_t slot) {
        slots[slot_count] = slot;
        slot_count += claim(part_index, slot, layer) ? 1 : 0;
      });
      for (const std::uint32_t slot : std::span(slots).first(slot_count))
        visit_neighbors(get_child(slot), mark_slot);
      layer_size += slot_count;
    };
    run_index_ranges(marks.size(), kLayerPartSize, context, expand_part);
    node_count_ += layer_size;
    if (layer_size == 0 && layer >= seed_layer_count) return layer;
    marks.swap(next_marks);
  }
}

GraphSplit::Child GraphSplit::get_child(std::uint32_t slot) const {
  Child child{slot / slots_per_node_, part_offsets_[slot % slots_per_node_]};
  for (std::size_t index = 0; index < cars_.size(); ++index) {
    const std::uint8_t offset = cars_[index].parent_column[child.parent_node];
    if (offset != cars_[index].divided_offset) child.first_offsets[index] = offset;
  }
  return child;
}

GraphSplit::Child GraphSplit::get_start_child() const {
  Child child{parent_.start_node, {}};
  for (std::size_t index = 0; index < cars_.size(); ++index) {
    if (cars_[index].part_count == 1) continue;
    const LotCar& car = model_.cars[cars_[index].car_index];
    child.first_offsets[index] =
        car.find_interval(cars_[index].first_offsets, car.start_offset).first;
  }
  return child;
}

GraphDistance GraphSplit::compute_goal_cost(
    Child child, std::span<const LotLandmarks::OffsetMasks> landmark_masks) const {
  const auto get_offsets = [&](std::size_t car_index) {
    for (std::size_t index = 0; index < cars_.size(); ++index) {
      const int first = child.first_offsets[index];
      if (cars_[index].car_index == car_index)
        return get_offset_range(first, cars_[index].last_offsets[first]);
    }
    return parent_.get_interval(model_, car_index, child.parent_node).get_offsets();
  };
  if (model_.find_possible_goal(get_offsets) == nullptr) return kNoGraphDistance;
  LotLandmarks::Mask landmarks;
  for (const std::size_t car_index : other_cut_cars_)
    landmarks |= landmark_masks[car_index][parent_.first_offsets[car_index][child.parent_node]];
  for (std::size_t index = 0; index < cars_.size(); ++index) {
    if (cars_[index].part_count > 1)
      landmarks |= landmark_masks[cars_[index].car_index][child.first_offsets[index]];
  }
  return landmarks.count();
}

// The parent's goal distances prune the forward search, and its depths prune the backward one.
void GraphSplit::search_graph(const LotLandmarks& landmarks, const ParallelContext& context) {
  const int limit = parent_.move_limit;
  distances_.resize(parent_.get_node_count() * slots_per_node_);
  goal_costs_.assign(distances_.size(), kNoGraphDistance);
  const auto landmark_masks = landmarks.list_uncounted_landmarks(model_, cuts_);
  // So many moves can be in both a child's depth and the parent's goal costs.
  int overlap = 0;
  for (const SplitCar& split : cars_) {
    if (split.part_count == 1) continue;
    overlap += model_.has_single_steps ? static_cast<int>(split.part_count) - 1
                                       : static_cast<int>(parent_.cuts[split.car_index] == 0);
  }
  std::vector<std::vector<std::uint32_t>> goal_slots(1 + (distances_.size() / kLayerPartSize));
  const std::uint32_t start_slot = get_slot(get_start_child());
  const auto seed_start = [&](std::size_t part_index, int /*layer*/,
                              std::span<std::uint8_t> marks) {
    if (part_index == start_slot / kLayerPartSize) marks[start_slot] = 1;
  };
  const auto claim_forward = [&](std::size_t part_index, std::uint32_t slot, int depth) {
    const std::uint32_t node = slot / slots_per_node_;
    if (distances_[slot].from_start != kNoGraphDistance ||
        depth + std::max(parent_.goal_distances[node] - overlap, 0) > limit)
      return false;
    distances_[slot].from_start = depth;
    if (parent_.goal_costs[node] != kNoGraphDistance) goal_slots[part_index].push_back(slot);
    return true;
  };
  const int depth_count = search_layers(1, seed_start, claim_forward, context);

  std::vector<int> seed_layer_counts(goal_slots.size());
  run_index_ranges(goal_slots.size(), 1, context, [&](std::size_t index, std::size_t, std::size_t) {
    for (const std::uint32_t slot : goal_slots[index]) {
      goal_costs_[slot] = compute_goal_cost(get_child(slot), landmark_masks);
      if (goal_costs_[slot] != kNoGraphDistance)
        seed_layer_counts[index] = std::max(seed_layer_counts[index], goal_costs_[slot] + 1);
    }
  });
  const auto seed_goals = [&](std::size_t part_index, int cost, std::span<std::uint8_t> marks) {
    for (const std::uint32_t slot : goal_slots[part_index])
      marks[slot] |= static_cast<std::uint8_t>(goal_costs_[slot] == cost);
  };
  const auto claim_backward = [&](std::size_t /*part_index*/, std::uint32_t slot, int distance) {
    SlotDistances& own = distances_[slot];
    const bool is_claimed = own.to_goal == kNoGraphDistance && own.from_start + distance <= limit;
    if (is_claimed) own.to_goal = distance;
    return is_claimed;
  };
  node_count_ = 0;
  const int distance_count =
      search_layers(std::ranges::max(seed_layer_counts), seed_goals, claim_backward, context);
  const int parent_distance = std::ranges::max(parent_.goal_distances);
  is_pruned_ = parent_.is_pruned || depth_count + std::max(distance_count, parent_distance) > limit;
}

std::optional<IntervalGraph> GraphSplit::build_graph(std::uint64_t max_byte_count,
                                                     const ParallelContext& context) const {
  IntervalGraph graph;
  graph.move_limit = parent_.move_limit;
  graph.is_pruned = is_pruned_;
  graph.cuts = cuts_;
  if (graph.count_bytes(node_count_, 0) > max_byte_count) return std::nullopt;
  if (node_count_ == 0) return graph;
  std::vector<std::uint32_t> nodes(distances_.size());  // By slot.
  std::vector<std::uint32_t> slots(node_count_ + 1);    // By node.
  for (std::uint32_t slot = 0, node = 0; slot < distances_.size(); ++slot) {
    nodes[slot] = node;
    slots[node] = slot;
    node += static_cast<std::uint32_t>(distances_[slot].to_goal != kNoGraphDistance);
  }
  graph.start_node = nodes[get_slot(get_start_child())];
  graph.goal_costs.resize(node_count_);
  graph.goal_distances.resize(node_count_);
  graph.first_offsets.resize(graph.cuts.size());
  for (std::size_t car_index = 0; car_index < graph.cuts.size(); ++car_index)
    graph.first_offsets[car_index].resize(graph.cuts[car_index] == 0 ? 0 : node_count_);
  graph.edge_blocks.resize(((node_count_ - 1) / IntervalGraph::kBlockNodeCount) + 1);

  const auto fill_column = [&](std::size_t car_index, std::size_t first,
                               std::span<const Child> part) {
    std::uint8_t* const output = &graph.first_offsets[car_index][first];
    for (std::size_t index = 0; index < cars_.size(); ++index) {
      if (cars_[index].car_index != car_index) continue;
      std::ranges::transform(part, output, [=](Child child) { return child.first_offsets[index]; });
      return;
    }
    const std::uint8_t* const column = parent_.first_offsets[car_index].data();
    std::ranges::transform(part, output, [=](Child child) { return column[child.parent_node]; });
  };
  std::atomic<std::uint64_t> edge_count = 0;
  const auto is_too_large = [&] {
    return graph.count_bytes(node_count_, edge_count) > max_byte_count;
  };
  const auto fill_block = [&](std::size_t block_index, std::size_t first, std::size_t end) {
    if (is_too_large()) return;
    IntervalGraph::EdgeBlock& block = graph.edge_blocks[block_index];
    std::vector<Child> children;
    children.reserve(end - first);
    std::vector<IntervalEdge> edges;
    edges.reserve((end - first) * 2 * (1 + (parent_.edge_count / parent_.get_node_count())));
    block.first_indices.resize(end - first + 1);
    for (std::size_t node = first; node < end; ++node) {
      const SlotDistances own = distances_[slots[node]];
      graph.goal_costs[node] = goal_costs_[slots[node]];
      graph.goal_distances[node] = own.to_goal;
      visit_neighbors(children.emplace_back(get_child(slots[node])),
                      [&](std::uint32_t slot, IntervalEdge edge) {
                        const SlotDistances other = distances_[slot];
                        if (other.to_goal == kNoGraphDistance ||
                            std::min(own.from_start + other.to_goal,
                                     other.from_start + own.to_goal) >= graph.move_limit)
                          return;
                        edge.node = nodes[slot];
                        edges.push_back(edge);
                      });
      block.first_indices[node - first + 1] = edges.size();
    }
    block.edges.assign(edges.begin(), edges.end());
    edge_count += edges.size();
    for (std::size_t car_index = 0; car_index < graph.cuts.size(); ++car_index)
      if (graph.cuts[car_index] != 0) fill_column(car_index, first, children);
  };
  run_index_ranges(node_count_, IntervalGraph::kBlockNodeCount, context, fill_block);
  if (is_too_large()) return std::nullopt;
  graph.edge_count = edge_count;
  return graph;
}

}  // namespace neroli
