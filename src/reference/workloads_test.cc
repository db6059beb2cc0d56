// Compares the reference solver with independently computed and with published results.

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "puzzle/puzzle_file.h"
#include "puzzle/result_json.h"
#include "reference/solver.h"
#include "reference/verifier.h"

namespace neroli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

fs::path get_workload_directory() { return fs::path(NEROLI_SOURCE_DIRECTORY) / "workloads"; }

Json read_expected_fields(fs::path puzzle_path) {
  return Json::parse(std::ifstream(puzzle_path.replace_extension(".expected.json")));
}

// Compares the result fields that `expected` has. No source fixes a solution, so it is replayed.
void expect_fields(const Puzzle& puzzle, const PuzzleResult& result, const Json& expected) {
  const Json actual = encode_result(result);
  int compared_count = 0;
  for (const auto& [field, value] : expected.items()) {
    if (!actual.contains(field) || field == "solution") continue;
    EXPECT_EQ(actual[field], value) << field;
    ++compared_count;
  }
  EXPECT_GT(compared_count, 0);
  EXPECT_THAT(verify_result(puzzle, result), testing::IsEmpty());
}

TEST(WorkloadTest, SolvesEveryWorkloadOfAtMostTwoMillionPositions) {
  int solved_count = 0;
  for (const auto& file : fs::directory_iterator(get_workload_directory())) {
    const fs::path& path = file.path();
    if (path.extension() != ".toml") continue;
    SCOPED_TRACE(path);
    const Puzzle puzzle = read_single_puzzle(path).puzzle;
    const Json expected = read_expected_fields(path);
    if (expected["reachable_positions"] > 2'000'000) {
      EXPECT_FALSE(path.filename().string().starts_with("small-"));
      continue;
    }
    expect_fields(puzzle, solve_reference(puzzle, {.thread_count = 3}), expected);
    ++solved_count;
  }
  EXPECT_GE(solved_count, 19);
}

TEST(WorkloadTest, HardestStartOfHuarongDaoTakes93Moves) {
  const Puzzle puzzle =
      read_single_puzzle(get_workload_directory() / "small-huarong-dao-piece.toml").puzzle;
  EXPECT_EQ(find_reference_hardest_start(puzzle).value().distance_histogram.size() - 1, 93);
}

}  // namespace
}  // namespace neroli
