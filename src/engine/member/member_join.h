#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "engine/exchange/attempt_links.h"
#include "engine/round/member_table.h"

// How an idle member starts to take part in the rounds of its attempt.

namespace neroli {

// After a round of `old_width` members, sends the state and the partition plan to this member's
// share of the slots that the next round adds.
void send_joins(const MemberTable& table, std::uint32_t old_width, AttemptLinks& links);

// Throws CorruptDataError if `join` does not list this node with its current boot ID.
Slot find_own_slot(const wire::Join& join, const Environment& environment);

}  // namespace neroli
