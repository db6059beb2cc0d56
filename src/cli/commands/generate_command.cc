#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/parallel.h"
#include "cli/cluster_access.h"
#include "cli/cluster_attempts.h"
#include "cli/commands/commands.h"
#include "cli/terminal.h"
#include "design/analysis/component_hasher.h"
#include "design/generation/generator.h"
#include "node/machine_limits.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"

namespace neroli::cli {
namespace {

using std::chrono::seconds;
using std::chrono::steady_clock;

constexpr seconds kDefaultVariantDuration{10};
// Without --max-seconds, a request that yields no new card for this long counts as impossible.
constexpr seconds kCardTimeout{60};
constexpr seconds kMinOutageDuration{3};
constexpr std::size_t kDefaultCardCount = 10;
constexpr std::uint64_t kDefaultMaxMoves = 30;

using Generator = std::function<Cards(const GeneratorOptions&)>;

struct GeneratedPack {
  Cards cards;
  std::optional<std::string> outage;  // The cluster's failure, if that has ended the generator.
};

// Runs `generate` with a progress line, for `duration`, or else until kCardTimeout expires.
GeneratedPack run_generator(const Options& options, GeneratorOptions settings,
                            std::optional<seconds> duration, const Generator& generate) {
  std::optional<ClusterAttemptRunner> cluster;
  const seconds retry_timeout(static_cast<std::int64_t>(options.retry_timeout_seconds));
  if (!options.config_file.empty()) {
    client::ClusterAccess access = create_cluster_access(load_cluster_config(options.config_file));
    access.retry_timeout = retry_timeout;
    settings.thread_count =
        cluster.emplace(std::move(access), settings.thread_count).get_thread_count();
    settings.run_attempt = std::bind_front(&ClusterAttemptRunner::run_attempt, &*cluster);
  }
  if (settings.thread_count == 0) settings.thread_count = detect_machine_limits().core_count;
  const auto find_outage = [&](seconds min_duration) {
    return cluster ? cluster->find_outage(min_duration) : std::nullopt;
  };

  const steady_clock::time_point start_time = steady_clock::now();
  std::atomic<steady_clock::time_point> deadline = start_time + duration.value_or(kCardTimeout);
  std::atomic<std::size_t> found_count = 0;
  std::atomic<std::uint64_t> max_moves = 0;
  std::stop_source stop_source;
  settings.stop_token = stop_source.get_token();
  settings.on_progress = [&] {
    if (!duration) deadline = steady_clock::now() + kCardTimeout;
  };
  settings.on_puzzle = [&](const GeneratedPuzzle& found) {
    found_count = std::min(found_count + 1, settings.puzzle_count);
    max_moves = std::max(max_moves.load(), found.optimal_moves);
    settings.on_progress();
  };
  auto puzzles = std::async(std::launch::async, generate, std::cref(settings));
  while (puzzles.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    const steady_clock::time_point now = steady_clock::now();
    // Other packs can fill the nodes' queues, and searches their memory.
    if (find_outage(std::max(kCardTimeout, retry_timeout))) stop_source.request_stop();
    // An outage does not show that the request is impossible.
    if (find_outage(kMinOutageDuration)) settings.on_progress();
    if (now >= deadline.load()) stop_source.request_stop();
    show_progress(fmt::format("{:.1f} s  {} of {} puzzles, up to {} moves",
                              std::chrono::duration<double>(now - start_time).count(),
                              found_count.load(), settings.puzzle_count, max_moves.load()));
  }
  clear_progress();
  return {puzzles.get(), find_outage(kMinOutageDuration)};
}

// Returns the components of the puzzles of `paths`, without those that no card can have.
std::set<std::uint64_t> hash_excluded_puzzles(const std::vector<std::string>& paths,
                                              std::uint64_t max_positions) {
  std::vector<Puzzle> puzzles;
  for (const std::string& path : paths) {
    for (PuzzleEntry& entry : read_puzzle_entries(path)) {
      if (!entry.parsed) throw InputError(format_entry_diagnostic(entry, entry.error.value()));
      if (!entry.parsed->puzzle.goals.empty()) puzzles.push_back(std::move(entry.parsed->puzzle));
    }
  }
  std::set<std::uint64_t> component_ids;
  std::mutex mutex;
  std::atomic<std::size_t> next_index = 0;
  std::stop_source stop_source;
  run_in_parallel(std::min(puzzles.size(), detect_machine_limits().core_count), stop_source, [&] {
    for (std::size_t index = 0; (index = next_index++) < puzzles.size();) {
      const std::optional<std::uint64_t> component_id = hash_goal_positions(
          puzzles[index], {.max_positions = max_positions,
                           .stop_token = stop_source.get_token(),
                           .merge_threshold_bytes = kCommandMergeThresholdBytes});
      const std::scoped_lock lock(mutex);
      if (component_id) component_ids.insert(*component_id);
    }
  });
  return component_ids;
}

// Prints a warning if the hardest of `cards` is clearly below an explicit --max-moves.
void check_max_moves(const Cards& cards, const GeneratorOptions& settings) {
  if (!settings.requires_max_moves || cards.empty() ||
      cards.back().optimal_moves + get_move_tolerance(settings) >= settings.max_moves) {
    return;
  }
  print_warning(
      fmt::format("the pack ends at {} moves, because no harder card up to --max-moves "
                  "{} was found; request such cards with --moves and --max-seconds",
                  cards.back().optimal_moves, settings.max_moves));
}

// Prints an error unless `pack` has as many cards as `settings` request.
ExitStatus check_card_count(const GeneratedPack& pack, const GeneratorOptions& settings,
                            std::string_view noun, std::string_view advice) {
  const Cards& cards = pack.cards;
  if (cards.size() == settings.puzzle_count) return ExitStatus::kSuccess;
  if (pack.outage) {
    throw client::UnavailableError(fmt::format("found only {} of {} {}: {}", cards.size(),
                                               settings.puzzle_count, noun, *pack.outage));
  }
  std::string request;
  if (!settings.move_counts.empty()) {
    const std::multiset<std::uint64_t> missing_counts = list_missing_move_counts(cards, settings);
    request = fmt::format(" (missing: --moves {})", fmt::join(missing_counts, ","));
  } else if (settings.max_moves != GeneratorOptions().max_moves) {
    request = fmt::format(" with {} to {} moves", settings.min_moves, settings.max_moves);
  } else if (settings.min_moves > 1) {
    request = fmt::format(" with at least {} moves", settings.min_moves);
  }
  print_error(fmt::format("found only {} of {} {}{}; raise --max-seconds, {}", cards.size(),
                          settings.puzzle_count, noun, request, advice));
  return ExitStatus::kFailure;
}

// Prints one native puzzle per line, named after `design`, `noun` and its move count.
void print_definitions(const ParsedPuzzle& design, const Cards& cards, std::string_view noun) {
  for (std::size_t index = 0; index < cards.size(); ++index) {
    PuzzleDefinition definition = define_variant(design.definition, cards[index].puzzle);
    const std::string suffix =
        fmt::format("{} {}, {} moves", noun, index + 1, cards[index].optimal_moves);
    definition.name = fmt::format("{}, {}", design.puzzle.name, suffix);
    if (definition.name.size() > kMaxNameBytes) definition.name = suffix;
    fmt::print("{}", format_json_line(encode_definition(definition)));
  }
}

ExitStatus print_variants(const Options& options, const GeneratorOptions& settings) {
  const ParsedPuzzle design = read_single_puzzle(options.path, options.read_options);
  const GeneratedPack variants =
      run_generator(options, settings, options.generate.duration.value_or(kDefaultVariantDuration),
                    std::bind_front(generate_variants, design.puzzle));
  print_definitions(design, variants.cards, "variant");
  // A design can have few longer variants, so the default count is only a maximum.
  if (options.generate.puzzle_count == 0 && !variants.cards.empty()) return ExitStatus::kSuccess;
  return check_card_count(variants, settings, "longer variants",
                          "lower --count, or use --pieces for a graded pack");
}

bool exceeds_card_limits(const Puzzle& design) {
  LocalSearch search(create_position_space(design), create_card_limits(kMaxCardPositions, {}));
  while (search.complete_next_depth()) {
  }
  return search.get_state() != LocalSearchState::kComplete;
}

ExitStatus print_tray_cards(const Options& options, const GeneratorOptions& settings) {
  const ParsedPuzzle design =
      read_single_puzzle(options.generate.pieces_path, options.read_options);
  const GeneratedPack pack = run_generator(options, settings, options.generate.duration,
                                           std::bind_front(generate_tray_cards, design.puzzle));
  print_definitions(design, pack.cards, "card");
  // After a timeout, that search would only add to the delay.
  if (pack.cards.size() == settings.puzzle_count && exceeds_card_limits(design.puzzle)) {
    print_warning(
        fmt::format("the design exceeds a card's {} positions or {} MiB, so its cards with "
                    "most of the pieces, which are the hardest, can be missing",
                    kMaxCardPositions, kMaxAttemptBytes >> 20));
  }
  check_max_moves(pack.cards, settings);
  return check_card_count(pack, settings, "cards",
                          "ask for fewer cards or moves, or give the design more kinds of pieces");
}

ExitStatus print_lots(const Options& options, GeneratorOptions settings) {
  const GenerateOptions& requested = options.generate;
  LotRules rules{.min_wall_count = requested.min_wall_count,
                 .max_wall_count = requested.max_wall_count,
                 .max_car_count = requested.max_car_count,
                 .max_truck_count = requested.max_truck_count};
  rules.board_size = options.read_options.board_size.value_or(rules.board_size);
  if (options.generate.max_moves == 0)
    settings.max_moves = std::max(settings.min_moves, kDefaultMaxMoves);
  if (options.generate.min_moves == 0) settings.min_moves = (settings.max_moves + 2) / 3;
  const GeneratedPack pack = run_generator(options, settings, options.generate.duration,
                                           std::bind_front(generate_parking_lots, rules));
  const Cards& lots = pack.cards;
  if (!lots.empty()) fmt::print("name,moves,board\n");
  for (std::size_t index = 0; index < lots.size(); ++index) {
    const Puzzle& lot = lots[index].puzzle;
    std::string board =
        fmt::to_string(fmt::join(format_position_rows(lot, get_start_position(lot)), ""));
    // Other programs' packs have "x", but beside lower-case labels that can be a vehicle.
    if (std::ranges::none_of(board, [](char cell) { return cell >= 'a' && cell <= 'z'; }))
      std::ranges::replace(board, '#', 'x');
    fmt::print("Card {},{},{}\n", index + 1, lots[index].optimal_moves, board);
  }
  check_max_moves(lots, settings);
  return check_card_count(pack, settings, "lots",
                          "ask for fewer moves, or allow more walls, vehicles or cells");
}

GeneratorOptions create_settings(const Options& options) {
  const GenerateOptions& requested = options.generate;
  GeneratorOptions settings{.puzzle_count = requested.puzzle_count,
                            .move_counts = requested.move_counts,
                            .seed = requested.seed,
                            .thread_count = options.resources.thread_count};
  if (!requested.move_counts.empty()) {
    if (settings.puzzle_count != 0 && settings.puzzle_count != requested.move_counts.size()) {
      throw InputError(fmt::format("--count {} differs from the {} values of --moves",
                                   settings.puzzle_count, requested.move_counts.size()));
    }
    settings.puzzle_count = requested.move_counts.size();
  }
  if (settings.puzzle_count == 0) settings.puzzle_count = kDefaultCardCount;
  if (requested.min_moves != 0) settings.min_moves = requested.min_moves;
  if (requested.max_moves != 0) settings.max_moves = requested.max_moves;
  settings.requires_max_moves = requested.max_moves != 0 && requested.move_counts.empty();
  if (settings.min_moves > settings.max_moves) {
    throw InputError(fmt::format("--min-moves {} exceeds --max-moves {}", settings.min_moves,
                                 settings.max_moves));
  }
  settings.excluded_component_ids = hash_excluded_puzzles(
      requested.excluded_paths, options.path.empty() ? kMaxCardPositions : kMaxVariantPositions);
  return settings;
}

}  // namespace

ExitStatus run_generate(const Options& options) {
  const GeneratorOptions settings = create_settings(options);
  if (!options.path.empty()) return print_variants(options, settings);
  if (!options.generate.pieces_path.empty()) return print_tray_cards(options, settings);
  return print_lots(options, settings);
}

}  // namespace neroli::cli
