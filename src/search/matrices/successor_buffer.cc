#include "search/matrices/successor_buffer.h"

#include <algorithm>
#include <cstring>

namespace neroli {

namespace {

// Advances `size`.
void append_words(RecordWords source, WordArray& array, std::size_t& size) {
  std::memcpy(array.reserve_words(size + source.size()) + size, source.data(), source.size_bytes());
  size += source.size();
}

}  // namespace

PanelRecord SuccessorBuffer::get_batch(KeyWord key) {
  const auto get_output = [&](std::uint32_t batch) {
    return PanelOutput{panels_.headers.get_words() + batch_ends_[batch].header,
                       panels_.words.get_words() + batch_ends_[batch].word};
  };
  return get_output(key).get_record(get_output(key - 1));
}

PanelRecord SuccessorBuffer::concatenate_batches() {
  if (matrix_batches_.size() == 1) return matrix_batches_[0];
  std::size_t header_count = 0;
  std::size_t word_count = 0;
  for (const PanelRecord& batch : matrix_batches_) {
    append_words(batch.headers, joined_.headers, header_count);
    append_words(batch.words, joined_.words, word_count);
  }
  return {{joined_.headers.get_words(), header_count}, {joined_.words.get_words(), word_count}};
}

std::size_t SuccessorBuffer::write_records(RecordWriter& writer, const BandPredicate& is_sent,
                                           const BatchMerger& merge_batches) {
  constexpr std::size_t kPrefetchDistance = 4;
  constexpr std::size_t kPrefetchedLineCount = 6;
  const std::span<const KeyWord> keys = sorter_.sort_unique_keys(batch_keys_);
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < keys.size();) {
    const std::uint32_t record_key = keys[index] >> 32;
    const MatrixIndex matrix = record_key / 2;
    std::size_t panel_count = 0;
    matrix_batches_.clear();
    for (; index < keys.size() && keys[index] >> 32 == record_key; ++index) {
      const PanelRecord next =
          get_batch(keys[std::min(index + kPrefetchDistance, keys.size() - 1)]);
      for (std::size_t line = 0; line < kPrefetchedLineCount; ++line) {
        __builtin_prefetch(next.headers.data() + (line / 3 * kPanelWordCount));
        __builtin_prefetch(next.words.data() + (line * kPanelWordCount));
      }
      panel_count += matrix_batches_.emplace_back(get_batch(keys[index])).headers.size();
    }
    const bool is_record_sent = is_sent && is_sent(matrix / kMatricesPerBand);
    const std::optional<PanelRecord> merged =
        is_record_sent && merge_batches ? merge_batches(matrix, matrix_batches_, panel_count)
                                        : std::nullopt;
    const std::string_view payload = (is_record_sent ? pack_sent_record : pack_record)(
        std::rotr(record_key, 1), merged ? *merged : concatenate_batches(), payload_);
    writer.append_record(matrix / kMatricesPerBand, payload);
    byte_count += payload.size();
  }
  batch_keys_.clear();
  visited_batch_count_ = 0;
  batch_ends_.resize(1);
  writer.finish_runs();
  return byte_count;
}

}  // namespace neroli
