#include "random_rules.h"

#include <algorithm>

namespace neroli {

RuleTable draw_random_rules(const Puzzle& puzzle, bool removes_stops, std::mt19937_64& random) {
  RuleTable rules(puzzle);
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    for (CellIndex anchor = 0; anchor != rules.get_cell_count(); ++anchor) {
      for (const Direction direction : {kDown, kRight}) {
        if (rules.take_step(index, anchor, direction) && random() % 8 == 0)
          rules.remove_step(index, anchor, direction);
      }
      const bool is_start =
          std::ranges::count(puzzle.classes[index].pieces, anchor, &Piece::start_anchor) > 0;
      if (removes_stops && !is_start && random() % 4 == 0) rules.remove_stop(index, anchor);
    }
  }
  return rules;
}

}  // namespace neroli
