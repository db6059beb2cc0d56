#include "engine/log/search_log.h"

#include <gtest/gtest.h>

#include "engine/resources/test_helpers.h"
#include "testing/simulation/disk.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

TEST(SearchLogTest, StartRemovesOnlyUnreadableFilesThatAreNamedAfterAJob) {
  const std::string job_id(64, 'a');
  const simulation::DiskSnapshot foreign_files{
      {"spring-01.toml", "puzzle"}, {"notes.txt", ""}, {"node-0.log", "text"}, {job_id, "text"}};
  simulation::DiskSnapshot files = foreign_files;
  files[job_id + "-0123456789abcdef.log"] = "truncated";
  simulation::Disk disk;
  disk.restore_snapshot(files);
  EXPECT_TRUE(read_log_files(*disk.mount_file_system()).empty());
  EXPECT_EQ(disk.take_snapshot(), foreign_files);
}

TEST(SearchLogTest, ListsOnlyTheTraceEntriesOfOneHistory) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  const NodeResources node;
  const auto log = std::make_shared<SearchLog>(environment, node, std::string(64, 'a'), nullptr);
  for (const std::uint64_t history_id : {1, 2}) {
    LogEntry entry;
    entry.header.set_kind(wire::ENTRY_KIND_TRACE);
    entry.header.set_step(8);
    entry.header.set_attempt_id(history_id);
    entry.header.set_history_id(history_id);
    log->adopt_entry(std::move(entry));
  }
  const EntryList entries = log->list_trace_entries(/*history_id=*/2, /*step=*/8);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0]->header.history_id(), 2);
}

TEST(SearchLogTest, MemberOfAWideSearchProtectsOnlyTheTraceEntriesBeforeItsCheckpoints) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  const NodeResources node;
  const auto log = std::make_shared<SearchLog>(simulator.get_environment(0), node,
                                               std::string(64, 'a'), nullptr);
  using Steps = std::set<std::uint64_t>;
  Steps protected_steps;
  log->set_protection_handler(
      [&](const wire::EntryHeader& header) { protected_steps.insert(header.step()); });
  wire::SearchState state;
  state.add_step_spans();
  for (const std::uint64_t step : {8, 16, 24}) {
    state.set_step(step);
    log->adopt_entry({create_entry_header(wire::ENTRY_KIND_TRACE, state, 0, 0, IntervalSet(1))});
  }
  state.set_width(500);
  state.set_checkpoint_step(10);
  log->update_checkpoints(state);
  EXPECT_EQ(protected_steps, Steps{8});
  state.set_pending_checkpoint_step(20);
  log->update_checkpoints(state);
  EXPECT_EQ(protected_steps, (Steps{8, 16}));
  log->update_checkpoints(state, /*is_member=*/false);
  EXPECT_EQ(protected_steps, (Steps{8, 16, 24}));
}

TEST(SearchLogTest, ShortDiskRemovesTheEntriesOfAnAbandonedHistory) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  const NodeResources node;
  const auto log = std::make_shared<SearchLog>(simulator.get_environment(0), node,
                                               std::string(64, 'a'), nullptr);
  wire::SearchState state;
  state.add_step_spans();
  state.set_epoch(1);
  log->update_checkpoints(state);
  // The entry of epoch 2 belongs to an attempt whose state this node has not seen.
  for (const auto& [epoch, history_id] : {std::pair(0, 0), std::pair(0, 1), std::pair(2, 2)}) {
    LogEntry entry;
    entry.header.set_kind(wire::ENTRY_KIND_TRACE);
    entry.header.set_epoch(epoch);
    entry.header.set_attempt_id(history_id);
    entry.header.set_history_id(history_id);
    log->adopt_entry(std::move(entry));
  }
  log->remove_garbage();
  EXPECT_EQ(log->list_trace_entries(/*history_id=*/0, /*step=*/0).size(), 1);
  EXPECT_EQ(log->list_trace_entries(/*history_id=*/1, /*step=*/0).size(), 0);
  EXPECT_EQ(log->list_trace_entries(/*history_id=*/2, /*step=*/0).size(), 1);
}

// The node has no ranges, and so learns of the checkpoints only from their copies. That of step 20
// is never confirmed, and that of step 30 only on workers.
TEST(SearchLogTest, NodeKeepsTheLastCheckpointThatIsConfirmedOnNodes) {
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  const NodeResources node;
  const auto log = std::make_shared<SearchLog>(simulator.get_environment(0), node,
                                               std::string(64, 'a'), nullptr);
  log->set_protection_handler([](const wire::EntryHeader&) {});
  const auto receive_copy = [&](std::uint64_t step, std::uint64_t checkpoint_step,
                                std::uint64_t node_checkpoint_step) {
    wire::SearchState state;
    state.add_step_spans();
    state.set_step(step);
    state.set_copies_to_nodes(true);
    state.set_pending_checkpoint_step(step);
    state.set_checkpoint_step(checkpoint_step);
    state.set_node_checkpoint_step(node_checkpoint_step);
    LogEntry copy{create_entry_header(wire::ENTRY_KIND_SNAPSHOT, state, 0, 0, IntervalSet(1))};
    copy.header.set_is_checkpoint(true);
    copy.header.set_is_copy(true);
    log->finish_copy(std::move(copy));
    std::set<std::uint64_t> steps;
    for (const EntryPointer& entry : log->list_entries()) steps.insert(entry->header.step());
    return steps;
  };
  using Steps = std::set<std::uint64_t>;
  receive_copy(10, 0, 0);
  EXPECT_EQ(receive_copy(20, 10, 10), (Steps{10, 20}));
  EXPECT_EQ(receive_copy(40, 30, 10), (Steps{10, 40}));
  EXPECT_EQ(receive_copy(50, 40, 40), (Steps{40, 50}));
}

TEST(SearchLogTest, SnapshotFreesItsRunsAsTheyAreWrittenAndStaysReadable) {
  constexpr std::size_t kRunCount = 64;
  TestRunStore store;
  NodeResources node;
  node.memory.log_queue_bytes = 8;  // Each run becomes a part.
  node.run_store =
      std::make_shared<RunStore>(*store.file_system, MemoryAccountant(), RunStore::Limits());
  simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
  const auto log = std::make_shared<SearchLog>(
      simulator.get_environment(0), node, std::string(64, 'a'), std::make_shared<JobCounters>());
  LogEntry snapshot;
  snapshot.header.set_kind(wire::ENTRY_KIND_SNAPSHOT);
  for (KeyWord key = 0; key < kRunCount; ++key)
    snapshot.content.runs[key % 2 == 0 ? kCandidateRole : kPreviousRole].push_back(
        store.add_keys({key}));
  const std::weak_ptr<StoredRun> last_candidate = snapshot.content.runs[kCandidateRole].back();
  const std::weak_ptr<StoredRun> first_previous = snapshot.content.runs[kPreviousRole].front();
  log->save_entry(std::move(snapshot));

  ASSERT_TRUE(
      simulator.run_until([&] { return last_candidate.expired(); }, std::chrono::seconds(10)));
  EXPECT_FALSE(first_previous.expired());
  std::size_t run_count = 0;
  const EntryPointer entry = log->list_entries().at(0);
  EXPECT_FALSE(entry->content.is_written());
  visit_content(entry->content, nullptr,
                [&](RunRole /*role*/, const neroli::Run& /*run*/) { ++run_count; });
  EXPECT_EQ(run_count, kRunCount);
}

TEST(SearchLogTest, LargeLogKeepsOnlyTheOutputEntriesThatTheSeedOfItsCheckpointNeeds) {
  constexpr std::uint64_t kCheckpointStep = 4;
  const auto find_first_output_step = [&](std::uint32_t bytes_per_step,
                                          std::uint32_t later_bytes = 0) {
    simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
    Environment& environment = simulator.get_environment(0);
    const NodeResources node;
    const auto log = std::make_shared<SearchLog>(environment, node, std::string(64, 'a'), nullptr);
    log->set_protection_handler([](const wire::EntryHeader& /*header*/) {});
    const auto file = std::make_shared<SegmentFile>(*environment.file_system, "adopted");
    LogEntry entry{{}, {.file = file, .blocks = {{.size = bytes_per_step}}}};
    for (std::uint64_t step = 0; step <= kCheckpointStep; ++step) {
      entry.header.set_step(step);
      if (step == kCheckpointStep) entry.content.blocks[0].size += later_bytes;
      log->adopt_entry(entry);
    }
    entry.header.set_kind(wire::ENTRY_KIND_SNAPSHOT);
    entry.header.set_is_seed(true);
    entry.header.set_is_checkpoint(true);
    log->adopt_entry(entry);
    wire::SearchState state;
    state.add_step_spans();
    state.set_step(kCheckpointStep + 1);
    state.set_checkpoint_step(kCheckpointStep);
    log->update_checkpoints(state);

    simulator.run_for(node.tuning.snapshot_interval);
    wire::EntryHeader header;
    header.set_step(state.step());
    log->finish_output(*log->begin_output(), header);
    simulator.run_for(node.tuning.snapshot_interval);
    return log->list_entries().back()->header.step();
  };
  EXPECT_EQ(find_first_output_step(100 << 20), 0);
  EXPECT_EQ(find_first_output_step(150 << 20), kCheckpointStep - 1);
  EXPECT_EQ(find_first_output_step(1 << 20, /*later_bytes=*/1 << 30), 0);
}

TEST(SearchLogTest, CheckpointReplacesALargeRoutineSnapshotBeforeItIsWritten) {
  const auto count_entries = [](std::uint32_t snapshot_bytes) {
    simulation::Simulator simulator{{.node_count = 1}, [](Environment&) { return nullptr; }};
    Environment& environment = simulator.get_environment(0);
    NodeResources node;
    node.run_store = std::make_shared<RunStore>(*environment.file_system, MemoryAccountant(),
                                                RunStore::Limits());
    const auto log = std::make_shared<SearchLog>(environment, node, std::string(64, 'a'),
                                                 std::make_shared<JobCounters>());
    LogEntry snapshot{{},
                      {.file = std::make_shared<SegmentFile>(*environment.file_system, "adopted"),
                       .blocks = {{.size = snapshot_bytes}}}};
    snapshot.header.set_kind(wire::ENTRY_KIND_SNAPSHOT);
    log->adopt_entry(snapshot);
    snapshot.content = {};
    snapshot.header.set_step(1);
    snapshot.header.set_is_checkpoint(true);
    snapshot.header.mutable_state()->set_width(2);
    snapshot.header.mutable_state()->set_checkpoint_step(1);
    log->save_entry(snapshot);
    return log->list_entries().size();
  };
  EXPECT_EQ(count_entries(100 << 20), 2);
  EXPECT_EQ(count_entries(200 << 20), 1);
}

TEST(SearchLogTest, NodeKeepsTheLastCheckpointThatWasCopiedToTheNodes) {
  const auto list_kept_steps = [](NodeId node_id) {
    simulation::Simulator simulator{{.node_count = 2, .worker_count = 1},
                                    [](Environment&) { return nullptr; }};
    const NodeResources node;
    const auto log = std::make_shared<SearchLog>(simulator.get_environment(node_id), node,
                                                 std::string(64, 'a'), nullptr);
    log->set_protection_handler([](const wire::EntryHeader& /*header*/) {});
    wire::SearchState state;
    state.add_step_spans();
    for (std::uint64_t step = 1; step <= 4; ++step) {
      state.set_step(step);
      state.set_checkpoint_step(step);
      state.set_node_checkpoint_step(std::min<std::uint64_t>(step, 2));
      LogEntry copy;
      copy.header.set_kind(wire::ENTRY_KIND_SNAPSHOT);
      copy.header.set_step(step);
      copy.header.set_is_checkpoint(true);
      copy.header.set_is_copy(true);
      *copy.header.mutable_state() = state;
      log->finish_copy(std::move(copy));
    }
    std::vector<std::uint64_t> steps;
    for (const EntryPointer& entry : log->list_entries()) steps.push_back(entry->header.step());
    return steps;
  };
  EXPECT_EQ(list_kept_steps(0), (std::vector<std::uint64_t>{4, 2}));
  EXPECT_EQ(list_kept_steps(1), std::vector<std::uint64_t>{4}) << "node_id=1 is a worker";
}

}  // namespace
}  // namespace neroli
