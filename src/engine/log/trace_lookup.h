#pragma once

#include <span>

#include "engine/log/log_entry.h"
#include "engine/resources/puzzle_cache.h"

namespace neroli {

// Looks the ascending `keys` up in `entries`, which are trace entries of `layer`, and adds the
// outcome to `reply`. Returns the unreadable entries. Blocks.
EntryList find_trace_keys(const EntryList& entries, const wire::TraceLayer& layer,
                          std::span<const KeyWord> keys, PreparedPuzzle& puzzle,
                          wire::FindKeysReply& reply);

// Returns true if the merged replies cover all prefixes.
bool is_lookup_complete(const wire::FindKeysReply& reply);

}  // namespace neroli
