#include <gtest/gtest.h>

#include "design/generation/generator.h"

namespace neroli {
namespace {

TEST(LotGeneratorTest, ReturnsALotThatFinishedBeforeTheEarlierAttempts) {
  // The first attempt aims at 188 moves and runs until its work limit; the last aims at 13.
  std::stop_source stop_source;
  const std::vector<GeneratedPuzzle> lots = generate_parking_lots(
      7, {.puzzle_count = 8,
          .max_moves = 200,
          .seed = 1,
          .thread_count = 8,
          .stop_token = stop_source.get_token(),
          .on_puzzle = [&](const GeneratedPuzzle&) { stop_source.request_stop(); }});
  ASSERT_EQ(lots.size(), 1U);
  EXPECT_LE(lots[0].optimal_moves, 38U);
}

}  // namespace
}  // namespace neroli
