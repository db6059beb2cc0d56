#include "search/matrices/commuting_moves.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "search/matrices/table_writer.h"

namespace neroli {
namespace {

// A bit for each of several line maps.
using MapBits = std::uint64_t;
constexpr std::size_t kMapsPerPass = 64;

std::vector<std::uint32_t> list_crossing_maps(const CrossingList& list, Side side) {
  std::vector<std::uint32_t> maps;
  maps.reserve(list.crossings.size());
  for (const CrossingList::Crossing& crossing : list.crossings) maps.push_back(crossing.maps[side]);
  std::ranges::sort(maps);
  maps.erase(std::ranges::unique(maps).begin(), maps.end());
  return maps;
}

// Returns, for each line of `parity`, those of `maps` that have it as a source.
std::vector<MapBits> find_line_maps(const CrossingList& list, std::span<const std::uint32_t> maps,
                                    std::uint32_t parity, std::size_t line_count) {
  std::vector<MapBits> bits(line_count + 1);
  for (std::size_t index = 0; index < maps.size(); ++index) {
    for (const RankRange& range : list.get_ranges(maps[index], parity)) {
      bits[range.source] ^= MapBits{1} << index;
      bits[range.source + range.size] ^= MapBits{1} << index;
    }
  }
  std::partial_sum(bits.begin(), bits.end(), bits.begin(), std::bit_xor());
  return bits;
}

// Returns the masks of the direct moves of each line.
std::vector<MoveMask> list_direct_moves(const BandTables& tables, Side side, std::uint32_t parity) {
  if (!tables.has_neighbors(side, parity)) return {};
  const NeighborLists neighbors = tables.get_neighbors(side, parity);
  std::vector<MoveMask> masks(tables.line_counts[side][parity]);
  for (std::size_t line = 0; line < masks.size(); ++line)
    masks[line] = (1U << std::min(neighbors.count_direct_moves(line), kMaskedMoveCount)) - 1;
  return masks;
}

// Clears the moves whose target line is in a map that lacks their source line.
void remove_enabling_moves(const NeighborLists& neighbors, std::span<const MapBits> source_maps,
                           std::span<const MapBits> target_maps, std::span<MoveMask> masks) {
  for (std::size_t line = 0; line < masks.size(); ++line) {
    const std::uint16_t* const targets = neighbors.get_list(line).data();
    std::uint32_t mask = masks[line];
    for (std::uint32_t moves = mask; moves != 0; moves &= moves - 1) {
      const int rank = std::countr_zero(moves);
      mask ^= static_cast<std::uint32_t>((target_maps[targets[rank]] & ~source_maps[line]) != 0)
              << rank;
    }
    masks[line] = mask;
  }
}

}  // namespace

void write_commuting_moves(const CrossingList& list, std::uint32_t move_parity,
                           BandTables& tables) {
  if (list.crossings.empty()) return;
  for (const Side side : kSides) {
    const std::vector<std::uint32_t> maps = list_crossing_maps(list, side);
    std::array masks{list_direct_moves(tables, side, 0), list_direct_moves(tables, side, 1)};
    if (masks[0].empty() && masks[1].empty()) continue;
    for (std::size_t first = 0; first < maps.size(); first += kMapsPerPass) {
      const auto pass = std::span(maps).subspan(first, std::min(maps.size() - first, kMapsPerPass));
      std::array<std::vector<MapBits>, 2> line_maps;
      for (std::uint32_t parity = 0; parity <= move_parity; ++parity)
        line_maps[parity] = find_line_maps(list, pass, parity, tables.line_counts[side][parity]);
      for (std::uint32_t parity = 0; parity <= move_parity; ++parity) {
        if (masks[parity].empty()) continue;
        remove_enabling_moves(tables.get_neighbors(side, parity), line_maps[parity],
                              line_maps[parity ^ move_parity], masks[parity]);
      }
    }
    for (std::uint32_t parity = 0; parity <= move_parity; ++parity) {
      if (std::ranges::any_of(masks[parity], std::identity()))
        tables.commuting_moves[side][parity] = append_array(tables, masks[parity]);
    }
  }
}

}  // namespace neroli
