#include "engine/log/search_log.h"

#include <gtest/gtest.h>

#include "testing/simulation/disk.h"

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

}  // namespace
}  // namespace neroli
