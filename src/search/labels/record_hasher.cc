#include "search/labels/record_hasher.h"

#include <algorithm>

namespace neroli::labels {

void RecordHasher::compute_lane_terms(const ComponentHashFunction& function) {
  const LabelLayout& layout = automaton_.get_layout();
  element_size_ = function.get_term_count() + 1;
  for (const auto* lanes : {&layout.columns, &layout.rows}) {
    for (const KeyedLane& lane : *lanes) {
      Elements& elements = lane_elements_.emplace_back(lane.get_placement_count() * element_size_);
      for (std::size_t placement = 0; placement < lane.get_placement_count(); ++placement) {
        const HashTerms element(&elements[placement * element_size_], element_size_);
        PartialPosition cars;
        lane.insert_cars(placement, cars);
        for (const std::uint32_t car : cars)
          function.add_piece(car >> 16, static_cast<CellIndex>(car), element);
        element.back() = lane.goal_masks[placement];
      }
    }
  }
}

bool RecordHasher::add_element(std::uint64_t* sum, const std::uint64_t* element) const {
  const std::size_t term_count = element_size_ - 1;
  for (std::size_t index = 0; index < term_count; ++index) sum[index] += element[index];
  if (tests_goals_) sum[term_count] &= element[term_count];
  return sum[term_count] != 0;
}

void RecordHasher::multiply_inner_elements(std::size_t column) {
  const auto& placements = automaton_.get_state(states_[column]).component->placements;
  spare_elements_.resize(inner_elements_.size() * placements.size());
  std::uint64_t* product = spare_elements_.data();
  for (const PlacementIndex placement : placements) {
    for (std::size_t offset = 0; offset < inner_elements_.size(); offset += element_size_) {
      std::copy_n(&inner_elements_[offset], element_size_, product);
      if (add_element(product, get_element(column, placement))) product += element_size_;
    }
  }
  spare_elements_.resize(product - spare_elements_.data());
  inner_elements_.swap(spare_elements_);
}

void RecordHasher::hash_outer_placements(std::size_t index, const StepInput& input) {
  std::uint64_t* const element = &outer_elements_[index * element_size_];
  if (index < outer_columns_.size()) {
    const std::size_t column = outer_columns_[index];
    for (const PlacementIndex placement :
         automaton_.get_state(states_[column]).component->placements) {
      std::copy_n(element, element_size_, element + element_size_);
      if (add_element(element + element_size_, get_element(column, placement)))
        hash_outer_placements(index + 1, input);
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
  input.throw_if_stopped();
  input.hasher->add_positions(element, selected_elements_);
}

void RecordHasher::hash_record(RecordKey key, const StateId* states, std::optional<GoalMask> goals,
                               const StepInput& input) {
  constexpr std::size_t kMinInnerCount = 16;
  const LabelLayout& layout = automaton_.get_layout();
  if (element_size_ == 0) compute_lane_terms(input.hasher->get_function());
  states_ = states;
  tests_goals_ = goals.has_value();
  selected_goals_ = 0;
  inner_elements_.assign(element_size_, 0);
  inner_elements_.back() = goals.value_or(1);
  outer_elements_ = inner_elements_;
  const auto add_fixed_lane = [&](std::size_t lane_index, std::size_t placement) {
    add_element(outer_elements_.data(), get_element(lane_index, placement));
  };
  for (std::size_t row = 0; row < layout.rows.size(); ++row)
    add_fixed_lane(layout.columns.size() + row, layout.rows[row].get_key_field(key));
  outer_columns_.clear();
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const auto& placements = automaton_.get_state(states[column]).component->placements;
    if (placements.size() == 1) {
      add_fixed_lane(column, placements.front());
    } else if (inner_elements_.size() < kMinInnerCount * element_size_) {
      multiply_inner_elements(column);
    } else {
      outer_columns_.push_back(column);
    }
  }
  outer_elements_.resize((outer_columns_.size() + 1) * element_size_);
  hash_outer_placements(0, input);
}

}  // namespace neroli::labels
