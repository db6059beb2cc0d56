#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/moves/key_packing.h"

namespace neroli {

struct BoardClass;

// The code of many distinct pieces of one shape on a board of one word (docs/keys.md). Each anchor
// has a label, from a recursive bisection of the anchors. Plane b has bit b of every piece's label,
// so the top plane changes only if a piece crosses the first cut.
struct BitPlanes {
  static constexpr std::size_t kMinPlaneCount = 4;
  static constexpr std::size_t kMaxPlaneCount = 5;

  KeyField lowest_plane;  // Each other plane lies directly above the previous one.
  int piece_count = 0;
  // Both have bitboards: one anchor or none, and the anchors whose label has the plane's bit.
  std::vector<std::uint64_t> anchor_by_label;
  std::vector<std::uint64_t> anchors_by_plane;

  // These two convert between an anchor's bit and the value of a piece's field, which has one bit
  // in each plane. encode_anchor requires a reachable anchor.
  [[nodiscard]] KeyWord encode_anchor(int anchor_bit) const;
  [[nodiscard]] int decode_anchor(KeyWord value) const;
};

// If `board_class` has enough distinct pieces for this code, sets its bit_planes and interleaves
// its rank_fields. Precondition: the layout is not bit-sliced.
void plan_bit_planes(BoardClass& board_class, int row_stride);

}  // namespace neroli
