// Searches puzzle files on one thread, without the engine, and prints where the time goes.
// A NAME.expected.json beside NAME.toml supplies the expected histogram.

#include <fmt/core.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <limits>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>

#include "puzzle/formats/puzzle_file.h"
#include "search/local/role_runs.h"
#include "search/matrices/matrix_choice.h"
#include "search/matrices/matrix_representation.h"
#include "tests/depth_step/planned_search.h"
#include "tests/support/run_main.h"
#include "timed_space.h"

namespace neroli {
namespace {

constexpr std::size_t kScratchByteLimit = 64 << 20;
constexpr std::size_t kTaskKeyCount = 2 << 20;

struct RunTotals {
  double key_count = 0;
  double byte_count = 0;

  void add_runs(const std::vector<OwnedRun>& runs) {
    for (const auto& [owner, run] : runs) {
      key_count += static_cast<double>(run.digest.count);
      byte_count += static_cast<double>(run.get_byte_count());
    }
  }
};

// Cuts the key space into tasks of about kTaskKeyCount input keys.
DepthPlan plan_tasks(const std::vector<const Run*>& runs) {
  constexpr std::size_t kChunksPerSample = 64;
  std::vector<KeyWord> samples;
  std::size_t key_count = 0;
  for (const Run* run : runs) {
    key_count += run->digest.count;
    for (std::size_t index = kChunksPerSample / 2; index < run->chunks.size();
         index += kChunksPerSample) {
      samples.push_back(run->chunks[index].first_prefix);
    }
  }
  std::ranges::sort(samples);
  DepthPlan plan;
  const std::size_t task_count = std::min(samples.size(), key_count / kTaskKeyCount);
  for (std::size_t index = 1; index < task_count; ++index) {
    const KeyWord boundary = samples[index * samples.size() / task_count];
    if (boundary <= plan.tasks.back()[0].first) continue;
    plan.tasks.back()[0].last = boundary - 1;
    plan.tasks.push_back({{.first = boundary}});
  }
  return plan;
}

struct BenchmarkOptions {
  int word_bit_limit = kMaxWordBitCount;
  bool keeps_all_moves = false;
  std::uint64_t max_positions = std::numeric_limits<std::uint64_t>::max();
};

// Returns whether `histogram` agrees with the puzzle's expected file, or std::nullopt if that has
// no histogram. Unless both are complete, only their common depths are compared.
std::optional<bool> check_histogram(std::filesystem::path path,
                                    std::vector<std::uint64_t> histogram, bool is_complete) {
  std::ifstream file(path.replace_extension(".expected.json"));
  if (!file.is_open()) return std::nullopt;
  const nlohmann::json result = nlohmann::json::parse(file);
  const bool has_all_depths = result.contains("depth_histogram");
  std::vector<std::uint64_t> expected = result.value(
      has_all_depths ? "depth_histogram" : "depth_histogram_prefix", std::vector<std::uint64_t>());
  if (expected.empty()) return std::nullopt;
  if (!is_complete && expected.size() > histogram.size()) expected.resize(histogram.size());
  if (!has_all_depths && histogram.size() > expected.size()) histogram.resize(expected.size());
  return histogram == expected;
}

// Prints the first line of a result. Returns false if the histogram differs from the expected one.
bool report_search(const std::filesystem::path& path, const std::vector<std::uint64_t>& histogram,
                   std::string_view representation, Nanoseconds duration,
                   const BenchmarkOptions& options) {
  const std::uint64_t position_count = std::reduce(histogram.begin(), histogram.end());
  const std::optional<bool> is_correct =
      check_histogram(path, histogram, position_count < options.max_positions);
  fmt::print("{}: {} positions, {} depths, {}, {:.3f} s, {:.1f} M/s, histogram {}\n",
             path.stem().string(), position_count, histogram.size(), representation,
             duration.count() / 1e9, static_cast<double>(position_count) / duration.count() * 1e3,
             is_correct ? (*is_correct ? "correct" : "WRONG") : "not checked");
  return is_correct.value_or(true);
}

// Each depth is one task. Returns false if the histogram differs from the expected one.
bool run_matrix_benchmark(const std::filesystem::path& path, const BenchmarkOptions& options) {
  constexpr std::uint64_t kTableBytes = std::uint64_t{16} << 30;
  const Puzzle puzzle = read_single_puzzle(path).puzzle;
  const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
  const auto start_time = std::chrono::steady_clock::now();
  const auto matrices =
      create_matrix_representation(choose_matrix_plan(puzzle, get_matrix_plan_limits(kTableBytes)),
                                   space, MemoryAccountant(kTableBytes));
  const std::unique_ptr<DepthStepper> stepper = matrices->create_stepper(kScratchByteLimit);
  const PartitionMap partition_map;
  RoleRuns runs;
  runs[kCandidateRole] =
      matrices->encode_keys(kCandidateRole, space->get_start_key(), partition_map);
  std::vector<std::uint64_t> histogram;
  RoleArray<RunTotals> totals;
  std::uint64_t position_count = 0;
  while (position_count < options.max_positions) {
    StepInput input{.depth = histogram.size(),
                    .intervals = {PrefixInterval{}},
                    .partition_map = &partition_map};
    assign_input_slices(runs, input);
    StepOutput output = stepper->run_step(input);
    if (output.position_counts[0] == 0) break;
    position_count += histogram.emplace_back(output.position_counts[0]);
    for (const RunRole role : kRunRoles) totals[role].add_runs(output.runs[role]);
    advance_roles(runs, std::move(output.runs));
  }
  const Nanoseconds duration = std::chrono::steady_clock::now() - start_time;
  const bool is_correct = report_search(path, histogram, "matrices", duration, options);
  const auto divisor = static_cast<double>(position_count);
  fmt::print("  per position: {:.2f} ns; {:.2f} bytes stored, {:.2f} of candidates\n",
             duration.count() / divisor, totals[kPreviousRole].byte_count / divisor,
             totals[kCandidateRole].byte_count / divisor);
  return is_correct;
}

// Returns false if the histogram differs from the expected one.
bool run_benchmark(const std::filesystem::path& path, const BenchmarkOptions& options) {
  const auto space = std::make_shared<TimedSpace>(
      create_position_space(read_single_puzzle(path).puzzle, options.word_bit_limit),
      options.keeps_all_moves);
  RunTotals table_totals;
  RunTotals admitted_totals;
  RunTotals candidate_totals;
  double position_count = 0;
  double successor_count = 0;
  const auto observe_step = [&](std::size_t, const DepthPlan&, const StepOutput& output) {
    table_totals.add_runs(output.runs[kAcceptedRole]);
    table_totals.add_runs(output.runs[kPreviousRole]);
    admitted_totals.add_runs(output.runs[kPreviousRole]);
    candidate_totals.add_runs(output.runs[kCandidateRole]);
    position_count += static_cast<double>(output.expanded_record_count);
    successor_count += static_cast<double>(output.successor_count);
  };
  const auto start_time = std::chrono::steady_clock::now();
  const std::vector<std::uint64_t> histogram =
      run_planned_search(*space, *create_depth_stepper(space, kScratchByteLimit),
                         {.plan_depth = plan_tasks,
                          .observe_step = observe_step,
                          .max_positions = options.max_positions});
  const Nanoseconds duration = std::chrono::steady_clock::now() - start_time;

  const bool is_correct = report_search(
      path, histogram, fmt::format("{}-word keys", space->get_key_word_count()), duration, options);
  const double generator_time = space->get_generator_time().count() / position_count;
  fmt::print(
      "  per position: {:.1f} ns generator, {:.1f} ns step; {:.2f} successors, {:.2f} cross-block "
      "candidates ({:.1f}%), {:.2f} admitted\n  bytes per key: {:.2f} stored, {:.2f} candidate\n",
      generator_time, (duration.count() / position_count) - generator_time,
      successor_count / position_count, candidate_totals.key_count / position_count,
      100 * candidate_totals.key_count / std::max(1.0, successor_count),
      admitted_totals.key_count / position_count,
      table_totals.byte_count / std::max(1.0, table_totals.key_count),
      candidate_totals.byte_count / std::max(1.0, candidate_totals.key_count));
  return is_correct;
}

int run_benchmarks(int argument_count, char** arguments) {
  CLI::App app("Single-thread search benchmark");
  std::vector<std::string> paths;
  bool use_avx2 = false;
  bool use_matrices = false;
  BenchmarkOptions options;
  app.add_option("puzzles", paths, "Puzzle files")->required();
  app.add_flag("--avx2", use_avx2, "Do not use AVX-512");
  app.add_flag("--matrices", use_matrices, "Search with bit matrices");
  app.add_flag("--all-moves", options.keeps_all_moves,
               "Omit no successor, which counts the legal moves");
  app.add_option("--word-bits", options.word_bit_limit, "Key bits per word; fewer force wide keys")
      ->check(CLI::Range(1, kMaxWordBitCount));
  app.add_option("--max-positions", options.max_positions,
                 "Stop after the depth that reaches this many positions");
  CLI11_PARSE(app, argument_count, arguments);
  if (use_avx2) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  return std::ranges::all_of(paths,
                             [&](const std::string& path) {
                               return (use_matrices ? run_matrix_benchmark : run_benchmark)(
                                   path, options);
                             })
             ? 0
             : 1;
}

}  // namespace
}  // namespace neroli

int main(int argument_count, char** arguments) {
  return neroli::run_main(neroli::run_benchmarks, argument_count, arguments);
}
