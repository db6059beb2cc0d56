#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace neroli {

// Memory that arithmetic loops request a few cache lines at a time, so that they hide its latency.
class PrefetchQueue {
 public:
  void add_range(std::span<const std::byte> bytes) { ranges_.push_back(bytes); }

  [[gnu::always_inline]] void prefetch_lines(std::size_t line_count = 2) {
    if (offset_ >= current_.size()) [[unlikely]] {
      if (ranges_.empty()) return;
      current_ = ranges_.back();
      ranges_.pop_back();
      offset_ = 0;
    }
    for (std::size_t line = 0; line < line_count; ++line)
      __builtin_prefetch(current_.data() + offset_ + (64 * line), 0, 2);
    offset_ += 64 * line_count;
  }

  void clear() {
    ranges_.clear();
    current_ = {};
  }

 private:
  std::vector<std::span<const std::byte>> ranges_;  // The last one is next.
  std::span<const std::byte> current_;
  std::size_t offset_ = 0;
};

}  // namespace neroli
