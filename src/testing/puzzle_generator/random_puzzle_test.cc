#include "testing/puzzle_generator/random_puzzle.h"

#include <gmock/gmock.h>

#include <map>
#include <nlohmann/json.hpp>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/native_format.h"
#include "reference/key_layout.h"
#include "reference/solver.h"

namespace neroli {
namespace {

TEST(RandomPuzzleTest, IsDeterminedBySeed) {
  EXPECT_EQ(generate_random_definition(7), generate_random_definition(7));
  EXPECT_NE(generate_random_definition(7).start, generate_random_definition(8).start);
}

TEST(RandomPuzzleTest, RoundTripsThroughJsonAndTheCanonicalForm) {
  for (std::uint64_t seed = 0; seed < 70; ++seed) {
    PuzzleDefinition definition = generate_random_definition(seed);
    EXPECT_EQ(parse_json_definition(format_native_json(definition)), definition) << "seed=" << seed;
    definition.name.clear();
    const Puzzle puzzle = resolve_puzzle(definition).puzzle;
    EXPECT_EQ(deserialize_puzzle(serialize_puzzle(puzzle)), puzzle) << "seed=" << seed;
  }
}

TEST(RandomPuzzleTest, CoversTheFormatWithNontrivialPuzzles) {
  std::map<std::string, int> counts;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    const ParsedPuzzle parsed = resolve_puzzle(generate_random_definition(seed));
    const Puzzle& puzzle = parsed.puzzle;
    const std::optional<PuzzleResult> result = try_solve_reference(puzzle, kMaxRandomPositionCount);
    ASSERT_TRUE(result.has_value()) << "seed=" << seed;
    if (result->reachable_positions < 10) continue;
    const auto object = encode_definition(parsed.definition);
    for (const auto& item : object.items()) ++counts[item.key()];
    ++counts[std::string(get_metric_name(puzzle.metric))];
    ++counts[std::string(get_kind_name(puzzle.kind))];
    const auto count_if = [&](const char* feature, bool is_present) {
      counts[feature] += is_present ? 1 : 0;
    };
    const std::size_t word_count = reference::KeyLayout(puzzle).get_word_count();
    count_if("key of 2 words", word_count == 2);
    count_if("key of over 2 words", word_count > 2);
    count_if("over 64 cells", puzzle.terrain.size() > 64);
    count_if("gate", parsed.definition.start.find('-') != std::string::npos);
    count_if("wall", parsed.definition.start.find('#') != std::string::npos);
    count_if("no goal", puzzle.goals.empty());
    count_if("several goals", puzzle.goals.size() > 1);
    count_if("empty goal cell", !puzzle.goals.empty() && !puzzle.goals[0].empty_cells.empty());
    count_if("unsolvable", result->solvable == false);
    count_if("over 8 moves", result->optimal_moves > 8U);
    count_if("over 1000 positions", result->reachable_positions > 1000);
  }
  EXPECT_EQ(counts.size(), 12 + 3 + 2 + 11) << testing::PrintToString(counts);
  for (const auto& [feature, count] : counts) EXPECT_GE(count, 10) << feature;
}

}  // namespace
}  // namespace neroli
