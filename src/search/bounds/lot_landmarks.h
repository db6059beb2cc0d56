#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <span>
#include <vector>

#include "search/bounds/lot_model.h"

namespace neroli {

// A landmark is a set of one car's steps, of which one must precede some position. Under `step`,
// there is one per step, and one per pair of steps at the same distance from the car's start.
// Otherwise there is one per car, with all its steps.
class LotLandmarks {
 public:
  // Each bit stands for one landmark, and no move belongs to two of them.
  using Mask = std::bitset<128>;
  using OffsetMasks = std::array<Mask, kMaxLaneLength>;

  explicit LotLandmarks(const LotModel& model);

  // Returns, by car and by an interval's first offset, the landmarks that precede the car's arrival
  // there and that have no step across one of `cuts`. An IntervalGraph counts no move for those.
  [[nodiscard]] std::vector<OffsetMasks> list_uncounted_landmarks(
      const LotModel& model, std::span<const OffsetSet> cuts) const;

 private:
  // Further landmarks are ignored, which only weakens the bounds.
  static constexpr std::size_t kMaxLandmarkCount = 1024;
  using LandmarkSet = std::bitset<kMaxLandmarkCount>;

  struct Landmark {
    std::size_t car_index = 0;
    OffsetSet steps = 0;         // Bit i is the step between the offsets i - 1 and i.
    OffsetSet paired_steps = 0;  // Those of the landmark that contains this one, if there is one.
  };

  void add_car_landmarks(const LotModel& model, std::size_t car_index);
  void add_landmark(const LotCar& car, Landmark landmark);
  void propagate_landmarks(const LotModel& model);

  std::vector<Landmark> landmarks_;
  std::vector<std::vector<LandmarkSet>> required_sets_;  // By car, then by offset.
};

}  // namespace neroli
