#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/interval_set.h"
#include "search/runs/run.h"

namespace neroli {

// Lists, for some prefixes, the members that can write their input of the next step.
class SourceIndex {
 public:
  // The sources of `prefix` are its owner and those of `neighbors` under the `input_map` of the
  // current step. Precondition: `prefix` exceeds every earlier one, and `neighbors` ascend.
  void add_prefix(KeyWord prefix, std::span<const std::uint32_t> neighbors,
                  const PartitionMap& input_map);

  // Removes and returns the prefixes whose sources are all set in `sealed_slots`. Precondition: it
  // has the slots of every earlier call set.
  IntervalSet take_sealed_intervals(const std::vector<bool>& sealed_slots);

 private:
  struct Entry {
    KeyWord prefix = 0;
    std::size_t first_source = 0;  // In sources_. The earlier ones of this entry are sealed.
    std::size_t end_source = 0;
  };

  std::vector<Entry> entries_;
  std::vector<Slot> sources_;
};

}  // namespace neroli
