#include "design/analysis/analysis_task.h"

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <vector>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

std::string create_token_puzzle() {
  return serialize_puzzle(parse_puzzle(R"({"distinct": true, "metric": "slide",
      "start": ["ABCD..", "......", "......", "......", "......", "......"]})"));
}

// With this position count, no analysis waits for a thread.
PuzzleResult create_small_result() {
  PuzzleResult result;
  result.reachable_positions = 1;
  return result;
}

// Returns the errors of `task_count` concurrent analyses of four tokens on an open board.
std::vector<std::string> run_analyses(std::size_t task_count, std::uint64_t capacity_bytes,
                                      std::uint64_t& start_count, Duration search_duration = {}) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  environment.memory_accountant = MemoryAccountant(capacity_bytes);
  const std::string puzzle = create_token_puzzle();
  // A search holds most of the memory until `search_duration` has passed.
  MemoryReservation search_memory =
      environment.memory_accountant.charge_bytes(search_duration > Duration() ? capacity_bytes : 0);
  const auto search_timer =
      environment.clock->start_timer(search_duration, [&] { search_memory = {}; });
  AnalysisLoad load{[&] { return search_memory.get_byte_count() > 0; }};
  std::map<std::size_t, AnalysisTask> tasks;
  std::vector<std::string> errors;
  for (std::size_t index = 0; index < task_count; ++index) {
    const auto record_error = [&, index](std::string error) {
      errors.push_back(std::move(error));
      tasks.erase(index);
    };
    tasks.try_emplace(index, environment, load, puzzle, create_small_result(),
                      AnalysisTask::Callbacks{
                          [&, index](const PuzzleAnalysis&) { tasks.erase(index); }, record_error});
  }
  EXPECT_TRUE(simulator.run_until([&] { return tasks.empty(); }, std::chrono::hours(1)));
  start_count = load.started_count;
  return errors;
}

TEST(AnalysisTaskTest, RunsAloneIfOtherAnalysesUseItsMemory) {
  constexpr std::size_t kTaskCount = 4;
  std::uint64_t start_count = 0;
  EXPECT_THAT(run_analyses(kTaskCount, 24 << 20, start_count), ::testing::IsEmpty());
  EXPECT_GT(start_count, kTaskCount);
}

TEST(AnalysisTaskTest, WaitsForASearchThatUsesItsMemory) {
  std::uint64_t start_count = 0;
  EXPECT_THAT(run_analyses(1, 24 << 20, start_count, std::chrono::minutes(1)),
              ::testing::IsEmpty());
  EXPECT_EQ(start_count, 2);
}

TEST(AnalysisTaskTest, WaitsForAReplyThatUsesItsMemory) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  environment.memory_accountant = MemoryAccountant(24 << 20);
  auto reply = environment.memory_accountant.try_reserve_bytes(24 << 20, MemoryClass::kTransient);
  // The reply ends after the first refusal of the analysis.
  int eviction_count = 0;
  const auto handle = environment.memory_accountant.add_evictor([&](std::uint64_t /*byte_count*/) {
    if (++eviction_count == 2) reply.reset();
  });
  AnalysisLoad load;
  bool is_complete = false;
  const AnalysisTask task(environment, load, create_token_puzzle(), create_small_result(),
                          {[&](const PuzzleAnalysis&) { is_complete = true; },
                           [](const std::string& error) { ADD_FAILURE() << error; }});
  EXPECT_TRUE(simulator.run_until([&] { return is_complete; }, std::chrono::hours(1)));
  EXPECT_FALSE(reply);
}

TEST(AnalysisTaskTest, RunsAloneAgainIfLaterAnalysesUseItsMemory) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  environment.memory_accountant = MemoryAccountant(24 << 20);
  AnalysisLoad load;
  std::map<int, AnalysisTask> tasks;
  const auto add_task = [&](int index) {
    tasks.try_emplace(
        index, environment, load, create_token_puzzle(), create_small_result(),
        AnalysisTask::Callbacks{[&, index](const PuzzleAnalysis&) { tasks.erase(index); },
                                [&, index](const std::string& error) {
                                  ADD_FAILURE() << error;
                                  tasks.erase(index);
                                }});
  };
  for (int index = 0; index < 4; ++index) add_task(index);
  ASSERT_TRUE(simulator.run_until([&] { return load.started_count > 4; }, std::chrono::hours(1)));
  // The later analysis holds all memory until the exclusive one has been refused.
  add_task(4);
  MemoryReservation reservation = environment.memory_accountant.charge_bytes(24 << 20);
  ASSERT_TRUE(simulator.run_until([&] { return load.started_count > 6; }, std::chrono::hours(1)));
  reservation = {};
  EXPECT_TRUE(simulator.run_until([&] { return tasks.empty(); }, std::chrono::hours(1)));
}

TEST(AnalysisTaskTest, FailsForMemoryAlthoughSmallAnalysesKeepArriving) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  environment.memory_accountant = MemoryAccountant(1 << 20);
  AnalysisLoad load;
  const std::string puzzle = create_token_puzzle();
  std::string error;
  const auto task = std::make_unique<AnalysisTask>(
      environment, load, puzzle, create_small_result(),
      AnalysisTask::Callbacks{[](const PuzzleAnalysis&) {},
                              [&](std::string message) { error = std::move(message); }});
  // Another analysis arrives during each run of `task`, and is cancelled.
  for (int run_count = 0; run_count < 10 && error.empty(); ++run_count) {
    {
      const AnalysisTask other_task(environment, load, puzzle, create_small_result(), {});
    }
    const std::uint64_t started_count = load.started_count;
    ASSERT_TRUE(
        simulator.run_until([&] { return !error.empty() || load.started_count > started_count; },
                            std::chrono::hours(1)));
  }
  EXPECT_THAT(error, ::testing::HasSubstr("raise --memory"));
}

TEST(AnalysisTaskTest, BecomesLargeWithoutAPositionCount) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  AnalysisLoad load;
  bool is_complete = false;
  int notification_count = 0;
  AnalysisTask task(
      simulator.get_environment(0), load, create_token_puzzle(), {},
      {[&](const PuzzleAnalysis&) { is_complete = true; },
       [](const std::string& error) { ADD_FAILURE() << error; }, [&] { ++notification_count; }});
  EXPECT_FALSE(task.is_large());
  EXPECT_TRUE(simulator.run_until([&] { return is_complete; }, std::chrono::hours(1)));
  EXPECT_TRUE(task.is_large());
  EXPECT_EQ(notification_count, 1);
}

TEST(AnalysisTaskTest, BecomesLargeIfThePuzzleWithoutAPieceIs) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  // Another analysis occupies each thread.
  AnalysisLoad load{.running_count =
                        simulator.get_environment(0).compute_executor->get_thread_count()};
  const std::string puzzle = serialize_puzzle(parse_puzzle(R"({
      "start": ["AA.BB", "AACBD", "EFGHI", ".FFHH", "JJKLL", "MMKNO"],
      "goal": [".....", ".....", ".....", ".....", "...AA", "...AA"]})"));
  bool is_delayed = false;
  const AnalysisTask task(
      simulator.get_environment(0), load, puzzle, create_small_result(),
      {[](const PuzzleAnalysis&) {}, [](const std::string& error) { ADD_FAILURE() << error; },
       [&] { is_delayed = true; }});
  EXPECT_FALSE(task.is_large());
  EXPECT_TRUE(simulator.run_until([&] { return is_delayed; }, std::chrono::hours(1)));
  EXPECT_TRUE(task.is_large());
  EXPECT_FALSE(task.is_waiting());
}

PuzzleResult create_large_result() {
  PuzzleResult result;
  result.reachable_positions = 1'413'720;
  return result;
}

TEST(AnalysisTaskTest, LargeTaskStartsAlthoughSmallOnesOccupyAllThreads) {
  simulation::Simulator simulator{{.node_count = 1, .max_thread_count = 1},
                                  [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  AnalysisLoad load;
  const AnalysisTask small_task(environment, load, create_token_puzzle(), create_small_result(),
                                {});
  const AnalysisTask large_task(environment, load, create_token_puzzle(), create_large_result(),
                                {});
  EXPECT_FALSE(large_task.is_waiting());
}

TEST(AnalysisTaskTest, LargeTasksStartByPriorityAndAge) {
  simulation::Simulator simulator{{.node_count = 1, .max_thread_count = 1},
                                  [](Environment&) { return nullptr; }};
  AnalysisLoad load;
  std::map<int, AnalysisTask> tasks;
  const auto add_task = [&](int index, int priority) {
    tasks.try_emplace(index, simulator.get_environment(0), load, create_token_puzzle(),
                      create_large_result(), AnalysisTask::Callbacks{}, priority);
  };
  add_task(0, 0);
  add_task(1, 0);
  add_task(2, 1);
  tasks.erase(0);
  add_task(3, 0);  // It arrives while the thread is free.
  for (const int expected_index : {2, 1, 3}) {
    ASSERT_TRUE(simulator.run_until([&] { return load.running_count > 0; }, std::chrono::hours(1)));
    EXPECT_FALSE(tasks.at(expected_index).is_waiting()) << "expected_index=" << expected_index;
    tasks.erase(expected_index);
  }
}

TEST(AnalysisTaskTest, YieldsToAnExclusiveTaskWhenItBecomesLarge) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  AnalysisLoad load{.exclusive_count = 1};
  const AnalysisTask task(simulator.get_environment(0), load, create_token_puzzle(), {}, {});
  ASSERT_TRUE(simulator.run_until([&] { return task.is_large(); }, std::chrono::hours(1)));
  EXPECT_TRUE(task.is_waiting());
}

TEST(AnalysisTaskTest, ReportsItsWaitForMemory) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  environment.memory_accountant = MemoryAccountant(1 << 20);
  AnalysisLoad load{[] { return true; }};
  bool is_delayed = false;
  const AnalysisTask task(
      environment, load, create_token_puzzle(), create_small_result(),
      {[](const PuzzleAnalysis&) {}, [](const std::string& error) { ADD_FAILURE() << error; },
       [&] { is_delayed = true; }});
  ASSERT_TRUE(simulator.run_until([&] { return task.is_waiting(); }, std::chrono::hours(1)));
  EXPECT_TRUE(is_delayed);
}

TEST(AnalysisTaskTest, FailsIfItLacksMemoryAlone) {
  std::uint64_t start_count = 0;
  EXPECT_THAT(run_analyses(2, 1 << 20, start_count),
              ::testing::AllOf(::testing::SizeIs(2),
                               ::testing::Each(::testing::HasSubstr("raise --memory"))));
}

}  // namespace
}  // namespace neroli
