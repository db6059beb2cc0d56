#include "search/matrices/word_pool.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(WordPoolTest, ChargesEqualArraysOnceAndOnlyWhileTheyAreUsed) {
  const MemoryAccountant accountant;
  WordPool pool(accountant);
  std::vector<std::uint32_t> words(1000, 7);
  SharedWords first = pool.share_words(words);
  const std::uint64_t array_bytes = accountant.get_reserved_bytes();
  EXPECT_GE(array_bytes, 4000);
  pool.remove_expired_entries();
  SharedWords equal = pool.share_words(words);
  EXPECT_EQ(equal.data, first.data);

  words.back() = 8;
  const SharedWords different = pool.share_words(words);
  EXPECT_EQ(different.get_words().back(), 8);
  EXPECT_EQ(first.get_words().back(), 7);
  first = {};
  EXPECT_EQ(accountant.get_reserved_bytes(), 2 * array_bytes);
  equal = {};
  EXPECT_EQ(accountant.get_reserved_bytes(), array_bytes);
}

}  // namespace
}  // namespace neroli
