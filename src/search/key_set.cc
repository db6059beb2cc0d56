#include "search/key_set.h"

#include <bit>

#include "search/key_array.h"

namespace neroli {

void KeySet::reset_keys(std::size_t expected_key_count) {
  keys_.clear();
  resize_slots(expected_key_count);
}

std::span<const KeyWord> KeySet::insert_keys(std::span<const KeyWord> keys) {
  const std::size_t initial_size = keys_.get_size();
  const std::size_t max_key_count = (initial_size + keys.size()) / key_word_count_;
  if (max_key_count * 4 > slots_.size() * 3) resize_slots(max_key_count);
  for (std::size_t offset = 0; offset < keys.size(); offset += key_word_count_) {
    const auto key = keys.subspan(offset, key_word_count_);
    if (insert_key(key, keys_.get_size())) keys_.append_words(key);
  }
  return keys_.get_words().subspan(initial_size);
}

void KeySet::resize_slots(std::size_t key_count) {
  slots_.assign(std::bit_ceil((key_count * 2) + 2), 0);
  for (std::size_t offset = 0; offset < keys_.get_size(); offset += key_word_count_) {
    insert_key(keys_.get_words().subspan(offset, key_word_count_), offset);
  }
}

bool KeySet::insert_key(std::span<const KeyWord> key, std::size_t offset) {
  const std::uint64_t hash = (hash_key(key) * kHashMultiplier) >> 32;
  for (std::size_t index = (hash * slots_.size()) >> 32;;
       index = (index + 1) & (slots_.size() - 1)) {
    const std::uint64_t slot = slots_[index];
    if (slot == 0) {
      slots_[index] = (hash << 32) | (offset + key_word_count_);
      return true;
    }
    if (slot >> 32 == hash &&
        std::ranges::equal(key, keys_.get_words().first(slot & 0xFFFFFFFF).last(key_word_count_))) {
      return false;
    }
  }
}

}  // namespace neroli
