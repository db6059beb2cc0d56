#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <future>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/terminal.h"
#include "design/generation/generator.h"
#include "node/machine_limits.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"

namespace neroli::cli {
namespace {

using std::chrono::seconds;
using std::chrono::steady_clock;

constexpr seconds kDefaultVariantDuration{10};
// Without --max-seconds, a range of move counts that yields no lot for this long is impossible.
constexpr seconds kLotTimeout{60};
constexpr int kDefaultLotSize = 6;
constexpr std::uint64_t kDefaultMaxMoves = 30;

using Generator = std::function<std::vector<GeneratedPuzzle>(const GeneratorOptions&)>;

// Runs `generate` with a progress line, for `duration`, or else until kLotTimeout expires.
std::vector<GeneratedPuzzle> run_generator(GeneratorOptions settings,
                                           std::optional<seconds> duration,
                                           const Generator& generate) {
  const steady_clock::time_point start_time = steady_clock::now();
  std::atomic<steady_clock::time_point> deadline = start_time + duration.value_or(kLotTimeout);
  std::atomic<std::size_t> found_count = 0;
  std::atomic<std::uint64_t> max_moves = 0;
  std::stop_source stop_source;
  settings.stop_token = stop_source.get_token();
  settings.on_puzzle = [&](const GeneratedPuzzle& found) {
    found_count = std::min(found_count + 1, settings.puzzle_count);
    max_moves = std::max(max_moves.load(), found.optimal_moves);
    if (!duration) deadline = steady_clock::now() + kLotTimeout;
  };
  auto puzzles = std::async(std::launch::async, generate, std::cref(settings));
  while (puzzles.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    const steady_clock::time_point now = steady_clock::now();
    if (now >= deadline.load()) stop_source.request_stop();
    show_progress(fmt::format("{:.1f} s  {} of {} puzzles, up to {} moves",
                              std::chrono::duration<double>(now - start_time).count(),
                              found_count.load(), settings.puzzle_count, max_moves.load()));
  }
  clear_progress();
  return puzzles.get();
}

ExitStatus print_variants(const Options& options, const GeneratorOptions& settings) {
  const ParsedPuzzle design = read_single_puzzle(options.path, options.read_options);
  const seconds duration = options.generate.duration.value_or(kDefaultVariantDuration);
  const std::vector<GeneratedPuzzle> variants =
      run_generator(settings, duration, std::bind_front(generate_variants, design.puzzle));
  for (std::size_t index = 0; index < variants.size(); ++index) {
    PuzzleDefinition definition = define_variant(design.definition, variants[index].puzzle);
    const std::string suffix =
        fmt::format("variant {}, {} moves", index + 1, variants[index].optimal_moves);
    definition.name = fmt::format("{}, {}", design.puzzle.name, suffix);
    if (definition.name.size() > kMaxNameBytes) definition.name = suffix;
    fmt::print("{}", format_json_line(encode_definition(definition)));
  }
  if (!variants.empty()) return ExitStatus::kSuccess;
  print_error(
      fmt::format("found no longer variant in the range of move counts within --max-seconds {}",
                  duration.count()));
  return ExitStatus::kFailure;
}

ExitStatus print_lots(const Options& options, GeneratorOptions settings) {
  const int board_size = options.read_options.board_size.value_or(kDefaultLotSize);
  if (board_size < kMinLotSize || board_size > kMaxLotSize) {
    throw InputError(
        fmt::format("--board-size {} is not from {} to {}", board_size, kMinLotSize, kMaxLotSize));
  }
  if (options.generate.max_moves == 0)
    settings.max_moves = std::max(settings.min_moves, kDefaultMaxMoves);
  if (options.generate.min_moves == 0) settings.min_moves = (settings.max_moves + 2) / 3;
  const std::vector<GeneratedPuzzle> lots = run_generator(
      settings, options.generate.duration, std::bind_front(generate_parking_lots, board_size));
  if (!lots.empty()) fmt::print("name,moves,board\n");
  for (std::size_t index = 0; index < lots.size(); ++index) {
    const Puzzle& lot = lots[index].puzzle;
    fmt::print("Card {},{},{}\n", index + 1, lots[index].optimal_moves,
               fmt::join(format_position_rows(lot, get_start_position(lot)), ""));
  }
  if (lots.size() == settings.puzzle_count) return ExitStatus::kSuccess;
  print_error(
      fmt::format("found only {} of {} lots with {} to {} moves; widen that range, or raise "
                  "--board-size or --max-seconds",
                  lots.size(), settings.puzzle_count, settings.min_moves, settings.max_moves));
  return ExitStatus::kFailure;
}

}  // namespace

ExitStatus run_generate(const Options& options) {
  const GenerateOptions& requested = options.generate;
  GeneratorOptions settings{.puzzle_count = requested.puzzle_count,
                            .seed = requested.seed,
                            .thread_count = options.resources.thread_count};
  if (settings.thread_count == 0) settings.thread_count = detect_machine_limits().core_count;
  if (requested.min_moves != 0) settings.min_moves = requested.min_moves;
  if (requested.max_moves != 0) settings.max_moves = requested.max_moves;
  if (settings.min_moves > settings.max_moves) {
    throw InputError(fmt::format("--min-moves {} exceeds --max-moves {}", settings.min_moves,
                                 settings.max_moves));
  }
  return options.path.empty() ? print_lots(options, settings) : print_variants(options, settings);
}

}  // namespace neroli::cli
