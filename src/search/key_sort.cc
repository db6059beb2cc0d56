#include <hwy/contrib/sort/vqsort.h>
#include <hwy/targets.h>

#include <algorithm>
#include <vector>

#include "search/run.h"

namespace neroli {
namespace {

// Sorts (word, key index) pairs by word `word_index` of their keys, and ties by the lower words.
// Appends each distinct key to `output`.
void sort_by_word(std::span<hwy::uint128_t> entries, std::span<const KeyWord> keys,
                  std::size_t key_word_count, std::size_t word_index, const hwy::Sorter& sorter,
                  std::vector<KeyWord>& output) {
  for (hwy::uint128_t& entry : entries) entry.hi = keys[entry.lo + word_index];
  // VQSort has no scalar implementation for 128-bit keys.
  if (entries.size() < 64 || (hwy::SupportedTargets() & ~(HWY_SCALAR | HWY_EMU128)) == 0) {
    std::ranges::sort(entries, {}, [](const hwy::uint128_t& entry) { return entry.hi; });
  } else {
    sorter(entries.data(), entries.size(), hwy::SortAscending());
  }
  for (std::size_t first = 0, end = 0; first < entries.size(); first = end) {
    while (end < entries.size() && entries[end].hi == entries[first].hi) ++end;
    if (end - first > 1 && word_index > 0) {
      sort_by_word(entries.subspan(first, end - first), keys, key_word_count, word_index - 1,
                   sorter, output);
    } else {
      const auto key = keys.subspan(entries[first].lo, key_word_count);
      output.insert(output.end(), key.begin(), key.end());
    }
  }
}

}  // namespace

std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count) {
  if (keys.size() <= key_word_count) return keys;
  const hwy::Sorter sorter;
  if (key_word_count == 1) {
    sorter(keys.data(), keys.size(), hwy::SortAscending());
    return keys.first(keys.size() - std::ranges::unique(keys).size());
  }
  std::vector<hwy::uint128_t> entries(keys.size() / key_word_count);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].lo = index * key_word_count;
  }
  std::vector<KeyWord> output;
  output.reserve(keys.size());
  sort_by_word(entries, keys, key_word_count, key_word_count - 1, sorter, output);
  std::ranges::copy(output, keys.begin());
  return keys.first(output.size());
}

}  // namespace neroli
