#include "search/matrices/matrix_choice.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace neroli {

namespace {

// journal/matrix-choice.md has the measurements behind these constants.
constexpr double kMinBreakEvenCount = 30e6;
constexpr double kDenseBreakEvenFactor = 3;
// The plan, its loads and each stepper have arrays by band.
constexpr std::size_t kBytesPerBand = 128;
// The conversion of two depths and their candidates, in expansions per position of the last depth.
constexpr double kConversionCostFactor = 25;

// Returns the expansions that remain in a search of single positions, minus the conversion's cost.
double estimate_saved_expansions(std::span<const std::uint64_t> histogram,
                                 double max_position_count) {
  // The logarithm of the factor that a count still grows by, over its last depth's share.
  constexpr double kGrowthExponent = 28;

  const auto position_count = static_cast<double>(std::reduce(histogram.begin(), histogram.end()));
  const auto frontier_size = static_cast<double>(histogram.back());
  const double remaining_count =
      std::min(max_position_count - position_count,
               position_count * std::expm1(kGrowthExponent * frontier_size / position_count));
  return remaining_count - (kConversionCostFactor * frontier_size);
}

// Returns the number of positions that repays the plan and its tables.
double compute_break_even_count(const MatrixPlan& plan) {
  constexpr double kPositionsPerLine = 45;
  return std::max(kMinBreakEvenCount, kPositionsPerLine * plan.estimate_size());
}

// Returns the number of positions that cost as much as the visits of the bands. A visit costs about
// 400 positions even if its matrices are nearly empty, and a band has at least about 100 of them.
double compute_visit_cost(const MatrixPlan& plan) {
  constexpr double kPositionsPerBand = 42'000;
  return kPositionsPerBand * plan.band_count;
}

// Returns true if `plan` repays its tables and visits even if the search is very deep, or reaches
// only a part of its `max_count` positions.
bool is_dense_plan(const MatrixPlan& plan, double max_count) {
  constexpr double kDenseVisitCostFactor = 5;
  const double legal_count = plan.graph.count_words();
  return legal_count >= kDenseVisitCostFactor * compute_visit_cost(plan) &&
         std::min(legal_count, max_count) >= kDenseBreakEvenFactor * compute_break_even_count(plan);
}

// Returns the size of the last depth if it is large and the search is not past its peak, or else 0.
// Such a search can go on for hundreds of depths, which its slow growth does not forecast.
std::uint64_t get_sustained_frontier_size(std::span<const std::uint64_t> histogram) {
  constexpr std::uint64_t kMinSize = 1 << 22;
  return histogram.back() >= std::max(kMinSize, std::ranges::max(histogram) / 4 * 3)
             ? histogram.back()
             : 0;
}

// Returns the forecast that a conversion needs if the search can reach `max_count` positions. The
// conversion's cost doubles with each postponement, so a design that can repay its tables many
// times converts early. If it ends soon after all, it has visited only some of its bands. Unless
// the plan is dense, the forecast must still repay the visits, which recur at every depth.
double compute_required_count(const MatrixPlan& plan, double max_count) {
  // Below this forecast, a later conversion takes only seconds of one thread.
  constexpr double kMinReducedCount = 300e6;
  // A dense plan risks less.
  constexpr double kDenseShare = 1.0 / 12;
  constexpr double kMinDenseCount = 50e6;
  const double count = compute_break_even_count(plan);
  if (is_dense_plan(plan, max_count))
    return std::min(count, std::max(kMinDenseCount, count * kDenseShare));
  return std::min(
      count, std::max({kMinReducedCount, count * count / max_count, compute_visit_cost(plan)}));
}

// With less memory, most tables are built again at every depth.
bool can_cache_tables(const MatrixPlan& plan, std::uint64_t memory_bytes) {
  constexpr double kMinBytesPerLine = 4;
  constexpr double kScratchBytes = 64 << 20;
  return static_cast<double>(memory_bytes) >=
         kScratchBytes + (kMinBytesPerLine * plan.estimate_size());
}

// Estimates the logarithm of the number of outlines that the pieces before a central cut can have
// behind it. Each outline divides the blocks. It is an integer, so that every processor agrees.
std::uint64_t score_outlines(const Puzzle& puzzle, const ItemBoard& board) {
  std::vector<double> placement_counts(puzzle.classes.size() + 1);
  for (const Item& item : board.get_items()) ++placement_counts[item.class_index];
  const int cell_count = count_cells(board.get_all_cells());
  double score = 0;
  for (int cut = cell_count * 35 / 100; cut <= cell_count * 65 / 100; ++cut) {
    std::array<double, kMaxItemCellCount> probabilities{};
    for (const Item& item : board.get_items()) {
      if (find_first_cell(item.cells) >= cut) break;
      for (CellSet cells = item.cells >> cut; cells != 0; cells &= cells - 1) {
        probabilities[find_first_cell(cells)] +=
            static_cast<double>(puzzle.classes[item.class_index].pieces.size()) /
            placement_counts[item.class_index];
      }
    }
    for (const double probability : probabilities)
      score += std::log2(std::sqrt(std::min(probability, 0.5)) +
                         std::sqrt(1 - std::min(probability, 0.5)));
  }
  return std::lround(100 * score);
}

// Returns the steps of pieces across a central cut. Their moves are products, which cost the most.
std::size_t count_crossing_steps(const ItemBoard& board) {
  const int cut = count_cells(board.get_all_cells()) / 2;
  std::size_t count = 0;
  for (const Item& item : board.get_items()) {
    if (find_first_cell(item.cells) >= cut) break;
    count += std::ranges::count_if(item.steps, [&](ItemIndex target) {
      return target != kNoItem && find_first_cell(board.get_item(target).cells) >= cut;
    });
  }
  return count;
}

std::vector<Orientation> rank_orientations(const Puzzle& puzzle) {
  // Numbered tiles have no outlines, so the crossings decide.
  using Score = std::pair<std::uint64_t, std::size_t>;
  std::vector<std::pair<Score, Orientation>> scores;
  for (Orientation orientation = 0; orientation < kOrientationCount; ++orientation) {
    const ItemBoard board(puzzle, orientation);
    const std::uint64_t outline_score = score_outlines(puzzle, board);
    // A mirror image along the cut with the same score has the same blocks.
    const Orientation mirror_image = orientation ^ (orientation < 4 ? 1 : 2);
    if (std::ranges::none_of(scores, [&](const auto& entry) {
          return entry.first.first == outline_score && entry.second == mirror_image;
        }))
      scores.emplace_back(Score(outline_score, count_crossing_steps(board)), orientation);
  }
  std::ranges::sort(scores);
  std::vector<Orientation> orientations;
  for (const auto& [score, orientation] : scores) {
    if (4 * score.first <= 5 * scores[0].first.first) orientations.push_back(orientation);
  }
  return orientations;
}

}  // namespace

std::shared_ptr<const MatrixPlan> choose_matrix_plan(const Puzzle& puzzle,
                                                     const MatrixPlanLimits& limits,
                                                     bool is_optional) {
  // The whole search waits for this choice. Graphs of this many nodes take about 30 ms.
  constexpr std::size_t kComparedNodeCount = 100'000;
  std::shared_ptr<const MatrixPlan> best_plan;
  std::size_t node_count = 0;
  MatrixPlanLimits next_limits = limits;
  if (limits.report_progress) {
    next_limits.report_progress = [&](std::size_t visited_count) {
      limits.report_progress(visited_count + (best_plan ? best_plan->graph.count_nodes() : 0));
    };
  }
  for (const Orientation orientation : rank_orientations(puzzle)) {
    try {
      auto plan = std::make_shared<const MatrixPlan>(puzzle, orientation, next_limits);
      node_count += plan->graph.count_nodes();
      if (!best_plan || plan->estimate_size() < best_plan->estimate_size())
        best_plan = std::move(plan);
    } catch (const RepresentationError&) {
      if (!best_plan) throw;
      break;
    }
    const bool can_break_even =
        best_plan->graph.count_words() >= compute_break_even_count(*best_plan);
    if (node_count >= kComparedNodeCount || (is_optional && !can_break_even)) break;
  }
  return best_plan;
}

MatrixPlanLimits get_matrix_plan_limits(std::uint64_t memory_bytes) {
  constexpr std::size_t kMaxMoveCount = 200'000;
  return {.node_count = std::min(kMaxWordGraphNodeCount, memory_bytes / 2 / kGraphBytesPerNode),
          .move_count = kMaxMoveCount,
          .band_count = memory_bytes / kBytesPerBand};
}

bool is_matrix_choice_due(std::span<const std::uint64_t> histogram, std::uint64_t position_count) {
  // The conversion of a key costs as much as ten expansions, so it must be early.
  constexpr std::uint64_t kMinPositionCount = 1 << 17;
  // A search that has left matrices would otherwise take its first depths for rapid growth.
  constexpr std::uint64_t kMinGrowthFactor = 4;
  return position_count >= kMinPositionCount &&
         histogram.back() / kMinGrowthFactor >= histogram.front() &&
         position_count - histogram.back() < std::bit_floor(position_count);
}

std::uint64_t compute_plan_budget(std::span<const std::uint64_t> histogram,
                                  std::uint64_t max_position_count) {
  // A larger plan would have too many lines for the forecast, and for the frontier.
  constexpr double kForecastDivisor = 32;
  const auto position_count = static_cast<double>(std::reduce(histogram.begin(), histogram.end()));
  const auto max_count = static_cast<double>(max_position_count);
  const double saved_count = estimate_saved_expansions(histogram, max_count);
  double budget = saved_count >= kMinBreakEvenCount ? saved_count / kForecastDivisor : 0;
  if (max_count - position_count >= kDenseBreakEvenFactor * kMinBreakEvenCount) {
    budget = std::max(budget, static_cast<double>(get_sustained_frontier_size(histogram)));
  }
  return static_cast<std::uint64_t>(std::min(budget, position_count));
}

std::shared_ptr<const MatrixPlan> propose_matrix_plan(const Puzzle& puzzle,
                                                      std::uint64_t position_count,
                                                      MatrixPlanLimits limits,
                                                      std::uint64_t failed_position_count) {
  // A node costs as much as a few positions.
  constexpr std::uint64_t kPositionsPerNode = 16;
  limits.node_count = std::min(limits.node_count, position_count / kPositionsPerNode);
  if (failed_position_count / kPositionsPerNode >= limits.node_count) return nullptr;
  // The paths of a nearly empty board take seconds. Crowded ones have a few thousand.
  constexpr std::uint64_t kPositionsPerMove = 64;
  constexpr std::uint64_t kMinMoveCount = 16'000;
  limits.move_count =
      std::min(limits.move_count, std::max(kMinMoveCount, position_count / kPositionsPerMove));
  try {
    return choose_matrix_plan(puzzle, limits, /*is_optional=*/true);
  } catch (const RepresentationError&) {
    return nullptr;
  }
}

std::shared_ptr<const MatrixPlan> propose_dense_matrix_plan(const Puzzle& puzzle,
                                                            std::uint64_t max_position_count,
                                                            std::uint64_t memory_bytes,
                                                            const MatrixPlanLimits& limits) {
  // The plan can cost as much as this many positions.
  constexpr std::uint64_t kPlanPositionCount = 1 << 21;
  const auto max_count = static_cast<double>(max_position_count);
  if (max_count < kDenseBreakEvenFactor * kMinBreakEvenCount) return nullptr;
  const auto plan = propose_matrix_plan(puzzle, kPlanPositionCount, limits, 0);
  return plan && can_cache_tables(*plan, memory_bytes) && is_dense_plan(*plan, max_count) ? plan
                                                                                          : nullptr;
}

std::uint64_t compute_min_memory_bytes(const MatrixPlan& plan) {
  return std::max(2 * kGraphBytesPerNode * plan.graph.count_visited_nodes(),
                  kBytesPerBand * plan.band_count);
}

bool should_await_goal(const MatrixPlan& plan, std::span<const std::uint64_t> histogram) {
  // The tables then take about five seconds of one thread.
  constexpr double kMinDelayCount = 1 << 28;
  constexpr double kMaxDelayFactor = 4;
  // An expansion costs about five positions of a matrix, so waiting adds 1% to a search that
  // reaches every legal position.
  constexpr double kMaxWaitingShare = 1.0 / 500;

  const auto position_count = static_cast<double>(std::reduce(histogram.begin(), histogram.end()));
  // The next choice is due at twice the count.
  const double waiting_cost =
      2 * (position_count + (kConversionCostFactor * static_cast<double>(histogram.back())));
  return waiting_cost <= kMaxWaitingShare * plan.graph.count_words() &&
         compute_break_even_count(plan) >
             std::max(kMinDelayCount, kMaxDelayFactor * position_count);
}

// Matrices send more bytes than positions, and a band has one owner. The share of the moves that
// leave a machine grows ever more slowly. journal/distributed-matrices.md and
// journal/conversion-width.md have the measurements.
bool can_matrices_use_machines(const MatrixPlan& plan, std::size_t machine_count) {
  constexpr double kPositionsPerMachinePair = 0.75e6;
  constexpr double kMaxPositionsPerMachine = 4e7;
  constexpr double kPositionsPerLineAndPeer = 9;
  constexpr double kMaxPeerFactor = 40;
  const auto peer_count = static_cast<double>(machine_count - 1);
  const double position_count = plan.graph.count_words();
  return position_count >= peer_count * std::min(kPositionsPerMachinePair * (peer_count + 1),
                                                 kMaxPositionsPerMachine) &&
         position_count >= kPositionsPerLineAndPeer * plan.estimate_size() *
                               std::min({peer_count, 4 * std::sqrt(peer_count), kMaxPeerFactor});
}

bool are_matrices_faster(const MatrixPlan& plan, std::span<const std::uint64_t> histogram,
                         std::uint64_t max_position_count, std::uint64_t memory_bytes) {
  const double max_count =
      std::min(plan.graph.count_words(), static_cast<double>(max_position_count));
  const auto position_count = static_cast<double>(std::reduce(histogram.begin(), histogram.end()));
  // Narrower depths leave most visits of a band nearly empty.
  constexpr double kMaxLinesPerFrontierPosition = 8;
  const bool is_dense_and_wide =
      is_dense_plan(plan, max_count - position_count) &&
      kMaxLinesPerFrontierPosition * static_cast<double>(get_sustained_frontier_size(histogram)) >=
          plan.estimate_size();
  return can_cache_tables(plan, memory_bytes) &&
         (is_dense_and_wide || estimate_saved_expansions(histogram, max_count) >=
                                   compute_required_count(plan, max_count));
}

}  // namespace neroli
