#pragma once

#include <algorithm>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/memory_accountant.h"
#include "search/labels/label_layout.h"

namespace neroli::labels {

// The placements of one column that are mutually reachable while the rows' cars do not move.
struct Component {
  std::uint8_t column = 0;
  std::uint16_t index = 0;  // In Lane::list_components(blocked_cells).
  CellMask blocked_cells = 0;
  std::vector<PlacementIndex> placements;
  CellMask enterable_rows = 0;  // The unblocked cells that some placement leaves empty.
  GoalMask possible_goals = 0;  // The union of the placements' goal masks.
};

// A component, and a cost for each of its placements. The least cost is 0.
struct ColumnState {
  // This many bytes can be read from any byte of a definition, which includes the costs.
  static constexpr std::size_t kReadableByteCount = 32;
  static constexpr std::size_t kDefinitionHeaderSize = 7;
  static constexpr std::size_t kMinCostCountSize = 4;

  const Component* component;
  const Cost* costs;
  const std::uint32_t* cost_counts;  // By cost: the number of placements.
  CellMask enterable_rows;
  std::uint16_t placement_count;
  std::uint16_t max_cost;

  // Returns the bytes that identify the state in every process: the blocked cells (4), the
  // component's index (2), the column (1) and the costs.
  [[nodiscard]] std::string_view get_definition() const {
    return {reinterpret_cast<const char*>(costs) - kDefinitionHeaderSize,
            kDefinitionHeaderSize + placement_count};
  }
};

// Returns the most by which a cost of `left` exceeds that of the same placement in `right`.
// Precondition: both have the same component.
Cost compute_excess(const ColumnState& left, const ColumnState& right);

// One result of blocking or freeing a cell of a column.
struct alignas(8) Transition {
  StateId state;
  std::int16_t component_delta;
  std::uint32_t extra_cost : 8;    // The moves that the column's cars need at least.
  std::uint32_t alternative : 24;  // Selects the next result, or is 0 after the last.
};

// What depends on the freeing of a cell.
struct alignas(8) Conflicts {
  CellMask rows;               // Blocking one of these does not commute with the freeing.
  std::uint32_t is_crossable;  // 1 if a car of the column can pass the cell.
};

// Numbers the column states in the order of their discovery, and memoizes the operations on them.
// IDs differ between processes, so no result may depend on their order. Thread-safe; a memoized
// result takes no lock. Any method that is not const can throw RepresentationError, and
// TaskStoppedError within a StopScope.
class ColumnAutomaton {
 public:
  // `layout` must outlive the automaton.
  ColumnAutomaton(const LabelLayout& layout, MemoryAccountant accountant);

  [[nodiscard]] const LabelLayout& get_layout() const { return layout_; }
  [[nodiscard]] const MemoryAccountant& get_accountant() const { return accountant_; }
  [[nodiscard]] std::size_t get_state_count() const { return state_count_.load(); }
  [[nodiscard]] std::size_t get_byte_count() const { return used_bytes_.load(); }
  // Returns true if what remains of a limit should be left to the buckets in progress.
  [[nodiscard]] bool is_nearly_full() const { return is_nearly_full_.load(); }
  [[nodiscard]] const ColumnState& get_state(StateId state) const { return states_[state]; }
  [[nodiscard]] int sum_max_costs(std::span<const StateId> states) const {
    int sum = 0;
    for (const StateId state : states) sum += states_[state].max_cost;
    return sum;
  }

  // Returns the column that has the most placements in a label with `states`.
  [[nodiscard]] std::size_t find_largest_column(const StateId* states) const {
    const auto get_count = [this](StateId state) { return states_[state].placement_count; };
    return std::ranges::max_element(states, states + layout_.columns.size(), {}, get_count) -
           states;
  }

  // The result lives as long as the automaton.
  std::span<const Component> get_components(std::size_t column, CellMask blocked_cells);
  // Returns the state whose costs are the distances from component.placements[index].
  StateId get_source_state(const Component& component, std::size_t index);
  // Gives each state the distances from the placements that the goal `term` permits, as its costs.
  // Precondition: `term` is one bit of each component's possible_goals.
  void convert_to_goal_states(std::span<StateId> states, GoalMask term);
  // Removes one definition from the front of `input`. Throws CorruptDataError.
  StateId parse_definition(std::string_view& input);

  // Returns a result of a row's car entering a cell: the cheapest if `alternative` is 0. There is
  // one for each component that remains. Precondition: `row` is among the state's enterable_rows.
  Transition block_cell(StateId state, std::size_t row, std::uint32_t alternative) {
    const std::array entries{&blockings_[(state * row_count_) + row], &alternatives_[alternative]};
    const Transition result =
        std::atomic_ref(*entries[alternative != 0]).load(std::memory_order_acquire);
    if (result.state != 0) [[likely]]
      return result;
    return compute_locked(&ColumnAutomaton::compute_blocking, state, row);
  }

  // Returns the state after a row's car has left a cell, from the state before the car's move. If
  // the car only passes the cell, the result is the minimum over all results of block_cell, and its
  // component_delta and costs are relative to the first of those.
  Transition leave_cell(StateId state, std::size_t row) {
    const Transition result = load_entry(departures_, state, row);
    if (result.state != 0) [[likely]]
      return result;
    return compute_locked(&ColumnAutomaton::compute_departure, state, row);
  }

  [[gnu::always_inline]] void prefetch_step(StateId vacated_state, StateId entered_state,
                                            std::size_t row) const {
    __builtin_prefetch(&departures_[(vacated_state * row_count_) + row]);
    __builtin_prefetch(&blockings_[(entered_state * row_count_) + row]);
  }

  // Precondition: `state` is a result of leave_cell for `row`.
  Conflicts get_conflicts(StateId state, std::size_t row) {
    const Conflicts result = load_entry(conflicts_, state, row);
    if (result.rows != 0) [[likely]]
      return result;
    return compute_locked(&ColumnAutomaton::compute_conflicts, state, row);
  }

 private:
  // Has its final capacity, so that readers need no lock. Only the pages in use are committed.
  template <typename Entry>
  using Table = std::unique_ptr<Entry[]>;
  using CostList = boost::container::small_vector<Cost, 64>;

  template <typename Entry>
  [[nodiscard]] std::atomic_ref<Entry> get_entry(const Table<Entry>& table, StateId state,
                                                 std::size_t row) const {
    return std::atomic_ref(table[(state * row_count_) + row]);
  }
  template <typename Entry>
  [[nodiscard]] Entry load_entry(const Table<Entry>& table, StateId state, std::size_t row) const {
    return get_entry(table, state, row).load(std::memory_order_acquire);
  }
  template <typename Entry>
  [[gnu::noinline, gnu::cold]] Entry compute_locked(Entry (ColumnAutomaton::*compute)(StateId,
                                                                                      std::size_t),
                                                    StateId state, std::size_t row) {
    const std::scoped_lock lock(mutex_);
    return (this->*compute)(state, row);
  }

  // The caller of these holds mutex_.
  void reserve_memory(std::size_t byte_count);
  std::span<const Component> intern_components(std::size_t column, CellMask blocked_cells);
  StateId intern_state(const Component& component, const CostList& costs);
  StateId intern_propagated_state(const Component& component, CostList costs);
  Transition restrict_state(const ColumnState& source, const Component& target);
  Transition compute_blocking(StateId state, std::size_t row);
  Transition compute_freeing(const ColumnState& source, std::size_t row);
  Transition compute_passing(StateId state, std::size_t row);
  Transition compute_departure(StateId state, std::size_t row);
  bool is_blocking_commutative(StateId state, std::size_t freed_row, std::size_t blocked_row);
  Conflicts compute_conflicts(StateId state, std::size_t freed_row);

  const LabelLayout& layout_;
  std::size_t row_count_;
  Table<ColumnState> states_;
  Table<Transition> blockings_;  // By state and row. An entry of zeros is not computed yet.
  Table<Transition> departures_;
  Table<Conflicts> conflicts_;
  Table<Transition> alternatives_;

  std::atomic<bool> is_nearly_full_ = false;

  alignas(64) std::mutex mutex_;
  std::atomic<std::size_t> state_count_ = 0;
  std::uint32_t alternative_count_ = 1;
  MemoryAccountant accountant_;
  MemoryReservation memory_;
  std::atomic<std::size_t> used_bytes_ = 0;
  Component neutral_component_;
  std::pmr::monotonic_buffer_resource arena_;  // Definitions and cost counts.
  boost::unordered_flat_map<std::pair<std::size_t, CellMask>, std::vector<Component>> components_;
  boost::unordered_flat_map<std::string_view, StateId, std::hash<std::string_view>> state_ids_;
  boost::unordered_flat_map<std::pair<const Component*, GoalMask>, StateId> goal_states_;
};

inline constexpr std::uint64_t kCapacityPerTableByte = 3;

// Makes runs spill as needed. Throws RepresentationError beyond a fixed share of the capacity, so
// that the memory of running tasks cannot end a search with labels.
void resize_table_memory(const MemoryAccountant& accountant, MemoryReservation& memory,
                         std::size_t byte_count);

}  // namespace neroli::labels
