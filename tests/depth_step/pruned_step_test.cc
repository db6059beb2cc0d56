#include <gtest/gtest.h>

#include <set>

#include "puzzle/scalar_generator.h"
#include "search/keys/key_array.h"
#include "search/local/role_runs.h"
#include "search/positions/depth_step.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMoveLimit = 24;

// As inconsistent as a bound can be. The step's contract does not need an admissible one.
MoveBound compute_hashed_bound(std::span<const KeyWord> key) {
  return static_cast<MoveBound>((hash_key(key) >> 20) % kMoveLimit);
}

class HashedBound final : public LowerBound, public BoundEvaluator {
 public:
  [[nodiscard]] bool is_consistent() const override { return false; }
  [[nodiscard]] std::uint64_t get_byte_count() const override { return 0; }
  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<HashedBound>();
  }
  void evaluate_keys(std::span<const KeyWord> keys, std::span<MoveBound> bounds) override {
    const std::size_t word_count = keys.size() / bounds.size();
    for (std::size_t index = 0; index < bounds.size(); ++index)
      bounds[index] = compute_hashed_bound(keys.subspan(index * word_count, word_count));
  }
};

// Remembers all depths, and omits no successor.
std::vector<std::uint64_t> count_depths_plainly(const Puzzle& puzzle, const PositionSpace& space) {
  ScalarGenerator generator(puzzle);
  std::vector<Position> frontier{get_start_position(puzzle)};
  std::set<Position> visited{frontier.front()};
  std::vector<std::uint64_t> counts;
  while (!frontier.empty()) {
    counts.push_back(frontier.size());
    for (const Position& parent : std::exchange(frontier, {})) {
      for (const Position& position : generator.list_successors(parent)) {
        if (counts.size() + compute_hashed_bound(space.encode_position(position)) <= kMoveLimit &&
            visited.insert(position).second)
          frontier.push_back(position);
      }
    }
  }
  return counts;
}

std::vector<std::uint64_t> count_depths_by_steps(
    const std::shared_ptr<const PositionSpace>& space) {
  const std::unique_ptr<DepthStepper> stepper = create_depth_stepper(space, 2 << 20);
  const HashedBound bound;
  const PartitionMap partition_map;
  StepInput input{.intervals = {PrefixInterval{}},
                  .partition_map = &partition_map,
                  .has_parity = space->is_bipartite(),
                  .bound = &bound,
                  .move_limit = kMoveLimit};
  RoleRuns runs;
  runs[kAcceptedRole].push_back(
      {.run = encode_run(space->get_start_key(), space->get_key_word_count())});
  std::vector<std::uint64_t> counts;
  for (;; ++input.depth) {
    assign_input_slices(runs, input);
    StepOutput output = stepper->run_step(input);
    if (output.expanded_record_count == 0) return counts;
    counts.push_back(output.expanded_record_count);
    advance_roles(runs, std::move(output.runs));
  }
}

TEST(PrunedStepTest, KeepsEachPositionOnceWithAnInconsistentBound) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const Puzzle puzzle = seed % 3 == 0 ? generate_random_lot(seed) : generate_random_puzzle(seed);
    const auto space = create_position_space(puzzle);
    ASSERT_EQ(count_depths_by_steps(space), count_depths_plainly(puzzle, *space))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace neroli
