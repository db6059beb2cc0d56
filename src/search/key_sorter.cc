#include "search/key_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "search/key_array.h"
#include "search/run.h"
#include "search/word_sort.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxComparisonSortSize = 8;

// Each entry is the index of a key. Packs as many of the keys' most significant varying bits as fit
// above the index, sorts those single words, and recurses on ties. Writes the distinct keys to
// `output` and returns their end.
KeyWord* sort_wide_keys(std::span<KeyWord> entries, std::span<const KeyWord> keys,
                        auto key_word_count, SortScratch& scratch, KeyWord* output) {
  const int index_bit_count = std::bit_width(keys.size() / key_word_count);
  const KeyWord index_mask = (KeyWord{1} << index_bit_count) - 1;
  const auto get_key = [&](KeyWord entry) {
    return keys.subspan((entry & index_mask) * key_word_count, key_word_count);
  };

  if (entries.size() <= kMaxComparisonSortSize) {
    const auto is_less = [&](KeyWord left, KeyWord right) {
      return std::ranges::lexicographical_compare(std::views::reverse(get_key(left)),
                                                  std::views::reverse(get_key(right)));
    };
    std::ranges::sort(entries, is_less);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (index > 0 && !is_less(entries[index - 1], entries[index])) continue;
      copy_key(get_key(entries[index]).data(), key_word_count, output);
      output += key_word_count;
    }
    return output;
  }

  int free_bit_count = 64 - index_bit_count;
  bool has_unpacked_bits = false;
  for (std::size_t word_index = key_word_count; word_index-- > 0 && !has_unpacked_bits;) {
    const KeyWord first_word = get_key(entries[0])[word_index];
    KeyWord varying_bits = 0;
    for (const KeyWord entry : entries) varying_bits |= get_key(entry)[word_index] ^ first_word;
    if (varying_bits == 0) continue;
    const int end_bit = std::bit_width(varying_bits);
    const int varying_bit_count = end_bit - std::countr_zero(varying_bits);
    const int bit_count = std::min(varying_bit_count, free_bit_count);
    has_unpacked_bits = bit_count < varying_bit_count;
    free_bit_count -= bit_count;
    if (bit_count == 0) break;
    for (KeyWord& entry : entries) {
      const KeyWord bits = get_key(entry)[word_index] << (64 - end_bit) >> (64 - bit_count);
      entry |= bits << (index_bit_count + free_bit_count);
    }
  }

  sort_unique_words(entries, scratch);
  for (std::size_t first = 0, end = 1; first < entries.size(); first = end++) {
    while (end < entries.size() && (entries[end] ^ entries[first]) <= index_mask) ++end;
    if (has_unpacked_bits && end - first > 1) {
      const auto ties = entries.subspan(first, end - first);
      for (KeyWord& entry : ties) entry &= index_mask;
      output = sort_wide_keys(ties, keys, key_word_count, scratch, output);
    } else {
      copy_key(get_key(entries[first]).data(), key_word_count, output);
      output += key_word_count;
    }
  }
  return output;
}

}  // namespace

std::span<KeyWord> KeySorter::sort_unique_keys(std::span<KeyWord> keys) {
  if (keys.size() <= key_word_count_) return keys;
  if (key_word_count_ == 1) return sort_unique_words(keys, scratch_);
  const std::size_t key_count = keys.size() / key_word_count_;
  const std::span<KeyWord> entries(entries_.reserve_words(key_count), key_count);
  std::iota(entries.begin(), entries.end(), 0);
  KeyWord* sorted_keys = sorted_keys_.reserve_words(keys.size());
  const KeyWord* end = specialize_word_count(key_word_count_, [&](auto word_count) {
    return sort_wide_keys(entries, keys, word_count, scratch_, sorted_keys);
  });
  std::copy_n(sorted_keys, end - sorted_keys, keys.begin());
  return keys.first(end - sorted_keys);
}

std::span<KeyWord> sort_unique_keys(std::span<KeyWord> keys, std::size_t key_word_count) {
  return KeySorter(key_word_count).sort_unique_keys(keys);
}

}  // namespace neroli
