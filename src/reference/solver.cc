#include "reference/solver.h"

#include <algorithm>
#include <limits>
#include <thread>
#include <utility>

#include "base/check.h"
#include "puzzle/position.h"
#include "reference/frontier_search.h"

namespace neroli {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

// Until the first goal position, every eighth depth is kept for tracing the solution.
constexpr std::size_t kSnapshotInterval = 8;

template <std::size_t WordCount>
class Solver {
 public:
  Solver(const Puzzle& puzzle, const reference::KeyLayout& layout, const ReferenceOptions& options)
      : puzzle_(puzzle),
        options_(options),
        search_(puzzle, layout,
                options.thread_count > 0 ? options.thread_count
                                         : std::max(1U, std::thread::hardware_concurrency())),
        start_(Set::make_singleton(search_.pack_position(get_start_position(puzzle)))) {}

  [[nodiscard]] std::optional<PuzzleResult> solve_puzzle(std::uint64_t max_positions) const {
    PuzzleResult result;
    if (!puzzle_.goals.empty()) result.solvable = false;
    std::vector<Set> snapshots;
    visit_depths(start_, max_positions, [&](const Set& positions) {
      const std::size_t depth = result.depth_histogram.size();
      result.depth_histogram.push_back(positions.count_keys());
      result.reachable_positions += positions.count_keys();
      if (puzzle_.goals.empty() || result.reachable_positions > max_positions) return;
      const Set goals = search_.select_goals(positions);
      result.goal_positions += goals.count_keys();
      if (result.solution) return;
      if (goals.count_keys() > 0) {
        result.solvable = true;
        result.optimal_moves = depth;
        result.solution = trace_solution(goals.find_smallest_key(), depth, std::move(snapshots));
      } else if (depth % kSnapshotInterval == 0) {
        snapshots.push_back(positions);
      }
    });
    if (result.reachable_positions > max_positions) return std::nullopt;
    return result;
  }

  [[nodiscard]] std::optional<HardestStart> find_hardest_start() const {
    Set all_goals;
    visit_depths(start_, kUnlimited, [&](const Set& positions) {
      const Set goals = search_.select_goals(positions);
      for (std::size_t index = 0; index < Set::kShardCount; ++index) {
        std::ranges::copy(goals.shards[index], std::back_inserter(all_goals.shards[index]));
      }
    });
    if (all_goals.count_keys() == 0) return std::nullopt;
    for (auto& shard : all_goals.shards) std::ranges::sort(shard);
    HardestStart hardest;
    visit_depths(std::move(all_goals), kUnlimited, [&](const Set& positions) {
      hardest.distance_histogram.push_back(positions.count_keys());
      hardest.position = search_.unpack_position(positions.find_smallest_key());
    });
    return hardest;
  }

 private:
  using Set = reference::PositionSet<WordCount>;
  using Key = typename Set::Key;

  // Visits the positions at each distance from `current`, until none is left or more than
  // `max_positions` have been visited.
  template <typename Visitor>
  void visit_depths(Set current, std::uint64_t max_positions, const Visitor& visit) const {
    Set previous;
    std::uint64_t position_count = 0;
    for (std::uint64_t depth = 0; current.count_keys() > 0; ++depth) {
      visit(current);
      position_count += current.count_keys();
      if (position_count > max_positions) return;
      if (options_.report_progress) options_.report_progress(depth, position_count);
      Set next = search_.expand_depth(previous, current, max_positions - position_count);
      previous = std::exchange(current, std::move(next));
    }
  }

  // `end` is `move_count` depths after `snapshot`. Returns sets whose element d contains the
  // positions that are d moves before `end` on some shortest path from the start. A search from
  // `end` finds the positions at distance d; the pass back from `snapshot` keeps those that also
  // have the right depth.
  [[nodiscard]] std::vector<Set> find_shortest_paths(const Set& snapshot, const Key& end,
                                                     std::size_t move_count) const {
    const Set empty;
    std::vector<Set> layers{Set::make_singleton(end)};
    for (std::size_t distance = 0; distance < move_count; ++distance) {
      layers.push_back(
          search_.expand_depth(distance == 0 ? empty : layers[distance - 1], layers[distance]));
    }
    layers[move_count] = layers[move_count].intersect_with(snapshot);
    for (std::size_t distance = move_count; distance > 1; --distance) {
      layers[distance - 1] =
          layers[distance - 1].intersect_with(search_.expand_depth(empty, layers[distance]));
    }
    return layers;
  }

  [[nodiscard]] std::vector<Move> trace_solution(const Key& goal, std::size_t depth,
                                                 std::vector<Set> snapshots) const {
    std::vector<Key> path{goal};  // From the goal to the start.
    for (; !snapshots.empty(); snapshots.pop_back()) {
      const std::size_t move_count = depth - ((snapshots.size() - 1) * kSnapshotInterval);
      const std::vector<Set> layers =
          find_shortest_paths(snapshots.back(), path.back(), move_count);
      for (std::size_t distance = 1; distance <= move_count; ++distance) {
        const Set neighbors = search_.expand_depth({}, Set::make_singleton(path.back()));
        path.push_back(neighbors.intersect_with(layers[distance]).find_smallest_key());
      }
      depth -= move_count;
    }
    reference::MoveGenerator generator(puzzle_);
    PieceAnchors anchors = get_start_position(puzzle_);
    std::vector<Move> moves;
    for (auto key = path.rbegin() + 1; key != path.rend(); ++key) {
      moves.push_back(generator.apply_move_to(anchors, search_.unpack_position(*key)));
    }
    return moves;
  }

  const Puzzle& puzzle_;
  const ReferenceOptions& options_;
  reference::FrontierSearch<WordCount> search_;
  Set start_;
};

// Returns task(solver), for the solver with the narrowest key that is wide enough.
template <typename Task>
auto run_solver(const Puzzle& puzzle, const ReferenceOptions& options, const Task& task) {
  constexpr std::size_t kMaxWordCount = 43;  // 255 fields of 10 bits, 6 per word.
  const reference::KeyLayout layout(puzzle);
  const std::size_t word_count = layout.get_word_count();
  CHECK(word_count <= kMaxWordCount, "word_count={} exceeds {}", word_count, kMaxWordCount);
  if (word_count <= 1) return task(Solver<1>(puzzle, layout, options));
  if (word_count <= 2) return task(Solver<2>(puzzle, layout, options));
  if (word_count <= 3) return task(Solver<3>(puzzle, layout, options));
  if (word_count <= 6) return task(Solver<6>(puzzle, layout, options));
  if (word_count <= 12) return task(Solver<12>(puzzle, layout, options));
  return task(Solver<kMaxWordCount>(puzzle, layout, options));
}

}  // namespace

std::optional<PuzzleResult> try_solve_reference(const Puzzle& puzzle, std::uint64_t max_positions,
                                                const ReferenceOptions& options) {
  return run_solver(puzzle, options,
                    [&](const auto& solver) { return solver.solve_puzzle(max_positions); });
}

PuzzleResult solve_reference(const Puzzle& puzzle, const ReferenceOptions& options) {
  return try_solve_reference(puzzle, kUnlimited, options).value();
}

std::optional<HardestStart> find_reference_hardest_start(const Puzzle& puzzle,
                                                         const ReferenceOptions& options) {
  if (puzzle.goals.empty()) return std::nullopt;
  return run_solver(puzzle, options,
                    [](const auto& solver) { return solver.find_hardest_start(); });
}

}  // namespace neroli
