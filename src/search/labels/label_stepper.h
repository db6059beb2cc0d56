#pragma once

#include <cstddef>
#include <memory>

#include "base/memory_accountant.h"
#include "search/labels/automaton_source.h"
#include "search/labels/row_moves.h"
#include "search/moves/position_space.h"
#include "search/step/depth_stepper.h"

namespace neroli::labels {

// What the steppers of one representation share.
struct LabelContext {
  const PositionSpace& space;
  const RowMoves& row_moves;
  AutomatonSource& automata;
  MemoryAccountant accountant;  // For a bucket that exceeds the scratch memory.
};

// A step handles one bucket at a time. By role, the engine's records of a bucket contain:
//  - kPreviousRole: the labels of the records that are not retired;
//  - kCandidateRole: labels from other buckets;
//  - kPrivateRole: the TombstoneList;
//  - kGoalRole: the labels of depth 0 of a search from the goal positions.
// The objects of `context` must outlive the result.
template <typename Label>
std::unique_ptr<DepthStepper> create_label_stepper(const LabelContext& context,
                                                   std::size_t scratch_byte_limit);

}  // namespace neroli::labels
