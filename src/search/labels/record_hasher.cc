#include "search/labels/record_hasher.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "base/stop_scope.h"

namespace neroli::labels {

bool RecordHasher::add_placement(std::uint64_t* element, const KeyedLane& lane,
                                 std::size_t placement) const {
  GoalMask& goals = element[element_size_ - 1];
  if (tests_goals_) goals &= lane.goal_masks[placement];
  if (goals == 0) return false;
  for (std::size_t car_index = 0; car_index < lane.get_cars().size(); ++car_index) {
    hasher_->get_function().add_piece(lane.get_cars()[car_index].class_index,
                                      lane.get_anchor(placement, car_index),
                                      {element, element_size_});
  }
  return true;
}

void RecordHasher::multiply_inner_elements(std::size_t column) {
  const auto& placements = automaton_.get_state(states_[column]).component->placements;
  spare_elements_.resize(inner_elements_.size() * placements.size());
  std::uint64_t* product = spare_elements_.data();
  const std::size_t term_count = element_size_ - 1;
  for (const PlacementIndex placement : placements) {
    placement_element_.assign(element_size_, 0);
    placement_element_.back() = ~GoalMask{0};
    if (!add_placement(placement_element_.data(), automaton_.get_layout().columns[column],
                       placement))
      continue;
    for (std::size_t offset = 0; offset < inner_elements_.size(); offset += element_size_) {
      const std::uint64_t* const inner = &inner_elements_[offset];
      std::transform(inner, inner + term_count, placement_element_.begin(), product, std::plus());
      product[term_count] = inner[term_count] & placement_element_.back();
      if (product[term_count] != 0) product += element_size_;
    }
  }
  spare_elements_.resize(product - spare_elements_.data());
  inner_elements_.swap(spare_elements_);
}

void RecordHasher::hash_outer_placements(std::size_t index) {
  StopScope::check_stop();
  std::uint64_t* const element = &outer_elements_[index * element_size_];
  if (index < outer_columns_.size()) {
    const std::size_t column = outer_columns_[index];
    for (const PlacementIndex placement :
         automaton_.get_state(states_[column]).component->placements) {
      std::copy_n(element, element_size_, element + element_size_);
      if (add_placement(element + element_size_, automaton_.get_layout().columns[column],
                        placement))
        hash_outer_placements(index + 1);
    }
    return;
  }
  const GoalMask goals = element[element_size_ - 1];
  if (std::exchange(selected_goals_, goals) != goals) {
    selected_elements_.clear();
    for (std::size_t offset = 0; offset < inner_elements_.size(); offset += element_size_) {
      if ((inner_elements_[offset + element_size_ - 1] & goals) != 0)
        selected_elements_.push_back(&inner_elements_[offset]);
    }
  }
  hasher_->add_positions(element, selected_elements_);
}

void RecordHasher::hash_record(RecordKey key, const StateId* states, std::optional<GoalMask> goals,
                               std::uint64_t position_count, ComponentHasher& hasher) {
  constexpr std::size_t kMinInnerCount = 16;
  constexpr std::size_t kMaxInnerWordCount = 64 << 10;
  // One thread hashes a record, and this many positions take it about an hour.
  constexpr std::uint64_t kMaxPositionCount = std::uint64_t{1} << 40;
  if (position_count > kMaxPositionCount) {
    throw RepresentationError(
        fmt::format("analyze cannot hash {} or more positions that differ only in the cars of one "
                    "axis, and the limit is {}; omit that option",
                    position_count, kMaxPositionCount),
        RepresentationLimit::kSolutionCount);
  }
  const LabelLayout& layout = automaton_.get_layout();
  hasher_ = &hasher;
  element_size_ = hasher.get_function().get_term_count() + 1;
  states_ = states;
  tests_goals_ = goals.has_value();
  selected_goals_ = 0;
  inner_elements_.assign(element_size_, 0);
  inner_elements_.back() = goals.value_or(1);
  outer_elements_ = inner_elements_;
  for (const KeyedLane& row : layout.rows)
    add_placement(outer_elements_.data(), row, row.get_key_field(key));
  outer_columns_.clear();
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const auto& placements = automaton_.get_state(states[column]).component->placements;
    if (placements.size() == 1) {
      add_placement(outer_elements_.data(), layout.columns[column], placements.front());
    } else if (inner_elements_.size() < kMinInnerCount * element_size_ &&
               inner_elements_.size() * placements.size() <= kMaxInnerWordCount) {
      multiply_inner_elements(column);
    } else {
      outer_columns_.push_back(column);
    }
  }
  outer_elements_.resize((outer_columns_.size() + 1) * element_size_);
  hash_outer_placements(0);
}

}  // namespace neroli::labels
