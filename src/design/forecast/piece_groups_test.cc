#include "design/forecast/piece_groups.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "design/test_helpers.h"

namespace neroli {
namespace {

TEST(PieceGroupsTest, ArraysOfTheMostPiecesOnTheLargestBoardTakeUnder3MiB) {
  std::string start;
  for (int cell = 0; cell < kMaxBoardSide * kMaxBoardSide; ++cell) {
    start += cell < 255 ? fmt::format("p{}", cell) : ".";
    start += (cell + 1) % kMaxBoardSide == 0 ? '\n' : ' ';
  }
  const Puzzle puzzle =
      parse_test_puzzle(fmt::format("distinct = true\nstart = '''\n{}'''", start)).puzzle;
  const std::vector<PieceGroup> groups = create_piece_groups(puzzle);
  ASSERT_EQ(groups.size(), 255);
  std::map<const void*, std::size_t> sizes_by_address;
  for (const PieceGroup& group : groups) {
    for (const GroupMember& member : group) {
      sizes_by_address[member.completion_counts.data()] =
          std::span(member.completion_counts).size_bytes() +
          std::span(member.next_anchors).size_bytes();
    }
  }
  std::size_t byte_count = 0;
  for (const auto& [address, size] : sizes_by_address) byte_count += size;
  EXPECT_LT(byte_count, std::size_t{3} << 20);
}

}  // namespace
}  // namespace neroli
