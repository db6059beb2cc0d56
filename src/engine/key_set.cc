#include "engine/key_set.h"

#include <algorithm>

namespace neroli {
namespace {

std::vector<KeyWord> filter_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                 std::size_t key_word_count, bool keeps_common_keys) {
  std::vector<KeyWord> result;
  for (; !left.empty(); left = left.subspan(key_word_count)) {
    const std::span<const KeyWord> key = left.first(key_word_count);
    const auto precedes_key = [&](std::span<const KeyWord> other) {
      return std::lexicographical_compare(other.rbegin(), other.rend(), key.rbegin(), key.rend());
    };
    while (!right.empty() && precedes_key(right.first(key_word_count))) {
      right = right.subspan(key_word_count);
    }
    const bool is_common = !right.empty() && std::ranges::equal(key, right.first(key_word_count));
    if (is_common == keeps_common_keys) result.insert(result.end(), key.begin(), key.end());
  }
  return result;
}

}  // namespace

std::vector<KeyWord> intersect_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                    std::size_t key_word_count) {
  return filter_keys(left, right, key_word_count, true);
}

std::vector<KeyWord> subtract_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                   std::size_t key_word_count) {
  return filter_keys(left, right, key_word_count, false);
}

}  // namespace neroli
