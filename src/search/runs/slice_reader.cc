#include "search/runs/slice_reader.h"

#include <algorithm>

#include "search/keys/key_array.h"
#include "search/runs/chunk_codec.h"

namespace neroli {

void SliceReader::open_slices(std::span<const RunSlice> slices) {
  cursors_.resize(std::max(cursors_.size(), slices.size()));
  next_prefixes_.assign(slices.size(), 0);
  for (std::size_t index = 0; index < slices.size(); ++index) {
    cursors_[index].slice = slices[index];
    cursors_[index].unread_chunks = slices[index].chunks;
    cursors_[index].unread_keys = {};
  }
}

KeyDigest SliceReader::read_keys(PrefixInterval interval, DecodedKeys& output,
                                 std::span<const KeyWord> end_key) {
  KeyBuffer& keys = output.buffer;
  keys.clear();
  segment_sizes_.clear();
  for (std::size_t index = 0; index < next_prefixes_.size(); ++index) {
    KeyWord& next_prefix = next_prefixes_[index];
    if (next_prefix > interval.last) continue;
    Cursor& cursor = cursors_[index];
    const std::size_t initial_size = keys.get_size();
    if (end_key.empty()) {
      read_slice(cursor, interval, keys);
    } else {
      read_slice_below(cursor, end_key, keys);
    }
    if (keys.get_size() > initial_size) segment_sizes_.push_back(keys.get_size() - initial_size);
    if (!cursor.unread_keys.empty()) {
      next_prefix = cursor.unread_keys[key_word_count_ - 1];
    } else {
      next_prefix =
          cursor.unread_chunks.empty() ? kMaxPrefix : cursor.unread_chunks.front().first_prefix;
    }
  }
  output.segments.clear();
  const KeyWord* segment = keys.get_words().data();
  for (const std::size_t size : segment_sizes_) {
    output.segments.emplace_back(segment, size);
    segment += size;
  }
  return compute_digest(keys.get_words(), key_word_count_);
}

void SliceReader::read_slice(Cursor& cursor, PrefixInterval interval, KeyBuffer& keys) const {
  read_decoded_keys(cursor, interval, keys);
  std::span<const Chunk>& chunks = cursor.unread_chunks;
  if (!chunks.empty() && chunks.front().last_prefix < interval.first) {
    chunks = {std::ranges::lower_bound(chunks, interval.first, {}, &Chunk::last_prefix),
              chunks.end()};
  }
  for (; !chunks.empty() && chunks.front().first_prefix <= interval.last;
       chunks = chunks.subspan(1)) {
    const Chunk& chunk = chunks.front();
    if (chunk.first_prefix >= interval.first && chunk.last_prefix <= interval.last) {
      decode_chunk(cursor.slice, chunk, key_word_count_, keys);
    } else {
      decode_next_chunk(cursor);
      read_decoded_keys(cursor, interval, keys);
    }
  }
}

void SliceReader::decode_next_chunk(Cursor& cursor) const {
  cursor.chunk_keys.clear();
  decode_chunk(cursor.slice, cursor.unread_chunks.front(), key_word_count_, cursor.chunk_keys);
  cursor.unread_keys = cursor.chunk_keys.get_words();
}

void SliceReader::read_slice_below(Cursor& cursor, std::span<const KeyWord> end_key,
                                   KeyBuffer& keys) const {
  while (!cursor.unread_keys.empty() || !cursor.unread_chunks.empty()) {
    if (cursor.unread_keys.empty()) {
      if (cursor.unread_chunks.front().last_prefix >= end_key.back()) decode_next_chunk(cursor);
      cursor.unread_chunks = cursor.unread_chunks.subspan(1);
      continue;
    }
    const std::span<const KeyWord> key = cursor.unread_keys.first(key_word_count_);
    if (!is_key_less(key.data(), end_key.data(), key_word_count_)) return;
    if (key.back() == end_key.back()) keys.append_words(key);
    cursor.unread_keys = cursor.unread_keys.subspan(key_word_count_);
  }
}

void SliceReader::read_decoded_keys(Cursor& cursor, PrefixInterval interval,
                                    KeyBuffer& keys) const {
  std::span<const KeyWord>& unread_keys = cursor.unread_keys;
  if (unread_keys.empty() || unread_keys[key_word_count_ - 1] > interval.last) return;
  if (interval.first > 0) {
    unread_keys =
        unread_keys.subspan(count_words_up_to(unread_keys, key_word_count_, interval.first - 1));
  }
  const std::size_t word_count = count_words_up_to(unread_keys, key_word_count_, interval.last);
  keys.append_words(unread_keys.first(word_count));
  unread_keys = unread_keys.subspan(word_count);
}

}  // namespace neroli
