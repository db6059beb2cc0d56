#include "search/moves/position_space.h"

#include "tests/support/workloads.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

TEST(PositionSpaceTest, FitsEachLargeWorkloadInOneWord) {
  for (const char* name :
       {"parking-slide-2g", "parking-slide-70m", "sliding-piece-150m", "sliding-piece-2g",
        "sliding-skewed", "sliding-slide-30m", "sliding-step-100m", "sliding-step-2g",
        "sliding-step-40g", "tiles-2x7-44g"}) {
    EXPECT_EQ(create_position_space(read_workload(name))->get_key_word_count(), 1) << name;
  }
}

// A checkpoint survives an upgrade unless kKeyEncodingVersion changes, so its keys must too.
TEST(PositionSpaceTest, KeepsTheKeysOfItsEncodingVersion) {
  static_assert(kKeyEncodingVersion == 10, "record the keys of the new version");
  const std::map<std::string, Key> expected_keys{
      {"parking-slide-2g", {0x16e11a85569c257}},
      {"sliding-step-40g", {0x156e306b4d73ac}},
      {"tiles-2x7-44g", {0xc381933f0152a}},
      {"untuned-sliding-14x14", {0x4e002180587929c, 0x18416c898d518952}},
      {"untuned-sliding-32x32", {0x1d0c}},
      {"untuned-sliding-many-classes", {0x60cd454ef8e}},
      {"untuned-sliding-wide-key", {0x741ea83623bf7ef}},
  };
  for (const auto& [name, expected_key] : expected_keys) {
    EXPECT_EQ(create_position_space(read_workload(name))->get_start_key(), expected_key) << name;
  }
}

TEST(PositionSpaceTest, SpendsNoBitsOnGridlockedCars) {
  EXPECT_EQ(create_position_space(read_workload("untuned-parking-12x12"))->get_key_word_count(), 1);
}

TEST(PositionSpaceTest, ListsTheEmptyCellsOfABoardThatSingleCellsFill) {
  EXPECT_EQ(create_position_space(read_workload("untuned-sliding-one-empty"))->get_key_word_count(),
            1);
}

TEST(PositionSpaceTest, RanksAxisLockedPiecesWithinTheirOwnLanes) {
  EXPECT_EQ(create_position_space(read_workload("untuned-sliding-locked"))->get_key_word_count(),
            1);
}

TEST(PositionSpaceTest, SpendsNoBitsOnAnchorsThatACrowdedBoardBlocks) {
  EXPECT_EQ(create_position_space(read_workload("untuned-sliding-20x20"))->get_key_word_count(), 1);
}

TEST(PositionSpaceTest, DelaysTheAnchorsOfAYardByTheirMovesFromTheGate) {
  Puzzle puzzle = read_workload("sliding-gate-step");
  const std::map<Metric, std::vector<std::uint32_t>> expected_delays{
      {Metric::kStep, {3, 2, 1, 2, 3}},
      {Metric::kSlide, {1, 1, 0, 1, 1}},
      {Metric::kPiece, {0, 0, 0, 0, 0}}};
  for (const auto& [metric, expected] : expected_delays) {
    puzzle.metric = metric;
    const auto space = create_weighted_space(puzzle);
    ASSERT_NE(space, nullptr);
    std::vector<std::uint32_t> delays;
    for (const ImplicitAnchor& anchor : space->get_reduction()->anchors)
      delays.push_back(anchor.delay);
    EXPECT_EQ(delays, expected);
  }
  EXPECT_EQ(create_weighted_space(read_workload("small-huarong-dao-step")), nullptr);
}

TEST(PositionSpaceTest, GivesWideKeysDistinctPrefixesWhileTheTopPieceStays) {
  const Puzzle puzzle = parse_toml_puzzle("start = '''\nAA...\nAABB.\n.....\n....C'''").puzzle;
  const auto space = create_position_space(puzzle, /*word_bit_limit=*/1);
  ASSERT_EQ(space->get_key_word_count(), 3);
  std::set<KeyWord> prefixes;
  for (CellIndex cell = 10; cell < 14; ++cell) {
    prefixes.insert(space->encode_position({0, cell, 19}).back());
  }
  EXPECT_EQ(prefixes.size(), 4);
}

TEST(PositionSpaceTest, PutsTheLeastMobilePieceInTheMostSignificantBits) {
  const Puzzle puzzle = parse_toml_puzzle("start = '''\nB....\n.....\n.AA..\n.AA..'''").puzzle;
  const auto space = create_position_space(puzzle);
  EXPECT_LT(space->encode_position({19, 11}), space->encode_position({0, 12}));
}

TEST(PositionSpaceTest, ChangesTheTopBitPlaneOnlyIfATileCrossesTheNarrowestCut) {
  const Puzzle puzzle = read_workload("tiles-2x7-44g");
  const auto space = create_position_space(puzzle);
  const auto read_top_plane = [&](const Position& position) {
    return space->encode_position(position).front() >> (3 * position.size());
  };
  // Tile i is at cell i + 1, and each tile of the first row moves left in turn.
  Position position = get_start_position(puzzle);
  std::vector<std::size_t> crossing_tiles;
  for (std::size_t tile = 0; tile < 6; ++tile) {
    const KeyWord top_plane = read_top_plane(position);
    --position[tile];
    if (read_top_plane(position) != top_plane) crossing_tiles.push_back(tile);
  }
  EXPECT_EQ(crossing_tiles, std::vector<std::size_t>{2});
}

}  // namespace
}  // namespace neroli
