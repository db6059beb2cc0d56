#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "search/matrices/matrix_plan.h"

namespace neroli {

// Finds the bits of positions. Positions with similar keys share their halves, so it caches the
// lines of the latest ones. Only one thread may use it at a time.
class PositionLocator {
 public:
  // `plan` must outlive the locator.
  explicit PositionLocator(const MatrixPlan& plan);

  // Precondition: `position` is reachable.
  MatrixBit locate_position(const Position& position);

 private:
  struct Line {
    const MatrixBlock* block = nullptr;
    std::uint32_t strip_index = 0;
    std::uint16_t rank = 0;   // In its strip.
    std::uint16_t pitch = 0;  // Of its strip.
    std::uint32_t parity = 0;
  };

  [[nodiscard]] Line rank_line(Side side, std::span<const ItemIndex> items) const;
  Line find_line(Side side, std::span<const ItemIndex> items);

  const MatrixPlan& plan_;
  Word word_;
  std::vector<ItemIndex> cached_items_;  // It never reallocates, because lines_ refers to it.
  // By side, and by the bytes of the items.
  std::array<boost::unordered_flat_map<std::string_view, Line, std::hash<std::string_view>>, 2>
      lines_;
};

}  // namespace neroli
