#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "puzzle/puzzle.h"
#include "search/keys/key.h"

namespace neroli {

// The anchors that each class has in any of a set of positions. Unless a move can take several
// pieces, each piece on another anchor needs a move of its own to reach that set.
class AnchorSet {
 public:
  explicit AnchorSet(const Puzzle& puzzle);

  void add_position(const Position& position);
  // Takes the result of list_ids for the same puzzle. Throws CorruptDataError.
  void add_ids(std::span<const KeyWord> ids);
  // Returns one number per class and anchor.
  [[nodiscard]] std::vector<KeyWord> list_ids() const;

  // Returns the pieces of `position` whose anchors the set lacks.
  [[nodiscard]] std::uint64_t count_displaced_pieces(const Position& position) const;

 private:
  std::vector<std::size_t> first_ids_;  // Of each piece's class, by index in a Position.
  std::vector<bool> has_id_;
};

}  // namespace neroli
