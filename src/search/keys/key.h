#pragma once

#include <cstdint>
#include <vector>

namespace neroli {

// A key is an exact, canonical encoding of a position in get_key_word_count() 64-bit words, least
// significant word first. Keys are ordered as unsigned integers, and an array of keys is their
// concatenated words. The last word of a key is its prefix.
using KeyWord = std::uint64_t;
using Key = std::vector<KeyWord>;

// The count and an order-independent checksum of a multiset of keys. Digests of disjoint parts add.
struct KeyDigest {
  std::uint64_t count = 0;
  std::uint64_t checksum = 0;

  KeyDigest& operator+=(const KeyDigest& other) {
    count += other.count;
    checksum += other.checksum;
    return *this;
  }
  KeyDigest& operator-=(const KeyDigest& other) {
    count -= other.count;
    checksum -= other.checksum;
    return *this;
  }
  bool operator==(const KeyDigest&) const = default;
};

}  // namespace neroli
