#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/resources/failure.h"
#include "engine/resources/run_store.h"
#include "runtime/environment.h"

namespace neroli {

// Gives the spills that a full disk has deferred the space of the node's logs. Only the event
// thread may call it, and it must outlive the file executor's completions.
class SpaceReclaimer {
 public:
  // Receives the failure of the last spill if the runs still exceed their memory.
  using Completion = std::function<void(const std::optional<wire::Failure>&)>;

  // `release_space` queues the removal of further files on the file executor, the least valuable
  // first. It returns false if there are none.
  SpaceReclaimer(Environment& environment, std::shared_ptr<RunStore> run_store,
                 std::function<bool()> release_space);

  // Retries the deferred spills after the queued writes, and after each release of space.
  void reclaim_space(Completion completion);

 private:
  void retry_spills(int release_count);

  Environment& environment_;
  std::shared_ptr<RunStore> run_store_;
  std::function<bool()> release_space_;
  std::vector<Completion> completions_;  // One per waiting attempt. Empty unless a retry is queued.
};

}  // namespace neroli
