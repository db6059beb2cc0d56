#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "search/keys/key.h"
#include "search/keys/key_buffer.h"
#include "search/runs/run.h"

// The payload of one chunk, as specified in docs/run-format.md.

namespace neroli {

inline constexpr std::size_t kMaxChunkKeyCount = 256;
inline constexpr std::size_t kMaxChunkWordCount = 1024;

// An encoded payload, and the bytes that the encoder may overwrite after it, always fit in this.
inline constexpr std::size_t kChunkBufferSize = 10 << 10;

// Returns the number of keys in a full chunk.
std::size_t get_chunk_key_count(std::size_t key_word_count);

// Writes the payload to the front of `buffer` and returns an index entry with payload_offset 0.
// Precondition: `keys` is strictly ascending and has 1 to get_chunk_key_count() keys.
Chunk encode_chunk(std::span<const KeyWord> keys, std::size_t key_word_count,
                   std::span<char, kChunkBufferSize> buffer);

// Appends the keys of `chunk`, which is an element of slice.chunks, to `keys`.
// Throws CorruptDataError; is memory-safe for any index entry and payload.
void decode_chunk(const RunSlice& slice, const Chunk& chunk, std::size_t key_word_count,
                  KeyBuffer& keys);

}  // namespace neroli
