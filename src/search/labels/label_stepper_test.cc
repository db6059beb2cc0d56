#include <gmock/gmock.h>

#include <memory>
#include <numeric>
#include <string>
#include <vector>

#include "base/errors.h"
#include "search/labels/label_layout.h"
#include "search/labels/label_representation.h"
#include "search/runs/record_run.h"
#include "tests/support/workloads.h"

namespace neroli::labels {
namespace {

class LabelStepperTest : public testing::Test {
 protected:
  std::shared_ptr<const Representation> create_representation(std::uint64_t capacity_bytes) {
    return create_label_representation(puzzle_,
                                       LabelParameters{.prefix_bit_count = 3}.encode_bits(), space_,
                                       MemoryAccountant(capacity_bytes));
  }

  StepOutput run_step(DepthStepper& stepper, std::uint64_t depth,
                      const RoleArray<std::vector<OwnedRun>>& runs) {
    StepInput input{.intervals = intervals_, .partition_map = &partition_map_};
    input.depth = depth;
    for (const RunRole role : kStepInputRoles) {
      for (const auto& [owner, run] : runs[role])
        input.slices[role].push_back({run.chunks, run.payload});
    }
    return stepper.run_step(input);
  }

  // Returns the positions that each step has counted.
  std::vector<std::uint64_t> count_positions(std::size_t scratch_byte_limit) {
    const auto representation = create_representation(std::uint64_t{1} << 30);
    const auto stepper = representation->create_stepper(scratch_byte_limit);
    StepOutput output;
    output.runs[kCandidateRole] =
        representation->encode_keys(kCandidateRole, space_->get_start_key(), partition_map_);
    std::vector<std::uint64_t> counts;
    while (!output.runs[kCandidateRole].empty() || !output.runs[kPreviousRole].empty()) {
      output = run_step(*stepper, counts.size(), output.runs);
      counts.push_back(std::reduce(output.position_counts.begin(), output.position_counts.end()));
    }
    return counts;
  }

  Puzzle puzzle_ = read_workload("small-parking");
  std::shared_ptr<const PositionSpace> space_ = create_position_space(puzzle_);
  std::vector<PrefixInterval> intervals_ = std::vector<PrefixInterval>(1);
  PartitionMap partition_map_;
};

TEST_F(LabelStepperTest, CandidatesThatAreJoinedInPartsGiveTheSameCounts) {
  const std::vector<std::uint64_t> expected = count_positions(std::size_t{64} << 20);
  EXPECT_GT(expected.size(), 10);
  EXPECT_EQ(count_positions(/*scratch_byte_limit=*/1), expected);
}

// Decoding this payload would throw CorruptDataError.
TEST_F(LabelStepperTest, RefusesAnOversizedBucketBeforeItDecodesIt) {
  constexpr std::size_t kCapacityBytes = std::size_t{32} << 20;
  RoleArray<std::vector<OwnedRun>> runs;
  RecordWriter writer(partition_map_, runs[kPreviousRole]);
  writer.append_record(0, std::string(kCapacityBytes / 2, '\xff'));
  writer.finish_runs();
  const auto representation = create_representation(kCapacityBytes);
  EXPECT_THROW(run_step(*representation->create_stepper(1 << 20), 0, runs), RepresentationError);
}

}  // namespace
}  // namespace neroli::labels
