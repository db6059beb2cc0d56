#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>

#include "runtime/environment.h"

namespace neroli {

// Chooses the invited nodes that stay out of an attempt because their hypervisors pause them. Every
// round waits for its slowest member, whereas a machine adds only 1 / width to the speed. Performs
// no I/O. See journal/steal-time.md.
class StealFilter {
 public:
  // `steal_percents` has the Environment::steal_percent of each node that could become a member of
  // an attempt that has `member_count` so far. Returns those that should not.
  std::set<NodeId> select_omitted_nodes(const std::map<NodeId, std::uint32_t>& steal_percents,
                                        std::size_t member_count, std::size_t roster_size);

 private:
  // Returns the greatest steal percentage of a new member.
  [[nodiscard]] std::uint32_t compute_limit(std::size_t roster_size) const;

  std::map<NodeId, std::uint32_t> steal_percents_;  // The last of each node.
  std::set<NodeId> omitted_ids_;
};

}  // namespace neroli
