#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/group/zone_map.h"

namespace neroli {

// A RuleTable and the key fields of a BoardLayout, by class of that layout and by CellIndex. The
// pieces are numbered in the order of those classes. Immutable.
struct GroupTables {
  // Precondition: layout.has_groups.
  GroupTables(const Puzzle& puzzle, const RuleTable& rules, const BoardLayout& layout);

  struct Anchor {
    // What the piece adds to word `word_index` of a key. 0 if its class has a sorted list.
    KeyWord key_bits = 0;
    std::uint16_t word_index = 0;
    std::uint16_t rank = 0;
    DirectionSet steps = 0;
    bool is_stop = false;
  };

  struct Class {
    PieceRange pieces;
    bool has_sorted_list = false;  // Several pieces, with one rank field each.
    std::vector<CellIndex> cell_by_rank;
    std::vector<Anchor> anchors;
    // Zone sets by anchor. Classes of one shape and with equal anchors share them.
    std::shared_ptr<const std::vector<std::uint64_t>> covered_zones;
    std::vector<std::uint64_t> pocket_zones;  // Empty if the class carries nothing.
  };

  struct GoalTest {
    struct Placement {
      std::vector<std::size_t> pieces;
      BoardMask anchors;
      // If its only piece has a rank field outside the hashed word: that, and the piece's class.
      std::optional<KeyField> field;
      std::size_t class_index = 0;
    };
    std::vector<Placement> placements;
    std::vector<std::uint64_t> empty_zones;
  };

  [[nodiscard]] std::vector<std::uint16_t> list_covered_zones(std::size_t class_index,
                                                              std::size_t anchor) const {
    return zones.list_zones(*classes[class_index].covered_zones, anchor);
  }

  ZoneMap zones;
  std::vector<Class> classes;
  std::vector<GoalTest> goals;
  std::vector<std::uint64_t> entering_zones;  // See ZoneMap::map_entering_zones.
  std::array<int, 4> step_distances{};        // By Direction.
  std::array<DirectionSet, 4> next_directions{};
  bool is_push = false;
};

}  // namespace neroli
