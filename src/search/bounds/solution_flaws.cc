#include "search/bounds/solution_flaws.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <random>
#include <utility>

namespace neroli {
namespace {

// Returns the cuts that separate `offset` from the nearest offsets in `interval` that are not in
// `offsets`. Precondition: `offsets` has `offset`.
OffsetSet find_enclosing_cuts(OffsetSet offsets, int offset, OffsetInterval interval) {
  const LotCar car{.range = interval};
  const OffsetSet inner_cuts = interval.get_inner_cuts();
  const OffsetInterval run = car.find_interval((offsets ^ (offsets << 1)) & inner_cuts, offset);
  return ((OffsetSet{1} << run.first) | (OffsetSet{2} << run.last)) & inner_cuts;
}

// Moves each car as little as the graph allows, and through other cars.
class SolutionReplay {
 public:
  SolutionReplay(const LotModel& model, const IntervalGraph& graph)
      : model_(model), graph_(graph), offsets_(model.cars.size()) {}

  // Returns the refinements of the flaws in their order. The result is valid until the next call.
  const std::vector<Refinement>& replay_solution(std::minstd_rand& random) {
    flaws_.clear();
    std::ranges::transform(model_.cars, offsets_.begin(), &LotCar::start_offset);
    std::uint32_t node = graph_.start_node;
    for (int distance = graph_.goal_distances[node]; distance < graph_.goal_costs[node];
         --distance) {
      edges_.clear();
      std::ranges::copy_if(
          graph_.get_edges(node), std::back_inserter(edges_),
          [&](IntervalEdge edge) { return graph_.goal_distances[edge.node] < distance; });
      const IntervalEdge edge = edges_[random() % edges_.size()];
      node = edge.node;
      move_car(edge.car_index, graph_.get_interval(model_, edge.car_index, node));
    }
    add_goal_flaws();
    return flaws_;
  }

 private:
  [[nodiscard]] OffsetInterval get_interval(std::size_t car_index) const {
    return model_.cars[car_index].find_interval(graph_.cuts[car_index], offsets_[car_index]);
  }

  void add_flaw(CarCuts first, CarCuts second = {}) {
    if (first.cuts == 0) first = std::exchange(second, {});
    if (second.cuts == 0) second = {};
    const Refinement refinement{first, second};
    if (first.cuts != 0 && std::ranges::count(flaws_, refinement) == 0)
      flaws_.push_back(refinement);
  }

  void move_car(std::size_t mover, OffsetInterval destination_interval) {
    const int source = offsets_[mover];
    const int destination =
        std::clamp(source, destination_interval.first, destination_interval.last);
    const int length = model_.cars[mover].length;
    const bool is_ascending = destination > source;
    const OffsetSet entered_cells =
        is_ascending ? get_offset_range(source + length, destination + length - 1)
                     : get_offset_range(destination, source - 1);
    const OffsetInterval source_interval = get_interval(mover);
    // The graph already tests and counts the steps after those.
    const OffsetSet useful_cuts = source_interval.get_inner_cuts();
    for (std::size_t blocker = 0; blocker < offsets_.size(); ++blocker) {
      if (blocker == mover) continue;
      const int offset = offsets_[blocker];
      const OffsetSet cells =
          entered_cells & model_.get_blocked_cells(mover, blocker, {offset, offset});
      if (cells == 0) continue;
      const int cell =
          is_ascending ? std::countr_zero(cells) : static_cast<int>(std::bit_width(cells)) - 1;
      const int entering_cut = is_ascending ? cell - length + 1 : cell + 1;
      add_flaw({mover, (OffsetSet{1} << entering_cut) & useful_cuts},
               {blocker, find_blocker_cuts(mover, cell, blocker)});
    }
    if (model_.has_single_steps) {
      const auto [lower, upper] = std::minmax(source, destination);
      for (OffsetSet cuts = get_offset_range(lower + 1, upper) & useful_cuts; cuts != 0;
           cuts &= cuts - 1)
        add_flaw({mover, OffsetSet{1} << std::countr_zero(cuts)});
    }
    offsets_[mover] = destination;
  }

  // Returns the cuts that make the blocker's interval block `cell` of the mover's lane.
  [[nodiscard]] OffsetSet find_blocker_cuts(std::size_t mover, int cell,
                                            std::size_t blocker) const {
    const OffsetInterval interval = get_interval(blocker);
    OffsetSet blocking_offsets = 0;
    for (int offset = interval.first; offset <= interval.last; ++offset) {
      blocking_offsets |= ((model_.get_blocked_cells(mover, blocker, {offset, offset}) >> cell) & 1)
                          << offset;
    }
    return find_enclosing_cuts(blocking_offsets, offsets_[blocker], interval);
  }

  void add_goal_flaws() {
    const auto get_offset = [&](std::size_t index) { return OffsetSet{1} << offsets_[index]; };
    if (model_.find_possible_goal(get_offset) != nullptr) return;
    const auto is_met = [&](const OffsetCondition& condition) {
      return (condition.offsets & get_offset(condition.car_index)) != 0;
    };
    const LotGoal* goal = model_.find_possible_goal(
        [&](std::size_t index) { return get_interval(index).get_offsets(); });
    for (const std::vector<OffsetCondition>& clause : *goal) {
      if (std::ranges::any_of(clause, is_met)) continue;
      for (const auto& [car_index, offsets] : clause) {
        add_flaw({car_index,
                  find_enclosing_cuts(~offsets, offsets_[car_index], get_interval(car_index))});
      }
    }
  }

  const LotModel& model_;
  const IntervalGraph& graph_;
  std::vector<int> offsets_;  // By car.
  std::vector<Refinement> flaws_;
  std::vector<IntervalEdge> edges_;
};

}  // namespace

SolutionFlaws find_solution_flaws(const LotModel& model, const IntervalGraph& graph,
                                  int sample_count) {
  SolutionFlaws result;
  std::minstd_rand random(graph.edge_count);
  SolutionReplay replay(model, graph);
  std::map<Refinement, std::uint64_t> votes;
  for (int sample = 0; sample < sample_count; ++sample) {
    const std::vector<Refinement>& flaws = replay.replay_solution(random);
    result.has_real_solution |= flaws.empty();
    std::uint64_t vote = std::uint64_t{1} << 48;
    for (const Refinement& refinement : flaws) {
      votes[refinement] += vote;
      vote = vote * 7 / 10;
    }
  }
  for (const auto& [refinement, vote] : votes) result.refinements.push_back(refinement);
  std::ranges::stable_sort(result.refinements, std::greater(),
                           [&](const Refinement& refinement) { return votes.at(refinement); });
  return result;
}

}  // namespace neroli
