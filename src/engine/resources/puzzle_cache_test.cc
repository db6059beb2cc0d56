#include "engine/resources/puzzle_cache.h"

#include <gtest/gtest.h>

#include "puzzle/canonical_form.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(PuzzleCacheTest, OnlyTheSearchesOfOneOwnerShareTables) {
  const std::string puzzle = serialize_puzzle(generate_random_puzzle(1));
  const MemoryAccountant accountant;
  PuzzleCache cache;
  const auto prepared = cache.prepare_puzzle(puzzle, "alice", accountant);
  EXPECT_EQ(cache.prepare_puzzle(puzzle, "alice", accountant), prepared);
  EXPECT_NE(cache.prepare_puzzle(puzzle, "bob", accountant), prepared);
  EXPECT_NE(cache.prepare_puzzle(puzzle, "", accountant), prepared);
}

}  // namespace
}  // namespace neroli
