#include "engine/log/search_log.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace neroli
