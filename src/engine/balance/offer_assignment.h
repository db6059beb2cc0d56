#pragma once

#include <cstdint>
#include <queue>
#include <utility>
#include <vector>

#include "engine/protocol/exchange_grid.h"

namespace neroli {

// Chooses the new owners of offered ranges. Its choices depend only on its arguments.
class OfferAssignment {
 public:
  // `deficits` has the share that each slot lacks, and only those slots receive offers.
  // Precondition: 0 < deficits.size() <= grid.get_width(), and `grid` outlives this object.
  OfferAssignment(std::vector<std::int64_t> deficits, const ExchangeGrid& grid);

  // Returns the slot that receives `share` from `owner`, and lowers its deficit. A slot that is
  // fewer hops from `owner` needs less of a deficit: the range's runs travel that route once, and
  // the successors that cross its cuts at every depth.
  Slot assign_offer(Slot owner, std::uint32_t share);

 private:
  [[nodiscard]] std::int64_t get_deficit(Slot slot) const;
  Slot find_max_deficit_slot();
  // Returns the slot with the greatest deficit that is at most one hop from `center`.
  [[nodiscard]] Slot find_max_deficit_neighbor(Slot center) const;

  std::vector<std::int64_t> deficits_;
  const ExchangeGrid& grid_;
  // One entry per slot, whose deficit may have fallen since.
  std::priority_queue<std::pair<std::int64_t, Slot>> queue_;
};

}  // namespace neroli
