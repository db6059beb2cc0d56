#include "search/labels/lot_sampler.h"

#include <algorithm>
#include <bit>
#include <random>
#include <set>
#include <vector>

#include "search/labels/label_layout.h"

namespace neroli::labels {
namespace {

// Limits the car's interval to what it can reach from its start_offset.
Car confine_car(Car car, CellMask blocked_cells) {
  const CellMask earlier_cells = make_cell_mask(0, car.start_offset);
  car.min_offset = std::max<int>(car.min_offset, std::bit_width(blocked_cells & earlier_cells));
  car.max_offset =
      std::min(car.max_offset, std::countr_zero(blocked_cells & ~earlier_cells) - car.length);
  return car;
}

// A Gibbs sampler, whose stationary distribution is uniform over the reachable positions.
class LotSampler {
 public:
  explicit LotSampler(const Lot& lot) : lanes_{lot.columns, lot.rows} {
    visit_cars([&](std::size_t axis, std::size_t lane, Car& car) { toggle_car(axis, lane, car); });
  }

  // Moves each car to a random one of the offsets that it can reach, if that is a stop.
  void move_cars() {
    visit_cars([&](std::size_t axis, std::size_t lane, Car& car) {
      const CellMask other_cells =
          covered_cells_[axis][lane] ^ make_cell_mask(car.start_offset, car.length);
      const Car confined = confine_car(car, other_cells | blocked_cells_[axis][lane]);
      if (confined.min_offset == confined.max_offset) return;
      const std::uint64_t offset_count = confined.max_offset - confined.min_offset + 1;
      const int offset = confined.min_offset + static_cast<int>(random_() * offset_count >> 31);
      if (!car.is_stop(offset)) return;
      toggle_car(axis, lane, car);
      car.start_offset = offset;
      toggle_car(axis, lane, car);
    });
  }

  // Returns the number of positions that the cars of `axis` can reach by themselves.
  double count_record_positions(std::size_t axis) {
    double position_count = 1;
    for (std::size_t lane = 0; lane < lanes_[axis].size(); ++lane) {
      confined_cars_.clear();
      for (const Car& car : lanes_[axis][lane]) {
        confined_cars_.push_back(confine_car(car, blocked_cells_[axis][lane]));
      }
      position_count *= static_cast<double>(count_placements(confined_cars_));
    }
    return position_count;
  }

  [[nodiscard]] CellMask get_covered_cells(std::size_t axis, std::size_t lane) const {
    return covered_cells_[axis][lane];
  }

 private:
  void visit_cars(const auto& visit) {
    for (std::size_t axis = 0; axis < 2; ++axis) {
      for (std::size_t lane = 0; lane < lanes_[axis].size(); ++lane) {
        for (Car& car : lanes_[axis][lane]) visit(axis, lane, car);
      }
    }
  }

  void toggle_car(std::size_t axis, std::size_t lane, const Car& car) {
    covered_cells_[axis][lane] ^= make_cell_mask(car.start_offset, car.length);
    for (int cell = car.start_offset; cell < car.start_offset + car.length; ++cell) {
      blocked_cells_[1 - axis][cell] ^= CellMask{1} << lane;
    }
  }

  // By axis and lane. A car's start_offset is its current offset.
  std::array<std::vector<LaneCars>, 2> lanes_;
  std::array<LaneArray<CellMask>, 2> covered_cells_{};  // By the lane's own cars.
  std::array<LaneArray<CellMask>, 2> blocked_cells_{};  // By the cars of the other axis.
  LaneCars confined_cars_;
  std::minstd_rand random_;  // 31 bits.
};

}  // namespace

// The number of records is the sum over all positions of 1 / (the size of its record).
std::array<double, 2> estimate_record_sizes(const Lot& lot, std::size_t sample_count) {
  constexpr std::size_t kSweepsPerSample = 4;
  LotSampler sampler(lot);
  // The start of a hard puzzle is far more constrained than its typical position.
  for (std::size_t sweep = 0; sweep < kSweepsPerSample * sample_count; ++sweep) sampler.move_cars();
  std::array<double, 2> record_counts{};
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    for (std::size_t sweep = 0; sweep < kSweepsPerSample; ++sweep) sampler.move_cars();
    for (const std::size_t axis : {0, 1})
      record_counts[axis] += 1 / sampler.count_record_positions(axis);
  }
  const auto position_count = static_cast<double>(sample_count);
  return {position_count / record_counts[0], position_count / record_counts[1]};
}

std::vector<std::size_t> count_sampled_placements(const Lot& lot, bool is_transposed,
                                                  const std::vector<std::size_t>& sufficient_counts,
                                                  std::size_t sweep_count) {
  LotSampler sampler(lot);
  std::vector<std::set<CellMask>> placements((is_transposed ? lot.columns : lot.rows).size());
  bool is_sufficient = false;
  for (std::size_t sweep = 0; sweep < sweep_count && !is_sufficient; ++sweep) {
    sampler.move_cars();
    is_sufficient = true;
    for (std::size_t row = 0; row < placements.size(); ++row) {
      placements[row].insert(sampler.get_covered_cells(is_transposed ? 0 : 1, row));
      is_sufficient &= placements[row].size() >= sufficient_counts[row];
    }
  }
  std::vector<std::size_t> counts;
  counts.reserve(placements.size());
  for (const std::set<CellMask>& row : placements) counts.push_back(row.size());
  return counts;
}

}  // namespace neroli::labels
