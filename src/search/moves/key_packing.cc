#include "search/moves/key_packing.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neroli {
namespace {

// Returns the first index of the longest run of last fields that has at most `bit_limit` bits.
std::size_t find_run_start(std::span<const int> widths, int bit_limit) {
  std::size_t first = widths.size();
  while (first > 0 && widths[first - 1] <= bit_limit) bit_limit -= widths[--first];
  return first;
}

// Returns the widths of each word's fields, from the top word on. All words but the last are full.
std::vector<std::span<const int>> divide_fields(std::span<const int> widths, int word_bit_limit) {
  std::vector<std::span<const int>> words;
  std::size_t first = 0;
  int bit_count = 0;
  for (std::size_t index = 0; index < widths.size(); bit_count += widths[index++]) {
    if (bit_count == 0 || bit_count + widths[index] <= word_bit_limit) continue;
    words.push_back(widths.subspan(first, index - first));
    first = index;
    bit_count = 0;
  }
  words.push_back(widths.subspan(first));
  return words;
}

}  // namespace

KeyField assign_column(KeyField field, std::size_t first_column,
                       std::vector<std::size_t>& word_indices) {
  const std::size_t index =
      std::ranges::find(word_indices, field.word_index) - word_indices.begin();
  if (index == word_indices.size()) word_indices.push_back(field.word_index);
  field.word_index = first_column + index;
  return field;
}

KeyPacking pack_fields(std::span<const int> widths, int word_bit_limit, int unhashed_bit_count) {
  std::vector<std::span<const int>> words = divide_fields(widths, word_bit_limit);
  // Keys that differ only in word 0 are the cheapest to sort, so a middle word gets the spare bits.
  if (words.size() > 2) {
    const std::size_t first =
        std::min(find_run_start(widths, word_bit_limit), widths.size() - words.back().size());
    words = divide_fields(widths.first(first), word_bit_limit);
    words.push_back(widths.subspan(first));
  }
  KeyPacking packing;
  packing.word_count = words.size();
  std::vector<int> bit_counts(words.size());
  std::size_t word_index = words.size();
  for (const std::span<const int> word_widths : words) {
    int shift = bit_counts[--word_index] = std::reduce(word_widths.begin(), word_widths.end());
    for (const int width : word_widths) {
      shift -= width;
      packing.fields.push_back({word_index, shift, (KeyWord{1} << width) - 1});
    }
  }
  bit_counts.pop_back();
  packing.prefix_hash = PrefixHash(bit_counts, unhashed_bit_count);
  return packing;
}

KeyPacking pack_rotated_fields(std::span<const int> widths, int word_bit_limit) {
  KeyPacking best = pack_fields(widths, word_bit_limit);
  // Of the runs that give two words, the last that precedes the unhashed bits wins.
  for (std::size_t end = 1; end <= find_run_start(widths, kMinUnhashedBitCount + 2); ++end) {
    const std::size_t first = find_run_start(widths.first(end), word_bit_limit);
    std::vector<int> rotated(widths.begin(), widths.end());
    std::ranges::rotate(std::span(rotated).first(end), std::span(rotated).subspan(first).begin());
    KeyPacking packing = pack_fields(rotated, word_bit_limit);
    if (packing.word_count != 2) continue;
    const std::span fields = std::span(packing.fields).first(end);
    std::ranges::rotate(fields, fields.subspan(end - first).begin());
    best = std::move(packing);
  }
  return best;
}

}  // namespace neroli
