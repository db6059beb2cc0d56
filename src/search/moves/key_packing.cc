#include "search/moves/key_packing.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace neroli {

KeyField assign_column(KeyField field, std::size_t first_column,
                       std::vector<std::size_t>& word_indices) {
  const std::size_t index =
      std::ranges::find(word_indices, field.word_index) - word_indices.begin();
  if (index == word_indices.size()) word_indices.push_back(field.word_index);
  field.word_index = first_column + index;
  return field;
}

KeyPacking pack_fields(std::span<const int> widths, int word_bit_limit) {
  // First pass: word_index counts from the top word, and shift from the top of the used bits.
  KeyPacking packing;
  std::vector<int> used_bit_counts{0};
  for (const int width : widths) {
    if (used_bit_counts.back() > 0 && used_bit_counts.back() + width > word_bit_limit) {
      used_bit_counts.push_back(0);
    }
    used_bit_counts.back() += width;
    packing.fields.push_back({.word_index = used_bit_counts.size() - 1,
                              .shift = used_bit_counts.back(),
                              .value_mask = (KeyWord{1} << width) - 1});
  }
  packing.word_count = std::bit_ceil(used_bit_counts.size());
  for (KeyField& field : packing.fields) {
    field.shift = used_bit_counts[field.word_index] - field.shift;
    const bool is_in_last_word = field.word_index + 1 == used_bit_counts.size();
    field.word_index = is_in_last_word ? 0 : packing.word_count - 1 - field.word_index;
  }
  return packing;
}

KeyPacking pack_rotated_fields(std::span<const int> widths, int word_bit_limit) {
  // Returns the first index of the longest run of fields before `end` that has at most `bit_limit`
  // bits.
  const auto find_run_start = [&](std::size_t end, int bit_limit) {
    while (end > 0 && widths[end - 1] <= bit_limit) bit_limit -= widths[--end];
    return end;
  };
  KeyPacking best = pack_fields(widths, word_bit_limit);
  // Of the runs that give the fewest words, the last that precedes the unhashed bits wins.
  for (std::size_t end = 1; end <= find_run_start(widths.size(), kUnhashedBitCount + 2); ++end) {
    const std::size_t first = find_run_start(end, word_bit_limit);
    std::vector<int> rotated(widths.begin(), widths.end());
    std::ranges::rotate(std::span(rotated).first(end), std::span(rotated).subspan(first).begin());
    KeyPacking packing = pack_fields(rotated, word_bit_limit);
    if (packing.word_count == 1 || packing.word_count > best.word_count) continue;
    const std::span fields = std::span(packing.fields).first(end);
    std::ranges::rotate(fields, fields.subspan(end - first).begin());
    best = std::move(packing);
  }
  return best;
}

}  // namespace neroli
