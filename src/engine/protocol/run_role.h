#pragma once

#include <array>
#include <cstdint>

namespace neroli {

// What a run is to the round that reads it. The first four are the fields of StepInput.
enum RunRole : std::uint8_t { kOlderRole, kPreviousRole, kAcceptedRole, kCandidateRole, kGoalRole };
inline constexpr std::array kRunRoles{kOlderRole, kPreviousRole, kAcceptedRole, kCandidateRole,
                                      kGoalRole};

}  // namespace neroli
