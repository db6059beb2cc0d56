// Shows that the successors which set_previous_depth omits lose no position and change no depth.

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <bit>
#include <random>
#include <ranges>
#include <set>
#include <string>

#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"
#include "random_rules.h"
#include "reference/move_generator.h"
#include "search/keys/duplicate_filter.h"
#include "search/moves/position_space.h"
#include "tests/support/workloads.h"
#include "tile_puzzle.h"
#include "unbounded_puzzle.h"

namespace neroli {
namespace {

using Depth = std::vector<Position>;

// Returns the first depths of a plain search, until `position_limit` positions are known.
std::vector<Depth> list_first_depths(const Puzzle& puzzle, std::size_t position_limit,
                                     auto visit_neighbors) {
  std::vector<Depth> depths{{get_start_position(puzzle)}};
  std::set<Position> known_positions{get_start_position(puzzle)};
  while (!depths.back().empty()) {
    Depth next;
    for (const Position& position : depths.back()) {
      visit_neighbors(position, [&](const Position& neighbor) {
        if (known_positions.insert(neighbor).second) next.push_back(neighbor);
      });
      if (known_positions.size() > position_limit) return depths;
    }
    depths.push_back(std::move(next));
  }
  return depths;
}

class PruningTest : public testing::Test {
 protected:
  ~PruningTest() override { hwy::SetSupportedTargetsForTest(0); }

  void check_puzzle(const Puzzle& puzzle, std::size_t position_limit) {
    reference::MoveGenerator generator(puzzle);
    const auto visit_neighbors = [&](const Position& position, auto visit) {
      generator.visit_neighbors(position, visit);
    };
    check_depths(puzzle, RuleTable(puzzle),
                 list_first_depths(puzzle, position_limit, visit_neighbors));
  }

  void check_depths(const Puzzle& puzzle, const RuleTable& rules,
                    const std::vector<Depth>& depths) {
    const auto space = create_position_space(
        puzzle, rules,
        random_() % 2 == 0 ? kMaxWordBitCount : 4 + static_cast<int>(random_() % 20));
    std::vector<std::vector<Key>> keys(depths.size());
    for (std::size_t depth = 0; depth < depths.size(); ++depth) {
      for (const Position& position : depths[depth]) {
        keys[depth].push_back(space->encode_position(position));
      }
    }
    // Sorted batches, as in a search, have constant fields.
    if (random_() % 2 == 0) {
      for (std::vector<Key>& depth_keys : keys) {
        std::ranges::sort(depth_keys, [](const Key& left, const Key& right) {
          return std::ranges::lexicographical_compare(left | std::views::reverse,
                                                      right | std::views::reverse);
        });
      }
    }
    for (std::int64_t targets = supported_targets_; targets != 0; targets &= targets - 1) {
      hwy::SetSupportedTargetsForTest(targets & -targets);
      const auto generator = space->create_move_generator();
      for (std::size_t depth = 1; depth + 1 < keys.size(); ++depth) {
        const std::set<Key> successors = expand_depth(*generator, keys[depth - 1], keys[depth]);
        for (const Key& key : keys[depth + 1]) {
          ASSERT_TRUE(successors.contains(key)) << "depth=" << depth << " targets=" << targets;
        }
      }
    }
  }

  // Gives each batch its own random part of `previous`, as the blocks of a search do.
  std::set<Key> expand_depth(MoveGenerator& generator, const std::vector<Key>& previous,
                             std::span<const Key> current) {
    const std::size_t word_count = current.front().size();
    std::set<Key> successors;
    while (!current.empty()) {
      const std::size_t max_size = random_() % 2 == 0 ? 16 : generator.get_max_batch_size();
      const std::size_t batch_size = std::min(current.size(), 1 + (random_() % max_size));
      Key batch;
      for (const Key& key : current.first(batch_size)) {
        batch.insert(batch.end(), key.begin(), key.end());
      }
      current = current.subspan(batch_size);
      generator.set_previous_depth(nullptr);
      const auto all_words = generator.expand_keys(batch).successors;
      const std::set<Key> neighbors = split_keys(all_words, word_count);
      neighbor_count_ += all_words.size() / word_count;

      const std::uint64_t omitted_percent = random_() % 2 == 0 ? 0 : 50;
      Key hints;
      for (const Key& key : previous) {
        if (random_() % 100 >= omitted_percent) hints.insert(hints.end(), key.begin(), key.end());
      }
      DuplicateFilter filter(word_count);
      filter.reset_keys(previous.front(), std::bit_ceil(4 * previous.size()));
      filter.load_keys(hints);
      generator.set_previous_depth(&filter);
      const auto words = generator.expand_keys(batch).successors;
      successor_count_ += words.size() / word_count;
      std::set<Key> batch_successors = split_keys(words, word_count);
      EXPECT_TRUE(std::ranges::includes(neighbors, batch_successors));
      successors.merge(batch_successors);
    }
    return successors;
  }

  static std::set<Key> split_keys(std::span<const KeyWord> words, std::size_t word_count) {
    std::set<Key> keys;
    for (; !words.empty(); words = words.subspan(word_count)) {
      keys.emplace(words.data(), words.data() + word_count);
    }
    return keys;
  }

  const std::int64_t supported_targets_ = hwy::SupportedTargets();
  std::mt19937_64 random_{1};
  std::size_t neighbor_count_ = 0;
  std::size_t successor_count_ = 0;
};

TEST_F(PruningTest, KeepsEveryPositionOfTheNextDepthOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_unbounded_puzzle(seed), 800);
  }
  EXPECT_LT(successor_count_, neighbor_count_);
}

TEST_F(PruningTest, KeepsEveryPositionOfTheNextDepthWithoutSomeStepsAndStops) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Puzzle puzzle = generate_unbounded_puzzle(seed);
    ScalarGenerator generator(draw_random_rules(puzzle, /*removes_stops=*/seed % 2 == 0, random_));
    const auto visit_neighbors = [&](const Position& position, auto visit) {
      std::ranges::for_each(generator.list_successors(position), visit);
    };
    check_depths(puzzle, generator.get_rules(), list_first_depths(puzzle, 800, visit_neighbors));
  }
  EXPECT_LT(successor_count_, neighbor_count_);
}

TEST_F(PruningTest, KeepsEveryPositionOfTheNextDepthOfPushedNumberedTiles) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_puzzle(generate_pushed_tile_puzzle(seed), 800);
  }
  EXPECT_LT(successor_count_, neighbor_count_);
}

TEST_F(PruningTest, OmitsOverAThirdOfTheSuccessorsOfADenseParkingLot) {
  check_puzzle(read_workload("parking-slide-70m"), 20'000);
  EXPECT_LT(3 * successor_count_, 2 * neighbor_count_);
}

TEST_F(PruningTest, OmitsOverAQuarterOfTheSuccessorsOfSlidingPuzzlesInTheStepMetric) {
  for (const char* name : {"sliding-step-40g", "sliding-step-2g", "untuned-sliding-wide-key",
                           "untuned-sliding-10x10", "untuned-sliding-20x20"}) {
    SCOPED_TRACE(name);
    neighbor_count_ = successor_count_ = 0;
    check_puzzle(read_workload(name), 10'000);
    EXPECT_LT(4 * successor_count_, 3 * neighbor_count_);
  }
}

TEST_F(PruningTest, OmitsOverAQuarterOfTheSuccessorsOfSlidingPuzzlesInTheSlideMetric) {
  for (const char* name :
       {"sliding-slide-30m", "untuned-sliding-7x6", "untuned-sliding-ten-empty", "small-shapes"}) {
    SCOPED_TRACE(name);
    neighbor_count_ = successor_count_ = 0;
    Puzzle puzzle = read_workload(name);
    puzzle.metric = Metric::kSlide;
    check_puzzle(puzzle, 10'000);
    EXPECT_LT(4 * successor_count_, 3 * neighbor_count_);
  }
}

// Identical pieces that pass each other change their order, which the rule within a class must
// allow.
TEST_F(PruningTest, KeepsEveryPositionOfIdenticalPiecesOnALargeBoard) {
  // Two chambers in opposite corners of a 17x17 board.
  std::string start = "A..B#############\n.C..#############\n...D#############\n";
  for (int row = 3; row < 16; ++row) start += std::string(17, '#') + "\n";
  start += "##############.EE\n";
  Puzzle puzzle = parse_toml_puzzle("start = '''\n" + start + "'''").puzzle;
  for (const Metric metric : {Metric::kStep, Metric::kSlide, Metric::kPiece}) {
    puzzle.metric = metric;
    neighbor_count_ = successor_count_ = 0;
    check_puzzle(puzzle, 10'000);
    // Under `piece`, the moves of one chamber rarely commute.
    EXPECT_LT(100 * successor_count_, (metric == Metric::kPiece ? 80 : 75) * neighbor_count_);
  }
}

}  // namespace
}  // namespace neroli
