#include "search/labels/lane.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/stop_scope.h"

namespace neroli::labels {

Lane::Lane(LaneCars cars, bool is_slide, OffsetFilter filter)
    : cars_(std::move(cars)), is_slide_(is_slide), filter_(filter) {
  enforce_limit("placements of one lane", count_placements(cars_, filter), kMaxPlacementCount);
  std::vector<std::uint8_t> offsets;
  enumerate_placements(offsets, 0);
  link_neighbors();
  enforce_limit("moves between two placements of one lane", compute_diameter(), kInfiniteCost - 1);
}

void Lane::enumerate_placements(std::vector<std::uint8_t>& offsets, CellMask occupancy) {
  if (offsets.size() == cars_.size()) {
    placements_by_occupancy_.emplace(occupancy, occupancies_.size());
    occupancies_.push_back(occupancy);
    offsets_.insert(offsets_.end(), offsets.begin(), offsets.end());
    coverable_cells_ |= occupancy;
    return;
  }
  const Car& car = cars_[offsets.size()];
  for (int offset = std::max<int>(car.min_offset, std::bit_width(occupancy));
       offset <= car.max_offset; ++offset) {
    if (!has_offset(car, offset)) continue;
    offsets.push_back(offset);
    enumerate_placements(offsets, occupancy | make_cell_mask(offset, car.length));
    offsets.pop_back();
  }
}

void Lane::link_neighbors() {
  for (std::size_t placement = 0; placement < get_placement_count(); ++placement) {
    for (std::size_t car_index = 0; car_index < cars_.size(); ++car_index) {
      const Car& car = cars_[car_index];
      const int offset = get_offset(placement, car_index);
      const CellMask other_cells = occupancies_[placement] & ~make_cell_mask(offset, car.length);
      neighbors_.push_back({link_neighbor(car, offset, -1, other_cells),
                            link_neighbor(car, offset, 1, other_cells)});
    }
  }
}

// Also adds the cells that the car passes to coverable_cells_.
PlacementIndex Lane::link_neighbor(const Car& car, int offset, int direction,
                                   CellMask other_cells) {
  CellMask swept_cells = 0;
  for (offset += direction; offset >= car.min_offset && offset <= car.max_offset;
       offset += direction) {
    const CellMask cells = make_cell_mask(offset, car.length);
    if ((cells & other_cells) != 0) break;
    swept_cells |= cells;
    if (!has_offset(car, offset)) continue;
    coverable_cells_ |= swept_cells;
    return find_placement(other_cells | cells);
  }
  return kNoPlacement;
}

PlacementIndex Lane::find_placement(CellMask occupancy) const {
  const auto match = placements_by_occupancy_.find(occupancy);
  return match == placements_by_occupancy_.end() ? kNoPlacement : match->second;
}

int Lane::compute_diameter() const {
  int diameter = 0;
  for (const Car& car : cars_) {
    const int distance = car.max_offset - car.min_offset;
    diameter += is_slide_ ? std::min(distance, 1) : distance;
  }
  return diameter;
}

std::vector<std::vector<PlacementIndex>> Lane::list_components(CellMask blocked_cells) const {
  std::vector<std::vector<PlacementIndex>> components;
  // A signature tells how many blocked cells precede each car.
  std::vector<std::uint64_t> signatures;
  for (std::size_t placement = 0; placement < get_placement_count(); ++placement) {
    if ((occupancies_[placement] & blocked_cells) != 0) continue;
    std::uint64_t signature = 0;
    for (std::size_t car_index = 0; car_index < cars_.size(); ++car_index) {
      const CellMask earlier_cells = make_cell_mask(0, get_offset(placement, car_index));
      signature |= std::uint64_t{1} << (car_index + std::popcount(blocked_cells & earlier_cells));
    }
    const std::size_t index = std::ranges::find(signatures, signature) - signatures.begin();
    if (index == signatures.size()) {
      signatures.push_back(signature);
      components.emplace_back();
    }
    components[index].push_back(placement);
  }
  return components;
}

// A placement is the first of its component if every descending step enters a blocked cell.
std::size_t Lane::bound_component_count(CellMask blockable_cells) const {
  constexpr CellMask kMaxEnumeratedMask = 0xFFFF;
  // Stops only remove components.
  if (get_placement_count() != count_placements(cars_, OffsetFilter::kAll))
    return Lane(cars_, is_slide_, OffsetFilter::kAll)
        .bound_component_count(blockable_cells & coverable_cells_);
  blockable_cells &= coverable_cells_;
  const CellMask enumerated_cells = blockable_cells & kMaxEnumeratedMask;
  std::vector<std::uint16_t> counts(enumerated_cells + 1);  // By the blocked cells among those.
  for (std::size_t placement = 0; placement < get_placement_count(); ++placement) {
    StopScope::check_stop();
    CellMask entered_cells = 0;
    for (std::size_t car_index = 0; car_index < cars_.size(); ++car_index) {
      if (get_neighbor(placement, car_index, false) == kNoPlacement) continue;
      entered_cells |= CellMask{1} << (get_offset(placement, car_index) - 1);
    }
    if ((entered_cells & ~blockable_cells) != 0) continue;
    const CellMask optional_cells = enumerated_cells & ~(entered_cells | occupancies_[placement]);
    for (CellMask cells = optional_cells;; cells = (cells - 1) & optional_cells) {
      ++counts[cells | (entered_cells & enumerated_cells)];
      if (cells == 0) break;
    }
  }
  return std::ranges::max(counts);
}

// Some shortest path makes all its descending moves first, so one pass per direction suffices.
void Lane::propagate_costs(std::span<const PlacementIndex> component, std::span<Cost> costs) const {
  const auto relax_moves = [&](std::size_t source, bool is_ascending) {
    if (costs[source] == kInfiniteCost) return;
    for (std::size_t car_index = 0; car_index < cars_.size(); ++car_index) {
      PlacementIndex placement = component[source];
      do {
        placement = get_neighbor(placement, car_index, is_ascending);
        if (placement == kNoPlacement) break;
        const auto match = std::ranges::lower_bound(component, placement);
        if (match == component.end() || *match != placement) break;
        Cost& cost = costs[match - component.begin()];
        cost = std::min<Cost>(cost, costs[source] + 1);
      } while (is_slide_);
    }
  };
  for (std::size_t source = component.size(); source-- > 0;) relax_moves(source, false);
  for (std::size_t source = 0; source < component.size(); ++source) relax_moves(source, true);
}

void Lane::insert_cars(std::size_t placement, PartialPosition& position) const {
  for (std::size_t car_index = 0; car_index < cars_.size(); ++car_index) {
    const std::uint32_t value =
        (cars_[car_index].class_index << 16) + get_anchor(placement, car_index);
    position.insert(std::ranges::upper_bound(position, value), value);
  }
}

}  // namespace neroli::labels
