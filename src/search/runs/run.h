#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/keys/key.h"
#include "search/keys/prefix_interval.h"

namespace neroli {

// Index entry of a few hundred consecutive keys, or of one record (record_run.h), that decodes
// independently of all others.
struct Chunk {
  KeyWord first_prefix = 0;
  KeyWord last_prefix = 0;
  std::uint32_t payload_offset = 0;
  std::uint32_t payload_size = 0;
  std::uint32_t key_count = 0;
  std::uint32_t key_offset = 0;  // The sum of the earlier chunks' key counts.
};
static_assert(sizeof(Chunk) == 32);

// A nonempty set of keys, ascending and gap-coded. The same bytes serve as table, queue, message,
// spill file and log entry. The chunks' payloads are contiguous and in order.
struct Run {
  KeyDigest digest;
  std::vector<Chunk> chunks;
  std::string payload;

  // Appends a chunk with `chunk_digest.count` keys. Precondition: `bounds` follows the last chunk.
  void append_chunk(PrefixInterval bounds, std::string_view chunk_payload, KeyDigest chunk_digest);

  [[nodiscard]] std::size_t get_byte_count() const {
    return payload.size() + (chunks.size() * sizeof(Chunk));
  }
};

// Consecutive chunks of one run. `payload` starts at chunks.front().payload_offset.
struct RunSlice {
  std::span<const Chunk> chunks;
  std::string_view payload;

  // Precondition: `chunk` is an element of `chunks`.
  [[nodiscard]] std::string_view get_payload(const Chunk& chunk) const {
    return payload.substr(chunk.payload_offset - chunks.front().payload_offset, chunk.payload_size);
  }
};

// Assigns every prefix to an owner. Range i is [first_prefixes[i], first_prefixes[i + 1]), the last
// range has no upper bound, and first_prefixes[0] is 0.
struct PartitionMap {
  std::vector<KeyWord> first_prefixes{0};
  std::vector<std::uint32_t> owners{0};

  [[nodiscard]] std::uint32_t find_owner(KeyWord prefix) const;
  bool operator==(const PartitionMap&) const = default;
};

struct OwnedRun {
  std::uint32_t owner = 0;
  Run run;
};

// Precondition: `keys` is not empty and strictly ascending.
Run encode_run(std::span<const KeyWord> keys, std::size_t key_word_count);

// Appends the keys of `slice` to `keys`. Throws CorruptDataError; is memory-safe for any payload.
void decode_slice(const RunSlice& slice, std::size_t key_word_count, std::vector<KeyWord>& keys);

// Returns the slice of only `chunk`, which is an element of run.chunks.
inline RunSlice get_chunk_slice(const Run& run, const Chunk& chunk) {
  return {{&chunk, 1},
          std::string_view(run.payload).substr(chunk.payload_offset, chunk.payload_size)};
}

// Returns the keys of `run` that are not among the ascending `removed_keys`, as one run per owner.
// An unchanged chunk with one owner is copied, not encoded.
// Throws CorruptDataError.
std::vector<OwnedRun> split_run(const Run& run, const PartitionMap& partition_map,
                                std::size_t key_word_count,
                                std::span<const KeyWord> removed_keys = {});

// Appends a compact, self-delimiting form of `run` to `output`.
void serialize_run(const Run& run, std::string& output);

// Removes one serialized run from the front of `input`. Validates the index, not the payload.
// Throws CorruptDataError.
Run parse_run(std::string_view& input);

}  // namespace neroli
