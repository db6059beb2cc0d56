#include "design/analysis/analysis_task.h"

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <ranges>
#include <vector>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;

std::string create_token_puzzle() {
  return serialize_puzzle(parse_puzzle(R"({"distinct": true, "metric": "slide",
      "start": ["ABCD..", "......", "......", "......", "......", "......"]})"));
}

// With this position count, an analysis starts without a claim.
constexpr std::uint64_t kSmallCount = 1;
constexpr std::uint64_t kTokenPositionCount = 1'413'720;

// The node has one thread. A task's index is its submission time.
class AnalysisTaskTest : public ::testing::Test {
 protected:
  void set_capacity(std::uint64_t capacity_bytes, std::uint64_t headroom_bytes = 0) {
    environment.memory_accountant = MemoryAccountant(capacity_bytes, headroom_bytes);
  }

  void add_task(int index, std::uint64_t position_count, int priority = 0,
                const std::string& puzzle = create_token_puzzle()) {
    PuzzleResult result;
    result.reachable_positions = position_count;
    const auto end_task = [this, index](const std::string& error) {
      errors[index] = error;
      tasks.erase(index);
    };
    tasks.try_emplace(index, environment, *queue, JobRank{{-priority}, index}, puzzle, result,
                      AnalysisTask::Callbacks{[end_task](const PuzzleAnalysis&) { end_task(""); },
                                              end_task, [this] { ++claim_count; }});
  }

  bool run_until(const std::function<bool()>& predicate) {
    return simulator.run_until(predicate, std::chrono::hours(1));
  }
  // Returns the error of each task, which is empty after a success.
  std::vector<std::string> finish_tasks() {
    EXPECT_TRUE(run_until([&] { return tasks.empty(); }));
    const auto values = std::views::values(errors);
    return {values.begin(), values.end()};
  }
  bool is_exclusive() { return queue->count_granted(JobPhase::kExclusiveAnalysis) > 0; }

  simulation::Simulator simulator{{.node_count = 1, .max_thread_count = 1},
                                  [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  std::shared_ptr<AdmissionQueue> queue = std::make_shared<AdmissionQueue>(environment);
  std::map<int, AnalysisTask> tasks;
  std::map<int, std::string> errors;
  int claim_count = 0;
};

TEST_F(AnalysisTaskTest, RunsAloneIfOtherAnalysesUseItsMemory) {
  set_capacity(24 << 20);
  for (int index = 0; index < 4; ++index) add_task(index, kSmallCount);
  ASSERT_TRUE(run_until([&] { return is_exclusive(); }));
  add_task(4, kSmallCount);
  EXPECT_THAT(finish_tasks(), ElementsAre("", "", "", "", ""));
}

TEST_F(AnalysisTaskTest, ExclusiveTaskCompletesAlthoughLaterSmallOnesGrow) {
  set_capacity(24 << 20, 3 << 20);
  MemoryReservation tables = environment.memory_accountant.charge_bytes(24 << 20);
  add_task(0, kSmallCount);
  ASSERT_TRUE(run_until([&] { return is_exclusive(); }));
  tables = {};
  for (const int index : {1, 2}) add_task(index, kSmallCount);
  EXPECT_THAT(finish_tasks(), ElementsAre("", "", ""));
}

TEST_F(AnalysisTaskTest, FailsIfItLacksMemoryAlone) {
  set_capacity(1 << 20);
  for (int index = 0; index < 2; ++index) add_task(index, kSmallCount);
  const auto names_memory = ::testing::HasSubstr("raise --memory");
  EXPECT_THAT(finish_tasks(), ElementsAre(names_memory, names_memory));
}

TEST_F(AnalysisTaskTest, YieldsToAnExclusiveTaskWhenItBecomesLarge) {
  AdmissionClaim exclusive_analysis(*queue, {});
  exclusive_analysis.request_grant(
      {JobPhase::kExclusiveAnalysis, environment.memory_accountant.get_capacity_bytes()}, [] {});
  add_task(1, 0);
  ASSERT_TRUE(run_until([&] { return claim_count > 0; }));
  simulator.run_for(std::chrono::minutes(1));
  EXPECT_TRUE(tasks.at(1).is_waiting());
}

TEST_F(AnalysisTaskTest, WaitsForASearchOfAHigherRankAndPausesOneOfALowerRank) {
  set_capacity(24 << 20);
  MemoryReservation tables = environment.memory_accountant.charge_bytes(24 << 20);
  AdmissionClaim older_search(*queue, {{}, 0});
  AdmissionClaim newer_search(*queue, {{}, 2});
  older_search.request_grant({JobPhase::kTables, 1}, [] {});
  newer_search.request_grant(
      {JobPhase::kTables, 1}, [] {},
      [&] {
        tables = {};
        newer_search.release_claim();
      });
  add_task(1, kSmallCount);
  simulator.run_for(std::chrono::minutes(1));
  EXPECT_TRUE(tasks.at(1).is_waiting());
  EXPECT_TRUE(newer_search.is_granted());
  older_search.release_claim();
  EXPECT_THAT(finish_tasks(), ElementsAre(""));
}

TEST_F(AnalysisTaskTest, PausesForASearchOfAHigherPriority) {
  set_capacity(24 << 20);
  MemoryReservation tables = environment.memory_accountant.charge_bytes(24 << 20);
  AdmissionClaim search(*queue, {{.negated_priority = -1}, 1});
  search.request_grant({JobPhase::kTables, 1}, [] {});
  add_task(0, kSmallCount);
  ASSERT_TRUE(run_until([&] { return tasks.at(0).is_waiting(); }));
  tables = {};
  search.release_claim();
  ASSERT_TRUE(run_until([&] { return is_exclusive(); }));
  search.request_grant({JobPhase::kTables, 1}, [] {});
  ASSERT_TRUE(run_until([&] { return search.is_granted(); }));
  EXPECT_TRUE(tasks.at(0).is_waiting());
  search.release_claim();
  EXPECT_THAT(finish_tasks(), ElementsAre(""));
}

TEST_F(AnalysisTaskTest, WaitsForAReplyThatUsesItsMemory) {
  set_capacity(24 << 20);
  auto reply = environment.memory_accountant.try_reserve_bytes(24 << 20, MemoryClass::kTransient);
  // The reply ends after the first refusal of the analysis.
  int eviction_count = 0;
  const auto handle = environment.memory_accountant.add_evictor([&](std::uint64_t /*byte_count*/) {
    if (++eviction_count == 2) reply.reset();
  });
  add_task(0, kSmallCount);
  EXPECT_THAT(finish_tasks(), ElementsAre(""));
  EXPECT_FALSE(reply);
}

TEST_F(AnalysisTaskTest, OutcomeDoesNotDependOnWhatOthersHoldWithinTheHeadroom) {
  constexpr std::uint64_t kHeadroomBytes = 24 << 20;
  for (const std::uint64_t other_bytes : {std::uint64_t{0}, kHeadroomBytes}) {
    SCOPED_TRACE(testing::Message() << "other_bytes=" << other_bytes);
    for (const std::uint64_t usable_bytes : {1 << 20, 24 << 20}) {
      set_capacity(usable_bytes + kHeadroomBytes, kHeadroomBytes);
      const MemoryReservation others = environment.memory_accountant.charge_bytes(other_bytes);
      add_task(0, kTokenPositionCount);
      EXPECT_EQ(finish_tasks().at(0).empty(), usable_bytes > 1 << 20);
    }
  }
}

TEST_F(AnalysisTaskTest, FailsForMemoryAlthoughOtherAnalysesKeepArriving) {
  set_capacity(1 << 20);
  for (int index = 0; index < 10 && !errors.contains(0); ++index) {
    add_task(index, kSmallCount);
    ASSERT_TRUE(
        run_until([&, count = claim_count] { return errors.contains(0) || claim_count > count; }));
  }
  EXPECT_THAT(errors[0], ::testing::HasSubstr("raise --memory"));
}

TEST_F(AnalysisTaskTest, BecomesLargeWithoutAPositionCount) {
  add_task(0, 0);
  EXPECT_EQ(claim_count, 0);
  EXPECT_THAT(finish_tasks(), ElementsAre(""));
  EXPECT_EQ(claim_count, 1);
}

TEST_F(AnalysisTaskTest, GrowsWithoutWaitingForAThreadIfThePuzzleWithoutAPieceIsLarge) {
  AdmissionClaim other_analysis(*queue, {});
  other_analysis.request_grant({JobPhase::kAnalysis, 1}, [] {});
  add_task(1, kSmallCount, 0, serialize_puzzle(parse_puzzle(R"({
      "start": ["AA.BB", "AACBD", "EFGHI", ".FFHH", "JJKLL", "MMKNO"],
      "goal": [".....", ".....", ".....", ".....", "...AA", "...AA"]})")));
  ASSERT_TRUE(run_until([&] { return claim_count > 0; }));
  EXPECT_FALSE(tasks.at(1).is_waiting());
}

TEST_F(AnalysisTaskTest, LargeTaskStartsAlthoughSmallOnesOccupyAllThreads) {
  add_task(0, kSmallCount);
  add_task(1, kTokenPositionCount);
  EXPECT_FALSE(tasks.at(1).is_waiting());
}

TEST_F(AnalysisTaskTest, LargeTasksStartByPriorityAndAge) {
  add_task(0, kTokenPositionCount, 1);
  add_task(1, kTokenPositionCount);
  add_task(2, kTokenPositionCount, 1);
  tasks.erase(0);
  add_task(3, kTokenPositionCount);  // It arrives while the thread is free.
  for (const int expected_index : {2, 1, 3}) {
    ASSERT_TRUE(run_until([&] { return queue->count_granted(JobPhase::kAnalysis) > 0; }));
    for (const auto& [index, task] : tasks)
      EXPECT_EQ(task.is_waiting(), index != expected_index) << "index=" << index;
    tasks.erase(expected_index);
  }
}

}  // namespace
}  // namespace neroli
