#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>

namespace neroli {

// The payload buffers of released runs, for new runs of any thread. The allocator would return each
// to the arena of the thread that wrote it, and every arena keeps its greatest size. Thread-safe.
class PayloadPool {
 public:
  // A new buffer of `size` bytes gets this capacity. Few distinct capacities keep the allocator's
  // free lists short, and let the buffers fit later runs.
  static std::size_t round_capacity(std::size_t size);

  // Returns true if `buffer` has space for `size` bytes and little more.
  static bool is_fitting(const std::string& buffer, std::size_t size) {
    return buffer.capacity() >= size && buffer.capacity() <= size + (size / 12);
  }

  // Returns an empty string that fits `size` bytes. It is a new one unless
  // the pool has one.
  std::string take_buffer(std::size_t size);

  // Keeps `buffer` if any take_buffer call has no matching return yet. Then frees the oldest
  // buffers beyond `max_bytes`.
  void return_buffer(std::string buffer, std::size_t max_bytes = SIZE_MAX);

  [[nodiscard]] std::size_t get_byte_count() const;

 private:
  static constexpr std::size_t kMinBufferSize = 16 << 10;
  // It bounds the search for a buffer.
  static constexpr std::size_t kMaxBufferCount = 1024;

  mutable std::mutex mutex_;
  std::deque<std::string> buffers_;  // The newest is first.
  std::size_t byte_count_ = 0;
  std::size_t taken_count_ = 0;  // Minus the buffers that were kept since.
};

}  // namespace neroli
