#pragma once

#include <functional>
#include <vector>

#include "cluster/replication/record_context.h"

namespace neroli {

// Passes those of the submitted `records` whose jobs wait for their first machines. Their drivers
// have confirmed that, and do not start them for some seconds, in which the caller can cancel them.
// The callback may run inside the call.
void hold_queued_jobs(RecordContext context, std::vector<Record> records,
                      const std::function<void(const std::vector<Record>&)>& callback);

}  // namespace neroli
