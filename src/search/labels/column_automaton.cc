#include "search/labels/column_automaton.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>

#include "base/errors.h"
#include "base/stop_scope.h"
#include "search/labels/payload_bytes.h"

namespace neroli::labels {
namespace {

constexpr std::size_t kMaxAlternativeCount = std::size_t{1} << 20;

bool has_cell(CellMask cells, std::size_t cell) { return (cells >> cell & 1) != 0; }

// Precondition: the blocked cells of `inner` include those of `outer`.
bool contains_component(const Component& outer, const Component& inner) {
  return std::ranges::binary_search(outer.placements, inner.placements[0]);
}

// Calls visit(outer_index, inner_index) for each placement of `inner`, which `outer` contains.
void visit_shared_placements(const Component& outer, const Component& inner, const auto& visit) {
  for (std::size_t outer_index = 0, inner_index = 0; inner_index < inner.placements.size();
       ++outer_index) {
    if (outer.placements[outer_index] == inner.placements[inner_index]) {
      visit(outer_index, inner_index++);
    }
  }
}

}  // namespace

Cost compute_excess(const ColumnState& left, const ColumnState& right) {
  int excess = 0;
  for (std::size_t index = 0; index < left.placement_count; ++index) {
    excess = std::max(excess, left.costs[index] - right.costs[index]);
  }
  return excess;
}

ColumnAutomaton::ColumnAutomaton(const LabelLayout& layout, MemoryAccountant accountant)
    : layout_(layout),
      row_count_(layout.rows.size()),
      states_(std::make_unique_for_overwrite<ColumnState[]>(kStateIdCount)),
      blockings_(std::make_unique_for_overwrite<Transition[]>(kStateIdCount * row_count_)),
      departures_(std::make_unique_for_overwrite<Transition[]>(kStateIdCount * row_count_)),
      conflicts_(std::make_unique_for_overwrite<Conflicts[]>(kStateIdCount * row_count_)),
      alternatives_(std::make_unique_for_overwrite<Transition[]>(kMaxAlternativeCount)),
      accountant_(std::move(accountant)),
      neutral_component_{.column = kMaxBoardSide, .placements = {0}} {
  alternatives_[0] = {};
  intern_state(neutral_component_, CostList(1, 0));
}

std::span<const Component> ColumnAutomaton::get_components(std::size_t column,
                                                           CellMask blocked_cells) {
  const std::scoped_lock lock(mutex_);
  return intern_components(column, blocked_cells);
}

StateId ColumnAutomaton::get_source_state(const Component& component, std::size_t index) {
  CostList costs(component.placements.size(), kInfiniteCost);
  costs[index] = 0;
  const std::scoped_lock lock(mutex_);
  return intern_propagated_state(component, costs);
}

void ColumnAutomaton::convert_to_goal_states(std::span<StateId> states, GoalMask term) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t column = 0; column < layout_.columns.size(); ++column) {
    const Component& component = *states_[states[column]].component;
    StateId& goal_state = goal_states_[{&component, term}];
    if (goal_state == 0) {
      CostList costs;
      for (const PlacementIndex placement : component.placements) {
        const bool is_permitted = (layout_.columns[column].goal_masks[placement] & term) != 0;
        costs.push_back(is_permitted ? 0 : kInfiniteCost);
      }
      goal_state = intern_propagated_state(component, costs);
    }
    states[column] = goal_state;
  }
}

StateId ColumnAutomaton::parse_definition(std::string_view& input) {
  const auto blocked_cells = take_value<CellMask>(input);
  const auto index = take_value<std::uint16_t>(input);
  const auto column = take_value<std::uint8_t>(input);
  if (column >= layout_.columns.size()) throw CorruptDataError("a column state has no column");
  const std::scoped_lock lock(mutex_);
  const std::span<const Component> components = intern_components(column, blocked_cells);
  if (index >= components.size()) throw CorruptDataError("a column state has no component");
  const std::string_view costs = take_bytes(input, components[index].placements.size());
  return intern_state(components[index], CostList(costs.begin(), costs.end()));
}

void ColumnAutomaton::reserve_memory(std::size_t byte_count) {
  constexpr std::size_t kSpareBytes = 256 << 10;
  used_bytes_ += byte_count;
  if (used_bytes_ > memory_.get_byte_count()) {
    resize_table_memory(accountant_, memory_, used_bytes_ + kSpareBytes);
  }
  const auto is_near = [](std::uint64_t count, std::uint64_t limit) {
    return count > limit / 3 * 2;
  };
  if (is_near(state_count_, kStateIdCount) || is_near(alternative_count_, kMaxAlternativeCount) ||
      is_near(used_bytes_, accountant_.get_capacity_bytes() / kCapacityPerTableByte))
    is_nearly_full_ = true;
}

std::span<const Component> ColumnAutomaton::intern_components(std::size_t column,
                                                              CellMask blocked_cells) {
  const KeyedLane& lane = layout_.columns[column];
  blocked_cells &= lane.get_coverable_cells();
  const auto match = components_.find({column, blocked_cells});
  if (match != components_.end()) return match->second;
  std::vector<Component> components;
  for (std::vector<PlacementIndex>& placements : lane.list_components(blocked_cells)) {
    reserve_memory((2 * sizeof(Component)) + (placements.capacity() * sizeof(PlacementIndex)));
    Component component{static_cast<std::uint8_t>(column),
                        static_cast<std::uint16_t>(components.size()), blocked_cells,
                        std::move(placements)};
    for (const PlacementIndex placement : component.placements) {
      component.enterable_rows |= ~(lane.get_occupancies()[placement] | blocked_cells);
      component.possible_goals |= lane.goal_masks[placement];
    }
    components.push_back(std::move(component));
  }
  return components_[{column, blocked_cells}] = std::move(components);
}

StateId ColumnAutomaton::intern_state(const Component& component, const CostList& costs) {
  StopScope::check_stop();
  std::string definition;
  append_value(definition, component.blocked_cells);
  append_value(definition, component.index);
  append_value(definition, component.column);
  append_values(definition, std::span(costs.data(), costs.size()));
  if (const auto match = state_ids_.find(definition); match != state_ids_.end()) {
    return match->second;
  }
  const std::size_t state = state_count_.load();
  enforce_limit("column states", state + 1, kStateIdCount);
  const Cost max_cost = *std::max_element(costs.begin(), costs.end());
  const std::size_t count_size =
      std::max<std::size_t>(ColumnState::kMinCostCountSize, max_cost + 1);
  const std::size_t padded_size = definition.size() + ColumnState::kReadableByteCount;
  reserve_memory((3 * sizeof(ColumnState)) + (3 * sizeof(Transition) * row_count_) + padded_size +
                 (count_size * sizeof(std::uint32_t)));

  std::pmr::polymorphic_allocator<> allocator(&arena_);
  auto* const cost_counts = allocator.allocate_object<std::uint32_t>(count_size);
  std::fill_n(cost_counts, count_size, 0);
  for (const Cost cost : costs) ++cost_counts[cost];
  auto* const bytes = allocator.allocate_object<Cost>(padded_size);
  std::fill(std::ranges::copy(definition, bytes).out, bytes + padded_size, 0);
  states_[state] = {.component = &component,
                    .costs = bytes + ColumnState::kDefinitionHeaderSize,
                    .cost_counts = cost_counts,
                    .enterable_rows = component.enterable_rows,
                    .placement_count = static_cast<std::uint16_t>(costs.size()),
                    .max_cost = max_cost};
  std::fill_n(&blockings_[state * row_count_], row_count_, Transition{});
  std::fill_n(&departures_[state * row_count_], row_count_, Transition{});
  std::fill_n(&conflicts_[state * row_count_], row_count_, Conflicts{});
  state_ids_.emplace(states_[state].get_definition(), state);
  state_count_.store(state + 1);
  return state;
}

StateId ColumnAutomaton::intern_propagated_state(const Component& component, CostList costs) {
  layout_.columns[component.column].propagate_costs(component.placements,
                                                    {costs.data(), costs.size()});
  return intern_state(component, costs);
}

Transition ColumnAutomaton::restrict_state(const ColumnState& source, const Component& target) {
  CostList costs(target.placements.size());
  visit_shared_placements(*source.component, target, [&](std::size_t outer, std::size_t inner) {
    costs[inner] = source.costs[outer];
  });
  const Cost extra_cost = *std::min_element(costs.begin(), costs.end());
  for (Cost& cost : costs) cost -= extra_cost;
  return {intern_state(target, costs),
          static_cast<std::int16_t>(target.index - source.component->index), extra_cost, 0};
}

Transition ColumnAutomaton::compute_blocking(StateId state, std::size_t row) {
  const std::atomic_ref entry = get_entry(blockings_, state, row);
  if (entry.load().state != 0) return entry;
  const Component& component = *states_[state].component;
  boost::container::small_vector<Transition, 8> results;
  for (const Component& target :
       intern_components(component.column, component.blocked_cells | (CellMask{1} << row))) {
    if (contains_component(component, target)) {
      results.push_back(restrict_state(states_[state], target));
    }
  }
  std::ranges::sort(std::span(results.data(), results.size()), {}, [](const Transition& result) {
    return std::pair<int, int>(result.extra_cost, result.component_delta);
  });
  enforce_limit("column transitions", alternative_count_ + results.size(), kMaxAlternativeCount);
  for (std::size_t index = results.size() - 1; index > 0; --index) {
    results[index - 1].alternative = alternative_count_;
    alternatives_[alternative_count_++] = results[index];
  }
  return entry = results[0];
}

Transition ColumnAutomaton::compute_freeing(const ColumnState& source, std::size_t row) {
  const Component& component = *source.component;
  const Component& target = *std::ranges::find_if(
      intern_components(component.column, component.blocked_cells & ~(CellMask{1} << row)),
      [&](const Component& outer) { return contains_component(outer, component); });
  CostList costs(target.placements.size(), kInfiniteCost);
  visit_shared_placements(target, component, [&](std::size_t outer, std::size_t inner) {
    costs[outer] = source.costs[inner];
  });
  return {intern_propagated_state(target, costs),
          static_cast<std::int16_t>(target.index - component.index), 0, 0};
}

Transition ColumnAutomaton::compute_passing(StateId state, std::size_t row) {
  const Transition blocking = compute_blocking(state, row);
  const ColumnState& source = states_[state];
  const Component& component = *source.component;
  const std::span<const CellMask> occupancies = layout_.columns[component.column].get_occupancies();
  CostList costs(source.placement_count, kInfiniteCost);
  for (std::size_t index = 0; index < costs.size(); ++index) {
    if (has_cell(occupancies[component.placements[index]], row)) continue;
    costs[index] = source.costs[index] - blocking.extra_cost;
  }
  return {intern_propagated_state(component, costs),
          static_cast<std::int16_t>(-blocking.component_delta), 0, 0};
}

Transition ColumnAutomaton::compute_departure(StateId state, std::size_t row) {
  const std::atomic_ref entry = get_entry(departures_, state, row);
  if (entry.load().state != 0) return entry;
  const bool is_blocked = has_cell(states_[state].component->blocked_cells, row);
  return entry = is_blocked ? compute_freeing(states_[state], row) : compute_passing(state, row);
}

// Returns true if blocking before the freeing gives each result that blocking after it gives.
bool ColumnAutomaton::is_blocking_commutative(StateId state, std::size_t freed_row,
                                              std::size_t blocked_row) {
  // The cheapest way to block the freed cell again restores the state from before the freeing.
  const StateId earlier_state = compute_blocking(state, freed_row).state;
  if (!has_cell(states_[earlier_state].enterable_rows, blocked_row)) return false;
  for (Transition result = compute_blocking(state, blocked_row); result.state != 0;
       result = alternatives_[result.alternative]) {
    Transition swapped = compute_blocking(earlier_state, blocked_row);
    while (swapped.extra_cost != result.extra_cost ||
           compute_departure(swapped.state, freed_row).state != result.state) {
      if (swapped.alternative == 0) return false;
      swapped = alternatives_[swapped.alternative];
    }
  }
  return true;
}

Conflicts ColumnAutomaton::compute_conflicts(StateId state, std::size_t freed_row) {
  const std::atomic_ref entry = get_entry(conflicts_, state, freed_row);
  if (entry.load().rows != 0) return entry;
  const Component& component = *states_[state].component;
  Conflicts conflicts{CellMask{1} << freed_row,
                      compute_blocking(state, freed_row).alternative != 0 ? 1U : 0U};
  // Only the cells between the two nearest blocked cells can conflict.
  for (std::size_t row = std::bit_width(component.blocked_cells & (conflicts.rows - 1));
       row < row_count_ && !has_cell(component.blocked_cells, row); ++row) {
    if (row != freed_row && has_cell(component.enterable_rows, row) &&
        !is_blocking_commutative(state, freed_row, row)) {
      conflicts.rows |= CellMask{1} << row;
    }
  }
  return entry = conflicts;
}

void resize_table_memory(const MemoryAccountant& accountant, MemoryReservation& memory,
                         std::size_t byte_count) {
  enforce_limit("bytes of tables at this --memory", byte_count,
                accountant.get_capacity_bytes() / kCapacityPerTableByte,
                RepresentationLimit::kMemory);
  memory = accountant.charge_bytes(0);
  memory.set_byte_count(byte_count);
  accountant.restore_headroom();
}

}  // namespace neroli::labels
