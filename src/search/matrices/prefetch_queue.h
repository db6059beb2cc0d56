#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

namespace neroli {

// Memory that a loop requests one cache line per iteration, so that the loop hides its latency.
class PrefetchQueue {
 public:
  void clear() {
    ranges_.clear();
    next_index_ = 0;
  }
  void add_range(std::span<const std::byte> bytes) {
    ranges_.push_back({bytes.data(), (bytes.size() + kLineSize - 1) / kLineSize});
  }

  // Calls visit(index) for each index below `count`.
  [[gnu::always_inline]] void interleave(std::size_t count, const auto& visit) {
    std::size_t index = 0;
    while (index < count && next_index_ < ranges_.size()) {
      Range& range = ranges_[next_index_];
      const std::size_t end = index + std::min(count - index, range.line_count);
      range.line_count -= end - index;
      next_index_ += static_cast<std::size_t>(range.line_count == 0);
      for (const std::byte* line = range.first + (range.line_count * kLineSize); index < end;
           ++index) {
        __builtin_prefetch(line + ((end - index - 1) * kLineSize), 0, 2);
        visit(index);
      }
    }
    for (; index < count; ++index) visit(index);
  }

 private:
  static constexpr std::size_t kLineSize = 64;
  struct Range {
    const std::byte* first = nullptr;
    std::size_t line_count = 0;
  };
  std::vector<Range> ranges_;
  std::size_t next_index_ = 0;
};

}  // namespace neroli
