#include "search/bounds/lot_landmarks.h"

#include <algorithm>
#include <bit>

namespace neroli {
namespace {

// A car that blocks a cell at the start, and its nearest offsets that do not.
struct StartBlocker {
  std::size_t car_index = 0;
  std::vector<int> clearing_offsets;
};

// The first arrival of a car at `offset`, from the side of its start.
struct CarArrival {
  std::size_t car_index = 0;
  int offset = 0;
  int previous_offset = 0;
  std::vector<StartBlocker> blockers;
};

std::vector<StartBlocker> list_start_blockers(const LotModel& model, std::size_t mover, int cell) {
  std::vector<StartBlocker> blockers;
  for (std::size_t index = 0; index < model.cars.size(); ++index) {
    const LotCar& car = model.cars[index];
    const auto is_blocking = [&](int offset) {
      return ((model.get_blocked_cells(mover, index, {offset, offset}) >> cell) & 1) != 0;
    };
    if (index == mover || !is_blocking(car.start_offset)) continue;
    StartBlocker& blocker = blockers.emplace_back(StartBlocker{index, {}});
    for (const int direction : {-1, 1}) {
      int offset = car.start_offset;
      while (car.range.contains(offset) && is_blocking(offset)) offset += direction;
      if (car.range.contains(offset)) blocker.clearing_offsets.push_back(offset);
    }
  }
  return blockers;
}

std::vector<CarArrival> list_car_arrivals(const LotModel& model) {
  std::vector<CarArrival> arrivals;
  for (std::size_t index = 0; index < model.cars.size(); ++index) {
    const LotCar& car = model.cars[index];
    for (const int direction : {-1, 1}) {
      for (int offset = car.start_offset + direction; car.range.contains(offset);
           offset += direction) {
        const int cell = direction < 0 ? offset : offset + car.length - 1;
        arrivals.push_back(
            {index, offset, offset - direction, list_start_blockers(model, index, cell)});
      }
    }
  }
  return arrivals;
}

}  // namespace

LotLandmarks::LotLandmarks(const LotModel& model) {
  for (std::size_t index = 0; index < model.cars.size(); ++index) add_car_landmarks(model, index);
  propagate_landmarks(model);
}

void LotLandmarks::add_car_landmarks(const LotModel& model, std::size_t car_index) {
  const LotCar& car = model.cars[car_index];
  required_sets_.emplace_back(car.range.last + 1);
  if (!model.has_single_steps) return add_landmark(car, {car_index, car.range.get_inner_cuts()});
  for (int distance = 1; distance < kMaxLaneLength; ++distance) {
    const int lower_offset = car.start_offset - distance;
    const int upper_offset = car.start_offset + distance;
    const OffsetSet lower_step = car.range.contains(lower_offset) ? 2U << lower_offset : 0;
    const OffsetSet upper_step = car.range.contains(upper_offset) ? 1U << upper_offset : 0;
    const OffsetSet steps = lower_step | upper_step;
    add_landmark(car, {car_index, steps});
    if (lower_step == 0 || upper_step == 0) continue;
    add_landmark(car, {car_index, lower_step, steps});
    add_landmark(car, {car_index, upper_step, steps});
  }
}

// The offsets at which its steps first arrive require it.
void LotLandmarks::add_landmark(const LotCar& car, Landmark landmark) {
  if (landmark.steps == 0 || landmarks_.size() == kMaxLandmarkCount) return;
  for (OffsetSet steps = landmark.steps; steps != 0; steps &= steps - 1) {
    const int step = std::countr_zero(steps);
    const int offset = step > car.start_offset ? step : step - 1;
    required_sets_[landmark.car_index][offset].set(landmarks_.size());
  }
  landmarks_.push_back(landmark);
}

// An arrival needs the landmarks of the previous offset, and for each blocker those that are common
// to its clearing offsets. Each pass keeps the sets valid, and they only grow.
void LotLandmarks::propagate_landmarks(const LotModel& model) {
  const std::vector<CarArrival> arrivals = list_car_arrivals(model);
  for (bool is_changed = true; is_changed;) {
    is_changed = false;
    for (const CarArrival& arrival : arrivals) {
      std::vector<LandmarkSet>& sets = required_sets_[arrival.car_index];
      LandmarkSet required = sets[arrival.offset] | sets[arrival.previous_offset];
      for (const auto& [car_index, offsets] : arrival.blockers) {
        if (!offsets.empty())
          required |= required_sets_[car_index][offsets.front()] &
                      required_sets_[car_index][offsets.back()];
      }
      is_changed |= required != sets[arrival.offset];
      sets[arrival.offset] = required;
    }
  }
}

std::vector<LotLandmarks::OffsetMasks> LotLandmarks::list_uncounted_landmarks(
    const LotModel& model, std::span<const OffsetSet> cuts) const {
  struct Entry {
    Mask* mask;
    const LandmarkSet* set;
  };
  std::vector<OffsetMasks> masks(cuts.size());
  std::vector<Entry> entries;
  LandmarkSet used_set;
  for (std::size_t index = 0; index < cuts.size(); ++index) {
    const LotCar& car = model.cars[index];
    for (int first = car.range.first; cuts[index] != 0 && first <= car.range.last;) {
      const int last = car.find_interval(cuts[index], first).last;
      const LandmarkSet& set = required_sets_[index][std::clamp(car.start_offset, first, last)];
      entries.push_back({&masks[index][first], &set});
      used_set |= set;
      first = last + 1;
    }
  }
  std::size_t bit = 0;
  for (std::size_t index = 0; index < landmarks_.size() && bit < Mask().size(); ++index) {
    const auto [car_index, steps, paired_steps] = landmarks_[index];
    const bool is_pair_used = paired_steps != 0 && (paired_steps & cuts[car_index]) == 0;
    if (!used_set[index] || (steps & cuts[car_index]) != 0 || is_pair_used) continue;
    for (const Entry& entry : entries) (*entry.mask)[bit] = (*entry.set)[index];
    ++bit;
  }
  return masks;
}

}  // namespace neroli
