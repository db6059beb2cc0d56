#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "search/keys/key_sorter.h"
#include "search/matrices/record_codec.h"
#include "search/runs/record_run.h"

namespace neroli {

// Collects batches of panels for any matrices. Only one thread may use it at a time.
class SuccessorBuffer {
 public:
  // `on_overflow` calls write_records. It runs after a batch that brings the panels above
  // `max_bytes`, because the successors of one large band can exceed a node's memory.
  void set_overflow_handler(std::size_t max_bytes, std::function<void()> on_overflow) {
    max_word_count_ = max_bytes / sizeof(std::uint32_t);
    on_overflow_ = std::move(on_overflow);
  }

  // Returns space for `panel_count` panels.
  PanelOutput begin_batch(std::size_t panel_count) {
    const BatchEnd& last = batch_ends_.back();
    return {panels_.headers.reserve_words(last.header + panel_count) + last.header,
            panels_.words.reserve_words(last.word + (panel_count * kPanelWordCount)) + last.word};
  }

  // Gives `matrix` the panels that were written since begin_batch, which can be none. It can
  // include kArrivalFlag.
  void end_batch(MatrixIndex matrix, PanelOutput end) {
    const BatchEnd batch_end{static_cast<std::uint32_t>(end.header - panels_.headers.get_words()),
                             static_cast<std::uint32_t>(end.word - panels_.words.get_words())};
    if (batch_end.header == batch_ends_.back().header) return;
    // The records must be in the order of their bands, so the flag becomes the lowest bit.
    const KeyWord record_key = std::rotl(matrix, 1);
    if (batch_keys_.empty() || batch_keys_.back() >> 32 != record_key) {
      batch_keys_.push_back((record_key << 32) + batch_ends_.size());
      batch_ends_.emplace_back();
    }
    batch_ends_.back() = batch_end;
    if (batch_end.header + batch_end.word > max_word_count_) [[unlikely]]
      on_overflow_();
  }

  // Calls `visit(band, byte_count)` for the batches since its last call or the last write_records.
  // The count is an estimate of their packed size.
  void visit_new_batches(const auto& visit) {
    for (const KeyWord key : std::span(batch_keys_).subspan(visited_batch_count_)) {
      const BatchEnd& end = batch_ends_[static_cast<std::uint32_t>(key)];
      const BatchEnd& start = batch_ends_[static_cast<std::uint32_t>(key) - 1];
      visit((key >> 33) / kMatricesPerBand,
            (3 * (end.header - start.header)) + (2 * (end.word - start.word)));
    }
    visited_batch_count_ = batch_keys_.size();
  }

  [[nodiscard]] std::size_t get_panel_count() const { return batch_ends_.back().header; }
  [[nodiscard]] std::size_t get_byte_count() const {
    return (get_panel_count() + batch_ends_.back().word) * sizeof(std::uint32_t);
  }

  [[nodiscard]] std::size_t get_capacity_bytes() const {
    return panels_.get_byte_count() + joined_.get_byte_count() + payload_.get_byte_count() +
           (batch_keys_.capacity() * (sizeof(BatchEnd) + (2 * sizeof(KeyWord))));
  }

  // Returns the union of a matrix's batches, which have `panel_count` panels, or std::nullopt if
  // they are to be concatenated.
  using BatchMerger = std::function<std::optional<PanelRecord>(
      MatrixIndex matrix, std::span<const PanelRecord> batches, std::size_t panel_count)>;

  using BandPredicate = std::function<bool(BandIndex band)>;

  // Writes one record per matrix and flag, finishes the writer's runs and empties the buffer.
  // Returns the size of the payloads. Only those of the bands that pass `is_sent` are merged, and
  // packed for compression. Both functions can be empty.
  std::size_t write_records(RecordWriter& writer, const BandPredicate& is_sent,
                            const BatchMerger& merge_batches);

 private:
  // A batch starts where the one before it ends. Batch 0 is empty.
  struct BatchEnd {
    std::uint32_t header = 0;
    std::uint32_t word = 0;
  };

  PanelRecord get_batch(KeyWord key);
  PanelRecord concatenate_batches();

  std::vector<BatchEnd> batch_ends_{BatchEnd{}};
  std::vector<KeyWord> batch_keys_;  // A batch's record key * 2^32, plus its index.
  std::size_t visited_batch_count_ = 0;
  KeySorter sorter_{1};
  RecordBuffer panels_;
  std::vector<PanelRecord> matrix_batches_;  // Those of one matrix.
  RecordBuffer joined_;
  WordArray payload_;
  std::size_t max_word_count_ = SIZE_MAX;
  std::function<void()> on_overflow_;
};

}  // namespace neroli
