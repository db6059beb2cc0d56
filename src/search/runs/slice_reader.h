#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "search/keys/key_buffer.h"
#include "search/keys/key_segments.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run.h"

namespace neroli {

struct DecodedKeys {
  KeyBuffer buffer;
  KeySegments segments;  // The parts of `buffer`, one per slice.
};

// Reads a set of slices one prefix interval at a time, and decodes each chunk at most once.
class SliceReader {
 public:
  explicit SliceReader(std::size_t key_word_count) : key_word_count_(key_word_count) {}

  // The memory that `slices` refers to must stay valid while read_keys is called.
  void open_slices(std::span<const RunSlice> slices);

  // Replaces `output` with the unread keys inside `interval` that are below `end_key`, unless that
  // is empty, and returns their digest. Throws CorruptDataError. Precondition: `interval` follows
  // every interval since open_slices, or repeats one that was read with an `end_key`, which needs
  // an interval of only its prefix.
  KeyDigest read_keys(PrefixInterval interval, DecodedKeys& output,
                      std::span<const KeyWord> end_key = {});

 private:
  struct Cursor {
    RunSlice slice;
    std::span<const Chunk> unread_chunks;
    // The rest of a chunk that crosses the end of an interval. Points into `chunk_keys`.
    std::span<const KeyWord> unread_keys;
    KeyBuffer chunk_keys;
  };

  void read_slice(Cursor& cursor, PrefixInterval interval, KeyBuffer& keys) const;
  void read_slice_below(Cursor& cursor, std::span<const KeyWord> end_key, KeyBuffer& keys) const;
  void decode_next_chunk(Cursor& cursor) const;
  void read_decoded_keys(Cursor& cursor, PrefixInterval interval, KeyBuffer& keys) const;

  std::size_t key_word_count_;
  std::vector<Cursor> cursors_;  // Never shrinks, so that the buffers are reused.
  // By open slice: a lower bound of its unread prefixes. Most slices have none in most intervals.
  std::vector<KeyWord> next_prefixes_;
  std::vector<std::size_t> segment_sizes_;
};

}  // namespace neroli
