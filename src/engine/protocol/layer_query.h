#pragma once

#include <cstdint>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "search/keys/key.h"

namespace neroli {

// A lookup in one retained depth.
struct LayerQuery {
  // Such a query returns AnchorSet::list_ids instead of keys, possibly several times.
  [[nodiscard]] bool lists_anchors() const { return max_goal_count == 0 && keys.empty(); }

  wire::TraceLayer layer;
  // The query lists this many keys of goal positions: the smallest above `keys`, which has at most
  // one key. If it is 0, the query selects those of the ascending `keys` that belong to the depth.
  std::uint32_t max_goal_count = 0;
  std::vector<KeyWord> keys;
};

}  // namespace neroli
