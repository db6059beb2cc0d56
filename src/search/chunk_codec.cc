#include "search/chunk_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/errors.h"

namespace neroli {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::size_t kMaxChunkWordCount = 4096;

[[noreturn]] void throw_corrupt_chunk(const Chunk& chunk, std::string_view problem) {
  throw CorruptDataError(fmt::format("chunk at payload_offset={} with key_count={}: {}",
                                     chunk.payload_offset, chunk.key_count, problem));
}

}  // namespace

std::size_t get_chunk_key_count(std::size_t key_word_count) {
  return std::min(kMaxChunkKeyCount, kMaxChunkWordCount / key_word_count);
}

Chunk encode_chunk(std::span<const KeyWord> keys, std::size_t key_word_count,
                   std::span<char, kChunkBufferSize> buffer) {
  std::size_t size = (keys.size() + 1) / 2;
  std::fill_n(buffer.begin(), size, 0);
  std::size_t value_index = 0;
  for (std::size_t column = 0; column < key_word_count; ++column) {
    const bool is_prefix = column + 1 == key_word_count;
    KeyWord previous = is_prefix ? keys[column] : 0;
    for (std::size_t offset = column; offset < keys.size(); offset += key_word_count) {
      const KeyWord value = is_prefix ? keys[offset] - previous : keys[offset] ^ previous;
      previous = keys[offset];
      const std::size_t length = (std::bit_width(value) + 7) / 8;
      buffer[value_index / 2] |= static_cast<char>(length << (value_index % 2 * 4));
      ++value_index;
      std::memcpy(&buffer[size], &value, sizeof(value));
      size += length;
    }
  }
  return {.first_prefix = keys[key_word_count - 1],
          .last_prefix = keys.back(),
          .payload_size = static_cast<std::uint16_t>(size),
          .key_count = static_cast<std::uint16_t>(keys.size() / key_word_count)};
}

void decode_chunk(const RunSlice& slice, const Chunk& chunk, std::size_t key_word_count,
                  KeyWord* keys) {
  const std::size_t payload_offset = chunk.payload_offset - slice.chunks.front().payload_offset;
  if (payload_offset + chunk.payload_size > slice.payload.size()) {
    throw_corrupt_chunk(chunk, "the payload is outside the slice");
  }
  const std::string_view payload = slice.payload.substr(payload_offset, chunk.payload_size);
  const std::size_t word_count = chunk.key_count * key_word_count;
  std::size_t size = (word_count + 1) / 2;
  if (word_count == 0 || size > payload.size()) throw_corrupt_chunk(chunk, "invalid key_count");
  std::size_t value_index = 0;
  for (std::size_t column = 0; column < key_word_count; ++column) {
    const bool is_prefix = column + 1 == key_word_count;
    KeyWord previous = is_prefix ? chunk.first_prefix : 0;
    for (std::size_t offset = column; offset < word_count; offset += key_word_count) {
      const std::size_t length = (payload[value_index / 2] >> (value_index % 2 * 4)) & 15;
      ++value_index;
      if (length > 8 || size + length > payload.size()) throw_corrupt_chunk(chunk, "invalid gap");
      KeyWord value = 0;
      std::memcpy(&value, payload.data() + size, length);
      size += length;
      keys[offset] = previous = is_prefix ? previous + value : previous ^ value;
    }
  }
  if (size != payload.size() || keys[word_count - 1] != chunk.last_prefix) {
    throw_corrupt_chunk(chunk, "the payload does not match the index");
  }
}

}  // namespace neroli
