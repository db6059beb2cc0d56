#include "engine/resources/position_limit.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace neroli {
namespace {

// Half of the bits are then set after 1.4 times max_position_count distinct successors.
constexpr std::uint64_t kPositionsPerBitmapWord = 32;

}  // namespace

PositionLimit::PositionLimit(std::uint64_t max_position_count, std::uint64_t position_count,
                             std::size_t key_word_count, MemoryAccountant accountant)
    : max_position_count_(max_position_count),
      key_word_count_(key_word_count),
      accountant_(std::move(accountant)),
      position_count_(position_count) {}

void PositionLimit::allocate_bitmap() {
  const std::uint64_t word_count = (max_position_count_ / kPositionsPerBitmapWord) + 1;
  const std::uint64_t byte_count = word_count * sizeof(std::uint64_t);
  // A round that needs the bitmap has often filled the memory for runs, and then lasts far longer
  // without it.
  constexpr std::uint64_t kHeadroomDivisor = 4;
  const bool may_use_headroom = byte_count <= accountant_.get_headroom_bytes() / kHeadroomDivisor;
  bitmap_memory_ = accountant_.reserve_bytes_evicting(
      byte_count, may_use_headroom ? MemoryClass::kTransient : MemoryClass::kEvictable);
  if (bitmap_memory_) bitmap_ = std::vector<std::atomic<std::uint64_t>>(word_count);
}

void PositionLimit::add_successors(std::span<const KeyWord> keys) {
  // The bitmap costs a cache miss per key, and most rounds have too few successors to need it.
  successor_count_ += keys.size() / key_word_count_;
  if (successor_count_ <= max_position_count_) return;
  std::call_once(allocation_flag_, [this] { allocate_bitmap(); });
  if (bitmap_.empty()) return;
  std::uint64_t new_bit_count = 0;
  for (; !keys.empty(); keys = keys.subspan(key_word_count_)) {
    const std::string_view key = view_bytes(keys.first(key_word_count_));
    const std::uint64_t bit_index = std::hash<std::string_view>()(key) % (64 * bitmap_.size());
    const std::uint64_t mask = std::uint64_t{1} << (bit_index % 64);
    if ((bitmap_[bit_index / 64].fetch_or(mask) & mask) == 0) ++new_bit_count;
  }
  set_bit_count_ += new_bit_count;
}

bool PositionLimit::is_exceeded() const {
  return std::max(position_count_.load(), set_bit_count_.load()) > max_position_count_;
}

}  // namespace neroli
