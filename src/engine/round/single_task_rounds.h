#pragma once

#include <vector>

#include "engine/round/member_table.h"

namespace neroli {

// Runs consecutive single-task rounds on the calling thread, for a few milliseconds of work,
// because a thread switch costs more than such a round. `additions` joins the first round's report.
// Appends to `trace_entries`. Blocks, and throws CorruptDataError or StorageError.
// Precondition: table.is_single_task_round().
void run_single_task_rounds(MemberTable& table, wire::RoundSummary additions,
                            std::vector<LogEntry>& trace_entries);

}  // namespace neroli
