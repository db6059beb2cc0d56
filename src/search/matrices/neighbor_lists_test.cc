#include "search/matrices/neighbor_lists.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace neroli {
namespace {

// The offsets pass 2^16, and the repeats of one group of lines would too.
TEST(NeighborListsTest, HoldsLongListsWithTheDirectMovesFirst) {
  constexpr std::uint16_t kLineCount = 500;
  for (const int repeat_count : {0, 20}) {
    NeighborWriter writer;
    std::vector<std::vector<std::uint16_t>> expected_lists(kLineCount);
    for (std::uint16_t line = 0; line < kLineCount; ++line) {
      for (std::uint16_t target = 0; target < line; ++target) {
        const bool is_direct = repeat_count == 0 || target % 3 == 0;
        for (int repeat = 0; repeat < (is_direct ? 1 : repeat_count); ++repeat)
          writer.add_move(line, target, is_direct);
        expected_lists[line].push_back(target);
      }
    }
    const auto [words, max_list_size] = writer.write_lists(kLineCount);
    EXPECT_EQ(max_list_size, kLineCount - 1);
    const NeighborLists lists(words.data(), kLineCount);
    for (std::uint16_t line = 0; line < kLineCount; ++line) {
      const auto list = lists.get_list(line);
      std::vector<std::uint16_t> sorted_list(list.begin(), list.end());
      std::ranges::sort(sorted_list);
      ASSERT_EQ(sorted_list, expected_lists[line]) << "line=" << line;
      ASSERT_EQ(lists.count_direct_moves(line), repeat_count == 0 ? line : (line + 2) / 3);
      for (const std::uint16_t target : list.first(lists.count_direct_moves(line)))
        ASSERT_TRUE(repeat_count == 0 || target % 3 == 0) << "line=" << line;
    }
  }
}

}  // namespace
}  // namespace neroli
