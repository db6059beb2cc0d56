// A job fails after repeated consistency mismatches. A disk fault of the fault model must therefore
// be detected as a read error or as corrupt data, and never cause a mismatch.

#include <gmock/gmock.h>

#include <tuple>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

enum class DiskFault : std::uint8_t {
  kCorruptReads,
  kTruncatedReads,
  kDamagedFiles,
  kOldFiles,  // The node keeps restarting with the files that it had some time before.
};

constexpr NodeId kNodeCount = 3;
constexpr Duration kFaultInterval = 3s;

// Repeats `fault` on `faulty_id`, and ends the attempt, so that a replay reads the faulty disk.
void inject_fault(Simulator& simulator, NodeId faulty_id, DiskFault fault,
                  std::vector<DiskSnapshot>& old_files) {
  Disk& disk = simulator.get_disk(faulty_id);
  Random& random = simulator.get_random();
  disk.set_read_corrupting(fault == DiskFault::kCorruptReads);
  disk.set_read_truncating(fault == DiskFault::kTruncatedReads);
  for (int count = 0; fault == DiskFault::kDamagedFiles && count < 8; ++count)
    disk.damage_random_file(random);
  if (fault == DiskFault::kOldFiles) {
    simulator.crash_node(faulty_id);
    old_files.push_back(disk.take_snapshot());
    disk.restore_snapshot(random.draw_element(old_files));
    simulator.start_node(faulty_id);
  } else if (random.draw_boolean(0.5)) {
    simulator.restart_node(faulty_id);
  } else {
    simulator.get_network().reset_connections(faulty_id, (faulty_id + 1) % kNodeCount);
  }
}

class FaultyDiskTest : public testing::TestWithParam<std::tuple<DiskFault, NodeId, int>> {};

TEST_P(FaultyDiskTest, JobCompletesWithoutAMismatch) {
  const auto [fault, faulty_id, seed] = GetParam();
  const bool spills = seed % 2 == 0;
  const bool has_matrices = seed / 2 % 2 == 0;
  Scenario scenario = create_long_job_scenario(kNodeCount, seed);
  if (spills) scenario.tuning.run_memory_bytes = 1;
  if (has_matrices) scenario.tuning.conversion_depth = 10;
  scenario.tuning.min_cut_key_count = 1;
  RunningJob job(scenario);
  std::vector<DiskSnapshot> old_files;
  for (int count = 0; count < 12; ++count) {
    inject_fault(job.simulator, faulty_id, fault, old_files);
    job.simulator.run_for(kFaultInterval);
  }
  job.verify_result(2);
  EXPECT_GT(job.count_probes("engine.recovery"), 0);
  EXPECT_EQ(job.count_probes("engine.rejected_step"), 0);
}

INSTANTIATE_TEST_SUITE_P(
    OneNode, FaultyDiskTest,
    testing::Combine(testing::Values(DiskFault::kCorruptReads, DiskFault::kTruncatedReads,
                                     DiskFault::kDamagedFiles, DiskFault::kOldFiles),
                     testing::Values(0, 1), testing::Range(0, 4)));

}  // namespace
}  // namespace neroli::simulation
