#include "search/runs/run_writer.h"

#include <algorithm>
#include <array>

#include "search/keys/key_array.h"
#include "search/runs/chunk_codec.h"

namespace neroli {

namespace {

constexpr std::size_t kMinCutChunkKeyCount = 8;

std::span<const KeyWord> cut_at_large_gap(std::span<const KeyWord> keys, std::size_t key_word_count,
                                          KeyWord prefix_gap_limit) {
  if (keys.back() - keys[key_word_count - 1] <= prefix_gap_limit) return keys;
  for (std::size_t end = kMinCutChunkKeyCount * key_word_count; end < keys.size();
       end += key_word_count) {
    if (keys[end + key_word_count - 1] - keys[end - 1] > prefix_gap_limit) return keys.first(end);
  }
  return keys;
}

}  // namespace

void append_chunks(std::span<const KeyWord> keys, std::size_t key_word_count,
                   KeyWord prefix_gap_limit, Run& run) {
  const std::size_t chunk_word_count = get_chunk_key_count(key_word_count) * key_word_count;
  std::array<char, kChunkBufferSize> buffer;
  while (!keys.empty()) {
    const auto chunk_keys = cut_at_large_gap(keys.first(std::min(keys.size(), chunk_word_count)),
                                             key_word_count, prefix_gap_limit);
    keys = keys.subspan(chunk_keys.size());
    const Chunk chunk = encode_chunk(chunk_keys, key_word_count, buffer);
    run.append_chunk({chunk.first_prefix, chunk.last_prefix}, {buffer.data(), chunk.payload_size},
                     compute_digest(chunk_keys, key_word_count));
  }
}

void RunWriter::append_keys(std::span<const KeyWord> keys) {
  visit_owned_keys(keys, key_word_count_, partition_map_,
                   [this](std::uint32_t owner, std::span<const KeyWord> owned_keys) {
                     append_owned_keys(owner, owned_keys);
                   });
}

void RunWriter::finish_runs() {
  for (auto& [owner, open_run] : open_runs_) {
    append_chunks(open_run.pending_keys, key_word_count_, limits_.prefix_gap, open_run.run);
    if (open_run.run.chunks.empty()) continue;
    open_run.run.chunks.shrink_to_fit();
    open_run.run.payload.shrink_to_fit();
    output_.push_back({.owner = owner, .run = std::move(open_run.run)});
  }
  open_runs_.clear();
}

void RunWriter::append_owned_keys(std::uint32_t owner, std::span<const KeyWord> keys) {
  const std::size_t chunk_word_count = get_chunk_key_count(key_word_count_) * key_word_count_;
  auto& [run, pending_keys] = open_runs_[owner];
  while (!keys.empty()) {
    const auto part = keys.first(std::min(keys.size(), chunk_word_count - pending_keys.size()));
    keys = keys.subspan(part.size());
    if (part.size() == chunk_word_count) {
      write_chunk(owner, part, run);
      continue;
    }
    pending_keys.insert(pending_keys.end(), part.begin(), part.end());
    if (pending_keys.size() == chunk_word_count) {
      write_chunk(owner, pending_keys, run);
      pending_keys.clear();
    }
  }
}

void RunWriter::write_chunk(std::uint32_t owner, std::span<const KeyWord> keys, Run& run) {
  append_chunks(keys, key_word_count_, limits_.prefix_gap, run);
  if (run.payload.size() >= limits_.payload_size) output_.push_back({owner, take_run(run)});
}

Run take_run(Run& run) {
  Run copy = run;
  run.digest = {};
  run.chunks.clear();
  run.payload.clear();
  return copy;
}

}  // namespace neroli
