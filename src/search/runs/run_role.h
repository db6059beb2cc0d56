#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace neroli {

// What a run is to step d, which reads it.
enum RunRole : std::uint8_t {
  kOlderRole,      // Depth d - 2.
  kPreviousRole,   // Depth d - 1.
  kAcceptedRole,   // Distinct records that are known to have depth d.
  kCandidateRole,  // The other successors of earlier depths, in any order and with duplicates.
  kGoalRole,       // All goal positions so far. No step reads them; a second search starts there.
  kPrivateRole,    // Whatever else step d - 1 has left for the same prefixes.
  // The input that an interrupted step has not read; see engine/round/step_interruption.h.
  kRetainedOlderRole,
  kRetainedPreviousRole,
  kRetainedAcceptedRole,
  kRetainedCandidateRole,
  kRetainedPrivateRole,
};
inline constexpr std::array kRunRoles{kOlderRole,
                                      kPreviousRole,
                                      kAcceptedRole,
                                      kCandidateRole,
                                      kGoalRole,
                                      kPrivateRole,
                                      kRetainedOlderRole,
                                      kRetainedPreviousRole,
                                      kRetainedAcceptedRole,
                                      kRetainedCandidateRole,
                                      kRetainedPrivateRole};
// The roles in which a DepthStepper can write runs.
inline constexpr std::array kStepOutputRoles{kOlderRole,     kPreviousRole, kAcceptedRole,
                                             kCandidateRole, kGoalRole,     kPrivateRole};
inline constexpr std::array kStepInputRoles{kCandidateRole, kOlderRole, kPreviousRole,
                                            kAcceptedRole, kPrivateRole};

template <typename Value>
using RoleArray = std::array<Value, kRunRoles.size()>;

// Returns the role in which a run outlives the step that reads it, unchanged.
constexpr std::optional<RunRole> get_next_role(RunRole role) {
  if (role == kPreviousRole) return kOlderRole;
  if (role == kAcceptedRole) return kPreviousRole;
  return role == kGoalRole ? std::optional(kGoalRole) : std::nullopt;
}

// Returns the retained role of an input role, and the reverse. kGoalRole stays as it is.
constexpr RunRole swap_retention(RunRole role) {
  constexpr RoleArray<RunRole> kSwappedRoles{kRetainedOlderRole,
                                             kRetainedPreviousRole,
                                             kRetainedAcceptedRole,
                                             kRetainedCandidateRole,
                                             kGoalRole,
                                             kRetainedPrivateRole,
                                             kOlderRole,
                                             kPreviousRole,
                                             kAcceptedRole,
                                             kCandidateRole,
                                             kPrivateRole};
  return kSwappedRoles[role];
}

}  // namespace neroli
