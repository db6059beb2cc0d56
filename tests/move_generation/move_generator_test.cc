// Compares the scalar generator with the reference solver, and every SIMD target with both.

#include "reference/move_generator.h"

#include "tests/support/workloads.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <set>

#include "puzzle/formats/native_format.h"
#include "puzzle/formats/puzzle_file.h"
#include "puzzle/rule_keys.h"
#include "puzzle/scalar_generator.h"
#include "random_rules.h"
#include "search/moves/position_space.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tile_puzzle.h"
#include "unbounded_puzzle.h"

namespace neroli {
namespace {

namespace fs = std::filesystem;

// Positions, with their successors and goals.
struct Sample {
  std::vector<Position> positions;
  std::vector<Position> successors;
  std::size_t max_move_count = 0;
  std::vector<Position> goals;
};

// Walks randomly from the start, until the successors have about `anchor_budget` anchors in all.
Sample sample_positions(const Puzzle& puzzle, const RuleTable& rules, std::size_t anchor_budget,
                        std::mt19937_64& random) {
  const reference::MoveGenerator reference_generator(puzzle);
  ScalarGenerator generator(rules);
  Sample sample;
  Position position = get_start_position(puzzle);
  while (sample.successors.size() * position.size() < anchor_budget) {
    sample.positions.push_back(position);
    if (reference_generator.is_goal(position)) sample.goals.push_back(position);
    const std::vector<Position> successors = generator.list_successors(position);
    sample.successors.insert(sample.successors.end(), successors.begin(), successors.end());
    sample.max_move_count = std::max(sample.max_move_count, successors.size());
    if (successors.empty()) break;
    position = successors[random() % successors.size()];
  }
  return sample;
}

// Returns the sorted successors of `positions`, by the reference solver.
std::vector<Position> list_reference_successors(const Puzzle& puzzle,
                                                const std::vector<Position>& positions) {
  reference::MoveGenerator generator(puzzle);
  std::vector<Position> successors;
  for (const Position& position : positions)
    generator.visit_neighbors(position, [&](const Position& next) { successors.push_back(next); });
  std::ranges::sort(successors);
  return successors;
}

Key encode_positions(const PositionSpace& space, const std::vector<Position>& positions) {
  Key keys;
  for (const Position& position : positions) {
    const Key key = space.encode_position(position);
    keys.insert(keys.end(), key.begin(), key.end());
  }
  return keys;
}

// Keeps duplicates, so that a successor that is generated twice fails a comparison.
Key sort_keys(std::span<const KeyWord> keys, std::size_t word_count) {
  std::vector<std::span<const KeyWord>> views;
  for (; !keys.empty(); keys = keys.subspan(word_count)) views.push_back(keys.first(word_count));
  std::ranges::sort(views, std::ranges::lexicographical_compare);
  Key sorted_keys;
  for (const auto view : views) sorted_keys.insert(sorted_keys.end(), view.begin(), view.end());
  return sorted_keys;
}

// Returns the successors and the goals of `keys`, from batches of random sizes.
std::pair<Key, Key> expand_in_batches(const PositionSpace& space, std::span<const KeyWord> keys,
                                      std::mt19937_64& random) {
  const std::size_t word_count = space.get_key_word_count();
  const auto generator = space.create_move_generator();
  Key successors;
  Key goals;
  generator->set_successor_sink(/*word_limit=*/3000, [&](std::span<KeyWord> words) {
    successors.insert(successors.end(), words.begin(), words.end());
  });
  while (!keys.empty()) {
    const std::size_t max_size = generator->get_max_batch_size();
    const std::size_t batch_size = random() % 3 == 0 ? max_size : 1 + (random() % max_size);
    const auto batch = keys.first(std::min(keys.size(), batch_size * word_count));
    keys = keys.subspan(batch.size());
    const MoveGenerator::Expansion expansion = generator->expand_keys(batch);
    successors.insert(successors.end(), expansion.successors.begin(), expansion.successors.end());
    goals.insert(goals.end(), expansion.goal_keys.begin(), expansion.goal_keys.end());
  }
  return {sort_keys(successors, word_count), sort_keys(goals, word_count)};
}

class MoveGeneratorTest : public testing::Test {
 protected:
  ~MoveGeneratorTest() override { hwy::SetSupportedTargetsForTest(0); }

  void check_puzzle(const Puzzle& puzzle, std::size_t anchor_budget) {
    const RuleTable rules(puzzle);
    Sample sample = sample_positions(puzzle, rules, anchor_budget, random_);
    std::ranges::sort(sample.successors);
    ASSERT_EQ(sample.successors, list_reference_successors(puzzle, sample.positions));
    check_spaces(puzzle, rules, sample);
  }

  // Tests the puzzle with its own keys, and with keys that are spread over more words.
  void check_spaces(const Puzzle& puzzle, const RuleTable& rules, const Sample& sample) {
    check_space(*create_position_space(puzzle, rules), sample);
    check_space(*create_position_space(puzzle, rules, 1 + static_cast<int>(random_() % 32)),
                sample);
  }

  void check_space(const PositionSpace& space, const Sample& sample) {
    const std::size_t word_count = space.get_key_word_count();
    key_word_counts_.insert(word_count);
    const Key keys = encode_positions(space, sample.positions);
    for (std::size_t index = 0; index < sample.positions.size(); ++index) {
      const auto key = std::span(keys).subspan(index * word_count, word_count);
      ASSERT_EQ(space.decode_key(key), sample.positions[index]);
      ASSERT_LT(std::ranges::max(key), KeyWord{1} << kMaxWordBitCount);
    }
    ASSERT_EQ(space.decode_key(space.get_start_key()), sample.positions.front());
    ASSERT_EQ(space.decode_key(space.find_smallest_position(keys)),
              std::ranges::min(sample.positions));
    ASSERT_LE(sample.max_move_count, space.get_max_move_count());
    const Key expected_successors =
        sort_keys(encode_positions(space, sample.successors), word_count);
    const Key expected_goals = sort_keys(encode_positions(space, sample.goals), word_count);
    for (std::int64_t targets = supported_targets_; targets != 0; targets &= targets - 1) {
      const std::int64_t target = targets & -targets;
      hwy::SetSupportedTargetsForTest(target);
      const auto [successors, goals] = expand_in_batches(space, keys, random_);
      ASSERT_EQ(successors, expected_successors) << "target=" << target << " words=" << word_count;
      ASSERT_EQ(goals, expected_goals) << "target=" << target << " words=" << word_count;
    }
  }

  // Read before the first SetSupportedTargetsForTest call.
  const std::int64_t supported_targets_ = hwy::SupportedTargets();
  std::mt19937_64 random_{1};
  std::set<std::size_t> key_word_counts_;
};

TEST_F(MoveGeneratorTest, MatchesReferenceOnRandomPuzzlesOfEveryFormatKey) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_random_puzzle(seed), 20'000);
  }
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnRandomPuzzlesWithRuleKeys) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_random_rule_puzzle(seed), 10'000);
  }
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnUnboundedPuzzlesWithGroups) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Puzzle puzzle = seed % 4 == 0 ? generate_tile_puzzle(seed) : generate_unbounded_puzzle(seed);
    puzzle.can_carry = true;
    if (seed % 2 == 0 || find_oversized_pocket(puzzle)) {
      puzzle.can_carry = false;
      puzzle.metric = Metric::kPush;
    }
    check_puzzle(puzzle, 5'000);
  }
}

// Only large batches get the bit-sliced generator.
TEST_F(MoveGeneratorTest, MatchesReferenceOnLargeBatchesWithGroups) {
  for (std::uint64_t seed = 1000; seed < 1400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Puzzle puzzle = generate_random_rule_puzzle(seed);
    if (!puzzle.can_carry && puzzle.metric != Metric::kPush) continue;
    const RuleTable rules(puzzle);
    const Sample walk = sample_positions(puzzle, rules, 5'000, random_);
    Sample sample = walk;
    while (sample.positions.size() < 1100) {
      std::ranges::copy(walk.positions, std::back_inserter(sample.positions));
      std::ranges::copy(walk.goals, std::back_inserter(sample.goals));
    }
    sample.successors = list_reference_successors(puzzle, sample.positions);
    check_spaces(puzzle, rules, sample);
  }
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnUnboundedPuzzlesOfEveryKeyWidth) {
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_unbounded_puzzle(seed), seed % 100 == 0 ? 200'000 : 5'000);
  }
  EXPECT_THAT(key_word_counts_, testing::IsSupersetOf({1, 2, 3, 4, 5, 6, 7, 8, 9, 17, 32}));
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnTilePuzzles) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_tile_puzzle(seed), 20'000);
  }
}

TEST_F(MoveGeneratorTest, MatchesScalarGeneratorWithoutSomeStepsAndStops) {
  for (std::uint64_t seed = 0; seed < 800 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    for (const Puzzle& puzzle : {generate_unbounded_puzzle(seed), generate_tile_puzzle(seed)}) {
      const RuleTable rules = draw_random_rules(puzzle, /*removes_stops=*/seed % 2 == 0, random_);
      const Sample sample = sample_positions(puzzle, rules, 5'000, random_);
      check_spaces(puzzle, rules, sample);
      const std::vector<Position> reverse_successors =
          ScalarGenerator(rules).list_successors(sample.positions.back());
      if (sample.positions.size() > 1) {
        EXPECT_THAT(reverse_successors, testing::Contains(sample.positions.rbegin()[1]));
      }
    }
  }
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnPushedNumberedTiles) {
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_pushed_tile_puzzle(seed), 5'000);
  }
}

// At seed 4150, the first stops of one lane's identical cars are not in their order.
TEST_F(MoveGeneratorTest, MatchesReferenceOnLotsWithThinWallsAndStops) {
  for (std::uint64_t seed = 4000; seed < 4200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_random_rule_lot(seed), 10'000);
  }
}

TEST_F(MoveGeneratorTest, GroupsPassTheirSuccessorsToTheSinkWithinOnePosition) {
  constexpr std::size_t kWordLimit = 4;
  const Puzzle puzzle = parse_toml_puzzle(
                            "carry = true\ndistinct = true\nmetric = 'piece'\nstart = ['AbcdA..', "
                            "'AAAAA..', '.......', '.......']")
                            .puzzle;
  const auto space = create_position_space(puzzle);
  const auto generator = space->create_move_generator();
  std::size_t word_count = 0;
  generator->set_successor_sink(kWordLimit, [&](std::span<KeyWord> words) {
    EXPECT_EQ(words.size(), kWordLimit);
    word_count += words.size();
  });
  const std::size_t last_count = generator->expand_keys(space->get_start_key()).successors.size();
  EXPECT_LE(last_count, kWordLimit);
  EXPECT_EQ(word_count + last_count,
            list_reference_successors(puzzle, {get_start_position(puzzle)}).size());
}

TEST_F(MoveGeneratorTest, MatchesReferenceOnEveryWorkload) {
  int workload_count = 0;
  for (const auto& file : fs::directory_iterator(get_workload_directory())) {
    if (file.path().extension() != ".toml") continue;
    SCOPED_TRACE(file.path());
    check_puzzle(read_single_puzzle(file.path()).puzzle, 150'000);
    ++workload_count;
  }
  EXPECT_GE(workload_count, 31);
}

}  // namespace
}  // namespace neroli
