#include "engine/resources/space_reclaimer.h"

#include <utility>

#include "base/probe.h"

namespace neroli {

SpaceReclaimer::SpaceReclaimer(Environment& environment, std::shared_ptr<RunStore> run_store,
                               std::function<bool()> release_space)
    : environment_(environment),
      run_store_(std::move(run_store)),
      release_space_(std::move(release_space)) {}

void SpaceReclaimer::reclaim_space(Completion completion) {
  record_probe("engine.reclaim_space");
  completions_.push_back(std::move(completion));
  if (completions_.size() == 1) retry_spills(/*release_count=*/0);
}

void SpaceReclaimer::retry_spills(int release_count) {
  // The failing writes of other jobs can leave new files to remove after each retry.
  constexpr int kMaxReleaseCount = 8;
  const auto failure = std::make_shared<std::optional<wire::Failure>>();
  auto spill_runs = [failure, run_store = run_store_, node_id = environment_.node_id] {
    *failure = capture_failure(node_id, [&] { run_store->retry_deferred_spills(); });
  };
  auto finish_retry = [this, failure, release_count] {
    if (*failure && (*failure)->is_disk_full() && release_count < kMaxReleaseCount &&
        release_space_())
      return retry_spills(release_count + 1);
    for (const Completion& completion : std::exchange(completions_, {})) completion(*failure);
  };
  // A queued write frees its runs and its file only in its completion.
  Executor& executor = *environment_.file_executor;
  executor.submit_work(
      [] {},
      [&executor, spill_runs = std::move(spill_runs), finish_retry = std::move(finish_retry)] {
        executor.submit_work(spill_runs, finish_retry);
      });
}

}  // namespace neroli
