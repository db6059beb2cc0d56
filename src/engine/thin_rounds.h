#pragma once

#include <vector>

#include "engine/member_table.h"

namespace neroli {

// Runs consecutive thin rounds on the calling thread, for a few milliseconds of work, because a
// thread switch costs more than such a round. `additions` joins the first round's report. Appends
// the retained depths to `shards`. Blocks, and throws CorruptDataError or StorageError.
// Precondition: table.is_thin_round().
void run_thin_rounds(MemberTable& table, wire::RoundSummary additions, std::vector<Shard>& shards);

}  // namespace neroli
