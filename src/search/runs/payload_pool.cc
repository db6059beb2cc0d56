#include "search/runs/payload_pool.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

namespace neroli {

std::size_t PayloadPool::round_capacity(std::size_t size) {
  const std::size_t granularity = std::max<std::size_t>(std::bit_floor(size) / 16, 1);
  return (size + granularity - 1) & -granularity;
}

std::string PayloadPool::take_buffer(std::size_t size) {
  std::string buffer;
  if (size >= kMinBufferSize) {
    const std::scoped_lock lock(mutex_);
    ++taken_count_;
    const auto found = std::ranges::find_if(
        buffers_, [&](const std::string& other) { return is_fitting(other, size); });
    if (found != buffers_.end()) {
      byte_count_ -= found->capacity();
      buffer.swap(*found);
      buffers_.erase(found);
      return buffer;
    }
  }
  buffer.reserve(round_capacity(size));
  return buffer;
}

void PayloadPool::return_buffer(std::string buffer, std::size_t max_bytes) {
  buffer.clear();
  std::vector<std::string> evicted_buffers;  // They are freed without the lock.
  const std::scoped_lock lock(mutex_);
  if (taken_count_ > 0 && buffer.capacity() >= kMinBufferSize) {
    --taken_count_;
    byte_count_ += buffer.capacity();
    buffers_.push_front(std::move(buffer));
  }
  for (; byte_count_ > max_bytes || buffers_.size() > kMaxBufferCount; buffers_.pop_back()) {
    byte_count_ -= buffers_.back().capacity();
    evicted_buffers.push_back(std::move(buffers_.back()));
  }
}

std::size_t PayloadPool::get_byte_count() const {
  const std::scoped_lock lock(mutex_);
  return byte_count_;
}

}  // namespace neroli
