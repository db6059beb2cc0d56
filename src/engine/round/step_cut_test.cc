#include "engine/round/step_cut.h"

#include <gmock/gmock.h>

#include "engine/resources/test_helpers.h"
#include "search/runs/record_run.h"

namespace neroli {
namespace {

using Prefixes = std::vector<KeyWord>;

RoleArray<Prefixes> list_prefixes(const EntryContent& content) {
  RoleArray<Prefixes> prefixes;
  for (const EntryContent& part : divide_content(content, 1)) {
    visit_content(part, nullptr, [&](RunRole role, const Run& run) {
      for (const Chunk& chunk : run.chunks) prefixes[role].push_back(chunk.first_prefix);
    });
  }
  for (Prefixes& list : prefixes) std::ranges::sort(list);
  return prefixes;
}

class StepCutSnapshotTest : public ::testing::Test {
 protected:
  std::shared_ptr<StoredRun> add_records(const Prefixes& prefixes) {
    const PartitionMap map;
    std::vector<OwnedRun> runs;
    RecordWriter writer(map, runs);
    for (const KeyWord prefix : prefixes) writer.append_record(prefix, "payload");
    writer.finish_runs();
    return test_store_.store.add_run(std::move(runs.at(0).run));
  }

  StepResults create_results(PrefixInterval interval, const Prefixes& completed_prefixes) {
    StepResults results{{interval}, {}, {}};
    results.output[kPreviousRole] = {add_records(completed_prefixes)};
    add_digest(*results.summary.mutable_written_digests(), kPreviousRole,
               results.output[kPreviousRole][0]->get_digest());
    add_digest(*results.summary.mutable_read_digests(), kCandidateRole, {2, 0});
    return results;
  }

  StepCut create_cut(std::uint64_t key_interval) {
    LogEntry snapshot;
    *snapshot.header.mutable_covered() = encode_intervals({{0, 29}});
    RunTable& runs = snapshot.content.runs;
    runs[kOlderRole] = {add_records({1, 2}), add_records({21})};
    runs[kPreviousRole] = {add_records({3}), add_records({4, 14}), add_records({24})};
    runs[kCandidateRole] = {add_records({0, 5, 15, 25})};
    runs[kGoalRole] = {add_records({6, 26})};
    first_older_run_ = runs[kOlderRole][0];
    return {std::move(snapshot), key_interval};
  }

  TestRunStore test_store_;
  std::weak_ptr<StoredRun> first_older_run_;
};

TEST_F(StepCutSnapshotTest, HasSeedsForExactlyTheFinishedIntervals) {
  StepCut cut = create_cut(1);
  cut.add_results(create_results({0, 9}, {5, 7}));
  const LogEntry snapshot = cut.take_snapshot().value();

  RoleArray<Prefixes> expected;
  expected[kOlderRole] = {21};
  expected[kPreviousRole] = {14, 24};
  expected[kCandidateRole] = {5, 7, 15, 25};
  expected[kGoalRole] = {6, 26};
  expected[kPrivateRole] = {3, 4};
  EXPECT_EQ(list_prefixes(snapshot.content), expected);
  EXPECT_TRUE(snapshot.header.has_seeds());
  EXPECT_TRUE(first_older_run_.expired());
}

TEST_F(StepCutSnapshotTest, IsDueAfterTheKeyIntervalAndAfterTheLastTask) {
  StepCut cut = create_cut(3);
  cut.add_results(create_results({0, 9}, {5}));
  EXPECT_FALSE(cut.take_snapshot());
  cut.add_results(create_results({20, 29}, {25}));
  EXPECT_TRUE(cut.take_snapshot());
  cut.add_results(create_results({10, 19}, {15}));
  EXPECT_TRUE(cut.take_snapshot().value().content.partial_runs.empty());
  EXPECT_FALSE(cut.take_snapshot());
}

TEST_F(StepCutSnapshotTest, KeepsTheInputOfAnInterruptedTask) {
  StepCut cut = create_cut(1);
  StepResults results = create_results({0, 9}, {5});
  results.summary.set_exceeds_position_limit(true);
  cut.add_results(results);
  EXPECT_FALSE(cut.take_snapshot());
  EXPECT_FALSE(first_older_run_.expired());
}

TEST_F(StepCutSnapshotTest, CacheAdoptsSeedsOnlyIfTheyReplaceAllInputOfItsTasks) {
  const auto resume_step = [&](const Prefixes& older_prefixes) {
    LogEntry snapshot;
    *snapshot.header.mutable_covered() = encode_intervals({{0, 29}});
    snapshot.content.runs[kPreviousRole] = {add_records({3})};
    StepCache cache;
    cache.begin_step(snapshot, /*has_lookahead=*/false);
    TaskResult result;
    result.local_runs[kPreviousRole] = {add_records({4})};
    cache.add_task(0, {{{0, 9}}, {}}, result);
    RunTable& runs = snapshot.content.runs;
    runs[kPrivateRole] = std::exchange(runs[kPreviousRole], {});
    runs[kCandidateRole] = result.local_runs[kPreviousRole];
    runs[kOlderRole] = {add_records(older_prefixes)};
    return cache.begin_step(snapshot, /*has_lookahead=*/false);
  };
  const StepResults results = resume_step({21});
  EXPECT_EQ(results.intervals, (IntervalSet{{0, 9}}));
  EXPECT_EQ(list_prefixes({results.output})[kOlderRole], Prefixes{3});
  EXPECT_EQ(resume_step({8, 21}).intervals, IntervalSet());
}

TEST_F(StepCutSnapshotTest, CacheDiscardsTheResultsOfAnotherStepOrHistory) {
  const auto resume_step = [&](std::uint64_t step, std::uint64_t history_id) {
    LogEntry snapshot;
    *snapshot.header.mutable_covered() = encode_intervals({{0, 29}});
    snapshot.content.runs[kPreviousRole] = {add_records({3})};
    StepCache cache;
    cache.begin_step(snapshot, /*has_lookahead=*/false);
    cache.add_task(0, {{{0, 9}}, {}}, TaskResult());
    snapshot.header.set_step(step);
    snapshot.header.set_history_id(history_id);
    return cache.begin_step(snapshot, /*has_lookahead=*/false).intervals;
  };
  EXPECT_EQ(resume_step(0, 0), (IntervalSet{{0, 9}}));
  EXPECT_EQ(resume_step(1, 0), IntervalSet());
  EXPECT_EQ(resume_step(0, 1), IntervalSet());
}

}  // namespace
}  // namespace neroli
