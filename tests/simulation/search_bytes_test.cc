// The bytes that a search of matrices sends and stores. A simulation repeats the counts exactly.

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <stdexcept>
#include <vector>

#include "engine/log/search_log.h"
#include "puzzle/canonical_form.h"
#include "tests/simulation/large_job.h"
#include "tests/support/workloads.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kMeasuredNodeCount = 4;

// Returns the size on the disks of the members' own parts of the newest checkpoint, per position of
// its two depths.
double measure_checkpoint_bytes(Simulator& simulator, const std::vector<std::uint64_t>& histogram) {
  std::map<std::uint64_t, std::vector<std::uint64_t>> part_sizes;  // By depth.
  for (NodeId node_id = 0; node_id < kMeasuredNodeCount; ++node_id) {
    Disk disk;  // Reading removes the files that are still being written.
    disk.restore_snapshot(simulator.get_disk(node_id).take_snapshot());
    const std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
    for (const LogEntry& entry : read_log_files(*file_system)) {
      if (entry.header.is_checkpoint() && !entry.header.is_copy())
        part_sizes[entry.header.state().depth()].push_back(count_content_bytes(entry.content));
    }
  }
  std::erase_if(part_sizes,
                [](const auto& element) { return element.second.size() < kMeasuredNodeCount; });
  if (part_sizes.empty()) throw std::runtime_error("no checkpoint is whole");
  const auto& [depth, sizes] = *part_sizes.rbegin();
  return std::accumulate(sizes.begin(), sizes.end(), 0.0) /
         static_cast<double>(histogram.at(depth - 1) + histogram.at(depth - 2));
}

// Without `moves_bands`, bands move only when the width changes.
void expect_few_bytes(bool moves_bands, double max_product_bytes_per_position) {
  constexpr std::size_t kWideDepth = 105;
  Scenario scenario = create_large_job_scenario(kMeasuredNodeCount, 1);
  scenario.tuning = {};
  scenario.tuning.positions_per_thread = 1000;
  if (!moves_bands) scenario.tuning.move_repayment_percent = 1'000'000;
  scenario.options.work_duration = {5ms, 10ms, 0, 10ms};
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(read_workload("sliding-slide-30m"));
  LargeJob job(scenario, puzzle);
  job.submit_job(0, {.representation = RepresentationKind::kMatrices});

  const Job running = job.wait_for_depth(0, kWideDepth);
  EXPECT_LT(
      measure_checkpoint_bytes(job.cluster.simulator, running.progress.value().depth_histogram),
      1.7);

  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  ASSERT_EQ(outcome.result.reachable_positions, 31'108'343);
  const auto position_count = static_cast<double>(outcome.result.reachable_positions);
  const SearchStatistics& statistics = outcome.statistics;
  const std::uint64_t product_bytes = statistics.bytes_sent - statistics.checkpoint_bytes_sent;
  EXPECT_LT(static_cast<double>(product_bytes) / position_count, max_product_bytes_per_position);
  // The number of checkpoints follows the simulated time, and so the number of tasks.
  EXPECT_LT(statistics.checkpoint_bytes_sent, product_bytes / 2);
}

TEST(SearchBytesTest, MatricesSendAndStoreFewBytesPerPosition) {
  expect_few_bytes(/*moves_bands=*/false, 0.5);
}

TEST(SearchBytesTest, BandMovesAddFewBytesPerPosition) {
  expect_few_bytes(/*moves_bands=*/true, 0.7);
}

}  // namespace
}  // namespace neroli::simulation
