#include "engine/algorithm/path_reconstruction.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/errors.h"
#include "base/probe.h"
#include "engine/algorithm/solution_counter.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "reference/solver.h"
#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"
#include "search/runs/run.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/support/bottleneck_puzzle.h"
#include "tests/support/sparse_puzzle.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

// A puzzle's depths up to its first goal position, and the state that the search has then.
struct SearchedPuzzle {
  SearchedPuzzle(std::uint64_t seed, std::uint64_t retention_interval)
      : SearchedPuzzle(generate_random_puzzle(seed), retention_interval) {}
  SearchedPuzzle(Puzzle searched_puzzle, std::uint64_t retention_interval)
      : puzzle(std::move(searched_puzzle)), space(create_position_space(puzzle)) {
    const std::unique_ptr<MoveGenerator> generator = space->create_move_generator();
    const std::size_t word_count = space->get_key_word_count();
    depths = {space->get_start_key()};
    for (std::size_t depth = 0; !depths[depth].empty(); ++depth) {
      state.add_depth_histogram(depths[depth].size() / word_count);
      std::vector<KeyWord> successors;
      std::vector<KeyWord> goals;
      for (std::size_t index = 0; index < depths[depth].size(); index += word_count) {
        const auto expansion =
            generator->expand_keys(std::span(depths[depth]).subspan(index, word_count));
        std::ranges::copy(expansion.successors, std::back_inserter(successors));
        std::ranges::copy(expansion.goal_keys, std::back_inserter(goals));
      }
      if (!goals.empty()) {
        const Key goal_key = space->find_smallest_position(goals);
        state.mutable_goal_key()->Assign(goal_key.begin(), goal_key.end());
        state.set_goal_depth(depth);
        return;
      }
      if (depth > 0 && depth % retention_interval == 0) state.add_trace_layers()->set_depth(depth);
      successors.resize(sort_unique_keys(successors, word_count).size());
      for (const auto& known : depths) successors = subtract_keys(successors, known, word_count);
      depths.push_back(std::move(successors));
    }
  }

  [[nodiscard]] bool is_solvable() const { return !state.goal_key().empty(); }

  Puzzle puzzle;
  std::shared_ptr<const PositionSpace> space;
  std::vector<std::vector<KeyWord>> depths;
  wire::SearchState state;
};

constexpr std::uint64_t kAmpleBytes = std::uint64_t{1} << 30;

// Returns the solution's positions, and raises `max_query_bytes` to the size of each query.
std::vector<Position> trace_positions(const SearchedPuzzle& searched, const TraceLimits& limits,
                                      std::size_t& max_query_bytes) {
  const std::size_t word_count = searched.space->get_key_word_count();
  PathReconstruction trace(searched.space, searched.state, limits);
  while (const LayerQuery* const query = trace.prepare_query()) {
    const std::span<const KeyWord> layer = searched.depths[query->layer.depth()];
    max_query_bytes = std::max(max_query_bytes, query->keys.size() * sizeof(KeyWord));
    AnchorSet anchors(searched.puzzle);
    for (std::size_t index = 0; query->lists_anchors() && index < layer.size(); index += word_count)
      anchors.add_position(searched.space->decode_key(layer.subspan(index, word_count)));
    trace.apply_query_result(query->lists_anchors()
                                 ? anchors.list_ids()
                                 : intersect_keys(query->keys, layer, word_count));
  }
  const std::vector<KeyWord> keys = trace.list_solution_keys();
  std::vector<Position> positions;
  for (std::size_t index = 0; index < keys.size(); index += word_count) {
    positions.push_back(searched.space->decode_key(std::span(keys).subspan(index, word_count)));
  }
  return positions;
}

TEST(PathReconstructionTest, FindsReferenceSolutionForAnyRetentionInterval) {
  int traced_layer_count = 0;
  std::size_t max_query_bytes = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    for (const std::uint64_t interval : {1, 3, 1000}) {
      const SearchedPuzzle searched(seed, interval);
      if (!searched.is_solvable()) break;
      traced_layer_count += searched.state.trace_layers_size();
      EXPECT_EQ(derive_solution_moves(searched.puzzle,
                                      trace_positions(searched, {kAmpleBytes}, max_query_bytes)),
                solve_reference(searched.puzzle).solution)
          << "seed=" << seed << " interval=" << interval;
    }
  }
  EXPECT_GT(traced_layer_count, 50);
}

TEST(PathReconstructionTest, FindsTheSameSolutionInPartsThatFitItsMemory) {
  constexpr std::uint64_t kMaxBytes = 4096;
  std::size_t max_whole_bytes = 0;
  std::size_t max_part_bytes = 0;
  for (const std::string name : {"small-parking", "small-shapes", "small-gates"}) {
    const Puzzle puzzle = read_workload(name);
    for (const std::uint64_t interval : {2, 5, 7}) {
      const SearchedPuzzle searched(puzzle, interval);
      EXPECT_EQ(trace_positions(searched, {kMaxBytes}, max_part_bytes),
                trace_positions(searched, {kAmpleBytes}, max_whole_bytes))
          << name << " interval=" << interval;
    }
  }
  EXPECT_GT(max_whole_bytes, kMaxBytes);
  EXPECT_LT(max_part_bytes, kMaxBytes / 8);
}

// Depth 1 is retained, and each position has 40,000 neighbors of 56 bytes.
class SparseTraceTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMaxBytes = 1 << 20;

  SparseTraceTest() {
    first_depth_.resize(sort_unique_keys(first_depth_, word_count_).size());
    const Key goal_key = space_->encode_position(move_tiles({0, 1}));
    state_.mutable_goal_key()->Assign(goal_key.begin(), goal_key.end());
    state_.set_goal_depth(2);
    state_.add_trace_layers()->set_depth(1);
  }

  // Returns the start with the given tiles on their goals.
  [[nodiscard]] Position move_tiles(std::initializer_list<int> tile_indices) const {
    Position position = get_start_position(puzzle_);
    for (const int index : tile_indices) *std::ranges::find(position, 2 * index) += 32;
    return position;
  }

  std::vector<KeyWord> find_keys(std::span<const KeyWord> query) {
    EXPECT_LT(query.size_bytes(), kMaxBytes / 4);
    return intersect_keys(query, first_depth_, word_count_);
  }

  Puzzle puzzle_ = create_sparse_puzzle(/*piece_count=*/40);
  std::shared_ptr<const PositionSpace> space_ = create_position_space(puzzle_);
  std::size_t word_count_ = space_->get_key_word_count();
  std::vector<KeyWord> first_depth_ = [this] {
    const auto generator = space_->create_move_generator();
    const auto successors = generator->expand_keys(space_->get_start_key()).successors;
    return std::vector(successors.begin(), successors.end());
  }();
  wire::SearchState state_;
};

TEST_F(SparseTraceTest, TraceDividesTheNeighborsOfOnePosition) {
  PathReconstruction trace(space_, state_, {kMaxBytes});
  while (const LayerQuery* const query = trace.prepare_query())
    trace.apply_query_result(find_keys(query->keys));
  std::vector<KeyWord> expected = space_->get_start_key();
  append_keys(expected, space_->encode_position(std::min(move_tiles({0}), move_tiles({1}))));
  append_keys(expected, space_->encode_position(move_tiles({0, 1})));
  EXPECT_EQ(trace.list_solution_keys(), expected);
}

TEST_F(SparseTraceTest, CounterDividesTheNeighborsOfOnePosition) {
  state_.add_trace_layers()->set_depth(2);
  SolutionCounter counter(space_, state_, {kMaxBytes}, /*reduction=*/nullptr);
  while (const LayerQuery* query = counter.prepare_query()) {
    counter.apply_query_result(query->max_goal_count > 0
                                   ? space_->encode_position(move_tiles({0, 1}))
                                   : find_keys(query->keys));
  }
  const OptimalSolutions solutions = counter.build_solutions(puzzle_);
  EXPECT_EQ(solutions.count, "2");
  EXPECT_EQ(solutions.first_moves.size(), 2);
}

TEST(PathReconstructionTest, FindsReferenceSolutionFromLocalDepths) {
  std::size_t max_query_bytes = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const SearchedPuzzle searched(seed, 3);
    if (!searched.is_solvable()) continue;
    const TraceLimits limits{.max_bytes = kAmpleBytes, .max_successor_count = 0};
    EXPECT_EQ(
        derive_solution_moves(searched.puzzle, trace_positions(searched, limits, max_query_bytes)),
        solve_reference(searched.puzzle).solution)
        << "seed=" << seed;
  }
}

TEST(PathReconstructionTest, PrunedTraceFindsReferenceSolution) {
  const std::uint64_t earlier_count = get_probe_counts()["engine.prune_trace"];
  std::size_t max_query_bytes = 0;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    for (const std::uint64_t interval : {4, 7, 1000}) {
      const SearchedPuzzle searched(seed, interval);
      if (!searched.is_solvable()) break;
      const TraceLimits limits{
          .max_bytes = kAmpleBytes, .puzzle = &searched.puzzle, .min_pruned_successor_count = 0};
      EXPECT_EQ(derive_solution_moves(searched.puzzle,
                                      trace_positions(searched, limits, max_query_bytes)),
                solve_reference(searched.puzzle).solution)
          << "seed=" << seed << " interval=" << interval;
    }
  }
  EXPECT_GT(get_probe_counts()["engine.prune_trace"], earlier_count + 50);
}

TEST(PathReconstructionTest, TracesAGoalBehindABottleneck) {
  const SearchedPuzzle searched(create_bottleneck_puzzle(), 8);
  std::size_t max_query_bytes = 0;
  EXPECT_EQ(trace_positions(searched, {kAmpleBytes}, max_query_bytes).size(),
            kBottleneckMoveCount + 1);
}

TEST(PathReconstructionTest, ThrowsAtItsSuccessorLimitAndOnAStopRequest) {
  const SearchedPuzzle searched(create_bottleneck_puzzle(), 8);
  const std::stop_source stop_source;
  const TraceLimits limits{
      .max_bytes = 64, .max_successor_count = 10'000, .stop_token = stop_source.get_token()};
  std::size_t max_query_bytes = 0;
  EXPECT_THROW(trace_positions(searched, limits, max_query_bytes), TraceLimitError);
  stop_source.request_stop();
  EXPECT_THROW(trace_positions(searched, limits, max_query_bytes), TaskStoppedError);
}

TEST(PathReconstructionTest, LocalQueriesDoNotCountTowardItsSuccessorLimit) {
  const SearchedPuzzle searched(read_workload("small-parking"), 2);
  std::size_t max_query_bytes = 0;
  EXPECT_NO_THROW(
      trace_positions(searched, {.max_bytes = 64, .max_successor_count = 10'000}, max_query_bytes));
}

TEST(PathReconstructionTest, ThrowsIfTheRetainedDepthHasNoneOfTheQueriedKeys) {
  std::uint64_t seed = 0;
  while (SearchedPuzzle(seed, 1).state.goal_depth() < 2) ++seed;
  const SearchedPuzzle searched(seed, 1);
  PathReconstruction trace(searched.space, searched.state, {kAmpleBytes});
  ASSERT_NE(trace.prepare_query(), nullptr);
  trace.apply_query_result({});
  EXPECT_THROW(trace.prepare_query(), CorruptDataError);
}

}  // namespace
}  // namespace neroli
