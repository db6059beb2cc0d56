#include "search/moves/group/zone_map.h"

#include <algorithm>
#include <bit>

namespace neroli {

ZoneMap::ZoneMap(const RuleTable& rules, const BoardLayout& layout)
    : zone_by_cell_(rules.get_cell_count(), kNoZone) {
  for (std::size_t bit = 0; bit < layout.cell_by_bit.size(); ++bit) {
    if (layout.floor.has_bit(bit)) zone_by_cell_[layout.cell_by_bit[bit]] = 0;
  }
  std::vector<int> new_zones{kNoZone};
  for (const BoardClass& board_class : layout.classes) {
    const std::size_t class_index = get_puzzle_class(rules, board_class);
    for (const int bit : board_class.anchor_bits) {
      const CellIndex anchor = layout.cell_by_bit[bit];
      split_zones(anchor, rules.get_cell_offsets(class_index), new_zones);
      split_zones(anchor, rules.get_pocket_offsets(class_index), new_zones);
    }
  }
  // Most numbers have lost all their cells.
  std::ranges::fill(new_zones, kNoZone);
  for (int& zone : zone_by_cell_) {
    if (zone == kNoZone) continue;
    if (new_zones[zone] == kNoZone) new_zones[zone] = static_cast<int>(zone_count_++);
    zone = new_zones[zone];
  }
  word_count_ = *std::ranges::lower_bound(kWordCounts, (zone_count_ + 63) / 64);
}

// `new_zones` has one element per zone number: the number that its last split has created.
void ZoneMap::split_zones(CellIndex anchor, std::span<const int> offsets,
                          std::vector<int>& new_zones) {
  const auto first_new_zone = static_cast<int>(new_zones.size());
  for (const int offset : offsets) {
    int& zone = zone_by_cell_[anchor + offset];
    if (zone == kNoZone) continue;
    if (new_zones[zone] < first_new_zone) {
      new_zones[zone] = static_cast<int>(new_zones.size());
      new_zones.push_back(kNoZone);
    }
    zone = new_zones[zone];
  }
}

void ZoneMap::add_cell(std::size_t cell, std::span<std::uint64_t> zones) const {
  const int zone = zone_by_cell_[cell];
  if (zone != kNoZone) zones[zone / 64] |= std::uint64_t{1} << (zone % 64);
}

std::vector<std::uint16_t> ZoneMap::list_zones(std::span<const std::uint64_t> sets,
                                               std::size_t index) const {
  std::vector<std::uint16_t> zones;
  for (std::size_t word = 0; word < word_count_; ++word) {
    for (std::uint64_t bits = sets[(index * word_count_) + word]; bits != 0; bits &= bits - 1)
      zones.push_back(static_cast<std::uint16_t>((word * 64) + std::countr_zero(bits)));
  }
  return zones;
}

std::vector<std::uint64_t> ZoneMap::map_offsets(const BoardLayout& layout,
                                                const BoardClass& board_class,
                                                std::span<const int> offsets) const {
  std::vector<std::uint64_t> words(zone_by_cell_.size() * word_count_);
  for (const CellIndex anchor : list_reachable_anchors(layout, board_class)) {
    for (const int offset : offsets)
      add_cell(anchor + offset, std::span(words).subspan(anchor * word_count_));
  }
  return words;
}

// A step from the end of one row to the start of the next is included: the sets may be too large.
std::vector<std::uint64_t> ZoneMap::map_entering_zones(const RuleTable& rules) const {
  std::vector<std::uint64_t> words(zone_count_ * kStepDirections.size() * word_count_);
  for (std::size_t cell = 0; cell < zone_by_cell_.size(); ++cell) {
    if (zone_by_cell_[cell] == kNoZone) continue;
    for (const Direction direction : kStepDirections) {
      const std::size_t source = cell - rules.get_step_distance(direction);
      const std::size_t index = (zone_by_cell_[cell] * kStepDirections.size()) + direction;
      if (source < zone_by_cell_.size())
        add_cell(source, std::span(words).subspan(index * word_count_));
    }
  }
  return words;
}

std::vector<CellIndex> list_reachable_anchors(const BoardLayout& layout,
                                              const BoardClass& board_class) {
  std::vector<CellIndex> anchors;
  for (std::size_t bit = 0; bit < layout.cell_by_bit.size(); ++bit) {
    if (board_class.reachable_anchors.has_bit(bit)) anchors.push_back(layout.cell_by_bit[bit]);
  }
  return anchors;
}

}  // namespace neroli
