#include "search/labels/record_queries.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <utility>
#include <vector>

#include "search/labels/depth_counter.h"

namespace neroli::labels {
namespace {

// Precondition: `cars` contains every car. The conversion drops the class indices.
Position convert_to_position(const PartialPosition& cars) { return {cars.begin(), cars.end()}; }

// Returns kInfiniteCost if `term` excludes the placement.
Cost get_goal_cost(const KeyedLane& lane, const ColumnState& state, std::size_t index,
                   GoalMask term) {
  const bool is_permitted = (lane.goal_masks[state.component->placements[index]] & term) == term;
  return is_permitted ? state.costs[index] : kInfiniteCost;
}

Cost find_min_goal_cost(const KeyedLane& lane, const ColumnState& state, GoalMask term) {
  Cost min_cost = kInfiniteCost;
  for (std::size_t index = 0; index < state.placement_count; ++index) {
    min_cost = std::min(min_cost, get_goal_cost(lane, state, index, term));
  }
  return min_cost;
}

PartialPosition extend_position(PartialPosition cars, const Lane& lane, PlacementIndex placement) {
  lane.insert_cars(placement, cars);
  return cars;
}

}  // namespace

PositionAddress locate_position(ColumnAutomaton& automaton, const LanePlacements& placements) {
  const LabelLayout& layout = automaton.get_layout();
  const LaneArray<CellMask> blocked_cells = layout.list_blocked_cells(placements.row_key);
  PositionAddress address{placements.row_key};
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    for (const Component& component : automaton.get_components(column, blocked_cells[column])) {
      const auto match = std::ranges::find(component.placements, placements.columns[column]);
      if (match == component.placements.end()) continue;
      address.key |= RecordKey{component.index} << layout.columns[column].key_shift;
      address.indices[column] = match - component.placements.begin();
      break;
    }
  }
  return address;
}

int evaluate_label(const ColumnAutomaton& automaton, LabelView label,
                   const PositionAddress& address) {
  int depth = label.depth;
  for (std::size_t column = 0; column < automaton.get_layout().columns.size(); ++column) {
    depth += automaton.get_state(label.states[column]).costs[address.indices[column]];
  }
  return depth;
}

// Dynamic programming over the columns, on the set of terms that still hold.
std::uint64_t count_goal_positions(const ColumnAutomaton& automaton, const StateId* states,
                                   GoalMask goals) {
  using GoalCounts = boost::container::small_vector<std::pair<GoalMask, std::uint64_t>, 8>;
  const LabelLayout& layout = automaton.get_layout();
  GoalCounts counts{{goals, 1}};
  CellMask goal_columns = 0;
  for (const std::size_t column : layout.goal_columns) {
    goal_columns |= CellMask{1} << column;
    const std::size_t previous_size = counts.size();
    for (const PlacementIndex placement :
         automaton.get_state(states[column]).component->placements) {
      for (std::size_t index = 0; index < previous_size; ++index) {
        const GoalMask terms = counts[index].first & layout.columns[column].goal_masks[placement];
        if (terms == 0) continue;
        auto match = std::find_if(counts.begin() + previous_size, counts.end(),
                                  [&](const auto& entry) { return entry.first == terms; });
        if (match == counts.end()) match = counts.emplace(match, terms, 0);
        match->second = add_counts(match->second, counts[index].second);
      }
    }
    counts.erase(counts.begin(), counts.begin() + previous_size);
  }
  std::uint64_t total = 0;
  for (const auto& [terms, count] : counts) total = add_counts(total, count);
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    if ((goal_columns >> column & 1) != 0) continue;
    total = multiply_counts(total, automaton.get_state(states[column]).placement_count);
  }
  return total;
}

int compute_goal_depth(const ColumnAutomaton& automaton, LabelView label, GoalMask term) {
  const LabelLayout& layout = automaton.get_layout();
  int depth = label.depth;
  for (const std::size_t column : layout.goal_columns) {
    depth +=
        find_min_goal_cost(layout.columns[column], automaton.get_state(label.states[column]), term);
  }
  return depth;
}

// The nearest positions are a Cartesian product, whose smallest element has the smallest placement
// of each column.
Position find_nearest_position(const ColumnAutomaton& automaton, RecordKey key,
                               const StateId* states, GoalMask term) {
  const LabelLayout& layout = automaton.get_layout();
  PartialPosition cars = layout.decode_rows(key);
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const KeyedLane& lane = layout.columns[column];
    const ColumnState& state = automaton.get_state(states[column]);
    const Cost min_cost = find_min_goal_cost(lane, state, term);
    std::optional<PartialPosition> smallest;
    for (std::size_t index = 0; index < state.placement_count; ++index) {
      if (get_goal_cost(lane, state, index, term) != min_cost) continue;
      update_minimum(smallest, extend_position(cars, lane, state.component->placements[index]));
    }
    cars = std::move(*smallest);
  }
  return convert_to_position(cars);
}

void visit_goal_positions(const ColumnAutomaton& automaton, RecordKey key, LabelView label,
                          GoalMask term, const std::function<void(const Position&)>& visit) {
  const LabelLayout& layout = automaton.get_layout();
  // `slack` is what the remaining columns must cost beyond their least costs.
  const auto visit_columns = [&](const auto& self, std::size_t column, const PartialPosition& cars,
                                 int slack) -> void {
    if (column == layout.columns.size()) {
      if (slack == 0) visit(convert_to_position(cars));
      return;
    }
    const KeyedLane& lane = layout.columns[column];
    const ColumnState& state = automaton.get_state(label.states[column]);
    const Cost min_cost = find_min_goal_cost(lane, state, term);
    for (std::size_t index = 0; index < state.placement_count; ++index) {
      const Cost cost = get_goal_cost(lane, state, index, term);
      if (cost == kInfiniteCost || cost - min_cost > slack) continue;
      self(self, column + 1, extend_position(cars, lane, state.component->placements[index]),
           slack - (cost - min_cost));
    }
  };
  const int least_depth = compute_goal_depth(automaton, label, term);
  if (least_depth <= 0) visit_columns(visit_columns, 0, layout.decode_rows(key), -least_depth);
}

// Dynamic programming over the columns, on the greatest depth that each label can still give.
// Partial positions that agree in those have the same completions, so only the smallest is kept.
std::optional<Position> find_smallest_position(const ColumnAutomaton& automaton, RecordKey key,
                                               RecordLabels labels) {
  const LabelLayout& layout = automaton.get_layout();
  std::vector<int> depths;
  for (const LabelView& label : labels) {
    depths.push_back(label.depth + automaton.sum_max_costs({label.states, layout.columns.size()}));
  }
  std::map<std::vector<int>, std::optional<PartialPosition>> partial_positions{
      {depths, layout.decode_rows(key)}};
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const auto& placements = automaton.get_state(labels[0].states[column]).component->placements;
    for (const auto& [previous_depths, cars] : std::exchange(partial_positions, {})) {
      for (std::size_t index = 0; index < placements.size(); ++index) {
        for (std::size_t label = 0; label < labels.size(); ++label) {
          const ColumnState& state = automaton.get_state(labels[label].states[column]);
          depths[label] = previous_depths[label] - state.max_cost + state.costs[index];
        }
        if (std::ranges::min(depths) < 0) continue;
        update_minimum(partial_positions[depths],
                       extend_position(*cars, layout.columns[column], placements[index]));
      }
    }
  }
  std::optional<Position> smallest;
  for (const auto& [final_depths, cars] : partial_positions) {
    if (std::ranges::min(final_depths) == 0) update_minimum(smallest, convert_to_position(*cars));
  }
  return smallest;
}

}  // namespace neroli::labels
