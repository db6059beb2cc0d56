#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"
#include "search/keys/prefix_interval.h"

namespace neroli {

// The units of a search with tables, and their recent work. It outlives the attempts, so that a
// recovery can divide a lost member's units evenly without reading any of their runs.
class UnitHistory {
 public:
  // `unit_prefixes` come from list_unit_prefixes, and `summary` is the merged report on a round.
  // Only the driver's has the work, so the units of its successor have equal weights at first.
  void add_round(std::uint64_t representation_id,
                 const std::shared_ptr<const std::vector<KeyWord>>& unit_prefixes,
                 const wire::RoundSummary& summary);

  [[nodiscard]] bool has_units(std::uint64_t representation_id) const {
    return prefixes_ && representation_id == representation_id_;
  }

  // Gives owners to the units that `plan` replays or moves, and widens the replay for them. The
  // UnitBalancer would move the parts of any other pieces again. Returns the share of the units
  // that it moves. Precondition: has_units.
  double assign_units(const SearchTuning& tuning, wire::ReplayPlan& plan) const;

 private:
  [[nodiscard]] std::size_t find_unit(KeyWord prefix) const;
  // Returns the ascending indices of the groups of `group_size` units that overlap `intervals`.
  [[nodiscard]] std::vector<std::size_t> list_groups(const std::vector<PrefixInterval>& intervals,
                                                     std::size_t group_size) const;

  std::uint64_t representation_id_ = 0;
  std::shared_ptr<const std::vector<KeyWord>> prefixes_;
  std::vector<float> work_;  // By unit: a sum in which earlier reports count less.
};

}  // namespace neroli
