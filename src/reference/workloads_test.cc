// Compares the reference solver with independently computed and with published results.

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/puzzle_file.h"
#include "puzzle/result_json.h"
#include "reference/solver.h"
#include "reference/verifier.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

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
  const Puzzle puzzle = read_workload("small-huarong-dao-piece");
  EXPECT_EQ(find_reference_hardest_start(puzzle).value().distance_histogram.size() - 1, 93);
}

TEST(ExampleTest, EveryExampleIsSolvableAndHasNoWarning) {
  const std::vector<PuzzleEntry> entries =
      read_puzzle_entries(fs::path(NEROLI_SOURCE_DIRECTORY) / "examples");
  EXPECT_GE(entries.size(), 10);
  for (const PuzzleEntry& entry : entries) {
    ASSERT_TRUE(entry.parsed) << format_entry_diagnostic(entry, *entry.error);
    EXPECT_TRUE(entry.parsed->warnings.empty()) << entry.name;
    EXPECT_GT(solve_reference(entry.parsed->puzzle).optimal_moves, 1U) << entry.name;
  }
}

// Other people's puzzles are not part of the repository.
class PublishedTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!fs::exists(directory)) GTEST_SKIP() << directory << " is absent";
  }

  // Every row of the two databases states its own figures.
  void expect_stated_figures(const char* name, std::size_t row_count) const {
    const std::vector<PuzzleEntry> entries = read_puzzle_entries(directory / name);
    ASSERT_EQ(entries.size(), row_count);
    for (const PuzzleEntry& entry : entries) {
      const PuzzleResult result = solve_reference(entry.parsed.value().puzzle);
      EXPECT_EQ(result.optimal_moves,
                entry.stated_moves ? std::optional(entry.stated_moves->values.at(0)) : std::nullopt)
          << entry.name;
      if (entry.format == PuzzleFormat::kFogleman) {
        EXPECT_EQ(result.reachable_positions, entry.stated_positions.value().values.at(0))
            << entry.name;
      }
    }
  }

  const fs::path directory = fs::path(NEROLI_SOURCE_DIRECTORY) / "../shared/published";
};

TEST_F(PublishedTest, SolvesTheFoglemanRows) { expect_stated_figures("parking/fogleman.txt", 660); }

TEST_F(PublishedTest, SolvesTheHuarongDaoRows) {
  expect_stated_figures("sliding/huarong-dao.txt", 235);
}

TEST_F(PublishedTest, SolvesTheThinkFunLines) {
  const fs::path path = directory / "parking/thinkfun.txt";
  const std::vector<PuzzleEntry> entries = read_puzzle_entries(path);
  const Json rows = read_expected_fields(path)["rows"];
  ASSERT_EQ(entries.size(), rows.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const Puzzle& puzzle = entries[index].parsed.value().puzzle;
    expect_fields(puzzle, solve_reference(puzzle), rows[index]);
  }
}

TEST_F(PublishedTest, ReadsEachCarListLikeItsNativeFile) {
  for (const std::string stem :
       {"parking/course-6x6-1", "parking/course-9x9-4", "unconfirmed/course-9x9-6"}) {
    EXPECT_EQ(serialize_puzzle(read_single_puzzle(directory / (stem + ".csv")).puzzle),
              serialize_puzzle(read_single_puzzle(directory / (stem + ".toml")).puzzle))
        << stem;
  }
}

TEST_F(PublishedTest, SolvesEveryNativeFileOfAtMost600000Positions) {
  int solved_count = 0;
  for (const PuzzleEntry& entry : read_puzzle_entries(directory)) {
    ASSERT_TRUE(entry.parsed) << format_entry_diagnostic(entry, *entry.error);
    if (entry.format != PuzzleFormat::kToml || entry.path.find("unconfirmed") != std::string::npos)
      continue;
    SCOPED_TRACE(entry.path);
    constexpr std::uint64_t kMaxPositions = 600'000;
    const Json expected = read_expected_fields(entry.path);
    if (expected.value("reachable_positions", std::uint64_t{0}) > kMaxPositions) continue;
    const auto result =
        try_solve_reference(entry.parsed->puzzle, kMaxPositions, {.thread_count = 3});
    if (!result) {
      EXPECT_FALSE(expected.contains("reachable_positions"));
      continue;
    }
    expect_fields(entry.parsed->puzzle, *result, expected);
    ++solved_count;
  }
  EXPECT_GE(solved_count, 20);
}

}  // namespace
}  // namespace neroli
