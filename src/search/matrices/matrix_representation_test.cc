#define HWY_WANT_AVX3_DL

#include "search/matrices/matrix_representation.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <utility>

#include "base/errors.h"
#include "puzzle/formats/native_format.h"
#include "search/local/role_runs.h"
#include "search/matrices/matrix_choice.h"
#include "search/positions/position_representation.h"
#include "tests/support/workloads.h"

namespace neroli {

namespace {

Puzzle create_tray(const std::string& metric, const std::string& rows) {
  return parse_toml_puzzle("metric = '" + metric + "'\ndistinct = true\nstart = " + rows).puzzle;
}

std::vector<std::uint64_t> count_first_depths(const Representation& representation,
                                              const PositionSpace& space, std::size_t depth_count,
                                              const PartitionMap& partition_map = {},
                                              KeyDigest* row_digest = nullptr,
                                              std::uint64_t* successor_count = nullptr) {
  const std::unique_ptr<DepthStepper> stepper = representation.create_stepper(2 << 20);
  RoleRuns runs;
  runs[kCandidateRole] =
      representation.encode_keys(kCandidateRole, space.get_start_key(), partition_map);
  std::vector<std::uint64_t> histogram;
  while (histogram.size() < depth_count) {
    StepInput input{.depth = histogram.size(),
                    .intervals = {PrefixInterval{}},
                    .partition_map = &partition_map};
    assign_input_slices(runs, input);
    StepOutput output = stepper->run_step(input);
    histogram.push_back(output.position_counts.at(0));
    if (row_digest != nullptr) *row_digest += output.read_digests[kPreviousRole];
    if (successor_count != nullptr) *successor_count += output.successor_count;
    advance_roles(runs, std::move(output.runs));
  }
  return histogram;
}

// Returns a map in which each band has its own owner.
PartitionMap create_band_map(const MatrixPlan& plan) {
  PartitionMap map;
  for (BandIndex band = 1; band < plan.band_count; ++band) {
    map.first_prefixes.push_back(band);
    map.owners.push_back(band);
  }
  return map;
}

TEST(MatrixRepresentationTest, BandsAndUncachedTablesChangeNoCount) {
  constexpr std::size_t kDepthCount = 20;
  for (const std::string metric : {"step", "slide", "piece"}) {
    const Puzzle puzzle = create_tray(metric, "['AB...', 'CD...', '.....']");
    const auto space = create_position_space(puzzle);
    const auto plan = std::make_shared<const MatrixPlan>(
        puzzle, 15 * kOrientationCount,
        MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000});
    ASSERT_GT(plan->band_count, plan->blocks.size());
    const auto expected_counts =
        count_first_depths(*create_position_representation(space), *space, kDepthCount);
    std::uint64_t memory_bytes = 0;
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_EQ(count_first_depths(
                    *create_matrix_representation(plan, space, MemoryAccountant(memory_bytes)),
                    *space, kDepthCount),
                expected_counts)
          << metric << " target=" << target;
      memory_bytes = 1 << 30;
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

// Successors for the second owner are merged.
TEST(MatrixRepresentationTest, RowsHaveOneDigestForAllInstructionSetsAndOwners) {
  constexpr std::size_t kDepthCount = 12;
  const Puzzle puzzle = create_tray("slide", "['ABE..', 'CD...', '.....']");
  const auto space = create_position_space(puzzle);
  const auto plan = std::make_shared<const MatrixPlan>(
      puzzle, 0, MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000});
  const auto compute_row_digest = [&](const PartitionMap& partition_map) {
    KeyDigest digest;
    count_first_depths(*create_matrix_representation(plan, space, MemoryAccountant(1 << 30)),
                       *space, kDepthCount, partition_map, &digest);
    return digest;
  };
  const KeyDigest expected_digest = compute_row_digest({});
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(compute_row_digest({{0, 1}, {0, 1}}), expected_digest) << hwy::TargetName(target);
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(MatrixRepresentationTest, PruningOmitsSuccessorsAndChangesNoDepth) {
  constexpr std::size_t kDepthCount = 14;
  for (const std::string metric : {"step", "slide", "piece"}) {
    const Puzzle puzzle = create_tray(metric, "['AAB.', 'C.B.', 'D..E']");
    const auto space = create_position_space(puzzle);
    for (const MatrixParameters parameters : {0U, 12 * kOrientationCount}) {
      const auto plan = std::make_shared<const MatrixPlan>(
          puzzle, parameters, MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000});
      const auto search_depths = [&](const PartitionMap& partition_map) {
        std::pair<KeyDigest, std::uint64_t> totals;
        count_first_depths(*create_matrix_representation(plan, space, MemoryAccountant(1 << 30)),
                           *space, kDepthCount, partition_map, &totals.first, &totals.second);
        return totals;
      };
      for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
        SCOPED_TRACE(testing::Message() << metric << " parameters=" << parameters
                                        << " target=" << hwy::TargetName(target));
        hwy::SetSupportedTargetsForTest(target);
        const auto [expected_digest, unpruned_count] = search_depths({});
        const auto [digest, pruned_count] = search_depths(create_band_map(*plan));
        hwy::SetSupportedTargetsForTest(0);
        EXPECT_EQ(digest, expected_digest);
        EXPECT_LT(pruned_count, unpruned_count);
      }
    }
  }
}

TEST(MatrixRepresentationTest, StepRejectsARecordOfAParityThatThePlanLacks) {
  const Puzzle puzzle = create_tray("piece", "['AB...', 'CD...']");
  const auto space = create_position_space(puzzle);
  const auto representation = create_matrix_representation(
      choose_matrix_plan(puzzle, get_matrix_plan_limits(1 << 30)), space, MemoryAccountant());
  const PartitionMap partition_map;
  RoleRuns runs;
  runs[kCandidateRole] =
      representation->encode_keys(kCandidateRole, space->get_start_key(), partition_map);
  runs[kCandidateRole].at(0).run.payload.at(0) |= 1;  // The matrix's index in its band.
  StepInput input{.intervals = {PrefixInterval{}}, .partition_map = &partition_map};
  assign_input_slices(runs, input);
  EXPECT_THROW(representation->create_stepper(2 << 20)->run_step(input), CorruptDataError);
}

TEST(MatrixRepresentationTest, DesignsOfTrillionsOfPlacementsStartLikePositions) {
  constexpr std::size_t kDepthCount = 5;
  for (const Puzzle& puzzle : {read_workload("large/stairwell-piece"),
                               create_tray("step", "['ABCD', 'EFGH', 'IJ.K', 'LMNO']")}) {
    const auto space = create_position_space(puzzle);
    const auto plan = choose_matrix_plan(puzzle, get_matrix_plan_limits(1 << 30));
    ASSERT_GT(plan->graph.count_words(), 1e12);
    for (BandIndex band = 0; band < plan->band_count; ++band)
      ASSERT_LT(plan->find_band(band).get_layout().get_end_index(kSuffixSide), 1 << 16)
          << "band=" << band;
    EXPECT_EQ(count_first_depths(*create_matrix_representation(plan, space, MemoryAccountant()),
                                 *space, kDepthCount),
              count_first_depths(*create_position_representation(space), *space, kDepthCount));
  }
}

TEST(MatrixRepresentationTest, PlanCountsAndNumbersTheLegalPositions) {
  const Puzzle puzzle = parse_toml_puzzle("start = ['AAB', 'C..']").puzzle;
  const auto space = create_position_space(puzzle);
  const Position start = space->decode_key(space->get_start_key());
  for (Orientation orientation = 0; orientation < kOrientationCount; ++orientation) {
    const MatrixPlan plan(puzzle, orientation, {.node_count = 100, .move_count = 100});
    // The domino has 4 placements, and the two squares take 2 of the other 4 cells.
    EXPECT_EQ(plan.graph.count_words(), 24);
    EXPECT_EQ(plan.decode_position(plan.encode_position(start)), start);
  }
  EXPECT_THROW(MatrixPlan(puzzle, 0, {.node_count = 3, .move_count = 100}), RepresentationError);
}

TEST(MatrixRepresentationTest, TilesOfBothPermutationParitiesHaveSeparateMatrices) {
  const Puzzle puzzle = create_tray("piece", "['ABC', 'DE.']");
  const MatrixPlan plan(puzzle, 0, {.node_count = 100, .move_count = 100});
  const auto space = create_position_space(puzzle);
  const Position start = space->decode_key(space->get_start_key());
  for (std::size_t piece = 1; piece < start.size(); ++piece) {
    Position unreachable = start;
    std::swap(unreachable[piece - 1], unreachable[piece]);
    EXPECT_NE(plan.encode_position(unreachable).matrix, plan.encode_position(start).matrix)
        << "piece=" << piece;
  }
}

// A cell next to the cut of the first boards has two crossings. The last two have identical
// squares.
TEST(MatrixRepresentationTest, OmittingTheReverseOfExclusiveMovesChangesNoCount) {
  constexpr std::size_t kDepthCount = 24;
  for (const Puzzle& puzzle :
       {create_tray("step", "['ABC', 'DEF', 'GH.']"), create_tray("slide", "['ABCDE', 'FGHI.']"),
        create_tray("piece", "['ABC', 'D#E', 'FG.', 'HI#']"),
        parse_toml_puzzle(
            "metric = 'step'\nstart = ['ABC', 'DEF', 'GH.']\ngoal = ['...', '...', 'B.A']")
            .puzzle,
        parse_toml_puzzle(
            "metric = 'piece'\nstart = ['ABC', 'DEF', 'GH.']\ngoal = ['...', '...', 'B.A']")
            .puzzle}) {
    const auto space = create_position_space(puzzle);
    const auto expected_counts =
        count_first_depths(*create_position_representation(space), *space, kDepthCount);
    for (const MatrixParameters parameters : {0U, 4U, 15 * kOrientationCount}) {
      const auto plan = std::make_shared<const MatrixPlan>(
          puzzle, parameters, MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000});
      EXPECT_EQ(
          count_first_depths(*create_matrix_representation(plan, space, MemoryAccountant(1 << 30)),
                             *space, kDepthCount, {{0, plan->band_count / 2}, {0, 1}}),
          expected_counts)
          << "parameters=" << parameters;
    }
  }
}

TEST(MatrixRepresentationTest, ExclusiveMovesSendNoCandidateBackToThePreviousDepth) {
  const Puzzle puzzle = create_tray("step", "['ABC', 'DEF', 'GHI', 'JK.']");
  const auto space = create_position_space(puzzle);
  const auto plan = std::make_shared<const MatrixPlan>(
      puzzle, 0, MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000});
  ASSERT_EQ(plan->exclusive_moves.size(), 3);
  const auto representation = create_matrix_representation(plan, space, MemoryAccountant(1 << 30));
  const std::unique_ptr<DepthStepper> stepper = representation->create_stepper(2 << 20);
  const PartitionMap partition_map;
  const auto run_step = [&](const RoleRuns& runs) {
    StepInput input{.intervals = {PrefixInterval{}}, .partition_map = &partition_map};
    assign_input_slices(runs, input);
    return stepper->run_step(input);
  };
  RoleRuns runs;
  runs[kCandidateRole] =
      representation->encode_keys(kCandidateRole, space->get_start_key(), partition_map);
  for (int depth = 0; depth < 10; ++depth) advance_roles(runs, run_step(runs).runs);
  runs[kPreviousRole].clear();
  const std::uint64_t new_candidate_count = run_step(runs).position_counts.at(0);
  ASSERT_GT(new_candidate_count, 0);
  runs[kOlderRole].clear();
  EXPECT_EQ(run_step(runs).position_counts.at(0), new_candidate_count);
}

TEST(MatrixRepresentationTest, BlocksOfTilesHalfTheOrderApartAreComplements) {
  const MatrixPlan plan(create_tray("step", "['ABC', 'DEF', 'GHI', 'JK.']"), 0,
                        {.node_count = 100'000, .move_count = 100'000});
  const auto get_counts = [&](std::size_t index) {
    return plan.graph.get_suffix(plan.blocks[index].node).counts;
  };
  const std::size_t half_count = plan.blocks.size() / 2;
  ASSERT_EQ(half_count, 462);
  for (std::size_t index = 0; index < half_count; ++index) {
    EXPECT_EQ(get_counts(index) + get_counts(half_count + index), plan.board.get_all_counts())
        << "index=" << index;
  }
}

TEST(MatrixRepresentationTest, OnlyAGrowingSearchWithEnoughMemoryChangesToMatrices) {
  constexpr std::uint64_t kAmpleBytes = 1 << 30;
  const auto plan = choose_matrix_plan(create_tray("step", "['AABCH', 'DEF.I', 'G...J', 'G.K##']"),
                                       get_matrix_plan_limits(kAmpleBytes));
  const std::vector<std::uint64_t> growing{500'000, 800'000, 1'200'000};
  EXPECT_TRUE(are_matrices_faster(*plan, growing, UINT64_MAX, kAmpleBytes));
  EXPECT_FALSE(are_matrices_faster(*plan, growing, UINT64_MAX, 20 << 20));
  EXPECT_FALSE(
      are_matrices_faster(*plan, std::vector<std::uint64_t>(100, 25'000), UINT64_MAX, kAmpleBytes));
}

}  // namespace

}  // namespace neroli
