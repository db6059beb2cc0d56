#include "search/moves/prefix_hash.h"

#include <algorithm>
#include <array>

#include "search/keys/key_array.h"

namespace neroli {
namespace {

// journal/wide-keys.md compares other values.
constexpr int kSegmentWidth = 32;
constexpr int kMinLevel = 12;
constexpr int kLevelStep = 5;
constexpr int kMaxLevel = 63;

}  // namespace

PrefixHash::PrefixHash(std::span<const int> bit_counts, int unhashed_bit_count)
    : segments_(bit_counts.size()) {
  int segment_count = 0;
  for (std::size_t word = 0; word < bit_counts.size(); ++word) {
    for (int bit = word == 0 ? unhashed_bit_count : 0; bit < bit_counts[word];
         bit += kSegmentWidth) {
      const std::array<KeyWord, 2> seed{static_cast<KeyWord>(++segment_count), 0};
      segments_[word].push_back({static_cast<KeyWord>(bit), (hash_key(seed) >> 32) | 1});
    }
  }
  const int level_range = std::min(kLevelStep * segment_count, kMaxLevel - kMinLevel);
  int index = 0;
  for (std::vector<Segment>& word_segments : segments_) {
    for (Segment& segment : word_segments) {
      segment.shift = 64 - kMinLevel - (level_range * index++ / segment_count);
    }
  }
}

void PrefixHash::toggle_hash(std::span<KeyWord> key) const {
  for (std::size_t word = 0; word < segments_.size(); ++word) {
    for (const Segment& segment : segments_[word]) key.back() ^= segment.hash_word(key[word]);
  }
}

}  // namespace neroli
