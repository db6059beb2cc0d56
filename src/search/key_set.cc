#include "search/key_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "search/key_array.h"

namespace neroli {
namespace {

constexpr std::size_t kBatchKeyCount = 128;

std::uint32_t hash_for_slot(std::span<const KeyWord> key) {
  return static_cast<std::uint32_t>(hash_key(key) >> 32);
}

std::size_t get_home_index(std::uint64_t hash, std::size_t slot_count) {
  return (hash * slot_count) >> 32;
}

}  // namespace

void KeySet::reset_keys(std::size_t expected_key_count) {
  keys_.clear();
  slots_.assign(std::bit_ceil((expected_key_count * 3) + 2), 0);
}

std::span<const KeyWord> KeySet::insert_keys(std::span<const KeyWord> keys) {
  const std::size_t initial_size = keys_.get_size();
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatchKeyCount * key_word_count_));
    keys = keys.subspan(batch.size());
    const std::size_t max_key_count = (keys_.get_size() + batch.size()) / key_word_count_;
    if (max_key_count * 2 > slots_.size()) resize_slots(max_key_count);
    specialize_word_count(key_word_count_,
                          [&](auto word_count) { insert_batch(batch, word_count); });
  }
  return keys_.get_words().subspan(initial_size);
}

void KeySet::resize_slots(std::size_t key_count) {
  const std::vector<std::uint64_t> old_slots =
      std::exchange(slots_, std::vector<std::uint64_t>(std::bit_ceil(key_count * 3)));
  for (const std::uint64_t slot : old_slots) {
    if (slot == 0) continue;
    std::size_t index = get_home_index(slot >> 32, slots_.size());
    while (slots_[index] != 0) index = (index + 1) & (slots_.size() - 1);
    slots_[index] = slot;
  }
}

void KeySet::insert_batch(std::span<const KeyWord> keys, auto key_word_count) {
  const std::size_t key_count = keys.size() / key_word_count;
  const std::span<std::uint64_t> slots = slots_;
  std::array<std::uint32_t, kBatchKeyCount> hashes;
  for (std::size_t index = 0; index < key_count; ++index) {
    hashes[index] = hash_for_slot(keys.subspan(index * key_word_count, key_word_count));
    __builtin_prefetch(&slots[get_home_index(hashes[index], slots.size())]);
  }

  const std::size_t initial_size = keys_.get_size();
  KeyWord* stored_keys = keys_.reserve_words(keys.size()) - initial_size;
  std::size_t size = initial_size;
  for (std::size_t key_index = 0; key_index < key_count; ++key_index) {
    const KeyWord* key = &keys[key_index * key_word_count];
    const std::uint64_t hash = hashes[key_index];
    for (std::size_t index = get_home_index(hash, slots.size());;
         index = (index + 1) & (slots.size() - 1)) {
      const std::uint64_t slot = slots[index];
      if (slot == 0) {
        copy_key(key, key_word_count, stored_keys + size);
        size += key_word_count;
        slots[index] = (hash << 32) | size;
        break;
      }
      if (slot >> 32 != hash) continue;
      const KeyWord* stored_key = stored_keys + static_cast<std::uint32_t>(slot) - key_word_count;
      KeyWord difference = 0;
      for (std::size_t word = 0; word < key_word_count; ++word)
        difference |= key[word] ^ stored_key[word];
      if (difference == 0) break;
    }
  }
  keys_.commit_words(size - initial_size);
}

}  // namespace neroli
