#include "search/runs/chunk_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "base/bytes.h"
#include "base/errors.h"
#include "search/keys/key_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/runs/chunk_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/keys/simd_compress-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Values are processed in groups that share one byte of a bitmap.
constexpr std::size_t kGroupSize = 8;
constexpr std::size_t kMaxPlaneCount = sizeof(KeyWord);
// The decoder handles this many groups at once, and may read and write past the last value.
constexpr std::size_t kUnrollCount = 2;
using ValueArray = std::array<KeyWord, kMaxChunkWordCount + (2 * kGroupSize)>;

constexpr std::size_t count_groups(std::size_t value_count) {
  return (value_count + kGroupSize - 1) / kGroupSize;
}

// Writes a bitmap of the values that this plane does not exhaust, then, if kHasBytes, the low byte
// of each value. Leaves their remainders in `values` and their number in `count`.
template <bool kHasBytes>
HWY_INLINE std::uint8_t* encode_plane(KeyWord* values, std::size_t& count, std::uint8_t* output) {
  const WordTag tag;
  const hn::Rebind<std::uint8_t, WordTag> byte_tag;
  const std::size_t group_count = count_groups(count);
  std::fill_n(values + count, kGroupSize, 0);
  std::uint8_t* bytes = output + group_count;
  std::size_t remaining_count = 0;
  for (std::size_t group = 0; group < group_count; ++group) {
    unsigned bits = 0;
    for (std::size_t lane = 0; lane < kGroupSize; lane += kWordLaneCount) {
      auto words = hn::LoadU(tag, values + (group * kGroupSize) + lane);
      if constexpr (kHasBytes) {
        hn::StoreU(hn::TruncateTo(byte_tag, words), byte_tag, bytes + (group * kGroupSize) + lane);
        words = hn::ShiftRight<8>(words);
      }
      const auto has_remainder = hn::Ne(words, hn::Zero(tag));
      bits |= get_mask_bits(has_remainder) << lane;
      remaining_count += store_compressed(words, has_remainder, values + remaining_count);
    }
    output[group] = static_cast<std::uint8_t>(bits);
  }
  output = bytes + (kHasBytes ? count : 0);
  count = remaining_count;
  return output;
}

std::size_t encode_payload(std::span<const KeyWord> keys, std::size_t key_word_count,
                           std::uint8_t* payload) {
  HWY_ALIGN ValueArray values;
  std::uint8_t* output = payload;
  std::size_t count = keys.size();
  if (key_word_count == 1) {
    --count;
    for (std::size_t index = 0; index < count; ++index)
      values[index] = keys[index + 1] - keys[index];
  } else {
    std::copy_n(keys.begin(), key_word_count - 1, values.begin());
    values[key_word_count - 1] = 0;
    specialize_word_count(key_word_count, [&](auto word_count) HWY_ATTR {
      for (std::size_t offset = word_count; offset < keys.size(); offset += word_count) {
        for (std::size_t word = 0; word < word_count; ++word) {
          const KeyWord value = keys[offset + word];
          const KeyWord previous_value = keys[offset + word - word_count];
          values[offset + word] =
              word + 1 < word_count ? value ^ previous_value : value - previous_value;
        }
      }
    });
    output = encode_plane<false>(values.data(), count, output);
  }
  while (count > 0) output = encode_plane<true>(values.data(), count, output);
  return output - payload;
}

struct Plane {
  const std::uint8_t* bitmap;  // The bytes, if the plane has any, follow it.
  std::size_t count;
};

// Calls `consume` with the index and the values of each vector of `plane`.
template <bool kHasBytes>
HWY_INLINE void decode_plane(Plane plane, const KeyWord* remainders, const auto& consume) {
  const std::size_t group_count = count_groups(plane.count);
  const std::uint8_t* bytes = plane.bitmap + group_count;
  for (std::size_t first_group = 0; first_group < group_count; first_group += kUnrollCount) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kUnrollCount * kGroupSize; lane += kWordLaneCount) {
      const unsigned bits =
          (plane.bitmap[first_group + (lane / kGroupSize)] >> (lane % kGroupSize)) & kAllLaneBits;
      const std::size_t index = (first_group * kGroupSize) + lane;
      auto words = load_expanded(remainders, static_cast<std::uint8_t>(bits));
      remainders += std::popcount(bits);
      if constexpr (kHasBytes) words = hn::Or(hn::ShiftLeft<8>(words), load_bytes(bytes + index));
      consume(index, words);
    }
  }
}

// Precondition: 8 readable bytes follow the bitmap.
HWY_INLINE std::size_t count_remainders(Plane plane) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < plane.count; index += 64) {
    const auto bits = load_unaligned<std::uint64_t>(plane.bitmap + (index / 8));
    count += std::popcount(bits << (64 - std::min<std::size_t>(64, plane.count - index)));
  }
  return count;
}

// In each group of 2 * kHalf lanes, adds the last sum of the lower half to the upper half.
template <std::size_t kHalf = 1>
HWY_INLINE hn::Vec<WordTag> compute_prefix_sums(hn::Vec<WordTag> words) {
  const WordTag tag;
  if constexpr (kHalf >= kWordLaneCount) {
    return words;
#if HWY_TARGET != HWY_SCALAR
  } else if constexpr (kHalf == 1) {
    return compute_prefix_sums<2>(hn::Add(words, hn::ShiftLeftLanes<1>(tag, words)));
#endif
  } else {
    const auto sums = shuffle_lanes(words, hn::Zero(tag), [](std::size_t lane) {
      return (lane & kHalf) != 0 ? (lane & ~(kHalf - 1)) - 1 : kWordLaneCount + lane;
    });
    return compute_prefix_sums<2 * kHalf>(hn::Add(words, sums));
  }
}

// For two-word keys: XORs the lower words and adds the prefixes.
HWY_INLINE hn::Vec<WordTag> combine_pairs(hn::Vec<WordTag> left, hn::Vec<WordTag> right) {
  return hn::OddEven(hn::Add(left, right), hn::Xor(left, right));
}

// Like compute_prefix_sums, for two-word keys.
template <std::size_t kHalf = 2>
HWY_INLINE hn::Vec<WordTag> accumulate_pairs(hn::Vec<WordTag> words) {
  if constexpr (kHalf >= kWordLaneCount) {
    return words;
  } else {
    const auto sums = shuffle_lanes(words, hn::Zero(WordTag()), [](std::size_t lane) {
      return (lane & kHalf) != 0 ? (lane & ~(kHalf - 1)) - 2 + (lane % 2) : kWordLaneCount + lane;
    });
    return accumulate_pairs<2 * kHalf>(combine_pairs(words, sums));
  }
}

// Returns false if the planes do not fill `payload` exactly. Precondition: 16 readable bytes follow
// `payload`, 16 writable words follow `keys`, and keys.size() <= kMaxChunkWordCount.
bool decode_payload(std::span<const std::uint8_t> payload, KeyWord first_prefix,
                    std::size_t key_word_count, std::span<KeyWord> keys) {
  const WordTag tag;
  const bool is_wide = key_word_count > 1;
  std::array<Plane, kMaxPlaneCount + 1> planes;
  std::size_t plane_count = 0;
  std::size_t size = 0;
  for (std::size_t count = keys.size() - (is_wide ? 0 : 1); count > 0; ++plane_count) {
    if (plane_count == kMaxPlaneCount + (is_wide ? 1 : 0)) return false;
    planes[plane_count] = {payload.data() + size, count};
    size += count_groups(count) + (is_wide && plane_count == 0 ? 0 : count);
    if (size > payload.size()) return false;
    count = count_remainders(planes[plane_count]);
  }
  if (size != payload.size()) return false;

  // Each plane reads the values of the next one, so two arrays alternate.
  HWY_ALIGN std::array<ValueArray, 2> values;
  std::fill_n(values[plane_count % 2].begin(), 2 * kGroupSize, 0);
  for (std::size_t plane = plane_count; plane-- > 1;) {
    KeyWord* output = values[plane % 2].data();
    decode_plane<true>(planes[plane], values[(plane + 1) % 2].data(),
                       [&](std::size_t index, auto words)
                           HWY_ATTR { hn::StoreU(words, tag, output + index); });
  }

  if (key_word_count == 2 && kWordLaneCount > 1) {
    const std::array<KeyWord, 2> first_key{0, first_prefix};
    auto base = hn::LoadDup128(tag, first_key.data());
    decode_plane<false>(planes[0], values[1].data(), [&](std::size_t index, auto words) HWY_ATTR {
      const auto sums = accumulate_pairs(words);
      hn::StoreU(combine_pairs(base, sums), tag, keys.data() + index);
      base = combine_pairs(base, permute_lanes(sums, [](std::size_t lane) {
                             return (lane | ~std::size_t{1}) % kWordLaneCount;
                           }));
    });
    return true;
  }
  if (is_wide) {
    decode_plane<false>(planes[0], values[1].data(), [&](std::size_t index, auto words) HWY_ATTR {
      hn::StoreU(words, tag, keys.data() + index);
    });
    keys[key_word_count - 1] += first_prefix;
    specialize_word_count(key_word_count, [&](auto word_count) HWY_ATTR {
      // One word at a time, so that the previous value stays in a register.
      const auto accumulate_word = [keys, word_count](std::size_t word, auto combine) {
        KeyWord value = keys[word];
        const std::size_t end = keys.size();
#pragma GCC unroll 8
        for (std::size_t offset = word + word_count; offset < end; offset += word_count) {
          keys[offset] = value = combine(value, keys[offset]);
        }
      };
      for (std::size_t word = 0; word + 1 < word_count; ++word)
        accumulate_word(word, std::bit_xor());
      accumulate_word(word_count - 1, std::plus());
    });
    return true;
  }
  keys[0] = first_prefix;
  if (plane_count == 0) return true;
  auto base = hn::Set(tag, first_prefix);
  decode_plane<true>(planes[0], values[1].data(), [&](std::size_t index, auto gaps) HWY_ATTR {
    const auto sums = compute_prefix_sums(gaps);
    hn::StoreU(hn::Add(base, sums), tag, keys.data() + 1 + index);
    base = hn::Add(base, permute_lanes(sums, [](std::size_t) { return kWordLaneCount - 1; }));
  });
  return true;
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::size_t kPayloadPaddingSize = 16;

[[noreturn]] void throw_corrupt_chunk(const Chunk& chunk, std::string_view problem) {
  throw CorruptDataError(
      fmt::format("chunk at payload_offset={} with key_count={}, payload_size={}: {}",
                  chunk.payload_offset, chunk.key_count, chunk.payload_size, problem));
}

}  // namespace

HWY_EXPORT(encode_payload);
HWY_EXPORT(decode_payload);

std::size_t get_chunk_key_count(std::size_t key_word_count) {
  return std::min(kMaxChunkKeyCount, kMaxChunkWordCount / key_word_count);
}

Chunk encode_chunk(std::span<const KeyWord> keys, std::size_t key_word_count,
                   std::span<char, kChunkBufferSize> buffer) {
  const std::size_t size = HWY_DYNAMIC_DISPATCH(encode_payload)(
      keys, key_word_count, reinterpret_cast<std::uint8_t*>(buffer.data()));
  return {.first_prefix = keys[key_word_count - 1],
          .last_prefix = keys.back(),
          .payload_size = static_cast<std::uint16_t>(size),
          .key_count = static_cast<std::uint16_t>(keys.size() / key_word_count)};
}

void decode_chunk(const RunSlice& slice, const Chunk& chunk, std::size_t key_word_count,
                  KeyBuffer& keys) {
  const std::size_t offset = chunk.payload_offset - slice.chunks.front().payload_offset;
  const std::size_t size = chunk.payload_size;
  const std::size_t word_count = chunk.key_count * key_word_count;
  if (offset + size > slice.payload.size())
    throw_corrupt_chunk(chunk, "the payload is outside the slice");
  if (word_count == 0 || word_count > kMaxChunkWordCount || size > kChunkBufferSize) {
    throw_corrupt_chunk(chunk, "key_count or payload_size is out of range");
  }
  const auto* payload = reinterpret_cast<const std::uint8_t*>(slice.payload.data()) + offset;
  // The next chunk is likely to be in main memory.
  const std::size_t prefetch_end = std::min(offset + (2 * size) + 64, slice.payload.size());
  for (std::size_t next = offset + size; next < prefetch_end; next += 64) {
    __builtin_prefetch(&slice.payload[next]);
  }
  std::array<std::uint8_t, kChunkBufferSize + kPayloadPaddingSize> padded_payload;
  if (offset + size + kPayloadPaddingSize > slice.payload.size()) {
    std::fill_n(std::copy_n(payload, size, padded_payload.begin()), kPayloadPaddingSize, 0);
    payload = padded_payload.data();
  }
  const std::span<KeyWord> words(keys.reserve_words(word_count), word_count);
  if (!HWY_DYNAMIC_DISPATCH(decode_payload)({payload, size}, chunk.first_prefix, key_word_count,
                                            words) ||
      words.back() != chunk.last_prefix) {
    throw_corrupt_chunk(chunk, "the payload does not match the index");
  }
  keys.commit_words(word_count);
}

}  // namespace neroli
#endif
