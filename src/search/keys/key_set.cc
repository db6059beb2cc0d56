#include "search/keys/key_set.h"

#include "search/keys/key_array.h"

namespace neroli {
namespace {

std::vector<KeyWord> filter_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                                 std::size_t key_word_count, bool keeps_common_keys) {
  std::vector<KeyWord> result;
  for (; !left.empty(); left = left.subspan(key_word_count)) {
    const std::span<const KeyWord> key = left.first(key_word_count);
    while (!right.empty() && is_key_less(right.data(), key.data(), key_word_count)) {
      right = right.subspan(key_word_count);
    }
    const bool is_common =
        !right.empty() && are_keys_equal(key.data(), right.data(), key_word_count);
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

void append_keys_between(std::vector<KeyWord>& keys, std::span<const KeyWord> added_keys,
                         std::span<const KeyWord> lower_key, std::span<const KeyWord> upper_key,
                         std::size_t key_word_count) {
  if (lower_key.empty() && upper_key.empty()) return append_keys(keys, added_keys);
  for (; !added_keys.empty(); added_keys = added_keys.subspan(key_word_count)) {
    const KeyWord* const key = added_keys.data();
    if ((lower_key.empty() || is_key_less(lower_key.data(), key, key_word_count)) &&
        (upper_key.empty() || !is_key_less(upper_key.data(), key, key_word_count)))
      append_keys(keys, added_keys.first(key_word_count));
  }
}

std::optional<std::size_t> find_key_index(std::span<const KeyWord> keys,
                                          std::span<const KeyWord> key) {
  const std::size_t offset = count_words_below(keys, key.size(), key.data());
  if (offset == keys.size() || !are_keys_equal(&keys[offset], key.data(), key.size()))
    return std::nullopt;
  return offset / key.size();
}

}  // namespace neroli
