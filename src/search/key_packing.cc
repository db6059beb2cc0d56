#include "search/key_packing.h"

#include <bit>

namespace neroli {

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

}  // namespace neroli
