#pragma once

#include "engine/log/log_entry.h"
#include "engine/protocol/layer_query.h"
#include "engine/resources/puzzle_cache.h"

namespace neroli {

// Answers `query` from `entries`, which are trace entries of its layer, and adds the outcome to
// `reply`. Returns the unreadable entries. Blocks, and leaves the lookup incomplete once the
// thread's StopScope is stopped.
EntryList find_trace_keys(const EntryList& entries, const LayerQuery& query, PreparedPuzzle& puzzle,
                          wire::FindKeysReply& reply);

// Returns true if the merged replies cover all prefixes.
bool is_lookup_complete(const wire::FindKeysReply& reply);

}  // namespace neroli
