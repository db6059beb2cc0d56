// Quicksort down to parts that fit the first-level cache, then a sorting network on each part.

#include "search/keys/word_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <type_traits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/keys/word_sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_bits-inl.h"
#include "search/keys/simd_compress-inl.h"
#include "search/keys/sorting_network-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

constexpr std::size_t kMaxNetworkSize = 2048;

// AVX2 has no minimum of 64-bit integers, but positive doubles are ordered like their bit patterns.
constexpr KeyWord kDoubleMask = (KeyWord{1} << 61) - 1;

// Lets `write_lanes` write `size` lanes, and returns them ascending. One more lane is writable.
template <typename Lane>
HWY_INLINE Lane* sort_lanes(std::size_t size, KeyBuffer& scratch, const auto& write_lanes) {
  using Network = SortingNetwork<Lane>;
  constexpr std::size_t kTileSize = Network::kTileRowCount * Network::kLaneCount;
  const std::size_t padded_size = hwy::RoundUpTo(size, kTileSize);
  Lane* lanes = reinterpret_cast<Lane*>(scratch.reserve_words(padded_size + kTileSize));
  write_lanes(lanes);
  std::fill_n(lanes + size, kTileSize, std::numeric_limits<Lane>::max());
  Network::sort_rows(lanes, padded_size / Network::kLaneCount);
  return lanes;
}

// Writes the distinct words, ascending, to `output`, which may overlap them. Returns their count.
// Precondition: they differ only in the bits of kDoubleMask.
HWY_INLINE std::size_t sort_as_doubles(std::span<const KeyWord> words, KeyWord* output,
                                       KeyBuffer& scratch) {
  // The high bits of a double become 001, so that it is not subnormal, infinite or NaN.
  const KeyWord flipped_bits = (words[0] & ~kDoubleMask) ^ (kDoubleMask + 1);
  const std::size_t size = words.size();
  const double* lanes = sort_lanes<double>(size, scratch, [&](double* unsorted_lanes) HWY_ATTR {
    for (std::size_t index = 0; index < size; ++index) {
      unsorted_lanes[index] = std::bit_cast<double>(words[index] ^ flipped_bits);
    }
  });
  const WordTag tag;
  const auto load_words = [&](std::size_t index) HWY_ATTR {
    return hn::BitCast(tag, hn::LoadU(hn::Rebind<double, WordTag>(), lanes + index));
  };
  std::size_t count = 0;
  std::size_t index = 0;
  for (; index + kWordLaneCount < size; index += kWordLaneCount) {
    const auto bits = load_words(index);
    const auto is_last = hn::Ne(bits, load_words(index + 1));
    count += store_compressed(hn::Xor(bits, hn::Set(tag, flipped_bits)), is_last, output + count);
  }
  for (; index < size; ++index) {
    output[count] = std::bit_cast<KeyWord>(lanes[index]) ^ flipped_bits;
    count += index + 1 == size || lanes[index] != lanes[index + 1] ? 1 : 0;
  }
  return count;
}

// Like sort_as_doubles, for words that differ only in `varying_bits`, which are at most 32.
HWY_INLINE std::size_t sort_as_half_words(std::span<const KeyWord> words, KeyWord varying_bits,
                                          KeyWord* output, KeyBuffer& scratch) {
  const KeyWord constant_bits = words[0] & ~varying_bits;
  const std::size_t size = words.size();
  auto* lanes =
      sort_lanes<std::uint32_t>(size, scratch, [&](std::uint32_t* unsorted_lanes) HWY_ATTR {
#pragma GCC unroll 8
        for (const KeyWord word : words) *unsorted_lanes++ = extract_bits(word, varying_bits);
      });
  lanes[size] = ~lanes[size - 1];
  KeyWord* output_end = output;
#pragma GCC unroll 8
  for (const std::uint32_t* lane = lanes; lane != lanes + size; ++lane) {
    *output_end = deposit_bits(lane[0], varying_bits) | constant_bits;
    output_end += lane[0] != lane[1] ? 1 : 0;
  }
  return output_end - output;
}

HWY_INLINE KeyWord find_varying_bits(std::span<const KeyWord> words) {
  KeyWord varying_bits = 0;
  for (const KeyWord word : words) varying_bits |= word ^ words[0];
  return varying_bits;
}

// Returns the median of evenly spaced samples.
KeyWord choose_pivot(std::span<const KeyWord> words) {
  constexpr std::size_t kSampleCount = 9;
  std::array<KeyWord, kSampleCount> samples{};
  const std::size_t stride = words.size() / kSampleCount;
  for (std::size_t index = 0; index < kSampleCount; ++index)
    samples[index] = words[(index * stride) + (stride / 2)];
  const auto get_median = [](KeyWord first, KeyWord second, KeyWord third) {
    return std::max(std::min(first, second), std::min(std::max(first, second), third));
  };
  return get_median(get_median(samples[0], samples[3], samples[6]),
                    get_median(samples[1], samples[4], samples[7]),
                    get_median(samples[2], samples[5], samples[8]));
}

// Moves the lanes that are not in `mask_bits` to the front, and the others to the back.
HWY_INLINE hn::Vec<WordTag> partition_lanes(hn::Vec<WordTag> words,
                                            [[maybe_unused]] std::size_t mask_bits) {
#if HWY_TARGET == HWY_SCALAR
  return words;
#else
  // AVX2 permutes only 32-bit lanes by a variable index.
  using Index = std::conditional_t<HWY_TARGET <= HWY_AVX3, std::uint8_t, std::uint32_t>;
  constexpr std::size_t kIndexesPerLane = HWY_TARGET <= HWY_AVX3 ? 1 : 2;
  alignas(64) static constexpr auto kPermutations = [] {
    std::array<std::array<Index, kWordLaneCount * kIndexesPerLane>, 1 << kWordLaneCount>
        permutations{};
    for (std::size_t mask = 0; mask < permutations.size(); ++mask) {
      std::size_t count = 0;
      for (const std::size_t side : {0, 1}) {
        for (Index index = 0; index < kWordLaneCount * kIndexesPerLane; ++index) {
          if ((mask >> (index / kIndexesPerLane) & 1) == side) permutations[mask][count++] = index;
        }
      }
    }
    return permutations;
  }();
#if HWY_TARGET <= HWY_AVX3
  return hn::TableLookupLanes(
      words, hn::IndicesFromVec(WordTag(), load_bytes(kPermutations[mask_bits].data())));
#else
  return permute_words(words, hn::SetTableIndices(HalfWordTag(), kPermutations[mask_bits].data()));
#endif
#endif
}

// Writes the words up to `pivot`, then the others, to `output`. Returns the count of the former.
std::size_t partition_around(std::span<const KeyWord> words, KeyWord pivot, KeyWord* output) {
  const WordTag tag;
  KeyWord* low_end = output;
  KeyWord* high_start = output + words.size();
  std::size_t index = 0;
  // Consecutive stores to one side are faster than alternating ones.
  constexpr std::size_t kVectorCount = 4;
  for (; index + ((kVectorCount + 1) * kWordLaneCount) <= words.size();) {
    hn::Vec<WordTag> vectors[kVectorCount];
    std::array<std::size_t, kVectorCount> high_counts;
#pragma GCC unroll 4
    for (std::size_t vector = 0; vector < kVectorCount; ++vector, index += kWordLaneCount) {
      const auto lanes = hn::LoadU(tag, &words[index]);
      const unsigned high_bits = get_mask_bits(hn::Gt(lanes, hn::Set(tag, pivot)));
      vectors[vector] = partition_lanes(lanes, high_bits);
      high_counts[vector] = std::popcount(high_bits);
      hn::StoreU(vectors[vector], tag, low_end);
      low_end += kWordLaneCount - high_counts[vector];
    }
#pragma GCC unroll 4
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      hn::StoreU(vectors[vector], tag, high_start - kWordLaneCount);
      high_start -= high_counts[vector];
    }
  }
  for (const KeyWord word : words.subspan(index)) {
    *low_end = high_start[-1] = word;
    low_end += static_cast<std::size_t>(word <= pivot);
    high_start -= static_cast<std::size_t>(word > pivot);
  }
  return low_end - output;
}

// Like sort_as_doubles, for any words. `spare` has as many words as `words`; the two swap roles at
// each level. The network also takes over after `level_limit` levels, which bounds the cost of bad
// pivots.
std::size_t sort_part(std::span<KeyWord> words, KeyWord* spare, int level_limit, KeyWord* output,
                      KeyBuffer& scratch) {
  if (words.empty()) return 0;
  KeyWord pivot = 0;
  if (words.size() > kMaxNetworkSize && level_limit > 0) {
    pivot = choose_pivot(words);
  } else {
    const KeyWord varying_bits = find_varying_bits(words);
    if (std::popcount(varying_bits) <= 32)
      return sort_as_half_words(words, varying_bits, output, scratch);
    if (varying_bits <= kDoubleMask) return sort_as_doubles(words, output, scratch);
    // Neither part will vary in the top bit.
    const KeyWord top_bit = std::bit_floor(varying_bits);
    pivot = (words[0] & ~top_bit) | (top_bit - 1);
  }
  const std::size_t low_count = partition_around(words, pivot, spare);
  const std::span<KeyWord> parts(spare, words.size());
  const std::size_t count =
      sort_part(parts.first(low_count), words.data(), level_limit - 1, output, scratch);
  return count + sort_part(parts.subspan(low_count), words.data() + low_count, level_limit - 1,
                           output + count, scratch);
}

std::size_t sort_and_count_words(std::span<KeyWord> words, SortScratch& scratch) {
  return sort_part(words, scratch.partitions.reserve_words(words.size()),
                   std::bit_width(words.size()), words.data(), scratch.network);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(sort_and_count_words);

std::span<KeyWord> sort_unique_words(std::span<KeyWord> words, SortScratch& scratch) {
  if (words.size() <= 1) return words;
  return words.first(HWY_DYNAMIC_DISPATCH(sort_and_count_words)(words, scratch));
}

}  // namespace neroli
#endif
