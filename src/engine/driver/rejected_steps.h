#pragma once

#include <vector>

#include "engine/protocol/engine.pb.h"

namespace neroli {

// The steps whose input a mismatch has shown to be wrong, each with its history. A node that has
// missed the mismatch keeps its entries of such a step, and can list them in any later recovery.
class RejectedSteps {
 public:
  // Rejects the input of state.step. Ignores step 0, which has no input.
  void reject_step(const wire::SearchState& state);

  // Returns true if the input of state.step is rejected, or is derived from a rejected one.
  [[nodiscard]] bool is_state_rejected(const wire::SearchState& state) const;
  // Returns true if a search that resumes `state` in its history could reach a rejected step.
  [[nodiscard]] bool precedes_rejected_step(const wire::SearchState& state) const;

 private:
  std::vector<wire::SearchState> states_;  // Only their step and step_spans.
};

}  // namespace neroli
