// Searches puzzle files on many members in one process, and prints how even their loads are and
// what the balancing costs.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>

#include "engine/algorithm/search_state.h"
#include "lockstep_search.h"
#include "puzzle/formats/puzzle_file.h"
#include "tests/support/run_main.h"

namespace neroli {
namespace {

struct Options {
  std::size_t member_count = 64;
  std::size_t thread_count = 8;
  bool prints_depths = false;
  bool forces_matrices = false;
  SearchTuning tuning;
};

// The busiest member's positions over the mean, with each round weighted by its sum.
struct Imbalance {
  double sum = 0;
  double padded_sum = 0;

  void add_round(const RoundRecord& round) {
    for (const MemberRound& member : round.members)
      sum += static_cast<double>(member.expanded_count);
    const MemberRound busiest = std::ranges::max(round.members, {}, &MemberRound::expanded_count);
    padded_sum += static_cast<double>(busiest.expanded_count * round.members.size());
  }
  [[nodiscard]] double get_ratio() const { return sum == 0 ? 0 : padded_sum / sum; }
};

// Sums over the rounds of several members.
struct Totals {
  Imbalance positions;
  Imbalance steady_positions;  // Without the rounds that widen.
  double candidate_bytes = 0;
  double migrated_bytes = 0;
  std::chrono::duration<double, std::nano> task_time{};
  std::chrono::duration<double, std::micro> balancing_time{};
  std::chrono::duration<double> mean_time{};  // Of MemberRound::modeled_time, like slowest_time.
  std::chrono::duration<double> slowest_time{};
  double member_round_count = 0;
  double summary_bytes = 0;  // Summed over the members, like range_count.
  double range_count = 0;

  void add_round(const RoundRecord& round) {
    positions.add_round(round);
    if (!round.is_widening) steady_positions.add_round(round);
    for (const MemberRound& member : round.members) {
      candidate_bytes += static_cast<double>(member.candidate_bytes);
      migrated_bytes += static_cast<double>(member.migrated_bytes);
      mean_time += member.modeled_time / round.members.size();
      task_time += member.task_time;
      balancing_time += member.balancing_time;
    }
    slowest_time += std::ranges::max(round.members, {}, &MemberRound::modeled_time).modeled_time;
    const auto width = static_cast<double>(round.members.size());
    member_round_count += width;
    summary_bytes += width * static_cast<double>(round.summary_size);
    range_count += width * static_cast<double>(round.range_count);
  }

  void print_row(const std::string& name) const {
    fmt::print(
        "{:24} {:9.3f} {:6.3f} {:11.2f} {:10.2f} {:7.1f} {:6.0f} {:8.0f} {:12.0f} {:6.2f} "
        "{:9.2f}\n",
        name, positions.get_ratio(), steady_positions.get_ratio(), candidate_bytes / positions.sum,
        migrated_bytes / positions.sum, task_time.count() / positions.sum,
        range_count / member_round_count, summary_bytes / member_round_count,
        balancing_time.count() / member_round_count, mean_time.count(), slowest_time.count());
  }
};

void run_benchmark(const std::filesystem::path& path, const Options& options) {
  LockstepSearch search(
      read_single_puzzle(path).puzzle, options.member_count, options.tuning, options.thread_count,
      options.forces_matrices ? RepresentationKind::kMatrices : RepresentationKind::kAuto);
  Totals totals;
  while (!is_search_ended(search.get_state())) {
    const std::uint64_t depth = search.get_state().depth();
    const RoundRecord round = search.run_round();
    if (round.members.size() == 1) continue;
    totals.add_round(round);
    if (!options.prints_depths) continue;
    Totals row;
    row.add_round(round);
    row.print_row(fmt::format("{:3} {:4} x {:.0f}", depth, round.members.size(),
                              row.positions.sum / row.member_round_count));
  }
  totals.print_row(path.stem().string());
}

int run_benchmarks(int argument_count, char** arguments) {
  CLI::App app("Load balancing benchmark");
  std::vector<std::string> paths;
  Options options;
  app.add_option("puzzles", paths, "Puzzle files")->required();
  app.add_option("--members", options.member_count, "One-core nodes")->check(CLI::Range(2, 1000));
  app.add_option("--threads", options.thread_count, "Threads that run the members")
      ->check(CLI::PositiveNumber);
  app.add_option("--positions-per-thread", options.tuning.positions_per_thread,
                 "Replaces that field of SearchTuning")
      ->check(CLI::PositiveNumber);
  app.add_flag("--depths", options.prints_depths, "Print a row per depth");
  app.add_flag("--matrices", options.forces_matrices, "Search with bit matrices from the start");
  CLI11_PARSE(app, argument_count, arguments);
  fmt::print(
      "{:24} imbalance steady candidate_B migrated_B task_ns ranges report_B balancing_us mean_s "
      "slowest_s\n",
      "");
  for (const std::string& path : paths) run_benchmark(path, options);
  return 0;
}

}  // namespace
}  // namespace neroli

int main(int argument_count, char** arguments) {
  return neroli::run_main(neroli::run_benchmarks, argument_count, arguments);
}
