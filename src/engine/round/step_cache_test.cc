#include "engine/round/step_cache.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(StepCacheTest, ResultsOfAnotherAttemptDoNotRepeatALookahead) {
  for (const bool has_lookahead : {false, true}) {
    LogEntry snapshot;
    *snapshot.header.mutable_covered() = encode_intervals(IntervalSet(1));
    snapshot.header.set_attempt_id(1);
    StepCache cache;
    cache.begin_step(snapshot, /*has_lookahead=*/false);
    StepTask task;
    task.intervals = {{0, 100}};
    cache.add_task(/*attempt_id=*/1, task, TaskResult());

    snapshot.header.set_attempt_id(2);
    EXPECT_EQ(cache.begin_step(snapshot, has_lookahead).intervals.empty(), has_lookahead);
    EXPECT_EQ(cache.has_results(), !has_lookahead);
  }
}

}  // namespace
}  // namespace neroli
