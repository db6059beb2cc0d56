#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/key_array.h"
#include "search/key_buffer.h"
#include "search/key_sorter.h"

namespace neroli {

// An exact set of one-word keys. A record has the keys that differ only in their low kLowBitCount
// bits, as a bitmap, so only records are sorted. journal/bitmap-records.md has the measurements.
class RecordTable {
 public:
  void reset_keys(std::size_t expected_key_count) {
    records_.assign(1, Record{});
    slots_.assign(std::bit_ceil((2 * expected_key_count) + (4 * kBatchKeyCount)), 0);
  }

  // Marks `keys` as known if kIsKnown, otherwise as generated.
  template <bool kIsKnown>
  void insert_keys(std::span<const KeyWord> keys) {
    while (!keys.empty()) {
      const auto batch = keys.first(std::min(keys.size(), kBatchKeyCount));
      keys = keys.subspan(batch.size());
      if (2 * (records_.size() + batch.size()) > slots_.size()) grow_slots();
      std::array<std::uint32_t, kBatchKeyCount> indexes;
      for (std::size_t row = 0; row < batch.size(); ++row) {
        indexes[row] = slots_[get_home_slot(batch[row] >> kLowBitCount)];
      }
      for (std::size_t row = 0; row < batch.size(); ++row) {
        const KeyWord key = batch[row];
        Record* record = &records_[indexes[row]];
        if (record->tag != key >> kLowBitCount) record = &find_record(key >> kLowBitCount);
        (kIsKnown ? record->known : record->generated)[key / 64 % kMaskWordCount] |= KeyWord{1}
                                                                                     << (key % 64);
      }
    }
  }

  // Appends the generated keys that are not known to `keys`, ascending.
  void list_new_keys(KeySorter& sorter, KeyBuffer& keys) {
    KeyWord* tags = tags_.reserve_words(records_.size());
    std::size_t tag_count = 0;
    for (Record& record : records_) {
      KeyWord new_bits = 0;
      for (std::size_t word = 0; word < kMaskWordCount; ++word) {
        new_bits |= record.generated[word] &= ~record.known[word];
      }
      tags[tag_count] = record.tag;
      tag_count += new_bits != 0 ? 1 : 0;
    }
    for (const KeyWord tag : sorter.sort_unique_keys({tags, tag_count})) {
      const Record& record = find_record(tag);
      KeyWord* const first = keys.reserve_words(64 * kMaskWordCount);
      KeyWord* end = first;
      for (std::size_t word = 0; word < kMaskWordCount; ++word) {
        for (KeyWord bits = record.generated[word]; bits != 0; bits &= bits - 1) {
          *end++ = (tag << kLowBitCount) | (word * 64) | std::countr_zero(bits);
        }
      }
      keys.commit_words(end - first);
    }
  }

 private:
  static constexpr int kLowBitCount = 6;
  static constexpr std::size_t kMaskWordCount = (1 << kLowBitCount) / 64;
  static constexpr std::size_t kBatchKeyCount = 64;

  struct Record {
    KeyWord tag = kMaxPrefix;
    std::array<KeyWord, kMaskWordCount> known{};
    std::array<KeyWord, kMaskWordCount> generated{};
  };

  [[nodiscard]] std::size_t get_home_slot(KeyWord tag) const {
    return (((tag * kHashMultiplier) >> 32) * slots_.size()) >> 32;
  }

  std::uint32_t& find_slot(KeyWord tag) {
    std::size_t slot = get_home_slot(tag);
    while (slots_[slot] != 0 && records_[slots_[slot]].tag != tag)
      slot = (slot + 1) & (slots_.size() - 1);
    return slots_[slot];
  }

  Record& find_record(KeyWord tag) {
    std::uint32_t& index = find_slot(tag);
    if (index == 0) {
      index = static_cast<std::uint32_t>(records_.size());
      records_.push_back({.tag = tag});
    }
    return records_[index];
  }

  void grow_slots() {
    slots_.assign(2 * slots_.size(), 0);
    for (std::uint32_t index = 1; index < records_.size(); ++index)
      find_slot(records_[index].tag) = index;
  }

  std::vector<Record> records_;  // Record 0 matches no key.
  std::vector<std::uint32_t> slots_;
  KeyBuffer tags_;
};

}  // namespace neroli
