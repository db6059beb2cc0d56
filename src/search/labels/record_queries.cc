#include "search/labels/record_queries.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <limits>
#include <map>
#include <utility>
#include <vector>

#include "base/stop_scope.h"
#include "search/labels/depth_counter.h"
#include "search/labels/record_memory.h"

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

// A multiset of sets of goal terms.
class GoalCounts {
 public:
  using Entry = std::pair<GoalMask, std::uint64_t>;

  void add_count(GoalMask terms, std::uint64_t count) {
    constexpr std::size_t kMinMergedCount = 1024;
    if (!entries_.empty() && entries_.back().first == terms) {
      entries_.back().second = add_counts(entries_.back().second, count);
      return;
    }
    entries_.emplace_back(terms, count);
    if (entries_.size() > (2 * distinct_count_) + kMinMergedCount) merge_entries();
  }

  // Returns one entry per set.
  std::span<const Entry> merge_entries() {
    constexpr std::size_t kMaxEntryCount = std::size_t{1} << 15;
    if (entries_.size() > 1) {
      std::sort(entries_.begin(), entries_.end());
      auto last = entries_.begin();
      for (auto entry = last + 1; entry != entries_.end(); ++entry) {
        if (entry->first == last->first) {
          last->second = add_counts(last->second, entry->second);
        } else {
          *++last = *entry;
        }
      }
      entries_.erase(last + 1, entries_.end());
      enforce_limit("combinations of goals in one record", entries_.size(), kMaxEntryCount);
    }
    distinct_count_ = entries_.size();
    return {entries_.data(), entries_.size()};
  }

 private:
  boost::container::small_vector<Entry, 8> entries_;
  std::size_t distinct_count_ = 0;
};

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

// Dynamic programming over the columns, on the set of terms that still hold. Once one of them has
// no condition left, every completion is a goal position, whatever the other terms.
std::uint64_t count_goal_positions(const ColumnAutomaton& automaton, const StateId* states,
                                   GoalMask goals) {
  const LabelLayout& layout = automaton.get_layout();
  std::uint64_t total = layout.goal_columns.empty() ? 1 : 0;
  GoalCounts undecided_counts;
  undecided_counts.add_count(goals, 1);
  CellMask goal_columns = 0;
  for (const std::size_t column : layout.goal_columns) {
    goal_columns |= CellMask{1} << column;
    const KeyedLane& lane = layout.columns[column];
    const auto& placements = automaton.get_state(states[column]).component->placements;
    total = multiply_counts(total, placements.size());
    GoalCounts next_counts;
    for (const auto& [earlier_terms, count] : undecided_counts.merge_entries()) {
      StopScope::check_stop();
      for (const PlacementIndex placement : placements) {
        const GoalMask terms = earlier_terms & lane.goal_masks[placement];
        if ((terms & ~lane.later_goals) != 0) {
          total = add_counts(total, count);
        } else if (terms != 0) {
          next_counts.add_count(terms, count);
        }
      }
    }
    undecided_counts = std::move(next_counts);
  }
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

std::uint64_t count_nearest_positions(const ColumnAutomaton& automaton, const StateId* states,
                                      GoalMask term) {
  const LabelLayout& layout = automaton.get_layout();
  std::uint64_t position_count = 1;
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const KeyedLane& lane = layout.columns[column];
    const ColumnState& state = automaton.get_state(states[column]);
    const Cost min_cost = find_min_goal_cost(lane, state, term);
    std::uint64_t placement_count = 0;
    for (std::size_t index = 0; index < state.placement_count; ++index)
      placement_count += get_goal_cost(lane, state, index, term) == min_cost ? 1 : 0;
    position_count = multiply_counts(position_count, placement_count);
  }
  return position_count;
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
    StopScope::check_stop();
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

int estimate_max_depth(const ColumnAutomaton& automaton, RecordLabels labels) {
  constexpr int kPassCount = 3;
  PositionAddress address;
  std::vector<int> depths(labels.size());
  int max_depth = std::numeric_limits<int>::min();
  for (std::size_t label = 0; label < labels.size(); ++label)
    depths[label] = evaluate_label(automaton, labels[label], address);
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (std::size_t column = 0; column < automaton.get_layout().columns.size(); ++column) {
      StopScope::check_stop();
      const auto get_costs = [&](std::size_t label) {
        const ColumnState& state = automaton.get_state(labels[label].states[column]);
        return std::span(state.costs, state.placement_count);
      };
      std::vector<int> minima(get_costs(0).size(), std::numeric_limits<int>::max());
      for (std::size_t label = 0; label < labels.size(); ++label) {
        depths[label] -= get_costs(label)[address.indices[column]];
        std::ranges::transform(minima, get_costs(label), minima.begin(),
                               [depth = depths[label]](int minimum, Cost cost) {
                                 return std::min(minimum, depth + cost);
                               });
      }
      const auto deepest = std::ranges::max_element(minima);
      max_depth = *deepest;
      address.indices[column] = deepest - minima.begin();
      for (std::size_t label = 0; label < labels.size(); ++label)
        depths[label] += get_costs(label)[address.indices[column]];
    }
  }
  return max_depth;
}

// Dynamic programming over the columns, on the greatest depth that each label can still give.
// Partial positions that agree in those have the same completions, so only the smallest is kept.
// The largest column comes last, where only its smallest placement that gives depth 0 matters.
std::optional<Position> find_smallest_position(const ColumnAutomaton& automaton, RecordKey key,
                                               RecordLabels labels) {
  const LabelLayout& layout = automaton.get_layout();
  std::vector<int> depths;
  for (const LabelView& label : labels) {
    depths.push_back(label.depth + automaton.sum_max_costs({label.states, layout.columns.size()}));
  }
  // Sets `depths`, and returns their minimum, or any negative one.
  const auto apply_placement = [&](const std::vector<int>& previous_depths, std::size_t column,
                                   std::size_t index) {
    int min_depth = std::numeric_limits<int>::max();
    for (std::size_t label = 0; label < labels.size() && min_depth >= 0; ++label) {
      const ColumnState& state = automaton.get_state(labels[label].states[column]);
      depths[label] = previous_depths[label] - state.max_cost + state.costs[index];
      min_depth = std::min(min_depth, depths[label]);
    }
    return min_depth;
  };
  const auto get_placements = [&](std::size_t column) {
    return std::span(automaton.get_state(labels[0].states[column]).component->placements);
  };

  constexpr std::size_t kMapNodeBytes = 160;
  RecordMemory memory(automaton.get_accountant());
  std::map<std::vector<int>, std::optional<PartialPosition>> partial_positions{
      {depths, layout.decode_rows(key)}};
  const std::size_t last_column = automaton.find_largest_column(labels[0].states);
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    if (column == last_column) continue;
    const std::uint64_t input_bytes = memory.get_byte_count();
    for (const auto& [previous_depths, cars] : std::exchange(partial_positions, {})) {
      StopScope::check_stop();
      for (std::size_t index = 0; index < get_placements(column).size(); ++index) {
        if (apply_placement(previous_depths, column, index) < 0) continue;
        PartialPosition extended =
            extend_position(*cars, layout.columns[column], get_placements(column)[index]);
        std::optional<PartialPosition>& smallest = partial_positions[depths];
        if (!smallest) {
          memory.add_bytes(kMapNodeBytes + std::span(depths).size_bytes() +
                           (extended.capacity() * sizeof(extended[0])));
        }
        update_minimum(smallest, std::move(extended));
      }
    }
    memory.remove_bytes(input_bytes);
  }
  if (partial_positions.empty()) return std::nullopt;

  const KeyedLane& lane = layout.columns[last_column];
  std::vector<std::pair<PartialPosition, std::size_t>> ordered_placements;
  for (const PlacementIndex placement : get_placements(last_column))
    ordered_placements.emplace_back(extend_position({}, lane, placement),
                                    ordered_placements.size());
  std::ranges::sort(ordered_placements);
  std::optional<Position> smallest;
  for (const auto& [previous_depths, cars] : partial_positions) {
    StopScope::check_stop();
    for (const auto& [lane_cars, index] : ordered_placements) {
      if (apply_placement(previous_depths, last_column, index) != 0) continue;
      update_minimum(smallest, convert_to_position(extend_position(
                                   *cars, lane, get_placements(last_column)[index])));
      break;
    }
  }
  return smallest;
}

}  // namespace neroli::labels
