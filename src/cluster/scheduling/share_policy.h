#pragma once

#include <functional>
#include <vector>

#include "jobs/job_rank.h"
#include "jobs/search_service.h"

namespace neroli {

struct ShareClaim {
  JobRank rank;
  NodeId driver_id = 0;
  ShareDemand demand;
  std::vector<NodeId> machine_ids;  // The job's share, ascending.
};

// Divides `live_ids` among `claims`, by weighted max-min fairness up to each useful_machine_count.
// The jobs in packs of one priority together count as one job. Machines that no job needs are also
// assigned, and a job keeps as much of its share as it can. Shares are disjoint, unless there are
// so few machines that one long job would block all others. A job gets no machine below its
// min_capacity_bytes, unless all are. Reorders `claims`: the first one runs.
void allocate_shares(std::vector<ShareClaim*>& claims, const std::vector<NodeId>& live_ids,
                     const std::function<std::uint64_t(NodeId)>& get_capacity);

}  // namespace neroli
