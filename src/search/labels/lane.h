#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "search/labels/lot.h"

namespace neroli::labels {

// Indexes the placements of one lane's cars, in lexicographic order of their offsets.
using PlacementIndex = std::uint16_t;
inline constexpr PlacementIndex kNoPlacement = 0xFFFF;
inline constexpr std::size_t kMaxPlacementCount = 32767;

// A number of moves within one lane.
using Cost = std::uint8_t;
inline constexpr Cost kInfiniteCost = 255;

// Some cars of a position: ascending values of (class index << 16) + anchor. Two such lists of the
// same cars compare like any two positions that differ only in those cars.
using PartialPosition = std::vector<std::uint32_t>;

// The placements of one lane, and the moves between them. Immutable.
class Lane {
 public:
  // Throws RepresentationError if the lane has too many placements.
  Lane(LaneCars cars, bool is_slide, OffsetFilter filter);

  [[nodiscard]] const LaneCars& get_cars() const { return cars_; }
  [[nodiscard]] std::size_t get_placement_count() const { return occupancies_.size(); }
  // By placement: the covered cells.
  [[nodiscard]] std::span<const CellMask> get_occupancies() const { return occupancies_; }
  // Includes the cells that a car can only pass.
  [[nodiscard]] CellMask get_coverable_cells() const { return coverable_cells_; }
  [[nodiscard]] int get_offset(std::size_t placement, std::size_t car_index) const {
    return offsets_[(placement * cars_.size()) + car_index];
  }
  // Returns the placement with a car on its next offset of the OffsetFilter, or kNoPlacement.
  [[nodiscard]] PlacementIndex get_neighbor(std::size_t placement, std::size_t car_index,
                                            bool is_ascending) const {
    return neighbors_[(placement * cars_.size()) + car_index][is_ascending ? 1 : 0];
  }
  // Returns kNoPlacement if no placement covers exactly `occupancy`.
  [[nodiscard]] PlacementIndex find_placement(CellMask occupancy) const;
  // Returns the greatest distance between two placements.
  [[nodiscard]] int compute_diameter() const;

  // Partitions the placements that avoid `blocked_cells` into components: ascending lists of
  // mutually reachable placements, in ascending order of their first elements.
  [[nodiscard]] std::vector<std::vector<PlacementIndex>> list_components(
      CellMask blocked_cells) const;
  // Returns an upper bound of the number of components under any subset of `blockable_cells`.
  [[nodiscard]] std::size_t bound_component_count(CellMask blockable_cells) const;

  // Lowers each costs[t] to the minimum over s of costs[s] + distance(component[s], component[t]).
  void propagate_costs(std::span<const PlacementIndex> component, std::span<Cost> costs) const;

  [[nodiscard]] CellIndex get_anchor(std::size_t placement, std::size_t car_index) const {
    const Car& car = cars_[car_index];
    return car.first_lane_cell + (get_offset(placement, car_index) * car.cell_stride);
  }
  void insert_cars(std::size_t placement, PartialPosition& position) const;

 private:
  void enumerate_placements(std::vector<std::uint8_t>& offsets, CellMask occupancy);
  void link_neighbors();
  PlacementIndex link_neighbor(const Car& car, int offset, int direction, CellMask other_cells);
  [[nodiscard]] bool has_offset(const Car& car, int offset) const {
    return filter_ == OffsetFilter::kAll || car.is_stop(offset);
  }

  LaneCars cars_;
  bool is_slide_;
  OffsetFilter filter_;
  CellMask coverable_cells_ = 0;
  std::vector<CellMask> occupancies_;
  std::vector<std::uint8_t> offsets_;
  std::vector<std::array<PlacementIndex, 2>> neighbors_;
  boost::unordered_flat_map<CellMask, PlacementIndex> placements_by_occupancy_;
};

}  // namespace neroli::labels
