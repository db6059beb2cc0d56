// Searches puzzle files on one thread, without the engine, and prints where the time goes.
// A NAME.expected.json beside NAME.toml supplies the expected histogram.

#include <fmt/core.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "local_search.h"
#include "puzzle/formats/puzzle_file.h"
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

// Returns false if the histogram differs from the expected one.
bool run_benchmark(std::filesystem::path path, int word_bit_limit, bool keeps_all_moves) {
  const auto space = std::make_shared<TimedSpace>(
      create_position_space(read_single_puzzle(path).puzzle, word_bit_limit), keeps_all_moves);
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
      run_local_search(*space, *create_depth_stepper(space, kScratchByteLimit),
                       {.plan_depth = plan_tasks, .observe_step = observe_step});
  const Nanoseconds duration = std::chrono::steady_clock::now() - start_time;

  std::ifstream expected_file(path.replace_extension(".expected.json"));
  const bool is_checked = expected_file.is_open();
  const bool is_wrong =
      is_checked && nlohmann::json::parse(expected_file).at("depth_histogram") != histogram;
  const double generator_time = space->get_generator_time().count() / position_count;
  fmt::print("{}: {} positions, {} depths, {}-word keys, {:.3f} s, {:.1f} M/s, histogram {}\n",
             path.stem().stem().string(), position_count, histogram.size(),
             space->get_key_word_count(), duration.count() / 1e9,
             position_count / duration.count() * 1e3,
             is_wrong ? "WRONG" : (is_checked ? "correct" : "not checked"));
  fmt::print(
      "  per position: {:.1f} ns generator, {:.1f} ns step; {:.2f} successors, {:.2f} cross-block "
      "candidates ({:.1f}%), {:.2f} admitted\n  bytes per key: {:.2f} stored, {:.2f} candidate\n",
      generator_time, (duration.count() / position_count) - generator_time,
      successor_count / position_count, candidate_totals.key_count / position_count,
      100 * candidate_totals.key_count / std::max(1.0, successor_count),
      admitted_totals.key_count / position_count,
      table_totals.byte_count / std::max(1.0, table_totals.key_count),
      candidate_totals.byte_count / std::max(1.0, candidate_totals.key_count));
  return !is_wrong;
}

int run_benchmarks(int argument_count, char** arguments) {
  CLI::App app("Single-thread search benchmark");
  std::vector<std::string> paths;
  bool use_avx2 = false;
  bool keeps_all_moves = false;
  int word_bit_limit = kMaxWordBitCount;
  app.add_option("puzzles", paths, "Puzzle files")->required();
  app.add_flag("--avx2", use_avx2, "Do not use AVX-512");
  app.add_flag("--all-moves", keeps_all_moves, "Omit no successor, which counts the legal moves");
  app.add_option("--word-bits", word_bit_limit, "Key bits per word; fewer force wide keys")
      ->check(CLI::Range(1, kMaxWordBitCount));
  CLI11_PARSE(app, argument_count, arguments);
  if (use_avx2) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  return std::ranges::all_of(paths,
                             [&](const std::string& path) {
                               return run_benchmark(path, word_bit_limit, keeps_all_moves);
                             })
             ? 0
             : 1;
}

}  // namespace
}  // namespace neroli

int main(int argument_count, char** arguments) {
  return neroli::run_main(neroli::run_benchmarks, argument_count, arguments);
}
