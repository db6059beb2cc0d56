#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "search/matrices/record_codec.h"
#include "search/matrices/word_array.h"
#include "search/runs/record_run.h"

namespace neroli {

// Collects batches of panels for any matrices. Only one thread may use it at a time.
class SuccessorBuffer {
 public:
  explicit SuccessorBuffer(std::size_t matrix_count)
      : last_batches_(matrix_count), used_flags_((matrix_count + 63) / 64) {}

  // `on_overflow` calls write_records. It runs after a batch that brings the panels above
  // `max_bytes`, because the successors of one large band can exceed a node's memory.
  void set_overflow_handler(std::size_t max_bytes, std::function<void()> on_overflow) {
    max_word_count_ = max_bytes / sizeof(std::uint32_t);
    on_overflow_ = std::move(on_overflow);
  }

  [[gnu::always_inline]] void prefetch_matrix(MatrixIndex matrix) const {
    __builtin_prefetch(&last_batches_[matrix]);
  }

  // Returns space for `panel_count` panels.
  PanelOutput begin_batch(std::size_t panel_count) {
    const Batch& last = batches_.back();
    return {headers_.reserve_words(last.header_end + panel_count) + last.header_end,
            words_.reserve_words(last.word_end + (panel_count * kPanelWordCount)) + last.word_end};
  }

  // Gives `matrix` the panels that were written since begin_batch, which can be none.
  void end_batch(MatrixIndex matrix, PanelOutput end) {
    const std::uint32_t header_end = end.header - headers_.get_words();
    if (header_end == batches_.back().header_end) return;
    if (last_batches_[matrix] + 1 != batches_.size() || batches_.size() == 1) {
      used_flags_[matrix / 64] |= std::uint64_t{1} << (matrix % 64);
      batches_.push_back({.earlier_batch = last_batches_[matrix]});
      last_batches_[matrix] = batches_.size() - 1;
    }
    batches_.back().header_end = header_end;
    batches_.back().word_end = end.word - words_.get_words();
    if (header_end + batches_.back().word_end > max_word_count_) [[unlikely]]
      on_overflow_();
  }

  [[nodiscard]] std::size_t get_panel_count() const { return batches_.back().header_end; }
  [[nodiscard]] std::size_t get_byte_count() const {
    return (get_panel_count() + batches_.back().word_end) * sizeof(std::uint32_t);
  }

  [[nodiscard]] std::size_t get_capacity_bytes() const {
    return headers_.get_byte_count() + words_.get_byte_count() + joined_.get_byte_count() +
           codec_.get_byte_count() + (last_batches_.size() * sizeof(std::uint32_t));
  }

  // Writes one record per matrix, finishes the writer's runs and empties the buffer. Returns the
  // size of the payloads.
  std::size_t write_records(RecordWriter& writer);

 private:
  // It starts where the batch before it ends. Batch 0 is empty.
  struct Batch {
    std::uint32_t header_end = 0;
    std::uint32_t word_end = 0;
    std::uint32_t earlier_batch = 0;  // Of the same matrix.
  };

  std::string_view join_batches(MatrixIndex matrix);

  std::vector<Batch> batches_{Batch{}};
  std::vector<std::uint32_t> last_batches_;  // By matrix.
  std::vector<std::uint64_t> used_flags_;    // A bit per matrix.
  WordArray headers_;
  WordArray words_;
  RecordBuffer joined_;
  RecordCodec codec_;
  std::size_t max_word_count_ = SIZE_MAX;
  std::function<void()> on_overflow_;
};

}  // namespace neroli
