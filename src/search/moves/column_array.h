#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "search/keys/key_buffer.h"

namespace neroli {

// Consecutive columns of a ColumnArray. Passed by value, so that loops keep it in registers.
struct ColumnView {
  KeyWord* words = nullptr;
  std::size_t stride = 0;

  [[nodiscard]] KeyWord* get_column(std::size_t index) const { return words + (index * stride); }
  [[nodiscard]] ColumnView skip_columns(std::size_t count) const {
    return {get_column(count), stride};
  }
};

// A table of words, stored column by column. Each column is aligned to a cache line, is not
// initialized, and has kPaddingRowCount accessible rows beyond its capacity.
class ColumnArray {
 public:
  // One unrolled vector loop iteration, plus a cache line that staggers the columns' cache sets.
  static constexpr std::size_t kPaddingRowCount = 72;

  ColumnArray(std::size_t column_count, std::size_t row_capacity)
      : column_count_(column_count), row_capacity_((row_capacity + 63) / 64 * 64) {
    const std::size_t stride = row_capacity_ + kPaddingRowCount;
    view_ = {storage_.reserve_words(column_count * stride), stride};
  }

  // The view is valid until the next reserve_rows call.
  [[nodiscard]] ColumnView get_view() const { return view_; }
  [[nodiscard]] std::size_t get_row_capacity() const { return row_capacity_; }

  // Raises the capacity to at least `row_count`, and keeps the first `kept_row_count` rows.
  void reserve_rows(std::size_t row_count, std::size_t kept_row_count = 0) {
    if (row_count <= row_capacity_) [[likely]] {
      return;
    }
    ColumnArray larger(column_count_, 2 * row_count);
    for (std::size_t index = 0; index < column_count_; ++index) {
      std::copy_n(view_.get_column(index), kept_row_count, larger.view_.get_column(index));
    }
    *this = std::move(larger);
  }

 private:
  std::size_t column_count_;
  std::size_t row_capacity_;
  KeyBuffer storage_;
  ColumnView view_;
};

}  // namespace neroli
