#include "tests/simulation/search_kind.h"

#include <map>

#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli::simulation {
namespace {

constexpr std::uint64_t kSearchKindCount = 6;
constexpr std::uint64_t kSeedsPerPuzzle = 16;

}  // namespace

SearchKind get_search_kind(std::uint64_t seed) {
  return static_cast<SearchKind>(seed / kSeedsPerPuzzle % kSearchKindCount);
}

const AimedPuzzle& get_search_kind_puzzle(std::uint64_t seed) {
  const SearchKind kind = get_search_kind(seed);
  if (kind != SearchKind::kLabels && kind != SearchKind::kWeighted) return get_aimed_puzzle(seed);
  static std::map<std::uint64_t, AimedPuzzle> puzzles;
  const auto [entry, is_new] = puzzles.try_emplace(seed / kSeedsPerPuzzle);
  AimedPuzzle& aimed = entry->second;
  if (!is_new) return aimed;
  aimed.puzzle = kind == SearchKind::kLabels ? generate_random_lot(entry->first)
                                             : generate_weighted_puzzle(entry->first);
  aimed.solved = solve_puzzle("stopped", aimed.puzzle);
  return aimed;
}

void apply_search_kind(std::uint64_t seed, Random& random, SearchTuning& tuning,
                       JobOptions& options) {
  const SearchKind kind = get_search_kind(seed);
  if (kind != SearchKind::kConversion) tuning.conversion_depth.reset();
  options.representation = RepresentationKind::kAuto;
  if (kind == SearchKind::kPositions) options.representation = RepresentationKind::kPositions;
  if (kind == SearchKind::kMatrices) options.representation = RepresentationKind::kMatrices;
  if (kind == SearchKind::kLabels) options.representation = RepresentationKind::kLabels;
  if (kind != SearchKind::kBounded || get_search_kind_puzzle(seed).puzzle.goals.empty()) return;
  draw_bounded_tuning(random, tuning);
  options = {.solution_only = true};
  if (random.draw_boolean(0.5)) options.method = SearchMethod::kBounded;
}

}  // namespace neroli::simulation
